//! The file in which a server's directory keeps its receipts for the next run (rule 13).
//!
//! The note is a hint, for a cluster that has lost its records. Nothing waits for it to be written,
//! and a start waits only briefly for it to be read. A note that is missing, damaged or of
//! another cluster counts as empty. `docs/formats.md` has its bytes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_index::OldNote;
use tidewell_layer::checksum;
use tidewell_types::{ClusterId, Receipt, TenantName};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::cache_directory::{Lock, Locker};
use crate::server::Server;

const READ_LIMIT: Duration = Duration::from_secs(1);
const WRITE_PERIOD: Duration = Duration::from_secs(1);

/// Takes in the receipts of the last run, and keeps the note up to date until the handle is dropped.
/// If the directory is not locked yet, or the disk is slow, the receipts come late.
pub async fn keep_note(server: Arc<Server>, path: PathBuf, lock: Lock) -> AbortOnDropHandle<()> {
    let (recalled, has_recalled) = oneshot::channel();
    let (judging, has_judged) = oneshot::channel();
    let is_locked = lock.initialized();
    let keeping = server.threads.background.clone().spawn(async move {
        let locker = lock.wait().await.locker.clone();
        let old_note = recall(&server, path.clone()).await;
        _ = recalled.send(());
        judge_old_note(&server, old_note, judging).await;
        keep_writing(&server, &path, &locker).await;
    });
    let keeping = AbortOnDropHandle::new(keeping);
    if is_locked && timeout(READ_LIMIT, has_recalled).await.is_ok() {
        _ = has_judged.await;
    }
    keeping
}

/// Returns the note if it is from before indexes had numbers.
async fn recall(server: &Server, path: PathBuf) -> Option<OldNote> {
    let text = server.threads.disk.spawn_blocking(|| fs::read_to_string(path)).await.ok()?.ok()?;
    for (tenant, receipt) in decode(&text, server.config.cluster_id).unwrap_or_default() {
        server.host.receipts().recall(&tenant, receipt);
    }
    OldNote::decode(&text)
}

/// Turns the note into receipts, however long that takes. It drops `first_try` when that has ended,
/// so that a start on a wrong bucket still fails.
async fn judge_old_note(server: &Server, note: Option<OldNote>, first_try: oneshot::Sender<()>) {
    let Some(note) = note else { return };
    let find = || Box::pin(note.find_rollbacks(&server.store, &server.config.store));
    let mut first_try = Some(first_try);
    let receipts = loop {
        match find().await {
            Ok(receipts) => break receipts,
            Err(_) => drop(first_try.take()),
        }
        server.store.pause(u32::MAX).await;
    };
    for (tenant, receipt) in receipts {
        server.host.receipts().recall(&tenant, receipt);
    }
}

/// A disk that hangs holds one thread.
async fn keep_writing(server: &Arc<Server>, path: &Path, locker: &Arc<Locker>) {
    let mut written = None;
    loop {
        let revision = Some(server.host.receipts().revision());
        if revision != written {
            let (writer, locker) = (server.clone(), locker.clone());
            let path = path.to_owned();
            let write = move || {
                let text = encode(writer.config.cluster_id, &writer.host.receipts().all());
                let new = path.with_extension("new");
                locker.change(|| fs::write(&new, text).and_then(|()| fs::rename(new, path)))
            };
            if let Ok(Ok(())) = server.threads.disk.spawn_blocking(write).await {
                written = revision;
            }
        }
        sleep(WRITE_PERIOD).await;
    }
}

fn encode(cluster: ClusterId, receipts: &[(TenantName, Receipt)]) -> String {
    let mut text = format!("cluster {cluster}\n");
    for (tenant, Receipt { generation, nonce, attach_number, number }) in receipts {
        text += &format!("{tenant} {generation} {nonce} {attach_number} {number}\n");
    }
    format!("{text}crc32c {:08x}\n", checksum(text.as_bytes()))
}

/// The receipts in the text of a server's note, if that is whole and is this cluster's.
pub fn decode(text: &str, cluster: ClusterId) -> Option<Vec<(TenantName, Receipt)>> {
    let (text, _) = (text.rsplit_once("crc32c "))
        .filter(|(text, sum)| *sum == format!("{:08x}\n", checksum(text.as_bytes())))?;
    text.strip_prefix(&format!("cluster {cluster}\n"))?.lines().map(decode_line).collect()
}

fn decode_line(line: &str) -> Option<(TenantName, Receipt)> {
    let mut fields = line.split(' ');
    let tenant = fields.next()?.parse().ok()?;
    let receipt = Receipt {
        generation: fields.next()?.parse().ok()?,
        nonce: fields.next()?.parse().ok()?,
        attach_number: fields.next()?.parse().ok()?,
        number: fields.next()?.parse().ok()?,
    };
    Some((tenant, receipt))
}

#[cfg(test)]
mod tests {
    use tidewell_types::{Generation, Nonce};

    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    #[test]
    fn a_note_that_is_cut_short_or_altered_or_of_another_cluster_counts_as_none() {
        let receipt =
            Receipt { generation: Generation(3), nonce: Nonce(9), attach_number: 5, number: 17 };
        let receipts = ["bank", "crc32c"].map(|name| (name.parse().unwrap(), receipt));
        let text = encode(CLUSTER, &receipts);
        assert_eq!(decode(&text, CLUSTER), Some(receipts.into()));
        assert_eq!(decode(&text, ClusterId(8)), None);
        assert_eq!(decode(&text.replace("5 17", "5 71"), CLUSTER), None);
        assert!((0..text.len()).all(|end| decode(&text[..end], CLUSTER).is_none()));
    }

    #[test]
    fn a_note_of_the_earlier_format_has_no_receipts() {
        let text = format!("s3://b/prod\n{CLUSTER}\nfloors/shop/3-17\n");
        let text = format!("{text}crc32c {:08x}\n", checksum(text.as_bytes()));
        assert_eq!(decode(&text, CLUSTER), None);
    }
}
