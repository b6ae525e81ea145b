//! The locks and atomics on which answers depend.
//!
//! With the feature `loom`, they are those of the model checker, which runs the code that uses them in
//! every order. They then work only inside a model, so the feature is for those tests alone. Counters
//! that only guide eviction keep the standard atomics.

#[cfg(feature = "loom")]
pub use {
    self::modelled::Mutex,
    loom::sync::{MutexGuard, atomic::AtomicU64},
};
#[cfg(not(feature = "loom"))]
pub use {
    parking_lot::{Mutex, MutexGuard},
    std::sync::atomic::AtomicU64,
};

/// Loom's lock with the interface of `parking_lot`.
#[cfg(feature = "loom")]
mod modelled {
    use loom::sync::MutexGuard;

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

        pub fn is_locked(&self) -> bool {
            self.try_lock().is_none()
        }
    }
}
