// What has happened: the moves that the leader remembers, and the changes of the servers, as far as
// one answer differs from the one before.

import { watch } from "./ask.js";
import { byId, clockTime, counted, make, show } from "./show.js";

const MOST_EVENTS = 50;
const MOST_MOVES = 2000;
/** Moves from one server, for one reason and at most this far apart, share a line. */
const ONE_EVENT_MS = 5000;
const REASONS = {
  requested: ["good", "on request"],
  forced: ["warn", "by force"],
  drain: ["good", "for a drain"],
  fill: ["good", "for a fill"],
  rebalance: ["good", "to even the load"],
  no_room: ["warn", "for want of memory"],
  stalled_disk: ["warn", "because its disk had stalled"],
  client_reports: ["warn", "because clients could not reach it"],
  not_attached: ["warn", "because it was not well"],
  failover_silent: ["bad", "in a failover: it was silent"],
  failover_unreachable: ["bad", "in a failover: it did not answer"],
  failover_storeless: ["bad", "in a failover: it had lost the store"],
  failover_clientless: ["bad", "in a failover: no client reached it"],
  found: ["warn", "as the records were mended"],
};
const HEALTH = {
  well: ["good", "is well again"],
  silent: ["bad", "has fallen silent"],
  unreachable: ["bad", "does not answer"],
  storeless: ["bad", "cannot reach the store"],
  clientless: ["bad", "is out of its clients' reach"],
};

/** By server: the last answer, with the last uptime that was known. */
let before;
let events = [];
let moveEvents = [];

export function watchMoves(isShown) {
  // A failure here is the controller's, which the header already tells of.
  return watch(() => (isShown() ? `/v1/moves?limit=${MOST_MOVES}` : null), showMoves, () => {});
}

function showMoves({ moves }) {
  const [groups, open] = [[], new Map()];
  for (const move of moves) {
    const kind = `${move.from} ${move.reason}`;
    if (!(open.get(kind)?.at(-1).unix_ms - move.unix_ms <= ONE_EVENT_MS)) {
      open.set(kind, []);
      groups.push(open.get(kind));
    }
    open.get(kind).push(move);
  }
  moveEvents = groups.map((group) => {
    const { unix_ms, tenant, from, to, reason } = group[0];
    const [tone, why] = REASONS[reason];
    const more = moves.length === MOST_MOVES && group.at(-1) === moves.at(-1) ? "At least " : "";
    const what = group.length > 1 ? more + counted(group.length, "tenant") : tenant;
    const where = group.every((it) => it.to === to) ? ` for ${to}` : "";
    return { unix_ms, tone, text: `${what} left server ${from}${where} ${why}` };
  });
  showAll();
}

function showAll() {
  const all = [...events, ...moveEvents].sort((a, b) => b.unix_ms - a.unix_ms).slice(0, MOST_EVENTS);
  const line = ({ unix_ms, tone, text }) => make(`li.${tone}`, clockTime(unix_ms), make("span", text));
  show(byId("events"), all.length > 0 ? all.map(line) : make("li.dim", "Nothing has changed."));
}

export function showEvents(servers) {
  const remember = (info) => {
    // A controller that has just started, or just heard of a new run, knows no uptime yet.
    const uptime = info.status.uptime_ms || before?.get(info.server)?.uptime;
    return [info.server, { ...info, uptime }];
  };
  const now = new Map(servers.map(remember));
  const unix_ms = Date.now();
  for (const server of before ? new Set([...before.keys(), ...now.keys()]) : []) {
    for (const [tone, text] of changes(before.get(server), now.get(server))) {
      events = [{ unix_ms, tone, text: `Server ${server} ${text}` }, ...events].slice(0, MOST_EVENTS);
    }
  }
  before = now;
  showAll();
}

function* changes(old, now) {
  if (!old) return yield ["good", "has joined"];
  if (!now) return yield ["warn", "was removed"];
  if (now.uptime < old.uptime) yield ["warn", "has restarted"];
  if (now.health !== old.health) yield HEALTH[now.health] ?? ["bad", `is ${now.health}`];
  if (now.duty !== old.duty) yield [now.duty === "draining" ? "warn" : "good", `is ${now.duty}`];
  if (now.tenants === 0 && old.tenants > 0) {
    if (now.health !== "well") yield ["warn", "was failed over"];
    else if (now.duty === "draining") yield ["good", "is drained"];
  }
}
