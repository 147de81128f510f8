"""Two things that a lender asks of the heads, measured on real clusters.

    pip install lightgbm pandas pyarrow scikit-learn scipy
    python bench/heads.py steadiness DATA [--new-labels 0.001] [--set FIELD=VALUE]...
    python bench/heads.py calibration DATA --labels 1000 --label-epsilon off

`steadiness` trains without a few of the labels, and then adds them. It counts the customers who get another action
after a night that keeps its towers, and after one that trains new towers. Nobody's columns change.

`calibration` trains on a sample of the labels, and fits the other customers' outcomes to the bench's log-odds.
The slope is 1 if the risks are right, above 1 if they are too flat, and below 1 if they are too sure.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.special import logit
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

from offers import BANK, CALL_CUSTOMERS, score


class Cluster:
    def __init__(self, arguments, scratch):
        self.program, self.data, self.folder = arguments.tribunal, scratch / "data", scratch / "cluster"
        self.data.mkdir()
        for file in arguments.data.glob("*.parquet"):
            shutil.copyfile(file, self.data / file.name)
        self.bank = pd.read_parquet(self.data / f"{BANK}.parquet")

    def run(self, *words):
        done = subprocess.run([self.program, *map(str, words), "--dir", self.folder], capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stderr)

    def hide_labels(self, hidden):
        self.bank.assign(default=self.bank["default"].astype("Int8").mask(hidden)).to_parquet(self.data / f"{BANK}.parquet")

    def answers(self):
        customers = self.bank["customer_id"].to_list()
        calls = (customers[at : at + CALL_CUSTOMERS] for at in range(0, len(customers), CALL_CUSTOMERS))
        return [answer for customers in calls for answer in score(self.folder, customers)]


@contextmanager
def started(arguments, seed):
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(arguments, Path(scratch))
        terms = (f"--set={term}" for term in ["serving.presence_ms=5000", *arguments.set])
        cluster.run("up", "--data", cluster.data, "--cutoff", 1.5 * cluster.bank["default"].mean(), "--seed", seed, "--replicas", 1,
                    "--label-epsilon", arguments.label_epsilon, "--deadline-ms", 5000, "--detach", *terms)
        try:
            yield cluster
        finally:
            cluster.run("down")


def steadiness(arguments, cluster, random):
    def actions_after(*command):
        cluster.run(*command)
        return np.array([answer["action"] for answer in cluster.answers()])

    is_new = random.random(len(cluster.bank)) < arguments.new_labels
    cluster.hide_labels(is_new)
    before = actions_after("train")
    cluster.hide_labels(np.zeros_like(is_new))
    nights = {"kept towers": actions_after("refresh", "--refit"), "new towers": actions_after("train")}
    return {f"{night}, % changed": 100 * np.mean((after != before)[~is_new]) for night, after in nights.items()}


def calibration(arguments, cluster, random):
    hidden = random.permutation(len(cluster.bank)) >= arguments.labels
    cluster.hide_labels(hidden)
    cluster.run("train")
    risks = np.array([[answer["panels"][-1]["risk"], answer["risk"]] for answer in cluster.answers()])[hidden]
    defaulted = cluster.bank["default"][hidden]
    slope = LogisticRegression(C=1e9, tol=1e-8, max_iter=1000).fit(logit(risks[:, :1]), defaulted).coef_[0, 0]
    return {"slope": slope, "served AUC": roc_auc_score(defaulted, risks[:, 1])}


def main():
    measures = {"steadiness": steadiness, "calibration": calibration}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("data", type=Path, help="a folder with one Parquet file for each member")
    parser.add_argument("--new-labels", type=float, default=0.001, help="as a share of the customers")
    parser.add_argument("--labels", type=int, default=1000, help="the size of the sample")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--label-epsilon", default="1")
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="a term of the charter")
    parser.add_argument("--tribunal", default="target/release/tribunal")
    arguments = parser.parse_args()
    by_seed = {}
    for seed in range(1, arguments.seeds + 1):
        with started(arguments, seed) as cluster:
            by_seed[f"seed {seed}"] = measures[arguments.measure](arguments, cluster, np.random.default_rng(seed))
    print(pd.DataFrame(by_seed).round(3).to_string())


if __name__ == "__main__":
    main()
