//! What a server's directory remembers for its next run: which bucket it had, and its floors.
//!
//! The note is a hint, for a cluster that has lost its records. Nothing waits for it to be written, a
//! start waits only briefly for it to be read, and one that is missing or damaged counts as none.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, mem};

use tidewell_index::{Store, keys};
use tidewell_layer::checksum;
use tidewell_types::{Floor, TenantName};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const READ_LIMIT: Duration = Duration::from_secs(1);
const WRITE_PERIOD: Duration = Duration::from_secs(1);

/// `docs/formats.md` has its bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct DirectoryNote {
    /// The bucket with which the server was last admitted.
    pub url: String,
    /// The id in that bucket's label.
    pub id: String,
    pub floors: Vec<(TenantName, Floor)>,
}

impl DirectoryNote {
    pub async fn read(path: PathBuf) -> Option<DirectoryNote> {
        let text = timeout(READ_LIMIT, spawn_blocking(|| fs::read_to_string(path))).await;
        DirectoryNote::decode(&text.ok()?.ok()?.ok()?)
    }

    /// Writes the note whenever the floors have changed. A disk that hangs holds one thread.
    pub async fn keep_writing(path: PathBuf, url: String, id: String, store: Store) {
        let (mut note, mut is_written) = (DirectoryNote { url, id, floors: Vec::new() }, false);
        loop {
            let floors = store.floors().to_hand_on();
            if !is_written || floors != note.floors {
                note.floors = floors;
                let (text, new, path) = (note.encode(), path.with_extension("new"), path.clone());
                let write = move || fs::write(&new, text).and_then(|()| fs::rename(new, path));
                is_written = matches!(spawn_blocking(write).await, Ok(Ok(())));
            }
            sleep(WRITE_PERIOD).await;
        }
    }

    fn encode(&self) -> String {
        let mut text = format!("{}\n{}\n", self.url, self.id);
        for (tenant, floor) in &self.floors {
            let origin = floor.origin.map(|origin| keys::origin(tenant, origin));
            text.extend(
                origin.into_iter().chain([keys::floor(tenant, *floor)]).map(|it| it + "\n"),
            );
        }
        format!("{text}crc32c {:08x}\n", checksum(text.as_bytes()))
    }

    fn decode(text: &str) -> Option<DirectoryNote> {
        let (text, _) = (text.rsplit_once("crc32c "))
            .filter(|(text, sum)| *sum == format!("{:08x}\n", checksum(text.as_bytes())))?;
        let mut lines = text.lines();
        let (url, id) = (lines.next()?.into(), lines.next()?.into());
        let mut line_before = "";
        let floor = |key| {
            let origin = keys::parse_origin(mem::replace(&mut line_before, key));
            let floor = Floor { origin, ..keys::parse_floor(key)? };
            Some((key.split('/').nth(1)?.parse().ok()?, floor))
        };
        Some(DirectoryNote { url, id, floors: lines.filter_map(floor).collect() })
    }
}

#[cfg(test)]
mod tests {
    use tidewell_types::Generation;

    use super::*;

    #[test]
    fn a_note_that_is_cut_short_or_altered_counts_as_none() {
        let floor = Floor::from((Generation(3), 17));
        let floors = [("bank", Floor { origin: Some(5), ..floor }), ("shop", floor)];
        let floors = floors.map(|(name, floor)| (name.parse().unwrap(), floor)).into();
        let note = DirectoryNote { url: "s3://b/prod".into(), id: "5c0f".into(), floors };
        let text = note.encode();
        assert_eq!(DirectoryNote::decode(&text), Some(note));
        assert_eq!(DirectoryNote::decode(&text.replace("3-17", "3-71")), None);
        assert!((0..text.len()).all(|end| DirectoryNote::decode(&text[..end]).is_none()));
    }
}
