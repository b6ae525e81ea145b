//! A tenant with its model: the one writer of its log, and a reader that checks every byte.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use tidewell_engine::Tenant;
use tidewell_index::{AttachOptions, TenantChange, attach};
use tidewell_types::{
    Entry, Error, ErrorCode, Generation, Lsn, Mark, PAGE_BYTES, PageNo, TenantName, TenantSettings,
};

use crate::model::{Changes, Model, delta, image};
use crate::server::{MINUTE, Server};

/// Long enough for anything that can happen at all.
pub const WAIT: Duration = MINUTE.saturating_mul(10);
/// How often a read that faults in the store have refused is tried again.
pub const READ_TRIES: usize = 20;

pub struct Checked {
    pub tenant: Tenant,
    pub model: Model,
    pub random: Rng,
    /// The end of every append, from the empty log on.
    marks: Vec<Mark>,
}

impl Checked {
    pub async fn create(server: &Server, name: &str) -> Checked {
        Checked::create_in(server, name, Generation(1)).await
    }

    pub async fn create_in(server: &Server, name: &str, generation: Generation) -> Checked {
        let create = Some(TenantSettings::default());
        let tenant =
            server.host.attach_alone(name.parse().unwrap(), generation, create).await.unwrap();
        Checked::of_empty(tenant)
    }

    pub fn of_empty(tenant: Tenant) -> Checked {
        let name = tenant.namespace().tenant.as_str();
        let random =
            Rng::with_seed(name.bytes().map(u64::from).sum::<u64>() + tenant.generation().0);
        Checked { tenant, model: Model::default(), random, marks: vec![Mark::default()] }
    }

    /// The tenant in its next generation, on `server`. Asserts that neither the durable position
    /// nor the horizon has fallen, and that what is durable is a history that was written.
    pub async fn successor(&self, server: &Server) -> Checked {
        self.successor_in(server, Generation(self.tenant.generation().0 + 1)).await
    }

    pub async fn successor_in(&self, server: &Server, generation: Generation) -> Checked {
        let (namespace, reported) = (self.tenant.namespace(), self.tenant.progress());
        let tenant =
            server.host.attach_alone(namespace.tenant.clone(), generation, None).await.unwrap();
        let found = tenant.progress();
        assert!(found.durable.lsn >= reported.durable.lsn, "{reported:?} fell to {found:?}");
        assert!(found.horizon >= reported.horizon, "{reported:?} fell to {found:?}");
        assert_eq!(found.ingested, found.durable);
        let kept = self.marks.iter().position(|&mark| mark == found.durable).expect("a real mark");
        let mut model = self.model.clone();
        model.rewind(found.durable.lsn);
        let random = self.random.clone().fork();
        Checked { tenant, model, random, marks: self.marks[..=kept].to_vec() }
    }

    /// A branch at the tip, for reading.
    pub async fn branch(&self, server: &Server, name: &str) -> Checked {
        self.flush().await;
        let (name, lsn): (TenantName, _) = (name.parse().unwrap(), self.tip());
        let options = AttachOptions::default();
        let attached = attach(&server.store, &name, Generation(1), options).await.unwrap();
        let loan = self.tenant.lend(name.clone(), Generation(1)).await.unwrap();
        let parent = self.tenant.namespace().tenant.clone();
        attached
            .change(TenantChange::Branch { parent, loan, lsn, is_at_end: false }, None)
            .await
            .unwrap();
        let tenant = server.host.attach_alone(name, Generation(2), None).await.unwrap();
        Checked { tenant, ..self.reader() }
    }

    /// A second handle, for reading what has been written so far.
    pub fn reader(&self) -> Checked {
        let Checked { tenant, model, random, marks } = self;
        Checked {
            tenant: tenant.clone(),
            model: model.clone(),
            random: random.clone(),
            marks: marks.clone(),
        }
    }

    pub async fn reattach(&mut self, server: &Server) {
        *self = self.successor(server).await;
    }

    /// The end of the last append that was acknowledged.
    pub fn end(&self) -> Mark {
        self.marks[self.marks.len() - 1]
    }

    pub fn tip(&self) -> Lsn {
        self.end().lsn
    }

    /// Appends these entries, with small gaps between some of their positions.
    pub async fn try_append(&mut self, entries: Vec<Changes>, wait: Duration) -> Result<(), Error> {
        let mut lsn = self.tip();
        let entries = entries.into_iter().map(|changes| {
            lsn.0 += self.random.u64(1..4);
            Entry { lsn, changes }
        });
        let entries = entries.collect();
        self.try_append_at(entries, wait).await
    }

    pub async fn try_append_at(
        &mut self,
        entries: Vec<Entry<Vec<u8>>>,
        wait: Duration,
    ) -> Result<(), Error> {
        let (Mark { lsn, digest }, mut encoded) = (self.end(), Vec::new());
        entries.iter().for_each(|entry| entry.encode(&mut encoded).unwrap());
        let reached = self.tenant.append(lsn, Some(digest), &encoded, wait).await?.ingested;
        assert_eq!(reached.lsn, entries[entries.len() - 1].lsn);
        self.marks.push(reached);
        entries.into_iter().for_each(|entry| self.model.push(entry));
        Ok(())
    }

