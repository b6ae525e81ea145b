//! Every entry that was ever sent to one tenant, as a tree, with the pages that each leaves.
//!
//! It applies changes by the words of `docs/protocol.md`, and shares no redo with the server.

use std::collections::{BTreeSet, HashMap};

use tidewell_types::{Change, DatedEntry, LogEntry, Lsn, Mark, PAGE_BYTES, PageNo};

use crate::world;

/// An entry's place in the tree. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point(usize);

pub struct History {
    nodes: Vec<Node>,
    by_mark: HashMap<Mark, Point>,
}

/// What is known of an entry's time, in Unix milliseconds.
#[derive(Clone, Copy)]
pub enum EntryTime {
    /// Its writer gave it this time.
    Given(u64),
    /// It was first sent at this true time, and a server dates it.
    Sent(u64),
    /// It is no entry, but the mark at which a branch or a restore begins.
    Any,
}

#[derive(Clone)]
struct Node {
    mark: Mark,
    time: EntryTime,
    parent: Point,
    children: Vec<Point>,
    /// The pages that it changed, as it left them.
    pages: Vec<(PageNo, Vec<u8>)>,
}

impl Default for History {
    fn default() -> History {
        let root = Node {
            mark: Mark::default(),
            time: EntryTime::Given(0),
            parent: Point::default(),
            children: Vec::new(),
            pages: Vec::new(),
        };
        History { nodes: vec![root], by_mark: [Default::default()].into() }
    }
}

impl History {
    pub fn find(&self, mark: Mark) -> Option<Point> {
        self.by_mark.get(&mark).copied()
    }

    pub fn mark(&self, point: Point) -> Mark {
        self.nodes[point.0].mark
    }

    /// The entry is sent as these `parts`, commonly just itself.
    pub fn extend(&mut self, parent: Point, dated: &DatedEntry, parts: &[DatedEntry]) -> Point {
        let DatedEntry { entry, unix_ms } = dated;
        let digest = parts.iter().fold(self.mark(parent).digest, |digest, part| {
            let mut encoded = Vec::new();
            part.encode(&mut encoded).expect("the author's entries are valid");
            digest.then(&encoded)
        });
        let mark = Mark { lsn: entry.lsn, digest };
        if let Some(twin) = self.find(mark) {
            return twin;
        }
        let mut pages: Vec<(PageNo, Vec<u8>)> = Vec::new();
        for (page, change) in &entry.changes {
            if let Change::Drop { last_page } = change {
                let earlier = self.lineage(parent).flat_map(|point| &self.nodes[point.0].pages);
                let written = BTreeSet::from_iter(earlier.chain(&pages).map(|&(page, _)| page));
                let changed = BTreeSet::from_iter(pages.iter().map(|&(page, _)| page));
                pages.retain(|(changed, _)| !(page..=last_page).contains(&changed));
                // The drop of a page of zeros changes nothing.
                let has_contents = |it: &&PageNo| {
                    changed.contains(it) || self.page(parent, **it) != [0; PAGE_BYTES]
                };
                let dropped = written.range(page..=last_page).filter(has_contents);
                pages.extend(dropped.map(|&page| (page, vec![0; PAGE_BYTES])));
                continue;
            }
            let place =
                pages.iter().position(|(changed, _)| changed == page).unwrap_or_else(|| {
                    pages.push((*page, self.page(parent, *page).to_vec()));
                    pages.len() - 1
                });
            apply(change, &mut pages[place].1);
        }
        let time = unix_ms.map_or(EntryTime::Sent(world::unix_ms()), EntryTime::Given);
        self.push(Node { mark, time, parent, children: Vec::new(), pages })
    }

    /// A history of only the log that ends at `end`, and where that log ends in it.
    pub fn up_to(&self, end: Point) -> (History, Point) {
        let mut copy = History::default();
        let oldest_first = Vec::from_iter(self.lineage(end)).into_iter().rev().skip(1);
        let end = oldest_first.fold(Point::default(), |parent, point| {
            copy.push(Node { parent, children: Vec::new(), ..self.nodes[point.0].clone() })
        });
        (copy, end)
    }

    /// Gives the log that ends at `end` another mark, from which a new history goes on.
    pub fn fork(&mut self, end: Point, mark: Mark) -> Point {
        let (children, pages) = Default::default();
        let node = Node { mark, time: EntryTime::Any, parent: end, children, pages };
        self.find(mark).unwrap_or_else(|| self.push(node))
    }

    fn push(&mut self, node: Node) -> Point {
        let point = Point(self.nodes.len());
        self.nodes[node.parent.0].children.push(point);
        self.by_mark.insert(node.mark, point);
        self.nodes.push(node);
        point
    }

    pub fn time(&self, point: Point) -> EntryTime {
        self.nodes[point.0].time
    }

    pub fn page(&self, at: Point, page: PageNo) -> &[u8] {
        let mut changes = self.lineage(at).flat_map(|point| &self.nodes[point.0].pages);
        changes.find(|(changed, _)| *changed == page).map_or(&[0; PAGE_BYTES], |(_, bytes)| bytes)
    }

    /// The pages that the entries above `after` change, in the log that ends at `end`.
    pub fn changed_above(&self, end: Point, after: Lsn) -> impl Iterator<Item = PageNo> {
        let entries = self.lineage(end).take_while(move |&point| self.mark(point).lsn > after);
        entries.flat_map(|point| &self.nodes[point.0].pages).map(|&(page, _)| page)
    }

    /// The last entry at or below `lsn` in the log that ends at `end`.
    pub fn at(&self, end: Point, lsn: Lsn) -> Point {
        self.lineage(end).find(|&point| self.mark(point).lsn <= lsn).unwrap_or_default()
    }

    /// Whether the log that ends at `end` begins with the one that ends at `part`.
    pub fn contains(&self, end: Point, part: Point) -> bool {
        self.at(end, self.mark(part).lsn) == part
    }

    /// What `lsn` means in each log that contains `known` and reaches that far.
    pub fn meanings(&self, known: Point, lsn: Lsn) -> Vec<Point> {
        let (mut found, mut open) = (Vec::new(), vec![known]);
        while let Some(point) = open.pop() {
            match self.mark(point).lsn >= lsn {
                true => found.push(self.at(point, lsn)),
                false => open.extend(&self.nodes[point.0].children),
            }
        }
        found
    }

    /// The entries of the log that ends at `end`, newest first, and then the empty log.
    pub fn lineage(&self, end: Point) -> impl Iterator<Item = Point> {
        std::iter::successors(Some(end), |point| (point.0 > 0).then(|| self.nodes[point.0].parent))
    }
}

fn apply(change: &Change, page: &mut Vec<u8>) {
    let (offset, replaced, new) = match change {
        Change::Image { data } => (0, PAGE_BYTES, data.to_vec()),
        Change::Patch { offset, data } => (usize::from(*offset), data.len(), data.to_vec()),
        Change::Shift { offset, data } => (usize::from(*offset), 0, data.to_vec()),
        Change::Drop { .. } => unreachable!("a drop is no change of one page"),
        Change::Add { offset, value } => {
            let digits = page[usize::from(*offset)..][..8].iter().rev();
            let old = digits.fold(0, |number: u64, &byte| number << 8 | u64::from(byte));
            (usize::from(*offset), 8, old.wrapping_add(*value).to_le_bytes().to_vec())
        }
    };
    *page = [&page[..offset], &new, &page[offset + replaced..]].concat();
    page.truncate(PAGE_BYTES);
}
