//! An emulator that is for one user serves no other.

use tidewell_emulator::{Config, Control, Emulator};
use tokio_util::sync::CancellationToken;

use crate::harness::{builder, put};

#[tokio::test]
async fn only_the_named_user_reaches_the_objects_or_the_control_api() {
    let own = rustix::process::geteuid().as_raw();
    for user in [own, own + 1] {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { only_user: Some(user), ..Config::new(dir.path()) };
        let emulator = Emulator::bind(config).await.unwrap();
        let (url, shutdown) = (emulator.url().to_owned(), CancellationToken::new());
        let serving = tokio::spawn(emulator.serve(shutdown.clone()));
        let store = builder(&url, "server-0").build().unwrap();
        assert_eq!(put(&store, "key", "bytes").await.is_ok(), user == own);
        assert_eq!(Control::new(&url).unwrap().stats().await.is_ok(), user == own);
        shutdown.cancel();
        serving.await.unwrap();
    }
}
