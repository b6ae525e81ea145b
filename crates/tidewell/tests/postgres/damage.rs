//! Damage in the bucket costs no commit, and stops nothing that can do without the damaged pages.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;

use crate::rig::{Postgres, Rig};
use crate::shell::Site;

/// Text that no compression hides.
fn noise(seed: u64, length: usize) -> String {
    let mut random = fastrand::Rng::with_seed(seed);
    String::from_iter((0..length).map(|_| random.alphanumeric()))
}

fn store(rig: &Rig) -> Control {
    Control::new(&rig.site.cluster.url_of(Node::Emulator)).unwrap()
}

/// Each layer that holds a part of the text, with its bytes and where that part is.
async fn layers_with(rig: &Rig, text: &str) -> Vec<(String, Bytes, usize)> {
    let mut found = Vec::new();
    for object in store(rig).list("objects/shop/").await.unwrap() {
        let Some(body) = store(rig).get(&object.key).await.unwrap() else { continue };
        let ascii = Vec::from_iter(body.iter().map(|byte| byte & 0x7f));
        let ascii = String::from_utf8(ascii).unwrap();
        let place = (0..4).find_map(|piece| ascii.find(&text[16 * piece..][..16]));
        found.extend(place.map(|at| (object.key, body, at)));
    }
    assert!(!found.is_empty(), "no layer has the text");
    found
}

async fn flip_bytes(rig: &Rig, layers: &[(String, Bytes, usize)], bits: u8) {
    for (key, body, at) in layers {
        let mut body = body.to_vec();
        body[*at] ^= bits;
        store(rig).put(key, body).await.unwrap();
    }
}

async fn restart_empty(rig: &Rig) {
    let (cluster, node) = (&rig.site.cluster, Node::Server(0));
    cluster.wipe(node).await.unwrap();
    cluster.start(node).await.unwrap();
    cluster.wait_ready(node).await.unwrap();
}

#[tokio::test]
async fn damaged_wal_fails_every_recovery_and_loses_nothing() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop -c checkpoint_timeout=1h").await;
    postgres.sql("CREATE TABLE orders (body text)\nCHECKPOINT").await;
    let inserts = (0..100).map(|n| format!("INSERT INTO orders VALUES ('{}')\n", noise(n, 1500)));
    postgres.sql(&String::from_iter(inserts)).await;
    postgres.kill().await;
    rig.shell().text("tenant branch shop trial").await;
    rig.site.cluster.kill(Node::Server(0)).await;
    let layers = layers_with(&rig, &noise(50, 64)).await;
    flip_bytes(&rig, &layers, 1).await;
    restart_empty(&rig).await;

    let fails = async |start| {
        let mut process = rig.shell().spawn(&format!("postgres {start}"));
        let ready = crate::shell::lines(process.stdout.take()).next_line().await.unwrap();
        assert_eq!(ready, None, "{start}");
        let output = process.wait_with_output().await.unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(log.contains("is damaged, so PostgreSQL cannot recover"), "{start}: {log}");
        assert_eq!(output.status.code(), Some(1));
    };
    tokio::join!(fails("shop --at now"), fails("trial"), fails("shop"));

    flip_bytes(&rig, &layers, 0).await;
    restart_empty(&rig).await;
    let has_all = async |tenant| {
        let postgres = rig.start(tenant).await;
        assert_eq!(postgres.sql("SELECT count(*) FROM orders").await, "100");
        postgres.stop().await;
    };
    tokio::join!(has_all("shop"), has_all("trial"));
}

#[tokio::test]
async fn once_recovery_is_over_damage_fails_only_the_reads_that_need_it() {
    let rig = Rig::new(Site::new(1).await);
    let (postgres, text) = (rig.start("shop").await, noise(1, 3 << 20));
    fs::write(postgres.data.join("pg_wal/old"), &text).unwrap();
    postgres.stop().await;
    rig.site.cluster.kill(Node::Server(0)).await;
    let damaged = 150 * 8192 + 100;
    flip_bytes(&rig, &layers_with(&rig, &text[damaged..]).await, 1).await;
    restart_empty(&rig).await;

    let postgres = rig.start("shop").await;
    let file = File::open(postgres.data.join("pg_wal/old")).unwrap();
    let mut unread = Vec::new();
    for (block, expected) in text.as_bytes().chunks(8192).enumerate() {
        let mut page = [0; 8192];
        match file.read_exact_at(&mut page, block as u64 * 8192) {
            Ok(()) => assert!(page == expected),
            Err(_) => unread.push(block),
        }
    }
    // One checksum covers a few pages.
    assert!(unread.contains(&150) && unread.len() <= 16, "{unread:?}");
    drop(file);
    postgres.sql("CREATE TABLE orders ()").await;
    postgres.stop().await;
}

/// A running primary with a file that is large enough to be dropped as soon as it is deleted.
async fn with_large_file(rig: &Rig, text: &str) -> (Postgres, PathBuf) {
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders (id serial); INSERT INTO orders DEFAULT VALUES").await;
    let path = postgres.data.join("pg_wal/large");
    let file = File::create(&path).unwrap();
    file.write_all_at(text.as_bytes(), 0).unwrap();
    file.write_all_at(b"end", 256 << 20).unwrap();
    file.sync_all().unwrap();
    (postgres, path)
}

#[tokio::test]
async fn commits_go_on_when_a_drop_needs_a_layer_that_is_lost() {
    let (rig, text) = (Rig::new(Site::new(1).await), noise(1, 3 << 20));
    let (postgres, path) = with_large_file(&rig, &text).await;
    rig.site.cluster.kill(Node::Server(0)).await;
    for (key, ..) in layers_with(&rig, &text[2 << 20..]).await {
        store(&rig).delete(&key).await.unwrap();
    }
    restart_empty(&rig).await;
    fs::remove_file(path).unwrap();
    postgres.logs("some deleted pages of shop stay stored").await;
    postgres.sql("INSERT INTO orders DEFAULT VALUES").await;
    postgres.kill().await;
}

#[tokio::test]
async fn commits_go_on_while_a_drop_hangs() {
    let rig = Rig::new(Site::new(1).await);
    let (postgres, path) = with_large_file(&rig, &noise(1, 3 << 20)).await;
    rig.site.cluster.kill(Node::Server(0)).await;
    let reads = store(&rig).hold(Hold::before(Method::Get, "objects/shop/")).await.unwrap();
    restart_empty(&rig).await;
    fs::remove_file(path).unwrap();
    postgres.logs("some deleted pages of shop stay stored").await;
    postgres.sql("INSERT INTO orders DEFAULT VALUES").await;
    store(&rig).release(reads).await.unwrap();
    postgres.stop().await;

    let postgres = rig.start("shop").await;
    assert_eq!(postgres.sql("TABLE orders").await, "1\n2");
    postgres.stop().await;
}
