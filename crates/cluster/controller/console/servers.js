// The totals, and the table of servers.
//
// A heartbeat holds counts since its server started, and that server's own uptime. Rates come from
// two of those, so they are right however late either was fetched.

import { THROTTLE_CAUSES, bar, byId, counted, duration, make, show, size, sparkline, sum, whole } from "./show.js";

const HISTORY = 60;
/** Where reads are served from is judged over this many of the newest samples. */
const RECENT = 10;
const SOURCES = ["memory", "disk", "store"];
const IDLE = { memory: 0, disk: 0, store: 0, reads: 0, log: 0 };

/** By server: what it last said, and its rates, oldest first. */
let known = new Map();
/** The rates of all together. */
let totals = [];

export function showServers(servers) {
  known = new Map(servers.map((info) => [info.server, advance(known.get(info.server), info)]));
  const now = [...known.values()].flatMap(({ rates }) => rates.slice(-1));
  const total = Object.keys(IDLE).map((key) => [key, sum(now, (rate) => rate[key])]);
  if (now.length > 0) totals = [...totals, Object.fromEntries(total)].slice(-HISTORY);

  show(byId("verdict"), verdict(servers));
  show(byId("totals"), tiles(servers));
  show(byId("servers"), make("thead", headings()), make("tbody", [...known.values()].map(row)));
}

/** Warns of each loss that the other servers could not absorb. */
export function showHeadroom({ server_loss, zone_loss }) {
  const warning = ({ of, load_percent }) => {
    const title = load_percent ? `The others would be at ${load_percent}%` : "No other server could take over";
    return make("span.pill.warn", { title }, `Could not absorb the loss of ${of}`);
  };
  show(byId("headroom"), [server_loss, zone_loss].filter((loss) => loss && !loss.absorbed).map(warning));
}

function advance(before, info) {
  if (!before) return { info, rates: [] };
  const [old, now] = [before.info.status, info.status];
  const seconds = old.uptime_ms > 0 ? (now.uptime_ms - old.uptime_ms) / 1000 : -1;
  let rate = info.alive && seconds === 0 ? before.rates.at(-1) : IDLE;
  if (seconds > 0) {
    const of = (key) => Math.max(0, now[key] - old[key]) / seconds;
    const [memory, disk, store] = SOURCES.map((source) => of(`${source}_reads`));
    rate = { memory, disk, store, reads: memory + disk + store, log: of("ingested_bytes") };
  }
  return { info, rates: rate ? [...before.rates, rate].slice(-HISTORY) : [] };
}

/** The newest of one kind of rate in words, and a line through them all. */
function trend(rates, kind, unit = "") {
  const values = rates.map((rate) => rate[kind]);
  const text = values.length > 0 ? (kind === "log" ? size : whole)(values.at(-1)) + unit : "–";
  return [text, sparkline(kind, values)];
}

function bySource(rates) {
  const parts = SOURCES.map((source) => [source, sum(rates.slice(-RECENT), (it) => it[source])]);
  return [parts, sum(parts, ([, amount]) => amount)];
}

function verdict(servers) {
  const ill = servers.filter((info) => info.health !== "well").length;
  const all = counted(servers.length, "server");
  if (servers.length === 0) return make("span.pill.warn", "No server has registered");
  if (ill > 0) return make("span.pill.bad", `${ill} of ${all} not well`);
  return make("span.pill.good", `${all} well`);
}

function tiles(servers) {
  const tile = (title, figure, detail) =>
    make("div.panel.tile", make("h2", title), make("b", figure), detail);
  const live = servers.filter((info) => info.alive).map((info) => info.status);
  const lag = Math.max(0, ...live.map((status) => status.durable_lag_ms)) / 1000;
  const age = lag > 0 ? `The oldest is ${duration(lag)} old` : "All is in the store";
  const served = (info) => (info.alive ? info.status.attached_tenants : 0);
  const waiting = sum(servers, (info) => Math.max(0, info.tenants - served(info)));
  const service =
    waiting > 0
      ? make("p.warn", `${whole(waiting)} not served now`)
      : make("p.dim", "All are served");

  const [parts, reads] = bySource(totals);
  const share = (amount) =>
    reads > 0 ? `${Math.floor((1000 * amount) / reads + 1e-6) / 10}%` : "–";
  const key = ([source, amount]) =>
    make("span", make(`i.swatch.${source}`), `${source} ${share(amount)}`);
  const sources = make("div", bar(parts, reads), make("p.keys", parts.map(key)));
  return [
    tile("Reads", ...trend(totals, "reads", "/s")),
    tile("Log", ...trend(totals, "log", "/s")),
    tile("Read without the store", share(reads - parts[2][1]), sources),
    tile("Log not yet durable", size(sum(live, (it) => it.undurable_bytes)), make("p.dim", age)),
    tile("Tenants", whole(sum(servers, (info) => info.tenants)), service),
  ];
}

function headings() {
  const names = [
    "Server",
    "State",
    "Tenants",
    "Reads/s",
    "Log/s",
    "Read from",
    "Read p99",
    "Commit p99",
    "Memory",
    "Disk",
    "Lag",
    "Load",
    "Zone",
  ];
  return make(
    "tr",
    names.map((name) => make("th", name)),
  );
}

function state({ health, duty, tenants, status }) {
  if (health !== "well") return make("span.pill.bad", health);
  if (status.disk_stalled) return make("span.pill.bad", "disk stalled");
  if (duty === "serving") return make("span.pill.good", duty);
  return make("span.pill.warn", duty === "draining" && tenants === 0 ? "drained" : duty);
}

/** Names the tenants whose appends the server is slowing, and says why. */
function throttling({ alive, status }) {
  if (!alive || status.throttled_tenants === 0) return [];
  const reasons = status.throttled.map(
    ({ tenant, cause }) => `${tenant}: ${THROTTLE_CAUSES[cause]}`,
  );
  return make("span.pill.warn", { title: reasons.join("\n") }, `throttling ${whole(status.throttled_tenants)}`);
}

function gauge(parts, budget) {
  const used = size(sum(parts, ([, bytes]) => bytes));
  return make("td.gauge", used, make("span.dim", ` of ${size(budget)}`), bar(parts, budget));
}

function row({ info, rates }) {
  const { server, url, tenants, status, profile } = info;
  const cell = ([text, line]) => make("td", make("div.trend", make("span", text), line));
  const memory = [
    ["memory", status.cache_memory_bytes],
    ["log", status.log_memory_bytes],
  ];
  return make(
    info.alive ? "tr" : "tr.silent",
    { "data-key": server, title: `${url}, version ${profile.version}, up for ${duration(status.uptime_ms / 1000)}` },
    make("th", server),
    make("td", state(info), throttling(info)),
    make("td", whole(tenants)),
    cell(trend(rates, "reads")),
    cell(trend(rates, "log")),
    make("td", bar(...bySource(rates))),
    [status.read_p99_us, status.commit_p99_us].map((us) => make("td", us > 0 ? `${us / 1000} ms` : "–")),
    gauge(memory, status.memory_budget_bytes),
    gauge([["disk", status.disk_bytes]], status.disk_budget_bytes),
    make("td", duration(status.durable_lag_ms / 1000)),
    make("td", `${info.load_percent}%`),
    make("td", profile.zone ?? "–"),
  );
}
