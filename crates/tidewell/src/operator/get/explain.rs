//! `tidewell get --explain`: the course of one read, for people.

use tidewell_protocol::http::{Explanation, LayerUse, Place};

use crate::output::table;

const BAR_WIDTH: u64 = 30;

pub fn describe(heading: &str, read: &Explanation) -> String {
    let layers = match &read.layers[..] {
        [] => "No layer has the page, so it is all zeros.".into(),
        layers => {
            let headings = ["LAYER", "POSITIONS", "RECORDS", "TABLE", "BLOCKS", "OBJECT"];
            table(headings, layers.iter().map(row))
        }
    };
    let steps = [
        ("wait for the log", read.log_micros),
        ("search tables", read.tables_micros),
        ("get blocks", read.blocks_micros),
        ("apply records", read.redo_micros),
    ];
    let total: u64 = steps.iter().map(|(_, micros)| micros).sum();
    let bar = |micros| "#".repeat((BAR_WIDTH * micros / total.max(1)) as usize);
    let rows = steps.map(|(step, micros)| [step.into(), time(micros), bar(micros)]);
    let (server, times) = (read.server, table(["STEP", "TIME", ""], rows));
    format!("{heading}: {} on server {server}\n\n{layers}\n\n{times}", time(total))
}

fn row(layer: &LayerUse) -> [String; 6] {
    let positions = match (layer.start_lsn, layer.end_lsn) {
        (start, None) => format!("after {start}"),
        (start, Some(end)) if start == end => format!("at {end}"),
        (start, Some(end)) => format!("after {start} up to {end}"),
    };
    let place = |place| match place {
        Place::Memory => "memory",
        Place::Disk => "disk",
        Place::Fetching => "fetching",
        Place::Store => "store",
    };
    [
        layer.kind.clone(),
        positions,
        layer.records.to_string(),
        place(layer.table).into(),
        place(layer.blocks).into(),
        layer.object.clone().unwrap_or_default(),
    ]
}

fn time(micros: u64) -> String {
    format!("{:.3} ms", micros as f64 / 1000.0)
}
