// The latest versions and candidates, each with its report.

import { token } from "./api.js";
import { badge, byId, empty, heading, html, show, table, unseen } from "./dom.js";
import { NOTHING, moment, percent } from "./format.js";

const number = (title, meaning, kind = "") => [title, { class: `number ${kind}`, title: meaning }];
const columns = () => [
  "Version",
  "State",
  ["Assessed", { class: "wide" }],
  number("AUC"),
  number("Approved", "The share predicted to be approved", "wide"),
  number("Certified", "The share of answers that are certified, or under the anchored layer anchored"),
  number("Drift", "Population stability, against the version served before", "wide"),
  [unseen("Report")],
];

export function showVersions({ status, history }, mayReadReports) {
  if (!status || !history)
    return show("versions", heading("Versions"), empty("Unknown until the ledger answers."));
  const { kept, reports } = history;
  const unreported = kept.filter((version) => !reports.some((report) => report.version === version));
  const isWaiting = ({ version, run }) => version === null && run === status.candidate;
  // A candidate has its row at once, although the store may be slow to give its figures.
  const candidate = reports.find(isWaiting) ?? { version: null, run: status.candidate };
  const entries = [
    ...(status.candidate === null ? [] : [candidate]),
    ...unreported.filter((version) => version >= status.version).map((version) => ({ version })),
    ...reports.filter((report) => !isWaiting(report)),
    ...unreported.filter((version) => version < status.version).map((version) => ({ version })),
  ];
  if (entries.length === 0)
    return show("versions", heading("Versions"), empty("None has been published yet."));
  const undone = reports.filter(({ job }) => job.rollback).map(({ version }) => version - 1);
  const state = (entry) => {
    const { version, rejection } = entry;
    if (isWaiting(entry)) return badge("busy", "waits for approval");
    if (version === null) return rejection ? badge("warn", "rejected") : badge("quiet", "not published");
    if (version === status.version) return badge("good", "served");
    if (version > status.version) return badge("busy", "rolling out");
    const storage = html("span", { class: "muted" }, kept.includes(version) ? "kept" : "retired");
    return [undone.includes(version) && [badge("warn", "rolled back"), " "], storage];
  };
  show(
    "versions",
    heading("Versions", "measured on held-out customers"),
    table(
      "versions",
      columns(),
      entries.map((entry) => row(entry, state(entry), mayReadReports)),
    ),
  );
}

function row(
  { version, run, job, assessed_unix_ms: assessed, auc, approvals, certified, drift, rejection },
  state,
  mayReadReports,
) {
  const figure = (text, kind = "") => html("td", { class: `number ${kind}` }, text ?? NOTHING);
  const report = {
    class: "link",
    form: "report",
    formaction: `reports/${run}`,
    "aria-label": `Report of run ${run}`,
  };
  return html(
    "tr",
    { title: rejection, "data-version": version, "data-run": run },
    html("th", { scope: "row" }, version ?? html("span", { class: "muted" }, `run ${run}`)),
    html("td", {}, state, job?.rollback && html("span", { class: "muted" }, ` rollback to ${job.rollback.to}`)),
    html("td", { class: "wide muted" }, assessed ? moment(assessed) : NOTHING),
    figure(auc?.toFixed(3)),
    figure(percent(approvals), "wide"),
    figure(percent(certified)),
    figure(drift?.toFixed(3), "wide"),
    figure(run && mayReadReports ? html("button", report, "Report") : NOTHING),
  );
}

// A report opens in a tab of its own, and a form is the one way to send a token there outside the URL.
byId("report").addEventListener("formdata", ({ formData }) => formData.set("token", token.get()));
