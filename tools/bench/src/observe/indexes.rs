//! Follows every change to the store, in order, to hold each tenant's index to its word.
//!
//! The emulator's feed has no gaps and dates each change before anyone could see it. So an object
//! that was missing for a microsecond is found, and an honest durable report is never blamed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidewell_emulator::{Change, ChangeKind, Control, FeedFilter, forged_counter};
use tidewell_index::keys::{self, CHUNK_SUFFIX, INDEXES};
use tidewell_index::{NamedObject, TopDeltas, summarize_chunk, summarize_root};
use tidewell_types::{Lsn, Malformed, TenantName};
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::plan::Plan;
use crate::record::{DeltaBacklog, Receipts};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Enough for the root of a million layers. A larger root fails the run as unreadable.
const MOST_ROOT_BYTES: u64 = 128 << 10;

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
        let filter = FeedFilter {
            body_prefixes: vec![INDEXES.into()],
            body_suffixes: vec![CHUNK_SUFFIX.into()],
            body_tail_bytes: Some(MOST_ROOT_BYTES),
        };
        control.start_feed(&filter).await?;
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

    /// The id of each layer that a head names now.
    pub async fn named_layers(&self) -> Result<HashSet<u128>, Error> {
        let bucket = self.follower.catch_up().await?;
        let named = bucket.tenants.values().flat_map(|tenant| tenant.named.values());
        Ok(named.flatten().copied().collect())
    }

    /// The deltas that lie above the newest images in the heads now.
    pub async fn delta_backlog(&self) -> Result<DeltaBacklog, Error> {
        Ok(self.follower.catch_up().await?.delta_backlog())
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
    /// Every object that is there, with the layers that a chunk names or that an index holds.
    objects: HashMap<String, Vec<NamedObject>>,
    /// The deltas at the top of each chunk that is there.
    chunk_deltas: HashMap<String, TopDeltas>,
    /// The counters of the forged layers that each chunk names, in order. The feed has no puts of those,
    /// and they are too many to list again at each commit.
    chunk_forged: HashMap<String, Vec<u64>>,
    tenants: HashMap<String, Tenant>,
    deleted_forged: HashSet<String>,
    dangling: HashSet<String>,
}

#[derive(Default)]
struct Tenant {
    /// The number of its head.
    head: u64,
    /// The key of its head and all that the head names, each layer with its id.
    named: HashMap<String, Option<u128>>,
    /// The durable position of each of its heads, and when that was stored.
    durable: Vec<(f64, Lsn)>,
    /// The deltas above the newest image of its head.
    top_deltas: TopDeltas,
}

impl Bucket {
    fn apply(&mut self, change: &Change) -> Result<(), Malformed> {
        let key = keys::without_era(&change.key);
        let body = change.body.as_deref();
        if change.kind != ChangeKind::Put {
            self.remove_object(key);
        } else if let Some((tenant, number)) = keys::parse_index(key) {
            let root = summarize_root(body.unwrap_or_default())?;
            let time = change.at_ns as f64 / 1e9;
            let named = [&root.chunks[..], &root.layers].concat();
            self.add_index(&tenant, number, time, root.durable.lsn, &named);
            self.note_top_deltas(&tenant, number, root.top_deltas, &root.chunks);
        } else {
            let mut layers = body.map(summarize_chunk).transpose()?.unwrap_or_default();
            let mut forged = Vec::from_iter(layers.iter().filter_map(|it| forged_counter(&it.key)));
            if !forged.is_empty() {
                forged.sort_unstable();
                self.chunk_forged.insert(key.to_owned(), forged);
                layers.retain(|layer| forged_counter(&layer.key).is_none());
                layers.shrink_to_fit();
            }
            self.objects.insert(key.to_owned(), layers);
            if let Some(chunk) = body {
                self.chunk_deltas.insert(key.to_owned(), TopDeltas::of_chunk(chunk)?);
            }
        }
        Ok(())
    }

    fn add_index(
        &mut self,
        name: &TenantName,
        number: u64,
        time: f64,
        durable: Lsn,
        in_root: &[NamedObject],
    ) {
        let key = keys::index(name, number);
        let inline = Vec::from_iter(in_root.iter().filter(|layer| layer.key == key).cloned());
        // Indexes are only ever created, so whatever this one overwrites has been lost.
        if self.objects.contains_key(&key) {
            self.remove_object(&key);
        }
        self.objects.insert(key.clone(), inline);
        let tenant = self.tenants.entry(name.to_string()).or_default();
        // A late duplicate may bring back a number that was deleted, which changes nothing.
        if number < tenant.head {
            return;
        }
        tenant.head = number;
        tenant.durable.push((time, durable));
        tenant.named = HashMap::from([(key, None)]);
        let chunks = in_root.iter().filter(|each| each.key.ends_with(CHUNK_SUFFIX));
        let in_chunks = chunks.flat_map(|chunk| self.objects.get(&chunk.key)).flatten();
        for named in in_root.iter().chain(in_chunks) {
            tenant.named.insert(named.key.clone(), named.layer.map(|id| u128::from_be_bytes(id.0)));
            let holds_it = |held: &Vec<_>| named.inline.is_none() || held.contains(named);
            let is_forged = || {
                forged_counter(&named.key).is_some() && !self.deleted_forged.contains(&named.key)
            };
            if !self.objects.get(&named.key).is_some_and(holds_it) && !is_forged() {
                self.dangling.insert(named.key.clone());
            }
        }
    }

