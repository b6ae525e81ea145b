//! Asks the processor for memory before it is needed.
//!
//! In a virtual machine, a line that is in no cache takes 300 to 600 ns if it is waited for alone, and a
//! tenth of that among others. A hint changes no result.

const LINE_BYTES: usize = 64;

/// Begins to bring all of `value` into the processor's cache.
#[inline]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    prefetch_memory_at(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// The same for memory that may have been freed since.
#[inline]
pub fn prefetch_memory_at(address: usize, bytes: usize) {
    let mut line = address & !(LINE_BYTES - 1);
    while line < address + bytes {
        fetch(line);
        line += LINE_BYTES;
    }
}

/// Begins to take the line at `address` from the other cores. A line that was only fetched would cost a
/// second exchange with them when it is written.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "no intrinsic always gives this"))]
pub fn prefetch_for_writing(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction accesses nothing and never faults. A processor that lacks it ignores it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    fetch(address);
}

/// Hints that are given together.
///
/// A hint ends only when its address has been translated, which is most of the wait. An atomic operation
/// waits for every earlier hint, and the processor runs only a few hundred instructions ahead of one. So
/// hints overlap only if nothing lies between them, and code that works out addresses notes them here.
pub struct PrefetchBatch {
    /// Addresses and lengths.
    ranges: [(usize, usize); 64],
    count: usize,
}

impl Default for PrefetchBatch {
    fn default() -> PrefetchBatch {
        PrefetchBatch { ranges: [(0, 0); _], count: 0 }
    }
}

impl PrefetchBatch {
    /// Notes all of `value`.
    #[inline]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_at(std::ptr::from_ref(value).addr(), size_of_val(value));
    }

    /// Notes memory that may be freed at any time.
    #[inline]
    pub fn add_at(&mut self, address: usize, bytes: usize) {
        if self.count == self.ranges.len() {
            self.issue();
        }
        self.ranges[self.count] = (address, bytes);
        self.count += usize::from(bytes > 0);
    }

    /// Gives the hints that have been noted, beginning with the first line of each.
    pub fn issue(&mut self) {
        self.issue_by(fetch);
    }

    /// The same for memory that is about to be [written](prefetch_for_writing).
    pub fn issue_for_writing(&mut self) {
        self.issue_by(prefetch_for_writing);
    }

    #[inline]
    fn issue_by(&mut self, hint: impl Fn(usize)) {
        let ranges = &self.ranges[..std::mem::take(&mut self.count)];
        ranges.iter().for_each(|&(address, _)| hint(address));
        for &(address, bytes) in ranges {
            let second_line = (address | (LINE_BYTES - 1)) + 1;
            (second_line..address + bytes).step_by(LINE_BYTES).for_each(&hint);
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[expect(unsafe_code, reason = "the standard library has no stable safe form of this")]
fn fetch(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction, which accesses nothing and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) };
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch(_address: usize) {}
