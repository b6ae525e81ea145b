//! The handle of a buffer, and every access to the arena's memory.
//!
//! A buffer lies in a slab, or it is *loose* and lies on the heap. Either way its memory leads to its
//! arena and keeps it alive: a slab begins with a [`Header`], and a loose buffer ends with a reference.

#![expect(unsafe_code, reason = "this is an allocator")]

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::num::NonZeroU64;
use std::ops::Deref;
use std::ptr::with_exposed_provenance_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};

use super::Shared;
use super::size_class::{LINE_BYTES, SLACK_LIMIT_BYTES, SizeClass};
use super::slabs::Slot;
use crate::chunk_pool::{Chunk, SLAB_BYTES};
use crate::cpu_prefetch::{PrefetchBatch, prefetch_for_writing};

const CLASS_SHIFT: u32 = SLACK_LIMIT_BYTES.ilog2();
const LOOSE: u64 = 1 << (CLASS_SHIFT + u8::BITS);
const LINE_SHIFT: u32 = LOOSE.ilog2() + 1;

/// Bytes in an [`Arena`](super::Arena), which are freed when this is dropped, on any thread.
///
/// From its lowest bit on, the handle holds the unused capacity, the size class, whether the buffer is
/// loose, and the address. So none of these costs a load from the buffer's memory, which is usually cold.
pub struct Buffer(NonZeroU64);

/// The first line of a slab.
pub(super) struct Header {
    arena: Arc<Shared>,
    /// The slab's key in its class.
    key: u32,
    /// Whether the slab is being emptied.
    pub is_draining: AtomicBool,
}

/// Counts the draining slabs by their addresses. Headers are so aligned that they compete for a few
/// sets of the processor's caches, so a pass that looked at each buffer's would wait for memory every time.
pub(super) struct DrainingFilter([AtomicU16; 1 << 13]);

impl DrainingFilter {
    pub fn new() -> DrainingFilter {
        DrainingFilter([const { AtomicU16::new(0) }; _])
    }

    #[inline]
    fn count_at(&self, address: usize) -> &AtomicU16 {
        &self.0[address / SLAB_BYTES % self.0.len()]
    }
}

/// A chunk that begins with a [`Header`].
pub(super) struct SlabMemory(Chunk<SLAB_BYTES>);

impl Buffer {
    /// `head` and `parts` in `slot`, which must have been taken from the slabs of `class`.
    pub(super) fn in_slot(slot: Slot, class: SizeClass, head: &[u8], parts: &[&[u8]]) -> Buffer {
        // SAFETY: a slot is never copied, so nothing else has its memory.
        unsafe { Buffer::filled(slot.address(), class, 0, head, parts) }
    }

    /// The same on the heap.
    pub(super) fn loose(
        arena: Arc<Shared>,
        class: SizeClass,
        head: &[u8],
        parts: &[&[u8]],
    ) -> Buffer {
        // SAFETY: the layout is not empty, and has aligned room for the reference after the capacity.
        unsafe {
            let start = alloc(loose_layout(class));
            if start.is_null() {
                handle_alloc_error(loose_layout(class));
            }
            start.add(class.bytes()).cast::<Arc<Shared>>().write(arena);
            Buffer::filled(start.expose_provenance(), class, LOOSE, head, parts)
        }
    }

    /// # Safety
    /// The caller gives up the capacity of `class` at `address`, which is a multiple of a line.
    unsafe fn filled(
        address: usize,
        class: SizeClass,
        loose: u64,
        head: &[u8],
        parts: &[&[u8]],
    ) -> Buffer {
        let slack = class.bytes().checked_sub(total_bytes(parts).saturating_add(head.len()));
        let slack = slack.filter(|&slack| slack < SLACK_LIMIT_BYTES).expect("the class fits");
        let line = (address / LINE_BYTES) as u64;
        assert!(line.leading_zeros() >= LINE_SHIFT, "Linux gives out addresses of 48 bits");
        // The memory is usually cold, and a copy alone would wait for fewer lines at a time.
        (address..address + class.bytes() - slack)
            .step_by(LINE_BYTES)
            .for_each(prefetch_for_writing);
        // SAFETY: the bytes fit, as was just checked.
        unsafe { write(write(with_exposed_provenance_mut(address), &[head]), parts) };
        let bits = line << LINE_SHIFT | loose | u64::from(class.0) << CLASS_SHIFT | slack as u64;
        Buffer(NonZeroU64::new(bits).expect("no address is zero"))
    }

    /// Appends `parts` if they fit.
    #[inline]
    pub(super) fn try_extend(&mut self, parts: &[&[u8]]) -> bool {
        let bytes = total_bytes(parts);
        let fits = bytes <= self.slack();
        if fits {
            // SAFETY: the slack is this buffer's own. Only the handle's lowest field falls, so its
            // address is still there.
            unsafe {
                write(self.start().add(self.len()), parts);
                self.0 = NonZeroU64::new_unchecked(self.0.get() - bytes as u64);
            }
        }
        fits
    }

