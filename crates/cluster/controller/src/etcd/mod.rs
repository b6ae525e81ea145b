//! Keeps the records in etcd, which also chooses the leader.
//!
//! The leader is whoever's lease holds the key `PREFIX/leader`. Every save is a transaction on the
//! condition that it still does, so nothing from a former leader lands after its successor has
//! begun, however late it comes. A save is never sent twice: the first might land after a newer one.
//! Instead the term ends, and the next leader reads what is there.
//!
//! A damaged record counts as lost. A key that names no record is left alone, since it may belong
//! to a cluster with a longer prefix.

mod election;
mod gateway;
mod offers;
mod renewal;
mod vacancy;

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_auth::KeyError;
use tidewell_auth::serving::showing;
use tidewell_net::{HttpError, HttpOptions, Network};
use tidewell_protocol::control::Revocations;
use tidewell_protocol::peers::Peers;
use tidewell_resources::Clocks;
use tidewell_types::{Revocation, RevocationId};

use self::election::Election;
pub use self::election::LONGEST_LEADER_LEASE;
use self::gateway::{Entry, Gateway, Write};
use self::offers::{EtcdOffers, OFFER};
use crate::encoding::{decode, encode, has_checksum};
use crate::records::Records;
use crate::storage::{RevocationReader, Standing, Storage, StorageError};
use crate::succession::OfferBoard;

const TRANSACTIONS_AT_ONCE: usize = 8;
const REVOKED: &str = "revoked/";

/// The storage of controllers on several machines.
pub struct Etcd {
    gateway: Gateway,
    prefix: String,
    configured_lease: Duration,
    election: Election,
    /// How many campaigns in a row were refused. `None` once one has been decided: a later refusal
    /// is not a mistake in this controller's settings, so it is waited out.
    refusals_at_start: Option<usize>,
}

impl Etcd {
    /// The way to `members`. If they speak TLS, it shows them the certificate whose chain and key are in
    /// the files `certificate`, and trusts the `authorities` beside the machine's.
    pub fn network(
        members: &Peers,
        certificate: Option<(PathBuf, PathBuf)>,
        authorities: Option<PathBuf>,
    ) -> Result<Network, KeyError> {
        let has_tls = members.urls().iter().all(|url| url.starts_with("https:"));
        match certificate.filter(|_| has_tls) {
            Some(paths) => showing(paths.into(), authorities),
            None => Ok(Network::default()),
        }
    }

    /// Uses the keys under `prefix`. A leader that is not heard for `lease_seconds`, or for
    /// [`LONGEST_LEADER_LEASE`] if that is less, is replaced.
    pub fn new(
        network: &Network,
        members: Peers,
        prefix: &str,
        lease_seconds: u32,
    ) -> Result<Etcd, HttpError> {
        let needs_certificates = members.urls().iter().any(|url| !url.starts_with("http:"));
        let options = HttpOptions { needs_certificates, uses_crcs: false, ..Default::default() };
        let http = network.http(&options)?;
        let (gateway, prefix) = (Gateway { members, http }, prefix.trim_end_matches('/'));
        let configured_lease = Duration::from_secs(lease_seconds.into());
        let own = configured_lease.min(LONGEST_LEADER_LEASE);
        let election = Election::new(gateway.clone(), prefix, own, LONGEST_LEADER_LEASE);
        Ok(Etcd {
            election,
            gateway,
            prefix: prefix.into(),
            configured_lease,
            refusals_at_start: Some(0),
        })
    }

    /// For tests, in which a busy machine must end no term. Equal `lease_seconds` may then exceed
    /// [`LONGEST_LEADER_LEASE`]. It must directly follow [`Etcd::new`].
    #[must_use]
    pub fn with_equal_leases(mut self) -> Etcd {
        let lease = self.configured_lease;
        self.election = Election::new(self.gateway.clone(), &self.prefix, lease, lease);
        self
    }

    /// For a caller that knows that no controller leads now, and that none will for a lease's time
    /// unless this etcd shows it. The first campaign then need not wait.
    #[must_use]
    pub fn without_earlier_leader(mut self) -> Etcd {
        self.election.vacancy.assume_clear();
        self
    }

    /// Ends each term as soon as these clocks show that the machine was suspended.
    #[must_use]
    pub fn with_clocks(mut self, clocks: Clocks) -> Etcd {
        self.election.clocks = clocks;
        self
    }

    fn key(&self, rest: &str) -> String {
        format!("{}/{rest}", self.prefix)
    }

    /// The records in a folder, with `None` for a damaged one. Those of earlier versions get a checksum.
    async fn load_all<K: FromStr, R: Serialize + DeserializeOwned>(
        &self,
        folder: &str,
    ) -> Result<Vec<(K, Option<R>)>, StorageError> {
        let folder = self.key(folder);
        let (mut records, mut repairs) = (Vec::new(), Vec::new());
        for Entry { key, value, .. } in self.gateway.list(&folder).await? {
            let name = name_in(&folder, &key);
            let Ok(id) = name.parse() else { continue };
            let record = decode::<R>(name, &value);
            match &record {
                None => {
                    tracing::error!(key = %key.escape_ascii(), "a record is damaged, and will be rebuilt")
                }
                Some(_) if has_checksum(&value) => {}
                Some(record) => repairs.push(Write::put(&key, encode(name, record))),
            }
            records.push((id, record));
        }
        if !repairs.is_empty() {
            self.save_all(repairs).await?;
        }
        Ok(records)
    }

    fn write(&self, folder: &str, name: impl ToString, record: &impl Serialize) -> Write {
        let name = name.to_string();
        Write::put(self.key(folder) + &name, encode(&name, record))
    }

