//! Opens a tenant's file system: as its primary, which fences every earlier one, or in the past.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_client::{ClientOptions, Position, Tenant};
use tidewell_protocol::http::Point;
use tidewell_protocol::wire::MAX_READ_PAGES;
use tidewell_types::{Lsn, PAGE_BYTES, TenantName};
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::commit::Committer;
use crate::files::Files;
use crate::filesystem::{Primacy, Shared, State};
use crate::lane::Lane;
use crate::layout::{HEADER_PAGE, Header, Label, Primary, Record};
use crate::overlay::Overlay;
use crate::takeover::take_over;
use crate::tree::Tree;
use crate::volume::Volume;
use crate::{Error, FileSystem};

/// How many threads fetch pages.
const READ_LANES: usize = 3;
/// A write needs two pages at once, and those of concurrent writes must not displace each other.
const MIN_CACHE_PAGES: usize = 128;

/// Which tenant to open, and how.
#[derive(Clone, Debug)]
pub struct Options {
    /// The controllers' URLs, with commas between them.
    pub url: String,
    /// How to reach the cluster. The token may be renewed at any time.
    pub client: ClientOptions,
    /// The tenant, which must exist.
    pub tenant: TenantName,
    /// The size of the cache of pages. A write to a cached page is sent as patches.
    pub cache_bytes: usize,
    /// For how long the tenant may refuse or ignore requests before the file system fails.
    pub patience: Duration,
}

/// The durable position that a point in the tenant's history means. A synchronous commit is durable
/// before anybody hears of it, so only an explicit LSN can need a flush, and a `write` token.
pub async fn durable_position(tenant: &Tenant, point: Point) -> Result<Position, Error> {
    loop {
        let dated = match point {
            Point::UnixMs(unix_ms) => Some(tenant.lsn_at_ms(unix_ms).await?),
            _ => None,
        };
        let marks = tenant.marks().await?;
        let lsn = match (point, dated) {
            (Point::Lsn(lsn), _) if lsn > marks.ingested.lsn => {
                let (name, end) = (tenant.name(), marks.ingested.lsn);
                let why = format!("the log of {name} ends at {end}, before {lsn}");
                return Err(tidewell_types::Error::not_yet_ingested(why).into());
            }
            (Point::Lsn(lsn), _) if lsn > marks.durable.lsn => {
                tenant.save_seen(marks).await.map(|_| lsn)?
            }
            (Point::Lsn(lsn), _) => lsn,
            // After a failover, an LSN that was not durable may belong to another entry.
            (_, Some(dated)) if dated.generation != marks.generation => continue,
            (_, Some(dated)) => dated.lsn.min(marks.durable.lsn),
            (_, None) => marks.durable.lsn,
        };
        return Ok(Position { lsn, generation: marks.generation });
    }
}

/// The label of the database at a position, or `None` if the tenant has no complete one there.
pub async fn read_label(tenant: &Tenant, at: Position) -> Result<Option<Label>, Error> {
    Ok(read_header(tenant, at).await?.and_then(|(header, _)| header.label))
}

/// Returns `None` for an empty tenant, and fails for one that holds anything else.
pub(crate) async fn read_header(
    tenant: &Tenant,
    at: Position,
) -> Result<Option<(Header, Primary)>, Error> {
    if at.lsn == Lsn(0) {
        return Ok(None);
    }
    let (name, page) = (tenant.name().clone(), tenant.read_page(at, HEADER_PAGE).await);
    let page = page.map_err(|failed| failed.error)?.bytes;
    match Header::decode(&page) {
        Ok(Some(header)) => {
            Ok(Some((header, Primary::decode(&page).map_err(|why| Error::Malformed(name, why))?)))
        }
        Ok(None) if page.starts_with(b"TWSQLite") => Err(Error::Foreign(name, "a SQLite database")),
        Ok(None) => Err(Error::Foreign(name, "other data")),
        Err(why) => Err(Error::Malformed(name, why)),
    }
}

