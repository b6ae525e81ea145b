//! The simulated store in the shape that a server uses.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewell_index::keys;
use tidewell_store::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, Payload, StoredPart, UnfinishedUpload,
    Version,
};
use tokio::time::Instant;

use super::contents::{Contents, Object, verify};
use super::link::{self, Direction};
use super::{Kind, expect_write_after, happens, injected, request, weather_of, with};
use crate::dice;
use crate::tally::{count, demand};
use crate::world::{self, Host, Life};

/// Small, so that listings reach a second page.
const PAGE: usize = 20;
/// Longer than most runs keep a superseded index.
const LATEST_DUPLICATE: u64 = 15_000;

pub fn bucket_of(life: &Life) -> Arc<dyn Bucket> {
    Arc::new(Client { life: life.clone(), date: Mutex::new(None) })
}

struct Client {
    life: Life,
    /// The store's time in its last reply, and when that came.
    date: Mutex<Option<(u64, Instant)>>,
}

impl Client {
    async fn ask<T: Send + 'static>(
        &self,
        kind: Kind,
        bytes: usize,
        effect: impl FnOnce(&mut Contents, &Life) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let result = request(&self.life, kind, bytes, Box::new(effect)).await;
        if result.is_ok() {
            *self.date.lock() = Some((
                world::wall_seconds(with(|store| store.contents.clock_skew)),
                Instant::now(),
            ));
        }
        result
    }

    /// Has a duplicate of a PUT take effect after a long time, unknown to its sender.
    fn land_later<T>(&self, put: impl FnOnce(&mut Contents, &Life) -> T + 'static) {
        let life = self.life.clone();
        let delay = dice::number(1..LATEST_DUPLICATE);
        expect_write_after(delay);
        world::after(Host::Store, delay, move || _ = with(|store| put(&mut store.contents, &life)));
    }

    /// How many entries a page of a listing may have.
    fn page_size(&self, least: usize) -> usize {
        let is_short =
            happens(weather_of(self.life.host).short_pages, "fault: store: a short page");
        if is_short { dice::index(least..3) } else { PAGE }
    }

    /// The body of a write as it reaches the store.
    fn transmit(&self, payload: &Payload) -> Bytes {
        let mut body = payload.pieces.concat();
        if happens(weather_of(self.life.host).garbling, "fault: store: an upload garbled") {
            dice::garble(&mut body);
        }
        body.into()
    }

    fn deliver(
        &self,
        mut body: Bytes,
    ) -> impl futures::Stream<Item = Result<Bytes, Failure>> + use<> {
        let (host, weather, mut end) = (self.life.host, weather_of(self.life.host), None);
        if happens(weather.garbling, "fault: store: a body garbled") {
            let mut bytes = body.to_vec();
            dice::garble(&mut bytes);
            body = bytes.into();
        }
        if !body.is_empty() && happens(weather.errors / 2.0, "fault: store: a body cut") {
            body.truncate(dice::index(..body.len()));
            end = Some(injected());
        }
        let pieces = body.chunks(body.len() / dice::index(1..4) + 1);
        let pieces: Vec<_> = pieces.map(|piece| Ok(body.slice_ref(piece))).chain(end).collect();
        stream::iter(pieces).then(move |piece| async move {
            let bytes = piece.as_ref().map_or(0, Bytes::len);
            link::carry(host, Direction::FromStore, bytes).await;
            match weather.transfer_time(bytes) {
                0 => {}
                time => world::wait(host, time).await,
            }
            piece
        })
    }
}

async fn hang_if_stuck(key: &str) {
    if with(|store| store.stuck_prefixes.iter().any(|prefix| key.starts_with(prefix))) {
        count("fault: store: an upload under a stuck prefix");
        std::future::pending().await
    }
}

/// The contents go by plain keys. A server must name each with the id of the cluster's era.
fn plain(stored: &str) -> String {
    let plain = keys::without_era(stored);
    let is_own = with(|store| store.eras.stored_key(plain) == stored);
    demand!(is_own, "Bucket", "{stored} is no key of this cluster");
    plain.to_owned()
}

fn plain_upload(upload: &UnfinishedUpload) -> UnfinishedUpload {
    UnfinishedUpload { key: plain(&upload.key), id: upload.id.clone() }
}

