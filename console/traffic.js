// Rate, latency, the share referred and the status mix. The gateway reports the last second, and the page remembers the rest.

import { fact, heading, html, show, svg } from "./dom.js";
import { duration, milliseconds, percent, plural, roundPercent, roundUp, sum, whole } from "./format.js";

const STATUSES = ["certified", "anchored", "flagged", "degraded", "refused"];
/** Why an application goes to a person. Any cause that is not here is a refusal, and goes by its own name. */
const CAUSES = {
  flagged: "members disagree",
  alert: "an alert",
  member_missing: "a member is missing",
  log_unavailable: "refused: no decision log",
};
const ANSWERED = ["flagged", "alert", "member_missing"];
const [LEAST_SPAN_MS, MOST_SPAN_MS] = [30_000, 300_000];
/** Shares are taken over this long, so that they can be read. */
const RECENT_MS = 10_000;
/** Across a longer gap nothing was seen, and nothing is drawn. */
const GAP_MS = 5000;

let samples = [];

const rate = (sample) => sum(Object.values(sample.answers));

/** The share of recent answers that `count` counts. */
function recentShare(count) {
  const recent = samples.filter((sample) => sample.at > samples.at(-1).at - RECENT_MS);
  return sum(recent.map((sample) => count(sample) ?? 0)) / sum(recent.map(rate));
}

export const markShare = (member, mark) => recentShare((sample) => sample.marks[`${member}/${mark}`]);

export const statusShare = (status) => recentShare((sample) => sample.answers[status]);

/** The share refused for each reason: in the last second or of late, whichever is more, so that a change shows at once. */
export function refusals() {
  const causes = new Set(samples.flatMap((sample) => Object.keys(sample.referrals)));
  const now = (cause) => samples.at(-1).referrals[cause] / rate(samples.at(-1)) || 0;
  return [...causes]
    .filter((cause) => !ANSWERED.includes(cause))
    .map((cause) => ({ cause, share: Math.max(now(cause), recentShare((sample) => sample.referrals[cause]) || 0) }));
}

export function showTraffic({ at_unix_ms: at, traffic, gateway, served }) {
  samples = [
    ...samples.filter((sample) => sample.at < at && sample.at >= at - MOST_SPAN_MS),
    { at, ...traffic },
  ];
  showRate(
    traffic,
    traffic.gateways === null ? `${gateway} only` : `across ${plural(traffic.gateways, "gateway")}`,
  );
  showLatency(traffic);
  showReferred();
  showMix(served);
}

function showRate(traffic, scope) {
  const peak = Math.max(...samples.map(rate));
  const top = roundUp(Math.max(10, 1.1 * peak));
  const height = (sample) => rate(sample) / top;
  show(
    "rate",
    heading("Applications", scope),
    figures(fact("a second", whole(rate(traffic))), fact("peak", whole(peak), { class: "muted" })),
    chart(
      whole(top),
      area("wash busy", () => 0, height),
      line("busy", height),
    ),
  );
}

function showLatency(traffic) {
  const top = roundUp(Math.max(1, ...samples.map((sample) => 1.1 * sample.p99_ms)));
  const height = (quantile) => (sample) => (sample[quantile] ?? NaN) / top;
  show(
    "latency",
    heading("Latency", "inside the gateways"),
    figures(
      fact([key("quiet dashed"), "median"], milliseconds(traffic.p50_ms)),
      fact([key("busy"), "99th percentile"], milliseconds(traffic.p99_ms)),
    ),
    chart(`${whole(top)} ms`, line("quiet dashed", height("p50_ms")), line("busy", height("p99_ms"))),
  );
}

function showReferred() {
  const referred = (sample) => sum(Object.values(sample.referrals));
  const share = (sample) => referred(sample) / rate(sample);
  const top = Math.min(1, roundUp(Math.max(0.01, ...samples.map(share).filter(Number.isFinite))));
  const height = (sample) => share(sample) / top;
  const causes = [...new Set(samples.flatMap((sample) => Object.keys(sample.referrals)))]
    .map((cause) => [cause, recentShare((sample) => sample.referrals[cause])])
    .filter(([, part]) => part > 0)
    .sort(([, a], [, b]) => b - a);
  // One in ten thousand is still work for somebody, so it must not round to nothing.
  const precisely = (part) => (part > 0 && part < 0.0001 ? "<0.01%" : percent(part, part > 0 && part < 0.01 ? 2 : 1));
  const item = ([cause, part]) =>
    html("li", { "data-cause": cause }, html("strong", {}, precisely(part)), " ", CAUSES[cause] ?? `refused: ${cause.replaceAll("_", " ")}`);
  show(
    "referred",
    heading("Referred", `last ${duration(RECENT_MS)}`),
    html(
      "div",
      { class: "referrals" },
      figures(fact("to a person", precisely(recentShare(referred)), { id: "share-referred" })),
      html("ul", { class: "small" }, causes.map(item)),
    ),
    chart(roundPercent(top), area("wash refer", () => 0, height), line("refer", height)),
  );
}

function showMix(served) {
  // Each top layer gives only one of the first two, but the chart may reach back to a version with the other.
  const unused = served?.top_layer === "anchored" ? "certified" : "anchored";
  const statuses = STATUSES.filter((it) => it !== unused || samples.some((sample) => sample.answers[it] > 0));
  const upTo = (end) => (sample) =>
    sum(statuses.slice(0, end).map((status) => sample.answers[status] ?? 0)) / rate(sample);
  const figure = (status) => {
    const share = statusShare(status);
    const isSlight = (part) => part > 0 && part < 0.1;
    return fact([key(status), status], percent(share, isSlight(share) || isSlight(1 - share) ? 1 : 0), {
      class: !share && "muted",
    });
  };
  show(
    "mix",
    heading("Answers", `last ${duration(RECENT_MS)}`),
    figures(statuses.map(figure)),
    chart(
      null,
      statuses.map((status, at) => area(`band ${status}`, upTo(at), upTo(at + 1))),
    ),
  );
}

const figures = (...facts) => html("dl", { class: "figures" }, facts);
const key = (kind) => html("span", { class: `key ${kind}` });
const spanMs = () => Math.max(LEAST_SPAN_MS, samples.at(-1).at - samples[0].at);

const chart = (top, ...shapes) => [
  html(
    "div",
    { class: "plot" },
    html("span", { class: "top" }, top),
    svg(
      "svg",
      { class: "chart", viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      shapes,
    ),
  ),
  html("p", { class: "axis" }, html("span", {}, `${duration(spanMs())} ago`), html("span", {}, "now")),
];

/** The unbroken stretches of samples that have a height. */
function stretches(height) {
  const found = [];
  let last = null;
  for (const sample of samples) {
    if (!Number.isFinite(height(sample))) {
      last = null;
      continue;
    }
    if (!last || sample.at - last.at > GAP_MS) found.push([]);
    found.at(-1).push((last = sample));
  }
  // Each sample stands for the second before it, so that a lone one has a width too.
  return found.map((stretch) => [{ ...stretch[0], at: stretch[0].at - 1000 }, ...stretch]);
}

const points = (stretch, height) =>
  stretch.map((sample) => `${1 - (samples.at(-1).at - sample.at) / spanMs()},${1 - height(sample)}`);

const line = (kind, height) =>
  stretches(height).map((stretch) =>
    svg("polyline", { class: `line ${kind}`, points: points(stretch, height).join(" ") }),
  );

const area = (kind, low, high) =>
  stretches(high).map((stretch) =>
    svg("polygon", {
      class: kind,
      points: [...points(stretch, high), ...points(stretch, low).reverse()].join(" "),
    }),
  );
