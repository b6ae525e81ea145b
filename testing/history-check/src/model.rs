//! What pages must hold, worked out from the words of `docs/protocol.md`.
//!
//! Log above the durable position can be lost and written differently, so what was ever sent to a
//! tenant is a tree of entries. A mark names one history in it: the path from the root to an entry.

use std::collections::{HashMap, HashSet};

use tidewell_types::{Change, DatedEntry, Entry, LogEntry, Lsn, Mark, PAGE_BYTES, PageNo};

use crate::record::fingerprint;

const ROOT: usize = 0;

/// Every history that was written for one tenant. Methods panic on a mark that it does not know.
#[derive(Clone, Debug)]
pub struct Model {
    nodes: Vec<Node>,
    by_mark: HashMap<Mark, usize>,
    /// Each page's versions, in all histories, in the order that they were written.
    pages: HashMap<PageNo, Vec<Version>>,
}

/// One change of one page.
#[derive(Clone, Debug)]
struct Version {
    node: usize,
    change: Change,
    /// The version of the same page that it applies to, if any.
    earlier: Option<usize>,
}

/// What a page is at some position.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Print {
    pub fingerprint: u64,
    /// How many changes it has had since it was last written whole.
    pub chain: u32,
}

/// The [`Print`] of every version in a model, so that a read is judged with no redo.
pub(crate) struct Prints {
    pages: HashMap<PageNo, Vec<Print>>,
    unwritten: Print,
}

#[derive(Clone, Debug, Default)]
struct Node {
    mark: Mark,
    parent: usize,
    depth: usize,
    /// A further ancestor, chosen so that any is reached in a logarithmic number of steps.
    jump: usize,
}

impl Default for Model {
    fn default() -> Self {
        let by_mark = HashMap::from([(Mark::default(), ROOT)]);
        Model { nodes: vec![Node::default()], by_mark, pages: HashMap::new() }
    }
}

