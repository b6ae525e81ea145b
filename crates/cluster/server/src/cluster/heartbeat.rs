//! The heartbeats of one session, which renew the leases and tell the leader what has changed.
//!
//! Each piece of news is repeated until a heartbeat that carried it has been answered. A heartbeat
//! with no news, whose answer has no changes, costs the same however many tenants there are.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_net::HttpError;
use tidewell_protocol::control::{
    EAGER_HEARTBEAT_PERIOD, HEARTBEAT_PATH, HEARTBEAT_PERIOD, HealthReport, Heartbeat,
    HeartbeatReply, Renewal, Session,
};
use tidewell_types::{Generation, TenantName};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::session::ClusterLink;
use crate::server::Server;

/// When a heartbeat has had no answer for this long, the next is sent beside it. So one lost packet
/// lets no lease lapse.
const OVERLAP_AFTER: Duration = Duration::from_millis(250);
/// A leader that is slow to answer gets fewer eager heartbeats. A hundred servers could send it 20,000 a second.
const ROUND_TRIPS_PER_EAGER_PERIOD: u32 = 2;
const LONGEST_BATCHING_PERIOD: Duration = Duration::from_millis(20);
const HEARTBEAT_LIMIT: Duration = Duration::from_secs(2);
const LAST_HEARTBEAT_LIMIT: Duration = Duration::from_millis(500);
/// The most elements in each list of a heartbeat.
const MOST_NEWS: usize = 4000;

type Answer = Result<HeartbeatReply, HttpError>;

pub struct Heartbeats<'a> {
    link: &'a ClusterLink,
    session: Session,
    /// The highest serial number of the lease list that has been applied.
    serial: u64,
    newly_checked: mpsc::Receiver<(TenantName, Generation)>,
    unreported_checks: BTreeSet<(TenantName, Generation)>,
    health: watch::Receiver<HealthReport>,
    _checking: AbortOnDropHandle<()>,
}

impl<'a> Heartbeats<'a> {
    /// To be called as soon as the registration has been answered.
    pub fn begin(
        link: &'a ClusterLink,
        session: Session,
        mut health: watch::Receiver<HealthReport>,
    ) -> Heartbeats<'a> {
        let (sender, newly_checked) = mpsc::channel(MOST_NEWS);
        let mut checks = link.server.host.begin_session();
        let checking = link.server.threads.background.spawn(async move {
            while let Some(checked) = checks.next().await {
                _ = sender.send(checked).await;
            }
        });
        health.mark_changed();
        Heartbeats {
            link,
            session,
            serial: 0,
            newly_checked,
            unreported_checks: BTreeSet::new(),
            health,
            _checking: AbortOnDropHandle::new(checking),
        }
    }

    /// Returns when a leader does not know the session.
    pub async fn run(mut self) {
        let link = self.link;
        let mut in_flight = FuturesUnordered::new();
        loop {
            let last_sent = Instant::now();
            let heartbeat = self.compose();
            in_flight.push(async move {
                let answer = link.send_heartbeat(&heartbeat, HEARTBEAT_LIMIT).await;
                (last_sent, heartbeat, answer)
            });
            // These are the times until the next heartbeat: as a rule, when clients wait for a first
            // lease, and when a commit waits for its receipt to be reported.
            let mut periods = [OVERLAP_AFTER; 3];
            loop {
                let (sent, heartbeat, answer) = tokio::select! {
                    biased;
                    Some(answered) = in_flight.next() => answered,
                    () = next_is_due(&link.server, last_sent, periods) => break,
                };
                let eager_period = match answer {
                    Ok(HeartbeatReply::Unregistered) => return,
                    Ok(HeartbeatReply::Renewed(renewal)) => {
                        self.apply(sent, &heartbeat, &renewal);
                        HEARTBEAT_PERIOD.min(sent.elapsed() * ROUND_TRIPS_PER_EAGER_PERIOD)
                    }
                    Err(error) => {
                        link.note_failure(&error);
                        heartbeat.health.inspect(|_| self.health.mark_changed());
                        HEARTBEAT_PERIOD
                    }
                };
                if sent == last_sent {
                    periods = [
                        HEARTBEAT_PERIOD,
                        eager_period.max(EAGER_HEARTBEAT_PERIOD),
                        eager_period.max(batching_period(heartbeat.receipts.len())),
                    ];
                }
            }
        }
    }

    fn compose(&mut self) -> Heartbeat {
        while let Ok(checked) = self.newly_checked.try_recv() {
            self.unreported_checks.insert(checked);
        }
        let health = self.health.borrow_and_update();
        Heartbeat {
            serial: self.serial,
            checked: self.unreported_checks.iter().take(MOST_NEWS).cloned().collect(),
            ended: self.link.server.host.unreported_ends(MOST_NEWS),
            health: health.has_changed().then(|| Box::new(health.clone())),
            ..heartbeat_with_receipts(&self.link.server, self.session)
        }
    }

    fn apply(&mut self, sent: Instant, heartbeat: &Heartbeat, renewal: &Renewal) {
        let Server { host, store_watch, .. } = &*self.link.server;
        if renewal.serial >= self.serial {
            self.serial = renewal.serial;
            host.renew_leases(sent, &renewal.changes);
            host.note_leader_clock(renewal.unix_ms);
            renewal.standbys.as_ref().inspect(|orders| host.stand_by_for(orders));
            store_watch.ask(renewal.try_store);
            store_watch.ask_about(renewal.try_class);
            *self.link.duty.lock() = renewal.duty;
            self.link.note_renewal(sent);
        }
        for checked in &heartbeat.checked {
            self.unreported_checks.remove(checked);
        }
        host.mark_ends_reported(&heartbeat.ended);
        host.receipts().mark_reported(&heartbeat.receipts);
    }
}

