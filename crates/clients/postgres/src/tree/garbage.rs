//! Which stored blocks belong to no file any more, and which of them to drop next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewell_types::Change;

use super::Tree;
use crate::layout::{Ino, MetadataChange, pages_of};

/// A drop is costly for the server, so it is due only once there are 256 MiB of garbage. None is larger.
pub const DROP_BATCH_BLOCKS: u64 = 32_768;
/// Each file with garbage counts for this much more, since every mount has to read its record.
const BLOCKS_PER_FILE: u64 = 8;

/// The garbage as of the last cut.
pub struct Ledger {
    /// The weight of each inode's garbage, and their sum.
    weights: BTreeMap<Ino, u64>,
    total_blocks: u64,
    /// How much must still be dropped of what there was when the total last reached `batch_blocks`.
    due_blocks: u64,
    pub batch_blocks: u64,
    /// The inodes whose garbage stays until the next start.
    kept: BTreeSet<Ino>,
}

impl Ledger {
    pub fn new() -> Ledger {
        Ledger {
            weights: BTreeMap::new(),
            total_blocks: 0,
            due_blocks: 0,
            batch_blocks: DROP_BATCH_BLOCKS,
            kept: BTreeSet::new(),
        }
    }
}

/// The blocks of one drop. Each range is the end of its file's garbage.
pub struct Garbage(Vec<(Ino, Range<u64>)>);

impl Garbage {
    pub fn drops(&self) -> Vec<MetadataChange> {
        let ranges = self.0.iter().flat_map(|(ino, blocks)| pages_of(*ino, blocks.clone()));
        ranges.map(|pages| (*pages.start(), Change::Drop { last_page: *pages.end() })).collect()
    }

    /// Its weight.
    pub fn blocks(&self) -> u64 {
        self.0.iter().map(|(_, blocks)| blocks.end - blocks.start + BLOCKS_PER_FILE).sum()
    }

    pub fn only_file(&self) -> Option<Ino> {
        (self.0.len() == 1).then(|| self.0[0].0)
    }
}

impl Tree {
    pub(crate) fn is_drop_due(&self) -> bool {
        self.garbage.due_blocks > 0
    }

    pub(crate) fn garbage_blocks(&self) -> u64 {
        self.garbage.total_blocks
    }

    /// Chooses about `max_blocks` for a drop. If none was due, all the present garbage becomes due.
    pub(crate) fn choose_garbage(&mut self, max_blocks: u64) -> Garbage {
        if !self.is_drop_due() {
            self.garbage.due_blocks = self.garbage.total_blocks;
        }
        let (mut chosen, mut room) = (Vec::new(), max_blocks);
        for &ino in self.garbage.weights.keys() {
            let node = self.nodes.get_mut(&ino).expect("garbage has a node");
            let end = node.record.stored_blocks;
            let start = node.record.valid_blocks.max(end.saturating_sub(room));
            node.rewritten_blocks = 0;
            chosen.push((ino, start..end));
            room = room.saturating_sub(end - start + BLOCKS_PER_FILE);
            if room == 0 {
                break;
            }
        }
        Garbage(chosen)
    }

    /// Forgets garbage whose drop is durable, apart from the blocks that have been written since.
    pub(crate) fn note_dropped(&mut self, garbage: &Garbage) {
        self.garbage.due_blocks = self.garbage.due_blocks.saturating_sub(garbage.blocks());
        for (ino, blocks) in &garbage.0 {
            let node = self.nodes.get_mut(ino).expect("only a cut removes a stored inode");
            node.record.stored_blocks = blocks.start.max(node.rewritten_blocks);
            self.changed.insert(*ino);
        }
        garbage.0.iter().for_each(|&(ino, _)| self.weigh(ino));
    }

    /// Leaves a file's garbage out of all later drops.
    pub(crate) fn keep_garbage(&mut self, ino: Ino) {
        self.garbage.kept.insert(ino);
        self.weigh(ino);
    }

    pub(super) fn weigh(&mut self, ino: Ino) {
        let (record, ledger) = (&self.nodes[&ino].record, &mut self.garbage);
        let blocks = record.stored_blocks - record.valid_blocks;
        ledger.total_blocks -= ledger.weights.remove(&ino).unwrap_or(0);
        if blocks > 0 && !ledger.kept.contains(&ino) {
            ledger.weights.insert(ino, blocks + BLOCKS_PER_FILE);
            ledger.total_blocks += blocks + BLOCKS_PER_FILE;
        }
        if ledger.total_blocks >= ledger.batch_blocks || ledger.due_blocks > ledger.total_blocks {
            ledger.due_blocks = ledger.total_blocks;
        }
    }
}
