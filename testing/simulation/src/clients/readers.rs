//! Readers, who ask at the tip, beyond it, in the past, at the horizon and below it.

use std::time::Duration;

use futures::future::join_all;
use tidewell_client::Position;
use tidewell_net::{Http, HttpOptions};
use tidewell_protocol::http::ErrorBody;
use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{Generation, Lsn, PageNo};

use super::user::{Job, rest};
use super::writers::Line;
use crate::dice::{self, chance, number, one_of, scale};
use crate::model::{self, Question};
use crate::plan::Build;

/// With the library, alone or as a stampede, and over HTTP as `curl -L` would.
pub async fn through_the_controller(job: Job) {
    let http = job.user.network.http(&HttpOptions::default()).expect("it needs no certificates");
    let stampedes = if let Build::Bulky(_) = job.plan.build { 0.1 } else { 0.004 };
    // A reader that is never handed a generation has only the controller to keep it from stale owners.
    let (bare, mut is_there) = (one_of(&[0.2, 1.0]), true);
    while is_there && rest(job.plan.pace).await {
        is_there = match chance(stampedes) {
            true => join_all((0..number(33..50)).map(|_| with_the_library(&job, bare))).await[0],
            false if chance(0.1) => over_http(&job, &http).await.unwrap_or(true),
            false => with_the_library(&job, bare).await,
        };
    }
}

async fn with_the_library(job: &Job, bare: f64) -> bool {
    let (mut position, pages) = (any_position(job), any_pages(job));
    if chance(bare) {
        position = position.lsn.into();
    }
    read(job, position, &pages).await
}

/// Returns whether the tenant may still be there.
pub async fn read(job: &Job, position: Position, pages: &[PageNo]) -> bool {
    let question = Question::new(&job.id, position.generation, position.lsn, pages);
    // A reader that gives up early cancels whatever it had begun.
    let tenant = if chance(0.1) {
        &job.tenant.with_deadline(Duration::from_millis(scale(200)))
    } else {
        &job.tenant
    };
    match tenant.read(position, pages).await {
        Ok(batch) => {
            question.answered(&batch.pages.into_iter().map(|it| it.bytes).collect::<Vec<_>>())
        }
        Err(failed) => return question.refused(&failed.error),
    }
    true
}

/// Reads the newest pages of a growing tenant at the tip, or all, so that they are kept.
pub async fn behind_the_writer(job: Job) {
    while rest(job.plan.pace).await {
        let (generation, lsn) = model::tenant(&job.id, |tenant| tenant.reach(0));
        let begun = job.plan.begun_by(lsn);
        let pages = if chance(0.05) { begun } else { &begun[begun.len().saturating_sub(2)..] };
        if !read(&job, Position { lsn, generation }, pages).await {
            return;
        }
    }
}

/// Asks which pages have changed between two positions, or waits for the next that do.
pub async fn for_changed_pages(job: Job) {
    while rest(job.plan.pace).await {
        let mut ends = [any_position(&job), any_position(&job)];
        ends.sort_by_key(|end| end.lsn);
        let after = if chance(0.5) { ends[0] } else { ends[0].lsn.into() };
        let lowest = job.id.lowest_to_answer(after.generation);
        let answer = match chance(0.3) {
            true => {
                job.tenant.wait_for_changed_pages(after, Duration::from_millis(scale(3000))).await
            }
            false => job.tenant.changed_pages(after, ends[1]).await,
        };
        match answer {
            Ok(changed) => {
                job.id.was_answered_by(changed.generation, lowest);
                job.id.listed(after, &changed);
            }
            Err(error) if job.id.refused(&error) => {}
            Err(_) => return,
        }
    }
}

async fn over_http(job @ Job { user, plan, id, .. }: &Job, http: &Http) -> Option<bool> {
    let (controller, lsn, page) =
        (one_of(&user.controllers), any_position(job).lsn, one_of(&plan.pages));
    let url = format!(
        "{controller}/v1/tenants/{}/pages/{page}?lsn={lsn}&incarnation={}&wait_ms=300",
        id.0, id.1
    );
    let question = Question::new(id, Generation(0), lsn, &[page]);
    let response =
        http.follow(&url, |url| http.get(url).timeout(Duration::from_secs(2))).await.ok()?;
    match response.status().is_success() {
        true => question.answered(&[response.bytes().await.ok()?]),
        false => return Some(question.refused(&response.json::<ErrorBody>().await.ok()?.into())),
    }
    Some(true)
}

/// Asks present and former owners directly, for a while.
pub async fn at_any_old_address(job: Job) {
    let recent = |tenant: &mut model::Tenant| {
        dice::any(tenant.routes.iter().rev().take(scale(16) as usize)).cloned()
    };
    let Some(route) = model::tenant(&job.id, recent) else { return };
    let (first, line) = (route.generation, Line::open(&job, route));
    while rest(job.plan.pace).await && chance(0.98) {
        let (Position { lsn, generation }, pages) = (any_position(&job), any_pages(&job));
        let named = if chance(0.1) { generation } else { first };
        let question = Question::new(&job.id, named, lsn, &pages);
        match line.call(named, Operation::Read { lsn, pages }).await {
            Some(Response::Pages(answer)) => question.answered_by(&answer),
            Some(Response::Refused { error, .. }) => {
                if !question.refused(&error) || error.code == tidewell_types::ErrorCode::Moved {
                    return;
                }
            }
            Some(other) => panic!("{other:?} is no answer to a read"),
            None => return,
        }
    }
}

pub fn any_position(job: &Job) -> Position {
    model::tenant(&job.id, |tenant| {
        let (generation, Lsn(tip)) = tenant.reach(one_of(&[0, 0, 0, 1, 2]));
        let (horizon, durable) = (tenant.horizon().0, tenant.durable().lsn.0);
        let lsn = match number(0..40) {
            0 => tip + scale(30),
            1..3 => horizon.saturating_sub(scale(100)),
            3..7 => horizon,
            7..11 => durable,
            11..19 => tip.saturating_sub(scale(200)),
            19..30 => number(horizon.min(tip)..=tip),
            _ => tip,
        };
        Position { lsn: Lsn(lsn), generation }
    })
}

/// Now and then one that was never written.
pub fn any_pages(job: &Job) -> Vec<PageNo> {
    let page = |_| PageNo(one_of(&job.plan.pages).0.wrapping_add(chance(0.03).into()));
    (0..scale(6)).map(page).collect()
}
