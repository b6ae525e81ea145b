//! A controller stops the lone one that it replaces, by a call or through the bucket.

use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tidewell_client::{Client, ClientOptions, WriterOptions};
use tidewell_emulator::{Hold, Method};
use tidewell_local::{Etcd, Node};
use tidewell_types::{ErrorCode, PageNo, SERVING_LEASE_WAIT};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::rig::{PATIENCE, Rig, TIDEWELL, eventually, outage, refusal};

/// How long a call that must not succeed is given.
const BRIEFLY: Duration = Duration::from_secs(2);

/// Starts a second controller with a server of its own, and points the rig's client at it.
async fn replace_controller(rig: &mut Rig, etcd: Option<&Etcd>) -> [Child; 2] {
    let mut command = Command::new(TIDEWELL);
    command.args(["controller", "--listen=127.0.0.1:0"]);
    match etcd {
        Some(etcd) => command.arg("--etcd").arg(etcd.urls()),
        None => command.arg("--dir").arg(rig.dir.path().join("new")),
    };
    command.args(["--cluster-id", &rig.cluster.id().to_string()]);
    command.env_clear().stdout(Stdio::piped()).stderr(Stdio::null());
    let mut controller = command.kill_on_drop(true).spawn().unwrap();
    let mut output = BufReader::new(controller.stdout.take().unwrap()).lines();
    let ready = output.next_line().await.unwrap().unwrap();
    let url = &ready[ready.find("http://").unwrap()..];
    rig.client = Client::new(url, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    let server = rig.add_server(1, rig, &["--controller", url]).await;
    [controller, server]
}

/// The successor cannot read the first controller's URL, and so cannot call it.
async fn keep_controllers_apart(rig: &Rig) {
    rig.store().hold(Hold::before(Method::Get, "revoked/").sent_by("server-1")).await.unwrap();
}

/// Also waits for the leases that it has renewed.
async fn wait_until_first_controller_has_stopped(rig: &Rig) {
    let route = rig.cluster.url_of(Node::Controller) + "/v1/tenants/shop/route";
    let has_stopped = async || {
        let answer = reqwest::get(&route).await.unwrap().text().await.unwrap();
        answer.contains("another controller has begun to lead")
    };
    let stop = eventually("the first controller has stopped", has_stopped);
    timeout(Duration::from_secs(30), stop).await.expect("a replaced controller leads");
    sleep(2 * SERVING_LEASE_WAIT).await;
}

/// What `tenant show` prints as JSON, through the first controller.
async fn show(rig: &Rig, name: &str) -> Option<Value> {
    let mut show = Command::new(TIDEWELL);
    show.args(["tenant", "show", name, "--json", "--timeout=2m", "--url", &rig.cluster.url()]);
    let output = show.env_clear().output().await.unwrap();
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

#[tokio::test]
async fn a_successor_stops_a_lone_controller_that_is_cut_off_from_the_bucket() {
    let mut rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old, store) = (shop.save(10).await, shop.owner().await, rig.store());
    let has_only_a_claim = async || store.list("revoked/").await.unwrap().len() == 1;
    eventually("the first controller has claimed the bucket", has_only_a_claim).await;
    store.set_faults_for("server-0", &outage()).await.unwrap();

    let _successors = replace_controller(&mut rig, None).await;
    let state = rig.client.tenant(shop.tenant.name()).state().await.unwrap();
    assert!(state.generation > old.route.generation);
    wait_until_first_controller_has_stopped(&rig).await;
    let appended = timeout(BRIEFLY, old.append(saved, &shop.compose(5))).await;
    assert!(!matches!(appended, Ok(Ok(_))), "a replaced owner takes WAL");
}

#[tokio::test]
async fn a_lone_controller_that_was_replaced_while_it_runs_keeps_no_replaced_owner_answering() {
    let mut rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let store = rig.store();
    let has_only_a_claim = async || store.list("revoked/").await.unwrap().len() == 1;
    eventually("the first controller has claimed the bucket", has_only_a_claim).await;
    // So the first controller goes on renewing the old owner until the takeover has left no trace.
    let checks =
        store.hold(Hold::before(Method::List, "revoked/").sent_by("server-0")).await.unwrap();
    keep_controllers_apart(&rig).await;

    let _successors = replace_controller(&mut rig, None).await;
    let replaced = rig.client.tenant(shop.tenant.name());
    assert!(replaced.state().await.unwrap().generation > old.route.generation);
    eventually("the revocation is withdrawn", has_only_a_claim).await;

    store.release(checks).await.unwrap();
    wait_until_first_controller_has_stopped(&rig).await;
    assert!(old.read(saved.lsn, &[PageNo(0)]).await.is_err(), "a replaced owner answers");
    assert_eq!(replaced.state().await.unwrap().durable_lsn, saved.lsn);
    rig.create("later", 1).await.save(10).await;
}

/// The first controller cannot learn of its successor, and goes on confirming its own routes.
async fn assert_replaced_owners_wal_is_hidden(is_cut_off: bool) {
    let mut rig = Rig::start(1).await;
    // The first head check ends an owner, so each way to see WAL gets a tenant of its own.
    let mut subjects = [
        rig.create("shop", 0).await,
        rig.create("inn", 0).await,
        rig.create("bar", 0).await,
        rig.create("pub", 0).await,
    ];
    let mut owners = Vec::new();
    for subject in &mut subjects {
        subject.save(10).await;
        owners.push(subject.owner().await);
    }
    let store = rig.store();
    let has_only_a_claim = async || store.list("revoked/").await.unwrap().len() == 1;
    eventually("the first controller has claimed the bucket", has_only_a_claim).await;
    if is_cut_off {
        store.set_faults_for("server-0", &outage()).await.unwrap();
    } else {
        store.hold(Hold::before(Method::List, "revoked/").sent_by("server-0")).await.unwrap();
    }
    keep_controllers_apart(&rig).await;

    let _successors = replace_controller(&mut rig, None).await;
    for (subject, old) in subjects.iter_mut().zip(&owners) {
        let state = rig.client.tenant(subject.tenant.name()).state().await.unwrap();
        assert!(state.generation > old.route.generation);
        subject.append_at(old, 5).await;
    }

    let client = rig.new_client().with_deadline(BRIEFLY);
    let [shop, inn, bar, _] = subjects.each_ref().map(|it| client.tenant(it.tenant.name()));
    assert_eq!(shop.route().await.unwrap(), owners[0].route);
    let (marks, read, explained, shown) = tokio::join!(
        shop.marks(),
        inn.read_page(subjects[1].tip.lsn, PageNo(0)),
        bar.explain(subjects[2].tip.lsn, PageNo(0)),
        show(&rig, "pub"),
    );
    let is_told = marks.is_ok_and(|it| it.ingested == subjects[0].tip);
    let is_printed = shown.is_some_and(|it| it["ingested_lsn"] == subjects[3].tip.lsn.0);
    assert_eq!(
        [is_told, read.is_ok(), explained.is_ok(), is_printed],
        [false; 4],
        "a replaced owner's WAL is shown"
    );
}

#[tokio::test]
async fn a_replaced_owners_wal_is_hidden_before_its_lone_controller_has_listed_the_claims() {
    assert_replaced_owners_wal_is_hidden(false).await;
}

#[tokio::test]
async fn a_replaced_owners_wal_is_hidden_while_its_lone_controller_is_cut_off_from_the_bucket() {
    assert_replaced_owners_wal_is_hidden(true).await;
}

#[tokio::test]
async fn controllers_on_etcd_that_have_replaced_a_lone_one_have_their_owners_check_their_heads() {
    let mut rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    let store = rig.store();
    let keys = async || store.list("revoked/").await.unwrap();
    eventually("the first controller has claimed the bucket", async || keys().await.len() == 1)
        .await;
    let (first_claim, etcd) = (keys().await, Etcd::launch(rig.dir.path(), 1).await.unwrap());

    let _successors = replace_controller(&mut rig, Some(&etcd)).await;
    let is_claimed = async || !keys().await.contains(&first_claim[0]);
    eventually("the leader has replaced that claim", is_claimed).await;
    let tenant = rig.client.tenant(shop.tenant.name());
    tenant.route().await.unwrap();
    assert!(tenant.last_route().unwrap().lone);
}

#[tokio::test]
async fn an_outage_under_a_lone_controller_hides_only_the_unchecked_wal_of_other_clients() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(10).await.lsn;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&shop.compose(5)).await.unwrap();
    let early = writer.wait_ingested(shop.tip.lsn).await.unwrap().lsn;
    let reader = rig.new_client().tenant(shop.tenant.name());
    reader.read_page(early, PageNo(0)).await.unwrap();

    rig.store().set_faults(&outage()).await.unwrap();
    writer.append_all(&shop.compose(5)).await.unwrap();
    let late = writer.wait_ingested(shop.tip.lsn).await.unwrap();
    shop.assert_exact_from(saved).await;
    assert_eq!(shop.tenant.marks().await.unwrap().ingested, shop.tip);
    reader.read_page(early, PageNo(0)).await.unwrap();
    reader.read_page(late, PageNo(0)).await.unwrap();
    assert_eq!(refusal(reader.with_deadline(BRIEFLY).marks().await), ErrorCode::Unavailable);

    let newcomer = rig.new_client().tenant(shop.tenant.name());
    newcomer.read_page(saved, PageNo(0)).await.unwrap();
    assert!(newcomer.mark_before(saved).await.unwrap().lsn < saved);
    let shown = show(&rig, "shop").await.unwrap();
    assert!(shown["durable_lsn"] == saved.0 && shown["undurable_bytes"] != 0, "{shown}");
}