    /// Follows the deltas of a head from its root down through its `chunks`, which are oldest first.
    fn note_top_deltas(
        &mut self,
        name: &TenantName,
        number: u64,
        in_root: TopDeltas,
        chunks: &[NamedObject],
    ) {
        if let Some(tenant) = self.tenants.get_mut(name.as_str()).filter(|it| it.head == number) {
            let below = chunks.iter().rev().filter_map(|chunk| self.chunk_deltas.get(&chunk.key));
            tenant.top_deltas = below.copied().fold(in_root, TopDeltas::above);
        }
    }

    fn delta_backlog(&self) -> DeltaBacklog {
        let each = || self.tenants.values().map(|tenant| tenant.top_deltas);
        let depths = || each().map(|deltas| deltas.depth);
        DeltaBacklog {
            mean_depth: depths().sum::<u64>() as f64 / self.tenants.len().max(1) as f64,
            max_depth: depths().max().unwrap_or(0),
            bytes: each().map(|deltas| deltas.bytes).sum(),
        }
    }

    fn remove_object(&mut self, key: &str) {
        self.chunk_deltas.remove(key);
        self.objects.remove(key);
        let tenant = key.split('/').nth(1).and_then(|tenant| self.tenants.get(tenant));
        let forged = forged_counter(key);
        let is_in_chunk = |tenant: &Tenant, counter: u64| {
            let mut chunks = tenant.named.keys().filter_map(|key| self.chunk_forged.get(key));
            chunks.any(|counters| counters.binary_search(&counter).is_ok())
        };
        let names_it = |tenant: &Tenant| {
            tenant.named.contains_key(key) || forged.is_some_and(|it| is_in_chunk(tenant, it))
        };
        if tenant.is_some_and(names_it) {
            self.dangling.insert(key.into());
        }
        self.chunk_forged.remove(key);
        self.deleted_forged.extend(forged.map(|_| key.to_owned()));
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
        NamedObject { key: format!("objects/t/1/{name}"), bytes: 1, inline: None, layer: None }
    }

    fn tenant() -> TenantName {
        "t".parse().unwrap()
    }

    fn inline(number: u64, name: &str) -> NamedObject {
        NamedObject { key: keys::index(&tenant(), number), inline: Some(name.into()), ..named("") }
    }

    #[test]
    fn an_object_dangles_only_if_it_is_missing_while_the_current_index_names_it() {
        let mut bucket = Bucket::default();
        let [old, early, chunk, inner] = ["old", "early", "a.chunk", "inner"].map(named);
        bucket.objects.extend([&old, &inner].map(|layer| (layer.key.clone(), Vec::new())));
        bucket.objects.insert(chunk.key.clone(), vec![inner.clone()]);
        bucket.add_index(&tenant(), 1, 1.0, Lsn(10), std::slice::from_ref(&old));
        bucket.add_index(&tenant(), 2, 2.0, Lsn(20), &[chunk, early.clone()]);
        bucket.objects.insert(early.key.clone(), Vec::new());
        bucket.remove_object(&old.key);
        bucket.remove_object(&inner.key);
        assert_eq!(bucket.dangling, [early.key, inner.key].into());
        assert_eq!([0.5, 1.9, 2.0].map(|time| bucket.durable_at("t", time).0), [0, 10, 20]);
    }

    #[test]
    fn an_index_dangles_if_it_goes_while_it_is_the_head_or_holds_a_layer_of_the_head() {
        let mut bucket = Bucket::default();
        let key = |number| keys::index(&tenant(), number);
        bucket.add_index(&tenant(), 1, 1.0, Lsn(10), &[inline(1, "a")]);
        bucket.add_index(&tenant(), 2, 2.0, Lsn(20), &[inline(1, "a"), inline(2, "b")]);
        bucket.add_index(&tenant(), 3, 3.0, Lsn(20), &[inline(2, "b")]);
        bucket.remove_object(&key(1));
        bucket.add_index(&tenant(), 1, 4.0, Lsn(99), &[inline(1, "late")]);
        assert_eq!((bucket.dangling.len(), bucket.durable_at("t", 5.0)), (0, Lsn(20)));
        bucket.remove_object(&key(2));
        bucket.remove_object(&key(3));
        assert_eq!(bucket.dangling, [key(2), key(3)].into());

        bucket.add_index(&tenant(), 4, 6.0, Lsn(20), &[inline(1, "a")]);
        assert!(bucket.dangling.contains(&key(1)), "that number holds another layer now");
    }

    #[test]
    fn the_backlog_reaches_through_the_chunks_of_the_head_down_to_the_newest_image() {
        let mut bucket = Bucket::default();
        let deltas = |depth, is_on_image| TopDeltas { depth, bytes: 10 * depth, is_on_image };
        let chunks = ["old.chunk", "image.chunk", "new.chunk"].map(named);
        let in_chunks = [deltas(50, false), deltas(4, true), deltas(2, false)];
        bucket.chunk_deltas.extend(chunks.iter().map(|it| it.key.clone()).zip(in_chunks));
        let mut commit = |number, in_root| {
            bucket.add_index(&tenant(), number, 1.0, Lsn(10), &[]);
            bucket.note_top_deltas(&tenant(), number, in_root, &chunks);
            let backlog = bucket.delta_backlog();
            (backlog.max_depth, backlog.bytes)
        };
        assert_eq!(commit(2, deltas(1, false)), (7, 70));
        assert_eq!(commit(1, deltas(0, true)), (7, 70), "a late duplicate is not the head");
        assert_eq!(commit(3, deltas(1, true)), (1, 10));
    }
}