    /// Notes the memory that appending so many `bytes` will touch. If they do not fit, the buffer
    /// is about to be copied and freed.
    #[inline]
    pub fn note_append(&self, bytes: usize, batch: &mut PrefetchBatch) {
        if bytes <= self.slack() {
            batch.add_at(self.start().addr() + self.len(), bytes);
        } else {
            self.header().inspect(|&header| batch.add(header));
            batch.add(&**self);
        }
    }

    /// How long the buffer can become without moving.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.class().bytes()
    }

    #[inline]
    pub(super) fn class(&self) -> SizeClass {
        SizeClass((self.0.get() >> CLASS_SHIFT) as u8)
    }

    #[inline]
    fn slack(&self) -> usize {
        self.0.get() as usize % SLACK_LIMIT_BYTES
    }

    #[inline]
    fn start(&self) -> *mut u8 {
        with_exposed_provenance_mut((self.0.get() >> LINE_SHIFT) as usize * LINE_BYTES)
    }

    /// Whether it lies in a slab that is being emptied. Most answers do not touch the header.
    #[inline]
    pub(super) fn must_move(&self, draining: &DrainingFilter) -> bool {
        draining.count_at(self.start().addr()).load(Relaxed) > 0
            && self.header().is_some_and(|header| header.is_draining.load(Relaxed))
    }

    /// The header of the buffer's slab, unless the buffer is loose.
    #[inline]
    pub(super) fn header(&self) -> Option<&Header> {
        let header = self.start().map_addr(|address| address & !(SLAB_BYTES - 1));
        // SAFETY: a slab is aligned to its size, and is kept while any of its slots is taken.
        (self.0.get() & LOOSE == 0).then(|| unsafe { &*header.cast() })
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: all but the slack has been written, and belongs to this buffer alone.
        unsafe { std::slice::from_raw_parts(self.start(), self.capacity() - self.slack()) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let class = self.class();
        if let Some(header) = self.header() {
            let slot = Slot::new(self.start().addr(), header.key);
            // SAFETY: the header keeps the arena alive until the slot is back in its slab. Another
            // thread can put it there only once the cache is unlocked, which is the last access.
            // Before this thread does, it takes a reference of its own.
            let arena = unsafe { &*Arc::as_ptr(&header.arena) };
            match arena.cache(class, slot, &header.is_draining) {
                Ok(locked) => drop(locked),
                Err(slot) => Arc::clone(&header.arena).release(class, slot),
            }
        } else {
            // SAFETY: this undoes `Buffer::loose`.
            unsafe {
                self.start().add(class.bytes()).cast::<Arc<Shared>>().read().forget_loose(class);
                dealloc(self.start(), loose_layout(class));
            }
        }
    }
}

impl std::fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Buffer({} of {} bytes)", self.len(), self.capacity())
    }
}

impl SlabMemory {
    pub fn new(arena: &Arc<Shared>, key: u32) -> SlabMemory {
        const { assert!(size_of::<Header>() <= LINE_BYTES) };
        let memory = SlabMemory(arena.chunks.take_sized());
        let header = Header { arena: arena.clone(), key, is_draining: false.into() };
        // SAFETY: the chunk is aligned, and nothing else refers to it yet.
        unsafe { memory.header_ptr().write(header) };
        memory
    }

    /// The address of the first slot.
    pub fn slots_address(&self) -> usize {
        self.0.address() + LINE_BYTES
    }

    pub fn set_draining(&self, is_draining: bool) {
        let header = self.header();
        if header.is_draining.swap(is_draining, Relaxed) != is_draining {
            let change = if is_draining { 1 } else { 1_u16.wrapping_neg() };
            header.arena.draining.count_at(self.0.address()).fetch_add(change, Relaxed);
        }
    }

    fn header(&self) -> &Header {
        // SAFETY: `new` wrote it, and no slot overlaps it.
        unsafe { &*self.header_ptr() }
    }

    fn header_ptr(&self) -> *mut Header {
        with_exposed_provenance_mut(self.0.address())
    }
}

impl Drop for SlabMemory {
    fn drop(&mut self) {
        self.set_draining(false);
        // SAFETY: `new` wrote it. A slab is dropped only when it is empty, so no buffer refers to it.
        // The line is cleared because the chunk's next owner may read it, padding included.
        unsafe {
            self.header_ptr().drop_in_place();
            self.header_ptr().write_bytes(0, 1);
        }
    }
}

#[inline]
pub(super) fn total_bytes(parts: &[&[u8]]) -> usize {
    parts.iter().fold(0, |bytes, part| bytes.saturating_add(part.len()))
}

/// Copies `parts` to `to`, and returns their end.
///
/// # Safety
/// There must be room for them, to which nothing else refers.
#[inline]
unsafe fn write(mut to: *mut u8, parts: &[&[u8]]) -> *mut u8 {
    for part in parts {
        // SAFETY: the caller has promised that.
        unsafe {
            to.copy_from_nonoverlapping(part.as_ptr(), part.len());
            to = to.add(part.len());
        }
    }
    to
}

fn loose_layout(class: SizeClass) -> Layout {
    Layout::from_size_align(class.bytes() + size_of::<Arc<Shared>>(), LINE_BYTES)
        .expect("it is small")
}
