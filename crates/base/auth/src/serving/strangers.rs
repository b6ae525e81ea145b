//! The connections of a port that have shown no token, and which of them is the first to make way.
//!
//! Until a connection has shown a token, only its address tells it from a flood. So the source with
//! the most strangers loses its oldest, and a flood replaces only its own connections. A flood may
//! also have more addresses than the port has places. For that case, a source from which
//! administration has called counts as having a few strangers less than it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// How many strangers of one of administration's sources are not counted.
const UNCOUNTED_STRANGERS: isize = 16;
/// Administration's sources are all forgotten at this many, and are then learnt again.
const MOST_KNOWN_SOURCES: usize = 4096;

/// When a permit became unclaimed or will become so, and its serial number.
pub(super) type Key = (Instant, u64);

/// An IPv4 address, or the 64 bits of an IPv6 address that one machine can have to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source(IpAddr);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Source {
        Source(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct Strangers {
    all: BTreeMap<Key, (Source, CancellationToken)>,
    /// Each source's strangers, of which it has at least one, and how many of them are not counted.
    by_source: BTreeMap<Source, (BTreeSet<Key>, isize)>,
    /// For each of those sources, its count and its oldest stranger.
    ranks: BTreeSet<(isize, Reverse<Key>)>,
    known: BTreeSet<Source>,
}

impl Strangers {
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn oldest(&self) -> Option<Key> {
        self.all.keys().next().copied()
    }

    pub(super) fn oldest_of_largest_source(&self) -> Option<Key> {
        self.ranks.last().map(|(_, Reverse(key))| *key)
    }

    /// Whether `source` has so many strangers that are `older` than this one.
    pub(super) fn is_behind(&self, key: Key, source: Source, older: usize) -> bool {
        let Some((keys, _)) = self.by_source.get(&source) else { return false };
        keys.contains(&key) && keys.range(..key).take(older).count() == older
    }

    pub(super) fn insert(&mut self, key: Key, source: Source, eviction: CancellationToken) {
        self.all.insert(key, (source, eviction));
        self.change(source, |keys| keys.insert(key));
    }

    pub(super) fn remove(&mut self, key: Key) -> Option<CancellationToken> {
        let (source, eviction) = self.all.remove(&key)?;
        self.change(source, |keys| keys.remove(&key));
        Some(eviction)
    }

    /// Notes that administration has called from `source`.
    pub(super) fn know(&mut self, source: Source) {
        if self.known.len() >= MOST_KNOWN_SOURCES {
            self.known.clear();
        }
        self.known.insert(source);
    }

    pub(super) fn knows(&self, source: Source) -> bool {
        self.known.contains(&source)
    }

    fn change(&mut self, source: Source, change: impl FnOnce(&mut BTreeSet<Key>) -> bool) {
        let rank = |keys: &BTreeSet<Key>, uncounted: isize| {
            Some((keys.len() as isize - uncounted, Reverse(*keys.first()?)))
        };
        let (mut keys, uncounted) = self.by_source.remove(&source).unwrap_or_default();
        rank(&keys, uncounted).map(|old| self.ranks.remove(&old));
        change(&mut keys);
        let uncounted = if self.known.contains(&source) { UNCOUNTED_STRANGERS } else { 0 };
        if let Some(new) = rank(&keys, uncounted) {
            self.ranks.insert(new);
            self.by_source.insert(source, (keys, uncounted));
        }
    }
}
