//! Evicts the files of an ended attachment that one pass over its layers does not remove.
//!
//! A fetch belongs to no reader, and a read goes on for a moment after its attachment has ended, so
//! files can arrive after that pass. And an attachment that a higher generation replaces gets no such
//! pass, because its successor may want the files. Nothing that a later attachment names is evicted.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_cache::Location;
use tidewell_layer::{Layer, LayerId};
use tidewell_types::TenantName;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::Host;
use super::slot::Slot;
use crate::tenant::{EVICTED_AT_ONCE, Tenant};

const ARRIVAL_POLL: Duration = Duration::from_millis(50);

impl Host {
    /// To be called before the copies of a tenant that has left are dropped.
    pub(super) fn evict_late_arrivals(self: &Arc<Self>, tenant: &Tenant) {
        let is_being_read = !tenant.0.reader.storage_reads.is_empty();
        let may_arrive = |layer: &Layer| is_being_read || self.context.cache.is_in_transit(layer);
        self.evict_leftovers(tenant, may_arrive);
    }

    /// To be called for a slot that an attach in a higher generation has taken over.
    pub(super) fn evict_after_replacement(self: &Arc<Self>, older: &Arc<Slot>) {
        let (host, older) = (self.clone(), older.clone());
        self.context.background.spawn(async move {
            if let Some(tenant) = older.tenant.wait().await {
                host.evict_leftovers(tenant, |_| true);
            }
        });
    }

    fn evict_leftovers(self: &Arc<Self>, tenant: &Tenant, is_chosen: impl Fn(&Layer) -> bool) {
        let view = tenant.0.reader.view.load();
        let tiles = view.strata().flat_map(|stratum| stratum.tiles());
        let layers = Vec::from_iter(tiles.map(|it| &it.layer).filter(|it| is_chosen(it)).cloned());
        if layers.is_empty() {
            return;
        }
        let (host, reads) = (self.clone(), tenant.0.reader.storage_reads.clone());
        let name = tenant.namespace().tenant.clone();
        let job = async move {
            reads.close();
            reads.wait().await;
            host.evict_unused(&name, layers).await;
        };
        self.spawn(job);
    }

    /// Evicts those of `layers` that no attachment of the name uses, once their fetches have ended.
    pub(super) async fn evict_unused(&self, name: &TenantName, layers: Vec<Arc<Layer>>) {
        let cache = &self.context.cache;
        // The layers no longer count as an index, so only those with copies wait for a successor.
        let has_copy = |layer: &Arc<Layer>| {
            cache.local_bytes(layer) > 0 || cache.locate_table(layer) != Location::Store
        };
        let (mut layers, mut local) = (layers.into_iter(), Vec::new());
        while layers.len() > 0 {
            let some = Vec::from_iter(layers.by_ref().take(EVICTED_AT_ONCE));
            while some.iter().any(|layer| cache.is_in_transit(layer)) {
                sleep(ARRIVAL_POLL).await;
            }
            local.extend(some.into_iter().filter(has_copy));
            yield_now().await;
        }
        drop(layers);
        let wanted = self.layers_in_use(name).await;
        for some in local.chunks(EVICTED_AT_ONCE) {
            let unwanted = some.iter().filter(|layer| {
                !wanted.contains(&layer.id) && !self.context.is_lent_here(layer, name)
            });
            join_all(Vec::from_iter(unwanted.map(|layer| cache.evict(layer)))).await;
            yield_now().await;
        }
    }

    /// The layers of the name's attachment, if it has one once the attaches under way have ended.
    async fn layers_in_use(&self, name: &TenantName) -> HashSet<LayerId> {
        loop {
            let Some(slot) = self.slot(name) else { return HashSet::new() };
            let tenant = slot.tenant.wait().await;
            if self.slots().get(name).is_none_or(|current| Arc::ptr_eq(current, &slot)) {
                let live = tenant.as_ref().filter(|_| !slot.ended.is_cancelled());
                let view = live.map(|tenant| tenant.0.reader.view.load_full());
                return view.iter().flat_map(|view| view.layers()).map(|it| it.id).collect();
            }
        }
    }
}
