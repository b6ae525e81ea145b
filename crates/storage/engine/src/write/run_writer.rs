//! Writes a stratum: versions go in, in order, and layers of about the target size come out.
//!
//! It holds one extent and one table in memory, however large the stratum. Everything that it writes
//! passes its [`Audit`], and it gives no stratum that fails that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use tidewell_cache::{EXTENT_BYTES, Provisional, Source, Staged, Staging};
use tidewell_index::{Upload, UploadError, Uploaded};
use tidewell_layer::{Layer, LayerWriter, Stratum, Tile, TimeRange, Version};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::{Lsn, PageNo, Record, TimeRun};
use tokio::task::coop::unconstrained;
use tokio_util::task::AbortOnDropHandle;

use crate::audit::{Audit, AuditedPart, Claim, Origin, Tally, Unaccounted, planted};
use crate::compact::turn::{Halt, Turn};
use crate::state::attachment::Attachment;

/// A cold read fetches a layer's whole table, so a layer of tiny records ends early.
const MAX_RUNS: usize = 1 << 17;
/// A merge's layers last, and leave the disk. With this many runs a table has about 150 KB.
const MAX_MERGED_RUNS: usize = 1 << 14;
/// A stratum is never divided among chunks of the index, and each layer costs a PUT. So once a
/// stratum has this many layers, the rest have at least the server's own size.
const MAX_SMALL_LAYERS: usize = 4096;
/// Compressing this much takes a few hundred microseconds; then other tasks get the thread.
const BYTES_PER_TURN: usize = 64 << 10;

/// Where the layers go as they are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// Pinned in the cache, to be uploaded afterwards, so that a flush waits for neither the store
    /// nor the disk. They are written to the disk unless they are [written around](crate::state::write_around) it.
    Pinned { is_local: bool },
    /// Uploaded, and kept on the disk too if there is room.
    DiskAndStore,
    /// The same, but nothing waits for the disk. As a flush's, those writes may be dropped.
    StoreThenDisk,
    /// Uploaded only, because few reads will want them.
    Store,
    /// Uploaded only, although reads at the tip will want them: they are written around the disk.
    AroundDisk,
}

impl Destination {
    fn is_pinned(self) -> bool {
        matches!(self, Destination::Pinned { .. })
    }

    /// `None` if the cache does not see the layers.
    fn source(self) -> Option<Source> {
        match self {
            Destination::Pinned { is_local: true } | Destination::StoreThenDisk => {
                Some(Source::Flush)
            }
            Destination::Pinned { is_local: false } => Some(Source::FlushAroundDisk),
            Destination::DiskAndStore => Some(Source::Compaction),
            Destination::Store | Destination::AroundDisk => None,
        }
    }
}

/// A finished stratum, and its new layers according to when they are uploaded.
pub struct Written {
    pub stratum: Stratum,
    pub uploaded: Vec<Result<Uploaded, UploadError>>,
    pub waiting: Vec<(Staged, Upload)>,
    /// The cache's copies of the new layers, for [`Attachment::keep_copies`].
    pub copies: Vec<Provisional>,
}

/// The uploaded layers of one [part](crate::compact::parts) of a compaction.
pub struct WrittenPart {
    audit: AuditedPart,
    tiles: Vec<Tile>,
    begun: Vec<PageNo>,
    uploaded: Vec<Result<Uploaded, UploadError>>,
    copies: Vec<Provisional>,
    times: Option<TimeRange>,
    dropped_pages: u64,
}

struct Current {
    first_page: PageNo,
    writer: LayerWriter,
    staging: Option<Staging>,
    upload: Upload,
}

impl Current {
    fn is_full_before(&self, page: PageNo, layer_bytes: u64, most_runs: usize) -> bool {
        self.first_page < page
            && (self.writer.version_bytes() >= layer_bytes || self.writer.runs() >= most_runs)
    }
}

pub struct RunWriter<'a> {
    attachment: &'a Attachment,
    audit: Box<Audit<'a>>,
    destination: Destination,
    layer_bytes: u64,
    most_runs: usize,
    expected_bytes: u64,
    /// For the extents that it is filling and uploading.
    memory_bytes: u64,
    /// Boxed, since the thousands of jobs that can wait for a turn have none.
    current: Option<Box<Current>>,
    bytes_this_turn: usize,
    tiles: Vec<Tile>,
    /// How many layers the whole stratum has, if other writers add to it too.
    shared_layers: Option<&'a AtomicUsize>,
    /// The range of the times in its first layer.
    times: Option<TimeRange>,
    /// See [`Stratum::dropped_pages`].
    pub dropped_pages: u64,
    /// How many cuts it has been asked to make.
    cuts: u64,
    /// The first page of each new layer. Their `uploaded` and `copies` are in the same order.
    begun: Vec<PageNo>,
    /// The ends of the last layers' uploads, which go on while the next is made. Each comes with the
    /// bytes that it held when it was left to itself.
    finishing: VecDeque<(AbortOnDropHandle<Result<Uploaded, UploadError>>, u64)>,
    most_finishing: usize,
    /// Whether the current layer is left to the commit, if it is small.
    may_be_inline: bool,
    uploaded: Vec<Result<Uploaded, UploadError>>,
    waiting: Vec<(Staged, Upload)>,
    copies: Vec<Provisional>,
}

