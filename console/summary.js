// The few sentences at the top. The gateway words the verdict and the notices, as it does for `tribunal status`.
// This adds what only a page that keeps watching knows: which nodes are away, and whom recent answers lacked.

import { notice, show } from "./dom.js";
import { list, plural } from "./format.js";
import { NOTABLE, isUp, nameOf } from "./health.js";
import { markShare } from "./traffic.js";

const TONES = { failure: "bad", degraded: "degraded", warning: "warn", waiting: "busy", good: "good" };
const MAX_NAMED = 3;

const worded = ({ level, headline, detail }) => notice(TONES[level], headline, detail);

export function showSummary(overview) {
  const { verdict, notices, nodes, members, status } = overview;
  const isGood = verdict.level === "good";
  const lapsing = members.filter((name) => isGood && markShare(name, "silent") >= NOTABLE);
  // With no word from the ledger, an empty list means nothing.
  const untrained = members.filter((name) => status && !nodes.some((it) => it.member === name && it.role === "trainer"));
  const troubles = [
    lapsing.length > 0 && notice("degraded", "Some recent answers were degraded.", `They lacked ${list(lapsing)}.`),
    untrained.length > 0 && notice("warn", `${list(untrained)} cannot train:`, "no trainer has enlisted."),
    away(nodes, "down", "bad"),
    away(nodes, "stopped", "warn", " If one is gone for good, run `tribunal repair forget` with its address."),
    ...notices.map(worded),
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

function away(nodes, condition, tone, advice = "") {
  // `repair forget` takes an address.
  const label = (node) => (condition === "stopped" && node.name ? `${node.name} at ${node.address}` : nameOf(node));
  const names = nodes.filter((node) => node.condition === condition).map(label);
  const more = names.length - MAX_NAMED;
  const named = more > 1 ? [...names.slice(0, MAX_NAMED), `${more} more`] : names;
  const lead = `${plural(names.length, "node")} ${names.length === 1 ? "is" : "are"} ${condition}:`;
  return names.length > 0 && notice(tone, lead, `${list(named)}.${advice}`);
}
