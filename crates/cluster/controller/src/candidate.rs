//! Stands for election again and again, and does a leader's work during each term that it wins.
//!
//! Nothing but counters and the claim in the bucket survives from one term to the next.
//! Each begins by loading the records.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SetOnce, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::api::{Api, Registrations, router};
use crate::claim_keeper::ClaimKeeper;
use crate::claimant::Claimant;
use crate::config::Policy;
use crate::front::{REPLACED, Role};
use crate::lease::LeaderLease;
use crate::ledger::Ledger;
use crate::lifecycle::Lifecycle;
use crate::lookup::Lookups;
use crate::metrics::Metrics;
use crate::placement::Placement;
use crate::probe::{keep_probing, keep_watching_own_lag};
use crate::reconciler::Reconciler;
use crate::revoker::Revoker;
use crate::servers::Servers;
use crate::storage::{Standing, Storage, StorageError};
use crate::succession::LeadershipTransfer;

const CAMPAIGN_PAUSE: Duration = Duration::from_millis(100);
const LEADER_PROBE_LIMIT: Duration = Duration::from_millis(250);
/// Each reason why nobody leads is logged once in an outage, up to this many of them.
const MOST_LOGGED_REASONS: usize = 32;

pub(crate) struct Candidate {
    pub(crate) url: String,
    pub(crate) policy: Policy,
    pub(crate) servers: Servers,
    pub(crate) succession: LeadershipTransfer,
    pub(crate) claimant: Arc<Mutex<Claimant>>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) role: watch::Sender<Role>,
    pub(crate) stopped: CancellationToken,
    pub(crate) most_held_lookups: usize,
}

impl Candidate {
    /// Runs until it is stopped. A storage that has failed for good stops it.
    pub(crate) async fn keep_standing(
        mut self,
        storage: &mut dyn Storage,
    ) -> Result<(), StorageError> {
        let _stop = self.stopped.clone().drop_guard();
        let mut logged = BTreeSet::new();
        while !self.stopped.is_cancelled() {
            // No two terms may give out the same ids.
            let unix_ms = (self.policy.clock)();
            self.policy.seed = xxh3_64_with_seed(&unix_ms.to_le_bytes(), self.policy.seed);
            match self.stand(storage, &mut logged).await {
                Ok(()) => logged.clear(),
                Err(StorageError::Interrupted(why) | StorageError::Refused(why)) => {
                    if logged.len() < MOST_LOGGED_REASONS && logged.insert(why.clone()) {
                        tracing::warn!("no controller is known to lead: {why}");
                    }
                    self.role.send_replace(Role::Undecided(why));
                }
                Err(failure) => return Err(failure),
            }
            // If it exited, its supervisor would start it again, and it would replace its replacement.
            if self.claimant.lock().is_replaced() {
                tracing::error!("{REPLACED}");
                self.role.send_replace(Role::Replaced);
                self.stopped.cancelled().await;
            }
            self.stopped.run_until_cancelled(sleep(CAMPAIGN_PAUSE)).await;
        }
        Ok(())
    }

    async fn stand(
        &self,
        storage: &mut dyn Storage,
        logged: &mut BTreeSet<String>,
    ) -> Result<(), StorageError> {
        match storage.campaign(&self.url).await? {
            Standing::Leader(lease) => {
                logged.clear();
                let term = self.lead(storage, lease).await;
                self.role.send_replace(Role::Undecided("this one has stopped leading".into()));
                storage.resign().await;
                tracing::info!("no longer leading");
                return term;
            }
            Standing::FollowerOf(leader) if leader == self.url => {
                let why = "this one's last lease has yet to run out";
                return Err(StorageError::Interrupted(why.into()));
            }
            Standing::FollowerOf(leader) => {
                self.role.send_replace(Role::Following(leader.clone()));
                if !self.servers.answers(&leader, LEADER_PROBE_LIMIT).await {
                    storage.suspect_leader().await;
                }
            }
        }
        Ok(())
    }

    async fn lead(
        &self,
        storage: &mut dyn Storage,
        lease: LeaderLease,
    ) -> Result<(), StorageError> {
        self.role.send_replace(Role::Undecided("this one is loading its records".into()));
        let timing = self.policy.timing;
        let servers = &self.servers;
        let closed = self.stopped.child_token();
        let records = storage.load().await?;
        tracing::info!(tenants = records.tenants.len(), servers = records.servers.len(), "leading");
        let mut placement = Placement::new(records, self.policy.clone(), Instant::now());
        placement.may_have_rival = self.claimant.lock().may_have_rival();
        let ledger = Arc::new(Ledger::new(placement, lease.clone(), closed.clone()));

        let lifecycle = Arc::new(Lifecycle {
            ledger: ledger.clone(),
            servers: servers.clone(),
            lookups: Lookups::default(),
            metrics: self.metrics.clone(),
            timing,
        });
        let revoker = Arc::new(Revoker {
            ledger: ledger.clone(),
            servers: servers.clone(),
            records: storage.revocation_reader(),
            metrics: self.metrics.clone(),
            withdrawn: Notify::new(),
            has_no_predecessor: SetOnce::new(),
        });
        let claim_keeper = ClaimKeeper::new(&revoker, &self.claimant, &self.url);
        let held_lookups = Semaphore::new(self.most_held_lookups);
        let api = router(Api {
            cluster: self.policy.cluster_id,
            registrations: Registrations::default(),
            url: self.url.clone(),
            lifecycle: lifecycle.clone(),
            held_lookups,
            renews_until: claim_keeper.renews_until.subscribe(),
        });
        self.role.send_replace(Role::Leading { api, ledger: ledger.clone() });

        let reconciler = Reconciler {
            ledger: ledger.clone(),
            servers: servers.clone(),
            revoker: revoker.clone(),
            lanes: Default::default(),
            metrics: self.metrics.clone(),
        };
        let _watching = AbortOnDropHandle::new(tokio::spawn(keep_watching_own_lag(ledger.clone())));
        let working = closed.run_until_cancelled(async {
            let _close = closed.drop_guard_ref();
            tokio::try_join!(
                reconciler.run(),
                claim_keeper.run(),
                lifecycle.keep_balancing(),
                keep_probing(&ledger, servers, timing.silence),
                lifecycle.keep_scanning(),
                self.succession.keep_office(&ledger),
            )
        });
        let term = async { tokio::join!(ledger.keep_saving(storage), working).0 };
        let _close = closed.drop_guard_ref();
        tokio::select! {
            biased;
            saved = term => saved,
            () = lease.ended() => Err(StorageError::Interrupted("the lease ran out".into())),
        }
    }
}
