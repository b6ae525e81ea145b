//! `tidewell tenant layers`.

use anyhow::Result;
use tidewell_client::Tenant;

use crate::output::{Format, page_range, size, table};

pub async fn run(tenant: &Tenant, format: Format) -> Result<()> {
    let layers = tenant.layers().await?;
    let rows = layers.iter().map(|layer| {
        [
            layer.kind.clone(),
            layer.start_lsn.to_string(),
            layer.end_lsn.to_string(),
            page_range(layer.first_page, layer.last_page),
            size(layer.bytes),
            size(layer.local_bytes),
            if layer.durable { "yes" } else { "no" }.into(),
            layer.object.clone(),
        ]
    });
    let headings = ["KIND", "AFTER", "UP TO", "PAGES", "SIZE", "ON DISK", "DURABLE", "OBJECT"];
    format.print(&layers, table(headings, rows))
}
