"""What a disclosure mode costs and what it leaks, measured on a real cluster.

    pip install lightgbm numpy pandas pyarrow scikit-learn scipy torch
    cargo build --release
    python bench/disclosure.py DATA [--seed 1] [--measure quality columns labels] [-- ARGUMENTS FOR `tribunal up`]

DATA has one Parquet file for each member. A quarter of the labels is hidden from the bank, and the served
answers are judged on those customers. `tribunal-lab record` taps the wire of the run, and `attackers.py`
then plays a bank that reads columns from embeddings, and a member that reads labels from gradients.
Each night that is measured prints one line of JSON.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.metrics import roc_auc_score

BANK, FOLDS, APPROVALS = "bank", 4, 0.8
CALL_CUSTOMERS, CALL_ATTEMPTS = 1000, 50
# Each night, this share of the customers gets a label. That changes the order of all rows in training.
NIGHTLY_LABELS = 0.002
# The attackers are judged on this many customers, besides those whom they know.
JUDGED_CUSTOMERS = 10_000
MEASURES = ["quality", "columns", "columns-with-context", "labels"]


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


def quality(cluster, outcomes):
    """The served AUC, and the share that all panels agree on at 80% approvals, before alerts."""
    starts = range(0, len(outcomes), CALL_CUSTOMERS)
    answers = [a for start in starts for a in ask(cluster, outcomes.index[start : start + CALL_CUSTOMERS])]
    risks = np.array([answer["risk"] for answer in answers])
    panels = np.array([[panel["risk"] for panel in answer["panels"][:-1]] for answer in answers])
    declines = panels > np.quantile(risks, APPROVALS, method="lower")
    return {
        "auc": roc_auc_score(outcomes, risks),
        "certified": np.mean(declines.all(axis=1) | ~declines.any(axis=1)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--tribunal", type=Path, default="target/release/tribunal")
    parser.add_argument("--seed", type=int, default=1, help="of the cluster; it also picks the hidden quarter")
    parser.add_argument("--measure", nargs="+", choices=MEASURES, default=["quality", "columns", "labels"])
    parser.add_argument("--known", type=float, default=0.1, help="the share of customers that an attacker knows")
    parser.add_argument("--nights", type=int, nargs="+", default=[1], help="after which nights to measure")
    parser.add_argument("--epochs", type=int)
    own, *for_up = np.split(sys.argv[1:], [sys.argv.index("--") - 1] if "--" in sys.argv else [])
    args, for_up = parser.parse_args(list(own)), for_up[0][1:] if for_up else []

    tables = {file.stem: pd.read_parquet(file) for file in sorted(args.data.glob("*.parquet"))}
    bank_file = tables[BANK].astype({"default": "Int8"})
    tables = {name: t.drop(columns="customer_id").set_index(t["customer_id"].astype(str)) for name, t in tables.items()}
    labels = tables[BANK].pop("default").dropna().astype(int)
    outcomes = labels.iloc[args.seed % FOLDS :: FOLDS]
    trained = labels.drop(outcomes.index).sample(frac=1, random_state=args.seed)
    known = int(args.known * len(trained))

    def unlabelled_on(night):
        to_come = int((max(args.nights) - night) * NIGHTLY_LABELS * len(trained))
        return outcomes.index.append(trained.index[len(trained) - to_come :])

    watched = trained.drop(unlabelled_on(1), errors="ignore").iloc[: known + JUDGED_CUSTOMERS]
    columns = {name: table.reindex(watched.index) for name, table in tables.items()}

    with tempfile.TemporaryDirectory() as scratch:
        data, folder, tape = (Path(scratch, name) for name in ("data", "cluster", "tape"))
        shutil.copytree(args.data, data, copy_function=shutil.copyfile)
        run(args.tribunal, "up", "--dir", folder, "--data", data, "--replicas", 1, "--seed", args.seed,
            "--set", "held_out=0", "--detach", *for_up)  # fmt: skip
        try:
            recordings, order = [], ["--dir", folder, *(["--epochs", args.epochs] if args.epochs else [])]
            for night in range(1, max(args.nights) + 1):
                hidden = tables[BANK].index.isin(unlabelled_on(night))
                bank_file.assign(default=bank_file["default"].mask(hidden)).to_parquet(data / f"{BANK}.parquet")
                if args.measure == ["quality"]:
                    run(args.tribunal, "train", *order)
                else:
                    run(args.tribunal.with_name("tribunal-lab"), "record", *order, "--data", data, "--out", tape)
                    recordings.append(Recording(tape, watched.index, tables))
                if night in args.nights:
                    figures = {"night": night}
                    if "quality" in args.measure:
                        figures |= quality(json.loads((folder / "cluster.json").read_text()), outcomes)
                    if recordings:
                        figures |= attack(args.measure, recordings, columns, watched, known)
                    print(json.dumps({k: round(v, 4) for k, v in figures.items()}), flush=True)
        finally:
            run(args.tribunal, "down", "--dir", folder)


def attack(measures, recordings, columns, labels, known):
    import attackers  # It needs PyTorch, which measuring quality does not.

    others, figures = [member for member in columns if member != BANK], {}

    def read_columns(name, views_of, at_least=0):
        r2 = np.hstack([attackers.recover(views_of(member), columns[member], known) for member in others])
        r2 = np.maximum(r2, at_least)
        figures.update({f"{name}_mean_r2": r2.mean(), f"{name}_highest_r2": r2.max()})
        return r2

    if "columns" in measures:
        sealed = read_columns("sealed", lambda member: attackers.views(recordings, member)[:1])
        read_columns("run", lambda member: attackers.views(recordings, member)[1:], sealed)
    if "columns-with-context" in measures:
        own = attackers.normal_scores(columns[BANK]).fillna(0).to_numpy()
        context = np.hstack([own, *(recordings[-1].sealed[member] for member in others)])
        read_columns("bank_columns_alone", lambda _: [own])
        read_columns("with_context", lambda m: [np.hstack([v, context]) for v in attackers.views(recordings, m)[1:]])
    if "labels" in measures:
        guesses = [attackers.rank_labels(recordings, member, labels.to_numpy(), known) for member in others]
        figures["label_auc"], figures["label_auc_floor"] = max(guesses)
    return figures


if __name__ == "__main__":
    main()
