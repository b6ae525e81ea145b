//! An operator's sweep repairs a lost name key.

use crate::checked::Checked;
use crate::server::{Server, Setup, simulate};

const KEY: &str = "indexes/a";

#[test]
fn a_sweep_writes_a_lost_name_key_again() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let checked = Checked::create(&server, "a").await;
        let key = server.bucket.object(KEY).unwrap();
        server.bucket.lose(KEY);
        checked.tenant.sweep().await.unwrap();
        assert_eq!(server.bucket.object(KEY), Some(key));
    });
}

#[test]
fn a_sweep_leaves_a_name_key_that_may_be_an_old_root() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let checked = Checked::create(&server, "a").await;
        server.bucket.plant(KEY, b"an old root".to_vec());
        checked.tenant.sweep().await.unwrap();
        assert_eq!(server.bucket.object(KEY).unwrap()[..], b"an old root"[..]);
    });
}
