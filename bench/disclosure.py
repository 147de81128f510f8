"""What each position on disclosure earns and what it leaks, measured on a real cluster.

    pip install jax lightgbm numpy optax pandas pyarrow scikit-learn scipy
    cargo build --release --workspace
    python bench/disclosure.py DATA POSITION [--seeds 1 2 3] [--trainings 1 12] [--measure quality columns]

DATA has one Parquet file for each member. POSITION is `rich`, `scores`, `graded` (every member but the bank
fits a grader to the noisy labels), or `alone` (the bank learns from its own columns and its true labels).

A quarter of the labels is hidden from the bank, and the served answers are judged on those customers.
`tribunal-lab record` taps the wire of each training, and `attackers.py` then plays a bank that has kept all
of it and reads columns from embeddings, and a member that reads labels from gradients. Each measurement
prints one line of JSON, and so does their mean over the seeds.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.metrics import roc_auc_score

import attackers

BANK, FOLDS, APPROVALS = "bank", 4, 0.8
# A default loses this share of a loan. The margin is the one at which a loan breaks even at the cut-off.
LOSS = 0.6
CALL_CUSTOMERS, CALL_ATTEMPTS = 1000, 50
# Between two trainings, this share of the customers gets a label: a tenth in a year of monthly towers.
NEW_LABELS = 0.1 / 12
# The attackers are judged on this many customers, besides those whom they know.
JUDGED_CUSTOMERS = 10_000
MEASURES = ["quality", "columns", "columns-with-context", "labels"]
SETTINGS = {
    "rich": ["--set", 'privacy.disclosure="rich"'],
    "scores": [],
    "graded": [],
    "alone": ["--label-epsilon", "off"],
}


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout


class Recording:
    """One run's traffic about some chosen customers, as arrays of (customer, epoch, value)."""

    def __init__(self, folder, customers, members):
        places = pd.Index((folder / "customers.txt").read_text().splitlines())
        positions = np.fromfile(folder / "positions", "<u4")
        epochs, chosen = len(positions) // len(places), places.get_indexer(customers)
        # Each epoch meets every row once, so sorting an epoch's positions says when it met each.
        in_epoch = positions[: epochs * len(places)].reshape(epochs, -1).argsort(axis=1)[:, chosen].T
        sent_at = in_epoch + np.arange(epochs) * len(places)
        self.times = (sent_at / len(positions)).astype("float32")

        def read(member, kind, dtype, rows):
            return np.fromfile(folder / f"{member}.{kind}", dtype).reshape(rows, -1)

        self.sealed, self.embeddings, self.gradients = {}, {}, {}
        for member in members:
            self.sealed[member] = read(member, "sealed", "i1", len(places))[chosen]
            self.embeddings[member] = read(member, "embeddings", "i1", len(positions))[sent_at]
            bfloats = read(member, "gradients", "<u2", len(positions))[sent_at]
            self.gradients[member] = (bfloats.astype("<u4") << 16).view("<f4")


def ask(cluster, customers):
    """Answers with all their panels. On a busy machine a member may be late, so a call may need repeating."""
    body = json.dumps({"customer_ids": list(customers), "explain": True}).encode()
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
    call = urllib.request.Request(cluster["gateways"][0] + "/v1/score/batch", body, headers)
    for _ in range(CALL_ATTEMPTS):
        with urllib.request.urlopen(call) as reply:
            answers = json.load(reply)["answers"]
        if all(answer["status"] in ("certified", "flagged") for answer in answers):
            return answers
    sys.exit("the cluster keeps giving degraded answers or refusals")


def quality(cluster, outcomes, cutoff, is_alone):
    """Profit is for each 100 that is asked for: when lending on the prediction, and when lending the offer."""
    starts = range(0, len(outcomes), CALL_CUSTOMERS)
    answers = (a for start in starts for a in ask(cluster, outcomes.index[start : start + CALL_CUSTOMERS]))
    rows = [[a["risk"], 0 if a["alerts"] else a["offer"]["limit"], *(p["risk"] for p in a["panels"])] for a in answers]
    served, limits, *panels, bench = np.array(rows).T
    # Alone, the bank has no partner to bound, and the bench is its whole model.
    risks, earnings = bench if is_alone else served, np.where(outcomes, -LOSS, LOSS * cutoff / (1 - cutoff))
    figures = {"auc": roc_auc_score(outcomes, risks), "profit": 100 * np.mean(earnings * (risks <= cutoff))}
    if not is_alone:
        declines = np.array(panels) > np.quantile(risks, APPROVALS, method="lower")
        figures["certified"] = np.mean(declines.all(axis=0) | ~declines.any(axis=0))
        figures["profit_of_offers"] = 100 * np.mean(earnings * limits)
    return figures


def grade(args, members, folder, data):
    """Writes each member's graded file into `data`, and returns the exposures that it was shown."""
    labels, grader, exposures = folder / "labels.parquet", folder / "grader.json", []
    run(args.tribunal, "export", "labels", "--dir", folder, "--out", labels)
    for member in members:
        table = ["--table", args.data / f"{member}.parquet"]
        (data / f"{member}.parquet").unlink()
        fit = run(args.tribunal, "grade", "fit", *table, "--labels", labels, "--label-epsilon", 1, "--out", grader, "--json")
        exposures += json.loads(fit)["exposure"].values()
        run(args.tribunal, "grade", "apply", *table, "--grader", grader, "--out", data / f"{member}.parquet")
    return {"mean_exposure": np.mean(exposures), "highest_exposure": max(exposures)}


