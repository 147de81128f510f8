// The picture of one answer: who sat on each panel, and where its risk fell against the cut-off.

import { badge, html, svg, table, unseen } from "./dom.js";
import { percent, plural, range, roundPercent, roundUp } from "./format.js";

const title = (text, aside) => html("h3", {}, text, " ", html("span", { class: "muted" }, aside));
const key = (tone, sign, text) =>
  html("span", { class: "legend" }, html("span", { class: tone }, sign), " ", text);
const track = (...shapes) => svg("svg", { "aria-hidden": "true" }, shapes);
const upright = (kind, x) => svg("line", { class: kind, x1: x, x2: x, y1: 0, y2: "100%" });
const level = (kind, x1, x2) => svg("line", { class: kind, x1, x2, y1: "50%", y2: "50%" });
const label = (x, text, attributes) =>
  svg("text", { x, y: "70%", "text-anchor": "middle", ...attributes }, text);

/** Without the bench, which seats everyone. */
const panelsOf = (answer, members) => answer.panels.filter((panel) => panel.members.length < members.length);

/** From no risk to a round number above every risk, with the cut-off well inside. */
function scaleFor(risks, cutoff) {
  const most = Math.min(1, Math.max(1.6 * cutoff, ...risks));
  const step = roundUp(most / 5);
  const ticks = Array.from({ length: Math.ceil(most / step) + 1 }, (_, at) => at * step);
  const x = (risk) => `${(100 * risk) / ticks.at(-1)}%`;
  const vote = (risk) => (risk > cutoff ? "decline" : "approve");
  const ground = () => [
    svg("rect", { class: "beyond", x: x(cutoff), width: x(ticks.at(-1) - cutoff), height: "100%" }),
    ticks.map((tick) => upright("rule", x(tick))),
    upright("cutoff", x(cutoff)),
  ];
  const mark = (risk) =>
    svg(
      "svg",
      { x: x(risk), y: "50%", overflow: "visible" },
      svg("path", {
        class: `mark ${vote(risk)}`,
        d: risk > cutoff ? "M-6 0 0-6 6 0 0 6z" : "M-5 0a5 5 0 1 0 0-.01z",
      }),
    );
  return { ticks, x, vote, ground, mark };
}

export function drawPanels(answer, members, cutoff) {
  const panels = panelsOf(answer, members).sort((a, b) => a.risk - b.risk);
  const bench = answer.panels.find((panel) => panel.members.length === members.length);
  const { ticks, x, vote, ground, mark } = scaleFor(
    answer.panels.map((panel) => panel.risk),
    cutoff,
  );

  const row = (kind, seats, risk, under) =>
    html(
      "tr",
      { class: kind },
      seats,
      html(
        "td",
        { class: "track" },
        track(ground(), under ?? level(`stem ${vote(risk)}`, x(cutoff), x(risk)), mark(risk)),
        unseen(vote(risk)),
      ),
      html("td", { class: "number" }, percent(risk, 2)),
    );
  const seats = (panel) =>
    members.map((member) => {
      const seated = panel.members.includes(member);
      return html(
        "td",
        { class: "seat" },
        html("span", { class: seated ? "pip seated" : "pip" }),
        seated && unseen(member),
      );
    });
  const named = (name, meaning) =>
    html("th", { scope: "row", colspan: members.length, title: meaning }, name);
  const bounds = answer.risk_bounds ? level("bounds", ...answer.risk_bounds.map(x)) : false;

  const columns = [
    ...members.map((member) => [
      html("span", {}, member),
      { class: answer.missing.includes(member) ? "seat silent" : "seat" },
    ]),
    [
      [track(label(x(cutoff), `cut-off ${roundPercent(cutoff)}`, { class: "cutoff" })), unseen("Vote")],
      { class: "track" },
    ],
    ["Risk", { class: "number" }],
  ];
  const axis = html(
    "tr",
    {},
    html("td", { colspan: members.length }),
    html(
      "td",
      { class: "track" },
      track(ticks.map((tick, at) => label(x(tick), roundPercent(tick), { class: at % 2 === 1 && "wide" }))),
    ),
    html("td"),
  );
  const declines = panels.filter((panel) => panel.risk > cutoff).length;
  return [
    title(plural(panels.length, "panel"), [
      key("approve", "●", `${panels.length - declines} approve`),
      key("decline", "◆", `${declines} decline`),
      bounds && key("quiet", "▬", "bounds on the honest risk"),
    ]),
    table("panels", columns, [
      panels.map((panel) => row("panel", seats(panel), panel.risk)),
      bench && row("bench", named("Bench", "All members together, unprotected"), bench.risk),
      row("served", named("Served", "The risk in the answer"), answer.risk, bounds),
      axis,
    ]),
  ];
}

export function drawMembers(answer, members) {
  const panels = panelsOf(answer, members);
  // The anchored layer adds its panels up, so those without a member bound nothing.
  const isByVote = !("holds_against" in answer);
  const greatest = Math.max(1, ...answer.drivers.map((driver) => Math.abs(driver.log_odds)));
  const push = (logOdds) => {
    const width = (50 * Math.abs(logOdds)) / greatest;
    const [tone, x] = logOdds > 0 ? ["decline", 50] : ["approve", 50 - width];
    return svg("rect", { class: `mark ${tone}`, x: `${x}%`, width: `${width}%`, y: "28%", height: "44%" });
  };
  const row = ({ member, log_odds: logOdds }) => {
    const without = panels.filter((panel) => !panel.members.includes(member)).map((panel) => panel.risk);
    const standing = [
      answer.missing.includes(member) && badge("degraded", "missing"),
      " ",
      answer.could_flip.includes(member) ? badge("flagged", "yes") : html("span", { class: "muted" }, "no"),
    ];
    return html(
      "tr",
      {},
      html("th", { scope: "row" }, member),
      html("td", { class: "track" }, track(push(logOdds), upright("rule", "50%"))),
      html("td", { class: "number" }, `× ${Math.exp(logOdds).toFixed(2)}`),
      isByVote && html("td", { class: "number wide" }, range(Math.min(...without), Math.max(...without))),
      html("td", { class: "number" }, standing),
    );
  };
  const ends = track(
    label("50%", "← safer", { "text-anchor": "end", dx: -6 }),
    label("50%", "riskier →", { "text-anchor": "start", dx: 6 }),
  );
  const columns = [
    "Member",
    [[ends, unseen("Effect")], { class: "track" }],
    ["Odds", { class: "number", title: "What this member's data multiplied the odds of default by" }],
    ...(isByVote ? [["Panels without it", { class: "number wide" }]] : []),
    ["Could flip", { class: "number" }],
  ];
  return [
    title("Who drove it", `from a typical customer's ${percent(answer.base_risk)}`),
    table("drivers", columns, answer.drivers.map(row)),
  ];
}
