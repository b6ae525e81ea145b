//! `tidewell demo`: the main job on real processes, through a crash, a lost disk and a move.

mod model;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tidewell_client::{Client, ClientOptions, LogWriter, Position, Tenant, WriterOptions};
use tidewell_local::{Cluster, Node, Options};
use tidewell_protocol::http::{CreateTenant, Migrate};
use tidewell_types::{ErrorCode, Lsn, PAGE_BYTES, PageNo, ServerId};

use crate::output::{say, size};
use crate::signals::shutdown_token;
use model::{Model, PAGES};

/// Generous, because a demo on a busy machine should be slow and not fail.
const DEADLINE: Duration = Duration::from_secs(60);
/// How many positions each check reads, spread evenly from the oldest to the newest.
const POSITIONS: u64 = 8;

pub async fn run() -> Result<()> {
    let dir = tempfile::Builder::new().prefix("tidewell-demo-").tempdir()?;
    let mut options = Options::new(std::env::current_exe()?, dir.path(), 2);
    (options.memory_mb, options.disk_mb) = (Some(512), Some(1000));
    let told = shutdown_token()?.run_until_cancelled_owned(tell_story(options)).await;
    if let Err(why) = told.context("interrupted")? {
        return Err(why.context(format!("the demo failed (logs: {})", dir.keep().display())));
    }
    Ok(dir.close()?)
}

async fn tell_story(options: Options) -> Result<()> {
    let started = Instant::now();
    let tell = |line: String| say(format!("{:5.1} s  {line}", started.elapsed().as_secs_f64()));

    let cluster = Cluster::launch(options).await?;
    tell("Started an object store, a controller and two page servers, each a process.".into())?;
    let client = Client::new(&cluster.url(), ClientOptions::default())?.with_deadline(DEADLINE);
    let on_first = CreateTenant { server: Some(ServerId(0)), ..CreateTenant::default() };
    let tenant = client.create_tenant(&"demo".parse()?, &on_first).await?;
    let writer = tenant.open_writer(WriterOptions::default()).await?;
    let mut demo = Demo { tenant, writer, model: Model::new(), pages_checked: 0 };

    let tip = demo.ingest(20_000).await?;
    tell(format!("Tenant \"demo\" took 20000 log entries on server 0, up to position {tip}."))?;
    demo.check_from(Lsn(0)).await?;
    tell(format!("Read its {PAGES} pages at {POSITIONS} positions, old and new: all exact."))?;

    let durable = demo.writer.flush().await?.lsn;
    let tip = demo.ingest(2000).await?;
    tell(format!("Position {durable} is durable in the store. The log went on to {tip}."))?;
    cluster.wipe(Node::Server(0)).await?;
    cluster.start(Node::Server(0)).await?;
    tell("Killed server 0 with SIGKILL, erased its disk, and started it again.".into())?;
    demo.check_from(Lsn(0)).await?;
    tell("History came back from the store, and the client resent the rest: all exact.".into())?;

    let to_second = Migrate { server: ServerId(1), force: false };
    let generation = client.migrate(demo.tenant.name(), &to_second).await?.generation;
    let tip = demo.ingest(2000).await?;
    demo.check_from(Lsn(0)).await?;
    tell(format!("Moved it to server 1 (generation {generation}) and wrote on: all exact."))?;

    let horizon = Lsn(tip.0 / 2);
    demo.tenant.raise_horizon(horizon).await?;
    demo.tenant.compact().await?;
    demo.check_from(horizon).await?;
    demo.check_refused(Lsn(horizon.0 - 1), ErrorCode::BelowHorizon).await?;
    tell(format!("Gave up history below {horizon} and compacted: refused below, exact above."))?;

    let (pages, bytes) = (demo.pages_checked, size(demo.pages_checked * PAGE_BYTES as u64));
    tell(format!("Checked {pages} pages ({bytes}) against a model. Not one byte was wrong."))
}

struct Demo {
    tenant: Tenant,
    writer: LogWriter,
    model: Model,
    pages_checked: u64,
}

impl Demo {
    /// Appends entries, and returns the last position once it can be read.
    async fn ingest(&mut self, entries: usize) -> Result<Lsn> {
        for _ in 0..entries {
            self.writer.append(self.model.next_entry()).await?;
        }
        Ok(self.writer.wait_ingested(self.model.tip()).await?.lsn)
    }

    async fn check_from(&mut self, oldest: Lsn) -> Result<()> {
        let numbers: Vec<PageNo> = (0..PAGES).map(PageNo).collect();
        let generation = self.writer.progress().generation;
        for step in 0..POSITIONS {
            let lsn = Lsn(oldest.0 + (self.model.tip().0 - oldest.0) * step / (POSITIONS - 1));
            let read = self.tenant.read(Position { lsn, generation }, &numbers).await?;
            for (number, expected) in self.model.pages_at(lsn).iter().enumerate() {
                let exact = read.pages.get(number).is_some_and(|page| page.bytes == *expected);
                ensure!(exact, "page {number} is wrong at position {lsn}");
                self.pages_checked += 1;
            }
        }
        Ok(())
    }

    async fn check_refused(&self, lsn: Lsn, code: ErrorCode) -> Result<()> {
        match self.tenant.read_page(lsn, PageNo(0)).await {
            Err(refusal) if refusal.error.code == code => Ok(()),
            Err(other) => Err(other.into()),
            Ok(_) => bail!("a read at position {lsn} was answered, and should have been {code}"),
        }
    }
}
