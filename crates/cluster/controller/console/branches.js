// The family of the chosen tenant: its oldest known ancestor, and every branch below that.

import { watch } from "./ask.js";
import { byId, make, show, whole } from "./show.js";
import { chosenTenant } from "./tenant.js";

/** The controller asks every server for this list, so it is asked for less often than the rest. */
const PERIOD_MS = 5000;

let branches = [];
let isPartial = false;
let askedAt = -Infinity;

export function watchBranches(isShown) {
  const path = () => {
    if (!isShown() || performance.now() - askedAt < PERIOD_MS) return null;
    askedAt = performance.now();
    return "/v1/branches?partial=true";
  };
  addEventListener("hashchange", showFamily);
  const keep = (answer) => {
    branches = answer.listed;
    isPartial = answer.unscanned || answer.unavailable.length > 0;
    showFamily();
  };
  return watch(path, keep, () => {});
}

function showFamily() {
  const sources = new Map(branches.map(({ tenant, source }) => [tenant, source]));
  // Names that were used again can form a cycle.
  const line = new Set([chosenTenant()]);
  line.forEach((name) => sources.has(name) && line.add(sources.get(name).tenant));
  const top = [...line].pop();
  const item = (name) => {
    const children = branches.filter((it) => it.source.tenant === name && it.tenant !== top);
    const at = sources.get(name)?.lsn;
    return make(
      "li",
      { "data-key": name },
      make("a", { href: `#${name}`, "aria-current": name === chosenTenant() }, name),
      at !== undefined && make("span.dim", ` from ${whole(at)}`),
      children.length > 0 && make("ul", children.map((it) => item(it.tenant))),
    );
  };
  const hasFamily = branches.some((it) => it.source.tenant === top);
  const warning = hasFamily && isPartial && make("span.warn", "Some branches may be missing.");
  show(byId("family"), hasFamily && make("ul", item(top)), warning);
}
