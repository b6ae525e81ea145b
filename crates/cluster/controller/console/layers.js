// The picture of a tenant's layers: pages across, log position up, coloured by where each layer is.
//
// Neither axis is to scale. Pages are sparse among 64 bits, and one stratum may span a million times
// the log of the next. So each stratum is a row, and a wide gap between pages is drawn narrower.

import { byId, make, percent, show, size, sum, whole } from "./show.js";

/** The controller sends no more than this many. */
const MOST_LAYERS = 2000;
const LEAST_ROW_PX = 6;
const MOST_IMAGE_PX = 24;
/** A short history stays low, so that it can be seen to grow. */
const MOST_UNIT_PX = 60;
const IMAGE_WEIGHT = 0.6;
const TEXT_PX = 15;
const LABEL_PX = 19;
const COMPACT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 4,
});
const LAST_PAGE = 2n ** 64n - 1n;

const [frame, map, legend] = [byId("frame"), byId("map"), byId("legend")];
const clamp = (value, least, most) => Math.min(Math.max(value, least), most);
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];
const distance = (from, to) => Number(BigInt(to) - BigInt(from));

export function clearLayers() {
  show(map);
  show(legend);
  map.style.height = "";
  frame.scrollTop = 0;
}

export function showLayers({ state, layers, deleting }) {
  const { marginTop, marginBottom } = getComputedStyle(map);
  const room = frame.clientHeight - parseFloat(marginTop) - parseFloat(marginBottom) - 1;
  const rows = stack(strata(state, layers, deleting), room);
  const [x, y] = [pageAxis(rows), (lsn, kind) => heightOf(rows, lsn, kind)];
  const horizon = y(state.horizon_lsn);
  const draw = (row) => {
    const isStruck = Math.abs((row.top + row.bottom) / 2 - horizon) < TEXT_PX / 2;
    const hasText = row.top - row.bottom >= TEXT_PX && !isStruck;
    if (row.kind === "open") return openLog(row, state, hasText);
    return row.layers.map((layer) => tile(layer, row, x, hasText));
  };
  map.style.height = `${Math.max(room, rows.at(-1)?.top ?? 0)}px`;
  show(
    map,
    rows.length === 0 && make("p.empty", "Nothing has been written yet."),
    rows.flatMap(draw),
    deleting.map((layer) => leaving(layer, x, y)),
    rows.length > 0 && [
      ...positionLabels(rows),
      ...pageLabels(x),
      ...marks(state, rows[0].start, y),
    ],
  );
  show(legend, keys(state, layers, deleting));
}

/** A row for each stratum, one on top for the log in memory, and one below for what is collected. */
function strata(state, layers, deleting) {
  const rows = [];
  for (const layer of layers) {
    const { kind, start_lsn: start, end_lsn: end } = layer;
    const last = rows.at(-1);
    if (last?.kind === kind && last.end === end) last.layers.push(layer);
    else rows.push({ kind, start, end, layers: [layer] });
  }
  const [floor, flushed] = [rows[0]?.start, rows.at(-1)?.end ?? state.durable_lsn];
  if (state.ingested_lsn > flushed) {
    rows.push({ kind: "open", start: flushed, end: state.ingested_lsn, layers: [] });
  }
  const oldest = deleting.reduce((lsn, it) => (it.start_lsn < lsn ? it.start_lsn : lsn), floor);
  if (oldest < floor) rows.unshift({ kind: "gone", start: oldest, end: floor, layers: [] });
  return rows;
}