impl Model {
    /// The mark of the history `previous` followed by `entry`, which must be valid.
    pub fn mark_after(previous: Mark, entry: &impl LogEntry) -> Mark {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded).expect("only valid entries have a mark");
        Mark { lsn: entry.lsn(), digest: previous.digest.then(&encoded) }
    }

    /// Adds the history `previous` followed by `entry`, and returns its mark.
    pub fn extend(&mut self, previous: Mark, entry: &Entry) -> Mark {
        self.insert(previous, Self::mark_after(previous, entry), entry)
    }

    /// The same for an entry that may have a time.
    pub(crate) fn extend_dated(&mut self, previous: Mark, dated: &DatedEntry) -> Mark {
        self.insert(previous, Self::mark_after(previous, dated), &dated.entry)
    }

    fn insert(&mut self, previous: Mark, mark: Mark, entry: &Entry) -> Mark {
        let parent = self.by_mark[&previous];
        let near = &self.nodes[parent];
        let far = &self.nodes[near.jump];
        let even = near.depth - far.depth == far.depth - self.nodes[far.jump].depth;
        let (depth, jump) = (near.depth + 1, if even { far.jump } else { parent });
        let node = self.nodes.len();
        self.by_mark.insert(mark, node);
        self.nodes.push(Node { mark, parent, depth, jump });
        for (page, change) in entry.changes.iter().cloned() {
            let earlier = self.version(node, page);
            self.pages.entry(page).or_default().push(Version { node, change, earlier });
        }
        mark
    }

    /// Makes `start` a name for `history` up to its position, as a branch or a restore does.
    pub fn fork(&mut self, history: Mark, start: Mark) {
        self.by_mark.insert(start, self.by_mark[&self.cut(history, start.lsn)]);
    }

    /// Whether this history was written.
    pub fn knows(&self, mark: Mark) -> bool {
        self.by_mark.contains_key(&mark)
    }

    /// The histories that no entry continues.
    pub fn ends(&self) -> Vec<Mark> {
        let continued: HashSet<_> = self.nodes[1..].iter().map(|node| node.parent).collect();
        let ends = self.nodes.iter().enumerate().filter(|(at, _)| !continued.contains(at));
        ends.map(|(_, node)| node.mark).collect()
    }

    /// The part of a history that lies at or below `lsn`.
    pub fn cut(&self, history: Mark, lsn: Lsn) -> Mark {
        self.nodes[self.ancestor(self.by_mark[&history], lsn)].mark
    }

    /// Whether `history` is `prefix`, or continues it.
    pub fn continues(&self, history: Mark, prefix: Mark) -> bool {
        self.cut(history, prefix.lsn) == prefix
    }

    /// A page as of `lsn` in a history.
    pub fn page(&self, history: Mark, page: PageNo, lsn: Lsn) -> Vec<u8> {
        let mut newest_first = Vec::new();
        let mut next = self.version(self.ancestor(self.by_mark[&history], lsn), page);
        while let Some(Version { change, earlier, .. }) = next.map(|at| &self.pages[&page][at]) {
            newest_first.push(change);
            next = earlier.filter(|_| !matches!(change, Change::Image { .. }));
        }
        let mut bytes = vec![0; PAGE_BYTES];
        newest_first.into_iter().rev().for_each(|change| apply(change, &mut bytes));
        bytes
    }

    /// Applies each change once.
    pub(crate) fn prints(&self) -> Prints {
        let pages = self.pages.iter().map(|(page, versions)| (*page, prints_of(versions)));
        let unwritten = Print { fingerprint: fingerprint(&[0; PAGE_BYTES]), chain: 0 };
        Prints { pages: pages.collect(), unwritten }
    }

    /// The print of [`Model::page`].
    pub(crate) fn print(&self, prints: &Prints, history: Mark, page: PageNo, lsn: Lsn) -> Print {
        let version = self.version(self.ancestor(self.by_mark[&history], lsn), page);
        version.map_or(prints.unwritten, |at| prints.pages[&page][at])
    }

    fn ancestor(&self, mut at: usize, lsn: Lsn) -> usize {
        while self.nodes[at].mark.lsn > lsn {
            let Node { jump, parent, .. } = self.nodes[at];
            at = if self.nodes[jump].mark.lsn > lsn { jump } else { parent };
        }
        at
    }

    /// The last version of a page on the path to `node`. Those of other branches are passed over.
    fn version(&self, node: usize, page: PageNo) -> Option<usize> {
        let versions = self.pages.get(&page)?;
        let older = &versions[..versions.partition_point(|it| it.node <= node)];
        older.iter().rposition(|it| self.ancestor(node, self.nodes[it.node].mark.lsn) == it.node)
    }
}

/// Keeps a version's bytes only for as long as a later one still builds on them.
fn prints_of(versions: &[Version]) -> Vec<Print> {
    let mut last_use = vec![None; versions.len()];
    for (at, version) in versions.iter().enumerate() {
        version.earlier.into_iter().for_each(|earlier| last_use[earlier] = Some(at));
    }
    let (mut kept, mut prints) = (HashMap::<_, Vec<u8>>::new(), Vec::<Print>::new());
    for (at, Version { change, earlier, .. }) in versions.iter().enumerate() {
        let mut bytes = match *earlier {
            Some(earlier) if last_use[earlier] == Some(at) => kept.remove(&earlier),
            Some(earlier) => kept.get(&earlier).cloned(),
            None => None,
        }
        .unwrap_or_else(|| vec![0; PAGE_BYTES]);
        apply(change, &mut bytes);
        let chain = match change {
            Change::Image { .. } => 0,
            _ => earlier.map_or(0, |earlier| prints[earlier].chain) + 1,
        };
        prints.push(Print { fingerprint: fingerprint(&bytes), chain });
        if last_use[at].is_some() {
            kept.insert(at, bytes);
        }
    }
    prints
}

