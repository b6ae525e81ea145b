//! Lets a thread use cores that belong to others, without making those wait.
//!
//! Linux lets a waking thread preempt another only if it has not had more than its share. Otherwise it
//! waits for the next tick, which can be 4 ms away. So a borrower yields between pieces of its work.

use std::cell::Cell;

use rustix::thread::{CpuSet, sched_getcpu};

thread_local!(static BORROWED: Cell<Option<CpuSet>> = const { Cell::new(None) });

/// Notes that the calling thread comes last on these `cores`.
pub fn borrow_cores(cores: CpuSet) {
    BORROWED.set((cores.count() > 0).then_some(cores));
}

/// Lets any other thread have this core, if the calling thread has only borrowed it. It should hold no lock.
pub fn yield_borrowed_core() {
    if BORROWED.get().is_some_and(|cores| cores.is_set(sched_getcpu())) {
        std::thread::yield_now();
    }
}
