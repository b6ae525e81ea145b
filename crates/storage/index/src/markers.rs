//! Floor markers: the bucket's own proof of how far each index has got.
//!
//! - A marker is written after the write of the index that it names has been confirmed, and before
//!   anybody is told of that write. So a crash leaves no marker that the index does not explain, and
//!   a rollback of anything that was reported leaves one.
//! - A marker says everything in its key, and no key is used twice. Copying a backup over the bucket
//!   would set a second copy of the floor back together with the index, but leaves newer keys alone.
//! - A marker is deleted only once a later one is in the store.
//! - An attach goes above every marker, so an accepted rollback raises no second alarm.
//! - An attach puts a *seal* under the key of the marker that its predecessor would write next. Only one
//!   of the two can be stored, so either the attach sees that commit or nobody is ever told of it.
//! - A name's first creation gives it an *origin*, a random number that outlasts deletions. If a restore
//!   takes the name out of the bucket, its generations begin again, but under another origin.
//! - An origin has the time at which it was made. That tells a late note of an earlier tenant from a
//!   second restore that has brought the earlier tenant back, which are alike in everything else.
//! - An attach that lists just one origin marks it as *sole*. Origins are never deleted, so creations that
//!   race cannot make two of them sole. Two show that one tenant has been copied over another.

use bytes::Bytes;
use tidewell_types::{Floor, FloorSet, Generation, TenantName, dated_origin, origin_seconds};

use crate::clock::TOLERANCE_SECONDS;
use crate::index::{Decoded, Head};
use crate::keys;
use crate::store::{Condition, Failure, Lane, Operation, Payload, Request, Store, Tries};

/// An owner deletes its old markers this many at a time.
const DELETION_BATCH: u64 = 32;
/// A seal is longer, so a listing tells the two apart.
const MARKER_BODY: &[u8] = b"\n";
/// Longer than the body that an origin is given at first, so a listing tells the two apart.
const SOLE_ORIGIN_BODY: &[u8] = b"sole\n";
/// Stands in for the time of origins that have none. It is in 2004, and so before every real one.
const UNDATED_SECONDS: u64 = 1 << 30;
/// A seal has the generation that wrote it, in decimal, and a newline.
const MOST_SEAL_BYTES: u64 = 21;

/// Origins that are closer in time than this could have been put in the wrong order by one wrong clock.
const ORIGIN_DOUBT_SECONDS: u64 = 2 * TOLERANCE_SECONDS;

/// The markers of one name, as they were listed.
#[derive(Default)]
pub(crate) struct Markers {
    marked: Vec<Floor>,
    sealed: Vec<Floor>,
    /// There are several only if creations have raced, or after a restore.
    origins: Vec<u64>,
    /// Those of them that were once the only one.
    sole_origins: Vec<u64>,
}

impl Markers {
    pub(crate) async fn try_list(
        store: &Store,
        tenant: &TenantName,
        tries: Tries,
    ) -> Result<Markers, Failure> {
        let (key, tenant) = (&keys::floors_of(tenant), Some(tenant));
        let request =
            Request { operation: Operation::List, lane: Lane::Index, tenant, key, bytes: 0, tries };
        let mut markers = Markers::default();
        for object in store.list_as(request).await? {
            let kind =
                if is_seal(object.bytes) { &mut markers.sealed } else { &mut markers.marked };
            kind.extend(keys::parse_floor(&object.key));
            let origin = keys::parse_origin(&object.key);
            markers.origins.extend(origin);
            let is_sole = object.bytes == SOLE_ORIGIN_BODY.len() as u64;
            markers.sole_origins.extend(origin.filter(|_| is_sole));
        }
        Ok(markers)
    }

    /// Lists them, however long that takes.
    pub(crate) async fn list(store: &Store, tenant: &TenantName) -> Markers {
        loop {
            match Markers::try_list(store, tenant, Tries::ForEver).await {
                Ok(markers) => return markers,
                Err(_) => store.pause(u32::MAX).await,
            }
        }
    }

    /// Gives the name an origin, unless it has one. That comes before the root, so no backup has the
    /// root without it. It is dated if the clocks agree, and never before one that `floors` know of.
    pub(crate) async fn originate(
        &mut self,
        store: &Store,
        tenant: &TenantName,
        floors: &FloorSet,
        random: u64,
    ) {
        if self.origins.is_empty() {
            let origin = match store.agreed_seconds() {
                Some(now) => dated_origin(
                    now.max(floors.latest_origin_seconds().unwrap_or(0)),
                    random as u16,
                ),
                None => random | 1 << 63,
            };
            // A try that lands late must not take the mark off a sole origin.
            let body = Bytes::from_static(MARKER_BODY);
            put_if_absent(store, tenant, &keys::origin(tenant, origin), body).await;
            // Only a listing from after the PUT shows that no rival has made one too.
            self.origins = Markers::list(store, tenant).await.origins;
            self.origins.retain(|&listed| listed != origin);
            self.origins.push(origin);
        }
    }