fn apply(change: &Change, page: &mut Vec<u8>) {
    match change {
        Change::Image { data } => *page = data.to_vec(),
        Change::Drop { .. } => unreachable!("the author drops no pages"),
        Change::Patch { offset, data } => {
            page[usize::from(*offset)..][..data.len()].copy_from_slice(data);
        }
        Change::Add { offset, value } => {
            let mut carry = 0;
            for (byte, term) in page[usize::from(*offset)..].iter_mut().zip(value.to_le_bytes()) {
                let sum = u16::from(*byte) + u16::from(term) + carry;
                (*byte, carry) = (sum as u8, sum >> 8);
            }
        }
        Change::Shift { offset, data } => {
            let (before, after) = page.split_at(usize::from(*offset));
            *page = [before, data, &after[..after.len() - data.len()]].concat();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(lsn: u64, changes: &[Change]) -> Entry {
        Entry { lsn: Lsn(lsn), changes: changes.iter().map(|it| (PageNo(7), it.clone())).collect() }
    }

    #[test]
    fn each_history_has_the_pages_of_its_own_entries() {
        let mut model = Model::default();
        let hello = Change::Patch { offset: 0, data: "hello".into() };
        let quote = Change::Shift { offset: 0, data: "> ".into() };
        let carry = Change::Add { offset: 0, value: 0x0198 };
        let trunk = model.extend(Mark::default(), &entry(10, &[hello]));
        let left = model.extend(trunk, &entry(20, std::slice::from_ref(&quote)));
        let right = model.extend(trunk, &entry(20, &[carry, quote]));

        let start = |history, lsn| model.page(history, PageNo(7), Lsn(lsn))[..7].to_vec();
        assert_eq!(trunk.digest.to_string(), "5e860b3989cdfc32");
        assert_eq!(start(left, 9), [0; 7]);
        assert_eq!(start(left, 19), b"hello\0\0");
        assert_eq!(start(left, 20), b"> hello");
        assert_eq!(start(right, 20), b"> \0gllo");
        assert!(model.continues(right, trunk) && !model.continues(right, left));
    }

    #[test]
    fn pages_and_prints_are_those_of_a_plain_replay_in_every_branch() {
        let (mut rng, mut author) = (fastrand::Rng::with_seed(1), crate::Author::new(1, 3));
        let (mut model, mut logs) = (Model::default(), vec![(Mark::default(), Vec::new())]);
        for _ in 0..200 {
            let (mark, mut log) = logs[rng.usize(logs.len().saturating_sub(4)..logs.len())].clone();
            log.extend(author.entries(mark.lsn, 1));
            logs.push((model.extend(mark, &log[log.len() - 1]), log));
        }
        let prints = model.prints();
        for ((history, log), page) in logs.iter().zip(author.pages().into_iter().cycle()) {
            let (lsn, mut bytes) = (Lsn(rng.u64(..=history.lsn.0)), vec![0; PAGE_BYTES]);
            let changes = log.iter().filter(|it| it.lsn <= lsn).flat_map(|it| &it.changes);
            changes.filter(|(to, _)| *to == page).for_each(|(_, it)| apply(it, &mut bytes));
            assert!(model.page(*history, page, lsn) == bytes);
            assert_eq!(model.print(&prints, *history, page, lsn).fingerprint, fingerprint(&bytes));
        }
    }

    #[test]
    fn a_long_history_is_cut_at_the_last_entry_at_or_below_a_position() {
        let mut model = Model::default();
        let add = [Change::Add { offset: 0, value: 1 }];
        let tip = (1..=500).fold(Mark::default(), |tip, n| model.extend(tip, &entry(n * 2, &add)));
        assert!((0..=1001).all(|lsn| model.cut(tip, Lsn(lsn)).lsn == Lsn(lsn / 2 * 2)));
    }
}
