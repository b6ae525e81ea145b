//! Keeps the records in etcd, which also chooses the leader.
//!
//! The leader is whoever's lease holds the key `PREFIX/leader`. Every save is a transaction on the
//! condition that it still does, so nothing from a former leader lands after its successor has
//! begun, however late it comes. A save is never sent twice: the first might land after a newer one.
//! Instead the term ends, and the next leader reads what is there.

mod gateway;
mod vacancy;

use std::str::FromStr;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_net::{HttpError, HttpOptions, Network};
use tidewell_protocol::peers::Peers;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::gateway::{Entry, Gateway, PUTS_IN_A_TRANSACTION};
use self::vacancy::Vacancy;
use crate::lease::Lease;
use crate::records::Records;
use crate::storage::{Standing, Storage, StorageError};

const RENEWAL_PAUSE: Duration = Duration::from_millis(250);
const TRANSACTIONS_AT_ONCE: usize = 8;

/// The storage of controllers on several machines.
pub struct Etcd {
    gateway: Gateway,
    prefix: String,
    lease_time: Duration,
    vacancy: Vacancy,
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

    async fn load_all<K: FromStr, R: DeserializeOwned>(
        &self,
        folder: &str,
    ) -> Result<Vec<(K, R)>, StorageError> {
        let folder = self.key(folder);
        let decode = |Entry { key, value, .. }| {
            let name = key.strip_prefix(&folder).and_then(|name| name.parse().ok());
            name.zip(serde_json::from_str(&value).ok()).ok_or_else(|| StorageError::Failed {
                location: self.gateway.members.to_string(),
                why: format!("{key} is not a record").into(),
            })
        };
        self.gateway.list(&folder).await?.into_iter().map(decode).collect()
    }

    async fn save_all(
        &self,
        folder: &str,
        records: Vec<(impl ToString, impl Serialize)>,
    ) -> Result<(), StorageError> {
        let deposed = || StorageError::Interrupted("this controller no longer leads".into());
        let (lease, guard) = (self.term.as_ref().ok_or_else(deposed)?.0, self.key("leader"));
        let puts = records.into_iter().map(|(name, record)| {
            let json = serde_json::to_string(&record).expect("records are plain JSON");
            (self.key(folder) + &name.to_string(), json)
        });
        let puts: Vec<_> = puts.collect();
        // A leader answers nothing while a save hangs, so that must end its term as a freeze would.
        let batches = puts.chunks(PUTS_IN_A_TRANSACTION).map(|puts| async {
            self.gateway
                .put_while(&guard, lease, puts, self.lease_time)
                .await?
                .then_some(())
                .ok_or_else(deposed)
        });
        let batches: Vec<_> = batches.collect();
        stream::iter(batches).buffer_unordered(TRANSACTIONS_AT_ONCE).try_collect().await
    }
}

#[async_trait]
impl Storage for Etcd {
    async fn campaign(&mut self, url: &str) -> Result<Standing, StorageError> {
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

    async fn resign(&mut self) {
        if let Some((lease, renewing)) = self.term.take() {
            drop(renewing);
            // If this fails, the lease runs out.
            _ = self.gateway.revoke(lease).await;
        }
    }

    async fn load(&mut self) -> Result<Records, StorageError> {
        let (tenants, servers) =
            tokio::try_join!(self.load_all("tenants/"), self.load_all("servers/"))?;
        Ok(Records { tenants, servers })
    }

    async fn save(&mut self, Records { tenants, servers }: Records) -> Result<(), StorageError> {
        self.save_all("tenants/", tenants).await?;
        self.save_all("servers/", servers).await
    }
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

    use tidewell_types::ServerId;

    use super::*;
    use crate::records::TenantRecord;

    /// The other members go on renewing its lease, so nothing else would end its term.
    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_save_went_to_a_frozen_member_makes_way_within_its_lease() {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let members = format!("http://{}", frozen.local_addr().unwrap()).parse().unwrap();
        let mut etcd = Etcd::new(&Network::default(), members, "/test", 2).unwrap();
        etcd.term = Some((1, AbortOnDropHandle::new(tokio::spawn(pending()))));
        let tenants = vec![("a".parse().unwrap(), TenantRecord::blank(ServerId(0)))];
        let began = Instant::now();
        let saved = etcd.save(Records { tenants, servers: Vec::new() }).await;
        assert!(matches!(saved, Err(StorageError::Interrupted(_))));
        assert!(began.elapsed() <= etcd.lease_time, "it waited for {:?}", began.elapsed());
    }
}