impl<'a> RunWriter<'a> {
    pub fn new(
        attachment: &'a Attachment,
        destination: Destination,
        expected_bytes: u64,
        audit: Audit<'a>,
    ) -> Self {
        RunWriter {
            attachment,
            audit: Box::new(audit),
            destination,
            layer_bytes: attachment.layer_bytes(),
            most_runs: MAX_RUNS,
            expected_bytes,
            memory_bytes: u64::MAX,
            current: None,
            bytes_this_turn: 0,
            tiles: Vec::new(),
            shared_layers: None,
            times: None,
            dropped_pages: 0,
            cuts: 0,
            begun: Vec::new(),
            finishing: VecDeque::new(),
            most_finishing: 1,
            may_be_inline: false,
            uploaded: Vec::new(),
            waiting: Vec::new(),
            copies: Vec::new(),
        }
    }

    /// Makes it the writer of one part of a stratum, all of whose writers count their `layers` together.
    pub fn for_part(self, layers: &'a AtomicUsize) -> Self {
        RunWriter { shared_layers: Some(layers), ..self }
    }

    /// Makes it the writer of a merge.
    pub fn keep_tables_small(&mut self) {
        self.most_runs = MAX_MERGED_RUNS;
    }

    /// Bounds the output that it keeps in memory, and the layers that it uploads behind the current
    /// one, from its next layer on.
    pub fn hold_at_most(&mut self, bytes: u64, layers: usize) {
        (self.memory_bytes, self.most_finishing) = (bytes, layers);
    }

    /// Makes sure that a new layer covers `page`, which must be above all that were added.
    /// This comes before the first version of each page, and before anything else for page 0.
    pub async fn reach(&mut self, page: PageNo) {
        if self.shared_layers.map_or(self.tiles.len(), |it| it.load(Relaxed)) >= MAX_SMALL_LAYERS {
            self.layer_bytes = self.layer_bytes.max(self.attachment.context.config.layer_bytes);
        }
        if self
            .current
            .as_ref()
            .is_some_and(|it| it.is_full_before(page, self.layer_bytes, self.most_runs))
        {
            self.end_layer().await;
            // Layers may be so small that none has the bytes of a turn.
            self.attachment.context.give_way().await;
        }
        self.current.get_or_insert_with(|| {
            self.begun.push(page);
            self.audit.note_tile(page);
            let Attachment { context, namespace, .. } = self.attachment;
            let object = self.attachment.writer.names.next();
            let stage = |source| {
                let staging = context.cache.stage(namespace.tenant.clone(), object.id(), source);
                self.copies.push(staging.provisional());
                staging
            };
            let mut writer = LayerWriter::new(object.name().clone(), object.id());
            writer.reserve(self.expected_bytes.min(self.layer_bytes).min(EXTENT_BYTES) as usize);
            let sent_bytes = self.memory_bytes.saturating_sub(EXTENT_BYTES);
            Box::new(Current {
                first_page: page,
                writer,
                staging: self.destination.source().map(stage),
                upload: Upload::new(&context.store, object).sending_at_most(sent_bytes),
            })
        });
    }

    /// Adds to the stratum's time list, after page 0 has been reached and before any version.
    pub async fn add_times(&mut self, runs: &[TimeRun]) {
        let writer = &mut self.current.as_mut().expect("page 0 was reached").writer;
        for &run in runs {
            writer.add_time(run);
            let own = TimeRange { lowest_ms: run.unix_ms, highest_ms: run.unix_ms };
            self.times = Some(self.times.map_or(own, |times| times.union(own)));
        }
        self.bytes_this_turn += size_of_val(runs);
        self.drain().await;
    }

    /// Adds a version of the page that was reached last. [`RunWriter::drain`] should follow soon.
    pub fn add(&mut self, version: Version, origin: Origin) {
        self.add_known(version, version.record.is_base(&*self.attachment.context.redo), origin);
    }

    /// The same, for a caller that knows whether the version is a base.
    #[inline]
    pub fn add_known(&mut self, version: Version, is_base: bool, origin: Origin) {
        let Version { page, lsn, .. } = version;
        if planted::loses_page(page) || planted::loses_record(page, lsn) {
            return;
        }
        self.audit.note_version(page, lsn, origin);
        self.write(version, is_base);
    }

