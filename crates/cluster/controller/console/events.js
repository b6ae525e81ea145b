// What has happened to the servers, as far as one answer differs from the one before.

import { byId, make, show } from "./show.js";

const MOST_EVENTS = 50;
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

export function showEvents(servers) {
  const remember = (info) => {
    // A controller that has just started, or just heard of a new run, knows no uptime yet.
    const uptime = info.status.uptime_ms || before?.get(info.server)?.uptime;
    return [info.server, { ...info, uptime }];
  };
  const now = new Map(servers.map(remember));
  const time = new Date().toLocaleTimeString("en-GB");
  for (const server of before ? new Set([...before.keys(), ...now.keys()]) : []) {
    for (const [tone, text] of changes(before.get(server), now.get(server))) {
      events = [{ time, tone, text: `Server ${server} ${text}` }, ...events].slice(0, MOST_EVENTS);
    }
  }
  before = now;
  const line = ({ time, tone, text }) => make(`li.${tone}`, make("time", time), make("span", text));
  show(
    byId("events"),
    events.length > 0 ? events.map(line) : make("li.dim", "No server has changed."),
  );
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
