//! The keys of a workload file and their defaults.

#![expect(missing_docs, reason = "docs/workloads.md describes each key, under the same name")]

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_emulator::HistoryShape;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default = "one")]
    pub seed: i64,
    pub cluster: Cluster,
    #[serde(default)]
    pub store: Store,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(rename = "event", default)]
    pub events: Vec<Event>,
    #[serde(default)]
    pub max: BTreeMap<String, f64>,
    #[serde(default)]
    pub min: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    #[serde(default = "one")]
    pub servers: usize,
    #[serde(default = "default_cores")]
    pub cores: usize,
    pub disk_mb: f64,
    pub memory_mb: f64,
    #[serde(default = "default_timeout_ms")]
    pub timeout_ms: f64,
    #[serde(default)]
    pub disk_iops: f64,
    #[serde(default)]
    pub disk_mb_s: f64,
    #[serde(default)]
    pub zones: usize,
    #[serde(default = "one")]
    pub controllers: u32,
    #[serde(default)]
    pub idle_tenants: usize,
    #[serde(default)]
    pub tls_clients: bool,
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

fn default_cores() -> usize {
    16
}

fn default_timeout_ms() -> f64 {
    10_000.0
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Store {
    pub latency_ms: f64,
    pub latency_p99_ms: f64,
    pub conn_mb_s: f64,
    pub link_mb_s: f64,
    pub max_rps: f64,
    pub get_error: f64,
    pub put_error: f64,
    pub stall: f64,
    pub down: bool,
    pub max_mb: f64,
}

impl Default for Store {
    fn default() -> Self {
        Store {
            latency_ms: 20.0,
            latency_p99_ms: 100.0,
            conn_mb_s: 90.0,
            link_mb_s: 1250.0,
            max_rps: 0.0,
            get_error: 0.0,
            put_error: 0.0,
            stall: 0.0,
            down: false,
            max_mb: 30_000.0,
        }
    }
}

impl Store {
    /// These keys, with those of an event's `set` in their place.
    pub fn overridden(&self, set: &toml::Table) -> Result<Store, String> {
        let mut keys = toml::Table::try_from(self).map_err(|why| why.to_string())?;
        keys.extend(set.clone());
        keys.try_into().map_err(|why: toml::de::Error| why.message().to_owned())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    pub name: String,

    pub tenants: u32,
    pub pages: u32,
    pub server: i64,
    pub history_mb: f64,
    pub history_files: u64,
    pub layer_mb: f64,
    pub retain_mb: f64,
    pub warm: bool,
    pub compress: f64,
    pub content: Content,
    pub mix: Mix,
    pub record_bytes: u16,
    pub write_keys: WriteKeys,
    pub write_skew: f64,
    pub old_pages: u32,
    pub old_intervals: u32,
    pub old_deltas: u32,
    pub page_spacing: u32,
    pub tenants_of: String,

    pub awake: f64,
    pub wake_s: f64,
    pub tenant_skew: f64,
    pub read_keys: ReadKeys,
    pub read_skew: f64,
    pub read_span: f64,
    pub lsn: Position,
    pub lag_ms: f64,
    pub batch: u32,
    pub chain: u32,
}

impl Group {
    /// The keys that a group with `tenants_of` may not have.
    pub(super) const DATA_KEYS: [&str; 18] = [
        "tenants",
        "pages",
        "server",
        "history_mb",
        "history_files",
        "layer_mb",
        "retain_mb",
        "warm",
        "compress",
        "content",
        "mix",
        "record_bytes",
        "write_keys",
        "write_skew",
        "old_pages",
        "old_intervals",
        "old_deltas",
        "page_spacing",
    ];

    /// The history with which each of its tenants begins, if that is forged.
    pub fn forged_shape(&self) -> Option<HistoryShape> {
        let (pages, intervals, deltas) = (self.old_pages, self.old_intervals, self.old_deltas);
        (pages > 0).then_some(HistoryShape { pages, intervals, deltas })
    }

    /// How many reads one of its queries makes.
    pub fn query_reads(&self) -> usize {
        self.batch as usize * self.chain as usize
    }
}

impl Default for Group {
    fn default() -> Self {
        Group {
            name: String::new(),
            tenants: 1,
            pages: 128,
            server: -1,
            history_mb: 0.0,
            history_files: 0,
            layer_mb: 0.0,
            retain_mb: 0.0,
            warm: true,
            compress: 0.5,
            content: Content::Noise,
            mix: Mix { image: 2.0, patch: 60.0, add: 28.0, shift: 10.0 },
            record_bytes: 100,
            write_keys: WriteKeys::Random,
            write_skew: 0.0,
            old_pages: 0,
            old_intervals: 5,
            old_deltas: 10,
            page_spacing: 1,
            tenants_of: String::new(),
            awake: 1.0,
            wake_s: 0.0,
            tenant_skew: 0.0,
            read_keys: ReadKeys::Random,
            read_skew: 0.0,
            read_span: 1.0,
            lsn: Position::Tip,
            lag_ms: 100.0,
            batch: 1,
            chain: 1,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub image: f64,
    pub patch: f64,
    pub add: f64,
    pub shift: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Noise,
    Rows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteKeys {
    Random,
    Scan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadKeys {
    Random,
    Scan,
    Written,
    Any,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Position {
    Tip,
    History,
    Pinned,
    Expired,
    Future,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: f64,
    #[serde(default)]
    pub reads: BTreeMap<String, f64>,
    #[serde(default)]
    pub ingest: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub name: String,
    pub at_s: f64,
    pub action: Action,
    #[serde(default)]
    pub for_s: f64,
    #[serde(default)]
    pub server: usize,
    #[serde(default)]
    pub group: String,
    #[serde(default)]
    pub to: usize,
    #[serde(default)]
    pub count: usize,
    #[serde(default)]
    pub set: toml::Table,
    #[serde(default = "one")]
    pub threads: usize,
    #[serde(default)]
    pub readers: usize,
    #[serde(default)]
    pub writers: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Wipe,
    Pause,
    KillLeader,
    Roll,
    Damage,
    Migrate,
    Split,
    Evict,
    Burst,
    Store,
    BusyCores,
    BusyDisk,
}

impl Action {
    /// The keys that an event with this action must have.
    pub(super) fn needs(self) -> &'static [&'static str] {
        match self {
            Action::Kill | Action::Wipe | Action::Pause => &["server"],
            Action::KillLeader | Action::Roll => &[],
            Action::Damage => &["server", "count"],
            Action::Migrate | Action::Split => &["group", "to"],
            Action::Evict => &["group"],
            Action::Burst => &["group", "count"],
            Action::Store => &["set"],
            Action::BusyCores => &["server", "count", "for_s"],
            Action::BusyDisk => &["for_s"],
        }
    }
}

impl Workload {
    /// The index of the group with this name.
    pub fn group_named(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }

    /// The index of the group that holds a group's tenants, if its `tenants_of` leads to one.
    pub fn owner_of(&self, mut group: usize) -> Option<usize> {
        for _ in &self.groups {
            match self.groups[group].tenants_of.as_str() {
                "" => return Some(group),
                other => group = self.group_named(other)?,
            }
        }
        None
    }
}
