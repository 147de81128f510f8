"""Run by `cargo test` on a cluster with the products `auto` and `card`: python products_cluster.py CLUSTER."""

import json
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import tritonclient.grpc
import tritonclient.http
from tribunal_client import Client, Rejected

CUTOFFS = {"auto": 0.05, "card": 0.2}

file = Path(sys.argv[1], "cluster.json")
frame = pd.read_parquet(file.parent.parent / "data/bank.parquet", columns=["customer_id", "product"])[:1500]
with Client.from_cluster(file) as client:
    scored = client.score_frame(frame, product=frame["product"])
    cards = client.score_many(frame["customer_id"], product="card")
    assert client.score(frame["customer_id"][0], product="card") == cards[0]
    with pytest.raises(Rejected, match="send a `product`"):
        client.score_frame(frame)

assert list(scored["product"]) == list(frame["product"]) and (scored["cutoff"] == frame["product"].map(CUTOFFS)).all()
assert {(answer.product, answer.cutoff) for answer in cards} == {("card", 0.2)}
assert list(scored["risk"] == [answer.risk for answer in cards]) == list(frame["product"] == "card")

cluster = json.loads(file.read_text())
for module in (tritonclient.http, tritonclient.grpc):
    headers = {"authorization": f"Bearer {cluster['token']}"}
    inputs = [module.InferInput(name, [len(frame)], "BYTES") for name in frame]
    for tensor, name in zip(inputs, frame):
        tensor.set_data_from_numpy(frame[name].astype(str).to_numpy(dtype=object))
    with module.InferenceServerClient(cluster["gateways"][0].removeprefix("http://")) as triton:
        assert "product" in str(triton.get_model_metadata("tribunal", headers=headers))
        result = triton.infer("tribunal", inputs, headers=headers)
    assert [name.decode() for name in result.as_numpy("product")] == list(frame["product"])
    for name in ("risk", "cutoff"):
        np.testing.assert_array_equal(result.as_numpy(name), scored[name])
