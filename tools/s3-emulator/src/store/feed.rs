//! Every change to the objects, in order, for one reader.
//!
//! The feed never has a silent gap. If it cannot keep a change, it breaks, and says so to every
//! later read: holding up writes instead would change what the reader is there to observe.
//! A change is forgotten only once a cursor has passed it, so a read can be repeated.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

use super::file::{Meta, Object};
use crate::api::{Change, ChangeKind, Changes, FeedFilter, monotonic_ns};

/// About 20 s of 10,000 changes a second with bodies of 5 KB.
const MAX_UNREAD_BYTES: usize = 1 << 30;
/// A read queues behind every open request, so under load a small page lets the reader fall behind.
const PAGE_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, Default, PartialEq, thiserror::Error)]
pub enum FeedError {
    #[default]
    #[error("the change feed is off")]
    Off,
    #[error("the change feed broke: its reader fell too far behind")]
    Overflowed,
    #[error("the change feed broke: {0}")]
    Unreadable(String),
    #[error("cursor {cursor} is outside the change feed, which holds {first}..{end}")]
    BadCursor { cursor: u64, first: u64, end: u64 },
}

pub struct Feed(Mutex<Result<Unread, FeedError>>);

struct Unread {
    filter: FeedFilter,
    changes: VecDeque<Change>,
    next_sequence: u64,
    room_bytes: usize,
}

impl Default for Feed {
    fn default() -> Self {
        Self(Mutex::new(Err(FeedError::Off)))
    }
}

impl Feed {
    /// Starts afresh, from sequence number 0.
    pub fn start(&self, filter: FeedFilter) {
        self.start_with_room(filter, MAX_UNREAD_BYTES);
    }

    fn start_with_room(&self, filter: FeedFilter, room_bytes: usize) {
        *self.0.lock() =
            Ok(Unread { filter, changes: VecDeque::new(), next_sequence: 0, room_bytes });
    }

    pub fn stop(&self) {
        *self.0.lock() = Err(FeedError::Off);
    }

    pub fn record_put(&self, object: &Object, access_key: Option<&str>) {
        self.record(|unread| {
            let Meta { key, size, .. } = &*object.meta;
            let FeedFilter { body_prefixes, body_suffixes, body_tail_bytes } = &unread.filter;
            let stem = key.rsplit_once('.').map_or("", |(stem, _)| stem);
            let has_suffix = body_suffixes.iter().any(|it| key.ends_with(it) || stem.ends_with(it));
            let wanted = has_suffix || body_prefixes.iter().any(|prefix| key.starts_with(prefix));
            let tail_bytes = body_tail_bytes.filter(|_| !has_suffix);
            let start = tail_bytes.map_or(0, |tail| size.saturating_sub(tail));
            let body = wanted.then(|| object.read(start..*size)).transpose();
            let body = body.map_err(|error| FeedError::Unreadable(error.to_string()))?;
            unread.push(ChangeKind::Put, &object.meta, access_key, body)
        });
    }

    pub fn record_delete(&self, meta: &Meta, access_key: Option<&str>) {
        self.record(|unread| unread.push(ChangeKind::Delete, meta, access_key, None));
    }

    fn record(&self, add: impl FnOnce(&mut Unread) -> Result<(), FeedError>) {
        let mut state = self.0.lock();
        if let Ok(unread) = &mut *state
            && let Err(error) = add(unread)
        {
            *state = Err(error);
        }
    }

    /// Forgets the changes before `cursor`, and returns some from there on.
    pub fn read(&self, cursor: u64) -> Result<Changes, FeedError> {
        let mut state = self.0.lock();
        let unread = state.as_mut().map_err(|error| error.clone())?;
        let end = unread.next_sequence;
        let first = end - unread.changes.len() as u64;
        if !(first..=end).contains(&cursor) {
            return Err(FeedError::BadCursor { cursor, first, end });
        }
        let passed = unread.changes.drain(..(cursor - first) as usize);
        unread.room_bytes += passed.map(|change| weight(&change)).sum::<usize>();

        let (mut changes, mut page_bytes) = (Vec::new(), 0);
        for change in &unread.changes {
            if page_bytes >= PAGE_BYTES {
                break;
            }
            page_bytes += weight(change);
            changes.push(change.clone());
        }
        let following = unread.changes.get(changes.len());
        Ok(Changes {
            next: cursor + changes.len() as u64,
            complete_before_ns: following.map_or_else(monotonic_ns, |change| change.at_ns),
            changes,
        })
    }
}

impl Unread {
    fn push(
        &mut self,
        kind: ChangeKind,
        meta: &Meta,
        access_key: Option<&str>,
        body: Option<Bytes>,
    ) -> Result<(), FeedError> {
        let change = Change {
            sequence: self.next_sequence,
            at_ns: monotonic_ns(),
            kind,
            key: meta.key.to_string(),
            size: meta.size,
            access_key: access_key.map(str::to_owned),
            body,
        };
        let room = self.room_bytes.checked_sub(weight(&change));
        self.room_bytes = room.ok_or(FeedError::Overflowed)?;
        self.next_sequence += 1;
        self.changes.push_back(change);
        Ok(())
    }
}

fn weight(change: &Change) -> usize {
    size_of::<Change>() + change.key.len() + change.body.as_ref().map_or(0, Bytes::len)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_keeps_up_frees_room_and_one_that_does_not_is_told() {
        let meta = Meta {
            forged: None,
            key: "key".into(),
            size: 0,
            etag: String::new(),
            modified_unix_s: 0,
            crc32c: None,
        };
        let feed = Feed::default();
        feed.start_with_room(FeedFilter::default(), 10 * size_of::<Change>());
        for cursor in 0..100 {
            feed.record_delete(&meta, None);
            assert_eq!(feed.read(cursor).unwrap().next, cursor + 1);
        }
        (0..10).for_each(|_| feed.record_delete(&meta, None));
        assert_eq!(feed.read(100), Err(FeedError::Overflowed));
    }
}
