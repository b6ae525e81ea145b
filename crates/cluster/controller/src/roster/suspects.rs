//! Which servers are suspected of having crashed or frozen, and which of those get an early verdict.
//!
//! Safety depends on none of this. But a false suspicion stops a server that is only cut off from
//! the leader, and a false verdict loads the survivors. So both need witnesses, and those that rest
//! on silence alone are rationed. Whatever gets no early verdict is judged by [`Roster::failed`].

use std::time::Duration;

use tidewell_protocol::control::Starting;
use tidewell_types::ServerId;
use tokio::time::Instant;

use super::{Roster, Run, Server};
use crate::health::{Suspicion, Symptom};

/// At most two silent servers are suspected within this time...
const SUSPICION_WINDOW: Duration = Duration::from_secs(10);
/// ...and one is condemned within this.
const VERDICT_WINDOW: Duration = Duration::from_secs(60);

/// When servers were last suspected and condemned for their silence.
#[derive(Default)]
pub(super) struct Allowance {
    /// The earlier comes first.
    suspicions: [Option<Instant>; 2],
    verdict: Option<Instant>,
}

impl Allowance {
    fn allows_verdict(&self, now: Instant) -> bool {
        self.verdict.is_none_or(|at| now - at >= VERDICT_WINDOW)
    }

    fn take_suspicion(&mut self, now: Instant) -> bool {
        let [earlier, later] = self.suspicions;
        let is_allowed = earlier.is_none_or(|at| now - at >= SUSPICION_WINDOW);
        if is_allowed {
            self.suspicions = [later, Some(now)];
        }
        is_allowed
    }
}

impl Roster {
    pub(crate) fn note_starting(&mut self, &Starting { server, boot, .. }: &Starting) {
        if let Some(Server { record, signs, .. }) = self.servers.get_mut(&server)
            && record.boot != boot
            && !record.replaced_boots.contains(&boot)
        {
            signs.note_successor();
        }
    }

    /// The runs to probe without waiting for the next round.
    pub(crate) fn runs_unaccounted_for(&self, now: Instant) -> Vec<Run> {
        let missing = self.members().filter(|(_, it)| it.signs.is_unaccounted_for(now));
        missing.filter_map(|(id, _)| self.run(id)).collect()
    }

    pub(crate) fn suspicion(&self, id: ServerId) -> Option<Suspicion> {
        self.servers.get(&id)?.signs.suspicion()
    }

    /// Begins and ends suspicions, and returns the servers that are newly suspected.
    pub(crate) fn review_suspicions(&mut self, now: Instant) -> Vec<ServerId> {
        let mut suspects = Vec::new();
        for id in Vec::from_iter(self.members().map(|(id, _)| id)) {
            let symptom = self.servers[&id].signs.symptom(now);
            let symptom = symptom.filter(|&symptom| self.may_act_on(id, symptom, now));
            match (self.suspicion(id), symptom) {
                (Some(Suspicion::Suspected), None) => self.set_suspicion(id, None),
                (None, Some(symptom)) => {
                    if self.is_rationed(id, symptom) && !self.allowance.take_suspicion(now) {
                        continue;
                    }
                    tracing::warn!(server = %id, ?symptom, "a server is suspected");
                    self.set_suspicion(id, Some(Suspicion::Suspected));
                    suspects.push(id);
                }
                _ => {}
            }
        }
        suspects
    }

    /// Condemns the suspects whose time is up, if they are `ready`. Says whether there were any.
    pub(crate) fn condemn(&mut self, is_ready: impl Fn(ServerId) -> bool, now: Instant) -> bool {
        let suspects = self.members().map(|(id, _)| id);
        let suspects = suspects.filter(|&id| self.suspicion(id) == Some(Suspicion::Suspected));
        let mut has_condemned = false;
        for id in Vec::from_iter(suspects) {
            let signs = &self.servers[&id].signs;
            if let Some(symptom) = signs.symptom(now).filter(|&it| signs.is_fatal(it, now))
                && self.may_act_on(id, symptom, now)
                && is_ready(id)
            {
                if self.is_rationed(id, symptom) {
                    self.allowance.verdict = Some(now);
                }
                self.set_suspicion(id, Some(Suspicion::Condemned));
                has_condemned = true;
            }
        }
        has_condemned
    }

    fn set_suspicion(&mut self, id: ServerId, suspicion: Option<Suspicion>) {
        self.servers.entry(id).and_modify(|server| server.signs.set_suspicion(suspicion));
    }

    fn is_rationed(&self, id: ServerId, symptom: Symptom) -> bool {
        symptom == Symptom::Silence && self.burden(id).tenants > 0
    }

    /// A server is suspected only if its tenants are about to be attached again.
    fn may_act_on(&self, id: ServerId, symptom: Symptom, now: Instant) -> bool {
        if symptom == Symptom::Restart {
            // Another server has to write the revocation.
            return self.errand_runs(now).iter().any(|run| run.server != id);
        }
        self.timing.failover.is_none()
            && (!self.is_rationed(id, symptom) || self.allowance.allows_verdict(now))
            && self.has_steady_witnesses(id, now)
    }

    /// Whether most other servers are steady, and one of those could take tenants. Servers that
    /// refuse connections, or are gone and have no tenants, are not counted.
    fn has_steady_witnesses(&self, suspect: ServerId, now: Instant) -> bool {
        let is_witness = |id| self.session(id).is_some() && self.servers[&id].signs.is_steady(now);
        let counts = |&(id, Server { signs, .. }): &(ServerId, &Server)| {
            id != suspect
                && (signs.is_heard(now) || self.burden(id).tenants > 0)
                && signs.symptom(now) != Some(Symptom::Refusal)
                && !signs.is_surely_dead(now)
        };
        let others = Vec::from_iter(self.members().filter(counts).map(|(id, _)| id));
        let witnesses = others.iter().filter(|&&id| is_witness(id)).count();
        2 * witnesses > others.len() && self.takers(now).any(is_witness)
    }
}
