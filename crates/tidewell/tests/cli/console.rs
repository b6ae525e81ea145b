//! The console, in a real browser, on a real cluster.

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_auth::Scope;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::{Cluster, Etcd, Node, Options};
use tidewell_protocol::http::CreateTenant;

use crate::browser::{Browser, ENTER};
use crate::shell::{Shell, Site, eventually, http, small_cluster};

async fn post(site: &Site, path: &str, body: Value) {
    let url = format!("{}/v1/tenants/{path}", site.cluster.url());
    http().post(url).json(&body).send().await.unwrap().error_for_status().unwrap();
}

/// Fills `pages` with bytes that do not compress, in one entry that is not flushed.
async fn write(site: &Site, [prev_lsn, lsn]: [u64; 2], pages: impl Iterator<Item = u64>) {
    let mut random = fastrand::Rng::with_seed(lsn);
    let image = |page| {
        let data: Vec<u8> = (0..8192).map(|_| random.u8(..)).collect();
        json!({"page": page, "kind": "image", "data": BASE64_STANDARD.encode(data)})
    };
    let entry = json!({"lsn": lsn, "changes": pages.map(image).collect::<Vec<_>>()});
    post(site, "shop/log", json!({"prev_lsn": prev_lsn, "entries": [entry]})).await;
}