/** Gives each row its `bottom` and `top`, in pixels. They pass `room` only if they must. */
function stack(rows, room) {
  const stretches = rows.filter((row) => row.kind !== "image");
  const images = rows.length - stretches.length;
  const usual = median(stretches.map((row) => distance(row.start, row.end)));
  const weight = (row) => clamp(Math.sqrt(distance(row.start, row.end) / usual), 0.8, 4);
  const weights = sum(stretches, weight);
  const imagePx = clamp(room / (images + weights / IMAGE_WEIGHT), LEAST_ROW_PX, MOST_IMAGE_PX);
  const unitPx = Math.min((room - images * imagePx) / weights, MOST_UNIT_PX);
  let top = 0;
  return rows.map((row) => {
    const px = row.kind === "image" ? imagePx : Math.max(LEAST_ROW_PX, weight(row) * unitPx);
    return { ...row, bottom: top, top: (top += px) };
  });
}

/** Above everything up to `lsn`, but for a delta below the image at `lsn`. */
function heightOf(rows, lsn, kind) {
  const row = rows.find((row) => (kind === "delta" ? row.end >= lsn : row.end > lsn));
  if (!row) return rows.at(-1)?.top ?? 0;
  const part = lsn > row.start ? distance(row.start, lsn) / distance(row.start, row.end) : 0;
  return row.bottom + part * (row.top - row.bottom);
}

/** `edges` are the pages where layers begin, and `at(page)` goes from 0 to 1. */
function pageAxis(rows) {
  const firsts = (row) => row.layers.map((layer) => layer.first_page);
  const gaps = (pages) => pages.slice(1).map((page, at) => distance(pages[at], page));
  const edges = [...new Set([0, ...rows.flatMap(firsts)])].sort((a, b) => distance(b, a));
  const finest = rows.map(firsts).reduce((a, b) => (b.length > a.length ? b : a), []);
  const usual = median(gaps(finest)) ?? 1;
  const places = [0];
  for (const gap of [...gaps(edges), usual * 0.75])
    places.push(places.at(-1) + Math.min(gap, 3 * usual));
  const known = new Map(edges.map((page, at) => [String(page), at]));
  const index = (page) => known.get(String(page)) ?? edges.findLastIndex((edge) => edge <= page);
  return { edges, at: (page) => (page > LAST_PAGE ? 1 : places[index(page)] / places.at(-1)) };
}

function box(layer, x, bottom, top) {
  const [left, right] = [x.at(layer.first_page), x.at(BigInt(layer.last_page) + 1n)];
  return `left: ${percent(left, 1)}; width: ${percent(right - left, 1)}; bottom: ${bottom}px; height: ${top - bottom}px`;
}

function tile(layer, row, x, hasText) {
  const { object, kind, bytes, local_bytes: local, fetching_bytes: fetching, durable } = layer;
  const place =
    fetching > 0 ? "fetching" : local === 0 ? "remote" : local < bytes ? "partly" : "local";
  const where = [
    local > 0 && `${size(local)} on the disk`,
    fetching > 0 && `${size(fetching)} being fetched`,
    !durable ? "not durable yet" : local + fetching === 0 && "in the store alone",
  ];
  const shares = `--local: ${percent(local, bytes)}; --fetching: ${percent(fetching, bytes)}`;
  const attributes = {
    // Image strata share layers.
    "data-key": `${object} ${row.end}`,
    style: `${box(layer, x, row.bottom, row.top)}; ${shares}`,
    title: `${describe(layer)}\n${where.filter(Boolean).join(", ")}`,
  };
  const label = hasText && make("span", `${kind} ${size(bytes)}`);
  return make(`div.layer.${kind}.${place}.${durable ? "" : "unsaved"}`, attributes, label);
}

/** Drawn over whatever has taken its place. */
function leaving(layer, x, y) {
  const top = Math.max(y(layer.end_lsn, layer.kind), 2 * LEAST_ROW_PX);
  return make("div.layer.deleting", {
    "data-key": `deleting ${layer.object} ${layer.end_lsn}`,
    style: box(layer, x, Math.min(y(layer.start_lsn), top - 2 * LEAST_ROW_PX), top),
    title: `${describe(layer)}\nbeing deleted`,
  });
}

