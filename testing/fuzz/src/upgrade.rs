//! The roots and floor markers of earlier versions, and the name keys that an upgrade makes of them.
//!
//! Whatever is upgraded must then be usable like any other index.

use tidewell_index::upgrade;

use crate::bucket::{self, URL};
use crate::index::use_bucket;
use crate::{Target, parts, paused};

/// No code writes this format any more, so the seed is a stored root.
const OLD_ROOT: &[u8] =
    include_bytes!("../../../crates/storage/engine/tests/tenant/version-1/indexes+a");

pub const UPGRADE: Target = Target {
    name: "upgrade",
    run: |input| paused::run(upgrade_and_use(input)),
    seeds: || paused::run(seeds()),
};

async fn upgrade_and_use(input: &[u8]) -> bool {
    let bucket = bucket::plant(input);
    upgrade(&bucket.store(), URL, None, |_, _| ()).await.is_ok() && use_bucket(&bucket).await
}

/// A plain root, one with a floor marker, and one whose upgrade was cut short.
async fn seeds() -> Vec<Vec<u8>> {
    let mut root = OLD_ROOT[..OLD_ROOT.len() - size_of::<u32>()].to_vec();
    // A name is stored after its length, and the targets ask for `t`.
    while let Some(at) = memchr::memmem::find(&root, b"\x01a") {
        root[at + 1] = b't';
    }
    let plain = parts::label("indexes/t", &root);
    let marked = parts::join([plain.clone(), parts::label("floors/t/1-0", b"")]);
    let bucket = bucket::plant(&plain);
    upgrade(&bucket.store(), URL, None, |_, _| ()).await.unwrap();
    bucket.lose(&bucket.head_key(&bucket::tenant()));
    bucket.lose("conversions/t/done");
    vec![plain, marked, bucket::dump(&bucket)]
}