    async fn save_all(&self, writes: Vec<Write>) -> Result<(), StorageError> {
        let deposed = || StorageError::Interrupted("this controller no longer leads".into());
        let guard = [self.election.guard().ok_or_else(deposed)?];
        // A leader answers little while a save hangs, so that must end its term as a freeze would.
        let batches = Write::batches(&writes).map(|writes| async {
            let is_held = self.gateway.transact(&guard, writes, self.election.lease_time).await?;
            is_held.then_some(()).ok_or_else(deposed)
        });
        let batches: Vec<_> = batches.collect();
        stream::iter(batches).buffer_unordered(TRANSACTIONS_AT_ONCE).try_collect().await
    }
}

#[async_trait]
impl Storage for Etcd {
    async fn campaign(&mut self, url: &str) -> Result<Standing, StorageError> {
        let standing = self.election.try_to_lead(url).await;
        self.refusals_at_start = match &standing {
            Ok(_) => None,
            Err(StorageError::Refused(_)) => self.refusals_at_start.map(|count| count + 1),
            Err(_) => self.refusals_at_start.map(|_| 0),
        };
        // After each failure the next member is asked.
        let members = &self.gateway.members;
        match standing {
            Err(why) if self.refusals_at_start >= Some(members.urls().len()) => {
                Err(StorageError::Failed { location: members.to_string(), why: why.into() })
            }
            standing => standing,
        }
    }

    async fn suspect_leader(&mut self) {
        self.election.challenge().await;
    }

    async fn resign(&mut self) {
        self.election.resign().await;
    }

    async fn load(&mut self) -> Result<Records, StorageError> {
        let (tenants, servers, revocations) = tokio::try_join!(
            self.load_all("tenants/"),
            self.load_all("servers/"),
            self.load_all::<RevocationId, Revocation>(REVOKED),
        )?;
        // The leader removes the revocations that it loads, and needs only their ids for that.
        let or_empty = |(id, it): (_, Option<_>)| it.unwrap_or(Revocation::new(id, [].into()));
        Ok(Records {
            tenants: tenants.into_iter().filter_map(|(name, it)| Some((name, it?))).collect(),
            servers: servers.into_iter().filter_map(|(id, it)| Some((id, it?))).collect(),
            revocations: revocations.into_iter().map(or_empty).collect(),
            ..Records::default()
        })
    }

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        let tenants = records.tenants.iter().map(|(name, it)| self.write("tenants/", name, it));
        self.save_all(tenants.collect()).await?;
        let servers = records.servers.iter().map(|(id, it)| self.write("servers/", id, it));
        self.save_all(servers.collect()).await?;
        let added = records.revocations.iter().map(|it| self.write(REVOKED, it.id, it));
        self.save_all(added.collect()).await?;
        let removed = records
            .removed_revocations
            .iter()
            .map(|id| Write::delete(self.key(&format!("{REVOKED}{id}"))));
        self.save_all(removed.collect()).await
    }

    fn offer_board(&self) -> Option<Arc<dyn OfferBoard>> {
        let (leader_key, key) = (self.key("leader"), self.key(OFFER));
        Some(Arc::new(EtcdOffers { gateway: self.gateway.clone(), leader_key, key }))
    }

    fn revocation_reader(&self) -> Arc<dyn RevocationReader> {
        Arc::new(EtcdRevocations { gateway: self.gateway.clone(), folder: self.key(REVOKED) })
    }
}

struct EtcdRevocations {
    gateway: Gateway,
    folder: String,
}

#[async_trait]
impl RevocationReader for EtcdRevocations {
    async fn read(&self, known: &[RevocationId]) -> Result<Revocations, StorageError> {
        let mut found = Revocations::default();
        for key in self.gateway.keys(&self.folder).await? {
            let name = name_in(&self.folder, &key);
            // If this key is damaged, its leader does not find the revocation, nor rely on it (S5).
            let Ok(id) = name.parse() else { continue };
            if known.contains(&id) {
                found.known.push(id);
            } else if let Some(entry) = self.gateway.get(&key).await? {
                // It may cover any attachment, so this read must extend no lease (S3).
                let damaged = || StorageError::Interrupted(format!("revocation {name} is damaged"));
                found.new.push(decode(name, &entry.value).ok_or_else(damaged)?);
            }
        }
        Ok(found)
    }
}

/// The part of `key` after `folder`. It is empty, which no name is, if the key is not text.
fn name_in<'a>(folder: &str, key: &'a [u8]) -> &'a str {
    str::from_utf8(key).ok().and_then(|key| key.strip_prefix(folder)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tidewell_resources::SuspendDetector;
    use tokio::time::Instant;

    use super::*;
    use crate::lease::LeaderLease;
    use crate::records::TenantRecord;

    /// The other members go on renewing its lease, so nothing else would end its term.
    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_save_went_to_a_frozen_member_makes_way_within_its_lease() {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let members = format!("http://{}", frozen.local_addr().unwrap()).parse().unwrap();
        let mut etcd = Etcd::new(&Network::default(), members, "/test", 2).unwrap();
        let suspensions = SuspendDetector::new(Clocks::NEVER_SUSPENDED);
        etcd.election.begin_term(
            1,
            LeaderLease::starting(Instant::now(), etcd.configured_lease, suspensions),
        );
        let tenants = vec![("a".parse().unwrap(), TenantRecord::default())];
        let began = Instant::now();
        let saved = etcd.save(Records { tenants, ..Records::default() }).await;
        assert!(matches!(saved, Err(StorageError::Interrupted(_))));
        assert!(began.elapsed() <= etcd.configured_lease, "it waited for {:?}", began.elapsed());
    }
}
