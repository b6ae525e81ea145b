//! Tenants that are written and read without pause. Any failed or wrong read fails the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use tidewell_check::{Author, Model};
use tidewell_client::WriterOptions;
use tidewell_local::Options;
use tidewell_protocol::http::{CreateTenant, Route};
use tidewell_types::{Lsn, Mark};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::rig::{PATIENCE, Rig, Subject, eventually};

const ROUNDS_BETWEEN_FLUSHES: u64 = 16;
const PAUSE: Duration = Duration::from_millis(20);

pub struct Load {
    stop: CancellationToken,
    tenants: Vec<(Arc<AtomicU64>, JoinHandle<Subject>)>,
}

impl Load {
    /// Creates this many tenants, none of them pinned, and sets them going.
    pub async fn start(rig: &Rig, tenants: u64) -> Load {
        let stop = CancellationToken::new();
        let start = async |number| {
            let name = format!("t{number}").parse().unwrap();
            let tenant = rig.client.create_tenant(&name, &CreateTenant::default()).await.unwrap();
            let (author, model) = (Author::new(number, 4), Model::default());
            let (subject, rounds) =
                (Subject { tenant, author, model, tip: Mark::default() }, Arc::default());
            (Arc::clone(&rounds), tokio::spawn(work(subject, rounds, stop.clone())))
        };
        let load = Load { tenants: join_all((0..tenants).map(start)).await, stop };
        load.goes_on().await;
        load
    }

    /// Waits until every tenant has been written, read and made durable once more.
    pub async fn goes_on(&self) {
        let goals: Vec<_> =
            self.tenants.iter().map(|it| it.0.load(SeqCst) + ROUNDS_BETWEEN_FLUSHES + 1).collect();
        for ((rounds, task), goal) in self.tenants.iter().zip(goals) {
            eventually("the load goes on", async || {
                task.is_finished() || rounds.load(SeqCst) >= goal
            })
            .await;
            assert!(!task.is_finished(), "a read or a write failed");
        }
    }

    /// Stops, and returns the tenants with all their log durable.
    pub async fn finish(self) -> Vec<Subject> {
        self.goes_on().await;
        self.stop.cancel();
        let tasks = join_all(self.tenants.into_iter().map(|(_, task)| task));
        timeout(PATIENCE, tasks).await.unwrap().into_iter().map(Result::unwrap).collect()
    }
}

async fn work(mut subject: Subject, rounds: Arc<AtomicU64>, stop: CancellationToken) -> Subject {
    let writer = subject.tenant.open_writer(WriterOptions::default()).await.unwrap();
    let pages = subject.author.pages();
    while !stop.is_cancelled() {
        writer.append_all(&subject.compose(2)).await.unwrap();
        let tip = writer.wait_ingested(subject.tip.lsn).await.unwrap();
        let older = Lsn(tip.lsn.0 * (rounds.load(SeqCst) % 8) / 8);
        for lsn in [subject.tip.lsn, older] {
            let at = tidewell_client::Position { lsn, ..tip };
            let answer = subject.tenant.read(at, &pages).await.unwrap();
            for (&page, read) in pages.iter().zip(answer.pages) {
                assert!(
                    read.bytes == subject.model.page(subject.tip, page, lsn),
                    "page {page} at {lsn}"
                );
            }
        }
        if rounds.fetch_add(1, SeqCst).is_multiple_of(ROUNDS_BETWEEN_FLUSHES) {
            writer.flush().await.unwrap();
        }
        sleep(PAUSE).await;
    }
    writer.flush().await.unwrap();
    subject
}

/// Gives the controllers these flags.
pub fn flags(options: &mut Options, flags: &str) {
    options.controller.args.extend(flags.split(' ').map(String::from));
}

/// How many tenants each server has.
pub async fn counts(rig: &Rig) -> Vec<u64> {
    rig.client.servers().await.unwrap().iter().map(|server| server.tenants).collect()
}

pub async fn routes(rig: &Rig) -> Vec<Route> {
    rig.client.list_tenants().await.unwrap()
}
