//! What pages must hold, worked out from the words of `docs/protocol.md`.
//!
//! Log above the durable position can be lost and written differently, so what was ever sent to a
//! tenant is a tree of entries. A mark names one history in it: the path from the root to an entry.

use std::collections::{HashMap, HashSet};

use tidewell_types::{Change, Entry, Lsn, Mark, PAGE_BYTES, PageNo};

const ROOT: usize = 0;

/// Every history that was written for one tenant. Methods panic on a mark that it does not know.
#[derive(Clone, Debug)]
pub struct Model {
    nodes: Vec<Node>,
    by_mark: HashMap<Mark, usize>,
}

#[derive(Clone, Debug, Default)]
struct Node {
    mark: Mark,
    changes: Vec<(PageNo, Change)>,
    parent: usize,
    depth: usize,
    /// A further ancestor, chosen so that any is reached in a logarithmic number of steps.
    jump: usize,
}

impl Default for Model {
    fn default() -> Self {
        Model { nodes: vec![Node::default()], by_mark: HashMap::from([(Mark::default(), ROOT)]) }
    }
}

impl Model {
    /// The mark of the history `previous` followed by `entry`, which must be valid.
    pub fn mark_after(previous: Mark, entry: &Entry) -> Mark {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded).expect("only valid entries have a mark");
        Mark { lsn: entry.lsn, digest: previous.digest.then(&encoded) }
    }

    /// Adds the history `previous` followed by `entry`, and returns its mark.
    pub fn extend(&mut self, previous: Mark, entry: &Entry) -> Mark {
        let mark = Self::mark_after(previous, entry);
        let parent = self.by_mark[&previous];
        let near = &self.nodes[parent];
        let far = &self.nodes[near.jump];
        let even = near.depth - far.depth == far.depth - self.nodes[far.jump].depth;
        let (depth, jump) = (near.depth + 1, if even { far.jump } else { parent });
        self.by_mark.insert(mark, self.nodes.len());
        self.nodes.push(Node { mark, changes: entry.changes.clone(), parent, depth, jump });
        mark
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
        let mut node = &self.nodes[self.by_mark[&history]];
        while node.mark.lsn > lsn {
            let jump = &self.nodes[node.jump];
            node = if jump.mark.lsn > lsn { jump } else { &self.nodes[node.parent] };
        }
        node.mark
    }

    /// Whether `history` is `prefix`, or continues it.
    pub fn continues(&self, history: Mark, prefix: Mark) -> bool {
        self.cut(history, prefix.lsn) == prefix
    }

    /// A page as of `lsn` in a history.
    pub fn page(&self, history: Mark, page: PageNo, lsn: Lsn) -> Vec<u8> {
        let mut newest_first = Vec::new();
        let mut at = self.by_mark[&self.cut(history, lsn)];
        'entries: while at != ROOT {
            for (_, change) in self.nodes[at].changes.iter().rev().filter(|(to, _)| *to == page) {
                newest_first.push(change);
                if let Change::Image { .. } = change {
                    break 'entries;
                }
            }
            at = self.nodes[at].parent;
        }
        let mut bytes = vec![0; PAGE_BYTES];
        newest_first.into_iter().rev().for_each(|change| apply(change, &mut bytes));
        bytes
    }
}

fn apply(change: &Change, page: &mut Vec<u8>) {
    match change {
        Change::Image { data } => *page = data.to_vec(),
        Change::Patch { offset, data } => {
            let start = usize::from(*offset);
            page.splice(start..start + data.len(), data.iter().copied());
        }
        Change::Add { offset, value } => {
            let mut carry = 0;
            for (byte, term) in page[usize::from(*offset)..].iter_mut().zip(value.to_le_bytes()) {
                let sum = u16::from(*byte) + u16::from(term) + carry;
                (*byte, carry) = (sum as u8, sum >> 8);
            }
        }
        Change::Shift { offset, data } => {
            let start = usize::from(*offset);
            page.splice(start..start, data.iter().copied());
            page.truncate(PAGE_BYTES);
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
    fn a_long_history_is_cut_at_the_last_entry_at_or_below_a_position() {
        let mut model = Model::default();
        let add = [Change::Add { offset: 0, value: 1 }];
        let tip = (1..=500).fold(Mark::default(), |tip, n| model.extend(tip, &entry(n * 2, &add)));
        assert!((0..=1001).all(|lsn| model.cut(tip, Lsn(lsn)).lsn == Lsn(lsn / 2 * 2)));
    }
}
