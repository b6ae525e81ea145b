//! Keeps the records in etcd, which also chooses the leader.
//!
//! The leader is whoever's lease holds the key `PREFIX/leader`. Every save is a transaction on the
//! condition that it still does, so nothing from a former leader lands after its successor has
//! begun, however late it comes. A save is never sent twice: the first might land after a newer one.
//! Instead the term ends, and the next leader reads what is there.

mod gateway;
mod vacancy;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_net::{HttpError, HttpOptions, Network};
use tidewell_protocol::control::Revocations;
use tidewell_protocol::peers::Peers;
use tidewell_types::RevocationId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::gateway::{Entry, Gateway, WRITES_IN_A_TRANSACTION, Write};
use self::vacancy::Vacancy;
use crate::lease::Lease;
use crate::records::Records;
use crate::storage::{RevocationReader, Standing, Storage, StorageError};

const RENEWAL_PAUSE: Duration = Duration::from_millis(250);
const TRANSACTIONS_AT_ONCE: usize = 8;
const REVOKED: &str = "revoked/";

/// The storage of controllers on several machines.
pub struct Etcd {
    gateway: Gateway,
    prefix: String,
    lease_time: Duration,
    vacancy: Vacancy,
    /// How many campaigns in a row were refused. `None` once one has been decided: a later refusal
    /// is not a mistake in this controller's settings, so it is waited out.
    refusals_at_start: Option<usize>,
    /// This controller's lease while it leads, and the task that renews it.
    term: Option<(i64, AbortOnDropHandle<()>)>,
}

impl Etcd {
    /// Uses the keys under `prefix`. A leader that is not heard for `lease_seconds` is replaced.
    pub fn new(
        network: &Network,
        members: Peers,
        prefix: &str,
        lease_seconds: u32,
    ) -> Result<Etcd, HttpError> {
        let needs_certificates = members.urls().iter().any(|url| !url.starts_with("http:"));
        let options = HttpOptions { needs_certificates, uses_crcs: false, ..Default::default() };
        let http = network.http(&options)?;
        let lease_time = Duration::from_secs(lease_seconds.into());
        Ok(Etcd {
            gateway: Gateway { members, http },
            prefix: prefix.trim_end_matches('/').into(),
            lease_time,
            vacancy: Vacancy::new(lease_time),
            refusals_at_start: Some(0),
            term: None,
        })
    }

    /// For a caller that knows that no controller leads now, and that none will for a lease's time
    /// unless this etcd shows it. The first campaign then need not wait.
    #[must_use]
    pub fn without_earlier_leader(mut self) -> Etcd {
        self.vacancy.assume_clear(Instant::now());
        self
    }

    fn key(&self, rest: &str) -> String {
        format!("{}/{rest}", self.prefix)
    }

    async fn try_to_lead(&mut self, url: &str) -> Result<Standing, StorageError> {
        let key = self.key("leader");
        loop {
            let asked = Instant::now();
            let (leader, revision) = self.gateway.get(&key).await?;
            let is_clear = self.vacancy.observe(asked..Instant::now(), revision, leader.is_some());
            if let Some(leader) = leader {
                return Ok(Standing::FollowerOf(leader.value));
            }
            if !is_clear {
                let why = "the lease of a leader that etcd has forgotten could still be running";
                return Err(StorageError::Interrupted(why.into()));
            }
            let asked = Instant::now();
            let id = self.gateway.grant(self.lease_time).await?;
            if self.gateway.claim(&key, url, id).await? {
                self.vacancy = Vacancy::new(self.lease_time);
                let (lease, end) = Lease::until(asked + self.lease_time);
                let renewing = keep_renewing(self.gateway.clone(), key, id, self.lease_time, end);
                self.term = Some((id, AbortOnDropHandle::new(tokio::spawn(renewing))));
                return Ok(Standing::Leader(lease));
            }
        }
    }

    async fn load_all<K: FromStr, R: DeserializeOwned>(
        &self,
        folder: &str,
    ) -> Result<Vec<(K, R)>, StorageError> {
        let folder = self.key(folder);
        let decode = |Entry { key, value, .. }| {
            let name = key.strip_prefix(&folder).and_then(|name| name.parse().ok());
            name.zip(serde_json::from_str(&value).ok())
                .ok_or_else(|| not_a_record(&self.gateway, &key))
        };
        self.gateway.list(&folder).await?.into_iter().map(decode).collect()
    }

    fn write(&self, folder: &str, name: impl ToString, record: Option<&impl Serialize>) -> Write {
        let value = record.map(|it| serde_json::to_string(it).expect("records are plain JSON"));
        Write { key: self.key(folder) + &name.to_string(), value }
    }

