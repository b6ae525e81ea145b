//! The directory outlives the process.

use std::process::Stdio;

use bytes::Bytes;
use futures::future::join_all;
use tidewell_emulator::{Config, Control, Emulator, Hold, Method, StartError};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::harness::{Running, builder, files, get, put};

/// When this is set, the test below is the emulator process that its parent kills.
const CHILD_DIR: &str = "TIDEWELL_TEST_EMULATOR_DIR";

async fn spawn_emulator(dir: &std::path::Path) -> (Child, String) {
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["confirmed_writes_survive_a_kill_whole", "--nocapture"])
        .env(CHILD_DIR, dir)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    loop {
        if let Some((_, url)) = lines.next_line().await.unwrap().unwrap().split_once("ready ") {
            return (child, url.to_owned());
        }
    }
}

fn version(number: usize) -> Bytes {
    format!("{number:010}").repeat(30_000).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmed_writes_survive_a_kill_whole() {
    if let Some(dir) = std::env::var_os(CHILD_DIR) {
        let emulator = Emulator::bind(Config::new(dir)).await.unwrap();
        println!("ready {}", emulator.url());
        return emulator.serve(CancellationToken::new()).await;
    }
    let dir = tempfile::tempdir().unwrap();
    let (mut child, url) = spawn_emulator(dir.path()).await;
    let (store, control) =
        (&builder(&url, "server-0").build().unwrap(), Control::new(&url).unwrap());
    let hold = control.hold(Hold::before(Method::Put, "unfinished")).await.unwrap();
    let progress = &Semaphore::new(0);
    let keys = Vec::from_iter((0..8).map(|writer| format!("key/{writer}")));
    let writers = join_all(keys.iter().map(async |key| {
        put(store, key, version(0)).await.unwrap();
        let mut confirmed = 0;
        while put(store, key, version(confirmed + 1)).await.is_ok() {
            confirmed += 1;
            progress.add_permits(usize::from(confirmed == 20));
        }
        confirmed
    }));
    let kill = async {
        control.wait_until_held(hold, 1).await.unwrap();
        progress.acquire_many(8).await.unwrap().forget();
        child.kill().await.unwrap();
    };
    let (confirmed, unfinished, ()) = tokio::join!(writers, put(store, "unfinished", "x"), kill);
    assert!(unfinished.is_err());

    let Running { store, control, dir, .. } = &Running::start_in(dir).await;
    for (key, confirmed) in keys.iter().zip(confirmed) {
        let body = get(store, key).await.unwrap();
        assert!(body == version(confirmed) || body == version(confirmed + 1), "{key}");
    }
    let stats = control.stats().await.unwrap();
    assert_eq!((stats.objects, stats.bytes, files(dir.path()).len()), (8, 8 * 300_000, 8));
}

#[tokio::test]
async fn keys_etags_and_deletions_survive_a_restart() {
    let emulator = Running::start().await;
    for key in ["a", "a/b", "deleted", &"long".repeat(256)] {
        put(&emulator.store, key, key.to_owned()).await.unwrap();
    }
    emulator.control.delete("deleted").await.unwrap();
    let before = emulator.control.list("").await.unwrap();
    let emulator = Running::start_in(emulator.stop().await).await;
    assert_eq!((before.len(), emulator.control.list("").await.unwrap()), (3, before));
}

#[tokio::test]
async fn a_directory_in_use_or_with_a_torn_file_is_refused() {
    let emulator = Running::start().await;
    put(&emulator.store, "key", "body").await.unwrap();
    let second = Emulator::bind(Config::new(emulator.dir.path())).await;
    assert!(matches!(second, Err(StartError::DirectoryInUse(_))));

    let dir = emulator.stop().await;
    let file = &files(dir.path())[0];
    std::fs::write(file, &std::fs::read(file).unwrap()[1..]).unwrap();
    let refusal = Emulator::bind(Config::new(dir.path())).await.err().unwrap();
    assert!(refusal.to_string().contains(file.to_str().unwrap()), "{refusal}");
}
