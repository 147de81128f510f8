"""The AUC that a report promises, beside the one that new applicants give, with a history and without.

    pip install pyarrow scikit-learn
    python bench/history.py target/release/tribunal [CUSTOMERS] [SEEDS]
"""

import json
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

import pyarrow.parquet
from sklearn.metrics import roc_auc_score

TRIBUNAL, CUSTOMERS, SEEDS = (sys.argv[1:] + ["1000000", "3"][len(sys.argv) - 2 :])[:3]


def tribunal(*arguments):
    return subprocess.run([TRIBUNAL, *map(str, arguments)], check=True, capture_output=True).stdout


def risks(cluster, customers):
    for first in range(0, len(customers), 1000):
        body = json.dumps({"customer_ids": [str(it) for it in customers[first : first + 1000]]}).encode()
        headers = {"Authorization": f"Bearer {cluster['token']}"}
        request = urllib.request.Request(f"{cluster['gateways'][0]}/v1/score/batch", body, headers)
        yield from (answer["risk"] for answer in json.load(urllib.request.urlopen(request))["answers"])


def measure(seed, *world):
    with tempfile.TemporaryDirectory() as folder:
        data, cluster = Path(folder, "data"), Path(folder, "cluster")
        tribunal("synth", "--out", data, "--customers", CUSTOMERS, "--features", 50, "--seed", seed, "--arrears", 1, *world)
        terms = ["--set", "held_out=0.2", "--set", "serving.presence_ms=10000"]
        tribunal("up", "--dir", cluster, "--data", data, "--replicas", 1, "--seed", seed, "--detach", *terms)
        try:
            tribunal("train", "--dir", cluster)
            promised = json.loads(tribunal("report", "--dir", cluster, "--json"))["figures"]["served"]["auc"]
            new = pyarrow.parquet.read_table(data / "future/outcomes.parquet").to_pydict()
            scores = list(risks(json.loads((cluster / "cluster.json").read_text()), new["customer_id"]))
        finally:
            tribunal("down", "--dir", cluster)
    return f"promised {promised:.4f}, and {len(scores)} new applicants gave {roc_auc_score(new['default'], scores):.4f}"


for seed in range(1, int(SEEDS) + 1):
    print(f"seed {seed}, with a history: {measure(seed, '--history')}", flush=True)
    print(f"seed {seed}, without: {measure(seed, '--unlabelled', 0.1)}", flush=True)
