//! Deletion, undelete, restore and reset, as a user sees them (rules 11 and 16).
//!
//! An attach drops the log that is not durable, so a request is first checked against a mere read
//! of the head. Only one that passes becomes a job, which checks it again after its attach.

use std::sync::Arc;

use tidewell_protocol::control::{CheckRestore, Obstacle};
use tidewell_types::{Error, ErrorCode, TenantName};
use tokio::time::Instant;

use crate::lifecycle::Lifecycle;
use crate::lookup::{Reading, is_vacant};
use crate::placement::Placement;
use crate::tenant::{Expected, Job, JobId, Request, Retirement, Tenant, obstacle_error};

/// How a request for a change has ended, unless it was refused.
pub(crate) enum Changed {
    Done(Option<Retirement>),
    /// It has changed nothing, and must be sent again with this.
    MustName(Expected),
}

enum Decision {
    WaitFor(JobId),
    MustName(Expected),
}

impl Lifecycle {
    /// Answers once the change is committed.
    pub(crate) async fn change(
        self: &Arc<Self>,
        name: &TenantName,
        request: &Request,
        named: Option<&Expected>,
        deadline: Instant,
    ) -> Result<Changed, Error> {
        let decision = loop {
            let earlier = self.ledger.wait_for(name, deadline, |placement| {
                if let Some(earlier) = earlier_job(placement, name, request, named, false) {
                    return Ok(Some(Some(earlier)));
                }
                placement.call_off_blocked_job(name, Instant::now());
                Ok(placement.is_ready_for_job(name).then_some(None))
            });
            if let Some(decision) = earlier.await? {
                break decision;
            }
            let (reading, source) = tokio::join!(biased; self.read_head(name, deadline), self.check_source(name, request));
            let reading = reading?;
            let decision =
                self.ledger.with(|it| self.decide(it, name, request, named, reading, source));
            if let Some(decision) = decision.await?? {
                break decision;
            }
        };
        Ok(match decision {
            Decision::WaitFor(job) => Changed::Done(self.wait_for_job(name, job, deadline).await??),
            Decision::MustName(expected) => Changed::MustName(expected),
        })
    }

    /// Has a server look at the source of a restore. Any other request passes.
    async fn check_source(&self, name: &TenantName, request: &Request) -> Result<(), Error> {
        let Request::Restore { source, .. } = request else { return Ok(()) };
        let run = self.ledger.without_waiting(|it| it.roster().errand_run(0, Instant::now()))??;
        let check = CheckRestore { tenant: name.clone(), source: source.clone() };
        self.while_in_touch(&run, self.servers.check_restore(&run, &check)).await
    }

    /// Waits for the end of the name's present job, if `must_end` holds for that. One that is blocked has
    /// read nothing yet, and the next request calls it off.
    pub(crate) async fn outwait_job(
        &self,
        name: &TenantName,
        must_end: impl Fn(&Request) -> bool,
    ) -> Result<(), Error> {
        let (deadline, mut first) = (Instant::now() + self.timing.operation, None);
        let ended = self.ledger.wait_for(name, deadline, |placement| {
            let job =
                placement.tenant(name).filter(|it| it.obstacle().is_none()).and_then(Tenant::job);
            let job = job.filter(|it| must_end(&it.request)).map(|it| it.id);
            Ok(job.is_none_or(|id| id != *first.get_or_insert(id)).then_some(()))
        });
        ended.await
    }

    /// What a change must name now. A creation that is under way comes first, unless it is blocked.
    pub(crate) async fn expectation(&self, name: &TenantName) -> Result<Expected, Error> {
        let deadline = Instant::now() + self.timing.operation;
        let is_being_made =
            |it: &Tenant| it.job().is_some_and(Job::is_creation) && it.obstacle().is_none();
        let made = self.ledger.wait_for(name, deadline, |placement| {
            Ok((!placement.tenant(name).is_some_and(is_being_made)).then_some(()))
        });
        made.await?;
        let reading = self.read_head(name, deadline).await?;
        match self.ledger.with(|placement| with_known_damage(placement, name, reading)).await? {
            Ok(head) => Ok(Expected::Version(head.map_or(0, |head| head.version))),
            Err(Obstacle::Corrupt { etag, .. }) => Ok(Expected::Corrupt(etag)),
            Err(obstacle) => Err(obstacle_error(&obstacle)),
        }
    }

