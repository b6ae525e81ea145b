//! Audits a bucket together with its label, which need not be there to say what kind of bucket it is.

use tidewell_store::Store;

use crate::backup::{BackupError, has_been_served, has_used_own_era};
use crate::errors::Corruption;
use crate::keys;
use crate::label::{ERAS, LABELS, Label, LabelError, check_record, has_keys, read_label};
use crate::lost_era::check_eras;
use crate::recorded::Recorded;
use crate::scrub::{Finding, ScrubOptions, ScrubReport, scrub, scrub_backup};

/// Audits the label at `url`, and the rest as a backup if an adoption would take it for one.
pub async fn scrub_with_label(
    store: &Store,
    url: &str,
    options: &ScrubOptions,
    progress: impl FnMut(usize, usize),
) -> Result<ScrubReport, BackupError> {
    let label = read_label(store, url).await;
    let may_be_backup = match &label {
        Ok(label) => label.is_backup,
        Err(
            error @ (LabelError::Unavailable(_)
            | LabelError::Empty { .. }
            | LabelError::DamagedEras { .. }),
        ) => {
            return Err(error.clone().into());
        }
        Err(_) => has_keys(store, keys::MANIFESTS).await?,
    };
    let is_backup = may_be_backup
        && !has_used_own_era(store, url).await?
        && !has_been_served(store, url).await?;
    let mut report = match is_backup {
        true => scrub_backup(store, url, options, progress).await?,
        false => scrub(store, options, progress).await?,
    };
    if let Ok(Label { is_backup: false, eras, .. }) = &label {
        match check_record(store, eras).await {
            Ok(damage) => report.damaged.extend(damage.map(|Corruption { key, why }| Finding {
                key,
                why: format!("{why}; `tidewell init` writes it again from the label"),
            })),
            Err(why) => {
                report.unchecked.push(Finding { key: ERAS.to_owned(), why: why.to_string() })
            }
        }
    }
    match check_eras(store, url, &Recorded::default(), options.tenant.as_ref()).await {
        Err(why @ LabelError::LostEra { .. }) => {
            report.damaged.push(Finding { key: ERAS.to_owned(), why: why.to_string() });
        }
        checked => checked?,
    }
    report.damaged.sort();
    report.unchecked.sort();
    let (findings, why) = match label {
        Ok(label) if label.is_backup == is_backup => return Ok(report),
        Ok(_) => (
            &mut report.damaged,
            "the cluster's label is missing; replace it with `tidewell init --upgrade`".to_owned(),
        ),
        // The bucket may be sound in another version's format.
        Err(why @ (LabelError::LaterFormat { .. } | LabelError::Unlabelled { .. })) => {
            (&mut report.unchecked, why.to_string())
        }
        Err(why) => (&mut report.damaged, why.to_string()),
    };
    findings.push(Finding { key: LABELS.to_owned(), why });
    findings.sort();
    Ok(report)
}
