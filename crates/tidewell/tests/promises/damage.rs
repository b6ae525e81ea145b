//! A damaged local file is fetched again. A damaged object is an error, for its tenant alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn, PageNo};

use crate::rig::{Rig, refusal};

type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;

/// Garbage of the right size, flipped bits all through, a lost half, nothing left, and gone.
const HARMS: [Harm; 5] = [
    |bytes| Some(vec![0xa5; bytes.len()]),
    |mut bytes| {
        bytes.iter_mut().skip(100).step_by(997).for_each(|byte| *byte ^= 4);
        Some(bytes)
    },
    |bytes| Some(bytes[..bytes.len() / 2].to_vec()),
    |_| Some(Vec::new()),
    |_| None,
];

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn a_damaged_local_file_changes_no_answer() {
    let rig = Rig::start(1).await;
    for (number, harm) in HARMS.into_iter().enumerate() {
        for while_running in [false, true] {
            let name = format!("shop-{number}-{while_running}");
            let mut shop = rig.create(&name, 0).await;
            shop.save_layered().await;
            rig.finish_writes(Node::Server(0)).await;
            // Afterwards nothing of it is in memory.
            rig.restart(Node::Server(0)).await;
            if !while_running {
                rig.cluster.kill(Node::Server(0)).await;
            }
            let mut files = files_under(&rig.cluster.dir_of(Node::Server(0)).join("layers"));
            files.retain(|file| file.to_string_lossy().contains(&name));
            assert!(!files.is_empty());
            for file in files {
                match harm(fs::read(&file).unwrap()) {
                    Some(bytes) => fs::write(file, bytes).unwrap(),
                    None => fs::remove_file(file).unwrap(),
                }
            }
            if !while_running {
                rig.restart(Node::Server(0)).await;
            }
            shop.assert_exact().await;
        }
    }
}

#[tokio::test]
async fn a_local_file_with_another_layers_bytes_changes_no_answer() {
    let rig = Rig::start(1).await;
    let (mut shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    shop.save_layered().await;
    bank.save_layered().await;
    rig.finish_writes(Node::Server(0)).await;
    rig.cluster.kill(Node::Server(0)).await;
    let files = files_under(&rig.cluster.dir_of(Node::Server(0)).join("layers"));
    assert!(files.len() >= 2);
    let contents: Vec<_> = files.iter().map(|file| fs::read(file).unwrap()).collect();
    for (at, file) in files.iter().enumerate() {
        let mut other = contents[(at + 1) % files.len()].clone();
        other.resize(contents[at].len(), 0);
        fs::write(file, other).unwrap();
    }
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
    bank.assert_exact().await;
}

#[tokio::test]
async fn a_damaged_or_missing_object_is_corrupt_until_it_is_mended() {
    let rig = Rig::start(1).await;
    let (mut shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    let first = shop.save(20).await;
    let object = shop.tenant.layers().await.unwrap().remove(0).object;
    let key = rig.cluster.stored_key(&object);
    let whole = rig.store().get(&key).await.unwrap().unwrap();
    shop.save(20).await;
    let (owner, pages) = (shop.owner().await, shop.author.pages());

    for harm in HARMS {
        match harm(whole.to_vec()) {
            Some(bytes) => rig.store().put(&key, bytes).await.unwrap(),
            None => assert!(rig.store().delete(&key).await.unwrap()),
        }
        shop.tenant.evict().await.unwrap();
        let error = owner.read(first.lsn, &pages).await.map(drop).unwrap_err();
        assert_eq!(error.code, ErrorCode::Corrupt, "{error}");
        assert!(error.message.contains(&object), "it does not name the object: {error}");
        match owner.read(shop.tip.lsn, &pages).await {
            Ok(answer) => shop.assert_answer(shop.tip.lsn, &answer),
            Err(error) => assert_eq!(error.code, ErrorCode::Corrupt, "{error}"),
        }
        bank.save(10).await;
        bank.tenant.evict().await.unwrap();
        bank.assert_exact().await;
    }
    assert_eq!(refusal(shop.tenant.compact().await), ErrorCode::Corrupt);
    rig.store().put(&key, whole).await.unwrap();
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_damaged_or_missing_index_is_an_error_and_never_an_empty_tenant() {
    let rig = Rig::start(1).await;
    let (mut shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    shop.save(20).await;
    for harm in HARMS {
        rig.cluster.kill(Node::Server(0)).await;
        let head = rig.head_key("shop").await;
        let whole = rig.store().get(&head).await.unwrap().unwrap();
        let damaged = harm(whole.to_vec());
        match damaged.clone() {
            Some(bytes) => rig.store().put(&head, bytes).await.unwrap(),
            None => assert!(rig.store().delete(&head).await.unwrap()),
        }
        rig.restart(Node::Server(0)).await;
        let hasty = shop.tenant.with_deadline(Duration::from_secs(10));
        assert_eq!(refusal(hasty.read_page(Lsn(0), PageNo(0)).await), ErrorCode::Corrupt);
        bank.save(10).await;
        bank.assert_exact().await;
        assert_eq!(rig.store().get(&head).await.unwrap().map(Vec::from), damaged);

        rig.store().put(&head, whole).await.unwrap();
        rig.restart(Node::Server(0)).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_tenant_whose_index_is_damaged_is_deleted_only_by_force() {
    for loses_records in [false, true] {
        let rig = Rig::start(1).await;
        let mut shop = rig.create("shop", 0).await;
        shop.save_layered().await;
        let (name, garbage) = (shop.tenant.name(), vec![7; 500]);
        let head = rig.head_key("shop").await;
        rig.store().put(&head, garbage.clone()).await.unwrap();
        if loses_records {
            rig.cluster.kill(Node::Server(0)).await;
            rig.wipe(Node::Controller).await;
            rig.wipe(Node::Server(0)).await;
        }
        assert_eq!(refusal(rig.client.delete_tenant(name).await), ErrorCode::Corrupt);
        assert_eq!(rig.store().get(&head).await.unwrap().map(Vec::from), Some(garbage));
        assert_eq!(rig.head_key("shop").await, head);

        rig.client.force_delete_tenant(name).await.unwrap();
        let mut next = rig.create("shop", 0).await;
        next.save(10).await;
        next.assert_exact().await;
    }
}
