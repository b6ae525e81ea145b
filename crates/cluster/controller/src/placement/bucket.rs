//! Admits only servers that have the cluster's bucket.
//!
//! The first server that is admitted decides which bucket that is, and the records keep it. A leader
//! with none on record may be a new cluster's, or may have lost its records. It therefore takes the
//! word of a server that is already serving at once, and makes the others wait: longest those whose
//! bucket is empty, as a mistyped prefix is. It refuses a server whose directory remembers another
//! bucket. An operator who names the bucket settles all doubt but that about the store's endpoint.
//!
//! A replica has the bucket's URL and label. So a server whose endpoint no other has must write a
//! challenge, and the servers that are already admitted look for it. It is refused only if one of them
//! is told that the key is missing and none finds it, since a sound server may be the only one that runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_protocol::bucket::{
    Admission, BucketReport, Evidence, Objection, Registration, normal_url,
};
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use super::Placement;
use crate::records::{BucketRecord, Life};
use crate::roster::Run;

/// A server that is serving finds a new leader within a heartbeat, which is a second.
const WAIT_FOR_SERVING: Duration = Duration::from_secs(2);
const WAIT_FOR_USED: Duration = Duration::from_secs(3);
/// A refused server is likely to be restarted again and again, and must not get in just because the
/// others are restarting. It is not for ever, since an operator may mean to change to the replica.
const REFUTATION_LASTS: Duration = Duration::from_secs(60);
/// For how long the challenge is repeated while servers that are well are too slow to answer it.
const WAIT_FOR_WITNESS: Duration = Duration::from_secs(10);

/// What the admitted servers have said of a newcomer's challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sighting {
    Found,
    /// This server's store lacks it, and no other has found it.
    MissedBy(ServerId),
    /// None could tell, and some took too long.
    Late,
    /// None was asked, or all have ended.
    Unknown,
}

/// What a leader goes by, apart from its records.
pub(super) struct BucketRule {
    /// The bucket that the operator has named.
    named: Option<String>,
    /// Whether every server is known to have the same endpoint.
    has_one_endpoint: bool,
    leading_since: Instant,
    /// When the first server asked to be admitted. Servers that start together may do so long after
    /// the leader.
    first_asked: Option<Instant>,
    /// When each endpoint was last shown to lead to another store.
    refuted: BTreeMap<u32, Instant>,
    /// Since when each endpoint has waited for a slow server.
    first_late: BTreeMap<u32, Instant>,
}

impl BucketRule {
    pub(super) fn new(now: Instant) -> BucketRule {
        BucketRule {
            named: None,
            has_one_endpoint: false,
            leading_since: now,
            first_asked: None,
            refuted: BTreeMap::new(),
            first_late: BTreeMap::new(),
        }
    }
}

impl Placement {
    pub(crate) fn name_bucket(&mut self, url: Option<&str>) {
        self.bucket_rule.named = url.filter(|url| !url.is_empty()).map(normal_url);
    }

    pub(crate) fn assume_one_endpoint(&mut self, has_one_endpoint: bool) {
        self.bucket_rule.has_one_endpoint = has_one_endpoint;
    }

    /// The runs that can tell whether a server's endpoint leads to the cluster's store, unless that is
    /// beyond doubt. A server that is serving must not depend on the store to register.
    pub(crate) fn witnesses_for(&self, report: &BucketReport) -> Vec<Run> {
        let (runs, known): (Vec<_>, Vec<_>) = self.roster.endpoints().unzip();
        let is_new = report.endpoint.is_some_and(|endpoint| !known.contains(&endpoint));
        if is_new && report.evidence != Evidence::Admitted { runs } else { Vec::new() }
    }

    /// Registers a server, unless there is an objection to its bucket.
    pub(crate) fn admit(
        &mut self,
        Registration { run, bucket }: &Registration,
        sighting: Sighting,
        now: Instant,
    ) -> Result<Admission, Error> {
        self.bucket_rule.first_asked.get_or_insert(now);
        if bucket.as_ref().is_some_and(|report| report.evidence == Evidence::Admitted) {
            self.roster.note_earlier_registration(run.server, run.boot);
        }
        let endpoint = bucket.as_ref().and_then(|report| report.endpoint);
        let judge = |report| {
            let bucket = self.judge_bucket(report, now)?;
            self.judge_endpoint(report, sighting, now).map(|()| bucket)
        };
        let bucket = match bucket.as_ref().map(judge) {
            Some(Err(objection)) => return Ok(Admission::Withheld(objection)),
            Some(Ok(bucket)) => Some(bucket),
            None => self.roster.bucket().cloned(),
        };
        let assignments = self.register(run, now)?;
        bucket.into_iter().for_each(|bucket| self.roster.set_bucket(bucket));
        self.roster.set_endpoint(run.server, endpoint);
        Ok(Admission::Admitted(assignments))
    }

