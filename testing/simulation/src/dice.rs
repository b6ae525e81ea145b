//! Every random choice of a run, the libraries' included.

use std::cell::{Cell, RefCell};
use std::ops::RangeBounds;

use fastrand::Rng;

thread_local! {
    static DICE: RefCell<Rng> = const { RefCell::new(Rng::with_seed(0)) };
    static ENTROPY: Cell<u64> = const { Cell::new(0) };
}

/// Must come before the thread's first hash map or runtime.
pub fn seed(seed: u64) {
    DICE.set(Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())));
    ENTROPY.set(number(..));
}

/// Takes the place of the C library's function, from which `std` keys its hash maps and Tokio
/// seeds `select!`. Neither has another way to be given a seed on stable Rust.
#[expect(unsafe_code, reason = "it replaces a C function")]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    let mut random = Rng::with_seed(ENTROPY.get());
    for offset in 0..length {
        // SAFETY: the caller gives room for `length` bytes.
        unsafe { buffer.add(offset).write(random.u8(..)) };
    }
    ENTROPY.set(random.get_seed());
    length as isize
}

pub fn number(range: impl RangeBounds<u64>) -> u64 {
    DICE.with_borrow_mut(|dice| dice.u64(range))
}

pub fn index(range: impl RangeBounds<usize>) -> usize {
    DICE.with_borrow_mut(|dice| dice.usize(range))
}

pub fn chance(of: f64) -> bool {
    of > 0.0 && DICE.with_borrow_mut(Rng::f64) < of
}

/// From 1 to `most`, with each power of two about as likely as the next.
pub fn scale(most: u64) -> u64 {
    let power = number(..=u64::from(most.ilog2()));
    number(1 << power..2 << power).min(most)
}

pub fn one_of<T: Clone>(choices: &[T]) -> T {
    choices[index(..choices.len())].clone()
}

pub fn any<I: IntoIterator<IntoIter: ExactSizeIterator>>(choices: I) -> Option<I::Item> {
    DICE.with_borrow_mut(|dice| dice.choice(choices))
}

pub fn fill(bytes: &mut [u8]) {
    DICE.with_borrow_mut(|dice| dice.fill(bytes));
}

/// Changes one byte, if there is one.
pub fn garble(bytes: &mut [u8]) {
    if let Some(byte) = any(bytes) {
        *byte ^= number(1..256) as u8;
    }
}
