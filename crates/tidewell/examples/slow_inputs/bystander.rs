//! A second tenant that keeps making small requests on every kind of server thread, and times them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use tidewell_protocol::http::Route;
use tidewell_types::{Change, Entry, Lsn, Mark, PageNo};
use tokio_util::sync::CancellationToken;

use crate::access::Access;

const PAUSE: Duration = Duration::from_millis(2);
/// The client gives up a connection that is silent for much longer than this.
pub const STALL: Duration = Duration::from_secs(1);

/// How long one request of the bystander took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    pub request: &'static str,
    pub elapsed: Duration,
    /// The most CPU time that any one of the server's worker threads used meanwhile. Unlike
    /// `elapsed`, this does not grow while other programs keep the server off its cores.
    pub cpu: Duration,
}

impl Delay {
    /// The longer request, with the larger CPU time of the two.
    pub fn worse(self, other: Delay) -> Delay {
        let longer = if other.elapsed > self.elapsed { other } else { self };
        Delay { cpu: self.cpu.max(other.cpu), ..longer }
    }
}

/// A tenant of the bystander.
pub struct Target {
    pub route: Route,
    /// Its URL on its server.
    pub url: String,
}

pub struct Bystander {
    watch: Arc<Stopwatch>,
    thread: JoinHandle<Result<()>>,
}

struct Stopwatch {
    access: Access,
    /// The `schedstat` of each thread that the server had when it was idle.
    threads: Vec<File>,
    worst: Mutex<Delay>,
    stop: CancellationToken,
}

impl Bystander {
    /// It runs on a thread of its own, so that building an attack does not count as a delay.
    /// The tenant `cold` is evicted before each of its reads.
    pub fn start(
        access: Access,
        warm: Target,
        cold: Target,
        server_pid: u32,
        readers: usize,
    ) -> Result<Bystander> {
        let tasks = fs::read_dir(format!("/proc/{server_pid}/task"))?.flatten();
        let threads = tasks.flat_map(|task| File::open(task.path().join("schedstat"))).collect();
        let (worst, stop) = (Mutex::default(), CancellationToken::new());
        let watch = Arc::new(Stopwatch { access, threads, worst, stop });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let own = watch.clone();
        let thread = std::thread::spawn(move || runtime.block_on(own.run(&warm, &cold, readers)));
        Ok(Bystander { watch, thread })
    }

    /// The worst delay of the requests that have ended since the last call.
    pub fn take_worst(&self) -> Delay {
        std::mem::take(&mut self.watch.worst.lock().expect("no holder panics"))
    }

    /// Waits for the requests under way, and returns the worst delay that has not been taken.
    pub fn stop(self) -> Result<Delay> {
        self.watch.stop.cancel();
        self.thread.join().expect("the bystander does not panic")?;
        Ok(*self.watch.worst.lock().expect("no holder panics"))
    }
}

impl Stopwatch {
    async fn run(&self, warm: &Target, cold: &Target, readers: usize) -> Result<()> {
        let (Target { route, url }, access) = (warm, &self.access);
        // The server deals connections to its readers' threads in turn.
        let reads = join_all((0..readers).map(async |_| {
            let line = access.line(route).await?;
            self.repeat("read", async || line.read(Lsn(0), vec![PageNo(0)]).await).await
        }));
        let (writer, mut end) = (access.line(route).await?, Mark::default());
        let appends = self.repeat("append", async || {
            let changes = vec![(PageNo(1), Change::<&[u8]>::Add { offset: 0, value: 1 })];
            let mut entries = Vec::new();
            Entry { lsn: Lsn(end.lsn.0 + 1), changes }.encode(&mut entries)?;
            end = writer.append(end, entries).await?;
            Ok(())
        });
        let (http, url) = (access.http()?, format!("{url}/pages/0?lsn=0"));
        let http_reads =
            self.repeat("HTTP read", async || access.send(&http, http.get(&url)).await);
        // Other HTTP requests share their threads with flushes, compaction and downloads.
        let states =
            self.repeat("HTTP state", async || access.send(&http, http.get(&warm.url)).await);
        let (reads, appends, http_reads, states, cold_reads) =
            tokio::join!(reads, appends, http_reads, states, self.read_cold(cold));
        reads.into_iter().chain([appends, http_reads, states, cold_reads]).collect()
    }

    /// Each of these reads waits for the store, and so for several turns of the background threads.
    async fn read_cold(&self, Target { route, url }: &Target) -> Result<()> {
        let (line, http) = (self.access.line(route).await?, self.access.http()?);
        let changes = vec![(PageNo(0), Change::<&[u8]>::Add { offset: 0, value: 1 })];
        let mut entries = Vec::new();
        Entry { lsn: Lsn(1), changes }.encode(&mut entries)?;
        line.flush(line.append(Mark::default(), entries).await?).await?;
        let evict = async || self.access.send(&http, http.post(format!("{url}/evict"))).await;
        self.repeat_after(evict, "cold read", async || line.read(Lsn(1), vec![PageNo(0)]).await)
            .await
    }

    async fn repeat(
        &self,
        request: &'static str,
        send: impl AsyncFnMut() -> Result<()>,
    ) -> Result<()> {
        self.repeat_after(async || Ok(()), request, send).await
    }

    /// Only `send` is timed.
    async fn repeat_after(
        &self,
        mut prepare: impl AsyncFnMut() -> Result<()>,
        request: &'static str,
        mut send: impl AsyncFnMut() -> Result<()>,
    ) -> Result<()> {
        while !self.stop.is_cancelled() {
            prepare().await?;
            let (cpu_before, began) = (self.cpu_times(), Instant::now());
            let sent = send().await;
            let elapsed = began.elapsed();
            let used = self.cpu_times().into_iter().zip(cpu_before);
            let cpu = used.map(|(now, before)| now.saturating_sub(before)).max();
            let delay = Delay { request, elapsed, cpu: cpu.unwrap_or_default().min(elapsed) };
            {
                let mut worst = self.worst.lock().expect("no holder panics");
                *worst = worst.worse(delay);
            }
            // A request that fails after a long delay is a finding, and not a fault of the search.
            if sent.is_err() && elapsed >= STALL {
                break;
            }
            sent?;
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }

    fn cpu_times(&self) -> Vec<Duration> {
        let nanos = |file: &File| {
            let mut text = [0; 80];
            let length = file.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.split(' ').next()?.parse().ok()
        };
        self.threads.iter().map(|file| Duration::from_nanos(nanos(file).unwrap_or(0))).collect()
    }
}
