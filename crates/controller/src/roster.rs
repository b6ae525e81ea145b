//! Which servers there are, which run of each is current, and which are alive.
//!
//! A server is alive while its current run has been heard lately. A controller that has just
//! started counts every server as just heard, so that its own absence condemns nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewell_protocol::control::{Heartbeat, Register};
use tidewell_protocol::http::{ServerInfo, ServerStatus};
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use crate::records::ServerRecord;

const REPLACED_BOOTS_KEPT: usize = 8;

pub(crate) struct Roster {
    silence: Duration,
    servers: BTreeMap<ServerId, Server>,
    /// How many tenants each is to own.
    load: BTreeMap<ServerId, u64>,
    unsaved: BTreeSet<ServerId>,
}

struct Server {
    record: ServerRecord,
    heard: Instant,
    status: ServerStatus,
}

impl Server {
    fn new(record: ServerRecord, heard: Instant) -> Server {
        Server { record, heard, status: ServerStatus::default() }
    }
}

impl Roster {
    pub(crate) fn new(
        saved: Vec<(ServerId, ServerRecord)>,
        silence: Duration,
        now: Instant,
    ) -> Self {
        let servers =
            saved.into_iter().map(|(id, record)| (id, Server::new(record, now))).collect();
        Roster { silence, servers, load: BTreeMap::new(), unsaved: BTreeSet::new() }
    }

    /// Makes the sender its server's current run, and says whether it was not that already.
    ///
    /// A run that was replaced must wait for its replacement to fall silent. Refusing it for ever
    /// would be wrong: the "replacement" may be a late message from a run that died before it.
    pub(crate) fn register(&mut self, message: &Register, now: Instant) -> Result<bool, Error> {
        let Register { server: id, boot, address, url } = message.clone();
        let alive = self.is_alive(id, now);
        let mut replaced_boots = Vec::new();
        if let Some(Server { record, heard, .. }) = self.servers.get_mut(&id) {
            if record.boot == boot {
                *heard = now;
                return Ok(false);
            }
            if alive && record.replaced_boots.contains(&boot) {
                let url = &record.url;
                return Err(Error::unavailable(format!("server {id} is now the process at {url}")));
            }
            replaced_boots.extend(record.replaced_boots.iter().filter(|&&other| other != boot));
            replaced_boots.push(record.boot);
            replaced_boots.drain(..replaced_boots.len().saturating_sub(REPLACED_BOOTS_KEPT));
        }
        let record = ServerRecord { boot, replaced_boots, address, url };
        self.servers.insert(id, Server::new(record, now));
        self.unsaved.insert(id);
        Ok(true)
    }

    /// Notes a heartbeat if it comes from a current run, and says whether it does.
    pub(crate) fn hear(&mut self, heartbeat: &Heartbeat, now: Instant) -> bool {
        match self.servers.get_mut(&heartbeat.server) {
            Some(server) if server.record.boot == heartbeat.boot => {
                (server.heard, server.status) = (now, heartbeat.status.clone());
                true
            }
            _ => false,
        }
    }

    pub(crate) fn record(&self, id: ServerId) -> Option<&ServerRecord> {
        self.servers.get(&id).map(|server| &server.record)
    }

    /// Fails unless a user may name this server.
    pub(crate) fn check_known(&self, id: ServerId) -> Result<(), Error> {
        match self.record(id) {
            Some(_) => Ok(()),
            None => Err(Error::invalid(format!("there is no server {id}"))),
        }
    }

    pub(crate) fn is_alive(&self, id: ServerId, now: Instant) -> bool {
        self.servers.get(&id).is_some_and(|server| now.duration_since(server.heard) < self.silence)
    }

    /// The live server with the fewest tenants or, if none is alive, any with the fewest.
    pub(crate) fn least_loaded(&self, now: Instant) -> Option<ServerId> {
        self.servers.keys().copied().min_by_key(|&id| (!self.is_alive(id, now), self.load(id)))
    }

    pub(crate) fn add_load(&mut self, id: ServerId, tenants: i64) {
        let load = self.load.entry(id).or_default();
        *load = load.saturating_add_signed(tenants);
    }

    fn load(&self, id: ServerId) -> u64 {
        self.load.get(&id).copied().unwrap_or(0)
    }

    pub(crate) fn describe(&self, now: Instant) -> Vec<ServerInfo> {
        let describe = |(&id, server): (&ServerId, &Server)| ServerInfo {
            server: id,
            address: server.record.address.clone(),
            url: server.record.url.clone(),
            alive: self.is_alive(id, now),
            tenants: self.load(id),
            status: server.status.clone(),
        };
        self.servers.iter().map(describe).collect()
    }

    /// The records that changed since the last call.
    pub(crate) fn take_changed(&mut self) -> Vec<(ServerId, ServerRecord)> {
        let changed = mem::take(&mut self.unsaved).into_iter();
        changed.filter_map(|id| Some((id, self.record(id)?.clone()))).collect()
    }
}
