//! Deletes a tenant: first its index becomes a tombstone, and then its objects are purged.
//!
//! An incarnation is the generation that created it, so every incarnation below a tombstone's
//! generation is dead for ever, and every later one is above it. A purge can therefore run at any
//! time, any number of times, on any server.

use tidewell_types::{Generation, Incarnation, TenantName};

use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::store::{Failure, Store, Tries};
use crate::stored::{Found, IndexKey};

/// The proof that a tenant's index has been a tombstone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tombstone {
    tenant: TenantName,
    generation: Generation,
}

impl Tombstone {
    /// The tenant.
    pub fn tenant(&self) -> &TenantName {
        &self.tenant
    }

    /// The tombstone's generation, which is above the one asked for if it was there already.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    fn covers(&self, key: &str) -> bool {
        let of_object = keys::parse_object(key).map(|name| name.namespace.incarnation);
        of_object.or(keys::parse_heat(key)).is_some_and(|its| its.0 < self.generation.0)
    }
}

/// Why a tenant was not deleted. Asking the same again will not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeleteError {
    /// The tenant lives in the tombstone's generation or a higher one.
    #[error("the index already has generation {stored}")]
    Superseded {
        /// The generation in the index.
        stored: Generation,
    },
    /// The name belongs to a later tenant than was meant, which no generation may bury.
    #[error("the name now belongs to incarnation {incarnation}, in generation {stored}")]
    Spared {
        /// That tenant.
        incarnation: Incarnation,
        /// The generation in the index.
        stored: Generation,
    },
}

/// Replaces the index of incarnation `meant`, or of an earlier one, with a tombstone of `generation`,
/// however long that takes. Repeating it is harmless.
pub async fn delete_tenant(
    store: &Store,
    tenant: &TenantName,
    meant: Incarnation,
    generation: Generation,
) -> Result<Tombstone, DeleteError> {
    let (key, body) = (IndexKey { store, tenant }, encode_tombstone(tenant, generation));
    let mut refused = None;
    loop {
        let found = key.read().await;
        let living = match &found {
            Found::Whole(_, Decoded::Tombstone { generation: stored, .. })
                if *stored >= generation =>
            {
                return Ok(Tombstone { tenant: tenant.clone(), generation: *stored });
            }
            Found::Whole(_, Decoded::Tombstone { .. }) => None,
            Found::Whole(_, Decoded::Live(root)) => {
                Some((root.head.namespace.incarnation, root.head.generation))
            }
            // The objects still show whose index it was, and which generations must not come again.
            Found::Missing | Found::Unreadable(..) => {
                let prefix = keys::objects_of(tenant);
                let objects = insist(store, || store.list(Some(tenant), &prefix, Tries::ForEver));
                let names = objects.await.into_iter().filter_map(|o| keys::parse_object(&o.key));
                names.map(|name| (name.namespace.incarnation, name.generation)).max()
            }
        };
        if let Some((incarnation, stored)) = living {
            if incarnation > meant {
                return Err(DeleteError::Spared { incarnation, stored });
            }
            if stored >= generation {
                return Err(DeleteError::Superseded { stored });
            }
        }
        let condition = found.condition();
        if refused.as_ref() == Some(&condition) {
            store.pause(u32::MAX).await;
        }
        if key.replace(&body, &condition).await.is_some() {
            return Ok(Tombstone { tenant: tenant.clone(), generation });
        }
        refused = Some(condition);
    }
}

/// Removes the objects, unfinished uploads and heat maps of every incarnation before the tombstone,
/// however long that takes. A write that lands later is left to the next purge or sweep of the name.
pub async fn purge(store: &Store, tombstone: &Tombstone) {
    let (tenant, prefix) = (&tombstone.tenant, keys::objects_of(&tombstone.tenant));
    // Uploads go first, so that none can complete after the objects have been listed.
    let uploads = insist(store, || store.list_uploads(Some(tenant), &prefix, Tries::ForEver)).await;
    for upload in uploads {
        if tombstone.covers(&upload.key) {
            store.abort_upload(tenant, &upload).await;
        }
    }
    let mut objects = Vec::new();
    for prefix in [prefix, keys::heat_of(tenant)] {
        objects.extend(insist(store, || store.list(Some(tenant), &prefix, Tries::ForEver)).await);
    }
    let dead = objects.into_iter().map(|object| object.key).filter(|key| tombstone.covers(key));
    store.delete(Some(tenant), &dead.collect::<Vec<_>>()).await;
}

/// Purges whatever the name's index shows to be dead, even if the name has been created again.
pub async fn purge_dead(store: &Store, tenant: &TenantName) {
    let generation = match (IndexKey { store, tenant }).read().await {
        Found::Whole(_, Decoded::Tombstone { generation, .. }) => generation,
        Found::Whole(_, Decoded::Live(root)) => Generation(root.head.namespace.incarnation.0),
        Found::Missing | Found::Unreadable(..) => return,
    };
    purge(store, &Tombstone { tenant: tenant.clone(), generation }).await;
}

/// Repeats a listing until it is whole.
async fn insist<T, F: Future<Output = Result<T, Failure>>>(
    store: &Store,
    list: impl Fn() -> F,
) -> T {
    loop {
        match list().await {
            Ok(listed) => return listed,
            Err(_) => store.pause(u32::MAX).await,
        }
    }
}
