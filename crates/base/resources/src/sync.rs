//! The locks, atomics and thread-locals of the page cache and the memtables.
//!
//! With the feature `loom`, they are those of the model checker, which runs the code that uses them in
//! every order. They then work only inside a model, so the feature is for those tests alone. Counters
//! that only guide eviction keep the standard atomics, since no answer depends on them.

#[cfg(feature = "loom")]
pub use {
    self::modelled::{Mutex, RwLock},
    loom::sync::{MutexGuard, atomic::AtomicU64},
    loom::thread_local,
};
#[cfg(not(feature = "loom"))]
pub use {
    parking_lot::{Mutex, MutexGuard, RwLock},
    std::{sync::atomic::AtomicU64, thread_local},
};

/// Loom's locks with the interface of `parking_lot`.
#[cfg(feature = "loom")]
#[expect(missing_docs, reason = "they do what their namesakes in parking_lot do")]
mod modelled {
    use loom::sync::{MutexGuard, RwLockReadGuard, RwLockWriteGuard};

    pub struct Mutex<T>(loom::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub fn new(value: T) -> Self {
            Mutex(loom::sync::Mutex::new(value))
        }

        pub fn lock(&self) -> MutexGuard<'_, T> {
            self.0.lock().unwrap()
        }

        pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
            self.0.try_lock().ok()
        }
    }

    pub struct RwLock<T>(loom::sync::RwLock<T>);

    impl<T> RwLock<T> {
        pub fn new(value: T) -> Self {
            RwLock(loom::sync::RwLock::new(value))
        }

        pub fn read(&self) -> RwLockReadGuard<'_, T> {
            self.0.read().unwrap()
        }

        pub fn write(&self) -> RwLockWriteGuard<'_, T> {
            self.0.write().unwrap()
        }
    }
}
