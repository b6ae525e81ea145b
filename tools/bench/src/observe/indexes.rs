//! Follows every change to the store, in order, to hold each tenant's index to its word.
//!
//! The emulator's feed has no gaps and dates each change before anyone could see it. So an object
//! that was missing for a microsecond is found, and an honest durable report is never blamed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidewell_emulator::{Change, ChangeKind, Control, FeedFilter};
use tidewell_index::keys::{CHUNK_SUFFIX, INDEXES, OBJECTS};
use tidewell_index::{NamedObject, summarize_chunk, summarize_root};
use tidewell_types::{Lsn, Malformed};
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::plan::Plan;
use crate::record::Receipts;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Indexes {
    follower: Arc<Follower>,
    _task: AbortOnDropHandle<()>,
}

/// The promises that were broken.
#[derive(Debug, Default)]
pub struct Findings {
    pub dangling: usize,
    pub false_durable: usize,
    /// One of each kind, under its topic.
    pub examples: Vec<(&'static str, String)>,
}

impl Indexes {
    /// Starts following a store that holds no tenant yet.
    pub async fn watch(control: Control) -> Result<Indexes, Error> {
        let (body_prefixes, body_suffixes) = (vec![INDEXES.into()], vec![CHUNK_SUFFIX.into()]);
        control.start_feed(&FeedFilter { body_prefixes, body_suffixes, body_tail_bytes: None }).await?;
        let follower = Arc::new(Follower { control, bucket: Mutex::default() });
        let shared = follower.clone();
        let follow = async move {
            loop {
                // Whoever asks next meets the same error, unless it was a passing one.
                drop(shared.catch_up().await);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        Ok(Indexes { follower, _task: AbortOnDropHandle::new(tokio::spawn(follow)) })
    }

    /// The id of each layer that a stored index names now.
    pub async fn named_layers(&self) -> Result<HashSet<u128>, Error> {
        let bucket = self.follower.catch_up().await?;
        let named = bucket.tenants.values().flat_map(|tenant| tenant.named.values());
        Ok(named.flatten().copied().collect())
    }

    /// Judges the store so far, and each durable report in `receipts` against it.
    pub async fn findings(&self, plan: &Plan, receipts: &[Receipts]) -> Result<Findings, Error> {
        let bucket = self.follower.catch_up().await?;
        let mut findings = Findings { dangling: bucket.dangling.len(), ..Findings::default() };
        let missing = bucket.dangling.iter().min().cloned();
        findings.examples.extend(missing.map(|key| ("an index named a missing object", key)));
        for (tenant, receipts) in plan.tenants.iter().zip(receipts) {
            for (time, reported) in receipts.durable.iter() {
                let stored = bucket.durable_at(tenant.name.as_str(), time);
                if reported > stored {
                    let example = format!("{} at {reported}, with {stored} stored", tenant.name);
                    let is_first = findings.false_durable == 0;
                    findings
                        .examples
                        .extend(is_first.then_some(("a false durable report", example)));
                    findings.false_durable += 1;
                }
            }
        }
        Ok(findings)
    }
}

struct Follower {
    control: Control,
    bucket: Mutex<Bucket>,
}

impl Follower {
    /// The bucket with every change that was made before this call.
    async fn catch_up(&self) -> Result<MutexGuard<'_, Bucket>, Error> {
        let asked_ns = tidewell_emulator::monotonic_ns();
        let mut bucket = self.bucket.lock().await;
        loop {
            let page = self.control.read_feed(bucket.cursor).await?;
            for change in &page.changes {
                let unreadable = |why: Malformed| Error::Unreadable {
                    key: change.key.clone(),
                    why: why.to_string(),
                };
                bucket.apply(change).map_err(unreadable)?;
                bucket.cursor = change.sequence + 1;
                tokio::task::coop::consume_budget().await;
            }
            if page.complete_before_ns >= asked_ns {
                return Ok(bucket);
            }
        }
    }
}

#[derive(Default)]
struct Bucket {
    cursor: u64,
    /// Every object that is there, and for a chunk the layers that it names.
    objects: HashMap<String, Vec<NamedObject>>,
    tenants: HashMap<String, Tenant>,
    dangling: HashSet<String>,
}

#[derive(Default)]
struct Tenant {
    /// What its current index names, each layer with its id.
    named: HashMap<String, Option<u128>>,
    /// The durable position of each of its indexes, and when that was stored.
    durable: Vec<(f64, Lsn)>,
}

impl Bucket {
    fn apply(&mut self, change: &Change) -> Result<(), Malformed> {
        let (key, body) = (&change.key, change.body.as_deref());
        if let Some(tenant) = key.strip_prefix(INDEXES) {
            let root = body.map(summarize_root).transpose()?;
            let (durable, named) = root.map_or_else(Default::default, |root| {
                (root.durable.lsn, [root.chunks, root.layers].concat())
            });
            self.replace_index(tenant, change.at_ns as f64 / 1e9, durable, &named);
        } else if change.kind == ChangeKind::Put {
            let layers = body.map(summarize_chunk).transpose()?;
            self.objects.insert(key.clone(), layers.unwrap_or_default());
        } else {
            self.remove_object(key);
        }
        Ok(())
    }

