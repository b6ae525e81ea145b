//! The control API, health and metrics. Nothing here is delayed, spoilt, counted or logged.
//!
//! An error is a status and one line of text.

use std::fmt::Display;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use serde::Deserialize;

use crate::api::{FeedFilter, Hold, HoldId, LoggedRequest, ObjectInfo, Stats};
use crate::faults::Faults;
use crate::forged::{ForgedTenant, History};
use crate::store::{ListQuery, PutRules, Store};
use crate::traffic::{Traffic, hosted_maintenance_page};

const MAX_DIRECT_PUT_BYTES: usize = 5 << 30;
const DIRECT_LIST_PAGE: usize = 10_000;

#[derive(Clone)]
struct Parts {
    store: Arc<Store>,
    traffic: Arc<Traffic>,
}

type Refusal = (StatusCode, String);
type Answer<T> = Result<T, Refusal>;

fn refuse<E: Display>(status: StatusCode) -> impl FnOnce(E) -> Refusal {
    move |error| (status, error.to_string())
}

fn failed(error: impl Display) -> Refusal {
    refuse(StatusCode::INTERNAL_SERVER_ERROR)(error)
}

/// Whether a request is for these routes. Only a signature tells `/metrics` from such a bucket.
pub fn claims<B>(request: &hyper::Request<B>) -> bool {
    let path = request.uri().path();
    path.starts_with("/_emulator/")
        || matches!(path, "/healthz" | "/readyz" | "/metrics")
            && !request.headers().contains_key(hyper::header::AUTHORIZATION)
}

pub fn router(store: Arc<Store>, traffic: Arc<Traffic>) -> Router {
    let control = Router::new()
        .route("/faults", get(faults).put(set_faults))
        .route("/faults/{access_key}", get(client_faults).put(set_client_faults))
        .route("/stats", get(async |State(parts): State<Parts>| Json(stats(&parts))))
        .route("/log", get(read_log).put(start_log).delete(stop_log))
        .route("/holds", post(place_hold).delete(release_all_for))
        .route("/holds/{id}", get(held).delete(release))
        .route("/feed", get(read_feed).put(start_feed).delete(stop_feed))
        .route("/maintenance", get(hosted_maintenance_page))
        .route("/objects", get(list_objects))
        .route("/object", get(get_object).put(put_object).delete(delete_object))
        .route("/tenants", post(forge_tenant))
        .layer(DefaultBodyLimit::max(MAX_DIRECT_PUT_BYTES));
    Router::new()
        .nest("/_emulator", control)
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(async || "ok\n"))
        .route("/metrics", get(metrics))
        .with_state(Parts { store, traffic })
}

async fn faults(State(parts): State<Parts>) -> Json<Faults> {
    Json(parts.traffic.clients.common_faults())
}

async fn set_faults(State(parts): State<Parts>, Json(faults): Json<Faults>) -> Answer<()> {
    faults.validate().map_err(refuse(StatusCode::BAD_REQUEST))?;
    parts.traffic.clients.set_common_faults(faults);
    Ok(())
}

async fn client_faults(
    State(parts): State<Parts>,
    Path(access_key): Path<String>,
) -> Answer<Json<Faults>> {
    let client = parts.traffic.clients.get(&access_key).map_err(refuse(StatusCode::CONFLICT))?;
    Ok(Json(parts.traffic.clients.faults_for(&client)))
}

async fn set_client_faults(
    State(parts): State<Parts>,
    Path(access_key): Path<String>,
    Json(faults): Json<Option<Faults>>,
) -> Answer<()> {
    faults.iter().try_for_each(Faults::validate).map_err(refuse(StatusCode::BAD_REQUEST))?;
    let client = parts.traffic.clients.get(&access_key).map_err(refuse(StatusCode::CONFLICT))?;
    *client.own_faults.lock() = faults;
    Ok(())
}

fn stats(Parts { store, traffic }: &Parts) -> Stats {
    Stats {
        clients: traffic.clients.counters(),
        objects: store.objects.object_count(),
        bytes: store.objects.bytes(),
        open_uploads: store.uploads.list("").count() as u64,
        outgrew_limit: store.objects.outgrew_limit(),
    }
}

