//! What a workload must satisfy beyond the types of its keys.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use tidewell_emulator::History;
use tidewell_types::PAGE_BYTES;

use super::keys::{Action, Event, Group, Mix, Phase, Position, Store, Workload};

type Checked = Result<(), String>;

/// Far beyond any real workload, and small enough that no sum of positions or times overflows.
const HUGE: f64 = 1e9;
const NOT_NEGATIVE: RangeInclusive<f64> = 0.0..=HUGE;
const FRACTION: RangeInclusive<f64> = 0.0..=1.0;
const POSITIVE: RangeInclusive<f64> = 1e-6..=HUGE;

/// `written` is the same file without defaults, which shows the keys that it really has.
pub(super) fn validate(workload: &Workload, written: &toml::Table) -> Checked {
    let cluster = &workload.cluster;
    within(&[
        ("servers", cluster.servers as f64, 1.0..=1000.0),
        ("cores", cluster.cores as f64, 1.0..=1024.0),
        ("zones", cluster.zones as f64, 0.0..=cluster.servers as f64),
        ("controllers", cluster.controllers.into(), 1.0..=9.0),
        ("idle_tenants", cluster.idle_tenants as f64, NOT_NEGATIVE),
        ("disk_mb", cluster.disk_mb, 1.0..=HUGE),
        ("memory_mb", cluster.memory_mb, 1.0..=HUGE),
        ("timeout_ms", cluster.timeout_ms, 1.0..=3_600_000.0),
        ("disk_iops", cluster.disk_iops, NOT_NEGATIVE),
        ("disk_mb_s", cluster.disk_mb_s, NOT_NEGATIVE),
    ])
    .map_err(|why| format!("[cluster]: {why}"))?;
    store(&workload.store).map_err(|why| format!("[store]: {why}"))?;

    names("group", workload.groups.iter().map(|group| &group.name))?;
    names("phase", workload.phases.iter().map(|phase| &phase.name))?;
    names("event", workload.events.iter().map(|event| &event.name))?;
    require(!workload.groups.is_empty(), "there must be a [[group]]")?;
    require(!workload.phases.is_empty(), "there must be a [[phase]]")?;

    let has = |table: &str, index: usize, key: &str| written[table][index].get(key).is_some();
    for (index, each) in workload.groups.iter().enumerate() {
        group(workload, index, |key| has("group", index, key))
            .map_err(|why| format!("group {}: {why}", each.name))?;
    }
    for each in &workload.phases {
        phase(workload, each).map_err(|why| format!("phase {}: {why}", each.name))?;
    }
    for (index, each) in workload.events.iter().enumerate() {
        event(workload, each, |key| has("event", index, key))
            .map_err(|why| format!("event {}: {why}", each.name))?;
    }
    Ok(())
}

fn store(store: &Store) -> Checked {
    within(&[
        ("latency_ms", store.latency_ms, NOT_NEGATIVE),
        ("latency_p99_ms", store.latency_p99_ms, NOT_NEGATIVE),
        ("conn_mb_s", store.conn_mb_s, NOT_NEGATIVE),
        ("link_mb_s", store.link_mb_s, NOT_NEGATIVE),
        ("max_rps", store.max_rps, NOT_NEGATIVE),
        ("get_error", store.get_error, FRACTION),
        ("put_error", store.put_error, FRACTION),
        ("stall", store.stall, FRACTION),
        ("max_mb", store.max_mb, NOT_NEGATIVE),
    ])
}

