//! What a server counts about its tenants, with no label for each tenant.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tidewell_types::{ErrorCode, ThrottleCause};

use crate::shared::commit_metrics::CommitMetrics;
use crate::shared::read_metrics::ReadMetrics;

#[derive(Default)]
pub struct Metrics {
    pub reads: ReadMetrics,
    pub commits: CommitMetrics,
    corrupt_reads: Counter,
    unavailable_reads: Counter,
    pub ingested_bytes: Counter,
    pub held_appends: Counter,
    pub rate_limited_reads: Counter,
    pub rate_limited_appends: Counter,
    pub full_appends: Counter,
    pub refused_attaches: Counter,
    pub head_checks: Counter,
    pub lease_extensions: Counter,
    /// By [`ThrottleCause`].
    pub throttled_appends: [Counter; ThrottleCause::ALL.len()],
    pub inline_images: Counter,
    pub flushes: Counter,
    pub flushed_bytes: Counter,
    pub tail_reads: Counter,
    pub shed_tails: Counter,
    pub loaded_tails: Counter,
    pub images_from_tails: Counter,
    pub image_base_reads: Counter,
    pub cold_cuts: Counter,
    pub compactions: Counter,
    pub inline_flushes: Counter,
    pub inline_merges: Counter,
    pub verified_cached_pages: Counter,
    pub wrong_cached_pages: Counter,
    pub compacted_bytes: Counter,
    pub refused_outputs: Counter,
    pub audit_reads: Counter,
}

impl Metrics {
    /// Counts a layer that could not be read, unless that was because the tenant has moved.
    pub fn record_failed_read(&self, code: ErrorCode) {
        self.corrupt_reads.inc_by((code == ErrorCode::Corrupt).into());
        self.unavailable_reads.inc_by((code == ErrorCode::Unavailable).into());
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(self.reads.clone()));
        registry.register_collector(Box::new(self.commits.clone()));
        for cause in ThrottleCause::ALL {
            let name = format!("appends_throttled_by_{}", cause.label());
            let help = format!("Appends of a tenant that were delayed or held because {cause}");
            registry.register(name, help, self.throttled_appends[cause as usize].clone());
        }
        for (name, help, counter) in [
            ("corrupt_reads", "Reads that met damage in the store", &self.corrupt_reads),
            ("unavailable_reads", "Reads that the store did not answer", &self.unavailable_reads),
            ("ingested_bytes", "Bytes of log accepted", &self.ingested_bytes),
            ("held_appends", "Appends that had to wait for room", &self.held_appends),
            ("rate_limited_reads", "Reads refused by a tenant's limit", &self.rate_limited_reads),
            ("rate_limited_appends", "Appends delayed by such a limit", &self.rate_limited_appends),
            ("full_appends", "Appends refused for a tenant's size", &self.full_appends),
            ("refused_attaches", "Attaches whose index did not fit", &self.refused_attaches),
            ("head_checks", "Checks that an attachment still owns its tenant", &self.head_checks),
            (
                "lease_extensions",
                "Reads of the revocations that stood in for a late renewal",
                &self.lease_extensions,
            ),
            ("inline_images", "Records replaced by their page", &self.inline_images),
            ("flushes", "Memtables flushed", &self.flushes),
            ("flushed_bytes", "Bytes of layers made by flushes", &self.flushed_bytes),
            ("tail_reads", "Misses that took records from a tail", &self.tail_reads),
            ("shed_tails", "Tails of pages that were given up for memory", &self.shed_tails),
            ("loaded_tails", "Times that tails were loaded from deltas", &self.loaded_tails),
            ("images_from_tails", "Image jobs that scanned no delta", &self.images_from_tails),
            ("image_base_reads", "Pages that those jobs read one by one", &self.image_base_reads),
            ("cold_cuts", "Cuts whose base was not in memory", &self.cold_cuts),
            ("inline_flushes", "Flushes saved inside their index", &self.inline_flushes),
            ("inline_merges", "Runs of inline layers merged", &self.inline_merges),
            ("compactions", "Compactions committed", &self.compactions),
            (
                "verified_cached_pages",
                "Cached pages compared with layers",
                &self.verified_cached_pages,
            ),
            (
                "wrong_cached_pages",
                "Cached pages that differed from layers, or were damaged in memory",
                &self.wrong_cached_pages,
            ),
            ("compacted_bytes", "Bytes of layers made by compactions", &self.compacted_bytes),
            (
                "refused_outputs",
                "Flushes and compactions whose output did not account for their input",
                &self.refused_outputs,
            ),
            ("audit_reads", "Reads of blocks that checks of outputs needed", &self.audit_reads),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
