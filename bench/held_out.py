"""What holding customers out costs in AUC, on real clusters. Needs pandas and pyarrow.

    python bench/held_out.py TRIBUNAL DATA

Each quarter of the labels in turn is hidden from the bank's file, and the served risks are judged on it.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pandas as pd

SHARES = [0, 0.05, 0.2]
SEEDS = [1, 2, 3]
program, data = sys.argv[1], Path(sys.argv[2])


def tribunal(*arguments):
    return subprocess.run([program, *map(str, arguments)], check=True, capture_output=True).stdout


def auc(fold, seed, share):
    with tempfile.TemporaryDirectory() as scratch:
        seen, cluster = Path(scratch, "data"), ["--dir", Path(scratch, "cluster")]
        seen.mkdir()
        for file in data.glob("*.parquet"):
            shutil.copyfile(file, seen / file.name)
        bank = pd.read_parquet(data / "bank.parquet")
        bank["default"] = bank["default"].astype("Int8").mask(bank.index % 4 == fold)
        bank.to_parquet(seen / "bank.parquet")
        tribunal("up", *cluster, "--data", seen, "--replicas", 1, "--seed", seed, "--deadline-ms", 5000,
                 "--set", f"held_out={share}", "--detach")
        try:
            tribunal("train", *cluster)
            return json.loads(tribunal("evaluate", *cluster, "--data", seen, "--outcomes", data, "--json"))["auc"]
        finally:
            tribunal("down", *cluster)


aucs = pd.DataFrame([[auc(fold, seed, share) for share in SHARES] for fold in range(4) for seed in SEEDS], columns=SHARES)
costs = aucs.rsub(aucs[0], axis=0)
print(pd.DataFrame({"auc": aucs.mean(), "cost": costs.mean(), "standard error": costs.sem()}).round(4))
