//! `tidewell scrub`: audits a bucket. It only reads, and needs no cluster.

use anyhow::{Context, Result, bail, ensure};
use tidewell_index::{
    BackupError, IndexError, LabelError, ScrubOptions, ScrubReport, scrub_with_label,
};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::TenantName;

use crate::output::{Format, bar, fields, size, table};

#[derive(clap::Args)]
pub struct Args {
    /// The bucket, configured by the AWS_* variables
    #[arg(long, env = "TIDEWELL_STORE", value_name = "s3://BUCKET[/PREFIX]")]
    store: Option<String>,
    // This finds damage inside a layer, which a listing cannot show. It is off because it downloads
    // all that the tenants have stored. The time for that was not measured. Turn it on after a
    // restore, or when a tenant answers `corrupt`. No journal entry is about this switch alone;
    // journal/promise-check.md records runs with it.
    /// Download every layer, and check every checksum
    #[arg(long)]
    deep: bool,
    /// Audit this tenant alone
    #[arg(long)]
    tenant: Option<TenantName>,
    #[command(flatten)]
    format: Format,
}

pub async fn run(Args { store, deep, tenant, format }: Args) -> Result<()> {
    let missing = "give --store, or for the store of `tidewell up` run `. tidewell-data/env` first";
    let store = store.context(missing)?;
    let bucket = Store::open(&store, StoreOptions::new(fastrand::u64(..)))?;
    let bar = bar(format!("scrubbing {store}"), "tenants");
    let progress = move |done, total| {
        bar.set_length(total as u64);
        bar.set_position(done as u64);
    };
    let options = ScrubOptions { deep, tenant };
    let report = match Box::pin(scrub_with_label(&bucket, &store, &options, progress)).await {
        Err(BackupError::Label(LabelError::Empty { .. })) => {
            bail!("no cluster has used {store}; check the bucket and the prefix")
        }
        Err(
            BackupError::Label(LabelError::Unavailable(error))
            | BackupError::Index(IndexError::Unavailable(error)),
        ) => return Err(error).with_context(|| format!("cannot list {store}")),
        report => report?,
    };

    // Whether anyone reads the report to its end must not change the verdict.
    let printed = format.print(&report, describe(&report));
    let (damaged, unchecked) = (report.damaged.len(), report.unchecked.len());
    ensure!(damaged == 0, "objects missing or damaged: {damaged}; restore them from a backup");
    ensure!(unchecked == 0, "objects left unchecked: {unchecked}; check the store and scrub again");
    printed
}

fn describe(report: &ScrubReport) -> String {
    let orphan_bytes = report.orphans.iter().map(|orphan| orphan.bytes).sum();
    let totals = fields([
        ("tenants", format!("{} (and {} deleted)", report.tenants, report.tombstones)),
        ("layers", format!("{} ({})", report.layers, size(report.layer_bytes))),
        ("damaged", report.damaged.len().to_string()),
        ("unchecked", report.unchecked.len().to_string()),
        ("orphans", format!("{} ({})", report.orphans.len(), size(orphan_bytes))),
        ("unfinished uploads", report.unfinished_uploads.len().to_string()),
        ("verdict", if report.is_sound() { "sound" } else { "NOT SOUND" }.into()),
    ]);

    let mut rows = Vec::new();
    let mut add =
        |what: &str, key: &str, note: &str| rows.push([what, key, note].map(String::from));
    report.damaged.iter().for_each(|finding| add("damaged", &finding.key, &finding.why));
    report.unchecked.iter().for_each(|finding| add("unchecked", &finding.key, &finding.why));
    for orphan in &report.orphans {
        let note = if orphan.garbage { "a sweep deletes it" } else { "a newer index may name it" };
        add("orphan", &orphan.key, note);
    }
    report.unfinished_uploads.iter().for_each(|upload| add("unfinished", &upload.key, &upload.id));
    if rows.is_empty() {
        return totals;
    }
    format!("{}\n\n{totals}", table(["FINDING", "OBJECT", "NOTE"], rows))
}