async fn load_tree(tenant: Tenant, at: Position) -> Result<Tree, Error> {
    let malformed = |why| Error::Malformed(tenant.name().clone(), why);
    let empty = || Error::Foreign(tenant.name().clone(), "nothing");
    let (header, _) = read_header(&tenant, at).await?.ok_or_else(empty)?;
    let read = |pages: Vec<_>| {
        let tenant = tenant.clone();
        async move { tenant.read(at, &pages).await.map(|batch| pages.into_iter().zip(batch.pages)) }
    };
    let mut batches =
        stream::iter(header.table_pages()).chunks(MAX_READ_PAGES).map(read).buffered(4);
    let mut records = Vec::new();
    while let Some(batch) = batches.try_next().await.map_err(|failed| failed.error)? {
        for (number, page) in batch {
            records.extend(Record::decode_page(&header, number, &page.bytes).map_err(malformed)?);
        }
    }
    Tree::load(header, records).map_err(malformed)
}

impl FileSystem {
    /// Fences any earlier primary, and opens the tenant's newest state. An empty tenant becomes an
    /// empty file system. One that holds anything else is refused, and left as it is.
    ///
    /// It returns once no earlier primary can answer any more. Whoever answers from this one must keep
    /// to its [lease](FileSystem::lease), and should [release](FileSystem::release) that in the end.
    pub async fn primary(options: &Options) -> Result<FileSystem, Error> {
        let stop = CancellationToken::new().drop_guard();
        let lane = Lane::start(options, READ_LANES as u64, stop.token().clone())?;
        let fence = lane.run(|tenant| take_over(tenant, options.patience)).await?;
        let at = Position { lsn: fence.marks.durable.lsn, generation: fence.marks.generation };
        let ((renewals, lease), sole_from) = (watch::channel(fence.expiry), fence.sole_from);
        let primacy = Primacy { place: fence.primary.place, lease };
        let opened = FileSystem::load(options, at, None, Some(primacy), stop).await?;
        lane.runtime.spawn(Committer::run(opened.shared.clone(), lane.tenant, fence, renewals));
        if Instant::now() < sole_from {
            tracing::info!("waiting out the lease of any earlier primary of {}", options.tenant);
            if let Ok(failure) = timeout_at(sole_from, opened.failure()).await {
                return Err(failure);
            }
        }
        Ok(opened)
    }

    /// Opens the state at a [durable position](durable_position). Its writes stay on this machine,
    /// and are lost when it is dropped.
    pub async fn past(options: &Options, at: Position) -> Result<FileSystem, Error> {
        let overlay = Overlay::new().map_err(Error::at("write in", &std::env::temp_dir()))?;
        FileSystem::load(options, at, Some(overlay), None, CancellationToken::new().drop_guard())
            .await
    }

    async fn load(
        options: &Options,
        at: Position,
        overlay: Option<Overlay>,
        primacy: Option<Primacy>,
        stop: DropGuard,
    ) -> Result<FileSystem, Error> {
        let start = |number| Lane::start(options, number as u64, stop.token().clone());
        let read_lanes = (0..READ_LANES).map(start).collect::<Result<Vec<_>, _>>()?;
        // Each lane learns the route now, so that it can read while the controllers are down.
        let connect = async move |tenant| read_header(&tenant, at).await;
        let connected = try_join_all(read_lanes[1..].iter().map(|lane| lane.run(connect)));
        let (tree, _) = tokio::try_join!(read_lanes[0].run(|it| load_tree(it, at)), connected)?;
        let cache_pages = (options.cache_bytes / PAGE_BYTES).max(MIN_CACHE_PAGES);
        let files = Files::new(tree, Volume::new(at.lsn, cache_pages, overlay));
        let shared = Shared {
            tenant: options.tenant.clone(),
            patience: options.patience,
            generation: at.generation,
            primacy,
            read_lanes,
            state: Mutex::new(State { files, wanted_lsn: at.lsn, fetched_at: Instant::now() }),
            failure: SetOnce::new(),
            work: Notify::new(),
            progressed: Notify::new(),
        };
        Ok(FileSystem { shared: Arc::new(shared), is_mounted: None, _stop_lanes: Arc::new(stop) })
    }
}