async fn metrics(State(parts): State<Parts>) -> Answer<String> {
    type ByClient = Family<[(&'static str, String); 2], Counter>;
    let stats = stats(&parts);
    let (requests, moved) = (ByClient::default(), ByClient::default());
    for (access_key, counters) in &stats.clients {
        for (family, kind, count) in [
            (&requests, "get", counters.gets),
            (&requests, "put", counters.puts),
            (&requests, "list", counters.lists),
            (&requests, "delete", counters.deletes),
            (&moved, "get", counters.get_bytes),
            (&moved, "put", counters.put_bytes),
        ] {
            let access_key = access_key.escape_default().to_string();
            family
                .get_or_create(&[("access_key", access_key), ("kind", kind.into())])
                .inc_by(count);
        }
    }
    let mut registry = Registry::with_prefix("tidewell_emulator");
    registry.register("requests", "Attempts, failed ones included", requests);
    registry.register("moved_bytes", "Bytes of objects sent and received", moved);
    registry.register("objects", "Objects held", ConstGauge::new(stats.objects as i64));
    registry.register("stored_bytes", "Bytes held", ConstGauge::new(stats.bytes as i64));
    tidewell_protocol::serving::exposition(&registry).map_err(failed)
}

async fn start_log(State(parts): State<Parts>) {
    parts.traffic.log.start();
}

async fn stop_log(State(parts): State<Parts>) {
    parts.traffic.log.stop();
}

async fn read_log(State(parts): State<Parts>) -> Answer<Json<Vec<LoggedRequest>>> {
    parts.traffic.log.read().map(Json).map_err(refuse(StatusCode::CONFLICT))
}

async fn place_hold(State(parts): State<Parts>, Json(hold): Json<Hold>) -> Answer<Json<HoldId>> {
    parts.traffic.holds.place(hold).map(Json).map_err(refuse(StatusCode::CONFLICT))
}

#[derive(Deserialize)]
struct ClientQuery {
    access_key: String,
}

async fn release_all_for(State(parts): State<Parts>, Query(query): Query<ClientQuery>) {
    parts.traffic.holds.release_all_for(&query.access_key).await;
}

#[derive(Deserialize)]
struct HeldQuery {
    #[serde(default)]
    at_least: usize,
}

async fn held(
    State(parts): State<Parts>,
    Path(id): Path<HoldId>,
    Query(query): Query<HeldQuery>,
) -> Answer<Json<usize>> {
    let count = parts.traffic.holds.wait_until_held(id, query.at_least).await;
    count.map(Json).map_err(refuse(StatusCode::NOT_FOUND))
}

async fn release(State(parts): State<Parts>, Path(id): Path<HoldId>) -> Answer<Json<usize>> {
    parts.traffic.holds.release(id).await.map(Json).map_err(refuse(StatusCode::NOT_FOUND))
}

async fn start_feed(State(parts): State<Parts>, Json(filter): Json<FeedFilter>) {
    parts.store.feed.start(filter);
}

async fn stop_feed(State(parts): State<Parts>) {
    parts.store.feed.stop();
}

#[derive(Deserialize)]
struct FeedQuery {
    cursor: u64,
}

async fn read_feed(State(parts): State<Parts>, Query(query): Query<FeedQuery>) -> Answer<Response> {
    let changes = parts.store.feed.read(query.cursor).map_err(refuse(StatusCode::CONFLICT))?;
    // Encoding a full page would hold up the requests that share this thread.
    tokio::task::spawn_blocking(|| Json(changes).into_response()).await.map_err(failed)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct PageQuery {
    prefix: String,
    after: String,
}

async fn list_objects(
    State(parts): State<Parts>,
    Query(query): Query<PageQuery>,
) -> Json<Vec<ObjectInfo>> {
    let PageQuery { prefix, after } = &query;
    let query = ListQuery { after, limit: DIRECT_LIST_PAGE, ..ListQuery::all_under(prefix) };
    let objects = parts.store.objects.list(&query).into_objects();
    Json(Vec::from_iter(objects.map(|meta| ObjectInfo {
        key: meta.key.to_string(),
        size: meta.size,
        etag: meta.etag.clone(),
    })))
}

/// The key is not in the path, where clients would normalise `..` and `//`.
#[derive(Deserialize)]
struct KeyQuery {
    key: String,
}

async fn get_object(State(parts): State<Parts>, Query(query): Query<KeyQuery>) -> Answer<Bytes> {
    let object = parts.store.objects.get(&query.key).map_err(failed)?;
    let object = object.ok_or("no such object").map_err(refuse(StatusCode::NOT_FOUND))?;
    object.read(0..object.meta.size).map_err(failed)
}

async fn put_object(
    State(parts): State<Parts>,
    Query(query): Query<KeyQuery>,
    body: Bytes,
) -> Answer<()> {
    if query.key.is_empty() {
        return Err(refuse(StatusCode::BAD_REQUEST)("the key is empty"));
    }
    let mut draft = parts.store.objects.draft(&query.key).map_err(failed)?;
    draft.append(&body).map_err(failed)?;
    parts.store.objects.put(draft, &PutRules::default()).map(drop).map_err(failed)
}

async fn forge_tenant(State(parts): State<Parts>, Json(tenant): Json<ForgedTenant>) -> Answer<()> {
    let history = History::new(&tenant.name, tenant.shape);
    let history = history.map_err(refuse(StatusCode::BAD_REQUEST))?;
    if parts.store.objects.head(&format!("indexes/{}", tenant.name)).is_some() {
        return Err(refuse(StatusCode::CONFLICT)(format!("the name {} is in use", tenant.name)));
    }
    let write = move || tenant.write(history, &parts.store.objects);
    tokio::task::spawn_blocking(write).await.map_err(failed)?.map_err(failed)
}

async fn delete_object(
    State(parts): State<Parts>,
    Query(query): Query<KeyQuery>,
) -> Answer<Json<bool>> {
    parts.store.objects.delete(&query.key, None).map(Json).map_err(failed)
}
