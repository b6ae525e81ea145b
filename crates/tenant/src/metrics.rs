//! What a server counts about its tenants, with no label for each tenant.

use std::cell::Cell;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

/// Histograms take a lock, so only one read in this many is observed.
const READ_SAMPLE: u32 = 17;

pub struct Metrics {
    read_layers: Histogram,
    read_records: Histogram,
    pub ingested_bytes: Counter,
    pub held_appends: Counter,
    pub condensed_chains: Counter,
    pub flushes: Counter,
    pub flushed_bytes: Counter,
    pub compactions: Counter,
    pub compacted_bytes: Counter,
}

impl Metrics {
    pub fn new() -> Metrics {
        let layers = [1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32, 64, 256];
        let records = [1, 4, 16, 32, 64, 96, 112, 128, 160, 192, 256, 512, 1024, 8192];
        Metrics {
            read_layers: Histogram::new(layers.map(f64::from)),
            read_records: Histogram::new(records.map(f64::from)),
            ingested_bytes: Counter::default(),
            held_appends: Counter::default(),
            condensed_chains: Counter::default(),
            flushes: Counter::default(),
            flushed_bytes: Counter::default(),
            compactions: Counter::default(),
            compacted_bytes: Counter::default(),
        }
    }

    pub fn note_read(&self, layers: usize, records: u32) {
        thread_local!(static READS: Cell<u32> = const { Cell::new(0) });
        if READS.replace((READS.get() + 1) % READ_SAMPLE) == 0 {
            self.read_layers.observe(layers as f64);
            self.read_records.observe(records.into());
        }
    }

    pub fn register(&self, registry: &mut Registry) {
        for (name, help, histogram) in [
            ("read_layers", "Layers that a sampled read took records from", &self.read_layers),
            ("read_records", "Records that a sampled read applied", &self.read_records),
        ] {
            registry.register(name, help, histogram.clone());
        }
        for (name, help, counter) in [
            ("ingested_bytes", "Bytes of log accepted", &self.ingested_bytes),
            ("held_appends", "Appends that had to wait for room", &self.held_appends),
            ("condensed_chains", "Records replaced by their page", &self.condensed_chains),
            ("flushes", "Open layers flushed", &self.flushes),
            ("flushed_bytes", "Bytes of layers made by flushes", &self.flushed_bytes),
            ("compactions", "Compactions committed", &self.compactions),
            ("compacted_bytes", "Bytes of layers made by compactions", &self.compacted_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
