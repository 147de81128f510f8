// The current run: how far it has got, and whom it waits for.

import { badge, code, empty, fact, heading, html, notice, show, svg } from "./dom.js";
import { NOTHING, duration, list, moment, whole } from "./format.js";

const STAGES = { ingest: "Ingest", training: "Train", refit: "Refit", sealing: "Seal", rollout: "Roll out" };
const OUTCOMES = {
  served: "published",
  exported: "labels exported",
  cancelled: "cancelled",
  set_aside: "set aside",
  halted: "halted",
  rejected: "rejected",
};
const TONES = { idle: "quiet", running: "busy", paused: "warn", halted: "bad" };

export function showTraining({ status, history, awaits_approval: isHeld, at_unix_ms: now }) {
  if (!status) return show("training", heading("Training"), empty("Unknown until the ledger answers."));
  const { training } = status;
  const nextRun = status.next_night ? moment(1000 * status.next_night) : "not scheduled";
  if (training.run === null) {
    const advice = status.next_night
      ? `The first run is due on ${nextRun}.`
      : ["Run ", code("tribunal train"), "."];
    return show("training", heading("Training"), empty("Nothing has been trained yet. ", advice));
  }
  const run = history?.runs.find((run) => run.run === training.run);
  const took = run?.began_unix_ms && duration((run.outcome ? run.latest_unix_ms : now) - run.began_unix_ms);
  show(
    "training",
    heading("Training", isHeld ? badge("busy", "waits for approval") : badge(TONES[training.state], training.state)),
    training.stage && stages(isHeld ? { ...training, state: "running" } : training),
    html(
      "dl",
      { class: "facts" },
      fact(training.stage ? "Run" : "Last run", [training.run, run && ` · ${jobOf(run)}`]),
      run?.outcome && fact("Outcome", outcomeOf(run), { id: "outcome" }),
      training.steps > 0 &&
        fact("Steps committed", `${whole(training.committed_step)} of ${whole(training.steps)}`),
      fact(training.stage ? "Running for" : "Took", took ?? NOTHING),
      training.working.length > 0 && fact("Working", list(training.working)),
      !training.stage && fact("Next run", nextRun),
      status.label_privacy && fact("Label privacy", privacy(status.label_privacy)),
    ),
    training.state === "paused" &&
      !isHeld &&
      notice(
        "warn",
        `Waiting for ${list(training.waiting_for)}, for ${duration(now - training.paused_since_unix_ms)} now.`,
        html("br"),
        training.reason,
      ),
    training.warning && notice("warn", "Warning:", training.warning),
  );
}

function privacy({ spent, draws }) {
  if (spent === "off") return "off";
  return `ε = ${Number(spent.toFixed(6))}${draws > 1 ? ` in ${draws} draws` : ""}`;
}

function jobOf({ job }) {
  if (job.rollback) return `rollback to version ${job.rollback.to}`;
  return job.train ? "train" : job;
}

function stages({ stage, state, step, committed_step: committed, steps }) {
  const current = Object.keys(STAGES).indexOf(stage === "approval" ? "rollout" : stage);
  const bar = (share, kind) => svg("rect", { class: kind, width: `${100 * share}%`, height: "100%" });
  const progress =
    stage === "training" && steps > 0
      ? [bar(step / steps, "uncommitted"), bar(committed / steps)]
      : bar(1, "uncommitted");
  const item = (title, at) =>
    html(
      "li",
      {
        class: at === current ? TONES[state] : at < current ? "busy" : "quiet",
        "aria-current": at === current && "step",
      },
      svg("svg", { "aria-hidden": "true" }, at === current ? progress : at < current && bar(1)),
      title,
    );
  return html("ol", { class: "stages" }, Object.values(STAGES).map(item));
}

/** The summary has the reason for a halt or a rejection. */
const outcomeOf = ({ outcome }) => OUTCOMES[typeof outcome === "string" ? outcome : Object.keys(outcome)[0]];
