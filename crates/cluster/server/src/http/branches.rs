//! What the leader asks of a server to make and list branches, and the list of a tenant's commits.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::Uri;
use tidewell_auth::Subject;
use tidewell_engine::Tenant;
use tidewell_protocol::control::{Lend, Locate, ORDER_LIMIT, Origin};
use tidewell_protocol::http::{CommitInfo, CommitsQuery, DEFAULT_COMMITS, MOST_COMMITS};
use tidewell_protocol::serving::{Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, ErrorCode, Incarnation, Lsn, Receipt, TenantName};
use tokio::time::{Instant, timeout};

use super::tenants::{Asked, query};
use crate::server::Server;

/// How long a call waits for an attachment that has yet to open.
const OPENING_WAIT: Duration = Duration::from_secs(2);

type Shared = State<Arc<Server>>;
type Answer<T> = Result<Json<T>, Refusal>;

pub async fn locate(State(server): Shared, body: Body) -> Answer<Lsn> {
    let Locate { tenant, incarnation, point } = parse_body(body, SMALL_BODY_BYTES).await?;
    let locate = async |tenant: Tenant| tenant.locate(point, ORDER_LIMIT).await;
    with_owned(&server, &tenant, incarnation, locate).await
}

pub async fn lend(State(server): Shared, body: Body) -> Answer<Receipt> {
    let Lend { tenant, incarnation, child, child_generation } =
        parse_body(body, SMALL_BODY_BYTES).await?;
    let lend = async |tenant: Tenant| {
        let slow = |_| Error::unavailable("the store has not confirmed the borrower yet");
        timeout(ORDER_LIMIT, tenant.lend(child, child_generation)).await.map_err(slow)?
    };
    with_owned(&server, &tenant, incarnation, lend).await
}

async fn with_owned<T, Work: Future<Output = Result<T, Error>>>(
    server: &Server,
    name: &TenantName,
    incarnation: Incarnation,
    work: impl FnOnce(Tenant) -> Work,
) -> Answer<T> {
    let found = server
        .find(name, Some(incarnation), None, Subject::Any, Instant::now(), OPENING_WAIT)
        .await;
    // `moved` would be a redirect, and only the leader can say that a tenant is gone.
    match work(found.map_err(Error::unavailable)?).await {
        Err(error) if error.code == ErrorCode::Moved => Err(Error::unavailable(error).into()),
        outcome => Ok(Json(outcome?)),
    }
}

pub async fn list(State(server): Shared) -> Json<Vec<Origin>> {
    let describe = |tenant: &Tenant| Origin {
        tenant: tenant.namespace().tenant.clone(),
        incarnation: tenant.incarnation(),
        source: tenant.source(),
    };
    Json(server.host.tenants().iter().map(describe).collect())
}

pub async fn commits(asked: Asked, uri: Uri) -> Answer<Vec<CommitInfo>> {
    let CommitsQuery { before, limit } = query(&uri)?;
    let limit = limit.unwrap_or(DEFAULT_COMMITS);
    if limit > MOST_COMMITS {
        return Err(Error::invalid(format!("the limit is at most {MOST_COMMITS}")).into());
    }
    let tenant = asked.find().await?;
    let runs = tenant.commits(before, limit).await?.into_iter();
    let index = tenant.index();
    let commits = runs.map(|run| CommitInfo {
        lsn: run.end,
        unix_ms: run.unix_ms,
        branch_point: index.is_branch_point(run.end),
    });
    Ok(Json(commits.collect()))
}