fn group(workload: &Workload, index: usize, has: impl Fn(&str) -> bool) -> Checked {
    let group = &workload.groups[index];
    let owner = workload.owner_of(index).ok_or("tenants_of must name a group that has tenants")?;
    if let Some(key) = Group::DATA_KEYS.iter().find(|key| owner != index && has(key)) {
        return Err(format!("{key} cannot be used with tenants_of"));
    }
    let Mix { image, patch, add, shift } = group.mix;
    within(&[
        ("tenants", group.tenants.into(), 1.0..=HUGE),
        ("pages", group.pages.into(), 1.0..=HUGE),
        ("server", group.server as f64, -1.0..=workload.cluster.servers as f64 - 1.0),
        ("history_mb", group.history_mb, NOT_NEGATIVE),
        ("history_files", group.history_files as f64, NOT_NEGATIVE),
        ("layer_mb", group.layer_mb, NOT_NEGATIVE),
        ("retain_mb", group.retain_mb, NOT_NEGATIVE),
        ("compress", group.compress, FRACTION),
        ("mix.image", image, NOT_NEGATIVE),
        ("mix.patch", patch, NOT_NEGATIVE),
        ("mix.add", add, NOT_NEGATIVE),
        ("mix.shift", shift, NOT_NEGATIVE),
        ("the sum of mix", image + patch + add + shift, POSITIVE),
        ("record_bytes", group.record_bytes.into(), 0.0..=PAGE_BYTES as f64),
        ("write_skew", group.write_skew, NOT_NEGATIVE),
        ("awake", group.awake, FRACTION),
        ("wake_s", group.wake_s, NOT_NEGATIVE),
        ("tenant_skew", group.tenant_skew, NOT_NEGATIVE),
        ("read_skew", group.read_skew, NOT_NEGATIVE),
        ("read_span", group.read_span, FRACTION),
        ("lag_ms", group.lag_ms, NOT_NEGATIVE),
        ("batch", group.batch.into(), 1.0..=HUGE),
        ("chain", group.chain.into(), 1.0..=HUGE),
    ])?;
    if let Some(shape) = group.forged_shape() {
        History::new(&group.name, shape).map_err(|why| why.to_string())?;
        let widest = f64::from(group.old_pages / group.pages);
        require(widest >= 1.0, "old_pages must be at least pages")?;
        within(&[("page_spacing", group.page_spacing.into(), 1.0..=widest)])?;
        require(
            group.layer_mb + group.retain_mb == 0.0,
            "old_pages excludes layer_mb and retain_mb",
        )?;
    } else if let Some(key) =
        ["old_intervals", "old_deltas", "page_spacing"].iter().find(|it| has(it))
    {
        return Err(format!("{key} needs old_pages"));
    }
    require(
        group.lsn != Position::Expired || workload.groups[owner].retain_mb > 0.0,
        "lsn = \"expired\" needs tenants with retain_mb, or nothing ever expires",
    )
}

fn phase(workload: &Workload, phase: &Phase) -> Checked {
    within(&[("seconds", phase.seconds, POSITIVE)])?;
    for (name, &rate) in phase.reads.iter().chain(&phase.ingest) {
        named(workload, name)?;
        within(&[(&format!("the rate of {name}"), rate, NOT_NEGATIVE)])?;
    }
    phase.ingest.keys().try_for_each(|name| {
        let borrows = !named(workload, name)?.tenants_of.is_empty();
        require(!borrows, &format!("{name} has tenants_of, so it cannot ingest"))
    })
}

fn event(workload: &Workload, event: &Event, has: impl Fn(&str) -> bool) -> Checked {
    if let Some(key) = event.action.needs().iter().find(|key| !has(key)) {
        return Err(format!("its action needs the key {key}"));
    }
    let last_server = workload.cluster.servers as f64 - 1.0;
    within(&[
        ("at_s", event.at_s, NOT_NEGATIVE),
        ("for_s", event.for_s, NOT_NEGATIVE),
        ("server", event.server as f64, 0.0..=last_server),
        ("to", event.to as f64, 0.0..=last_server),
        ("count", event.count as f64, NOT_NEGATIVE),
        ("threads", event.threads as f64, 1.0..=16.0),
        ("readers", event.readers as f64, 0.0..=1024.0),
        ("writers", event.writers as f64, 0.0..=1024.0),
    ])?;
    match event.action {
        Action::BusyCores => {
            within(&[("count", event.count as f64, 1.0..=workload.cluster.cores as f64)])?;
        }
        Action::KillLeader => {
            require(workload.cluster.controllers > 1, "its action needs several controllers")?;
        }
        Action::Roll => require(workload.cluster.servers > 1, "its action needs several servers")?,
        Action::BusyDisk => {
            require(event.readers + event.writers > 0, "its action needs readers or writers")?;
        }
        _ => {}
    }
    if has("group") {
        named(workload, &event.group)?;
    }
    store(&workload.store.overridden(&event.set)?)
}

fn named<'a>(workload: &'a Workload, name: &str) -> Result<&'a Group, String> {
    let index = workload.group_named(name).ok_or(format!("there is no group {name}"))?;
    Ok(&workload.groups[index])
}

fn names<'a>(kind: &str, mut names: impl Iterator<Item = &'a String>) -> Checked {
    let allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    let mut seen = HashSet::new();
    names.try_for_each(|name| {
        let valid = !name.is_empty() && name.bytes().all(allowed);
        require(valid, &format!("each {kind} needs a name matching [a-z0-9_]+, not {name:?}"))?;
        require(seen.insert(name), &format!("more than one {kind} is named {name}"))
    })
}

fn within(keys: &[(&str, f64, RangeInclusive<f64>)]) -> Checked {
    keys.iter().try_for_each(|(key, value, range)| {
        let (low, high) = (range.start(), range.end());
        require(range.contains(value), &format!("{key} must be from {low} to {high}, not {value}"))
    })
}

fn require(holds: bool, otherwise: &str) -> Checked {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}