    fn replace_index(&mut self, tenant: &str, time: f64, durable: Lsn, in_root: &[NamedObject]) {
        let tenant = self.tenants.entry(tenant.into()).or_default();
        tenant.durable.push((time, durable));
        tenant.named.clear();
        let in_chunks = in_root.iter().flat_map(|each| self.objects.get(&each.key)).flatten();
        for NamedObject { key, layer, .. } in in_root.iter().chain(in_chunks) {
            tenant.named.insert(key.clone(), layer.map(|id| u128::from_be_bytes(id.0)));
            if !self.objects.contains_key(key) {
                self.dangling.insert(key.clone());
            }
        }
    }

    fn remove_object(&mut self, key: &str) {
        self.objects.remove(key);
        let tenant = key.strip_prefix(OBJECTS).and_then(|rest| rest.split('/').next());
        let tenant = tenant.and_then(|tenant| self.tenants.get(tenant));
        if tenant.is_some_and(|tenant| tenant.named.contains_key(key)) {
            self.dangling.insert(key.into());
        }
    }

    fn durable_at(&self, tenant: &str, time: f64) -> Lsn {
        let history = self.tenants.get(tenant).map_or(&[][..], |tenant| &tenant.durable);
        let earlier = &history[..history.partition_point(|&(stored, _)| stored <= time)];
        earlier.last().map_or(Lsn(0), |&(_, lsn)| lsn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(name: &str) -> NamedObject {
        NamedObject { key: format!("objects/t/1/{name}"), bytes: 1, layer: None }
    }

    #[test]
    fn an_object_dangles_only_if_it_is_missing_while_the_current_index_names_it() {
        let mut bucket = Bucket::default();
        let [old, early, chunk, inner] = ["old", "early", "chunk", "inner"].map(named);
        bucket.objects.extend([&old, &inner].map(|layer| (layer.key.clone(), Vec::new())));
        bucket.objects.insert(chunk.key.clone(), vec![inner.clone()]);
        bucket.replace_index("t", 1.0, Lsn(10), std::slice::from_ref(&old));
        bucket.replace_index("t", 2.0, Lsn(20), &[chunk, early.clone()]);
        bucket.objects.insert(early.key.clone(), Vec::new());
        bucket.remove_object(&old.key);
        bucket.remove_object(&inner.key);
        assert_eq!(bucket.dangling, [early.key, inner.key].into());
        assert_eq!([0.5, 1.9, 2.0].map(|time| bucket.durable_at("t", time).0), [0, 10, 20]);
    }
}
