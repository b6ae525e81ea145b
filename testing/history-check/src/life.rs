//! The tenants that play one part: each is created, worked on, made to prove that it has
//! recovered, purged under load, and judged.
//!
//! A deletion names no incarnation, so one that got no answer might strike a later tenant by right.
//! That name is then never used again. Otherwise the next tenant takes the same name at once.
//! It has another retention, unless a creation that got no answer might still make it with the old.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use reqwest::Method;
use tidewell_protocol::http::{CreateTenant, TenantState};
use tidewell_types::{ErrorCode, TenantName};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::api::{Api, parse};
use crate::clients::{self};
use crate::judge::judge_tenant;
use crate::part::Part;
use crate::proof::prove_recovery;
use crate::record::{Asked, Fact};
use crate::stage::{Stage, dawdle};
use crate::subject::Subject;

/// How long a deleted tenant's clients go on trying beside the next tenant's.
const AFTERLIFE: Duration = Duration::from_secs(3);
/// The longest pause after a proof, which ends when all is well, so that deletions meet faults too.
const REPRIEVE_MS: u64 = 2000;

/// Ends after the calm has begun, with a living tenant whose clients have all finished.
pub(crate) async fn play(stage: Arc<Stage>, mut part: Part, prefix: String, mut rng: Rng) {
    let number = part.number;
    let mut names = (0..).map(|take| format!("{prefix}-{number}-{take}"));
    let mut new_name = || names.next().unwrap_or_default().parse().expect("the prefix is valid");
    let mut creator = Api::new(&stage.door, rng.fork());
    let mut subject = create(&stage, &mut creator, &part, new_name(), &mut rng).await;
    let (mut burials, compute) = (JoinSet::new(), clients::new_client(&stage, &mut rng));
    loop {
        let clients = clients::start(&stage, &subject, &compute, &mut rng);
        let life = part.life_ms.clone().map_or(u64::MAX, |range| rng.u64(range));
        let until_due = async {
            sleep(Duration::from_millis(life)).await;
            prove_recovery(&stage, &subject, &mut rng).await;
            dawdle(&mut rng, REPRIEVE_MS).await;
        };
        if stage.calm.run_until_cancelled(until_due).await.is_none() {
            finish(&stage, clients).await;
            return finish(&stage, burials).await;
        }

        let is_name_free = delete(&stage, &subject, &mut rng).await;
        let pause_ms = if rng.bool() { 0 } else { 2000 };
        dawdle(&mut rng, pause_ms).await;
        let (asked, name) =
            (subject.now(), if is_name_free { subject.name.clone() } else { new_name() });
        creator.is_in_doubt &= is_name_free;
        if !creator.is_in_doubt {
            part = part.with_other_retention();
        }
        let next = create(&stage, &mut creator, &part, name, &mut rng).await;
        if is_name_free {
            subject.note(asked, Fact::Succeeded(next.incarnation));
        }
        burials.spawn(bury(stage.clone(), std::mem::replace(&mut subject, next), clients));
    }
}

async fn create(
    stage: &Stage,
    api: &mut Api,
    part: &Part,
    name: TenantName,
    rng: &mut Rng,
) -> Arc<Subject> {
    let path = format!("/v1/tenants/{name}");
    let body = serde_json::to_value(CreateTenant { server: None, settings: part.settings }).ok();
    loop {
        let answer = api.change(Method::PUT, &path, body.clone()).await;
        match answer.and_then(|body| parse::<TenantState>(&body)) {
            Ok(state) => {
                if state.settings != part.settings {
                    stage.broke(format!("{name} was created with other settings: {state:?}"));
                }
                let subject = Subject::new(name, state.incarnation, part.clone(), stage.start);
                let subject = Arc::new(subject);
                _ = subject.ask_state(Asked::Other, async { Ok(state) }).await;
                stage.living.lock().insert(part.number, subject.clone());
                stage.injected("operator: creation", subject.title());
                return subject;
            }
            Err(why) if why.code.is_retryable() => {}
            Err(why) => stage.broke(format!("{name} could not be created: {why}")),
        }
        dawdle(rng, 500).await;
    }
}

/// Returns once the deletion is confirmed, and says whether every request for it was answered.
async fn delete(stage: &Stage, subject: &Subject, rng: &mut Rng) -> bool {
    let mut api = Api::new(&stage.door, rng.fork());
    let path = format!("/v1/tenants/{}?purge=true", subject.name);
    subject.doom.cancel();
    subject.note(subject.now(), Fact::Deleting);
    let mut is_repeat = false;
    loop {
        let asked = subject.now();
        match api.change(Method::DELETE, &path, None).await {
            Ok(_) => break,
            Err(error) if error.code == ErrorCode::NoSuchTenant && is_repeat => break,
            Err(error) if error.code == ErrorCode::NoSuchTenant => {
                stage.broke(format!("{} was gone before its deletion", subject.title()));
            }
            Err(error) if error.code == ErrorCode::Conflict => {
                stage.broke(format!("{} could not be deleted: {error}", subject.title()));
            }
            Err(error) => subject.note(asked, Fact::Refused(Asked::Other, error)),
        }
        is_repeat = true;
        dawdle(rng, 500).await;
    }
    subject.note(subject.now(), Fact::Deleted);
    stage.injected("operator: deletion", subject.title());
    !api.is_in_doubt
}

async fn bury(stage: Arc<Stage>, subject: Arc<Subject>, mut clients: JoinSet<()>) {
    sleep(AFTERLIFE).await;
    clients.abort_all();
    finish(&stage, clients).await;
    let setting = stage.record.lock().setting.clone();
    let judge = move || judge_tenant(&subject.title(), &subject.take_record(), &setting);
    match spawn_blocking(judge).await {
        Ok(verdict) => stage.verdict.lock().absorb(verdict),
        Err(why) => stage.broke(format!("the judge failed: {why}")),
    }
}

/// Waits for tasks, none of which may have panicked.
pub(crate) async fn finish(stage: &Stage, mut tasks: JoinSet<()>) {
    while let Some(outcome) = tasks.join_next().await {
        if let Some(why) = outcome.err().filter(|why| why.is_panic()) {
            stage.broke(format!("a client failed: {why}"));
        }
    }
}
