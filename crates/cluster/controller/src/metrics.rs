//! What `/metrics` reports.

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidewell_auth::serving::ServerKeys;
use tidewell_protocol::http::{Health, Loss};
use tidewell_protocol::serving::{exposition, register_version};
use tidewell_types::Error;
use tokio::time::Instant;

use crate::ledger::Ledger;
use crate::placement::Placement;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) keys: ServerKeys,
    pub(crate) calls: Counter,
    pub(crate) failed_calls: Counter,
    pub(crate) failed_over: Counter,
    pub(crate) balanced: Counter,
    pub(crate) revocations: Counter,
    pub(crate) redirects: Counter,
    pub(crate) registrations: Counter,
}

impl Metrics {
    pub(crate) async fn render(&self, ledger: Option<&Ledger>) -> Result<String, Error> {
        let count = |placement: &mut Placement| {
            (
                placement.servers(Instant::now()),
                placement.roster().headroom(Instant::now()),
                placement.unfinished().len(),
                placement.unconfirmed_count(),
            )
        };
        let (servers, cluster, unfinished, unconfirmed) = match ledger {
            Some(ledger) => ledger.with(count).await?,
            None => Default::default(),
        };
        let tenants: u64 = servers.iter().map(|server| server.tenants).sum();
        let alive = servers.iter().filter(|server| server.health == Health::Well).count();
        let standbys: u64 = servers.iter().map(|server| server.standbys).sum();
        let is_too_much = |loss: Option<Loss>| i64::from(loss.is_some_and(|it| !it.absorbed));

        let mut registry = Registry::with_prefix("tidewell_controller");
        register_version(&mut registry);
        for (name, help, value) in [
            ("leader", "Whether it leads; if not, the other gauges are 0", ledger.is_some().into()),
            ("servers", "Servers that have registered and not been removed", servers.len() as i64),
            ("live_servers", "Servers that are well", alive as i64),
            ("tenants", "Tenants that exist or are being created", tenants as i64),
            (
                "unconfirmed_tenants",
                "Tenants whose record is yet to be checked against the index",
                unconfirmed as i64,
            ),
            ("unfinished_tenants", "Tenants that are not yet as wanted", unfinished as i64),
            ("standbys", "Tenants that have a standby", standbys as i64),
            (
                "load_percent",
                "The load against the capacity of the servers that take tenants",
                cluster.load_percent.unwrap_or(0) as i64,
            ),
            (
                "cannot_absorb_server_loss",
                "Whether the loss of some server would overload the others",
                is_too_much(cluster.server_loss),
            ),
            (
                "cannot_absorb_zone_loss",
                "Whether the loss of some zone would overload the others",
                is_too_much(cluster.zone_loss),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in [
            ("commits", "Batches of records saved in this term", ledger.map_or(0, Ledger::commits)),
            ("calls", "Calls made to bring a name to what is wanted", self.calls.get()),
            ("failed_calls", "Those that settled nothing", self.failed_calls.get()),
            ("failed_over_tenants", "Tenants taken from failed servers", self.failed_over.get()),
            ("balanced_tenants", "Tenants moved to drain, fill or rebalance", self.balanced.get()),
            ("revocations", "Revocations of leases that it has made", self.revocations.get()),
            ("redirects", "Requests sent on to an owner", self.redirects.get()),
            ("registrations", "Registrations answered", self.registrations.get()),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        if let Some(seconds) = self.keys.token_seconds_left() {
            let help = "How much longer its own token is good, whether it leads or not";
            registry.register("token_seconds_left", help, ConstGauge::new(seconds as i64));
        }
        exposition(&registry)
    }
}
