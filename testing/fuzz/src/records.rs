//! The small records beside the indexes: the label, a revocation, and a server's note of its receipts.

use tidewell_index::testing::TestBucket;
use tidewell_index::{
    StoredRevocation, init_label, keys, read_label, read_revocation, write_revocation,
};
use tidewell_server::decode_directory_note;
use tidewell_types::{ClusterId, Generation, Nonce, Revocation, RevocationId};

use crate::bucket::{URL, checksum, tenant};
use crate::{Target, paused};

const ID: RevocationId = RevocationId(7);
const CLUSTER: ClusterId = ClusterId(7);

pub const LABEL: Target = Target {
    name: "label",
    run: |text| paused::run(read_and_rename_label(text)),
    seeds: || vec![paused::run(first_label()).1],
};

pub const REVOCATION: Target = Target {
    name: "revocation",
    run: |content| paused::run(read_and_rewrite_revocation(content)),
    seeds: || vec![paused::run(revocation_seed())],
};

pub const NOTE: Target = Target {
    name: "note",
    run: |text| {
        let text = String::from_utf8(with_checksum_line(text));
        text.is_ok_and(|text| decode_directory_note(&text, CLUSTER).is_some())
    },
    seeds: || vec![format!("cluster {CLUSTER}\nshop 3 {} 5 17\n", Nonce(9)).into()],
};

fn with_checksum_line(text: &[u8]) -> Vec<u8> {
    [text, format!("crc32c {:08x}\n", u32::from_le_bytes(checksum(text))).as_bytes()].concat()
}

/// The key of a new bucket's label, and its text without the checksum.
async fn first_label() -> (String, Vec<u8>) {
    let bucket = TestBucket::new(1);
    init_label(&bucket.store(), URL, Some("main")).await.unwrap();
    let key = bucket.keys().into_iter().find(|key| key.starts_with("label/")).unwrap();
    let body = bucket.object(&key).unwrap();
    (key, body[..body.len() - with_checksum_line(b"").len()].to_vec())
}

async fn read_and_rename_label(text: &[u8]) -> bool {
    let bucket = TestBucket::new(1);
    bucket.plant(&first_label().await.0, with_checksum_line(text));
    let store = bucket.store();
    let Ok(label) = read_label(&store, URL).await else { return false };
    if let Ok((renamed, _)) = init_label(&store, URL, Some("renamed")).await {
        assert_eq!(renamed.id, label.id);
        assert_eq!(read_label(&store, URL).await.unwrap(), renamed);
    }
    true
}

async fn read_and_rewrite_revocation(content: &[u8]) -> bool {
    let bucket = TestBucket::new(1);
    bucket.plant(&keys::revocation(ID), [content, &checksum(content)].concat());
    let store = bucket.store();
    let stored = read_revocation(&store, ID).await;
    let Ok(StoredRevocation::Whole(revocation)) = &stored else { return false };
    write_revocation(&store, revocation).await.unwrap();
    assert_eq!(read_revocation(&store, ID).await, stored);
    true
}

async fn revocation_seed() -> Vec<u8> {
    let bucket = TestBucket::new(1);
    let names = [(tenant(), Generation(3)), ("shop".parse().unwrap(), Generation(u64::MAX))];
    let revocation = Revocation::new(ID, names.into_iter().collect());
    write_revocation(&bucket.store(), &revocation).await.unwrap();
    let body = bucket.object(&keys::revocation(ID)).unwrap();
    body[..body.len() - size_of::<u32>()].to_vec()
}
