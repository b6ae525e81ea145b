//! One process's view of a test's bucket.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tidewell_store::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, Payload, Store, StoreOptions, StoredPart,
    UnfinishedUpload, Version, WallClock,
};
use tidewell_types::TenantName;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};

use super::contents::{Contents, verify};
use super::faults::{Catch, Faults, Hold, Kind, Logged, Rest, Trap};
use crate::index::{RootSummary, summarize_root};
use crate::keys;

/// The store's clock when a bucket is made.
const START_SECONDS: u64 = 1_800_000_000;

/// A bucket in memory, as one process sees it. Objects and the clock are shared by all views.
///
/// A method that is given the key of an object also takes it without the id of its era.
pub struct TestBucket {
    shared: Arc<Shared>,
    view: Mutex<View>,
    crashed: watch::Sender<bool>,
}

struct Shared {
    contents: Arc<Mutex<Contents>>,
    random: Mutex<fastrand::Rng>,
    /// Writes that have yet to land, each after so many more requests.
    late: Mutex<Vec<(u32, Rest)>>,
    clock: Mutex<(u64, Instant)>,
}

#[derive(Default)]
struct View {
    faults: Faults,
    down: bool,
    signs_payloads: bool,
    requests_before_crash: Option<usize>,
    traps: Vec<Arc<Trap>>,
    log: Vec<Logged>,
}

impl TestBucket {
    /// An empty bucket whose faults follow from `seed`.
    pub fn new(seed: u64) -> Arc<TestBucket> {
        TestBucket::view_of(Arc::new(Shared {
            contents: Arc::default(),
            random: Mutex::new(fastrand::Rng::with_seed(seed)),
            late: Mutex::default(),
            clock: Mutex::new((START_SECONDS, Instant::now())),
        }))
    }

    fn view_of(shared: Arc<Shared>) -> Arc<TestBucket> {
        Arc::new(TestBucket { shared, view: Mutex::default(), crashed: watch::Sender::new(false) })
    }

    /// The same objects as another process sees them, with no faults, holds or log so far.
    pub fn client(&self) -> Arc<TestBucket> {
        TestBucket::view_of(self.shared.clone())
    }

    /// The default options, with a new seed and a local clock that agrees with the store's.
    pub fn options(&self) -> StoreOptions {
        let (shared, seed) = (self.shared.clone(), self.shared.random.lock().u64(..));
        let wall_clock: WallClock = Arc::new(move || shared.time());
        StoreOptions { wall_clock, ..StoreOptions::new(seed) }
    }

    /// A store over this view, with [`TestBucket::options`] and the eras that the bucket now records.
    pub fn store(self: &Arc<Self>) -> Store {
        let eras = self.shared.contents.lock().eras();
        Store::new(self.clone(), self.options()).with_eras(eras)
    }

    /// Changes this view's faults.
    pub fn set_faults(&self, faults: Faults) {
        self.view.lock().faults = faults;
    }

    /// While it is down, every request of this view fails and has no effect.
    pub fn set_down(&self, down: bool) {
        self.view.lock().down = down;
    }

    /// Lets this view make `requests` more. Every later one fails and has no effect.
    pub fn crash_after(&self, requests: usize) {
        self.view.lock().requests_before_crash = Some(requests);
    }

    /// Returns once a request has failed because of [`TestBucket::crash_after`].
    pub async fn crashed(&self) {
        let _ = self.crashed.subscribe().wait_for(|crashed| *crashed).await;
    }

    /// Holds this view's matching requests before they take effect.
    pub fn hold(&self, matches: impl Fn(&Logged) -> bool + Send + Sync + 'static) -> Hold {
        self.trap(Box::new(matches), Catch::Request)
    }

    /// Lets this view's matching requests take effect, and holds their replies.
    pub fn hold_replies(&self, matches: impl Fn(&Logged) -> bool + Send + Sync + 'static) -> Hold {
        self.trap(Box::new(matches), Catch::Reply)
    }

    /// Denies this view's matching requests, as a store does those for an object that it has archived.
    pub fn refuse(&self, matches: impl Fn(&Logged) -> bool + Send + Sync + 'static) -> Hold {
        self.trap(Box::new(matches), Catch::Refusal)
    }

