//! What an index says: all of it from a bucket, or what one of its objects holds from a file.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewell_index::{IndexError, NamedObject, RootSummary, Store, StoreOptions, read_index};
use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::{Generation, Lsn, PageNo, TenantName};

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

pub async fn print_whole(store: &str, tenant: &TenantName, format: Format) -> Result<()> {
    let store = Store::open(store, StoreOptions::new(fastrand::u64(..)))?;
    let index = match read_index(&store, tenant).await {
        Err(IndexError::Deleted { stored, .. }) => {
            let answer = json!({"tenant": tenant, "incarnation": null, "generation": stored});
            return format.print(&answer, describe_tombstone(tenant, stored));
        }
        index => index?,
    };
    let (incarnation, map) = (index.namespace().incarnation, index.map());
    let layers: Vec<Row> = map.iter().flat_map(rows).collect();
    let head = fields([
        ("tenant", format!("{tenant} (incarnation {incarnation})")),
        ("generation", format!("{} (sequence {})", index.generation(), index.sequence())),
        ("durable", index.durable().to_string()),
        ("horizon", index.horizon().to_string()),
        ("layers", format!("{} ({})", map.layer_count(), size(map.bytes()))),
    ]);
    let lines = layers.iter().map(|row| {
        let (start, end) = (row.start_lsn.to_string(), row.end_lsn.to_string());
        let pages = page_range(row.first_page, row.last_page);
        [row.kind.into(), start, end, pages, size(row.bytes), row.object.clone()]
    });
    let lines = table(["KIND", "AFTER", "UP TO", "PAGES", "SIZE", "OBJECT"], lines);
    let answer = json!({
        "tenant": tenant, "incarnation": incarnation,
        "generation": index.generation(), "sequence": index.sequence(),
        "durable": index.durable(), "horizon": index.horizon(),
        "settings": index.settings(), "layers": layers,
    });
    format.print(&answer, format!("{head}\n\n{lines}"))
}

fn rows(stratum: &Stratum) -> impl Iterator<Item = Row> {
    stratum.spans().map(|(pages, layer)| Row {
        object: layer.object.to_string(),
        kind: if stratum.kind() == StratumKind::Image { "image" } else { "delta" },
        first_page: *pages.start(),
        last_page: *pages.end(),
        start_lsn: stratum.start(),
        end_lsn: stratum.end(),
        bytes: layer.bytes,
    })
}

pub fn describe_root(root: &RootSummary) -> String {
    let Some(incarnation) = root.incarnation else {
        return describe_tombstone(&root.tenant, root.generation);
    };
    let head = fields([
        ("tenant", format!("{} (incarnation {incarnation})", root.tenant)),
        ("generation", format!("{} (sequence {})", root.generation, root.sequence)),
        ("durable", root.durable.to_string()),
        ("horizon", root.horizon.to_string()),
    ]);
    format!("{head}\n\n{}", describe_objects(root.chunks.iter().chain(&root.layers)))
}

pub fn describe_objects<'a>(objects: impl IntoIterator<Item = &'a NamedObject>) -> String {
    let rows = objects.into_iter().map(|object| [size(object.bytes), object.key.clone()]);
    table(["SIZE", "OBJECT"], rows)
}

fn describe_tombstone(tenant: &TenantName, generation: Generation) -> String {
    format!("tenant {tenant} was deleted in generation {generation}")
}
