// Each member and each node, and the few sentences at the top that say what matters now.

import { badge, code, heading, html, notice, show, table, unseen } from "./dom.js";
import { NOTHING, duration, list, percent, plural } from "./format.js";
import { markShare } from "./traffic.js";

const CONDITIONS = {
  up: { tone: "good", sign: "✓" },
  leading: { tone: "good", sign: "✓" },
  standby: { tone: "good", sign: "✓" },
  loading: { tone: "warn", sign: "…" },
  down: { tone: "bad", sign: "✕" },
  unknown: { tone: "quiet", sign: "?" },
};
const HUB_ROLES = { gateway: "Gateways", coordinator: "Coordinators", ledger: "Ledger" };
const ALERTS = ["replay", "anomaly", "no_record"];
const MAX_NAMED = 3;
/** A share of recent answers that is worth a colour. */
const NOTABLE = 0.01;
/** An update usually reaches a gateway well within this. */
const LATE_SECONDS = 5;

const isUp = (node) => CONDITIONS[node.condition].tone === "good";
const isUnknown = (node) => node.condition === "unknown";
const nameOf = (node) => node.name || node.address;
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
  const slow = Object.entries(Object.groupBy(overview.status?.slow ?? [], (it) => it.node));
  const slowNotice = ([node, causes]) => notice("warn", `${node} is slow:`, `${list(causes.map((it) => it.detail))}.`);
  show("summary", summary(overview, members), slow.map(slowNotice));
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
  return { name, embedders, trainers, workers, absent, lapse, tone, state, freshness: served?.freshness[name] };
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

function summary({ nodes, served, status }, members) {
  const absent = members.filter((member) => member.absent).map((member) => member.name);
  const lapsing = members.filter((member) => member.lapse && !member.absent).map((member) => member.name);
  const down = nodes.filter((node) => node.condition === "down").map(nameOf);
  const named =
    down.length > MAX_NAMED + 1 ? [...down.slice(0, MAX_NAMED), `${down.length - MAX_NAMED} more`] : down;
  const training = status?.training;
  const overQuota = Object.entries(Object.groupBy(status?.quota_breaches ?? [], (breach) => breach.member ?? `Token ${breach.token}`));
  const resources = (breaches) => [...new Set(breaches.map((breach) => breach.resource.replaceAll("_", " ")))];
  const expelled = served?.members.filter((name) => !members.some((member) => member.name === name)) ?? [];
  const troubles = [
    expelled.length > 0 &&
      notice("bad", `${expelled.join(" and ")} has been expelled.`, [
        `Every answer of version ${served.version} is degraded, until `,
        code("tribunal train"),
        " publishes one without it.",
      ]),
    !status &&
      notice(
        "bad",
        "The ledger is not answering.",
        served
          ? "This gateway scores on until its lease runs out."
          : "This gateway refuses every application until it is back.",
      ),
    status &&
      !served &&
      (status.version === null && !status.version_is_unconfirmed
        ? notice(
            "busy",
            "No version is served yet.",
            training.state === "idle" ? ["Run ", code("tribunal train"), "."] : null,
          )
        : notice(
            "warn",
            "This gateway is catching up.",
            `It refuses applications until it has ${status.version === null ? "the newest version" : `version ${status.version}`}.`,
          )),
    served &&
      absent.length === 1 &&
      notice("degraded", "Answers are degraded.", `Without ${absent[0]}, applications are referred, except during the charter's grace.`),
    served &&
      absent.length > 1 &&
      notice("bad", "Applications are refused.", `No embedder of ${list(absent)} is serving.`),
    lapsing.length > 0 &&
      notice("degraded", "Some recent answers were degraded.", `They lacked ${list(lapsing)}.`),
    ...overQuota.map(([member, breaches]) =>
      notice("warn", `${member} has exceeded its quota.`, `It was held back on ${list(resources(breaches))}.`),
    ),
    training?.state === "halted" && notice("bad", "Training has halted."),
    status?.version_is_old &&
      notice(
        "warn",
        `Version ${status.version} is old.`,
        `Nothing has been published for ${duration(1000 * status.version_age_seconds)}. `,
        code("tribunal review members"),
        " shows who has held up or halted runs.",
      ),
    status?.rejected && notice("warn", "The last candidate was rejected."),
    training?.state === "paused" &&
      notice("warn", "Training is paused.", `It waits for ${list(training.waiting_for)}.`),
    down.length > 0 &&
      notice(
        "bad",
        `${plural(down.length, "node")} ${down.length === 1 ? "is" : "are"} down:`,
        `${list(named)}.`,
      ),
  ].filter(Boolean);
  if (troubles.length > 0) return troubles;
  const up = nodes.filter(isUp).length;
  if (up < nodes.length)
    return notice("quiet", `${up} of ${nodes.length} nodes are up.`, "Waiting to hear from the rest.");
  return notice("good", "Every member is scoring.", `All ${nodes.length} nodes are up.`);
}