    fn trap(&self, matches: Box<dyn Fn(&Logged) -> bool + Send + Sync>, catches: Catch) -> Hold {
        let (held, caught) = (Mutex::new(Some(Vec::new())), watch::Sender::new(0));
        let trap = Arc::new(Trap { matches, catches, held, caught });
        self.view.lock().traps.push(trap.clone());
        Hold(trap)
    }

    /// Lands every late write of every view now.
    pub fn land_late_writes(&self) {
        let late = std::mem::take(&mut *self.shared.late.lock());
        late.into_iter().for_each(|(_, rest)| rest());
    }

    /// The requests that this view has made since the last call, failed ones included.
    pub fn take_log(&self) -> Vec<Logged> {
        std::mem::take(&mut self.view.lock().log)
    }

    /// Sets the store's clock, which then runs with `tokio::time`.
    pub fn set_clock(&self, unix_seconds: u64) {
        *self.shared.clock.lock() = (unix_seconds, Instant::now());
    }

    /// The store's clock.
    pub fn seconds(&self) -> u64 {
        self.shared.seconds()
    }

    /// Every key.
    pub fn keys(&self) -> Vec<String> {
        self.shared.contents.lock().objects.keys().cloned().collect()
    }

    /// The numbers of a name's indexes, lowest first.
    pub fn index_numbers(&self, tenant: &TenantName) -> Vec<u64> {
        let contents = self.shared.contents.lock();
        let indexes = contents.objects.keys().rev().filter_map(|key| contents.own_index(key));
        indexes.filter(|(name, _)| name == tenant).map(|(_, number)| number).collect()
    }

    /// The key of a name's head. It panics if the name has no index.
    pub fn head_key(&self, tenant: &TenantName) -> String {
        keys::index(tenant, *self.index_numbers(tenant).last().expect("the name has an index"))
    }

    /// A name's head, without a request. It panics unless that can be read.
    pub fn head_of(&self, tenant: &TenantName) -> RootSummary {
        summarize_root(&self.version(&self.head_key(tenant)).1).expect("the head can be read")
    }

    /// An object, without a request.
    pub fn object(&self, key: &str) -> Option<Bytes> {
        let key = self.stored_key(key);
        self.shared.contents.lock().objects.get(&key).map(|(_, body)| body.clone())
    }

    /// An object with its version, for [`TestBucket::restore`].
    pub fn version(&self, key: &str) -> (Version, Bytes) {
        let key = self.stored_key(key);
        self.shared.contents.lock().objects[&key].clone()
    }

    /// Puts an object back under exactly this key, with the version that it had, as in S3, where equal bytes have equal ETags.
    pub fn restore(&self, key: &str, version: (Version, Bytes)) {
        self.shared.contents.lock().objects.insert(key.into(), version);
    }

    /// Writes an object behind everybody's back.
    pub fn plant(&self, key: &str, body: impl Into<Bytes>) {
        let key = self.stored_key(key);
        let _ = self.shared.contents.lock().put(key, body.into(), &Condition::None);
    }

    /// Flips the first bit of a sound object, which keeps its version and its reported checksum.
    pub fn rot(&self, key: &str) {
        let key = &self.stored_key(key);
        let (version, body) = self.version(key);
        let mut contents = self.shared.contents.lock();
        contents.rotten.insert(key.into(), (version.clone(), tidewell_layer::checksum(&body)));
        contents.objects.insert(key.into(), (version, self.flip_a_bit(&body, 1)));
    }

    /// Renews an object's `Last-Modified`, as copying it back from a backup does.
    pub fn touch(&self, key: &str) {
        let (key, now) = (self.stored_key(key), self.seconds());
        self.shared.contents.lock().modified.insert(key, now);
    }

    /// Loses an object behind everybody's back.
    pub fn lose(&self, key: &str) {
        let key = self.stored_key(key);
        self.shared.contents.lock().objects.remove(&key);
    }

    /// Empties the bucket, and returns its objects under their stored keys.
    pub fn take_all(&self) -> Vec<(String, Bytes)> {
        let objects = std::mem::take(&mut self.shared.contents.lock().objects);
        objects.into_iter().map(|(key, (_, body))| (key, body)).collect()
    }

