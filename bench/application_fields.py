"""Of the AUC that a loan's amount and term add to pooled LightGBM, how much do they add to Tribunal?

    pip install lightgbm pandas pyarrow requests scikit-learn
    python bench/application_fields.py TRIBUNAL SCRATCH [--interactions 0.8] [--set 'privacy.disclosure="rich"']

Each model is trained twice on the same world, with the two columns and without them. Tribunal runs as a real
cluster with label privacy off. All four are measured on the quarter of the customers whose labels none saw.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

import lightgbm
import pandas
import pyarrow.parquet
import requests
from pooled import SETTINGS, TREES, pool, read
from sklearn.metrics import roc_auc_score

FIELDS = ["amount", "term"]


def tribunal(arguments, *words):
    return subprocess.run([arguments.tribunal, *map(str, words)], check=True, stdout=subprocess.PIPE).stdout


def make_folders(arguments):
    """The outcomes, and the data to train on, with the fields and without."""
    outcomes, with_fields, without = (arguments.scratch / name for name in ("outcomes", "with", "without"))
    world = ["--customers", arguments.customers, "--seed", arguments.seed, "--application", arguments.share]
    world += ["--application-interactions", arguments.interactions]
    tribunal(arguments, "synth", "--out", outcomes, *world)
    tribunal(arguments, "synth", "--out", with_fields, *world, "--unlabelled", 0.25)
    shutil.copytree(with_fields, without)
    bank = pyarrow.parquet.read_table(without / "bank.parquet")
    pyarrow.parquet.write_table(bank.drop_columns(FIELDS), without / "bank.parquet")
    return outcomes, with_fields, without


def pooled_auc(data, outcomes, threads):
    (columns, labels), truth = pool(data), read(outcomes)[1].astype(int)
    known = labels.notna()
    examples = lightgbm.Dataset(columns[known], truth[known])
    model = lightgbm.train({**SETTINGS, "num_threads": threads}, examples, TREES)
    return roc_auc_score(truth[~known], model.predict(columns[~known], num_threads=threads))


def score(cluster, applicants):
    """Each customer applies for the loan whose terms are in their row."""
    cluster, answers = json.loads((cluster / "cluster.json").read_text()), []
    bodies = [{"customer_id": str(id), "application": terms.dropna().to_dict()} for id, terms in applicants.iterrows()]
    for start in range(0, len(bodies), 1000):
        url, headers = f"{cluster['gateways'][0]}/v1/score/batch", {"Authorization": f"Bearer {cluster['token']}"}
        answers += requests.post(url, json={"applications": bodies[start : start + 1000]}, headers=headers).json()["answers"]
    return pandas.DataFrame(answers)


def served_quality(arguments, data, outcomes, terms):
    cluster = arguments.scratch / f"{data.name}-cluster"
    # A busy machine must not make a member absent, or a request late.
    terms = [*terms, *arguments.set, "serving.presence_ms=10000"]
    options = ["--replicas", 1, "--label-epsilon", "off", "--seed", 1, "--deadline-ms", 10_000, "--detach"]
    tribunal(arguments, "up", "--dir", cluster, "--data", data, *options, *(f"--set={term}" for term in terms))
    try:
        tribunal(arguments, "train", "--dir", cluster)
        bank = pandas.read_parquet(data / "bank.parquet")
        applicants = bank[bank["default"].isna()].set_index("customer_id")
        answers = score(cluster, applicants[[field for field in FIELDS if field in applicants]])
        truth = pandas.read_parquet(outcomes / "bank.parquet").set_index("customer_id")["default"]
        auc = roc_auc_score(truth[applicants.index].astype(int), answers["risk"])
        return {"auc": auc, "certified": (answers["status"] == "certified").mean()}
    finally:
        tribunal(arguments, "down", "--dir", cluster)
        shutil.rmtree(cluster)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tribunal", help="the program")
    parser.add_argument("scratch", type=Path, help="a folder to make, which is removed afterwards")
    parser.add_argument("--customers", type=int, default=400_000)
    parser.add_argument("--share", type=float, default=0.2, help="of the signal, how much the terms hold")
    parser.add_argument("--interactions", type=float, default=0, help="of that, how much acts through other members")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--set", action="append", default=[], help="a term of both charters")
    parser.add_argument("--threads", type=int, default=0, help="for LightGBM")
    arguments = parser.parse_args()

    arguments.scratch.mkdir()
    outcomes, with_fields, without = make_folders(arguments)
    served = [
        served_quality(arguments, without, outcomes, []),
        served_quality(arguments, with_fields, outcomes, [f"application={FIELDS}"]),
    ]
    ours = [quality["auc"] for quality in served]
    certified = " -> ".join(f"{quality['certified']:.1%}" for quality in served)
    print(f"Tribunal {ours[0]:.4f} -> {ours[1]:.4f}, certified {certified}", flush=True)
    pooled = [pooled_auc(data, outcomes, arguments.threads) for data in (without, with_fields)]
    print(f"pooled LightGBM {pooled[0]:.4f} -> {pooled[1]:.4f}")
    print(f"recovered {(ours[1] - ours[0]) / (pooled[1] - pooled[0]):.0%}")
    shutil.rmtree(arguments.scratch)


if __name__ == "__main__":
    main()
