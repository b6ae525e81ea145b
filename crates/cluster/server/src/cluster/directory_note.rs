//! The file in which a server's directory keeps its receipts for the next run (rule 13).
//!
//! The note shows a lost index if the records lack its receipt. Each new receipt is appended at once,
//! since a commit waits for that while the leader is silent. Nothing is synced, and a start waits only
//! briefly for the note to be read. A note that is missing, damaged or of another cluster counts as
//! empty. `docs/formats.md` has its bytes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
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
const AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The note is written anew once it has grown by this much, which is over 5,000 commits.
const MOST_APPENDED_BYTES: usize = 1 << 20;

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
    let (receipts, cluster) = (server.host.receipts(), server.config.cluster_id);
    let mut room_bytes = 0_usize;
    loop {
        let news = receipts.note_news().await;
        let section = encode(cluster, &news.receipts);
        let mut section = room_bytes.checked_sub(section.len()).map(|left| (section, left));
        room_bytes = loop {
            let (writer, locker, path, section) =
                (server.clone(), locker.clone(), path.to_owned(), section.take());
            let write = move || {
                locker.change(|| match section {
                    Some((section, left)) => append(&path, &section).map(|()| left),
                    None => {
                        let whole = encode(cluster, &writer.host.receipts().all());
                        replace(&path, &whole).map(|()| MOST_APPENDED_BYTES)
                    }
                })
            };
            match server.threads.disk.spawn_blocking(write).await {
                Ok(Ok(room_bytes)) => break room_bytes,
                _ => sleep(AFTER_FAILURE).await,
            }
        };
        receipts.mark_noted(&news);
    }
}

fn append(path: &Path, section: &str) -> io::Result<()> {
    File::options().append(true).open(path)?.write_all(section.as_bytes())
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let new = path.with_extension("new");
    fs::write(&new, text).and_then(|()| fs::rename(new, path))
}

fn encode(cluster: ClusterId, receipts: &[(TenantName, Receipt)]) -> String {
    let mut text = format!("cluster {cluster}\n");
    for (tenant, Receipt { generation, nonce, attach_number, number }) in receipts {
        text += &format!("{tenant} {generation} {nonce} {attach_number} {number}\n");
    }
    format!("{text}crc32c {:08x}\n", checksum(text.as_bytes()))
}

/// The receipts in the text of a server's note, if its first section is whole and is this cluster's.
/// A later section replaces the receipts of its names. The note ends at the first that is not whole.
pub fn decode(mut text: &str, cluster: ClusterId) -> Option<Vec<(TenantName, Receipt)>> {
    let mut by_name = decode_section(&mut text, cluster)?;
    while let Some(later) = decode_section(&mut text, cluster) {
        by_name.extend(later);
    }
    let of_name =
        |(name, all): (TenantName, Vec<_>)| all.into_iter().map(move |it| (name.clone(), it));
    Some(by_name.into_iter().flat_map(of_name).collect())
}

/// Takes one section off the front of `text`.
fn decode_section(
    text: &mut &str,
    cluster: ClusterId,
) -> Option<BTreeMap<TenantName, Vec<Receipt>>> {
    let mut rest = text.strip_prefix(&format!("cluster {cluster}\n"))?;
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    loop {
        let (line, after) = rest.split_once('\n')?;
        let Some((name, receipt)) = decode_line(line) else {
            let sum = checksum(&text.as_bytes()[..text.len() - rest.len()]);
            *text = after;
            return (line == format!("crc32c {sum:08x}")).then_some(by_name);
        };
        by_name.entry(name).or_default().push(receipt);
        rest = after;
    }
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
    fn an_appended_section_replaces_the_receipts_of_its_names_once_it_is_whole() {
        let receipt = |name: &str, number| {
            let (generation, nonce) = (Generation(3), Nonce(9));
            (name.parse().unwrap(), Receipt { generation, nonce, attach_number: 5, number })
        };
        let first = [receipt("bank", 6), receipt("bank", 7), receipt("shop", 8)];
        let start = encode(CLUSTER, &first);
        let text = start.clone() + &encode(CLUSTER, &[receipt("bank", 9)]);
        assert_eq!(decode(&text, CLUSTER).unwrap(), [receipt("bank", 9), receipt("shop", 8)]);
        assert!(
            (start.len()..text.len()).all(|end| decode(&text[..end], CLUSTER).unwrap() == first)
        );
    }

    #[test]
    fn a_note_of_the_earlier_format_has_no_receipts() {
        let text = format!("s3://b/prod\n{CLUSTER}\nfloors/shop/3-17\n");
        let text = format!("{text}crc32c {:08x}\n", checksum(text.as_bytes()));
        assert_eq!(decode(&text, CLUSTER), None);
    }
}
