//! The names and the inodes, all of which are in memory, and their changes to the inode table.
//!
//! An unlinked inode stays usable while the kernel refers to it. Its record stays until its pages
//! have been dropped, so a crash leaks nothing. Local inodes have no record.

mod garbage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use rustix::io::Errno;
use tidewell_types::{Lsn, Malformed};

use self::garbage::Ledger;
pub use self::garbage::{DROP_BATCH_BLOCKS, Garbage};
use crate::error::errno;
use crate::files::Fragment;
use crate::layout::{
    Header, INODE_LIMIT, Ino, Label, MAX_SLOTS, MetadataChange, NO_PARENT, Primary, ROOT, Record,
    free_slot, is_valid_name,
};
use crate::read_ahead::ReadAhead;
use crate::role::Role;
use crate::scratch::{LocalFile, Scratch};

pub struct Node {
    pub record: Record,
    pub role: Role,
    /// `None` if the inode is local.
    slot: Option<u64>,
    /// A local file's content.
    pub local: Option<Arc<LocalFile>>,
    entries: BTreeMap<Vec<u8>, Ino>,
    /// The same inodes by number, which is a position in a listing that no change can shift.
    listing: BTreeSet<Ino>,
    /// How many of its lookups the kernel has not forgotten.
    references: u64,
    /// The entry that has its last write.
    pub written_lsn: Lsn,
    /// No block from this one on has been written since its garbage was last chosen for a drop.
    pub rewritten_blocks: u64,
    pub fragment: Option<Fragment>,
    /// Whether a fragment has been abandoned.
    pub has_lost_write: bool,
    pub read_ahead: ReadAhead,
}

impl Node {
    fn new(record: Record, role: Role, slot: Option<u64>) -> Node {
        Node {
            record,
            role,
            slot,
            local: None,
            entries: BTreeMap::new(),
            listing: BTreeSet::new(),
            references: 0,
            written_lsn: Lsn(0),
            rewritten_blocks: 0,
            fragment: None,
            has_lost_write: false,
            read_ahead: ReadAhead::default(),
        }
    }

    pub fn is_linked(&self) -> bool {
        self.record.parent != NO_PARENT || self.record.ino == ROOT
    }

    /// Its length as its users see it.
    pub fn size(&self) -> u64 {
        match &self.local {
            Some(file) => file.size(),
            None => self.record.size.max(self.fragment.as_ref().map_or(0, Fragment::end)),
        }
    }

    fn is_dead(&self) -> bool {
        !self.is_linked() && self.references == 0
    }
}

/// All the inodes of a file system.
pub struct Tree {
    header: Header,
    nodes: HashMap<Ino, Node>,
    next_local_ino: Ino,
    free_slots: BTreeSet<u64>,
    /// The stored inodes that have changed since the last cut.
    changed: BTreeSet<Ino>,
    is_header_changed: bool,
    /// What the next cut must store as the header's primary.
    new_primary: Option<Primary>,
    pub(crate) garbage: Ledger,
    scratch: Scratch,
}

impl Tree {
    /// Builds the tree from the records in the inode table, each with its slot.
    pub fn load(header: Header, records: Vec<(u64, Record)>) -> Result<Tree, Malformed> {
        let mut tree = Tree {
            nodes: HashMap::default(),
            next_local_ino: INODE_LIMIT,
            free_slots: BTreeSet::new(),
            changed: BTreeSet::new(),
            is_header_changed: false,
            new_primary: None,
            garbage: Ledger::new(),
            scratch: Scratch::default(),
            header,
        };
        // The free slots at the end of the table are simply counted anew.
        tree.header.slots = 0;
        let mut children = HashMap::<Ino, Vec<Ino>>::default();
        for (slot, record) in records {
            tree.free_slots.extend(tree.header.slots..slot);
            tree.header.slots = slot + 1;
            let ino = record.ino;
            children.entry(record.parent).or_default().push(ino);
            let node = Node::new(record, Role::Root, Some(slot));
            if ino >= tree.header.next_ino || tree.nodes.insert(ino, node).is_some() {
                return Err(Malformed("an inode's number is used twice"));
            }
        }
        let unlinked = children.remove(&NO_PARENT).unwrap_or_default();
        if !unlinked.contains(&ROOT) || !tree.nodes[&ROOT].record.is_directory {
            return Err(Malformed("it has no root directory"));
        }
        let mut directories = vec![ROOT];
        while let Some(parent) = directories.pop() {
            for ino in children.remove(&parent).unwrap_or_default() {
                let Record { name, is_directory, .. } = tree.nodes[&ino].record.clone();
                if tree.find(parent, &name) != Err(Errno::NOENT) {
                    return Err(Malformed("a directory has a name twice"));
                }
                tree.link(ino, parent, &name);
                directories.extend(is_directory.then_some(ino));
            }
        }
        if !children.is_empty() {
            return Err(Malformed("an inode is in no directory below the root"));
        }
        unlinked.into_iter().for_each(|ino| tree.forget(ino, 0));
        Vec::from_iter(tree.nodes.keys().copied()).into_iter().for_each(|ino| tree.weigh(ino));
        // No drop would ever free the slot of an unlinked inode that has no pages.
        let is_spent = |node: &Node| node.is_dead() && node.record.stored_blocks == 0;
        tree.changed.retain(|ino| is_spent(&tree.nodes[ino]));
        Ok(tree)
    }

