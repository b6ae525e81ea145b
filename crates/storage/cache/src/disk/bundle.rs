//! Lets a tenant's tiny layers share files, so that its first read after a restart takes a few
//! transfers and not one for each flush. This is the part of the extent table that decides and counts.
//!
//! A *bundle* is a file that is written at its full size and then filled from the front. Each member
//! is a hard link to it whose name says where its bytes are. So the listing is still all that a
//! restart needs, members come and go singly, and the file system frees the bundle with the last.
//!
//! - A slot is used once, so no write touches what a reader may be reading.
//! - A bundle counts in full from its first member's reservation until its last is removed.
//! - No bundle is begun that would make the unused room in all of them pass an eighth of the disk.

use foldhash::HashMap;
use tidewell_types::TenantName;

use crate::extent::{ExtentFile, ExtentKey, NAME_BYTES, Slot, TINY_LAYER_BYTES, footprint, padded};

/// Reading this much takes about as long as three reads of one block.
const LARGEST_BYTES: u64 = 128 << 10;
/// A new bundle is this many times what its tenant has in tiny files, so few files waste little.
const GROWTH: u64 = 4;

struct Bundle {
    bytes: u64,
    members: Vec<ExtentKey>,
}

/// A tenant that has tiny files.
#[derive(Default)]
struct Owner {
    tiny_bytes: u64,
    /// What follows the slot that was last handed out.
    next: Option<Slot>,
}

pub struct Bundles {
    all: HashMap<u64, Bundle>,
    owners: HashMap<TenantName, Owner>,
    bundle_bytes: u64,
    member_bytes: u64,
    most_unused_bytes: u64,
    sector_bytes: u64,
    /// Where slots may begin. It passes `sector_bytes`, by which they are counted, after a change of disks.
    pub alignment_bytes: u64,
}

impl Bundles {
    pub fn new(budget_bytes: u64, sector_bytes: u64) -> Bundles {
        let (all, owners, bundle_bytes, member_bytes) = Default::default();
        let most_unused_bytes = budget_bytes / 8;
        Bundles {
            all,
            owners,
            bundle_bytes,
            member_bytes,
            most_unused_bytes,
            sector_bytes,
            alignment_bytes: sector_bytes,
        }
    }

    /// HashTable are as small as direct writes allow, since their padding is read with them.
    fn slot_bytes(&self, file: &ExtentFile) -> u64 {
        file.bytes.next_multiple_of(self.sector_bytes)
    }

    /// Where a new file would best go, if not by itself. A new bundle gets a `random` name.
    pub fn slot_for(&self, file: &ExtentFile, random: &mut fastrand::Rng) -> Option<Slot> {
        let slot_bytes = self.slot_bytes(file);
        let owner = self.owners.get(&file.tenant).filter(|_| is_tiny(file))?;
        let fits = |slot: &Slot| slot.offset + slot_bytes <= slot.bundle_bytes;
        let align = |slot: Slot| Slot {
            offset: slot.offset.next_multiple_of(self.alignment_bytes),
            ..slot
        };
        let next = owner.next.map(align);
        if let Some(next) = next.filter(|it| fits(it) && self.all.contains_key(&it.bundle)) {
            return Some(next);
        }
        let bundle_bytes =
            padded((GROWTH * owner.tiny_bytes).max(2 * slot_bytes)).min(LARGEST_BYTES);
        let unused_bytes = (self.bundle_bytes + bundle_bytes).saturating_sub(self.member_bytes);
        if unused_bytes > self.most_unused_bytes {
            return None;
        }
        let mut names = std::iter::repeat_with(|| random.u64(..));
        let bundle = names.find(|name| !self.all.contains_key(name))?;
        Some(Slot { bundle, bundle_bytes, offset: 0 })
    }

    /// Those that are in a bundle, or on their way in or out, oldest first.
    pub fn members(&self, bundle: u64) -> &[ExtentKey] {
        self.all.get(&bundle).map_or(&[], |bundle| &bundle.members)
    }

    /// The room that adding a file would take.
    pub fn cost(&self, file: &ExtentFile) -> u64 {
        match file.slot {
            None => footprint(file.bytes),
            Some(slot) if self.all.contains_key(&slot.bundle) => NAME_BYTES,
            Some(slot) => NAME_BYTES + slot.bundle_bytes,
        }
    }

    /// Counts a file that is about to be written, so that the next goes after it.
    pub fn add_new(&mut self, file: &ExtentFile) {
        self.add(file);
        let slot_bytes = self.slot_bytes(file);
        if let (Some(slot), Some(owner)) = (file.slot, self.owners.get_mut(&file.tenant)) {
            owner.next = Some(Slot { offset: slot.offset + slot_bytes, ..slot });
        }
    }

    /// Counts a file. What an earlier run left is never added to, since its end is not known.
    pub fn add(&mut self, file: &ExtentFile) {
        let slot_bytes = self.slot_bytes(file);
        if is_tiny(file) {
            self.owners.entry(file.tenant.clone()).or_default().tiny_bytes += slot_bytes;
        }
        let Some(Slot { bundle, bundle_bytes: bytes, .. }) = file.slot else { return };
        let bundle = self.all.entry(bundle).or_insert_with(|| {
            self.bundle_bytes += bytes;
            Bundle { bytes, members: Vec::new() }
        });
        bundle.members.push(file.key);
        self.member_bytes += slot_bytes;
    }

    /// Puts nothing more into the tenant's bundle, after a write has failed.
    pub fn close(&mut self, tenant: &TenantName) {
        self.owners.get_mut(tenant).map(|owner| owner.next.take());
    }

    /// Forgets a file, and says how much room that frees.
    pub fn remove(&mut self, file: &ExtentFile) -> u64 {
        let slot_bytes = self.slot_bytes(file);
        if let Some(owner) = self.owners.get_mut(&file.tenant).filter(|_| is_tiny(file)) {
            owner.tiny_bytes -= slot_bytes;
            if owner.tiny_bytes == 0 {
                self.owners.remove(&file.tenant);
            }
        }
        let Some(slot) = file.slot else { return footprint(file.bytes) };
        self.member_bytes -= slot_bytes;
        let Bundle { bytes, members } = self.all.get_mut(&slot.bundle).expect("it was added");
        members.retain(|&member| member != file.key);
        let freed_bytes = if members.is_empty() { *bytes } else { return NAME_BYTES };
        self.all.remove(&slot.bundle);
        self.bundle_bytes -= freed_bytes;
        NAME_BYTES + freed_bytes
    }
}

/// The table of a large layer can be as small, but is never the first extent.
fn is_tiny(file: &ExtentFile) -> bool {
    file.key.number == 0 && (1..=TINY_LAYER_BYTES).contains(&file.bytes)
}
