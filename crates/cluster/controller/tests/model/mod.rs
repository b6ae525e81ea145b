//! A bucket and its servers' attachments, which answer the leader's orders as the protocol says.
//!
//! The unit tests and the scripted tests both use it. It has no time, and every step is atomic.

#![allow(dead_code, reason = "each of its users needs only some of it")]

use std::collections::BTreeMap;

use tidewell_protocol::control::{
    Attach, Change, Commit, Head, Held, Obstacle, Outcome, RetiredIndex,
};
use tidewell_types::{
    ErrorCode, Generation, Incarnation, Lsn, Nonce, Receipt, ServerId, TenantName,
};

#[derive(Default)]
pub struct Model {
    /// The first incarnation of the tenant that each incarnation belongs to.
    origins: BTreeMap<(TenantName, Incarnation), Incarnation>,
    /// Every index that each name has, oldest first.
    pub indexes: BTreeMap<TenantName, Vec<Head>>,
    pub attachments: BTreeMap<(ServerId, TenantName), Attachment>,
    damaged: Vec<Receipt>,
    nonces: u128,
}

pub struct Attachment {
    pub head: Head,
    pub has_opened: bool,
    replaced_released: bool,
}

impl Model {
    pub fn head(&self, name: &TenantName) -> Option<&Head> {
        self.indexes.get(name)?.last()
    }

    pub fn incarnation(&self, name: &TenantName) -> Option<Incarnation> {
        self.head(name)?.incarnation
    }

    fn etag(&self, name: &TenantName) -> String {
        self.head(name).map_or(String::new(), |it| format!("\"{}\"", it.receipt))
    }

    pub fn inspect(&self, name: &TenantName, receipts: &[Receipt]) -> Outcome {
        let history = || self.indexes.get(name).into_iter().flatten();
        let is_damaged = self.head(name).is_some_and(|it| self.damaged.contains(&it.receipt));
        let forced = history().filter(|it| self.damaged.contains(&it.receipt));
        let void_below = forced.map(|it| it.receipt.generation).max().unwrap_or_default();
        let passes = |it: &Receipt| {
            it.generation < void_below || history().any(|index| index.receipt == *it)
        };
        if is_damaged || !receipts.iter().all(passes) {
            let why = "the index has gone back".into();
            return Outcome::Blocked(Obstacle::Corrupt { why, etag: self.etag(name) });
        }
        Outcome::Read(self.head(name).cloned())
    }

    pub fn attach(&mut self, server: ServerId, order: &Attach) -> Outcome {
        let &Attach { tenant: ref name, generation, .. } = order;
        let key = (server, name.clone());
        let read = self.inspect(name, &order.receipts);
        if let Some(present) = self.attachments.get(&key) {
            let passes = order.force.is_some() || matches!(read, Outcome::Read(_));
            let stored = present.head.receipt.generation;
            if stored == generation && passes {
                return present.outcome();
            }
            self.detach(server, name, generation);
            if stored >= generation {
                return Outcome::Superseded { stored };
            }
        }
        match (&order.force, read) {
            (Some(etag), _) if *etag != self.etag(name) => {
                return Outcome::Refused {
                    code: ErrorCode::Conflict,
                    message: "another head".into(),
                };
            }
            (None, blocked @ Outcome::Blocked(_)) => return blocked,
            _ => {}
        }
        let mut head = self.head(name).cloned().unwrap_or_else(unused);
        if head.receipt.generation >= generation {
            return Outcome::Superseded { stored: head.receipt.generation };
        }
        self.nonces += 1;
        let number = head.receipt.number + 1;
        head.receipt =
            Receipt { generation, nonce: Nonce(self.nonces), attach_number: number, number };
        let replaced_released = std::mem::take(&mut head.is_released) && order.force.is_none();
        if order.force.is_some() {
            head.incarnation = None;
            self.damaged.push(head.receipt);
        }
        self.indexes.entry(name.clone()).or_default().push(head.clone());
        let attachment = Attachment { head, has_opened: false, replaced_released };
        self.attachments.entry(key).or_insert(attachment).outcome()
    }

    pub fn detach(&mut self, server: ServerId, name: &TenantName, highest: Generation) -> Outcome {
        let key = (server, name.clone());
        let is_meant = |_: &_, it: &mut Attachment| it.head.receipt.generation <= highest;
        let ended = self.attachments.extract_if(&key..=&key, is_meant).next().map(|(_, it)| it);
        let opened = ended.filter(|it| it.has_opened).map(|it| it.head.receipt.generation);
        Outcome::Ended { opened }
    }