    pub(crate) fn label(&self) -> Option<&Label> {
        self.header.label.as_ref()
    }

    pub(crate) fn set_label(&mut self, label: Label) {
        (self.header.label, self.is_header_changed) = (Some(label), true);
    }

    pub(crate) fn set_primary(&mut self, primary: Primary) {
        self.new_primary = Some(primary);
    }

    pub(crate) fn node(&self, ino: Ino) -> Result<&Node, Errno> {
        self.nodes.get(&ino).ok_or(Errno::STALE)
    }

    /// For a change that leaves the record as it is.
    pub(crate) fn node_mut(&mut self, ino: Ino) -> Result<&mut Node, Errno> {
        self.nodes.get_mut(&ino).ok_or(Errno::STALE)
    }

    /// For a change that the next cut must store.
    pub(crate) fn edit(&mut self, ino: Ino) -> Result<&mut Record, Errno> {
        let node = self.nodes.get_mut(&ino).ok_or(Errno::STALE)?;
        self.changed.extend(node.slot.map(|_| ino));
        Ok(&mut node.record)
    }

    fn directory(&self, ino: Ino) -> Result<&Node, Errno> {
        match self.node(ino)? {
            node if !node.record.is_directory => Err(Errno::NOTDIR),
            node if !node.is_linked() => Err(Errno::NOENT),
            node => Ok(node),
        }
    }

    pub(crate) fn find(&self, parent: Ino, name: &[u8]) -> Result<Ino, Errno> {
        self.directory(parent)?.entries.get(name).copied().ok_or(Errno::NOENT)
    }

    /// A directory's entries whose inode numbers are at least `from`, in that order.
    pub(crate) fn list(&self, ino: Ino, from: Ino) -> Result<impl Iterator<Item = &Node>, Errno> {
        Ok(self.directory(ino)?.listing.range(from..).map(|ino| &self.nodes[ino]))
    }

    /// Keeps an inode usable until it is [forgotten](Tree::forget), even if it is unlinked.
    pub(crate) fn hold(&mut self, ino: Ino) -> Result<&Node, Errno> {
        let node = self.node_mut(ino)?;
        node.references += 1;
        Ok(node)
    }

    pub(crate) fn forget(&mut self, ino: Ino, references: u64) {
        let Some(node) = self.nodes.get_mut(&ino) else { return };
        node.references = node.references.saturating_sub(references);
        if node.is_dead() && node.slot.is_none() {
            self.nodes.remove(&ino);
        } else if node.is_dead() {
            (node.record.size, node.record.valid_blocks) = (0, 0);
            self.changed.insert(ino);
        }
    }

    /// Forgets what the users of a mount have left behind: their references and their fragments.
    pub(crate) fn forget_all(&mut self) {
        let mut held = Vec::new();
        for (&ino, node) in &mut self.nodes {
            (node.fragment, node.has_lost_write) = (None, false);
            held.extend((node.references > 0).then_some(ino));
        }
        held.into_iter().for_each(|ino| self.forget(ino, u64::MAX));
    }

    pub(crate) fn create(
        &mut self,
        parent: Ino,
        name: &[u8],
        is_directory: bool,
        mode: u16,
    ) -> Result<Ino, Errno> {
        let role = self.role_for(parent, name, is_directory)?;
        if self.find(parent, name).is_ok() {
            return Err(Errno::EXIST);
        }
        let is_local_file = role == Role::Local && !is_directory;
        let local = is_local_file.then(|| self.scratch.create()).transpose().map_err(errno)?;
        let (ino, slot) = if role == Role::Local {
            self.next_local_ino += 1;
            (self.next_local_ino, None)
        } else {
            self.allocate().map(|(ino, slot)| (ino, Some(slot)))?
        };
        let node = Node::new(Record { ino, mode, is_directory, ..Record::default() }, role, slot);
        self.nodes.insert(ino, Node { local: local.map(Arc::new), ..node });
        self.link(ino, parent, name);
        Ok(ino)
    }

