//! A cluster of one server, and tenants whose every page is known.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use tempfile::TempDir;
use tidewell_client::{Client, ClientOptions, Tenant, WriterOptions};
use tidewell_emulator::{Control, LoggedRequest, Method};
use tidewell_index::keys::{CHUNK_SUFFIX, INDEXES, OBJECTS};
use tidewell_local::{Cluster, Node, Options};
use tidewell_protocol::http::{Compaction, CreateTenant, Route};
use tidewell_protocol::wire::{Operation, Request, Target};
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo, TenantSettings};
use tokio::time::{Instant, sleep};

pub const SERVER: Node = Node::Server(0);
/// Long enough that only a hang reaches it.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    pub store: Control,
    _directory: TempDir,
}

impl Rig {
    pub async fn launch() -> Rig {
        Rig::launch_with(|_| {}).await
    }

    /// No request is timed out and no log is flushed by age, so only the test decides what happens.
    pub async fn launch_with(adjust: impl FnOnce(&mut Options)) -> Rig {
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut options = Options::new(env!("CARGO_BIN_EXE_tidewell"), directory.path(), 1);
        options.patience = PATIENCE;
        options.servers[0].args.push("--store-timeout-ms=3600000".into());
        options.servers[0].args.push("--max-undurable-seconds=100000000".into());
        options.servers[0].open_files = Some(1024);
        adjust(&mut options);
        let cluster = Cluster::launch(options).await.unwrap();
        let client = Client::new(&cluster.url(), ClientOptions::default()).unwrap();
        let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
        let client = client.with_deadline(PATIENCE);
        let rig = Rig { cluster, client, store, _directory: directory };
        rig.pause_compaction().await;
        rig
    }

    /// Starts the server again. It may not be ready yet.
    pub async fn start(&self) {
        self.cluster.start(SERVER).await.unwrap();
        self.pause_compaction().await;
    }

    async fn pause_compaction(&self) {
        let url = format!("{}/v1/compaction", self.cluster.url_of(SERVER));
        let request = http().put(url).json(&Compaction { paused: true });
        request.send().await.unwrap().error_for_status().unwrap();
    }

    pub async fn get(&self, path: &str) -> reqwest::Response {
        http().get(format!("{}{path}", self.cluster.url_of(SERVER))).send().await.unwrap()
    }

    pub async fn metric(&self, name: &str) -> u64 {
        let text = self.get("/metrics").await.text().await.unwrap();
        let prefix = format!("tidewell_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Waits for the writes to the disk, which run beside a flush's upload and may end after it.
    pub async fn finish_writes(&self) {
        let are_written = async || self.metric("unwritten_bytes").await == 0;
        eventually("the layers were written", are_written).await;
    }

    pub async fn create(&self, name: &str, layer_bytes: Option<u64>) -> Tenant {
        let settings = TenantSettings { layer_bytes, ..TenantSettings::default() };
        let create = CreateTenant { server: None, settings };
        self.client.create_tenant(&name.parse().unwrap(), &create).await.unwrap()
    }

    /// A server that is taking up its disk has a file beside them for a moment.
    pub fn directories(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.cluster.dir_of(SERVER).join("layers")).unwrap();
        entries.map(|entry| entry.unwrap().path()).filter(|it| !it.ends_with("probe.tmp")).collect()
    }

    pub fn files(&self) -> BTreeSet<PathBuf> {
        let entries = self.directories().into_iter().flat_map(|path| fs::read_dir(path).unwrap());
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// The GETs of layers in the emulator's log.
    pub async fn layer_requests(&self) -> Vec<LoggedRequest> {
        let mut log = self.store.log().await.unwrap();
        // A root is read with its whole object, or as the last 64 KiB of that.
        let is_inline_layer = |it: &LoggedRequest| {
            it.key.starts_with(INDEXES) && it.range.is_some() && it.bytes != 64 << 10
        };
        log.retain(|it| it.method == Method::Get);
        log.retain(|it| it.key.starts_with(OBJECTS) || is_inline_layer(it));
        log.retain(|it| !it.key.contains(CHUNK_SUFFIX) && it.key != "objects/.probe");
        log
    }
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap()
}

pub fn size_from_environment(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        sleep(Duration::from_millis(10)).await;
    }
}

/// Does `work` for each item, many at a time, and returns the results in order.
pub async fn for_all<Item, T>(
    items: impl IntoIterator<Item = Item>,
    work: impl AsyncFn(Item) -> T,
) -> Vec<T> {
    stream::iter(items).map(|item| work(item)).buffered(64).collect().await
}

/// What pages hold: so many random bytes, and then zeros.
#[derive(Clone, Copy)]
pub struct Pattern {
    pub seed: u64,
    pub random_bytes: usize,
}

impl Pattern {
    pub const DENSE: Pattern = Pattern { seed: 0, random_bytes: PAGE_BYTES };

    pub fn sparse(seed: u64) -> Pattern {
        Pattern { seed, random_bytes: 32 }
    }

    pub fn page(self, page: u64) -> Vec<u8> {
        let mut bytes = vec![0; PAGE_BYTES];
        fastrand::Rng::with_seed(self.seed << 32 | page).fill(&mut bytes[..self.random_bytes]);
        bytes
    }

    /// Writes page P at position P + 1, and returns once that is ingested. Nothing is sent again.
    pub async fn write(self, tenant: &Tenant, pages: Range<u64>) {
        let options = WriterOptions { capacity_bytes: 1 << 30, ..WriterOptions::default() };
        let writer = tenant.open_writer(options).await.unwrap();
        for page in pages.clone() {
            let changes = vec![(PageNo(page), Change::Image { data: self.page(page) })];
            writer.append(&Entry { lsn: Lsn(page + 1), changes }).await.unwrap();
        }
        writer.wait_ingested(Lsn(pages.end)).await.unwrap();
    }

    pub async fn save(self, tenant: &Tenant, pages: Range<u64>) {
        self.write(tenant, pages.clone()).await;
        assert_eq!(tenant.flush().await.unwrap().durable_lsn, Lsn(pages.end));
    }

    /// Checks every byte of `pages`, and says whether any had to wait for the store.
    pub async fn check(self, tenant: &Tenant, pages: Range<u64>) -> bool {
        let numbers: Vec<_> = pages.clone().map(PageNo).collect();
        let batch = tenant.read(Lsn(pages.end), &numbers).await.unwrap();
        for (page, read) in pages.zip(&batch.pages) {
            assert!(read.bytes == self.page(page), "page {page} of {} is wrong", tenant.name());
        }
        batch.pages.iter().any(|read| read.waited_on_store)
    }
}

/// A read for the binary protocol, which may wait for as long as it likes.
pub fn read_request(route: &Route, lsn: u64, pages: impl IntoIterator<Item = u64>) -> Request {
    let Route { tenant, incarnation, generation, .. } = route.clone();
    let pages = pages.into_iter().map(PageNo).collect();
    Request::Tenant {
        target: Target { tenant, incarnation, generation },
        wait_ms: u32::MAX,
        operation: Operation::Read { lsn: Lsn(lsn), pages },
    }
}
