"""Run by `cargo test` on a cluster with the anchored layer: python anchored_cluster.py CLUSTER WEIGHTS."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from reproduce import reproduce
from tribunal_client import Client

cluster, weights = map(Path, sys.argv[1:])
data = cluster.parent / "data"
frame = pd.read_parquet(data / "bank.parquet", columns=["customer_id"])
with Client.from_cluster(cluster / "cluster.json") as client:
    scored = client.score_frame(frame)
    lenient = client.score_frame(frame, cutoff=0.25)
    assert client.score(frame["customer_id"][0], cutoff=0.05).cutoff == 0.05

assert (lenient["cutoff"] == 0.25).all() and ((lenient["prediction"] == "decline") == (scored["risk"] > 0.25)).all()
assert set(scored["status"]) == {"anchored", "flagged"} and set(scored["holds_against"]) == set(range(5))
assert ((scored["holds_against"] == 0) == scored["could_flip"].map(bool)).all()
risks, _ = reproduce(cluster / "charter.toml", data, weights, frame["customer_id"])
errors = np.abs(risks - scored["risk"])
# NumPy rounds its sums otherwise, so now and then one value of an embedding lands on the next byte.
assert np.quantile(errors, 0.99) < 1e-6 and errors.max() < 0.05, errors.describe()