    /// Takes note of an append that has been ingested, however it was answered.
    pub fn note_applied(&mut self, entries: Vec<Entry<Vec<u8>>>) {
        self.marks.push(self.tenant.progress().ingested);
        assert_eq!(self.tip(), entries[entries.len() - 1].lsn);
        entries.into_iter().for_each(|entry| self.model.push(entry));
    }

    pub async fn append(&mut self, entries: Vec<Changes>) {
        self.try_append(entries, WAIT).await.unwrap();
    }

    /// An entry for each of `pages`, with an image of it.
    pub fn images(&mut self, pages: impl IntoIterator<Item = u64>) -> Vec<Changes> {
        pages.into_iter().map(|page| vec![(PageNo(page), image(&mut self.random))]).collect()
    }

    /// An entry for each of `pages`, with a small change to it.
    pub fn deltas(&mut self, pages: impl IntoIterator<Item = u64>) -> Vec<Changes> {
        pages.into_iter().map(|page| vec![(PageNo(page), delta(&mut self.random))]).collect()
    }

    pub async fn fill(&mut self, pages: impl IntoIterator<Item = u64>) {
        let entries = self.images(pages);
        self.append(entries).await;
    }

    pub async fn touch(&mut self, pages: impl IntoIterator<Item = u64>) {
        let entries = self.deltas(pages);
        self.append(entries).await;
    }

    /// Also waits for the writes to the disk, so that a test knows which files there are.
    pub async fn flush(&self) {
        assert_eq!(self.tenant.flush(Some(self.end()), WAIT).await.unwrap().durable, self.end());
        self.tenant.finish_disk_writes().await;
    }

    pub async fn compact(&self) {
        self.tenant.compact(WAIT).await.unwrap();
    }

    /// Reads one page and, unless that is refused, asserts that it is exact.
    pub async fn try_check(&self, page: PageNo, lsn: Lsn) -> Result<(), Error> {
        let found = read(&self.tenant, &[page], lsn).await?;
        assert!(found[0] == self.model.page(page, lsn), "page {page} is wrong at {lsn}");
        Ok(())
    }

    /// Reads every page in one batch.
    pub async fn check_at(&self, lsn: Lsn) {
        for pages in self.model.pages().chunks(32) {
            let Some(found) = self.read_retained(pages, lsn).await else { return };
            for (&page, found) in pages.iter().zip(found) {
                assert!(found == self.model.page(page, lsn), "page {page} is wrong at {lsn}");
            }
        }
    }

    /// Reads every page, and the unwritten ones beside it, on both sides of each of its changes,
    /// at the horizon and at the tip. What memory answers is read from the layers too.
    pub async fn check_history(&self) {
        let around = |PageNo(page)| [page.wrapping_sub(1), page, page.wrapping_add(1)].map(PageNo);
        let pages: BTreeSet<_> = self.model.pages().into_iter().flat_map(around).collect();
        for page in pages {
            let changes = self.model.positions(page).flat_map(|lsn| [Lsn(lsn.0 - 1), lsn]);
            let ends = [self.tenant.progress().horizon, self.tip()];
            let mut expected = self.model.replay(page);
            for lsn in changes.chain(ends).collect::<BTreeSet<_>>() {
                let is_cached = self.tenant.has_cached(lsn, &[page]);
                let Some(found) = self.read_retained(&[page], lsn).await else { continue };
                assert!(found[0] == expected(lsn), "page {page} is wrong at {lsn}");
                if is_cached {
                    let answer = (found[0][..].try_into().unwrap(), false);
                    let outcome = self.tenant.verify(lsn, page, answer).await;
                    let is_right = outcome.err().is_none_or(|it| it.code == ErrorCode::Unavailable);
                    assert!(is_right, "the layers have page {page} wrong at {lsn}");
                }
            }
        }
    }

    /// `None` if `lsn` is below the horizon. Asserts that exactly those reads are refused.
    async fn read_retained(&self, pages: &[PageNo], lsn: Lsn) -> Option<Vec<Vec<u8>>> {
        for _ in 0..READ_TRIES {
            let was_retained = lsn >= self.tenant.progress().horizon;
            match read(&self.tenant, pages, lsn).await {
                Ok(found) if was_retained => return Some(found),
                Ok(_) => panic!("a read at {lsn} was answered below the horizon"),
                Err(error) if error.code == ErrorCode::Unavailable => {}
                Err(error) if error.code == ErrorCode::BelowHorizon => {
                    assert!(lsn < self.tenant.index().horizon(), "{error}");
                    return None;
                }
                Err(error) => panic!("a read of {pages:?} at {lsn} failed: {error}"),
            }
        }
        panic!("a read of {pages:?} at {lsn} stays unavailable");
    }
}

/// Reads into buffers that are dirty, as a server's are.
pub async fn read(tenant: &Tenant, pages: &[PageNo], lsn: Lsn) -> Result<Vec<Vec<u8>>, Error> {
    let mut buffers = vec![[0xa5; PAGE_BYTES]; pages.len()];
    let asked = pages.iter().zip(&mut buffers).map(|(&page, buffer)| (page, buffer, false));
    tenant.read(lsn, &mut asked.collect::<Vec<_>>(), MINUTE).await?;
    Ok(buffers.into_iter().map(Vec::from).collect())
}

/// The code of a request that must have been refused.
#[track_caller]
pub fn refusal<T>(result: Result<T, Error>) -> ErrorCode {
    result.map(drop).expect_err("it should have been refused").code
}