    async fn save_all(
        &self,
        writes: Vec<Write>,
        per_transaction: usize,
    ) -> Result<(), StorageError> {
        let deposed = || StorageError::Interrupted("this controller no longer leads".into());
        let lease = self.term.as_ref().ok_or_else(deposed)?.0;
        let guard = self.key("leader");
        // A leader answers little while a save hangs, so that must end its term as a freeze would.
        let batches = writes.chunks(per_transaction).map(|writes| async {
            let is_held = self.gateway.write_while(&guard, lease, writes, self.lease_time).await?;
            is_held.then_some(()).ok_or_else(deposed)
        });
        let batches: Vec<_> = batches.collect();
        stream::iter(batches).buffer_unordered(TRANSACTIONS_AT_ONCE).try_collect().await
    }
}

#[async_trait]
impl Storage for Etcd {
    async fn campaign(&mut self, url: &str) -> Result<Standing, StorageError> {
        let standing = self.try_to_lead(url).await;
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

    async fn resign(&mut self) {
        if let Some((lease, renewing)) = self.term.take() {
            drop(renewing);
            // If this fails, the lease runs out.
            _ = self.gateway.revoke(lease).await;
        }
    }

    async fn load(&mut self) -> Result<Records, StorageError> {
        let reader = self.revocation_reader();
        let (tenants, servers, revocations) = tokio::try_join!(
            self.load_all("tenants/"),
            self.load_all("servers/"),
            reader.read(&[])
        )?;
        Ok(Records { tenants, servers, revocations: revocations.new, ..Records::default() })
    }

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        let tenants =
            records.tenants.iter().map(|(name, it)| self.write("tenants/", name, Some(it)));
        self.save_all(tenants.collect(), WRITES_IN_A_TRANSACTION).await?;
        let servers = records.servers.iter().map(|(id, it)| self.write("servers/", id, Some(it)));
        self.save_all(servers.collect(), WRITES_IN_A_TRANSACTION).await?;
        // A revocation has up to 350 KB, and etcd takes 1.5 MB in a request.
        let added = records.revocations.iter().map(|it| self.write(REVOKED, it.id, Some(it)));
        self.save_all(added.collect(), 1).await?;
        let removed =
            records.removed_revocations.iter().map(|id| self.write(REVOKED, id, None::<&()>));
        self.save_all(removed.collect(), WRITES_IN_A_TRANSACTION).await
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
            let id = key.strip_prefix(&self.folder).and_then(|id| id.parse().ok());
            if let Some(id) = id.filter(|id| known.contains(id)) {
                found.known.push(id);
            } else if let (Some(entry), _) = self.gateway.get(&key).await? {
                let revocation = serde_json::from_str(&entry.value);
                found.new.push(revocation.map_err(|_| not_a_record(&self.gateway, &key))?);
            }
        }
        Ok(found)
    }
}

fn not_a_record(gateway: &Gateway, key: &str) -> StorageError {
    let why = format!("{key} is not a record").into();
    StorageError::Failed { location: gateway.members.to_string(), why }
}

/// Counts each renewal from when it was sent, so the lease ends here before it does in etcd.
async fn keep_renewing(
    gateway: Gateway,
    key: String,
    lease: i64,
    time: Duration,
    end: watch::Sender<Instant>,
) {
    loop {
        sleep(RENEWAL_PAUSE).await;
        let asked = Instant::now();
        // A member renews without a quorum, and even if the key is gone. Reading it shows both.
        match tokio::try_join!(gateway.renew(lease), gateway.get(&key)) {
            // Work that found the lease run out has been given up, so it must stay that way.
            _ if *end.borrow() <= Instant::now() => return,
            Ok((true, (Some(leader), _))) if leader.lease == lease => _ = end.send(asked + time),
            Ok(_) => _ = end.send(asked),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::net::TcpListener;

    use super::*;
    use crate::records::TenantRecord;

    /// The other members go on renewing its lease, so nothing else would end its term.
    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_save_went_to_a_frozen_member_makes_way_within_its_lease() {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let members = format!("http://{}", frozen.local_addr().unwrap()).parse().unwrap();
        let mut etcd = Etcd::new(&Network::default(), members, "/test", 2).unwrap();
        etcd.term = Some((1, AbortOnDropHandle::new(tokio::spawn(pending()))));
        let tenants = vec![("a".parse().unwrap(), TenantRecord::default())];
        let began = Instant::now();
        let saved = etcd.save(Records { tenants, ..Records::default() }).await;
        assert!(matches!(saved, Err(StorageError::Interrupted(_))));
        assert!(began.elapsed() <= etcd.lease_time, "it waited for {:?}", began.elapsed());
    }
}
