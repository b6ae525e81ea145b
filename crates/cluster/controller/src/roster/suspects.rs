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

/// At most two silences lead to a suspicion within this time...
const SUSPICION_WINDOW: Duration = Duration::from_secs(10);
/// ...and one leads to a verdict within this.
const VERDICT_WINDOW: Duration = Duration::from_secs(60);
/// The servers of one zone that fall silent within this time make one silence.
const ZONE_WINDOW: Duration = Duration::from_secs(2);

/// The last silences that led to a suspicion, and to a verdict.
#[derive(Default)]
pub(super) struct Allowance {
    /// The earlier comes first.
    suspicions: [Option<Silence>; 2],
    verdict: Option<Silence>,
}

struct Silence {
    at: Instant,
    zone: Option<String>,
}

impl Silence {
    fn is_part_of(&self, earlier: &Silence) -> bool {
        self.zone.is_some() && self.zone == earlier.zone && self.at - earlier.at < ZONE_WINDOW
    }
}

impl Allowance {
    fn allows_verdict(&self, silence: &Silence) -> bool {
        let allows = |last| silence.is_part_of(last) || silence.at - last.at >= VERDICT_WINDOW;
        self.verdict.as_ref().is_none_or(allows)
    }

    fn take_verdict(&mut self, silence: Silence) {
        self.verdict.take_if(|last| !silence.is_part_of(last));
        self.verdict.get_or_insert(silence);
    }

    fn take_suspicion(&mut self, silence: Silence) -> bool {
        if self.suspicions.iter().flatten().any(|it| silence.is_part_of(it)) {
            return true;
        }
        let [earlier, later] = &mut self.suspicions;
        let is_allowed = earlier.as_ref().is_none_or(|it| silence.at - it.at >= SUSPICION_WINDOW);
        if is_allowed {
            *earlier = later.replace(silence);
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
                    let silence = self.rationed(id, symptom, now);
                    if silence.is_some_and(|it| !self.allowance.take_suspicion(it)) {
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
                if let Some(silence) = self.rationed(id, symptom, now) {
                    self.allowance.take_verdict(silence);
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

    fn rationed(&self, id: ServerId, symptom: Symptom, now: Instant) -> Option<Silence> {
        (symptom == Symptom::Silence && self.burden(id).tenants > 0)
            .then(|| Silence { at: now, zone: self.zone(id).map(String::from) })
    }

    /// A server is suspected only if its tenants are about to be attached again.
    fn may_act_on(&self, id: ServerId, symptom: Symptom, now: Instant) -> bool {
        if symptom == Symptom::Restart {
            // Another server has to write the revocation.
            return self.errand_runs(now).iter().any(|run| run.server != id);
        }
        self.timing.failover.is_none()
            && !(symptom == Symptom::Silence && self.has_lagged_lately(now))
            && self.rationed(id, symptom, now).is_none_or(|it| self.allowance.allows_verdict(&it))
            && self.has_steady_witnesses(id, now)
    }

    /// Whether the steady servers have most of the others' votes, and one of them could take tenants.
    /// Servers that refuse connections are not counted.
    fn has_steady_witnesses(&self, suspect: ServerId, now: Instant) -> bool {
        let is_witness = |id| self.session(id).is_some() && self.servers[&id].signs.is_steady(now);
        let counts = |id| {
            let signs = &self.servers[&id].signs;
            id != suspect
                && signs.symptom(now) != Some(Symptom::Refusal)
                && !signs.is_surely_dead(now)
        };
        let votes = self.votes(now);
        2 * votes.count(|id| counts(id) && is_witness(id)) > votes.count(counts)
            && self.takers(now).any(is_witness)
    }
}
