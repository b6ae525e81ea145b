// The list of tenants. The controller searches and sorts, and only the rows in sight are fetched,
// so the page does as little for 40,000 tenants as for forty.

import { watch } from "./ask.js";
import { byId, counted, make, show, size, whole } from "./show.js";
import { chosenTenant } from "./tenant.js";

const ROW_PX = 30;
const SPARE_ROWS = 20;
const SCROLL_PAUSE_MS = 30;

const [scroller, list] = [byId("scroller"), byId("tenants")];
let skip = 0;

export function offerServers(servers) {
  const option = ({ server }) =>
    make("option", { value: server, "data-key": server }, `Server ${server}`);
  show(byId("owner"), make("option", { value: "" }, "All servers"), servers.map(option));
}

export function watchTenants(isShown) {
  // A failure here is the controller's, which the header already tells of.
  const ask = watch(
    () => (isShown() ? path() : null),
    showList,
    () => {},
  );
  let pause;
  scroller.addEventListener("scroll", () => {
    pause ??= setTimeout(() => ((pause = undefined), ask()), SCROLL_PAUSE_MS);
  });
  for (const [id, change] of [
    ["search", "input"],
    ["owner", "change"],
    ["order", "change"],
  ]) {
    byId(id).addEventListener(change, () => ((scroller.scrollTop = 0), ask()));
  }
  byId("search").addEventListener(
    "keydown",
    ({ key }) => key === "Enter" && list.querySelector("a")?.click(),
  );
  addEventListener("hashchange", ask);
  return ask;
}

function path() {
  skip = Math.max(0, Math.floor(scroller.scrollTop / ROW_PX) - SPARE_ROWS);
  const query = new URLSearchParams({
    text: byId("search").value.trim().toLowerCase(),
    by_load: byId("order").value === "load",
    skip,
    limit: Math.ceil(scroller.clientHeight / ROW_PX) + 2 * SPARE_ROWS,
  });
  if (byId("owner").value) query.set("server", byId("owner").value);
  return `/v1/survey?${query}`;
}

function showList({ matching, tenants, undecided, unscanned }) {
  const isPartial = unscanned || undecided > 0;
  if (!chosenTenant() && tenants.length > 0) location.replace(`#${tenants[0].tenant}`);
  show(byId("matching"), counted(matching, "tenant") + (isPartial ? " so far" : ""));
  list.style.height = matching > 0 ? `${matching * ROW_PX}px` : "";
  show(list, matching > 0 ? tenants.map(row) : nothing(isPartial));
}

function nothing(isPartial) {
  if (isPartial) return make("p.empty", "The controller is still looking for tenants.");
  if (byId("search").value || byId("owner").value) return make("p.empty", "No tenant fits.");
  return make(
    "p.empty",
    "There are no tenants yet. Make one:",
    make("code", "tidewell tenant create shop"),
  );
}

function row(load, at) {
  const { tenant, server, attached, reads_per_second, ingest_kb_per_second, commits_per_minute, stored_mb } = load;
  const figure = (amount, text) => (amount > 0 ? make("span", text) : make("span.dim", "–"));
  return make(
    "a.tenant-row",
    {
      href: `#${tenant}`,
      title: tenant,
      style: `top: ${(skip + at) * ROW_PX}px; height: ${ROW_PX}px`,
      "data-key": tenant,
      "aria-current": tenant === chosenTenant(),
    },
    make("span", tenant),
    attached
      ? make("span", server)
      : make("span.warn", { title: "Still attaching" }, `→ ${server}`),
    figure(reads_per_second, whole(reads_per_second)),
    figure(ingest_kb_per_second, size(1e3 * ingest_kb_per_second)),
    figure(commits_per_minute, +(commits_per_minute / 60).toFixed(1)),
    figure(stored_mb, size(1e6 * stored_mb)),
  );
}
