//! Keeps every controller of a cluster from leading while its bucket is changed.
//!
//! A leader renews its servers' leases without the store. With one alive, an old server would go on
//! answering however the bucket had changed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tidewell_controller::{
    Embedded, Etcd, LONGEST_LEADER_LEASE, LeaderLease, Standing, Storage, StorageError,
};
use tidewell_net::acquire_when_released;
use tidewell_protocol::peers::Peers;
use tokio::time::{Instant, sleep};

const CAMPAIGN_PAUSE: Duration = Duration::from_millis(200);
/// What the leader's key holds meanwhile, in place of a controller's URL.
const HOLDER: &str = "tidewell init";

#[derive(clap::Args)]
pub struct LeaderLock {
    /// The lone controller's --dir, which is locked meanwhile
    #[arg(long, conflicts_with = "etcd")]
    dir: Option<PathBuf>,
    /// The controllers' --etcd, in which the leader's key is held meanwhile
    #[arg(long, value_name = "URLS")]
    etcd: Option<Peers>,
    /// The controllers' --etcd-prefix
    #[arg(long, env = "TIDEWELL_ETCD_PREFIX", default_value = "/tidewell")]
    etcd_prefix: String,
    /// A certificate to show to etcd, such as a controller's
    #[arg(long, value_name = "FILE", requires = "tls_key", requires = "etcd")]
    tls_cert: Option<PathBuf>,
    /// Holds that certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// With that certificate, also trust the authorities in this file to certify etcd
    #[arg(long, env = "TIDEWELL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// At least the controllers' --lease-seconds
    #[arg(long, env = "TIDEWELL_LEASE_SECONDS", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    lease_seconds: u32,
}

impl LeaderLock {
    /// Whether the command line says where the controllers keep their records.
    pub fn is_given(&self) -> bool {
        self.dir.is_some() || self.etcd.is_some()
    }

    /// Runs `work` while no controller can lead, if a lock was given. `work` is cancelled if the lock
    /// is lost, so it must be safe to run again. It is given the controllers' storage.
    pub async fn hold_during<T>(
        &self,
        work: impl AsyncFnOnce(Option<&mut dyn Storage>) -> Result<T>,
    ) -> Result<T> {
        let Some(mut storage) = self.open().await? else { return work(None).await };
        let lease = self.campaign(&mut *storage).await?;
        let outcome = tokio::select! {
            biased;
            () = lease.ended() => bail!("lost the leader's key in etcd; run this command again"),
            outcome = work(Some(&mut *storage)) => outcome,
        };
        storage.resign().await;
        outcome
    }

    async fn open(&self) -> Result<Option<Box<dyn Storage>>> {
        if let Some(members) = self.etcd.clone() {
            let certificate = self.tls_cert.clone().zip(self.tls_key.clone());
            let network = Etcd::network(&members, certificate, self.tls_ca.clone())?;
            let etcd = Etcd::new(&network, members, &self.etcd_prefix, self.lease_seconds)?;
            return Ok(Some(Box::new(etcd)));
        }
        let Some(dir) = &self.dir else { return Ok(None) };
        // The lock of a mistyped directory would keep nobody out.
        ensure!(
            dir.is_dir(),
            "there is no directory {}; give the controller's --dir, or make it if it has been lost",
            dir.display()
        );
        let is_in_use = |why: &_| matches!(why, StorageError::InUse(_));
        match acquire_when_released(|| async { Embedded::open(dir) }, is_in_use).await {
            Err(StorageError::InUse(_)) => {
                bail!("a controller is using {}; stop every role first", dir.display())
            }
            opened => Ok(Some(Box::new(opened?))),
        }
    }

    /// Waits for long enough that the key of a leader which was killed has expired.
    async fn campaign(&self, storage: &mut dyn Storage) -> Result<LeaderLease> {
        let lease = Duration::from_secs(self.lease_seconds.into()).max(LONGEST_LEADER_LEASE);
        let deadline = Instant::now() + 3 * lease;
        loop {
            match storage.campaign(HOLDER).await {
                Ok(Standing::Leader(lease)) => return Ok(lease),
                Err(why @ StorageError::Failed { .. }) => return Err(why.into()),
                _ if Instant::now() < deadline => sleep(CAMPAIGN_PAUSE).await,
                Ok(Standing::FollowerOf(leader)) => {
                    bail!("{leader} holds the leader's key in etcd; stop every role first")
                }
                Err(why) => bail!("cannot take the leader's key in etcd: {why}"),
            }
        }
    }
}
