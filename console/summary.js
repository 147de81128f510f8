// The few sentences at the top. The gateway words the verdict and the notices, as it does for `tribunal status`.
// This adds what only a page that keeps watching knows: which nodes are away, and whom recent answers lacked.

import { notice, show } from "./dom.js";
import { list, plural, sum } from "./format.js";
import { NOTABLE, isUp, nameOf } from "./health.js";
import { markShare, refusals, statusShare } from "./traffic.js";

const TONES = { failure: "bad", degraded: "degraded", warning: "warn", waiting: "busy", good: "good" };
const MAX_NAMED = 3;
/** Some applicants are always strangers. If most are, their IDs have changed form, or customers are lost. */
const MOST = 0.5;

const worded = ({ level, headline, detail }) => notice(TONES[level], headline, detail);

export function showSummary(overview, { isOverdue = false } = {}) {
  const { verdict, notices, nodes, members, status, label_holder: bank } = overview;
  const isGood = verdict.level === "good";
  // A refusal names its missing members too, and nothing is answered without the bank.
  const lacked = (name) => name !== bank && statusShare("degraded") > 0 && markShare(name, "silent") >= NOTABLE;
  const lapsing = members.filter((name) => isGood && lacked(name));
  // With no word from the ledger, an empty list means nothing.
  const untrained = members.filter((name) => status && !nodes.some((it) => it.member === name && it.role === "trainer"));
  const troubles = [
    isOverdue && notice("warn", "This gateway is slow to answer,", "so what you see may be out of date."),
    verdict.level !== "failure" && refused(),
    lapsing.length > 0 && notice("degraded", "Some recent answers were degraded.", `They lacked ${list(lapsing)}.`),
    untrained.length > 0 && notice("warn", `${list(untrained)} cannot train:`, "no trainer has enlisted."),
    away(nodes, "down", "bad"),
    away(nodes, "stopped", "warn", " If one is gone for good, run `tribunal repair forget` with its address."),
    ...notices.map(worded),
    status?.training.warning && notice("warn", `Run ${status.training.run} gave a warning,`, "which is under Training."),
  ].filter(Boolean);
  const up = nodes.filter(isUp).length;
  const first = () => {
    if (verdict.level === "waiting" && status.training.state === "idle")
      return worded({ ...verdict, detail: "Run `tribunal train`." });
    if (!isGood) return worded(verdict);
    const isAll = up === nodes.length;
    // Green says that nothing needs attention, so it never stands beside something that does.
    const tone = isAll && troubles.length === 0 ? "good" : "quiet";
    return notice(tone, verdict.headline, isAll ? `All ${up} nodes are up.` : `${up} of ${nodes.length} nodes are up.`);
  };
  show("summary", first(), troubles);
}

function refused() {
  const all = refusals();
  const isMost = sum(all.map(({ share }) => share)) >= MOST;
  const notable = all.filter(({ cause, share }) => share >= NOTABLE && (isMost || cause !== "unknown_customer"));
  const reasons = list(notable.map(({ cause }) => cause.replaceAll("_", " ")));
  const lead = `${isMost ? "Most" : "Some"} recent applications were refused:`;
  return notable.length > 0 && notice(isMost ? "bad" : "warn", lead, `${reasons}.`);
}

function away(nodes, condition, tone, advice = "") {
  // `repair forget` takes an address.
  const label = (node) => (condition === "stopped" && node.name ? `${node.name} at ${node.address}` : nameOf(node));
  const names = nodes.filter((node) => node.condition === condition).map(label);
  const more = names.length - MAX_NAMED;
  const named = more > 1 ? [...names.slice(0, MAX_NAMED), `${more} more`] : names;
  const lead = `${plural(names.length, "node")} ${names.length === 1 ? "is" : "are"} ${condition}:`;
  return names.length > 0 && notice(tone, lead, `${list(named)}.${advice}`);
}