#[async_trait]
impl Bucket for Client {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure> {
        let (is_archived, key) =
            (with(|store| store.archived.contains(keys::without_era(key))), plain(key));
        let read = move |contents: &mut Contents, _: &Life| {
            if is_archived {
                count("fault: store: an archived layer refused");
                return Err(Failure::Denied("the object is archived".into()));
            }
            contents.note_read(&key);
            contents.get(&key)
        };
        let Object { version, body, modified_seconds, .. } = self.ask(Kind::Read, 0, read).await?;
        let object_bytes = body.len() as u64;
        let body = match range {
            Some(range) if range.start >= object_bytes => return Err(Failure::Missing),
            Some(range) => body.slice(range.start as usize..range.end.min(object_bytes) as usize),
            None => body,
        };
        let modified_seconds = Some(modified_seconds);
        Ok(Body { version, object_bytes, modified_seconds, pieces: self.deliver(body).boxed() })
    }

    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure> {
        if key != "probe" {
            count("reached: the store was asked for the checksum of a suspect object");
        }
        let key = plain(key);
        let Object { version, body, .. } =
            self.ask(Kind::Read, 0, move |contents, _| contents.get(&key)).await?;
        let checksum = Some(crc_fast::crc32_iscsi(&body));
        Ok(ObjectInfo { version, bytes: body.len() as u64, checksum })
    }

    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Version, Failure> {
        let (key, body) = (plain(key), self.transmit(&payload));
        let kind = if key.starts_with(keys::INDEXES) { Kind::WriteIndex } else { Kind::Write };
        hang_if_stuck(&key).await;
        let is_ignored = with(|store| store.ignores_conditions);
        demand!(
            !is_ignored || kind == Kind::Write,
            "Fencing",
            "{key} was trusted to a store that ignores conditions"
        );
        let condition = if is_ignored { Condition::None } else { condition };
        let weather = weather_of(self.life.host);
        if condition != Condition::None && happens(weather.conflicts, "fault: store: a 409") {
            let reply = "<Error><Code>ConditionalRequestConflict</Code></Error>";
            let conflict = Failure::of_reply(409, reply);
            return self.ask(kind, body.len(), |_, _| Err(conflict)).await;
        }
        let bytes = body.len();
        let put = move |contents: &mut Contents, by: &Life| {
            verify(&body, payload.checksum)?;
            contents.put(by, key, body, &condition)
        };
        if !self.life.is_over() && happens(weather.duplicates, "fault: store: a PUT duplicated") {
            self.land_later(put.clone());
        }
        self.ask(kind, bytes, put).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let keys = Vec::from_iter(keys.iter().map(|key| plain(key)));
        let delete = move |contents: &mut Contents, by: &Life| {
            contents.delete(by, &keys);
            Ok(())
        };
        self.ask(Kind::Delete, 0, delete).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<&str>,
        most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, Option<String>), Failure> {
        // A token is a number that makes it new, and the last key so far.
        let resume = token.and_then(|token| token.split_once(' '));
        let pages = resume.map_or(0, |(pages, _)| pages.parse().unwrap_or(0)) + 1;
        let after = resume
            .map(|(_, key)| key)
            .or(after.map(keys::without_era))
            .unwrap_or_default()
            .to_owned();
        let (prefix, eras) = (prefix.to_owned(), with(|store| store.eras.clone()));
        let most = self.page_size(0).min(most_keys.unwrap_or(PAGE));
        let is_atomic = !dice::chance(weather_of(self.life.host).non_atomic_listings);
        let sent_at = (!is_atomic).then(world::now);
        self.ask(Kind::List, 0, move |contents, _| {
            let (page, more) = contents.list(&prefix, &after, most, sent_at);
            let last = page.last().map_or(&after, |object| &object.key);
            let token = more.then(|| format!("{pages} {last}"));
            let stored = |it: Listed| Listed { key: eras.stored_key(&it.key).into(), ..it };
            Ok((page.into_iter().map(stored).collect(), token))
        })
        .await
    }

    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure> {
        let key = plain(key);
        self.ask(Kind::Write, 0, |contents, _| Ok(contents.begin_upload(key))).await
    }

    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<StoredPart, Failure> {
        let (upload, body) = (plain_upload(upload), self.transmit(&payload));
        hang_if_stuck(&upload.key).await;
        self.ask(Kind::Write, body.len(), move |contents, _| {
            verify(&body, payload.checksum)?;
            contents.uploads.get_mut(&upload).ok_or(Failure::Missing)?.insert(part, body);
            Ok(StoredPart { tag: part.to_string(), checksum: payload.checksum })
        })
        .await
    }

    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        parts: &[StoredPart],
        checksum: u32,
        condition: Condition,
    ) -> Result<(), Failure> {
        let (upload, parts) = (plain_upload(upload), parts.to_vec());
        self.ask(Kind::Write, 0, move |contents, by| {
            contents.complete_upload(by, upload, &parts, checksum, &condition)
        })
        .await
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure> {
        let upload = plain_upload(upload);
        let abort = move |contents: &mut Contents, _: &Life| {
            contents.uploads.remove(&upload).map(drop).ok_or(Failure::Missing)
        };
        self.ask(Kind::Delete, 0, abort).await
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
        let (prefix, after, most) = (prefix.to_owned(), after.cloned(), self.page_size(1));
        let eras = with(|store| store.eras.clone());
        self.ask(Kind::Read, 0, move |contents, _| {
            let (page, more) = contents.list_uploads(&prefix, after, most);
            let next = page.last().filter(|_| more).cloned();
            let stored = |it: UnfinishedUpload| UnfinishedUpload {
                key: eras.stored_key(&it.key).into(),
                ..it
            };
            Ok((page.into_iter().map(stored).collect(), next))
        })
        .await
    }

    fn clock_seconds(&self) -> Option<u64> {
        self.date.lock().map(|(seconds, seen)| seconds + seen.elapsed().as_secs())
    }
}
