//! The name key, `indexes/TENANT`, which is written before a name's first index and never deleted.
//!
//! One listing of these keys gives every name.

use std::collections::BTreeSet;

use tidewell_store::{
    Condition, Failure, Found, MOST_INDEX_BYTES, Operation, Payload, ReadError, Request, Store,
    Tries,
};
use tidewell_types::{Malformed, TenantName};

use crate::errors::{ALL_INDEXES_MISSING, Corruption, NEEDS_UPGRADE};
use crate::index::fields::{begin, seal, unseal};
use crate::keys;
use crate::stored::Indexes;
use crate::upgrade::was_converted;

pub(crate) const NAME_KEY_VERSION: u8 = 3;
/// A name key of this kind has no fields.
pub(crate) const PLAIN: u8 = 0;
/// A name key of this kind was written by the upgrade, and holds the root that it replaced.
pub(crate) const FROZEN_ROOT: u8 = 1;
/// A name key of this kind has no fields either, and says that the name has had an index.
pub(crate) const INDEXED: u8 = 2;

/// Every name that has ever been used, in order. Some may have no tenant, or even no index.
pub async fn list_names(store: &Store) -> Result<Vec<TenantName>, ReadError> {
    let listed = store.list(None, keys::NAMES, Tries::Many).await;
    let listed = listed.map_err(|why| ReadError::unavailable(keys::NAMES, why))?;
    Ok(listed.iter().filter_map(|object| keys::parse_name(&object.key)).collect())
}

/// Every name that has a name key, an index or an object.
pub(crate) async fn list_names_by_any_key(
    store: &Store,
) -> Result<BTreeSet<TenantName>, ReadError> {
    let tenant_of = |key: &str| {
        let tenant = keys::parse_object(key)?.namespace.tenant.clone();
        let common = keys::objects_of(&tenant);
        Some((tenant, common))
    };
    let request = Request::chore(Operation::List, None, keys::OBJECTS, Tries::Many);
    let tenants = store.list_groups(request, tenant_of).await;
    let mut tenants = tenants.map_err(|why| ReadError::unavailable(keys::OBJECTS, why))?;
    tenants.extend(list_names(store).await?);
    let folders = store.list_folders(keys::INDEXES, Tries::Many).await;
    let folders = folders.map_err(|why| ReadError::unavailable(keys::INDEXES, why))?;
    tenants.extend(folders.iter().filter_map(|folder| folder.parse().ok()));
    Ok(tenants)
}

impl Indexes<'_> {
    /// For a name that has no index, says why it cannot be taken as unused, if its key shows that.
    pub(crate) async fn check_name_key(self) -> Result<Option<Corruption>, ReadError> {
        let why = match self.read_name_key().await? {
            Found::Missing | Found::Whole(_, (NAME_KEY_VERSION, PLAIN)) => return Ok(None),
            Found::Whole(_, (..NAME_KEY_VERSION, _) | (NAME_KEY_VERSION, FROZEN_ROOT))
                if !Box::pin(was_converted(self)).await? =>
            {
                NEEDS_UPGRADE
            }
            // The name may have got its first index since the caller found none.
            Found::Whole(
                _,
                (..NAME_KEY_VERSION, _) | (NAME_KEY_VERSION, FROZEN_ROOT | INDEXED),
            ) => match self.list_head().await? {
                Some(_) => return Ok(None),
                None => ALL_INDEXES_MISSING,
            },
            Found::Whole(..) => Malformed::LATER_FORMAT,
            Found::Unreadable(_, why) => why,
        };
        Ok(Some(Corruption { key: keys::name(self.tenant), why }))
    }

    /// Whether the name's key is of the kind that is written before the name has had a tenant.
    pub(crate) async fn has_plain_name_key(self) -> Result<bool, ReadError> {
        Ok(matches!(self.read_name_key().await?, Found::Whole(_, (NAME_KEY_VERSION, PLAIN))))
    }

    /// Fails if the name has no key, although it has an index. Lists of names then leave it out.
    pub(crate) async fn require_name_key(self) -> Result<(), ReadError> {
        match self.read_name_key().await? {
            Found::Missing => Err(ReadError::Missing { key: keys::name(self.tenant) }),
            Found::Whole(..) | Found::Unreadable(..) => Ok(()),
        }
    }

    /// The version and the kind of the name's key.
    async fn read_name_key(self) -> Result<Found<(u8, u8)>, ReadError> {
        let decode = |body: &[u8]| unseal(body).map(|envelope| (envelope.version, envelope.kind));
        let key = keys::name(self.tenant);
        self.store
            .get_decoded(self.request(Operation::Get, &key, 0), MOST_INDEX_BYTES, decode)
            .await
    }

    /// Writes the name key unless there is one, however long that takes.
    pub(crate) async fn create_name_key(self) {
        _ = self.put_name_key(PLAIN, Condition::Absent, Tries::ForEver).await;
    }

    /// Records that the name has an index. Nothing else in the bucket shows the loss of all the
    /// indexes of a tenant whose layers are inline. It must not replace a frozen root.
    pub(crate) async fn mark_name_as_indexed(self) {
        _ = self.put_name_key(INDEXED, Condition::None, Tries::ForEver).await;
    }

    /// Writes the lost key of a name that has an index. It replaces no key that has been put back.
    pub(crate) async fn replace_lost_name_key(self) -> Result<(), Failure> {
        match self.put_name_key(INDEXED, Condition::Absent, self.tries).await {
            Err(Failure::ConditionFailed) => Ok(()),
            written => written,
        }
    }

    async fn put_name_key(
        self,
        kind: u8,
        condition: Condition,
        tries: Tries,
    ) -> Result<(), Failure> {
        let key = keys::name(self.tenant);
        let payload = Payload::from(seal(begin(NAME_KEY_VERSION, kind)).0);
        let put = || self.store.bucket().put(&key, payload.clone(), condition.clone());
        let request = Request { tries, ..self.request(Operation::Put, &key, payload.bytes()) };
        self.store.send(request, put).await.map(drop)
    }
}