/// How long receipts gather after a heartbeat that carried `receipts` of them. A lone writer does
/// not wait, and a busy server sends 50 heartbeats a second however many commits it makes.
fn batching_period(receipts: usize) -> Duration {
    LONGEST_BATCHING_PERIOD.min(EAGER_HEARTBEAT_PERIOD * receipts.saturating_sub(1) as u32)
}

async fn next_is_due(server: &Server, last_sent: Instant, periods: [Duration; 3]) {
    let [period, eager_period, receipt_period] = periods;
    let eager = async {
        server.host.wants_first_lease().await;
        sleep_until(last_sent + eager_period).await;
    };
    let receipt = async {
        server.host.receipts().awaited().await;
        // Even a timer that is due waits for the next millisecond.
        if last_sent.elapsed() <= receipt_period {
            sleep_until(last_sent + receipt_period).await;
        }
    };
    tokio::select! {
        biased;
        () = sleep_until(last_sent + period) => {}
        () = eager => {}
        () = receipt => {}
    }
}

fn heartbeat_with_receipts(server: &Server, session: Session) -> Heartbeat {
    Heartbeat {
        server: server.config.id,
        session,
        serial: 0,
        checked: Vec::new(),
        ended: Vec::new(),
        receipts: server.host.receipts().unreported(MOST_NEWS),
        health: None,
    }
}

impl ClusterLink {
    /// Tries once to report the receipts of the last commits, for a server that is stopping.
    pub async fn report_last_receipts(&self) {
        let Some(session) = *self.server.session.lock() else { return };
        let heartbeat = heartbeat_with_receipts(&self.server, session);
        if !heartbeat.receipts.is_empty() {
            _ = self.send_heartbeat(&heartbeat, LAST_HEARTBEAT_LIMIT).await;
        }
    }

    async fn send_heartbeat(&self, heartbeat: &Heartbeat, limit: Duration) -> Answer {
        self.controllers.ask_leader_hedged(HEARTBEAT_PATH, heartbeat, limit).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_are_batched_only_when_commits_come_together() {
        let periods = [0, 1, 2, 80, MOST_NEWS].map(|count| batching_period(count).as_millis());
        assert_eq!(periods, [0, 0, 5, 20, 20]);
    }
}
