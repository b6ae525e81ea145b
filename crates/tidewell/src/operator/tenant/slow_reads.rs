//! `tidewell tenant slow-reads`.

use anyhow::Result;
use tidewell_client::Tenant;

use crate::output::{Format, json_name, table, utc_time};

pub async fn run(tenant: &Tenant, format: Format) -> Result<()> {
    let reads = tenant.slow_reads().await?;
    let rows = reads.iter().map(|read| {
        [
            utc_time(read.unix_ms),
            format!("{:.1} ms", f64::from(read.waited_us) / 1000.0),
            json_name(&read.waited_for),
            read.lsn.to_string(),
            read.first_page.to_string(),
            read.pages.to_string(),
            read.error.map(|code| code.to_string()).unwrap_or_default(),
        ]
    });
    let headings = ["TIME", "WAITED", "FOR", "POSITION", "FIRST PAGE", "PAGES", "ERROR"];
    format.print(&reads, table(headings, rows))
}
