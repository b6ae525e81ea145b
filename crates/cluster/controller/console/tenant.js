// The tenant that the address names after its `#`: its three marks, its slow reads and its layers.

import { watch } from "./ask.js";
import { clearLayers, showLayers } from "./layers.js";
import { THROTTLE_CAUSES, byId, clockTime, counted, duration, make, show, size, whole } from "./show.js";

const panel = byId("tenant-panel");
/** The name whose picture is on the page. */
let shown;

export const chosenTenant = () => location.hash.slice(1);

export function watchTenant(isShown) {
  const path = () =>
    isShown() && chosenTenant() && `/v1/survey/${encodeURIComponent(chosenTenant())}`;
  const ask = watch(path, showPortrait, showError);
  addEventListener("hashchange", ask);
  return ask;
}

function showPortrait(portrait) {
  const { state } = portrait;
  if (shown !== state.tenant) clearLayers();
  shown = state.tenant;
  document.title = `${shown} · Tidewell`;
  panel.classList.remove("stale");
  const { seconds, positions, min_seconds } = state.settings.retention;
  const minimum = min_seconds ? `, and at least ${duration(min_seconds)}` : "";
  const facts = [
    `server ${state.server}`,
    `generation ${state.generation}`,
    `${counted(state.layers, "layer")}, ${size(state.layer_bytes)}`,
    `keeps ${seconds === undefined ? counted(positions, "position") + minimum : duration(seconds)}`,
  ];
  const cause = THROTTLE_CAUSES[state.throttled_by];
  const throttled = cause ? make("p.warn", `Its appends are being slowed: ${cause}.`) : [];
  const mark = (name, lsn, meaning) =>
    make(`div.${name}`, { title: meaning }, make("dt", name), make("dd", whole(lsn)));
  show(
    byId("tenant"),
    make("div.name", make("h2", shown), make("p.dim", facts.join(" · ")), throttled),
    make(
      "dl",
      mark("horizon", state.horizon_lsn, "The lowest position that can be read"),
      mark("durable", state.durable_lsn, "The end of what is saved in the store"),
      mark("ingested", state.ingested_lsn, "The end of what can be read"),
    ),
  );
  showSlowReads(portrait.slow_reads);
  showLayers(portrait);
}

function showSlowReads(reads) {
  const wait = (read) => `${whole(read.waited_us / 1000)} ms for the ${read.waited_for}`;
  const line = (read) =>
    make(
      "li",
      clockTime(read.unix_ms),
      make("b", wait(read)),
      `${counted(read.pages, "page")} from ${whole(read.first_page)} at ${whole(read.lsn)}`,
      read.error && make("span.bad", ` ${read.error}`),
    );
  byId("slow-reads").hidden = reads.length === 0;
  if (reads.length === 0) return;
  const summary = ["Slow reads: the last, at ", clockTime(reads[0].unix_ms), `, waited ${wait(reads[0])}`];
  show(byId("slow-reads"), make("summary", summary), make("ol", reads.map(line)));
}

/** The last picture stays, dimmed, while its owner is away. */
function showError(error) {
  if (shown !== chosenTenant() || error.code === "no_such_tenant") clearLayers();
  showSlowReads([]);
  panel.classList.add("stale");
  show(byId("tenant"), make("div.name", make("h2", chosenTenant()), make("p.warn", error.message)));
}