    pub fn commit(&mut self, server: ServerId, order: &Commit) -> Outcome {
        let Some(mut head) = self.own_head(server, &order.tenant, order.generation) else {
            return self.detach(server, &order.tenant, order.generation);
        };
        if head.receipt.number > head.receipt.attach_number {
            return Outcome::Committed(head);
        }
        let grace_ms = match order.change {
            Change::Delete { grace_ms } => grace_ms,
            Change::Restore { grace_ms, .. } => Some(grace_ms),
            _ => None,
        };
        let origin = |it: Incarnation| self.origins.get(&(order.tenant.clone(), it)).copied();
        let continued = match order.change {
            Change::Restore { .. } => head.incarnation,
            Change::Undelete { index } => {
                head.retired.iter().find(|it| it.index == index).map(|it| it.incarnation)
            }
            _ => None,
        };
        let next = Incarnation(order.generation.0);
        let next_origin = continued.and_then(origin).unwrap_or(next);
        let mut purge = |meant| {
            head.retired
                .retain(|it| it.incarnation > meant || origin(it.incarnation) != origin(meant))
        };
        match order.change {
            Change::Delete { grace_ms: None } => purge(head.last_incarnation),
            Change::Purge { incarnation } => purge(incarnation),
            Change::Undelete { index } => head.retired.retain(|it| it.index != index),
            Change::Release => head.retired.retain(|it| it.expires_unix_ms > order.unix_ms),
            _ => {}
        }
        self.origins.insert((order.tenant.clone(), next), next_origin);
        let index = head.receipt.number;
        let retire = |(incarnation, grace_ms)| RetiredIndex {
            index,
            incarnation,
            expires_unix_ms: order.unix_ms + grace_ms,
        };
        head.retired.extend(head.incarnation.zip(grace_ms).map(retire));
        head.is_released =
            matches!(order.change, Change::Delete { .. } | Change::Purge { .. } | Change::Release);
        head.incarnation = (!head.is_released).then_some(Incarnation(order.generation.0));
        head.last_incarnation = head.incarnation.unwrap_or(head.last_incarnation);
        head.version += u64::from(order.change != Change::Release);
        Outcome::Committed(self.append(server, &order.tenant, head))
    }

    pub fn hand_over(&mut self, server: ServerId, name: &TenantName, own: Generation) -> Outcome {
        let Some(head) = self.own_head(server, name, own) else {
            return self.detach(server, name, own);
        };
        Outcome::HandedOver { receipt: self.append(server, name, head).receipt, root: None }
    }

    /// Has an owner commit some log.
    pub fn flush(&mut self, server: ServerId, name: &TenantName) -> Receipt {
        let head = self.head(name).unwrap().clone();
        self.append(server, name, head).receipt
    }

    fn append(&mut self, server: ServerId, name: &TenantName, mut head: Head) -> Head {
        head.receipt.number += 1;
        self.indexes.get_mut(name).unwrap().push(head.clone());
        self.attachments.get_mut(&(server, name.clone())).unwrap().head = head.clone();
        head
    }

    pub fn purge(
        &mut self,
        server: ServerId,
        name: &TenantName,
        generation: Generation,
    ) -> Outcome {
        match self.own_head(server, name, generation) {
            Some(_) => Outcome::Purged { is_complete: true },
            None => self.detach(server, name, generation),
        }
    }

    /// The head, if this attachment wrote it.
    pub fn own_head(
        &self,
        server: ServerId,
        name: &TenantName,
        generation: Generation,
    ) -> Option<Head> {
        let own = &self.attachments.get(&(server, name.clone()))?.head;
        self.head(name).filter(|&head| head == own && own.receipt.generation == generation).cloned()
    }

    /// Opens the attachments that a renewal lists.
    pub fn renew(&mut self, server: ServerId, changes: &[(TenantName, Option<Generation>)]) {
        for (name, listed) in changes {
            if let Some(attachment) = self.attachments.get_mut(&(server, name.clone())) {
                attachment.has_opened |= *listed == Some(attachment.head.receipt.generation);
            }
        }
    }

    /// Ends the attachments that a registration ends, which after a restart is all of them, and
    /// returns the others.
    pub fn register(&mut self, server: ServerId, has_restarted: bool) -> Vec<Held> {
        self.attachments.retain(|key, it| key.0 != server || it.has_opened && !has_restarted);
        let own = self.attachments.iter().filter(|(key, _)| key.0 == server);
        own.map(|((_, name), it)| Held {
            tenant: name.clone(),
            incarnation: it.head.incarnation.expect("only a live tenant is given a lease"),
            token_rule: it.head.token_rule,
            generation: it.head.receipt.generation,
        })
        .collect()
    }
}

impl Attachment {
    fn outcome(&self) -> Outcome {
        Outcome::Attached { head: self.head.clone(), replaced_released: self.replaced_released }
    }
}

fn unused() -> Head {
    Head {
        receipt: Receipt {
            generation: Generation(0),
            nonce: Nonce(0),
            attach_number: 0,
            number: 0,
        },
        incarnation: None,
        version: 0,
        is_released: true,
        durable_lsn: Lsn(0),
        retired: Vec::new(),
        has_borrowers: false,
        last_incarnation: Incarnation(0),
        token_rule: Default::default(),
    }
}