    /// Records that the name has just one origin, if that is so and is not on record yet.
    pub(crate) async fn mark_sole_origin(&self, store: &Store, tenant: &TenantName) {
        if let ([origin], []) = (&self.origins[..], &self.sole_origins[..]) {
            let body = Bytes::from_static(SOLE_ORIGIN_BODY);
            store.put(Lane::Index, tenant, &keys::origin(tenant, *origin), body.into()).await;
        }
    }

    /// If the keys of two tenants that knew nothing of each other are mixed, their numbers say nothing of
    /// whose the index is, and their objects may have the same names. The floor is then above both,
    /// as for a later origin.
    pub(crate) fn floor_of_mixed_tenants(&self) -> Option<Floor> {
        let latest = self.sole_origins.iter().filter_map(|&it| origin_seconds(it)).max();
        let generation = Generation(latest.unwrap_or(UNDATED_SECONDS) * 1000);
        (self.sole_origins.len() > 1).then(|| (generation, 0).into())
    }

    /// The name's origins, or just 0 if an earlier version created it. Of several, only one is sure to be
    /// in every backup that has the root, and nothing says which. So a floor is noted under each.
    pub(crate) fn origins(&self) -> Vec<u64> {
        if self.origins.is_empty() { vec![0] } else { self.origins.clone() }
    }

    /// What `floors` demand of the index. One that is known to be of another origin demands nothing, unless
    /// its generation is a time from after the bucket's origins were made. That tenant has then been accepted in this one's place.
    pub(crate) fn demand_of(&self, floors: &FloorSet) -> Floor {
        let is_foreign = |origin| !self.origins.is_empty() && !self.origins.contains(&origin);
        let made = self.latest_origin_seconds();
        let is_later = |floor: &Floor| made.is_some_and(|made| floor.generation.0 > made * 1000);
        let own = floors.iter().filter(|it| !it.origin.is_some_and(is_foreign) || is_later(it));
        own.map(Floor::without_origin)
            .chain(self.floor_of_later_origin(floors))
            .chain(self.floor_of_mixed_tenants())
            .max()
            .unwrap_or_default()
    }

    /// If the name has had an origin that was made after all of those in the bucket, the index is an
    /// earlier tenant's, however far it had got. The floor is then that time in milliseconds, which no
    /// generation from before has reached. So an accepted rollback goes above it as above any other.
    fn floor_of_later_origin(&self, floors: &FloorSet) -> Option<Floor> {
        let (stored, latest) = (self.latest_origin_seconds()?, floors.latest_origin_seconds()?);
        (latest > stored + ORIGIN_DOUBT_SECONDS).then(|| (Generation(latest * 1000), 0).into())
    }

    /// When the latest origin in the bucket was made, if all of them say so.
    fn latest_origin_seconds(&self) -> Option<u64> {
        let all: Option<Vec<u64>> = self.origins.iter().map(|&it| origin_seconds(it)).collect();
        all?.into_iter().max()
    }

    /// The highest generation that has been marked, or 0.
    pub(crate) fn generation(&self) -> Generation {
        self.marked.iter().map(|marker| marker.generation).max().unwrap_or_default()
    }

    /// How many of the newest markers in a row are of attaches that no commit followed. The count ends
    /// at an attachment that lasted long enough to sweep the markers before it.
    pub(crate) fn bare_attaches(&self) -> usize {
        let mut marked = self.marked.clone();
        marked.sort_unstable();
        marked.windows(2).rev().take_while(|pair| pair[0].generation < pair[1].generation).count()
    }

    /// The sequence number for the root that replaces `head`.
    pub(crate) fn next_sequence(&self, head: &Head) -> u64 {
        let marked = self.unexplained(head).map(|marker| marker.sequence);
        marked.fold(head.sequence, u64::max).wrapping_add(1)
    }

    /// The sequence number for the root that replaces `head`, if that has gone back. It begins an era.
    pub(crate) fn sequence_to_accept(&self, head: &Head, floors: &FloorSet) -> Option<u64> {
        let has_gone_back =
            head.floor() < self.demand_of(floors) || self.unexplained(head).next().is_some();
        let known = floors.iter().chain(self.marked.iter().copied()).chain([head.floor()]);
        known.map(Floor::start_of_next_era).max().filter(|_| has_gone_back)
    }

    /// Those that `head` does not descend from. If it was read after they were listed, each one
    /// proves a rollback.
    pub(crate) fn unexplained(&self, head: &Head) -> impl Iterator<Item = Floor> {
        self.marked.iter().copied().filter(move |&it| it != head.floor() && !precedes(it, head))
    }

    /// The highest that `index` does not explain. A tombstone explains those that are not above it.
    pub(crate) fn refuting(&self, index: &Decoded) -> Option<Floor> {
        match index {
            Decoded::Live(root) => self.unexplained(&root.head).max(),
            Decoded::Tombstone { generation, .. } => self.above_tombstone(*generation),
        }
    }

