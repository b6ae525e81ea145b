//! The part of etcd's JSON gateway that the controller uses, so that its real election runs.
//!
//! It stands for a whole cluster of members: whatever it has answered is saved.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};

use crate::world::{self, Life};
use crate::{dice, network};

pub const PORT: u16 = 2379;

thread_local! {
    static DATA: RefCell<Data> = RefCell::default();
    static IS_BACKUP_DUE: Cell<bool> = const { Cell::new(false) };
    static TIMELY_BACKUPS: RefCell<Vec<Data>> = RefCell::default();
}

#[derive(Clone, Default)]
pub struct Data {
    /// Each key's value, its lease or 0, and the revision of its last write.
    keys: BTreeMap<Vec<u8>, (Value, u64, u64)>,
    /// How long each lease lasts, and when it ends.
    leases: BTreeMap<u64, (u64, u64)>,
    /// Rises with every change of a key.
    revision: u64,
}

pub fn backup() -> Data {
    DATA.with_borrow(Data::clone)
}

/// A backup at a random moment would seldom fall in the middle of a creation or a deletion.
pub fn back_up_after_next_write() {
    IS_BACKUP_DUE.set(true);
}

/// One of the backups that [`back_up_after_next_write`] has had taken.
pub fn any_timely_backup() -> Option<Data> {
    TIMELY_BACKUPS.with_borrow(|backups| (!backups.is_empty()).then(|| dice::one_of(backups)))
}

pub fn restore(data: Data) {
    DATA.set(data);
}

/// Sets the records back while etcd runs. The leader keeps its key and its lease, and so its term.
pub fn restore_under_the_leader(backup: Data) {
    DATA.with_borrow_mut(|data| {
        data.keys.retain(|_, (_, lease, _)| *lease != 0);
        data.keys.extend(backup.keys.into_iter().filter(|(_, (_, lease, _))| *lease == 0));
        data.revision += 1;
    });
}

/// The value of the leader's key, which is the only key that has a lease.
pub fn leader_value() -> Option<String> {
    DATA.with_borrow(|data| {
        let (value, ..) = data.keys.values().find(|(_, lease, _)| *lease != 0)?;
        String::from_utf8(bytes(value)?).ok()
    })
}

pub async fn serve(life: Life) {
    // As in etcd, every lease begins anew after a restart.
    DATA.with_borrow_mut(|data| {
        data.leases.values_mut().for_each(|(time, end)| *end = world::now() + *time)
    });
    let listener = network::network_of(&life).listen((life.host.ip(), PORT).into());
    let answer = |Path(path): Path<String>, Json(body): Json<Value>| async move {
        DATA.with_borrow_mut(|data| data.answer(&path, &body))
            .map(Json)
            .ok_or(StatusCode::NOT_FOUND)
    };
    let router = Router::new().route("/v3/{*path}", post(answer));
    let (mut listener, service) =
        (listener.expect("the port is free"), TowerToHyperService::new(router));
    loop {
        let stream = TokioIo::new(listener.accept().await.0);
        tokio::spawn(http1::Builder::new().serve_connection(stream, service.clone()));
    }
}

fn bytes(text: &Value) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(text.as_str()?).ok()
}

fn number(text: &Value) -> u64 {
    text.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}

impl Data {
    fn answer(&mut self, path: &str, body: &Value) -> Option<Value> {
        self.leases.retain(|_, (_, end)| *end > world::now());
        let keys = self.keys.len();
        self.keys.retain(|_, (_, lease, _)| *lease == 0 || self.leases.contains_key(lease));
        self.revision += (keys - self.keys.len()) as u64;
        match path {
            "kv/range" => self.range(body),
            "kv/txn" => self.transact(body),
            "lease/grant" => {
                let (id, time) = (dice::number(1..1 << 62), 1000 * body["TTL"].as_u64()?);
                self.leases.insert(id, (time, world::now() + time));
                Some(json!({"ID": id.to_string()}))
            }
            "lease/keepalive" => {
                let lease = self.leases.get_mut(&number(&body["ID"]));
                let time = lease.map_or(0, |(time, end)| {
                    *end = world::now() + *time;
                    *time
                });
                Some(json!({"result": {"TTL": (time / 1000).to_string()}}))
            }
            "lease/revoke" => self.leases.remove(&number(&body["ID"])).map(|_| json!({})),
            _ => None,
        }
    }

    fn range(&self, body: &Value) -> Option<Value> {
        let first = bytes(&body["key"])?;
        let end = bytes(&body["range_end"]).unwrap_or_else(|| [&first[..], &[0]].concat());
        let entries = self.keys.range(first..end).map(|(key, (value, lease, written))| {
            json!({"key": BASE64_STANDARD.encode(key), "value": value, "lease": lease.to_string(),
                "mod_revision": written.to_string()})
        });
        let header = json!({"revision": self.revision.to_string()});
        Some(json!({"header": header, "kvs": entries.collect::<Vec<_>>()}))
    }

    fn transact(&mut self, body: &Value) -> Option<Value> {
        let mut succeeded = true;
        for test in body["compare"].as_array()? {
            let stored = self.keys.get(&bytes(&test["key"])?);
            succeeded &= match test["target"].as_str()? {
                "MOD" => stored.map_or(0, |&(.., at)| at) == number(&test["mod_revision"]),
                "LEASE" => stored.is_some_and(|(_, lease, _)| *lease == number(&test["lease"])),
                _ => return None,
            };
        }
        for change in body["success"].as_array()?.iter().filter(|_| succeeded) {
            if let Some(key) = bytes(&change["request_delete_range"]["key"]) {
                self.keys.remove(&key);
                continue;
            }
            let put = &change["request_put"];
            let lease = number(&put["lease"]);
            if lease != 0 && !self.leases.contains_key(&lease) {
                return None;
            }
            self.keys.insert(bytes(&put["key"])?, (put["value"].clone(), lease, self.revision + 1));
        }
        self.revision += u64::from(succeeded);
        let first_put = bytes(&body["success"][0]["request_put"]["key"]);
        let is_note = first_put.is_some_and(|key| key.ends_with(b"/leader.term"));
        if succeeded && !is_note && IS_BACKUP_DUE.take() {
            TIMELY_BACKUPS.with_borrow_mut(|backups| backups.push(self.clone()));
        }
        Some(json!({"succeeded": succeeded}))
    }
}