    /// Adds a page as of `lsn`, which has been reached if it [is stored](Claim::is_stored).
    pub fn add_image(&mut self, claim: Claim, lsn: Lsn, packed: &[u8]) {
        if planted::loses_page(claim.page) {
            return;
        }
        self.audit.note_image(claim, lsn);
        if claim.is_stored {
            self.write(Version { page: claim.page, lsn, record: Record::PackedBase(packed) }, true);
        }
    }

    /// Whether a job that reads strata should audit before its next page, to bound the memory of that audit.
    pub fn is_audit_due(&self) -> bool {
        self.audit.is_due()
    }

    /// Compares the pages below `next` with the input strata. Such a job must end with `None`, for all.
    pub async fn audit_below(&mut self, turn: &Turn<'_>, next: Option<PageNo>) -> Result<(), Halt> {
        Box::pin(self.audit.compare_below(turn, &self.tiles, next)).await
    }

    #[inline]
    fn write(&mut self, version: Version, is_base: bool) {
        self.current.as_mut().expect("its page was reached").writer.add(version, is_base);
        self.bytes_this_turn += version.record.stored().len();
    }

    /// Reserves the room for one more cut, if the tenant's limit on stored bytes leaves it.
    pub fn reserve_cut(&mut self) -> bool {
        self.cuts += 1;
        self.attachment.writer.log.lock().size_limit.has_room_for_cuts(self.cuts)
    }

    /// Whether [`RunWriter::drain`] has anything to do.
    pub fn is_turn_over(&self) -> bool {
        self.bytes_this_turn >= BYTES_PER_TURN
    }

    /// Passes on whole extents, and lets other tasks run now and then.
    pub async fn drain(&mut self) {
        if !self.is_turn_over() {
            return;
        }
        PROCESS_MEMORY.charge(std::mem::take(&mut self.bytes_this_turn));
        self.finish_uploads(usize::MAX, self.memory_bytes.saturating_sub(self.bytes_in_layer()))
            .await;
        let Current { writer, staging, upload, .. } =
            self.current.as_deref_mut().expect("it has bytes");
        // On small records of rows, LZ4 is two thirds of a flush's work and saves a fifth of its bytes.
        writer.set_hurried(self.destination.is_pinned());
        while let Some(extent) = writer.take(EXTENT_BYTES as usize) {
            if !self.destination.is_pinned() {
                upload.push(extent.clone()).await;
            }
            if let Some(staging) = staging {
                staging.add(extent).await;
            }
        }
        self.attachment.context.give_way().await;
    }

    /// Covers the pages from `first_page` on with a layer that exists already.
    pub async fn share(&mut self, first_page: PageNo, layer: &Arc<Layer>) {
        self.end_layer().await;
        self.audit.note_tile(first_page);
        self.tiles.push(Tile { first_page, layer: layer.clone() });
    }

    pub fn destination(&self) -> Destination {
        self.destination
    }

    pub fn bytes_in_layer(&self) -> u64 {
        self.current.as_ref().map_or(0, |current| current.writer.bytes())
    }

    pub fn runs_in_layer(&self) -> usize {
        self.current.as_ref().map_or(0, |current| current.writer.runs())
    }

    /// The memory that its current layer, its unfinished uploads and its audit take.
    pub fn held_bytes(&self) -> u64 {
        let current = self.current.iter().map(|it| it.writer.held_bytes() + it.upload.held_bytes());
        let unfinished = self.finishing.iter().filter(|(upload, _)| !upload.is_finished());
        current.chain(unfinished.map(|&(_, bytes)| bytes)).sum::<u64>() + self.audit.held_bytes()
    }

    /// Whether stopping before `page` would leave no small layer. A tenant that has chosen huge
    /// layers does not get longer turns by that.
    pub fn may_pause_at(&self, page: PageNo) -> bool {
        let layer_bytes = self.layer_bytes.min(self.attachment.context.config.layer_bytes);
        self.current
            .as_ref()
            .is_none_or(|current| current.is_full_before(page, layer_bytes, self.most_runs))
    }

    /// Ends the current layer, and waits for its upload. No buffer is left.
    pub async fn upload_all(&mut self) {
        self.end_layer().await;
        self.finish_uploads(0, 0).await;
    }

    /// Ends all uploads, and returns the first page of the first new layer that is not in the store.
    /// It may follow a call that was cancelled. Not for [`Destination::Pinned`].
    pub fn stop(&mut self) -> Option<PageNo> {
        unconstrained(self.finish_uploads(0, 0)).now_or_never();
        self.finishing.clear();
        self.current = None;
        let saved = self.uploaded.iter().take_while(|uploaded| uploaded.is_ok()).count();
        self.begun.get(saved).copied()
    }

