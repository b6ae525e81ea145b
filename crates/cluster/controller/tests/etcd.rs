//! The controller on etcd.

mod etcd_faults;
mod scripted;

use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use tidewell_controller::{Etcd, Life, Records, Standing, Storage, StorageError, TenantRecord};
use tidewell_types::{Generation, Revocation, RevocationId};

use self::scripted::rig::{Rig, TIMELESS};

/// Longer than any test, so that a busy machine ends no term.
const LEASE_SECONDS: u32 = 3600;
/// `/test/leader` in base 64.
const LEADER_KEY: &str = "L3Rlc3QvbGVhZGVy";

struct Backend {
    etcd: tidewell_local::Etcd,
    _dir: TempDir,
}

impl Backend {
    async fn new() -> Backend {
        let dir = TempDir::new().unwrap();
        Backend { etcd: tidewell_local::Etcd::launch(dir.path(), 1).await.unwrap(), _dir: dir }
    }

    fn open(&self) -> Box<dyn Storage> {
        let members = self.etcd.urls().parse().unwrap();
        let etcd = Etcd::new(&Default::default(), members, "/test", LEASE_SECONDS).unwrap();
        Box::new(etcd.with_equal_leases().without_earlier_leader())
    }

    /// Does to the leader what the end of its lease would, without its knowing.
    async fn depose(&self) {
        self.post("kv/deleterange", json!({"key": LEADER_KEY})).await;
    }

    async fn post(&self, path: &str, body: serde_json::Value) -> serde_json::Value {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let request = http.post(format!("{}/v3/{path}", self.etcd.urls())).json(&body);
        request.send().await.unwrap().error_for_status().unwrap().json().await.unwrap()
    }
}

async fn campaign(storage: &mut dyn Storage, url: &str) -> Standing {
    loop {
        if let Ok(standing) = storage.campaign(url).await {
            return standing;
        }
    }
}

fn records(count: u32, generation: u64) -> Records {
    let generation = Generation(generation);
    let record = TenantRecord { life: Life::Deleted, generation, ..TenantRecord::default() };
    let tenants = (0..count).map(|it| (format!("t{it:05}").parse().unwrap(), record.clone()));
    Records { tenants: tenants.collect(), ..Records::default() }
}

#[tokio::test]
async fn a_former_leader_saves_nothing_and_its_successor_finds_all_that_it_had_saved() {
    let backend = Backend::new().await;
    let (mut old, mut new) = (backend.open(), backend.open());
    assert!(matches!(campaign(&mut *old, "old").await, Standing::Leader(_)));
    assert!(matches!(campaign(&mut *new, "new").await, Standing::FollowerOf(url) if url == "old"));
    // More than one transaction holds, and more than one page of a listing.
    old.save(records(5001, 1)).await.unwrap();

    backend.depose().await;
    // This one does not wait for the old lease, so only etcd can refuse the old leader's save.
    let mut new = backend.open();
    assert!(matches!(campaign(&mut *new, "new").await, Standing::Leader(_)));
    assert!(matches!(old.save(records(1, 2)).await, Err(StorageError::Interrupted(_))));
    old.resign().await;
    assert_eq!(new.load().await.unwrap(), records(5001, 1));
    new.save(records(1, 3)).await.unwrap();
}

#[tokio::test]
async fn a_leader_that_was_replaced_redirects_to_its_successor_and_can_lead_again() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    let mut rival = rig.backend.open();
    while !matches!(campaign(&mut *rival, "http://rival").await, Standing::Leader(_)) {
        rig.backend.depose().await;
    }
    let path = "/v1/tenants/a/route?x=1";
    while rig.get(path).await.location != Some(format!("http://rival{path}")) {}
    assert_eq!((rig.metric("leader").await, rig.get("/readyz").await.status), (0, 200));

    // A follower reads its successor's revocations itself, however large they are.
    let names = (0..Revocation::MOST_NAMES)
        .map(|it| (format!("{it:063}").parse().unwrap(), Generation(u64::MAX)));
    let revocation = |id| Revocation::new(RevocationId(id), names.clone().collect());
    let revocations = Vec::from_iter((0..6).map(revocation));
    rival.save(Records { revocations: revocations.clone(), ..Records::default() }).await.unwrap();
    assert!(rig.revocations().await == json!(revocations));

    rival.resign().await;
    while rig.get(path).await.status != 200 {}
    assert_eq!(rig.get("/v1/leader").await.body["url"], format!("http://{}", rig.address));
}

#[tokio::test]
async fn nobody_leads_beside_a_leader_that_a_wiped_etcd_has_forgotten() {
    let mut backend = Backend::new().await;
    let members = backend.etcd.urls().parse().unwrap();
    let follower = Etcd::new(&Default::default(), members, "/test", LEASE_SECONDS).unwrap();
    let mut follower = follower.with_equal_leases();
    let mut leader = backend.open();
    assert!(matches!(campaign(&mut *leader, "first").await, Standing::Leader(_)));
    assert!(matches!(campaign(&mut follower, "second").await, Standing::FollowerOf(_)));
    leader.resign().await;
    assert!(matches!(campaign(&mut follower, "second").await, Standing::Leader(_)));

    assert!(matches!(campaign(&mut *leader, "first").await, Standing::FollowerOf(_)));
    backend.etcd.kill(0);
    std::fs::remove_dir_all(backend.etcd.dir_of(0)).unwrap();
    backend.etcd.start().await.unwrap();
    let why = loop {
        let why = leader.campaign("first").await.expect_err("two controllers lead").to_string();
        if !why.starts_with("etcd at") {
            break why;
        }
    };
    assert!(why.contains("could still be running"), "{why}");
}

#[tokio::test]
async fn a_dead_leader_is_replaced_after_its_own_lease_however_long_etcd_would_keep_its_key() {
    let backend = Backend::new().await;
    let open = || {
        let members = backend.etcd.urls().parse().unwrap();
        Etcd::new(&Default::default(), members, "/test", 3).unwrap()
    };
    let (mut leader, mut follower) = (open().without_earlier_leader(), open());
    while !matches!(campaign(&mut leader, "dead").await, Standing::Leader(_)) {}
    let key = backend.post("kv/range", json!({"key": LEADER_KEY})).await;
    drop(leader);

    let takeover = async {
        while !matches!(follower.campaign("new").await, Ok(Standing::Leader(_))) {
            follower.suspect_leader().await;
            backend.post("lease/keepalive", json!({"ID": key["kvs"][0]["lease"]})).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), takeover).await.expect("nobody leads");
}
