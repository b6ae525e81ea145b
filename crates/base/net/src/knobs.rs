//! Switches and histograms in a shared file, for timing variants within one run.
#![allow(unsafe_code, missing_docs)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
unsafe extern "C" { fn mmap(a: usize, l: usize, p: i32, f: i32, fd: i32, o: i64) -> *const AtomicU64; }
const WORDS: usize = 1 << 16;
static MAP: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| unsafe {
    let file = std::env::var("TIDEWELL_KNOBS").ok().map(|p| std::fs::File::options().read(true).write(true).open(p).unwrap());
    let (flags, fd) = file.as_ref().map_or((0x22, -1), |f| (1, f.as_raw_fd()));
    std::slice::from_raw_parts(mmap(0, WORDS * 8, 3, flags, fd, 0), WORDS)
});
pub fn knob(at: usize) -> u64 { MAP[at].load(Relaxed) }
/// Eight histograms of 128 buckets for each thread.
pub fn note(id: usize, us: f64) {
    thread_local!(static SLOT: usize = 1 + MAP[100].fetch_add(1, Relaxed) as usize % 63);
    let bucket = (((us as f32).max(1.0).log2() * 8.0) as usize).min(127);
    let word = &MAP[SLOT.with(|it| *it) * 1024 + id * 128 + bucket];
    word.store(word.load(Relaxed) + 1, Relaxed);
}
pub fn follow_congestion(stream: &crate::Stream, known: &mut u64) {
    if knob(5) != *known && let crate::Stream::Tcp(tcp) = stream {
        *known = knob(5);
        socket2::SockRef::from(tcp).set_tcp_congestion(if *known == 1 { b"reno" } else { b"bbr" }).unwrap();
    }
}
