// Signing in and out, and refreshing the page once a second while it is in view.

import * as api from "./api.js";
import { byId, html, notice, show } from "./dom.js";
import { roundPercent } from "./format.js";
import { showHealth } from "./health.js";
import { lookUp, showFields, startLookUp } from "./lookup.js";
import { showSummary } from "./summary.js";
import { showTraffic } from "./traffic.js";
import { showTraining } from "./training.js";
import { showVersions } from "./versions.js";

const REFRESH_MS = 1000;
/** A sound gateway has an overview ready within a refresh. */
const OVERDUE_MS = 1500;

const TOKEN_IN_LINK = "A link cannot sign you in, since browsers keep links. Have the token that was in it replaced.";
const TOKEN_WITHDRAWN = "You were signed out, since this gateway no longer takes your token.";

/** A link may carry `#customer=…`, which should not stay in the address bar. */
function takeFragment() {
  // A plus belongs to the ID, as in +447700900123. In a query it would stand for a space.
  const fragment = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));
  history.replaceState(null, "", location.pathname);
  return fragment;
}

function askForToken(complaint) {
  api.token.forget();
  show("sign-in-error", complaint);
  byId("sign-in").hidden = false;
  byId("token").select();
}

/** Reloading leaves nothing of the data behind. */
function signOut(complaint = "") {
  api.token.forget();
  sessionStorage.setItem("complaint", complaint);
  location.reload();
}

async function signIn() {
  let permissions;
  try {
    ({ permissions } = await api.session());
  } catch (error) {
    return askForToken(error.message);
  }
  if (!byId("console").hidden) return;
  byId("sign-in").reset();
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  startLookUp(permissions);
  if (link.get("customer")) lookUp(link.get("customer"));
  keepFresh(permissions);
}

async function keepFresh(permissions) {
  let [heard, shown] = [new Date(), null];
  for (;;) {
    const rest = new Promise((done) => setTimeout(done, REFRESH_MS));
    const overdue = setTimeout(() => shown && showSummary(shown, { isOverdue: true }), OVERDUE_MS);
    const overview = await api.overview().catch((error) => error);
    clearTimeout(overdue);
    if (overview instanceof api.BadToken) return signOut(TOKEN_WITHDRAWN);
    const failed = overview instanceof Error;
    shown = failed ? null : overview;
    byId("console").classList.toggle("stale", failed);
    if (failed) {
      const advice = `What you see is from ${heard.toLocaleTimeString()}. Still trying. Every gateway has a console.`;
      show("summary", notice("bad", overview.message, advice));
    } else {
      heard = new Date();
      showOverview(overview, permissions);
    }
    await rest;
    // A hidden tab gets no frames, and so asks for nothing.
    await new Promise(requestAnimationFrame);
  }
}

function showOverview(overview, permissions) {
  const { served, gateway } = overview;
  const serving = served && [
    html("strong", {}, `Version ${served.version}`),
    ` · cut-off ${cutoffs(served)}`,
  ];
  show("serving", serving);
  show("source", `Seen from ${gateway}`);
  showFields(overview);
  showTraffic(overview);
  showSummary(overview);
  showHealth(overview);
  showTraining(overview);
  showVersions(overview, permissions.includes("reports"));
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  api.token.set(byId("token").value.trim());
  signIn();
});
byId("sign-out").addEventListener("click", () => signOut());
addEventListener("hashchange", () => location.reload());

const link = takeFragment();
if (link.has("token")) askForToken(TOKEN_IN_LINK);
else if (api.token.get()) signIn();
else askForToken(sessionStorage.getItem("complaint"));
sessionStorage.removeItem("complaint");

function cutoffs({ cutoff, products }) {
  const own = Object.entries(products).map(([name, product]) => `${roundPercent(product.cutoff)} for ${name}`);
  return own.join(", ") || roundPercent(cutoff);
}
