//! A cluster has one bucket, and a bucket has one cluster.

use std::fs;
use std::sync::Arc;

use tidewell_index::{Label, S3Bucket, StoreOptions, revise_label};
use tidewell_local::{Cluster, LaunchError, Node, Options, Store};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, Subject, TIDEWELL, await_note, eventually, scratch};

const SPARE: Node = Node::Server(1);

/// A cluster whose controller is not told its bucket, with a tenant on server 0 and server 1 down.
async fn scene() -> (Rig, Subject) {
    let unnamed = |options: &mut Options| {
        options.controller.env.push(("TIDEWELL_STORE".into(), String::new()));
    };
    let rig = Rig::start_with(2, unnamed).await;
    await_note(&rig.cluster, SPARE, &rig.cluster.store_url()).await;
    rig.cluster.kill(SPARE).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    (rig, shop)
}

async fn copy_bucket(rig: &Rig, prefix: &str) -> String {
    for object in rig.store().list("").await.unwrap() {
        let body = rig.store().get(&object.key).await.unwrap().unwrap_or_default();
        rig.store().put(&format!("{prefix}/{}", object.key), body).await.unwrap();
    }
    format!("{}/{prefix}", rig.cluster.store_url())
}

/// Demands that a server which has been started ends without becoming ready, and says why it did.
async fn last_words(rig: &Rig, node: Node) -> String {
    let ready = rig.cluster.wait_ready(node).await;
    assert!(matches!(ready, Err(LaunchError::Ended { .. })), "it was admitted: {ready:?}");
    let log = fs::read_to_string(rig.cluster.log_of(node)).unwrap();
    log.lines().last().unwrap().to_owned()
}

/// Another cluster in `dir`, on a bucket in the rig's store.
fn neighbour(rig: &Rig, dir: &std::path::Path, url: &str) -> Options {
    let mut options = Options::new(TIDEWELL, dir, 1);
    options.store = Store::Bucket { url: url.into(), env: rig.cluster.store_env("neighbour") };
    options
}

