// Each member and each node.

import { badge, heading, html, show, table, unseen } from "./dom.js";
import { NOTHING, percent, plural } from "./format.js";
import { markShare } from "./traffic.js";

const CONDITIONS = {
  up: { tone: "good", sign: "✓" },
  leading: { tone: "good", sign: "✓" },
  standby: { tone: "good", sign: "✓" },
  "not ready": { tone: "warn", sign: "…" },
  down: { tone: "bad", sign: "✕" },
  stopped: { tone: "warn", sign: "■" },
  unknown: { tone: "quiet", sign: "?" },
};
const HUB_ROLES = { gateway: "Gateways", coordinator: "Coordinators", ledger: "Ledger" };
const ALERTS = ["replay", "anomaly", "no_record"];
/** A share of recent answers that is worth a colour. */
export const NOTABLE = 0.01;
/** An update usually reaches a gateway well within this. */
const LATE_SECONDS = 5;

export const isUp = (node) => CONDITIONS[node.condition].tone === "good";
const isUnknown = (node) => node.condition === "unknown";
export const nameOf = (node) => node.name || node.address;
const having = (nodes, role) =>
  nodes
    .filter((node) => node.role === role)
    .sort((a, b) => nameOf(a).localeCompare(nameOf(b), "en", { numeric: true }));

export function showHealth(overview) {
  const members = overview.members.map((name) => memberOf(name, overview));
  const hasWorkers = members.some((member) => member.workers);
  const share = (title, meaning) => [
    title,
    { class: "number wide", title: `The share of recent answers ${meaning}` },
  ];
  const columns = [
    "Member",
    "State",
    ["Data", { title: "How fresh its data is at this gateway, and how many rows it has changed since it was sealed" }],
    "Embedders",
    "Trainers",
    ...(hasWorkers ? ["Workers"] : []),
    share("Silent", "that it did not contribute to"),
    share("Alerts", "with an alert that names this member"),
    share("Dissent", "that were flagged, and on which the panels without it agreed"),
  ];
  const hubRow = ([role, title]) =>
    html("tr", {}, html("th", { scope: "row" }, title), nodesCell(having(overview.nodes, role), hubLabel));
  show(
    "health",
    heading("Members and nodes", `${overview.label_holder} holds the labels and runs the hub`),
    table("members", columns, members.map((member) => memberRow(member, hasWorkers))),
    table("hub", [], Object.entries(HUB_ROLES).map(hubRow)),
  );
}

function memberOf(name, { nodes, served, status }) {
  const own = nodes.filter((node) => node.member === name);
  const [embedders, trainers] = [having(own, "embedder"), having(own, "trainer")];
  const lacks = (some) => !some.some(isUp) && !some.some(isUnknown);
  // With no word from the ledger yet, an empty list means nothing.
  const isListed = nodes.some((node) => node.role !== "ledger");
  const absent = isListed && lacks(embedders);
  // Its embedders may be up, and still answer too slowly to keep it present.
  const lapse = markShare(name, "silent") >= NOTABLE && "Missing answers";
  const all = [...embedders, ...trainers];
  const standing = () => {
    if (absent) return ["bad", "Not scoring"];
    if (lapse) return ["bad", lapse];
    if (isListed && lacks(trainers)) return ["warn", "Cannot train"];
    if (!embedders.some(isUp)) return ["quiet", "Unknown"];
    if (all.every(isUp)) return ["good", "Healthy"];
    if (all.every((node) => isUp(node) || isUnknown(node))) return ["good", "Scoring"];
    return ["warn", "Weakened"];
  };
  const [tone, state] = standing();
  const workers = status?.workers[name];
  return { name, embedders, trainers, workers, tone, state, freshness: served?.freshness[name] };
}

function memberRow({ name, embedders, trainers, workers, tone, state, freshness }, hasWorkers) {
  const share = (marks, alarm) => {
    const most = Math.max(...marks.map((mark) => markShare(name, mark)));
    return html("td", { class: `number wide ${most >= NOTABLE ? alarm : "muted"}` }, percent(most));
  };
  const numbered = (node, at) => [
    node.name.match(/\d+$/)?.[0] ?? at,
    unseen(` ${nameOf(node)} is ${node.condition}`),
  ];
  return html(
    "tr",
    { "data-member": name },
    html("th", { scope: "row" }, name),
    html("td", { class: tone }, state),
    freshnessCell(freshness),
    nodesCell(embedders, numbered),
    nodesCell(trainers, numbered),
    ...(hasWorkers ? [workersCell(workers)] : []),
    share(["silent"], "bad"),
    share(ALERTS, "bad"),
    share(["dissent"], ""),
  );
}

function workersCell(workers) {
  if (!workers) return html("td", { class: "muted" }, NOTHING);
  const { up, silent } = workers;
  return html("td", { class: silent ? "warn" : "muted" }, silent ? `${up} up, ${silent} silent` : `${up} up`);
}

function freshnessCell(freshness) {
  if (!freshness) return html("td", { class: "muted" }, NOTHING);
  const { updates, wait_seconds: wait, behind } = freshness;
  if (wait >= LATE_SECONDS) return html("td", { class: "warn" }, `${Math.round(wait)} s behind`);
  if (behind) return html("td", { class: "warn" }, "Catching up");
  return html("td", { class: "muted" }, updates > 0 ? `Fresh, ${plural(updates, "updated row")}` : "As sealed");
}

const hubLabel = (node) =>
  node.condition === "up" ? [node.name, unseen(" is up")] : `${node.name} · ${node.condition}`;

function nodesCell(nodes, label) {
  const item = (node, at) => {
    const { tone, sign } = CONDITIONS[node.condition];
    const title = `${node.name}${node.address ? ` at ${node.address}` : ""}: ${node.condition}`;
    const attributes = { title, "data-node": node.name, "data-condition": node.condition };
    return html(
      "li",
      attributes,
      badge(tone, [html("span", { "aria-hidden": "true" }, sign), " ", label(node, at)]),
    );
  };
  return html(
    "td",
    {},
    nodes.length ? html("ul", { class: "nodes" }, nodes.map(item)) : badge("quiet", "none known"),
  );
}