    /// Begins the job if `reading` and `source` allow it. `None` if the name has to settle first.
    fn decide(
        self: &Arc<Self>,
        placement: &mut Placement,
        name: &TenantName,
        request: &Request,
        named: Option<&Expected>,
        reading: Reading,
        source: Result<(), Error>,
    ) -> Result<Option<Decision>, Error> {
        if let Some(earlier) = earlier_job(placement, name, request, named, reading.is_ok()) {
            return Ok(Some(earlier));
        }
        let is_tombstone = matches!(&reading, Ok(Some(head)) if head.incarnation.is_none());
        if !placement.is_ready_for_job(name) || is_tombstone && !is_vacant(&reading) {
            return Ok(None);
        }
        let was_vacant = is_vacant(&reading);
        let read_version = reading.iter().flatten().map(|head| head.version).next();
        let present = match with_known_damage(placement, name, reading) {
            Err(Obstacle::Corrupt { etag, .. }) if request.is_forced() => {
                let tenant = placement.tenant(name);
                check_forced(tenant, name, request, named, read_version, &etag)
                    .map_err(|why| own_failure(tenant, request, named).unwrap_or(why))?;
                Expected::Corrupt(etag)
            }
            Err(Obstacle::Corrupt { why, .. }) => {
                let advice = "only force deletes such a tenant, or restores it";
                return Err(Error::corrupt(format!("{why}; {advice}")));
            }
            Err(obstacle) => return Err(obstacle_error(&obstacle)),
            Ok(_) if matches!(named, Some(Expected::Corrupt(_))) => {
                return Err(Error::conflict(format!("the index of {name} is no longer corrupt")));
            }
            Ok(head) => {
                let present = Expected::Version(head.as_ref().map_or(0, |head| head.version));
                let expected = named.unwrap_or(&present);
                // Nothing has been lent yet, and any receipt will do for a plan that is not carried out.
                let loan = head.as_ref().map(|head| head.receipt);
                let plan = request.plan(name, expected, head.as_ref(), loan, self.timing.grace);
                let is_denial = plan.as_ref().is_err_and(|it| it.code == ErrorCode::NoSuchTenant);
                // A creation may have begun and ended since the read.
                if is_denial && !placement.deny(name) && was_vacant {
                    return Ok(None);
                }
                plan?;
                present
            }
        };
        if named != Some(&present) {
            return Ok(Some(Decision::MustName(present)));
        }
        source?;
        check_lender(placement, request)?;
        let job = placement.begin_job(name, request.clone(), present, Instant::now())?;
        self.arrange_loans(name, job, request);
        Ok(Some(Decision::WaitFor(job)))
    }
}

/// A reset stops its tenant until the parent has lent. If the parent had stopped too, each might wait for
/// the other.
fn check_lender(placement: &Placement, request: &Request) -> Result<(), Error> {
    let is_changing = |name| placement.tenant(name).and_then(Tenant::job).is_some();
    match request.lender() {
        Some((parent, _)) if is_changing(parent) => Err(placement.explain_delay(parent)),
        _ => Ok(()),
    }
}

/// Finds the job that a request repeats: one that is running, or the last one if it succeeded.
fn earlier_job(
    placement: &Placement,
    name: &TenantName,
    request: &Request,
    named: Option<&Expected>,
    is_known_sound: bool,
) -> Option<Decision> {
    let tenant = placement.tenant(name)?;
    let running = tenant.job().filter(|job| job.request == *request);
    let Some(named) = named else {
        let shared = running.filter(|_| !request.depends_on_its_time());
        return shared.map(|job| Decision::MustName(job.expected.clone()));
    };
    // Keys that are put back can bring an old version or ETag back, and make the name corrupt.
    let succeeded = tenant.finished_job().filter(|it| it.result.is_ok() && is_known_sound);
    let is_same = |job: &&Job| job.request == *request && job.expected == *named;
    let job = running.into_iter().chain(succeeded.map(|it| &it.job)).find(is_same)?;
    Some(Decision::WaitFor(job.id))
}

/// Why the last job has failed for good, if a request repeats it. A forced job's own attach changes the
/// ETag that its repeat names.
fn own_failure(
    tenant: Option<&Tenant>,
    request: &Request,
    named: Option<&Expected>,
) -> Option<Error> {
    let last = tenant?.finished_job()?;
    let is_same = last.job.request == *request && Some(&last.job.expected) == named;
    last.result.clone().err().filter(|why| is_same && !why.code.is_retryable())
}

/// A read looks only at the root, so it misses damage to the chunks that an attach has found.
fn with_known_damage(placement: &Placement, name: &TenantName, reading: Reading) -> Reading {
    match placement.tenant(name).and_then(Tenant::obstacle) {
        Some(damage @ Obstacle::Corrupt { .. }) if reading.is_ok() => Err(damage.clone()),
        _ => reading,
    }
}

fn check_forced(
    tenant: Option<&Tenant>,
    name: &TenantName,
    request: &Request,
    named: Option<&Expected>,
    read_version: Option<u64>,
    etag: &str,
) -> Result<(), Error> {
    let is_meant = |named: &Expected| match named {
        Expected::Corrupt(named) => named == etag,
        &Expected::Version(named) => Some(named) == read_version,
    };
    if !named.is_none_or(is_meant) {
        return Err(Error::conflict(format!("the index of {name} has changed since the request")));
    }
    // A user who names incarnation 0 found no route, and means whichever tenant is corrupt.
    if let &Request::Delete { incarnation: Some(meant), .. } = request
        && meant.0 > 0
    {
        // Force gives up the name's last tenant, which may not be the one that is meant.
        let Some(known) = tenant.and_then(Tenant::incarnation) else {
            return Err(Error::conflict(format!(
                "the index of {name} is corrupt, so its last tenant may not be incarnation \
                 {meant}; to give up whichever tenant was the last, name no incarnation"
            )));
        };
        if meant < known {
            return Err(Error::conflict(format!("{name} is now incarnation {known}")));
        }
    }
    Ok(())
}