    /// From now on, refuses to delete these keys and no others.
    pub fn lock(&self, keys: &[&str]) {
        self.shared.contents.lock().locked = keys.iter().map(|&key| key.to_owned()).collect();
    }

    /// Loses every unfinished upload.
    pub fn lose_uploads(&self) {
        self.shared.contents.lock().uploads.clear();
    }

    /// Alters every part that the store holds of an unfinished upload.
    pub fn damage_parts(&self) {
        let mut contents = self.shared.contents.lock();
        for part in contents.uploads.values_mut().flat_map(|parts| parts.values_mut()) {
            *part = self.flip_a_bit(part, part.len() * 8);
        }
    }

    /// From now on, looks for dangling objects after every write of an index and every deletion.
    pub fn audit_every_write(&self) {
        self.shared.contents.lock().ever_dangling.get_or_insert_default();
    }

    /// Objects that a head or a retired index names and that are missing or of the wrong size, or were when audited.
    pub fn dangling(&self) -> Vec<String> {
        let contents = self.shared.contents.lock();
        let ever = contents.ever_dangling.clone().unwrap_or_default();
        contents.dangling().union(&ever).cloned().collect()
    }

    /// Layers and chunks that no index reaches, and the keys of unfinished uploads.
    pub fn orphans(&self) -> Vec<String> {
        let contents = self.shared.contents.lock();
        let reached: BTreeSet<_> = contents.reached().into_iter().map(|o| o.key).collect();
        let objects = contents.objects.keys().filter(|key| key.starts_with(keys::OBJECTS));
        let orphans = objects.filter(|key| !reached.contains(*key));
        orphans.chain(contents.uploads.keys().map(|upload| &upload.key)).cloned().collect()
    }

    fn stored_key(&self, key: &str) -> String {
        self.shared.contents.lock().stored_key(key)
    }

    fn happens(&self, chance: f64) -> bool {
        chance > 0.0 && self.shared.random.lock().f64() < chance
    }

    /// Logs a request, and says how it is to be treated unless the view is cut off.
    fn arrive(&self, request: &Logged) -> Result<(Faults, Option<Arc<Trap>>), Failure> {
        let mut view = self.view.lock();
        view.log.push(request.clone());
        match &mut view.requests_before_crash {
            Some(0) => {
                self.crashed.send_replace(true);
                return Err(Failure::Unsettled("the process has crashed".into()));
            }
            Some(requests) => *requests -= 1,
            None => {}
        }
        if view.down {
            return Err(Failure::Unsettled("the store is down".into()));
        }
        view.traps.retain(|trap| trap.held.lock().is_some());
        Ok((view.faults, view.traps.iter().find(|trap| (trap.matches)(request)).cloned()))
    }