    /// After [`RunWriter::stop`], forgets the layers from `page` on, so that they can be written again.
    pub fn rewind(&mut self, page: PageNo) {
        let kept = self.begun.partition_point(|&first_page| first_page < page);
        self.audit.rewind(page);
        self.begun.truncate(kept);
        self.uploaded.truncate(kept);
        self.copies.truncate(kept);
        self.tiles.retain(|tile| tile.first_page < page);
    }

    /// Gives up what it has written, after [`RunWriter::upload_all`].
    pub fn into_part(self) -> WrittenPart {
        let RunWriter { audit, tiles, begun, uploaded, copies, times, dropped_pages, .. } = self;
        let audit = audit.into_part();
        WrittenPart { audit, tiles, begun, uploaded, copies, times, dropped_pages }
    }

    /// Adds the next part of the stratum, in place of writing it.
    pub fn append(&mut self, part: WrittenPart) {
        self.audit.append(part.audit, &part.tiles);
        self.tiles.extend(part.tiles);
        self.begun.extend(part.begun);
        self.uploaded.extend(part.uploaded);
        self.copies.extend(part.copies);
        (self.times, self.dropped_pages) = (self.times.or(part.times), part.dropped_pages);
    }

    pub async fn finish(mut self, start: Lsn, end: Lsn) -> Result<Written, Unaccounted> {
        self.upload_all().await;
        let stratum = Stratum::new(start, end, self.tiles).expect("pages were reached in order");
        self.audit.finish(&stratum, &self.begun)?;
        let stratum = stratum.with_times(self.times).with_dropped_pages(self.dropped_pages);
        Ok(Written { stratum, uploaded: self.uploaded, waiting: self.waiting, copies: self.copies })
    }

    /// As [`RunWriter::finish`], but a stratum of one small layer is left for its commit to carry.
    pub async fn finish_inline(mut self, start: Lsn, end: Lsn) -> Result<Written, Unaccounted> {
        self.may_be_inline = self.tiles.is_empty();
        self.finish(start, end).await
    }

    async fn end_layer(&mut self) {
        let Some(Current { first_page, writer, staging, mut upload }) =
            self.current.take().map(|it| *it)
        else {
            return;
        };
        self.bytes_this_turn = 0;
        if let Some(layers) = self.shared_layers {
            layers.fetch_add(1, Relaxed);
        }
        let finished = writer.finish();
        let rest = finished.rest.clone();
        let layer = match staging {
            None => Arc::new(finished.layer),
            Some(staging) => {
                let staged = staging.finish(finished).await;
                let layer = staged.layer().clone();
                if self.destination.is_pinned() {
                    self.tiles.push(Tile { first_page, layer });
                    return self.waiting.push((staged, upload));
                }
                layer
            }
        };
        self.tiles.push(Tile { first_page, layer: layer.clone() });
        if self.may_be_inline
            && layer.bytes == rest.len() as u64
            && layer.bytes <= self.attachment.context.config.inline_layer_bytes
        {
            return self.uploaded.push(upload.into_inline(layer, vec![rest]));
        }
        let held_bytes = upload.held_bytes() + rest.len() as u64;
        let room_bytes = self.memory_bytes.saturating_sub(held_bytes);
        self.finish_uploads(self.most_finishing - 1, room_bytes).await;
        let finishing = tokio::spawn(async move {
            upload.push(rest).await;
            upload.finish(layer).await
        });
        self.finishing.push_back((AbortOnDropHandle::new(finishing), held_bytes));
    }

    /// Waits for the oldest uploads, until the others are at most so many and hold at most so much.
    async fn finish_uploads(&mut self, most: usize, most_bytes: u64) {
        while self.finishing.len() > most
            || self.finishing.iter().map(|(_, bytes)| bytes).sum::<u64>() > most_bytes
        {
            let outcome = (&mut self.finishing[0].0).await;
            self.finishing.pop_front();
            self.uploaded.push(match outcome {
                Ok(uploaded) => uploaded,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and will drop this task too.
                Err(_) => std::future::pending().await,
            });
        }
    }
}

/// Tries the store with a layer that no index will name, and that the next sweep removes.
pub async fn upload_empty_layer(attachment: &Attachment, start: Lsn, end: Lsn) -> Arc<Layer> {
    let audit = Audit::of_log(Tally::default());
    let mut output = RunWriter::new(attachment, Destination::Store, 0, audit);
    output.reach(PageNo(0)).await;
    let written = output.finish(start, end).await.expect("it has no input");
    written.stratum.tiles()[0].layer.clone()
}
