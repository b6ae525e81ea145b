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