    async fn serve<T: Send + 'static>(
        &self,
        request: Logged,
        effect: impl FnOnce(&mut Contents) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let injected = || Failure::Unsettled("an injected fault".into());
        let (faults, trap) = self.arrive(&request)?;
        if faults.deny_deletes && request.kind == Kind::Delete
            || faults.deny_aborts && request.kind == Kind::AbortUpload
        {
            return Err(Failure::Denied("its policy forbids that".into()));
        }
        if faults.nearly_full && request.is_write() && request.bytes > 40_000 {
            return Err(Failure::Unsettled("InsufficientStorage".into()));
        }
        let travel = || async {
            match faults.latency.is_zero() {
                true => tokio::task::yield_now().await,
                false => sleep(faults.latency / 2).await,
            }
        };
        travel().await;
        self.shared.count_request();
        let contents = self.shared.contents.clone();
        let effect = move || effect(&mut contents.lock());
        let (reply, replied) = oneshot::channel();
        match trap {
            Some(trap) if trap.catches == Catch::Refusal => {
                trap.catch(Box::new(|| {}));
                return Err(Failure::Denied("the object is archived".into()));
            }
            Some(trap) if trap.catches == Catch::Reply => {
                let result = effect();
                trap.catch(Box::new(move || drop(reply.send(result))));
            }
            Some(trap) => trap.catch(Box::new(move || drop(reply.send(effect())))),
            None if self.happens(faults.error) => return Err(injected()),
            None if self.happens(faults.stall) => {
                self.shared.land_later(Box::new(move || drop(effect())));
                return std::future::pending().await;
            }
            None if request.is_write() && self.happens(faults.late) => {
                self.shared.land_later(Box::new(move || drop(effect())));
                return Err(injected());
            }
            None if request.is_write() && self.happens(faults.lost_reply) => {
                drop(effect());
                return Err(injected());
            }
            None => drop(reply.send(effect())),
        }
        let result = replied.await.unwrap_or_else(|_| Err(injected()));
        travel().await;
        result
    }

    /// Flips one of the first `bits` of `body`.
    fn flip_a_bit(&self, body: &[u8], bits: usize) -> Bytes {
        let (mut bytes, bit) = (body.to_vec(), self.shared.random.lock().usize(..bits));
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes.into()
    }

    /// The body as it reaches the store, and the checksum that the store will hold it to.
    fn receive(&self, kind: Kind, payload: Payload) -> (Bytes, Option<u32>) {
        let (faults, mut body) = (self.view.lock().faults, Bytes::from(payload.pieces.concat()));
        if !body.is_empty() && self.happens(faults.corrupt_upload) {
            body = self.flip_a_bit(&body, body.len() * 8);
        }
        let is_signed = self.view.lock().signs_payloads && !faults.ignore_signed_payloads;
        (
            body,
            self.unless_ignored(kind, payload.checksum).or(is_signed.then_some(payload.checksum)),
        )
    }

    fn unless_ignored(&self, kind: Kind, checksum: u32) -> Option<u32> {
        let Faults { ignore_checksums, ignore_part_checksums, .. } = self.view.lock().faults;
        let of_parts = matches!(kind, Kind::PutPart | Kind::CompleteUpload);
        (!(ignore_checksums || ignore_part_checksums && of_parts)).then_some(checksum)
    }

    /// Cuts a body into a few pieces, with this view's faults.
    fn deliver(&self, mut body: Bytes) -> Vec<Result<Bytes, Failure>> {
        let (faults, mut end) = (self.view.lock().faults, None);
        if !body.is_empty() && self.happens(faults.corrupt) {
            body =
                self.flip_a_bit(&body, if faults.corrupt_first_bit { 1 } else { body.len() * 8 });
        }
        if !body.is_empty() && self.happens(faults.cut) {
            body.truncate(self.shared.random.lock().usize(..body.len()));
            end = Some(Err(Failure::Unsettled("the connection was cut".into())));
        }
        body.chunks(body.len() / 3 + 1).map(|piece| Ok(body.slice_ref(piece))).chain(end).collect()
    }
}

impl Shared {
    fn seconds(&self) -> u64 {
        self.time().as_secs()
    }

    fn time(&self) -> Duration {
        let (seconds, set_at) = *self.clock.lock();
        Duration::from_secs(seconds) + set_at.elapsed()
    }

    fn land_later(&self, rest: Rest) {
        let requests = self.random.lock().u32(1..=50);
        self.late.lock().push((requests, rest));
    }

    fn count_request(&self) {
        let mut late = self.late.lock();
        late.iter_mut().for_each(|(requests, _)| *requests -= 1);
        late.extract_if(.., |(requests, _)| *requests == 0).for_each(|(_, rest)| rest());
    }
}

fn logged(kind: Kind, key: &str, bytes: usize) -> Logged {
    Logged { kind, key: key.to_owned(), range: None, bytes: bytes as u64 }
}

