// The versions that are kept.

import { badge, code, empty, heading, html, show, table } from "./dom.js";
import { whole } from "./format.js";

export function showVersions({ status, history }) {
  if (!status || !history) return show("versions", heading("Versions"), empty("Unknown until the ledger answers."));
  if (history.versions.length === 0) return show("versions", heading("Versions"), empty("None has been published yet."));
  const row = ({ version, customers, model_digest: digest }) =>
    html("tr", {},
      html("th", { scope: "row" }, version),
      html("td", {}, version === status.version ? badge("good", "served") : version > status.version ? badge("busy", "rolling out") : badge("quiet", "kept")),
      html("td", { title: digest }, code(digest.slice(0, 8))),
      html("td", { class: "number" }, whole(customers)));
  show("versions", heading("Versions"), table("versions", ["Version", "State", "Weights", ["Customers", { class: "number" }]], history.versions.map(row)));
}
