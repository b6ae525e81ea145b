//! What an index says: all of it from a bucket, or what one of its objects holds from a file.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewell_index::{NamedObject, RetiredFor, RootSummary, find_eras, keys, read_head};
use tidewell_layer::{Stratum, StratumKind};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::{LATEST_UNIX_MS, Lsn, PageNo, TenantName};

use crate::output::{Format, fields, page_range, size, table};

#[derive(Serialize)]
struct Row {
    object: String,
    kind: &'static str,
    first_page: PageNo,
    last_page: PageNo,
    start_lsn: Lsn,
    end_lsn: Lsn,
    bytes: u64,
}

pub async fn print_whole(url: &str, tenant: &TenantName, format: Format) -> Result<()> {
    let store = Store::open(url, StoreOptions::new(fastrand::u64(..)))?;
    find_eras(&store, url).await?;
    let index = read_head(&store, tenant).await?;
    let root = index.summary();
    let map = index.map();
    let layers: Vec<Row> = map.iter().flat_map(rows).collect();
    let header = describe_header(&root, format!("{} ({})", map.layer_count(), size(map.bytes())));
    let lines = layers.iter().map(|row| {
        let (start, end) = (row.start_lsn.to_string(), row.end_lsn.to_string());
        let pages = page_range(row.first_page, row.last_page);
        [row.kind.into(), start, end, pages, size(row.bytes), row.object.clone()]
    });
    let lines = table(["KIND", "AFTER", "UP TO", "PAGES", "SIZE", "OBJECT"], lines);
    let text = if layers.is_empty() { header } else { format!("{header}\n\n{lines}") };
    let mut answer = json!(root);
    answer["sequence"] = json!(root.number);
    answer["layers"] = json!(layers);
    format.print(&answer, text)
}

fn rows(stratum: &Stratum) -> impl Iterator<Item = Row> {
    stratum.spans().map(|(pages, layer)| Row {
        object: layer.key(),
        kind: if stratum.kind() == StratumKind::Image { "image" } else { "delta" },
        first_page: *pages.start(),
        last_page: *pages.end(),
        start_lsn: stratum.start(),
        end_lsn: stratum.end(),
        bytes: layer.bytes,
    })
}

pub fn describe_root(root: &RootSummary) -> String {
    let header = describe_header(
        root,
        format!("{} in the root, and {} chunks", root.layers.len(), root.chunks.len()),
    );
    format!("{header}\n\n{}", describe_objects(root.chunks.iter().chain(&root.layers)))
}

pub fn describe_objects<'a>(objects: impl IntoIterator<Item = &'a NamedObject>) -> String {
    let rows = objects.into_iter().map(|object| [size(object.bytes), object.key.clone()]);
    table(["SIZE", "OBJECT"], rows)
}

fn describe_header(root: &RootSummary, layers: String) -> String {
    let RootSummary { tenant, number, generation, .. } = root;
    let header = match root.incarnation {
        None => format!("tenant {tenant} was deleted in generation {generation} or before"),
        Some(incarnation) => fields([
            ("tenant", format!("{tenant} (incarnation {incarnation}, {})", root.state)),
            ("index", format!("{number} ({})", keys::index(tenant, *number))),
            ("generation", generation.to_string()),
            ("version", root.version.to_string()),
            ("durable", root.durable.to_string()),
            ("horizon", root.horizon.to_string()),
            ("layers", layers),
        ]),
    };
    if root.retired.is_empty() {
        return header;
    }
    let rows = root.retired.iter().map(|retired| {
        let reason = match retired.reason {
            RetiredFor::Deletion => "deletion",
            RetiredFor::Restore => "restore",
            RetiredFor::Backup => "backup",
        };
        let until =
            UNIX_EPOCH + Duration::from_secs(retired.expires_seconds.min(LATEST_UNIX_MS / 1000));
        let until = humantime::format_rfc3339_seconds(until).to_string();
        [retired.number.to_string(), reason.into(), retired.durable.to_string(), until]
    });
    format!("{header}\n\n{}", table(["RETIRED INDEX", "BY", "DURABLE", "KEPT UNTIL"], rows))
}