#[async_trait]
impl Bucket for TestBucket {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure> {
        let request = Logged { range: range.clone(), ..logged(Kind::Get, key, 0) };
        let key = key.to_owned();
        let read = move |c: &mut Contents| {
            let object = c.objects.get(&key).cloned().ok_or(Failure::Missing)?;
            Ok((object, c.modified.get(&key).copied()))
        };
        let ((version, body), modified_seconds) = self.serve(request, read).await?;
        let object_bytes = body.len() as u64;
        let body = match range {
            Some(range) if range.start >= object_bytes => return Err(Failure::Missing),
            Some(range) => body.slice(range.start as usize..range.end.min(object_bytes) as usize),
            None => body,
        };
        let pieces = futures::stream::iter(self.deliver(body)).boxed();
        Ok(Body { version, object_bytes, modified_seconds, pieces })
    }

    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure> {
        let (request, key) = (logged(Kind::Head, key, 0), key.to_owned());
        let read = move |c: &mut Contents| {
            let object = c.objects.get(&key).cloned().ok_or(Failure::Missing)?;
            Ok((object, c.rotten.get(&key).cloned()))
        };
        let ((version, body), rotten) = self.serve(request, read).await?;
        let checksum = match rotten {
            Some((rotten, checksum)) if rotten == version => checksum,
            _ => tidewell_layer::checksum(&body),
        };
        let checksum = self.unless_ignored(Kind::Head, checksum);
        Ok(ObjectInfo { version, bytes: body.len() as u64, checksum })
    }

    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Version, Failure> {
        let (body, checksum) = self.receive(Kind::Put, payload);
        let (key, faults) = (key.to_owned(), self.view.lock().faults);
        let condition = match condition {
            Condition::Absent if faults.ignore_absent => Condition::None,
            Condition::Matches(_) if faults.ignore_matches => Condition::None,
            condition => condition,
        };
        let request = logged(Kind::Put, &key, body.len());
        let shared = Arc::downgrade(&self.shared);
        let conflicts = condition != Condition::None && self.happens(faults.conflict);
        self.serve(request, move |contents| {
            if conflicts {
                return Err(Failure::Unsettled("409 ConditionalRequestConflict".into()));
            }
            verify(&body, checksum)?;
            let version = contents.put(key.clone(), body, &condition)?;
            contents.modified.extend(shared.upgrade().map(|shared| (key, shared.seconds())));
            Ok(version)
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let request = logged(Kind::Delete, keys.first().map_or("", String::as_str), 0);
        let keys = keys.to_vec();
        let keys = self.serve(request, move |contents| Ok(contents.delete(keys))).await?;
        if keys.is_empty() {
            Ok(())
        } else {
            Err(Failure::NotDeleted { keys, why: "it is locked".into() })
        }
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<&str>,
        most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, Option<String>), Failure> {
        let request = logged(Kind::List, prefix, 0);
        let prefix = prefix.to_owned();
        let after = token.or(after).map(str::to_owned);
        let is_atomic = !self.view.lock().faults.non_atomic_listings;
        let keys_at_start = (!is_atomic).then(|| BTreeSet::from_iter(self.keys()));
        let is_shown = move |key: &str| keys_at_start.as_ref().is_none_or(|it| it.contains(key));
        self.serve(request, move |c| Ok(c.list(&prefix, after, most_keys, is_shown))).await
    }

    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure> {
        let key = key.to_owned();
        self.serve(logged(Kind::BeginUpload, &key, 0), |c| Ok(c.begin_upload(key))).await
    }

    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<StoredPart, Failure> {
        let stored_part = StoredPart { tag: part.to_string(), checksum: payload.checksum };
        let (upload, (body, checksum)) = (upload.clone(), self.receive(Kind::PutPart, payload));
        self.serve(logged(Kind::PutPart, &upload.key, body.len()), move |contents| {
            verify(&body, checksum)?;
            contents.uploads.get_mut(&upload).ok_or(Failure::Missing)?.insert(part, body);
            Ok(stored_part)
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
        let (upload, parts) = (upload.clone(), parts.to_vec());
        let checksum = self.unless_ignored(Kind::CompleteUpload, checksum);
        let request = logged(Kind::CompleteUpload, &upload.key, 0);
        self.serve(request, move |contents| {
            contents.complete_upload(upload, &parts, checksum, &condition)
        })
        .await
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure> {
        let (request, upload) = (logged(Kind::AbortUpload, &upload.key, 0), upload.clone());
        self.serve(request, move |c| c.uploads.remove(&upload).map(drop).ok_or(Failure::Missing))
            .await
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
        if self.view.lock().faults.deny_upload_listings {
            return Err(Failure::Denied("its policy forbids that".into()));
        }
        let (request, prefix) = (logged(Kind::List, prefix, 0), prefix.to_owned());
        let after = after.cloned();
        self.serve(request, move |c| Ok(c.list_uploads(&prefix, after.as_ref()))).await
    }

    fn sign_payloads(&self) {
        self.view.lock().signs_payloads = true;
    }

    fn clock_seconds(&self) -> Option<u64> {
        Some(self.seconds())
    }
}
