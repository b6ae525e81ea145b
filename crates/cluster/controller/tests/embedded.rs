//! The controller on its embedded database.

mod scripted;

use std::fs;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_controller::{Embedded, Records, Storage, StorageError};
use tidewell_protocol::control::{Claim, LIST_REVOCATIONS_PATH, WRITE_REVOCATION_PATH};
use tokio::time::Instant;

use self::scripted::rig::{CLUSTER, Rig, TIMELESS};

/// For how long a listing of the claims lets a lone controller renew leases.
const CLAIM_LEASE: Duration = Duration::from_millis(3500);

struct Backend(TempDir);

impl Backend {
    async fn new() -> Backend {
        Backend(TempDir::new().unwrap())
    }

    fn open(&self) -> Box<dyn Storage> {
        Box::new(Embedded::open(self.0.path()).unwrap())
    }
}

/// A closed database with the records of 20 tenants, as bytes and as text.
async fn sound_database() -> (Vec<u8>, String) {
    let (backend, mut records) = (Backend::new().await, Records::default());
    for number in 0..20 {
        let record = r#"{"life":"deleted","server":0,"generation":1,"former":[[1,1]],"purges":0}"#;
        records
            .tenants
            .push((format!("t{number}").parse().unwrap(), serde_json::from_str(record).unwrap()));
    }
    backend.open().save(records).await.unwrap();
    let text = format!("{:?}", backend.open().load().await.unwrap().tenants);
    (fs::read(backend.0.path().join("placement.redb")).unwrap(), text)
}

#[tokio::test]
async fn a_damaged_database_is_set_aside_and_never_believed() {
    let (sound, expected) = sound_database().await;
    let mut garbled = sound.clone();
    let formers = (0..sound.len()).filter(|&at| sound[at..].starts_with(b"[1,1]"));
    formers.for_each(|at| garbled[at + 1] ^= 8);
    assert!(garbled != sound);
    let mut damaged = vec![garbled, sound[..sound.len() / 4].to_vec()];
    for seed in 0..30 {
        let (mut bytes, mut random) = (sound.clone(), fastrand::Rng::with_seed(seed));
        for block in bytes.chunks_mut(4096).filter(|it| it.iter().any(|&byte| byte != 0)) {
            block[random.usize(..64)] ^= u8::from(random.u8(..3) == 0) << random.u8(..8);
        }
        damaged.push(bytes);
    }
    for bytes in damaged {
        let backend = Backend::new().await;
        fs::write(backend.0.path().join("placement.redb"), bytes).unwrap();
        let tenants = backend.open().load().await.unwrap().tenants;
        let is_set_aside = backend.0.path().join("placement.redb.damaged").exists();
        assert_eq!(format!("{tenants:?}"), if is_set_aside { "[]" } else { &expected });
    }
}

#[tokio::test]
async fn only_one_of_two_controllers_that_start_together_sets_a_database_aside() {
    let (backend, (sound, _)) = (Backend::new().await, sound_database().await);
    let dir = backend.0.path();
    fs::write(dir.join("placement.redb"), &sound[..sound.len() / 4]).unwrap();
    // This is all that the first holds between finding the damage and renaming the file.
    let first = fs::File::open(dir).unwrap();
    first.lock().unwrap();
    assert!(matches!(Embedded::open(dir), Err(StorageError::InUse(_))));
    assert!(!dir.join("placement.redb.damaged").exists());
    first.unlock().unwrap();
    backend.open();
}

#[tokio::test]
async fn a_second_controller_on_one_directory_is_refused() {
    let rig = Rig::new(TIMELESS).await;
    assert!(matches!(Embedded::open(rig.backend.0.path()), Err(StorageError::InUse(_))));
}

#[tokio::test]
async fn a_damaged_revocation_is_loaded_so_that_the_leader_removes_it() {
    let backend = Backend::new().await;
    {
        let database = redb::Database::create(backend.0.path().join("placement.redb")).unwrap();
        let transaction = database.begin_write().unwrap();
        let table = redb::TableDefinition::<u128, &[u8]>::new("revocations");
        transaction.open_table(table).unwrap().insert(7, &b"damaged"[..]).unwrap();
        transaction.commit().unwrap();
    }
    let mut storage = backend.open();
    storage.revocation_reader().read(&[]).await.expect_err("it lets leases be extended");
    let loaded = storage.load().await.unwrap().revocations;
    assert_eq!(Vec::from_iter(loaded.iter().map(|it| it.id.0)), [7]);
}

#[test]
fn a_copy_of_the_records_has_another_identity() {
    let [dir, copy] = [(); 2].map(|()| TempDir::new().unwrap());
    let identity = |dir: &TempDir| Embedded::open(dir.path()).unwrap().identity();
    let first = identity(&dir);
    fs::copy(dir.path().join("placement.redb"), copy.path().join("placement.redb")).unwrap();
    assert_ne!(identity(&copy), first);
}

#[tokio::test]
async fn no_owner_is_revoked_before_a_silent_predecessor_has_had_time_to_list_the_claims() {
    assert_predecessor_is_awaited(Rig::new(TIMELESS).await, 1).await;
}

#[tokio::test]
async fn a_silent_predecessor_is_awaited_on_a_snapshot_of_its_disk_too() {
    let mut rig = Rig::new(TIMELESS).await;
    rig.stop().await.unwrap();
    let identity = rig.backend.open().identity();
    rig.restart().await;
    assert_predecessor_is_awaited(rig, identity).await;
}

async fn assert_predecessor_is_awaited(rig: Rig, nonce: u32) {
    rig.bucket.lock().revoked.insert(Claim { number: 1, nonce }.id(CLUSTER));
    let began = Instant::now();
    let [mut server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[WRITE_REVOCATION_PATH]);
    rig.register(&server, 2).await.unwrap();
    server.expect(WRITE_REVOCATION_PATH, None).await.obey();
    assert!(began.elapsed() > CLAIM_LEASE);
}

#[tokio::test]
async fn a_lone_controller_that_was_paused_renews_no_lease_before_it_has_tried_to_list_the_claims()
{
    let rig = Rig::new(TIMELESS).await;
    let [server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[LIST_REVOCATIONS_PATH]);
    // The controller shares this thread.
    std::thread::sleep(CLAIM_LEASE);
    let resumed = Instant::now();
    assert_eq!(rig.leases(&server).await, serde_json::json!([["a", 1]]));
    assert!(resumed.elapsed() >= Duration::from_secs(1));
}
