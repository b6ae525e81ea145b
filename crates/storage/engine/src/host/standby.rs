//! Keeps the hot data of other servers' tenants on the disk, in case they fail over to this one.
//!
//! - A standby owns nothing, answers nothing, and only reads the bucket. It repeats the prefetch that
//!   comes before a planned move, whenever the tenant's index has changed. It keeps that index's chunks, so
//!   that it downloads each once, and an attach here downloads only the newest.
//! - Its files take only room that is free or cold, and are evicted before any that is being read.
//! - Its files go once the index or the heat map no longer asks for them, or the leader no longer lists
//!   the tenant. If the tenant is attached here instead, they become ordinary files.
//! - The leader does not know what a standby held before a restart, so files that nobody claims then expire.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewell_cache::PrefetchFor;
use tidewell_index::{KeptChunks, read_heat, read_index_keeping, reserve_for_index};
use tidewell_layer::{Layer, LayerId};
use tidewell_protocol::control::Standby;
use tidewell_types::TenantName;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{Host, Listed};
use crate::heat::{fetch_zones, layers_of};
use crate::state::heat_tally::still_hot;
use crate::tenant::Tenant;

/// A tenant is polled once in this time for each place that it is down the list. So a server makes 7
/// polls a second for 50 tenants, and 13 for 1,000. Each costs a listing and a GET.
const POLL_PERIOD_PER_PLACE: Duration = Duration::from_millis(500);
const SHORTEST_POLL_PERIOD: Duration = Duration::from_secs(2);
/// The heat map of a tenant that commits nothing is read this often.
const HEAT_PERIOD: Duration = Duration::from_secs(60);
/// A standby makes sure this often that its files are still on the disk.
const PROBE_PERIOD: Duration = Duration::from_secs(60);
/// A pass ends after this long, since compaction may have replaced the layers that are left.
const PASS_LIMIT: Duration = Duration::from_secs(10);
/// A tenant leaves the list when it fails over to this server, and its attach may come later than that.
const ATTACH_WAIT: Duration = Duration::from_secs(3);
/// A leader has attached all of a server's tenants in far less time, unless the store is down.
const UNCLAIMED_FILE_LIFE: Duration = Duration::from_secs(10 * 60);

/// The task that stands by for one tenant.
struct Follower {
    host: Arc<Host>,
    order: Standby,
    chunks: Arc<KeptChunks>,
    /// The layers of which it may have put something on the disk.
    held: BTreeMap<LayerId, Arc<Layer>>,
    /// The number of the index whose hot data it last had in full, and when.
    complete: Option<(u64, Instant)>,
}

impl Host {
    /// Makes this server the standby for just these tenants, of which the heaviest comes first.
    pub fn stand_by_for(self: &Arc<Self>, orders: &[Standby]) {
        let orders = if self.context.config.standby_bytes_per_second > 0 { orders } else { &[] };
        self.follow_only(orders);
        self.drop_unclaimed_files();
    }

    /// Removes what an earlier run has left for tenants that are neither attached here nor listed.
    fn drop_unclaimed_files(self: &Arc<Self>) {
        let since = &mut self.standbys.lock().listed_since;
        since.take_if(|_| self.context.store.seems_down_for_writes());
        if since.get_or_insert_with(Instant::now).elapsed() < UNCLAIMED_FILE_LIFE {
            return;
        }
        let host = self.clone();
        self.spawn(async move {
            let listed = host.standing_by();
            for name in host.context.cache.unreconciled_tenants() {
                if host.slot(&name).is_none() && !listed.contains(&name) {
                    host.context.cache.reconcile(&name, std::iter::empty());
                }
                consume_budget().await;
            }
        });
    }

    fn follow_only(self: &Arc<Self>, orders: &[Standby]) {
        let standbys = &mut self.standbys.lock().listed;
        let mut earlier = std::mem::take(standbys);
        for (place, order) in orders.iter().enumerate() {
            let key = (order.tenant.clone(), order.incarnation);
            let listed = earlier.remove(&key).unwrap_or_else(|| self.follow(order.clone(), place));
            listed.place.store(place, Relaxed);
            standbys.insert(key, listed);
        }
    }

    /// The tenants that it is the standby for.
    pub fn standing_by(&self) -> Vec<TenantName> {
        self.standbys.lock().listed.keys().map(|(name, _)| name.clone()).collect()
    }