    fn judge_endpoint(
        &mut self,
        report: &BucketReport,
        sighting: Sighting,
        now: Instant,
    ) -> Result<(), Objection> {
        let witnesses = self.witnesses_for(report);
        let Some(endpoint) = report.endpoint.filter(|_| !witnesses.is_empty()) else {
            return Ok(());
        };
        let is_any_well = witnesses.iter().any(|run| self.roster.is_well(run.server, now));
        let BucketRule { refuted, first_late, .. } = &mut self.bucket_rule;
        refuted.retain(|_, &mut at| now < at + REFUTATION_LASTS);
        first_late.retain(|_, &mut at| now < at + REFUTATION_LASTS);
        match sighting {
            _ if report.challenge.is_none() => Err(Objection::Unproven),
            Sighting::Found => Ok(()),
            Sighting::MissedBy(witness) => {
                refuted.insert(endpoint, now);
                let why = format!(
                    "{} is in another store than server {witness}'s, such as a replica, since that \
                     server does not find what this one writes; check the AWS_* variables",
                    report.url
                );
                Err(Objection::Wrong { why })
            }
            _ if refuted.contains_key(&endpoint) => Err(Objection::Early),
            Sighting::Late
                if is_any_well
                    && now < *first_late.entry(endpoint).or_insert(now) + WAIT_FOR_WITNESS =>
            {
                Err(Objection::Early)
            }
            Sighting::Late | Sighting::Unknown => {
                tracing::warn!("no server can confirm that a new endpoint leads to the same store");
                Ok(())
            }
        }
    }

    fn judge_bucket(&self, report: &BucketReport, now: Instant) -> Result<BucketRecord, Objection> {
        let BucketReport { url, id, evidence, former_url, .. } = report;
        let wrong = |why: &str| Err(Objection::Wrong { why: format!("{url} {why}") });
        let (named, known) = (self.bucket_rule.named.as_ref(), self.roster.bucket());
        if let Some(right) = named.or(known.map(|known| &known.url)).filter(|&right| right != url) {
            return wrong(&format!("is not the cluster's bucket, which is {right}"));
        }
        let BucketRule { has_one_endpoint, leading_since, first_asked, .. } = self.bucket_rule;
        // An operator who names another bucket than the former one means to leave that.
        let former_url = former_url.as_ref().filter(|&former| named.is_none_or(|it| it == former));
        let due = match (known, evidence) {
            (Some(known), _) if id.as_ref() == Some(&known.id) => now,
            (Some(known), Evidence::InUse | Evidence::Admitted)
                if id.is_none() && known.url == *url =>
            {
                return Err(Objection::Unlabelled { id: Some(known.id.clone()) });
            }
            (Some(BucketRecord { url: right, id }), _) => {
                return wrong(&format!(
                    "lacks the label {id} of the cluster's bucket {right}; check the AWS_* variables"
                ));
            }
            (None, Evidence::Foreign(owner)) => return wrong(&format!("belongs to {owner}")),
            (None, Evidence::CopyOf(original)) if named.is_none() => {
                return wrong(&format!(
                    "is a copy of {original}; to use it, give it to the controllers as --store"
                ));
            }
            (None, Evidence::Empty) if self.has_had_tenants() => {
                return wrong("has none of the cluster's tenants");
            }
            (None, _) if let Some(former) = former_url => {
                return wrong(&format!(
                    "is not the bucket that this server had, at {former}; check --store and the \
                     AWS_* variables, or erase the server's directory"
                ));
            }
            (None, _) if named.is_some() && has_one_endpoint => now,
            (None, Evidence::Admitted) => now,
            (None, Evidence::Empty) => first_asked.unwrap_or(now) + WAIT_FOR_USED,
            (None, _) if named.is_some() => now,
            (None, _) => leading_since + WAIT_FOR_SERVING,
        };
        if now < due {
            return Err(Objection::Early);
        }
        let id = id.clone().ok_or(Objection::Unlabelled { id: None })?;
        Ok(BucketRecord { url: url.clone(), id })
    }

    /// Whether the bucket must have an index.
    fn has_had_tenants(&self) -> bool {
        let mut records = self.tenants.values();
        records.any(|it| it.seen.0 > 0 || matches!(it.life, Life::Attaching(_) | Life::Attached(_)))
    }
}
