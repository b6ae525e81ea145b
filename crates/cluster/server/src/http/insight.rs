//! What an operator can see of a tenant's insides: its layers, its slow reads, and the course of one read.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::http::Uri;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, stream};
use tidewell_cache::Location;
use tidewell_engine::{Contribution, LayerList, LayerReport, Tenant};
use tidewell_layer::StratumKind;
use tidewell_protocol::http::{
    DEFAULT_WAIT_MS, Explanation, LayerInfo, LayerUse, LayersQuery, Place, SlowRead,
};
use tidewell_protocol::serving::Refusal;
use tidewell_types::{Error, PAGE_BYTES};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::offload::run_json_work;
use super::tenants::{Asked, page_at, query};

/// About the size of one layer's description.
const LAYER_JSON_BYTES: usize = 250;
/// An answer is charged only once it has been made, so a longer list is sent in pieces.
const MOST_LAYERS_AT_ONCE: usize = 4096;
/// A few such pieces fit in what a connection may keep without being charged.
const LAYERS_PER_PIECE: usize = 64;
/// A list that is being sent keeps an old index in memory, and its layers in the store. So its client
/// must take about 250 KB a second.
const LEAST_LISTING_TIME: Duration = Duration::from_secs(60);
const LISTING_TIME_PER_LAYER: Duration = Duration::from_millis(1);

pub async fn layers(asked: Asked, uri: Uri) -> Result<Response, Refusal> {
    list(asked, uri, Tenant::layer_list).await
}

pub async fn deleting(asked: Asked, uri: Uri) -> Result<Response, Refusal> {
    list(asked, uri, Tenant::leaving_layers).await
}

pub async fn slow_reads(asked: Asked) -> Result<Json<Vec<SlowRead>>, Refusal> {
    Ok(Json(asked.find().await?.slow_reads()))
}

async fn list(asked: Asked, uri: Uri, of: fn(&Tenant) -> LayerList) -> Result<Response, Refusal> {
    let (LayersQuery { newest }, tenant) = (query(&uri)?, asked.find().await?);
    let list = of(&tenant);
    let count = list.count();
    let skipped = newest.map_or(0, |newest| count.saturating_sub(newest));
    if count - skipped > MOST_LAYERS_AT_ONCE {
        let body = in_pieces(list, skipped, count - skipped, tenant.ended());
        return Ok(([(CONTENT_TYPE, "application/json")], body).into_response());
    }
    let encode =
        move || Ok(Json(Vec::from_iter(list.reports(skipped).map(describe))).into_response());
    Ok(run_json_work((count - skipped) * LAYER_JSON_BYTES, encode).await?)
}

/// A JSON array that is made as the client takes it. If that takes too long, or the attachment has
/// `ended` first, the body fails.
fn in_pieces(
    list: LayerList,
    skipped: usize,
    count: usize,
    ended: impl Future<Output = ()> + Send + 'static,
) -> Body {
    let (sender, mut pieces) = mpsc::channel(1);
    let send = async move {
        let mut piece = b"[".to_vec();
        for (number, report) in (1..).zip(list.reports(skipped)) {
            serde_json::to_writer(&mut piece, &describe(report)).ok()?;
            piece.push(if number == count { b']' } else { b',' });
            if number == count || number.is_multiple_of(LAYERS_PER_PIECE) {
                sender.send(std::mem::take(&mut piece)).await.ok()?;
            }
        }
        Some(())
    };
    let send = async move {
        tokio::select! {
            biased;
            () = ended => None,
            sent = send => sent,
        }
    };
    let limit = LEAST_LISTING_TIME + LISTING_TIME_PER_LAYER.mul_f64(count as f64);
    let sending = AbortOnDropHandle::new(tokio::spawn(timeout(limit, send)));
    let failure = stream::once(sending).filter_map(async |sent| match sent {
        Ok(Ok(Some(()))) => None,
        _ => Some(Err(Error::unavailable("the list was not taken in time"))),
    });
    Body::from_stream(stream::poll_fn(move |it| pieces.poll_recv(it)).map(Ok).chain(failure))
}

pub async fn explain(
    asked: Asked,
    Path((_, page)): Path<(String, String)>,
    uri: Uri,
) -> Result<Json<Explanation>, Refusal> {
    let (page, lsn) = page_at(&page, &uri)?;
    let (tenant, wait) = asked.find_with_wait(DEFAULT_WAIT_MS).await?;
    let mut contents = Box::new([0; PAGE_BYTES]);
    let trace = tenant.trace(lsn, page, &mut contents, wait).await?;
    Ok(Json(Explanation {
        server: asked.server.config.id,
        generation: tenant.generation(),
        data: BASE64_STANDARD.encode(*contents),
        layers: trace.contributions.into_iter().map(describe_use).collect(),
        records: trace.records,
        log_micros: trace.log_time.as_micros() as u64,
        tables_micros: trace.tables_time.as_micros() as u64,
        blocks_micros: trace.blocks_time.as_micros() as u64,
        redo_micros: trace.redo_time.as_micros() as u64,
    }))
}

fn describe(report: LayerReport) -> LayerInfo {
    LayerInfo {
        object: report.layer.key(),
        kind: name(report.kind).into(),
        first_page: *report.pages.start(),
        last_page: *report.pages.end(),
        start_lsn: report.start,
        end_lsn: report.end,
        bytes: report.layer.bytes,
        local_bytes: report.local_bytes,
        fetching_bytes: report.fetching_bytes,
        durable: report.durable,
    }
}

fn describe_use(contribution: Contribution) -> LayerUse {
    let in_memory = |kind: &str, start_lsn, end_lsn, records| LayerUse {
        kind: kind.into(),
        object: None,
        start_lsn,
        end_lsn,
        records,
        table: Place::Memory,
        blocks: Place::Memory,
    };
    match contribution {
        Contribution::Kept { changed_at } => in_memory("kept", changed_at, Some(changed_at), 1),
        Contribution::Open { start, records } => in_memory("open", start, None, records),
        Contribution::File { key, kind, start, end, records, table, blocks } => LayerUse {
            object: Some(key),
            table: place(table),
            blocks: place(blocks),
            ..in_memory(name(kind), start, Some(end), records)
        },
    }
}

fn name(kind: StratumKind) -> &'static str {
    match kind {
        StratumKind::Delta => "delta",
        StratumKind::Image => "image",
    }
}

fn place(location: Location) -> Place {
    match location {
        Location::Memory => Place::Memory,
        Location::Disk => Place::Disk,
        Location::Arriving => Place::Fetching,
        Location::Store => Place::Store,
    }
}