#[tokio::test]
async fn a_server_with_a_mistyped_prefix_or_a_copy_of_the_bucket_is_refused() {
    let (rig, mut shop) = scene().await;
    let copy = copy_bucket(&rig, "copy").await;
    shop.save(20).await;
    for store in ["s3://tidewell/typo", &copy] {
        rig.restart(Node::Controller).await;
        rig.cluster.start_on(SPARE, store).await.unwrap();
        let said = last_words(&rig, SPARE).await;
        assert!(said.contains(store) && said.ends_with("which is s3://tidewell"), "{said}");
    }
    assert!(rig.store().get("typo/cluster").await.unwrap().is_none());
    rig.restart(SPARE).await;
    rig.migrate(&shop, 1, false).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn after_lost_records_a_copy_of_the_bucket_is_refused_even_if_it_comes_first() {
    let (rig, mut shop) = scene().await;
    let copy = copy_bucket(&rig, "copy").await;
    shop.save(20).await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.wipe(Node::Controller).await;
    rig.cluster.start_on(SPARE, &copy).await.unwrap();
    assert!(last_words(&rig, SPARE).await.contains("is a copy of s3://tidewell;"));
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_second_cluster_is_refused_the_bucket_of_a_first() {
    let (rig, mut shop) = scene().await;
    let (dir, generation) = (scratch(), shop.state().await.generation);
    let second = Cluster::launch(neighbour(&rig, dir.path(), &rig.cluster.store_url())).await;
    let why = second.err().expect("it was admitted").to_string();
    assert!(why.contains("belongs to the cluster whose controller is"), "{why}");
    shop.save(20).await;
    assert_eq!(shop.state().await.generation, generation);
}

#[tokio::test]
async fn a_cluster_that_has_lost_all_but_its_bucket_is_known_by_its_name_if_it_has_one() {
    let rig = Rig::start(0).await;
    for (store, first, second, is_admitted) in [
        ("s3://tidewell/a", None, None, true),
        ("s3://tidewell/b", Some("prod"), Some("prod"), true),
        ("s3://tidewell/c", Some("prod"), Some("test"), false),
        ("s3://tidewell/d", Some("prod"), None, false),
    ] {
        let launch = async |name: Option<&str>| {
            let dir = scratch();
            let mut options = neighbour(&rig, dir.path(), store);
            options.servers[0].args.extend(name.map(|name| format!("--cluster={name}")));
            Ok::<_, LaunchError>((Cluster::launch(options).await?, dir))
        };
        // It keeps its ports, so that nothing else comes to listen on them.
        let (gone, _dir) = launch(first).await.unwrap();
        gone.shut_down().await;
        assert_eq!(launch(second).await.is_ok(), is_admitted, "{first:?} and then {second:?}");
    }
}

#[tokio::test]
async fn a_bucket_without_a_label_is_given_one_whether_or_not_the_records_knew_it() {
    let (rig, shop) = scene().await;
    for loses_records in [false, true] {
        rig.cluster.kill(Node::Server(0)).await;
        assert!(rig.store().delete("cluster").await.unwrap());
        if loses_records {
            rig.wipe(Node::Controller).await;
        }
        rig.restart(Node::Server(0)).await;
        let is_labelled = async || rig.store().get("cluster").await.unwrap().is_some();
        eventually("the bucket was labelled", is_labelled).await;
        timeout(PATIENCE, shop.assert_exact()).await.unwrap();
    }
}

#[tokio::test]
async fn a_server_that_was_cut_off_while_its_bucket_got_a_new_label_is_admitted_again() {
    let (rig, shop) = scene().await;
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    assert!(rig.store().delete("cluster").await.unwrap());
    rig.wipe(Node::Controller).await;
    rig.restart(SPARE).await;
    rig.cluster.resume(Node::Server(0)).unwrap();
    let are_both_listed = async || rig.client.servers().await.unwrap().len() == 2;
    eventually("the server was admitted", are_both_listed).await;
    shop.assert_exact().await;
}

async fn start_a_mistyped_server_after_lost_records(keeps_directory: bool) {
    let (rig, shop) = scene().await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.wipe(Node::Controller).await;
    if !keeps_directory {
        rig.cluster.wipe(SPARE).await.unwrap();
    }
    rig.cluster.start_on(SPARE, "s3://tidewell/typo").await.unwrap();
    assert!(last_words(&rig, SPARE).await.contains("that this server had, at s3://tidewell;"));
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn after_lost_records_a_mistyped_server_is_refused_even_if_no_other_runs() {
    start_a_mistyped_server_after_lost_records(true).await;
}

/// Given up: the leader and the server see exactly what they see in a new cluster.
#[tokio::test]
#[should_panic(expected = "it was admitted")]
async fn a_mistyped_server_is_refused_although_it_is_new_and_alone_and_the_records_are_lost() {
    start_a_mistyped_server_after_lost_records(false).await;
}

#[tokio::test]
async fn a_second_cluster_is_refused_although_neither_has_a_name_and_their_urls_are_equal() {
    start_a_second_cluster_with_equal_urls(true).await;
}

/// Given up: the second cluster is in every visible way the first one after a total loss.
#[tokio::test]
#[should_panic(expected = "it was admitted")]
async fn a_new_cluster_is_refused_although_neither_has_a_name_and_their_urls_are_equal() {
    start_a_second_cluster_with_equal_urls(false).await;
}

async fn start_a_second_cluster_with_equal_urls(keeps_directory: bool) {
    let (rig, _shop) = scene().await;
    let (dir, url) = (scratch(), rig.cluster.store_url());
    let mut options = neighbour(&rig, dir.path(), "s3://tidewell/other");
    options.controller.env.push(("TIDEWELL_STORE".into(), String::new()));
    let second = Cluster::launch(options).await.unwrap();
    await_note(&second, Node::Server(0), "s3://tidewell/other").await;
    second.kill(Node::Server(0)).await;
    if !keeps_directory {
        second.wipe(Node::Server(0)).await.unwrap();
    }
    second.wipe(Node::Controller).await.unwrap();
    second.start(Node::Controller).await.unwrap();

    // One machine cannot give two controllers one URL, so the label is made to say that it had.
    let bucket = S3Bucket::open(&url, rig.cluster.store_env("test"), 1).unwrap();
    let store = tidewell_index::Store::new(Arc::new(bucket), StoreOptions::new(1));
    let controllers = || vec![second.url()];
    revise_label(&store, |label| Label { controllers: controllers(), ..label.unwrap() }).await;
    second.start_on(Node::Server(0), &url).await.unwrap();
    assert!(second.wait_ready(Node::Server(0)).await.is_err(), "it was admitted");
}
