// The console. It only reads: every part asks the controller once a second, and shows the answer.

import { token, watch } from "./ask.js";
import { watchBranches } from "./branches.js";
import { showEvents, watchMoves } from "./events.js";
import { showHeadroom, showServers } from "./servers.js";
import { byId, make, show } from "./show.js";
import { watchTenant } from "./tenant.js";
import { offerServers, watchTenants } from "./tenants.js";

const main = document.querySelector("main");

/** Shows the cluster, or else asks for a token. */
function admit(isAdmitted) {
  main.hidden = !isAdmitted;
  byId("login").hidden = isAdmitted;
  byId("forget").hidden = !isAdmitted || !token.get();
}

function onServers(servers) {
  const isFirst = main.hidden;
  admit(true);
  main.classList.remove("stale");
  showServers(servers);
  showEvents(servers);
  offerServers(servers);
  if (isFirst) [askCluster, askTenants, askTenant, askBranches, askMoves].forEach((ask) => ask());
}

function onError(error) {
  const isRefused = error.code === "unauthorized";
  show(byId("verdict"), !isRefused && make("span.pill.bad", error.message));
  main.classList.add("stale");
  if (isRefused) {
    show(byId("refusal"), token.get() && `That token was refused: ${error.message}`);
    token.forget();
    admit(false);
    byId("token").focus();
  }
}

const awaitsToken = () => !byId("login").hidden && !token.get();
const askServers = watch(() => (awaitsToken() ? null : "/v1/servers"), onServers, onError);
const askCluster = watch(() => (main.hidden ? null : "/v1/cluster"), showHeadroom, () => show(byId("headroom")));
const askTenants = watchTenants(() => !main.hidden);
const askTenant = watchTenant(() => !main.hidden);
const askMoves = watchMoves(() => !main.hidden);
const askBranches = watchBranches(() => !main.hidden);

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header can hold nothing else, and no token does.
  token.set(byId("token").value.replace(/[^!-~]/g, ""));
  byId("token").value = "";
  show(byId("refusal"));
  askServers();
});

byId("forget").addEventListener("click", () => {
  token.forget();
  location.reload();
});
