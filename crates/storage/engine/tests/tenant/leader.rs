//! Gives one host the orders and renewals that a leader would.

use futures::StreamExt;
use tidewell_engine::Tenant;
use tidewell_index::write_revocation;
use tidewell_protocol::control::{Attach, Change, Commit, Outcome, Purpose, Session};
use tidewell_types::{
    Error, Generation, Revocation, RevocationId, SERVING_LEASE_WAIT, TenantName, TenantSettings,
};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT};
use crate::server::Server;

pub fn name(name: &str) -> TenantName {
    name.parse().unwrap()
}

/// How a request fares that arrives now.
pub async fn ask(tenant: &Tenant) -> Result<(), Error> {
    tenant.wait_for_lease(Instant::now(), WAIT).await
}

pub fn attach_order(tenant: &str, generation: u64, purpose: Purpose) -> Attach {
    Attach::new(name(tenant), Generation(generation), Session(1), purpose)
}

pub fn revocation(tenant: &str, generation: u64) -> Revocation {
    let names = [(name(tenant), Generation(generation))].into();
    Revocation::new(RevocationId(generation.into()), names)
}

impl Server {
    pub async fn attach(&self, tenant: &str, generation: u64, purpose: Purpose) -> Outcome {
        self.host.attach(attach_order(tenant, generation, purpose)).await.unwrap()
    }

    pub async fn commit(&self, tenant: &str, generation: u64, change: Change) -> Outcome {
        self.commit_at(tenant, generation, change, self.bucket.seconds()).await
    }

    /// The same for a leader whose clock may differ from the store's.
    pub async fn commit_at(
        &self,
        tenant: &str,
        generation: u64,
        change: Change,
        leader_seconds: u64,
    ) -> Outcome {
        let order = Commit {
            tenant: name(tenant),
            generation: Generation(generation),
            session: Session(1),
            change,
            unix_ms: leader_seconds * 1000,
        };
        self.host.commit(order).await
    }

    /// Attaches a live tenant, which has yet to open.
    pub async fn take_over(&self, tenant: &str, generation: u64) -> Tenant {
        self.attach(tenant, generation, Purpose::Serve).await;
        self.host.find(&name(tenant), None, None, WAIT).await.unwrap()
    }

    /// Creates a tenant, and opens it with one renewal.
    pub async fn create_leased(&self, tenant: &str) -> Checked {
        self.attach(tenant, 1, Purpose::Replace).await;
        self.commit(tenant, 1, Change::Create(TenantSettings::default())).await;
        self.list(tenant, Some(1));
        Checked::of_empty(self.host.find(&name(tenant), None, None, WAIT).await.unwrap())
    }

    /// A renewal that changes one entry of the list.
    pub fn list(&self, tenant: &str, generation: Option<u64>) {
        self.host.renew_leases(Instant::now(), &[(name(tenant), generation.map(Generation))]);
    }

    /// Writes a revocation, and waits until it is effective.
    pub async fn revoke(&self, tenant: &str, generation: u64) {
        write_revocation(&self.store, &revocation(tenant, generation)).await.unwrap();
        sleep(SERVING_LEASE_WAIT).await;
    }

    /// Registers anew, and returns how many attachments have then passed their check.
    pub async fn register(&self) -> usize {
        self.host.leave_session();
        self.host.begin_session().count().await
    }
}
