//! The extension's thread, and the one way in which SQLite's callers wait for it.
//!
//! One thread serves the sockets of all databases. With more, a point query takes a third longer
//! (`journal/many-sqlite-databases.md`).
//!
//! Tokio keeps its state in thread-locals. The C library destroys those before it runs `atexit`
//! handlers and the destructors of globals and of thread keys, which is where many programs close
//! their databases. Such a caller gets a new thread to wait on.

use std::{panic, thread};

use tidewell_types::Error;
use tokio::runtime::{Builder, Handle};

pub struct Runtime(tokio::runtime::Runtime);

impl Runtime {
    pub fn start(on_thread_start: fn()) -> Result<Runtime, Error> {
        let runtime = with_thread_locals(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name("tidewell").on_thread_start(on_thread_start);
            builder.enable_all().build()
        });
        runtime.map(Runtime).map_err(|why| Error::unavailable(format!("no thread: {why}")))
    }

    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        with_thread_locals(|| self.0.block_on(future))
    }
}

fn with_thread_locals<T: Send>(call: impl FnOnce() -> T + Send) -> T {
    if !Handle::try_current().is_err_and(|why| why.is_thread_local_destroyed()) {
        return call();
    }
    thread::scope(|scope| scope.spawn(call).join()).unwrap_or_else(|why| panic::resume_unwind(why))
}