    /// Makes ordinary files of what this server holds as the standby of a tenant that it has attached.
    pub(super) fn adopt_standby_copies(&self, tenant: &Tenant) {
        if self.context.cache.prefetcher().has_stood_by() {
            let view = tenant.0.reader.view.load();
            view.layers().for_each(|layer| self.context.cache.prefetcher().adopt(layer));
        }
    }

    fn follow(self: &Arc<Self>, order: Standby, place: usize) -> Listed {
        let (place, unlisted) = (Arc::new(AtomicUsize::new(place)), CancellationToken::new());
        let chunks = self.context.keep_chunks(&order.tenant);
        let follower =
            Follower { host: self.clone(), order, chunks, held: BTreeMap::new(), complete: None };
        self.spawn(follower.run(place.clone(), unlisted.clone()));
        Listed { place, _unlisted: unlisted.drop_guard() }
    }
}

impl Follower {
    async fn run(mut self, place: Arc<AtomicUsize>, unlisted: CancellationToken) {
        let period = || POLL_PERIOD_PER_PLACE * place.load(Relaxed) as u32;
        // The first polls of a long list are spread out too.
        let mut pause = period() / 10;
        let mut probed_at = Instant::now();
        while unlisted.run_until_cancelled(sleep(pause)).await.is_some() {
            if !self.is_owner() && !self.host.context.flushes_are_behind() {
                if probed_at.elapsed() >= PROBE_PERIOD {
                    unlisted.run_until_cancelled(Box::pin(self.forget_lost_files())).await;
                    probed_at = Instant::now();
                }
                Box::pin(self.poll(&unlisted)).await;
            }
            pause = period().max(SHORTEST_POLL_PERIOD);
        }
        sleep(ATTACH_WAIT).await;
        if let Some(slot) = self.host.slot(&self.order.tenant) {
            slot.tenant.wait().await;
        }
        self.hold_only(BTreeMap::new()).await;
    }

    async fn forget_lost_files(&mut self) {
        for layer in self.held.values() {
            if self.host.context.cache.prefetcher().forget_lost_files(layer).await {
                self.complete = None;
            }
        }
    }

    fn is_owner(&self) -> bool {
        let attached = self.host.attached(&self.order.tenant);
        attached.is_some_and(|tenant| tenant.incarnation() == self.order.incarnation)
    }

    /// Fetches whatever is hot and missing. It gives up at any failure, since the next poll tries again.
    async fn poll(&mut self, unlisted: &CancellationToken) -> Option<()> {
        let context = self.host.context.clone();
        let (store, name) = (&context.store, &self.order.tenant);
        let reserved = reserve_for_index(store, name, context.index_budget_for_standby()).await;
        let (_memory, header) = reserved.ok()??;
        let is_unchanged =
            |(number, at): (u64, Instant)| number == header.number && at.elapsed() < HEAT_PERIOD;
        if header.incarnation != self.order.incarnation || self.complete.is_some_and(is_unchanged) {
            return None;
        }
        let zones = still_hot(&read_heat(store, &header.namespace).await.ok()?.1);
        let index = read_index_keeping(store, name, header.number, Some(&self.chunks));
        let index = Arc::new(index.await.ok()?);

        let called_off = unlisted.child_token();
        let purpose = PrefetchFor::Standby(context.config.standby_bytes_per_second);
        let fetch = async {
            let _ended = called_off.drop_guard_ref();
            fetch_zones(&context, || index.clone(), zones.clone(), purpose, &called_off).await
        };
        let time_limit = called_off.run_until_cancelled(async {
            sleep(PASS_LIMIT).await;
            called_off.cancel();
        });
        let (is_complete, _) = tokio::join!(biased; fetch, time_limit);
        self.complete = (is_complete && !zones.is_empty()).then(|| (header.number, Instant::now()));

        let mut wanted = BTreeMap::new();
        for layer in zones.into_iter().flat_map(|(zone, _)| layers_of(&index, zone)) {
            if !wanted.contains_key(&layer.id) && context.cache.local_bytes(&layer) > 0 {
                wanted.insert(layer.id, layer);
            }
            consume_budget().await;
        }
        if self.host.slot(name).is_none() {
            context.cache.reconcile_as(name, wanted.values().map(|layer| &**layer), true);
        }
        self.hold_only(wanted).await;
        Some(())
    }

    async fn hold_only(&mut self, wanted: BTreeMap<LayerId, Arc<Layer>>) {
        for (id, layer) in std::mem::replace(&mut self.held, wanted) {
            if !self.held.contains_key(&id) {
                self.host.context.cache.prefetcher().drop_standby_copy(&layer).await;
            }
        }
    }
}