    /// The highest that is above a tombstone of `generation`.
    pub(crate) fn above_tombstone(&self, generation: Generation) -> Option<Floor> {
        self.marked.iter().copied().max().filter(|&newest| newest > (generation, 0).into())
    }

    /// The newest marker, if a seal after `stored` would not stop the owner that wrote it. Either
    /// `stored` is of an attach that did not get as far as its own marker, or it has gone back.
    pub(crate) fn left_open_by(&self, stored: &Head) -> Option<Floor> {
        let newest = self.marked.iter().copied().max()?;
        let is_open = newest.generation != stored.generation || newest.sequence > stored.sequence;
        (is_open && newest.generation.0 >= stored.namespace.created.0).then_some(newest)
    }

    /// The keys of those that the marker of `head` makes needless, and of the seals in whose place a late
    /// marker would raise no alarm. The attachment must have opened, so that every earlier owner has to
    /// look for a successor after a commit.
    pub(crate) fn keys_before(&self, head: &Head) -> Vec<String> {
        let sealed = self.sealed.iter().filter(|seal| seal.generation < head.generation);
        let earlier = self.marked.iter().chain(sealed).filter(|&&floor| precedes(floor, head));
        earlier.map(|&floor| keys::floor(&head.namespace.tenant, floor)).collect()
    }
}

fn is_seal(bytes: u64) -> bool {
    bytes > MARKER_BODY.len() as u64
}

/// Within an incarnation every write raises the sequence number. So a lower generation is not enough:
/// an attach may have been made on a root that had been put back.
fn precedes(marker: Floor, head: &Head) -> bool {
    marker.generation.0 < head.namespace.created.0
        || marker.generation <= head.generation && marker.sequence < head.sequence
}

/// Records that the index has reached `floor`, however long that takes. It fails with the generation
/// that has sealed the key, and nobody may then be told of that write of the index.
pub(crate) async fn mark(
    store: &Store,
    tenant: &TenantName,
    floor: Floor,
) -> Result<(), Generation> {
    claim(store, tenant, floor, Bytes::from_static(MARKER_BODY)).await.map_or(Ok(()), Err)
}

/// Keeps the write that follows `last` from being marked, unless it has been. A listing that is made
/// afterwards shows that marker or a later one. Returns the generation of a later attach's seal, if it
/// meets one.
pub(crate) async fn seal_after(
    store: &Store,
    tenant: &TenantName,
    last: Floor,
    by: Generation,
) -> Option<Generation> {
    let mut next = Floor { sequence: last.sequence.wrapping_add(1), ..last };
    // An earlier attach may have replaced the same root, and its own marker is then the next.
    loop {
        let sealer = claim(store, tenant, next, format!("{by}\n").into()).await?;
        if sealer <= next.generation || sealer >= by {
            return Some(sealer).filter(|&sealer| sealer > by);
        }
        next.generation = sealer;
    }
}

/// Stores `body` unless the key is taken. If a seal had taken it, this returns that seal's generation.
async fn claim(
    store: &Store,
    tenant: &TenantName,
    floor: Floor,
    body: Bytes,
) -> Option<Generation> {
    let seal = put_if_absent(store, tenant, &keys::floor(tenant, floor), body).await?;
    let by = str::from_utf8(&seal).ok().and_then(|it| it.trim_end().parse().ok());
    Some(by.unwrap_or(floor.generation))
}

/// Stores `body` unless the key is taken, however long that takes. If something longer than a marker
/// had taken it, this returns that.
async fn put_if_absent(
    store: &Store,
    tenant: &TenantName,
    key: &str,
    body: Bytes,
) -> Option<Bytes> {
    let (tenant, tries) = (Some(tenant), Tries::ForEver);
    let payload = Payload::from(body);
    let request = |operation| Request {
        operation,
        lane: Lane::Index,
        tenant,
        key,
        bytes: payload.bytes(),
        tries,
    };
    loop {
        let put = || store.bucket().put(key, payload.clone(), Condition::Absent);
        if store.send(request(Operation::Put), put).await.is_ok() {
            return None;
        }
        // An earlier try of the same PUT may be what has taken the key.
        match store.get(request(Operation::Get), MOST_SEAL_BYTES).await {
            Ok((_, stored, _)) if is_seal(stored.len() as u64) => {
                if let Ok(true) = store.arrived_intact(request(Operation::Get), &stored).await {
                    return Some(stored);
                }
                store.pause(3).await;
            }
            Ok(_) => return None,
            Err(_) => store.pause(u32::MAX).await,
        }
    }
}

/// The keys of the markers that an owner deletes once it has marked `head`. The sweep finds the rest.
pub(crate) fn due_for_deletion(head: &Head) -> impl Iterator<Item = String> {
    let count = if head.sequence.is_multiple_of(DELETION_BATCH) { DELETION_BATCH } else { 0 };
    (head.sequence.saturating_sub(count)..head.sequence)
        .map(|sequence| keys::floor(&head.namespace.tenant, (head.generation, sequence).into()))
}