    fn allocate(&mut self) -> Result<(Ino, u64), Errno> {
        let Header { next_ino: ino, slots, .. } = self.header;
        if ino == INODE_LIMIT || slots == MAX_SLOTS && self.free_slots.is_empty() {
            return Err(Errno::NOSPC);
        }
        let slot = self.free_slots.pop_first().unwrap_or(slots);
        (self.header.next_ino, self.header.slots) = (ino + 1, slots.max(slot + 1));
        self.is_header_changed = true;
        Ok((ino, slot))
    }

    fn role_for(&self, parent: Ino, name: &[u8], is_directory: bool) -> Result<Role, Errno> {
        let role = self.directory(parent)?.role.of_entry(name, is_directory);
        if is_valid_name(name) { Ok(role) } else { Err(Errno::NAMETOOLONG) }
    }

    pub(crate) fn remove(&mut self, parent: Ino, name: &[u8]) -> Result<(), Errno> {
        let ino = self.find(parent, name)?;
        if !self.node(ino)?.entries.is_empty() {
            return Err(Errno::NOTEMPTY);
        }
        self.unlink(ino);
        self.forget(ino, 0);
        Ok(())
    }

    /// A move into or out of the tenant is `EXDEV`, as is one that changes a directory's role.
    pub(crate) fn rename(&mut self, from: (Ino, &[u8]), to: (Ino, &[u8])) -> Result<(), Errno> {
        let ino = self.find(from.0, from.1)?;
        let node = self.node(ino)?;
        let is_directory = node.record.is_directory;
        let role = self.role_for(to.0, to.1, is_directory)?;
        if (role == Role::Local) != node.slot.is_none() || is_directory && role != node.role {
            return Err(Errno::XDEV);
        }
        let parent_of = |ino: &Ino| self.nodes.get(ino).map(|node| node.record.parent);
        if std::iter::successors(Some(to.0), parent_of).any(|ancestor| ancestor == ino) {
            return Err(Errno::INVAL);
        }
        match self.find(to.0, to.1) {
            Ok(target) if target == ino => return Ok(()),
            Ok(target) if self.node(target)?.record.is_directory != is_directory => {
                return Err(if is_directory { Errno::NOTDIR } else { Errno::ISDIR });
            }
            Ok(_) => self.remove(to.0, to.1)?,
            Err(_) => {}
        }
        self.unlink(ino);
        self.link(ino, to.0, to.1);
        Ok(())
    }

    fn link(&mut self, ino: Ino, parent: Ino, name: &[u8]) {
        let [Some(node), Some(directory)] = self.nodes.get_disjoint_mut([&ino, &parent]) else {
            unreachable!("the caller has found both inodes")
        };
        directory.entries.insert(name.to_vec(), ino);
        directory.listing.insert(ino);
        node.role = directory.role.of_entry(name, node.record.is_directory);
        (node.record.parent, node.record.name) = (parent, name.to_vec());
        self.changed.extend(node.slot.map(|_| ino));
    }

    fn unlink(&mut self, ino: Ino) {
        let parent = self.nodes[&ino].record.parent;
        let [Some(node), Some(directory)] = self.nodes.get_disjoint_mut([&ino, &parent]) else {
            unreachable!("a linked inode has its directory")
        };
        directory.entries.remove(&std::mem::take(&mut node.record.name));
        directory.listing.remove(&ino);
        node.record.parent = NO_PARENT;
        self.changed.extend(node.slot.map(|_| ino));
    }

    pub(crate) fn has_changes(&self) -> bool {
        self.is_header_changed || self.new_primary.is_some() || !self.changed.is_empty()
    }

    /// The changes since the last cut.
    pub(crate) fn cut(&mut self) -> Vec<MetadataChange> {
        let mut changes = Vec::from_iter(self.new_primary.take().map(Primary::change));
        for ino in std::mem::take(&mut self.changed) {
            self.weigh(ino);
            let node = &self.nodes[&ino];
            let slot = node.slot.expect("only stored inodes count as changed");
            if node.is_dead() && node.record.stored_blocks == 0 {
                changes.push(free_slot(slot));
                self.free_slots.insert(slot);
                self.nodes.remove(&ino);
            } else {
                changes.push(node.record.change(slot));
            }
        }
        changes.extend(std::mem::take(&mut self.is_header_changed).then(|| self.header.change()));
        changes
    }
}
