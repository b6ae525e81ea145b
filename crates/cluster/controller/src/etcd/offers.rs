//! Keeps the leader's offer to resign in `PREFIX/offer`, under the etcd lease of the leader's key.

use async_trait::async_trait;

use super::gateway::{Condition, Gateway, QUICK_LIMIT, Write};
use crate::encoding::{decode, encode};
use crate::storage::StorageError;
use crate::succession::{Offer, OfferBoard};

pub(super) const OFFER: &str = "offer";

pub(super) struct EtcdOffers {
    pub(super) gateway: Gateway,
    pub(super) leader_key: String,
    pub(super) key: String,
}

#[async_trait]
impl OfferBoard for EtcdOffers {
    async fn read(&self) -> Result<Option<Offer>, StorageError> {
        let entry = self.gateway.get(self.key.as_bytes()).await?;
        Ok(entry.and_then(|entry| decode(OFFER, &entry.value)))
    }

    async fn post(&self, offer: Option<&Offer>) -> Result<(), StorageError> {
        let Some(leader) = self.gateway.get(self.leader_key.as_bytes()).await? else {
            return Ok(());
        };
        let write = match offer {
            Some(offer) => Write::put_with_lease(&self.key, encode(OFFER, offer), leader.lease),
            None => Write::delete(&self.key),
        };
        let same_term = [Condition::has_lease(&self.leader_key, leader.lease)];
        self.gateway.transact(&same_term, &[write], QUICK_LIMIT).await.map(drop)
    }

    async fn accept(&self, open: &Offer, accepted: &Offer) -> Result<(), StorageError> {
        let entry = self.gateway.get(self.key.as_bytes()).await?;
        let Some(entry) = entry.filter(|it| decode(OFFER, &it.value).as_ref() == Some(open)) else {
            return Ok(());
        };
        let unchanged = [Condition::written_in(&self.key, entry.mod_revision)];
        let write = [Write::put_with_lease(&self.key, encode(OFFER, accepted), entry.lease)];
        self.gateway.transact(&unchanged, &write, QUICK_LIMIT).await.map(drop)
    }
}