function describe({ object, kind, bytes, first_page, last_page, start_lsn, end_lsn }) {
  const pages = `pages ${whole(first_page)} to ${last_page >= LAST_PAGE ? "the end" : whole(last_page)}`;
  const positions =
    kind === "image" ? `at ${whole(end_lsn)}` : `after ${whole(start_lsn)} up to ${whole(end_lsn)}`;
  return `${object}\n${kind} of ${size(bytes)}, ${pages}\n${positions}`;
}

function openLog({ bottom, top }, state, hasText) {
  const style = `left: 0; width: 100%; bottom: ${bottom}px; height: ${top - bottom}px`;
  const text = `log in memory · ${size(state.undurable_bytes)} not yet durable`;
  return make(
    "div.layer.open",
    { "data-key": "open", style, title: text },
    hasText && make("span", text),
  );
}

/** Those of `items` that are at least `least` from the one kept before. */
function spaced(items, place, least) {
  let last = -Infinity;
  return items.filter((item) => place(item) - last >= least && ((last = place(item)), true));
}

function positionLabels(rows) {
  const edges = rows
    .filter((row, at) => rows[at + 1]?.end !== row.end)
    .map((row) => [row.end, row.top]);
  if (rows[0].kind !== "image") edges.unshift([rows[0].start, 0]);
  return spaced(edges, ([, px]) => px, 2 * LABEL_PX).map(([lsn, px], at) =>
    make("span.position", { "data-key": `position ${at}`, style: `bottom: ${px}px` }, brief(lsn)),
  );
}

function pageLabels(x) {
  const px = (page) => x.at(page) * map.clientWidth;
  const edges = spaced(
    x.edges.filter((page) => px(page) < map.clientWidth - 40),
    px,
    90,
  );
  return edges.map((page, at) =>
    make(
      "span.page",
      { "data-key": `page ${at}`, style: `left: ${percent(x.at(page), 1)}` },
      at === 0 && "page ",
      brief(page),
    ),
  );
}

function brief(number) {
  if (number >= 1e15) return Number(number).toExponential(2);
  return number < 1e6 ? whole(number) : COMPACT.format(number);
}

/** Marks that meet share a line, and their names stand one above another. */
function marks(state, floor, y) {
  const names = ["horizon", "durable", "ingested"];
  const lines = names.map((name) => y(state[`${name}_lsn`]));
  const labels = [...lines];
  labels[2] = Math.max(lines[2], 2 * LABEL_PX);
  for (const at of [1, 0]) {
    labels[at] = Math.min(Math.max(lines[at], at * LABEL_PX), labels[at + 1] - LABEL_PX);
  }
  return names.map((name, at) =>
    make(
      `div.mark.${name}`,
      { "data-key": name, style: `bottom: ${lines[at]}px` },
      make(
        "span",
        { style: `bottom: ${labels[at] - lines[at]}px` },
        state[`${name}_lsn`] < floor ? `${name} ↓` : name,
      ),
    ),
  );
}

function keys(state, layers, deleting) {
  const once = (list) => [...new Map(list.map((layer) => [layer.object, layer])).values()];
  const [all, local, fetching] = ["bytes", "local_bytes", "fetching_bytes"].map((key) =>
    sum(once(layers), (it) => it[key]),
  );
  const key = (kind, name, bytes) =>
    make("span", make(`i.swatch.${kind}`), `${name} `, make("b", size(bytes)));
  const missing = state.layers - once(layers).length;
  return [
    key("local", "local", local),
    key("remote", "remote", Math.max(0, all - local - fetching)),
    key("fetching", "being fetched", fetching),
    key(
      "deleting",
      "being deleted",
      sum(once(deleting), (layer) => layer.bytes),
    ),
    make(
      "span.dim.note",
      missing > 0 && layers.length >= MOST_LAYERS
        ? `${whole(missing)} older layers are not drawn`
        : "Pages across, log position up. Not to scale.",
    ),
  ];
}