#[tokio::test]
async fn a_layer_is_coloured_by_where_it_is_all_through_its_life() {
    // Otherwise the server's timer could flush the log before the test has seen it in memory.
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 1);
    options.servers[0].args.push("--max-undurable-seconds=1000000000".into());
    let cluster = Cluster::launch(options).await.unwrap();
    let site = Site { shell: Shell::at(&cluster.url()), cluster, dir };
    let (shell, store) = (&site.shell, Control::new(&site.cluster.url_of(Node::Emulator)).unwrap());
    let browser = Browser::open(&site.cluster.url()).await;
    browser.sees("#tenants", "tidewell tenant create").await;
    shell.text("tenant create shop").await;
    browser.sees("#map", "Nothing has been written").await;

    write(&site, [0, 10], 0..4).await;
    browser.sees(".layer.open", "not yet durable").await;
    browser.sees("#tenant .ingested", "10").await;
    assert_eq!(browser.evaluate("document.querySelector('.durable dd').innerText").await, "0");

    let uploads = store.hold(Hold::before(Method::Put, "index/")).await.unwrap();
    let _flushing = shell.spawn("tenant flush shop");
    browser.sees(".layer.unsaved", "delta").await;
    store.release(uploads).await.unwrap();
    browser.sees(".layer.local:not(.unsaved)", "delta").await;
    browser.sees("#tenant .durable", "10").await;

    shell.text("tenant evict shop").await;
    browser.sees(".layer.remote", "delta").await;
    let downloads = store.hold(Hold::before(Method::Get, "index/")).await.unwrap();
    let _reading = shell.spawn("get shop 1 --timeout 10m");
    browser.sees(".layer.fetching", "delta").await;
    store.release(downloads).await.unwrap();
    browser.sees(".layer.local", "delta").await;
    browser.sees("#slow-reads", "ms for the store").await;
    browser.click("#slow-reads summary").await;
    browser.sees("#slow-reads li", "1 page from 1 at 10").await;

    // A layer of its own, since one inside an index is deleted only minutes after it is dropped.
    shell.text("tenant compact shop").await;
    write(&site, [10, 20], 0..4).await;
    let deletions = store.hold(Hold::before(Method::Delete, "objects/")).await.unwrap();
    shell.text("tenant horizon shop 20").await;
    let _compacting = shell.spawn("tenant compact shop");
    browser.sees(".layer.deleting", "").await;
    browser.sees(".layer.image", "image").await;
    browser.sees("#tenant .horizon", "20").await;
    browser.photograph("layers").await;
    store.release(deletions).await.unwrap();
    browser.sees("#legend", "being deleted 0 B").await;

    shell.text("tenant delete shop").await;
    browser.sees("#tenant", "there is no tenant shop").await;
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn pages_go_across_and_the_log_goes_up_even_at_the_ends_of_64_bits() {
    let site = Site::new(1).await;
    site.shell.text("tenant create shop").await;
    post(&site, "shop/settings", json!({"layer_bytes": 100_000})).await;
    let far = u64::MAX - 100;
    write(&site, [0, 10], (0..40).chain(far..far + 40)).await;
    site.shell.text("tenant compact shop").await;
    write(&site, [10, u64::MAX - 1], 0..1).await;
    site.shell.text("tenant flush shop").await;

    let browser = Browser::open(&format!("{}/#shop", site.cluster.url())).await;
    browser.sees("#tenant .durable", "18,446,744,073,709,551,614").await;
    let layers = site.shell.json("tenant layers shop").await;
    let boxes = "[...document.querySelectorAll('.layer')].map(it => it.getBoundingClientRect())";
    let boxes = browser.evaluate(boxes).await;
    let (layers, boxes) = (layers.as_array().unwrap(), boxes.as_array().unwrap());
    assert!(layers.len() > 5 && layers.len() == boxes.len(), "{layers:?}");
    let side = |at: usize, name: &str| boxes[at][name].as_f64().unwrap();
    for (at, layer) in layers.iter().enumerate().skip(1) {
        let is_beside = layer["first_page"] != 0;
        let (from, to) = if is_beside { ("left", "right") } else { ("bottom", "top") };
        assert!((side(at, from) - side(at - 1, to)).abs() < 4.0, "{at}: {boxes:?}");
        assert!(side(at, "width") >= 30.0 && side(at, "height") >= 15.0, "{at}: {boxes:?}");
    }
    browser.photograph("far").await;
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn a_long_list_is_scrolled_and_searched_without_ever_being_fetched_whole() {
    let site = Site::new(2).await;
    let client = Client::new(&site.cluster.url(), ClientOptions::default()).unwrap();
    let create = async |number| {
        let name = format!("db-{number:03}").parse().unwrap();
        client.create_tenant(&name, &CreateTenant::default()).await.unwrap();
    };
    for hundred in 0..6 {
        join_all((0..100).map(|number| create(100 * hundred + number))).await;
    }
    let browser = Browser::open(&site.cluster.url()).await;
    browser.sees("#matching", "600 tenants").await;
    browser.sees("#tenant h2", "db-000").await;
    browser.evaluate("document.getElementById('scroller').scrollTop = 1e9").await;
    browser.sees("#tenants a:last-child", "db-599").await;
    assert!(browser.count("#tenants a").await < 100);
    browser.click("#tenants a:last-child").await;
    browser.sees("#tenant h2", "db-599").await;

    browser.click("#owner option[value='1']").await;
    let owned = &site.shell.json("node list").await[1]["tenants"];
    browser.sees("#matching", &format!("{owned} tenants")).await;
    browser.click("#owner option[value='']").await;
    browser.type_into("#search", "B-42").await;
    browser.sees("#matching", "10 tenants").await;
    browser.type_into("#search", ENTER).await;
    browser.sees("#tenant h2", "db-420").await;
    browser.type_into("#search", "<b>").await;
    browser.sees("#tenants", "No tenant fits").await;

    let elsewhere = "performance.getEntriesByType('resource').map(it => it.name)\
        .filter(url => !url.startsWith(location.origin) || url.endsWith('/v1/tenants'))";
    assert_eq!(browser.evaluate(elsewhere).await, json!([]));
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn a_failover_a_drain_and_a_lost_controller_are_seen_as_they_happen() {
    let Site { shell, cluster, .. } = &Site::new(3).await;
    shell.text("tenant create shop --server 0").await;
    shell.text("append shop --page 7 --patch hello").await;
    let browser = Browser::open(&cluster.url()).await;
    browser.sees("#verdict", "3 servers well").await;
    browser.sees("#tenant", "server 0 · generation 1").await;

    cluster.kill(Node::Server(0)).await;
    browser.sees("#servers tbody tr", "silent").await;
    browser.sees("#events", "Server 0 was failed over").await;
    browser.sees("#tenant", "generation 2").await;
    browser.sees("#events", "shop left server 0 for").await;
    browser.sees("#events", "in a failover: it was silent").await;
    browser.photograph("failover").await;
    cluster.start(Node::Server(0)).await.unwrap();
    browser.sees("#events", "Server 0 is well again").await;
    shell.text("node drain 2").await;
    browser.sees("#servers tbody tr:last-child", "drained").await;

    cluster.kill(Node::Controller).await;
    browser.sees("#verdict", "The controller does not answer").await;
    cluster.start(Node::Controller).await.unwrap();
    browser.sees("#verdict", "3 servers well").await;
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn the_page_follows_the_leader_and_keeps_its_tenant() {
    let dir = TempDir::new().unwrap();
    let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
    let options = Options { etcd: Some(etcd.urls()), controllers: 2, ..small_cluster(&dir, 1) };
    let cluster = Cluster::launch(options).await.unwrap();
    for name in ["bank", "shop"] {
        Shell::at(&cluster.url()).text(&format!("tenant create {name} --timeout 2m")).await;
    }
    let mut nodes = [Node::Controller, Node::OtherController(1)];
    let browser = Browser::open(&format!("{}/#shop", cluster.url_of(nodes[1]))).await;
    browser.sees("#tenant h2", "shop").await;
    if browser.evaluate("location.origin").await != cluster.url_of(nodes[0]) {
        nodes.reverse();
    }

    let [leader, follower] = nodes;
    cluster.stop(leader).await;
    Shell::at(&cluster.url_of(follower)).text("status --timeout 2m").await;
    cluster.start(leader).await.unwrap();
    let address = format!("{}/#shop", cluster.url_of(follower));
    eventually("the page moves", async || browser.address().await == address).await;
    browser.sees("#tenant h2", "shop").await;
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn with_keys_it_shows_nothing_to_anyone_but_an_administrator() {
    let site @ Site { cluster, shell, .. } = &Site::secure(1).await;
    shell.text("tenant create walrus").await;
    let token = |scope| site.token(scope);

    let browser = Browser::open(&cluster.url()).await;
    let everything = "document.documentElement.outerHTML + location.href + document.cookie \
        + JSON.stringify(localStorage)";
    let has =
        async |text: &str| browser.evaluate(everything).await.as_str().unwrap().contains(text);
    browser.sees("#login", "needs a token").await;
    for wrong in
        ["forged é".into(), token(Scope::Metrics), token(Scope::Write("shop".parse().unwrap()))]
    {
        browser.type_into("#token", &(wrong + ENTER)).await;
        browser.sees("#refusal", "refused").await;
        assert!(!has("walrus").await);
    }
    browser.photograph("login").await;

    let right = token(Scope::Admin);
    browser.type_into("#token", &(right.clone() + ENTER)).await;
    browser.sees("#map", "Nothing has been written").await;
    assert!(has("walrus").await && !has(&right).await);
    browser.go(&cluster.url()).await;
    browser.sees("#tenants", "walrus").await;
    browser.click("#forget").await;
    browser.go(&cluster.url()).await;
    browser.sees("#login", "needs a token").await;
    assert!(!has("generation").await);
    browser.assert_no_errors().await;
}

#[tokio::test]
async fn branches_are_made_listed_and_restored_by_commands_and_shown_as_a_tree() {
    let site = Site::new(2).await;
    let shell = &site.shell;
    shell.text("tenant create shop").await;
    write(&site, [0, 10], 0..4).await;
    write(&site, [10, 20], 0..4).await;
    assert!(shell.text("tenant branch shop staging").await.contains("branched from shop at 20"));
    assert_eq!(shell.json("tenant branch staging alice --lsn 10").await["durable_lsn"], 10);
    assert_eq!(shell.json("tenant branch shop bob --at now").await["durable_lsn"], 20);
    let tree = shell.text("tenant branches").await;
    let names = Vec::from_iter(tree.lines().skip(1).map(|line| line[..7].trim_end()));
    assert_eq!(names, ["bob", "staging", "  alice"]);
    assert_eq!(shell.json("tenant commits shop --limit 1").await[0]["lsn"], 20);
    assert_eq!(shell.json("tenant restore bob --lsn 10").await["durable_lsn"], 10);
    assert_eq!(shell.json("tenant restore bob --undo").await["durable_lsn"], 20);

    let browser = Browser::open(&format!("{}/#alice", site.cluster.url())).await;
    browser.sees("#family > ul > li > a", "shop").await;
    browser.sees("#family ul ul ul a[aria-current=true]", "alice").await;
    browser.photograph("branches").await;
    browser.assert_no_errors().await;
}