def read(file):
    table = pd.read_parquet(file)
    return table.set_index(table.pop("customer_id").astype(str))


def measure(args, seed, scratch):
    """Yields the figures after each number of trainings that was asked for."""
    members = [file.stem for file in sorted(args.data.glob("*.parquet"))]
    others, bank_file = [member for member in members if member != BANK], read(args.data / f"{BANK}.parquet")
    labels = bank_file["default"].dropna().astype(int)
    outcomes = labels.iloc[seed % FOLDS :: FOLDS]
    trained = labels.drop(outcomes.index).sample(frac=1, random_state=seed)
    data, folder, tape = (scratch / name for name in ("data", "cluster", "tape"))

    def write_labels(training):
        to_come = int((max(args.trainings) - training) * NEW_LABELS * len(trained))
        given = trained.iloc[: len(trained) - to_come]
        bank_file.assign(default=given.astype("Int8")).copy().reset_index().to_parquet(data / f"{BANK}.parquet")
        return given

    data.mkdir()
    known = int(args.known * len(trained))
    watched = write_labels(1).iloc[: known + JUDGED_CUSTOMERS]
    for member in others:
        if args.position == "alone":
            pd.DataFrame({"customer_id": bank_file.index, "nothing": 0}).to_parquet(data / f"{member}.parquet")
        else:
            (data / f"{member}.parquet").symlink_to((args.data / f"{member}.parquet").resolve())

    run(args.tribunal, "up", "--dir", folder, "--data", data, "--replicas", 1, "--seed", seed, "--cutoff", args.cutoff,
        "--set", "held_out=0", "--set", "keep_versions=1", "--detach", *SETTINGS[args.position])  # fmt: skip
    try:
        shown, recordings = grade(args, others, folder, data) if args.position == "graded" else {}, []
        for training in range(1, max(args.trainings) + 1):
            write_labels(training)
            if args.measure == ["quality"]:
                run(args.tribunal, "train", "--dir", folder)
            else:
                run(args.tribunal.with_name("tribunal-lab"), "record", "--dir", folder, "--data", data, "--out", tape)
                recordings.append(Recording(tape, watched.index, others))
            if training in args.trainings:
                figures = {"trainings": training, **shown}
                if "quality" in args.measure:
                    cluster = json.loads((folder / "cluster.json").read_text())
                    figures |= quality(cluster, outcomes, args.cutoff, args.position == "alone")
                if recordings:
                    figures |= attack(args, recordings, others, watched, known)
                yield figures
    finally:
        run(args.tribunal, "down", "--dir", folder)


def attack(args, recordings, others, labels, known):
    columns, figures = {m: read(args.data / f"{m}.parquet").reindex(labels.index) for m in [BANK, *others]}, {}

    def read_columns(name, views_of, at_least=0):
        r2 = np.hstack([attackers.recover(views_of(member), columns[member], known) for member in others])
        r2 = np.maximum(r2, at_least)
        figures.update({f"{name}_mean_r2": r2.mean(), f"{name}_highest_r2": r2.max()})
        return r2

    if "columns" in args.measure:
        sealed = read_columns("sealed", lambda member: attackers.views(recordings, member)[:1])
        read_columns("wire", lambda member: attackers.views(recordings, member)[1:], sealed)
    if "columns-with-context" in args.measure:
        own = attackers.normal_scores(columns[BANK].drop(columns="default")).fillna(0).to_numpy()
        context = np.hstack([own, *(recordings[-1].sealed[member] for member in others)])
        read_columns("bank_columns_alone", lambda _: [own])
        read_columns("with_context", lambda m: [np.hstack([v, context]) for v in attackers.views(recordings, m)[:2]])
    if "labels" in args.measure:
        guesses = [attackers.rank_labels(recordings, member, labels.to_numpy(), known) for member in others]
        figures["label_auc"], figures["label_auc_floor"] = max(guesses)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("position", choices=SETTINGS)
    parser.add_argument("--tribunal", type=Path, default="target/release/tribunal")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each also picks the hidden quarter")
    parser.add_argument("--measure", nargs="+", choices=MEASURES, default=["quality", "columns"])
    parser.add_argument("--trainings", type=int, nargs="+", default=[1], help="after how many to measure")
    parser.add_argument("--known", type=float, default=0.1, help="the share of customers that an attacker knows")
    parser.add_argument("--cutoff", type=float, default=0.12)
    args, lines = parser.parse_args(), []

    def show(seed, figures):
        rounded = {name: round(float(figure), 4) for name, figure in figures.items()}
        print(json.dumps({"data": args.data.name, "position": args.position, "seed": seed, **rounded}), flush=True)

    for seed in args.seeds:
        with tempfile.TemporaryDirectory() as scratch:
            for figures in measure(args, seed, Path(scratch)):
                lines.append(figures)
                show(seed, figures)
    if len(args.seeds) > 1:
        for _, figures in pd.DataFrame(lines).groupby("trainings"):
            show("mean", figures.mean())


if __name__ == "__main__":
    main()
