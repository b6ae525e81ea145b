//! A cluster has one bucket, and a bucket has one cluster.

use std::fs;
use std::path::Path;

use tidewell_local::{Cluster, LaunchError, Node, Options, Store};
use tokio::process::{Child, Command};

use crate::rig::{Rig, Subject, TIDEWELL, scratch};

const SPARE: Node = Node::Server(1);

/// A cluster whose controller is not told its bucket, with a tenant on server 0 and server 1 down.
async fn scene() -> (Rig, Subject) {
    let rig = Rig::start_with(2, hide_bucket_from_controller).await;
    rig.cluster.kill(SPARE).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    (rig, shop)
}

fn hide_bucket_from_controller(options: &mut Options) {
    options.controller.env.push(("TIDEWELL_STORE".into(), String::new()));
}

async fn copy_bucket(rig: &Rig, prefix: &str) -> String {
    for object in rig.store().list("").await.unwrap() {
        let body = rig.store().get(&object.key).await.unwrap().unwrap_or_default();
        rig.store().put(&format!("{prefix}/{}", object.key), body).await.unwrap();
    }
    format!("{}/{prefix}", rig.cluster.store_url())
}

/// Runs a command that reaches the rig's store, and returns its answer or its complaint.
pub async fn run_on_store(rig: &Rig, line: &str) -> Result<String, String> {
    let mut command = Command::new(TIDEWELL);
    command.args(line.split(' ')).env_clear().envs(rig.cluster.store_env("operator"));
    let output = command.env("TIDEWELL_STORE", rig.cluster.store_url()).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Demands that a server which has been started ends without becoming ready, and says why it did.
async fn last_words(cluster: &Cluster, node: Node) -> String {
    let ready = cluster.wait_ready(node).await;
    assert!(matches!(ready, Err(LaunchError::Ended { .. })), "it was admitted: {ready:?}");
    let log = fs::read_to_string(cluster.log_of(node)).unwrap();
    log.lines().last().unwrap().to_owned()
}

/// The same for a server from [`Rig::add_server`].
pub fn refusal_of_added(rig: &Rig, id: u32, mut server: Child) -> String {
    assert!(server.try_wait().unwrap().is_some(), "it was admitted");
    fs::read_to_string(rig.cluster.log_of(Node::Server(id)).with_extension("added")).unwrap()
}

/// Another cluster in `dir`, on a bucket in the rig's store.
fn neighbour(rig: &Rig, dir: &Path, url: &str) -> Options {
    let store = Store::Bucket { url: url.into(), env: rig.cluster.store_env("neighbour") };
    Options { store, ..Options::new(TIDEWELL, dir, 1) }
}

/// A cluster with new directories and this id, on a bucket in the rig's store.
async fn continue_elsewhere(rig: &Rig, url: &str, id: &str) -> Rig {
    Rig::start_with(1, |options| {
        options.store = neighbour(rig, &options.dir, url).store;
        options.cluster_id = Some(id.parse().unwrap());
    })
    .await
}

#[tokio::test]
async fn a_server_with_a_mistyped_prefix_or_a_copy_of_the_bucket_is_refused() {
    let (rig, mut shop) = scene().await;
    let copy = copy_bucket(&rig, "copy").await;
    shop.save(20).await;
    for (store, advice) in [("s3://tidewell/typo", "init"), (&copy, "init --adopt")] {
        rig.restart(Node::Controller).await;
        rig.cluster.start_on(SPARE, store).await.unwrap();
        let said = last_words(&rig.cluster, SPARE).await;
        assert!(said.ends_with(&format!("`tidewell {advice} --store {store}`")), "{said}");
    }
    assert!(rig.store().list("typo/label/").await.unwrap().is_empty());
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
    assert!(last_words(&rig.cluster, SPARE).await.contains("is a copy of s3://tidewell;"));
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_mistyped_server_is_refused_although_it_is_new_and_alone_and_the_records_are_lost() {
    let (rig, shop) = scene().await;
    for keeps_directory in [true, false] {
        rig.cluster.kill(Node::Server(0)).await;
        rig.wipe(Node::Controller).await;
        if !keeps_directory {
            rig.cluster.wipe(SPARE).await.unwrap();
        }
        rig.cluster.start_on(SPARE, "s3://tidewell/typo").await.unwrap();
        let said = last_words(&rig.cluster, SPARE).await;
        assert!(said.contains("no cluster has used s3://tidewell/typo"), "{said}");
        rig.restart(Node::Server(0)).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_second_cluster_is_refused_the_bucket_of_a_first_whether_that_runs_or_not() {
    let (rig, mut shop) = scene().await;
    let generation = shop.state().await.generation;
    let assert_refused = async || {
        let dir = scratch();
        let second = Cluster::launch(neighbour(&rig, dir.path(), &rig.cluster.store_url())).await;
        let why = second.err().expect("it was admitted").to_string();
        assert!(why.contains(&format!("belongs to the cluster {}", rig.cluster.id())), "{why}");
    };
    assert_refused().await;
    shop.save(20).await;
    assert_eq!(shop.state().await.generation, generation);
    rig.cluster.kill(Node::Server(0)).await;
    rig.cluster.kill(Node::Controller).await;
    assert_refused().await;
}

/// Only the id tells clusters apart, so their names and their controllers' URLs play no part.
#[tokio::test]
async fn a_new_cluster_is_refused_although_neither_has_a_name_and_its_directories_are_empty() {
    let (rig, shop) = scene().await;
    let dir = scratch();
    let mut options = neighbour(&rig, dir.path(), "s3://tidewell/other");
    hide_bucket_from_controller(&mut options);
    let second = Cluster::launch(options).await.unwrap();
    for keeps_directory in [true, false] {
        second.kill(Node::Server(0)).await;
        if !keeps_directory {
            second.wipe(Node::Server(0)).await.unwrap();
        }
        second.wipe(Node::Controller).await.unwrap();
        second.start(Node::Controller).await.unwrap();
        second.start_on(Node::Server(0), &rig.cluster.store_url()).await.unwrap();
        let said = last_words(&second, Node::Server(0)).await;
        assert!(said.contains(&format!("belongs to the cluster {}", rig.cluster.id())), "{said}");
    }
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_cluster_that_has_lost_all_but_its_bucket_gets_its_id_back_from_init() {
    let (rig, mut shop) = scene().await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.cluster.wipe(Node::Controller).await.unwrap();
    let id = run_on_store(&rig, "init").await.unwrap();
    assert_eq!(id, rig.cluster.id().to_string());
    let recovered = continue_elsewhere(&rig, &rig.cluster.store_url(), &id).await;
    shop.tenant = recovered.client.tenant(shop.tenant.name());
    shop.save(20).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_server_that_has_another_name_than_its_cluster_is_refused() {
    let rig = Rig::start(0).await;
    run_on_store(&rig, "init --cluster prod").await.unwrap();
    let said = refusal_of_added(&rig, 0, rig.add_server(0, &rig, &["--cluster=test"]).await);
    assert!(said.contains("the cluster named prod"), "{said}");
    assert!(rig.add_server(0, &rig, &["--cluster=prod"]).await.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn an_adopted_copy_is_a_cluster_of_its_own() {
    let (rig, mut shop) = scene().await;
    let copy = copy_bucket(&rig, "copy").await;
    let original = shop.tenant.clone();
    let copied = shop.tip;
    let later = shop.save(20).await;
    assert!(
        run_on_store(&rig, &format!("init --store {copy}")).await.unwrap_err().contains("--adopt")
    );
    let id = run_on_store(&rig, &format!("init --adopt --store {copy}")).await.unwrap();
    rig.cluster.start_on(SPARE, &copy).await.unwrap();
    assert!(
        last_words(&rig.cluster, SPARE).await.contains(&format!("belongs to the cluster {id}"))
    );

    let adopted = continue_elsewhere(&rig, &copy, &id).await;
    shop.tenant = adopted.client.tenant(original.name());
    shop.tip = copied;
    shop.save(20).await;
    shop.assert_exact().await;
    shop.tenant = original;
    shop.tip = later;
    shop.assert_exact().await;
}

/// Under the old id, the receipts of the later commits would make the tenant `corrupt`.
#[tokio::test]
async fn an_adoption_voids_the_records_and_receipts_of_the_former_cluster() {
    let store = Rig::start(0).await;
    let on = |url: &str, options: &mut Options| {
        options.store = neighbour(&store, &options.dir, url).store
    };
    let former = Rig::start_with(1, |options| on("s3://tidewell/live", options)).await;
    let mut shop = former.create("shop", 0).await;
    let copied = shop.save(20).await;
    let copy = copy_bucket(&store, "copy").await + "/live";
    shop.save(20).await;
    former.cluster.shut_down().await;

    let id = run_on_store(&store, &format!("init --adopt --store {copy}")).await.unwrap();
    let adopted = Rig::start_with(1, |options| {
        on(&copy, options);
        options.dir = former.dir.path().into();
        options.cluster_id = Some(id.parse().unwrap());
    });
    let adopted = adopted.await;
    shop.tenant = adopted.client.tenant(shop.tenant.name());
    shop.tip = copied;
    shop.save(20).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_bucket_that_has_lost_its_label_is_refused_until_it_is_given_a_new_one() {
    let (rig, mut shop) = scene().await;
    for label in rig.store().list("label/").await.unwrap() {
        rig.store().delete(&label.key).await.unwrap();
    }
    rig.cluster.start(SPARE).await.unwrap();
    assert!(last_words(&rig.cluster, SPARE).await.contains("tidewell init --upgrade"));
    shop.save(20).await;

    rig.cluster.kill(Node::Server(0)).await;
    rig.cluster.kill(Node::Controller).await;
    let upgrade =
        format!("init --upgrade --dir {}", rig.cluster.dir_of(Node::Controller).display());
    let id = run_on_store(&rig, &upgrade).await.unwrap();
    let relabelled = continue_elsewhere(&rig, &rig.cluster.store_url(), &id).await;
    shop.tenant = relabelled.client.tenant(shop.tenant.name());
    shop.assert_exact().await;
}
