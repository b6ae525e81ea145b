//! What [`tidewell_resources::sync`] has, and the other types that differ under the model checker.

#[cfg(not(feature = "loom"))]
pub use {arc_swap::ArcSwap, foldhash::fast::RandomState};
// Every run of a model must take the same steps, so hash tables must not be seeded at random.
#[cfg(feature = "loom")]
pub use {self::modelled::ArcSwap, foldhash::fast::FixedState as RandomState};

pub use tidewell_resources::sync::{AtomicU64, Mutex};

#[cfg(feature = "loom")]
mod modelled {
    use std::ops::Deref;
    use std::sync::Arc;

    use super::Mutex;

    /// Loom cannot see inside `arc_swap`, so here each operation is one step under a lock.
    pub struct ArcSwap<T>(Mutex<Arc<T>>);

    pub struct Guard<T>(Arc<T>);

    impl<T> Deref for Guard<T> {
        type Target = Arc<T>;

        fn deref(&self) -> &Arc<T> {
            &self.0
        }
    }

    impl<T> ArcSwap<T> {
        pub fn from_pointee(value: T) -> Self {
            ArcSwap(Mutex::new(Arc::new(value)))
        }

        pub fn load(&self) -> Guard<T> {
            Guard(self.load_full())
        }

        pub fn load_full(&self) -> Arc<T> {
            self.0.lock().clone()
        }

        pub fn store(&self, value: Arc<T>) {
            *self.0.lock() = value;
        }

        pub fn rcu(&self, update: impl FnOnce(&Arc<T>) -> T) {
            let mut value = self.0.lock();
            *value = Arc::new(update(&value));
        }
    }
}
