//! Fetches a tenant's hot data before a planned move, and evicts what no attachment then takes.
//!
//! Nobody tells the target that a move was called off, or that the tenant was purged afterwards.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_index::{KeptChunks, last_layers};
use tidewell_layer::{Layer, LayerId};
use tidewell_protocol::control::{EncodedRoot, Obstacle, WARM_LIMIT};
use tidewell_types::{Error, Incarnation, SERVING_LEASE, TenantName};
use tokio::time::{Instant, sleep_until, timeout};

use super::Host;
use super::slot::Slot;
use crate::heat;

/// This allows for the warming and a slow last flush. A move that takes longer starts colder.
const ATTACH_PATIENCE: Duration = WARM_LIMIT.saturating_mul(6);

/// The layers that may have been fetched for one tenant's move.
pub(super) struct Warmed {
    layers: BTreeMap<LayerId, Arc<Layer>>,
    /// For the next warming and the attach.
    _chunks: Arc<KeptChunks>,
    expires: Instant,
}

impl Host {
    /// Brings what is hot in another server's tenant onto the disk, for at most `limit`.
    /// It tells if an attach of that tenant would find no room.
    pub async fn warm(
        self: &Arc<Self>,
        tenant: TenantName,
        incarnation: Incarnation,
        limit: Duration,
    ) -> Result<Option<Obstacle>, Error> {
        if let Some(obstacle) = self.obstacle_to_newcomers() {
            return Ok(Some(obstacle));
        }
        let note = |layers| self.note_warmed(&tenant, layers);
        let no_room = heat::warm(&self.context, &tenant, incarnation, limit, note).await?;
        Ok(no_room.map(|it| Obstacle::NoRoom { why: it.to_string(), is_stopping: false }))
    }

    /// Loads the layers that the former owner has written since, while the slot's attach is on its way.
    /// Every read needs them, and the former owner still answers. So the attach waits a little for them.
    pub(super) async fn warm_last_layers(self: &Arc<Self>, slot: &Slot) {
        let root = slot.last_root.lock().as_ref().and_then(EncodedRoot::decode);
        let layers = root.map(|it| last_layers(&it)).unwrap_or_default();
        if !layers.is_empty() {
            self.note_warmed(&slot.name, layers.clone());
            let loads = join_all(layers.iter().map(|layer| self.context.cache.table(layer)));
            _ = timeout(SERVING_LEASE / 4, loads).await;
        }
    }

    fn note_warmed(self: &Arc<Self>, tenant: &TenantName, layers: Vec<Arc<Layer>>) {
        let expires = Instant::now() + ATTACH_PATIENCE;
        let mut all = self.warmed.lock();
        let warmed = all.entry(tenant.clone()).or_insert_with(|| {
            self.spawn(self.clone().expire_warmed(tenant.clone()));
            Warmed { layers: BTreeMap::new(), _chunks: self.context.keep_chunks(tenant), expires }
        });
        warmed.expires = expires;
        warmed.layers.extend(layers.into_iter().map(|layer| (layer.id, layer)));
    }

    async fn expire_warmed(self: Arc<Self>, tenant: TenantName) {
        let expired = loop {
            // Warming has made ordinary files of a standby's copies, which the standby still wants.
            let is_standby = self.standing_by().contains(&tenant);
            let expires = match self.warmed.lock().entry(tenant.clone()) {
                _ if is_standby => Instant::now() + ATTACH_PATIENCE,
                Entry::Occupied(it) if it.get().expires > Instant::now() => it.get().expires,
                Entry::Occupied(it) => break it.remove(),
                Entry::Vacant(_) => return,
            };
            sleep_until(expires).await;
        };
        self.evict_unused(&tenant, expired.layers.into_values().collect()).await;
    }
}
