//! The controller on its embedded database.

mod scripted;

use tempfile::TempDir;
use tidewell_controller::{Embedded, Storage, StorageError};

use self::scripted::rig::{Rig, TIMELESS};

struct Backend(TempDir);

impl Backend {
    async fn new() -> Backend {
        Backend(TempDir::new().unwrap())
    }

    fn open(&self) -> Box<dyn Storage> {
        Box::new(Embedded::open(self.0.path()).unwrap())
    }
}

#[tokio::test]
async fn a_second_controller_on_one_directory_is_refused() {
    let rig = Rig::new(TIMELESS).await;
    assert!(matches!(Embedded::open(rig.backend.0.path()), Err(StorageError::InUse(_))));
}
