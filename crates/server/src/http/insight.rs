//! What an operator can see of a tenant's insides: its layers, and the course of one read.

use axum::Json;
use axum::extract::Path;
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidewell_cache::Location;
use tidewell_layer::StratumKind;
use tidewell_protocol::http::{
    DEFAULT_WAIT_MS, Explanation, LayerInfo, LayerUse, LayersQuery, Place,
};
use tidewell_protocol::serving::Refusal;
use tidewell_tenant::{Contribution, LayerReport, Tenant};
use tidewell_types::PAGE_BYTES;

use super::offload::run_json_work;
use super::tenants::{Asked, page_at, query};

/// About the size of one layer's description.
const LAYER_JSON_BYTES: usize = 250;

pub async fn layers(asked: Asked, uri: Uri) -> Result<Response, Refusal> {
    list(asked, uri, Tenant::layers).await
}

pub async fn deleting(asked: Asked, uri: Uri) -> Result<Response, Refusal> {
    list(asked, uri, Tenant::leaving_layers).await
}

async fn list(
    asked: Asked,
    uri: Uri,
    reports_of: fn(&Tenant) -> Vec<LayerReport>,
) -> Result<Response, Refusal> {
    let (LayersQuery { newest }, tenant) = (query(&uri)?, asked.find().await?);
    let json_bytes = tenant.index().map().layer_count() * LAYER_JSON_BYTES;
    let encode = move || {
        let reports = reports_of(&tenant);
        let older = newest.map_or(0, |newest| reports.len().saturating_sub(newest));
        Ok(Json(Vec::from_iter(reports.into_iter().skip(older).map(describe))).into_response())
    };
    Ok(run_json_work(json_bytes, encode).await?)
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
        object: report.layer.object.to_string(),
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
        Contribution::File { object, kind, start, end, records, table, blocks } => LayerUse {
            object: Some(object.to_string()),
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
