//! Takes in registrations and heartbeats.
//!
//! A leader cannot tell that its records are old, so every registration mends them from what the
//! server holds. With good records that changes nothing.

use std::cmp::Reverse;
use std::collections::HashMap;

use tidewell_protocol::control::{
    Admission, Attach, Heartbeat, HeartbeatReply, Register, Renewal, Session, Starting,
};
use tidewell_protocol::serving::VERSION;
use tidewell_types::{Error, Receipt, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::{Action, Call, Event, Owner};

impl Placement {
    /// Starts a session, and gives a new generation to each of the server's tenants that it lacks.
    pub(crate) fn register(&mut self, run: &Register, now: Instant) -> Result<Admission, Error> {
        if let Some(why) = self.objection_to(run) {
            return Ok(Admission::Refused { why });
        }
        self.generation_floor = self.generation_floor.max(run.generation_floor);
        let offered = Session(self.random.u64(..));
        let session = self.roster.register(run, offered, now, self.unix_ms())?;
        if run.holding.is_empty() {
            self.note_start(run.server, now);
        }
        // A repeat of the last registration finds its session, and its claims may be out of date.
        if session == offered {
            if let Some(order) = run.duty {
                self.roster.adopt_order(run.server, order);
            }
            self.take_claims(run, now);
            run.receipts.iter().for_each(|(name, it)| _ = self.take_receipt(name, *it, now));
            self.adopt_standbys(run.server, &run.standing_by);
        }
        let attach = self.pending_attaches(run.server, now);
        Ok(Admission::Admitted {
            session,
            attach,
            servers: self.roster.size(),
            version: VERSION.into(),
        })
    }

    fn objection_to(&self, Register { cluster, store, .. }: &Register) -> Option<String> {
        let own = self.policy.cluster_id;
        let named = self.policy.store.as_deref().filter(|url| !url.is_empty());
        // The store ignores a slash before or after the prefix.
        let segments = |url| str::split(url, '/').filter(|segment| !segment.is_empty());
        match named {
            Some(right) if segments(right).ne(segments(store)) => {
                Some(format!("{store} is not the cluster's bucket, which is {right}"))
            }
            _ => (*cluster != own).then(|| {
                format!("the server has --cluster-id {cluster}, and the controller has {own}")
            }),
        }
    }

    fn take_claims(&mut self, run: &Register, now: Instant) {
        let server = run.server;
        let mut held = HashMap::new();
        for it in &run.holding {
            let owner = Owner { server, generation: it.generation };
            let (incarnation, token_rule) = (it.incarnation, it.token_rule);
            self.apply(&it.tenant, Event::Held { owner, incarnation, token_rule }, now);
            held.insert(&it.tenant, owner);
        }
        let owned = self.owned_by(server).map(|(name, _)| name);
        let names: Vec<_> = owned.chain(self.leaving(server)).cloned().collect();
        for name in &names {
            let tenant = &self.tenants[name];
            let (expected, loss) = match tenant.predecessor().filter(|it| it.server == server) {
                Some(owner) => (owner, Event::Ended { owner, had_opened: false }),
                None => (tenant.newest(), Event::Moved { to: server, is_planned: false }),
            };
            if held.get(name) != Some(&expected) {
                self.apply(name, loss, now);
            }
        }
        self.leases.reset(server);
        for name in &names {
            let holder = self.tenants[name].lease_holder().filter(|it| it.server == server);
            self.leases.note_change(name, None, holder);
        }
    }

    /// The names that the server is handing over to a successor.
    fn leaving(&self, server: ServerId) -> impl Iterator<Item = &TenantName> {
        let is_leaving = move |name: &&TenantName| {
            self.tenants[*name].predecessor().is_some_and(|it| it.server == server)
        };
        self.unfinished.iter().filter(is_leaving)
    }

    /// Says how many commits the receipt is ahead of the last one of its attachment.
    fn take_receipt(&mut self, name: &TenantName, receipt: Receipt, now: Instant) -> u64 {
        let tenant = self.tenants.get_mut(name);
        if tenant.as_ref().is_some_and(|it| it.receipts().contains(&receipt)) {
            return 0;
        }
        let commits = tenant.and_then(|it| it.advance_receipt(receipt));
        match commits {
            Some(_) => self.unsaved.queue_receipt(name),
            None => self.apply(name, Event::Receipt(receipt), now),
        }
        commits.unwrap_or(0)
    }

    fn pending_attaches(&self, server: ServerId, now: Instant) -> Vec<Attach> {
        let mut owned = Vec::from_iter(self.owned_by(server));
        owned.sort_by_key(|(_, it)| Reverse(it.weight.rank()));
        let order = |(name, _)| self.attach_order(name, &self.next_call(name, now)?);
        owned.into_iter().filter_map(order).collect()
    }

    /// What the call would send now, if it is an attach that is small enough for a batch.
    pub(crate) fn attach_order(&self, name: &TenantName, call: &Call) -> Option<Attach> {
        let Action::Attach { session, purpose, force, restores, last_root: None } =
            call.action.clone()
        else {
            return None;
        };
        let (tenant, receipts) = (name.clone(), self.tenant(name)?.receipts());
        Some(Attach {
            tenant,
            generation: call.generation,
            session,
            purpose,
            receipts,
            force,
            restores,
            last_root: None,
        })
    }

    pub(crate) fn note_starting(&mut self, run: &Starting) {
        if run.cluster == self.policy.cluster_id {
            self.roster.note_starting(run);
        }
    }

    /// Notes that a server is alive and what it reports, and renews its leases.
    pub(crate) fn heartbeat(&mut self, heartbeat: &Heartbeat, now: Instant) -> HeartbeatReply {
        let server = heartbeat.server;
        if !self.roster.hear(heartbeat, now) {
            return HeartbeatReply::Unregistered;
        }
        self.end_suspicion(server);
        for (name, receipt) in &heartbeat.receipts {
            let commits = self.take_receipt(name, *receipt, now);
            self.note_commits(name, server, commits);
        }
        for ended in &heartbeat.ended {
            let owner = Owner { server, generation: ended.generation };
            if ended.was_stopped {
                self.apply(&ended.tenant, Event::Stopped(owner), now);
            }
            self.apply(&ended.tenant, Event::Ended { owner, had_opened: ended.had_opened }, now);
        }
        for &(ref name, generation) in &heartbeat.checked {
            self.apply(name, Event::Checked(Owner { server, generation }), now);
        }
        for expired in heartbeat.health.iter().flat_map(|it| &it.expired) {
            self.delete_expired(server, expired, now);
        }
        let standbys = heartbeat.health.as_ref().and_then(|it| it.loads.as_deref()).map(|loads| {
            self.reweigh(server, loads);
            self.choose_standbys(server, now);
            self.standbys_on(server)
        });
        let (serial, changes) = self.leases.changes_since(server, heartbeat.serial);
        let try_store = self.roster.wants_store_tried(now);
        HeartbeatReply::Renewed(Renewal {
            serial,
            changes,
            try_store,
            try_class: self.roster.class_to_try(server, now),
            duty: self.roster.order(server),
            unix_ms: self.unix_ms(),
            standbys,
        })
    }
}
