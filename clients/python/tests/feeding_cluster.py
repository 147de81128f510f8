"""Run by `cargo test` on a cluster whose first embedder at payroll is down: python feeding_cluster.py CLUSTER."""

import sys
import tomllib
from pathlib import Path

import pandas as pd
import pyarrow.parquet as pq
import pytest
from tribunal_client import Client, Intake, Rejected, Unavailable

cluster = Path(sys.argv[1])
table = pq.read_table(cluster.parent / "data/payroll.parquet")
rows = table.slice(0, 40).to_pylist()
ids = [row["customer_id"] for row in rows]
swapped = [row | {"customer_id": customer} for row, customer in zip(rows, reversed(ids), strict=True)]

with Client.from_cluster(cluster / "cluster.json") as client, Intake.from_folder(cluster, "payroll") as payroll:

    def bounds() -> list[tuple[float, float] | None]:
        return [answer.risk_bounds for answer in client.score_many(ids)]

    before = bounds()
    first = payroll.update(swapped, id="feed-1")
    assert first.rows == 40 and client.score_many(ids)[0].revision >= first.revision > 0
    assert bounds() != before

    frame = table.slice(0, 40).to_pandas(types_mapper=pd.ArrowDtype)
    for own in frame.sample(frac=1, random_state=1), frame.set_index("customer_id"):
        durable = payroll.update(own, wait=False)
        assert durable.revision is None and payroll.wait(durable).revision > first.revision
        assert bounds() == before
    assert payroll.update(swapped, id="feed-1").position == first.position
    assert payroll.update([]).rows == 0
    assert bounds() == before

    payroll.update({"customer_id": customer, "__deleted": True} for customer in ids)
    assert bounds() != before
    with pytest.raises(Rejected):
        payroll.update([{"customer_id": ids[0], "no_such_column": 1}])
    with pytest.raises(Rejected):
        payroll.erase(ids[:1])

    with Intake.from_folder(cluster, "bank") as bank:
        assert bank.erase([ids[0], "nobody"]).unknown == ("nobody",)
    assert [answer.reason for answer in client.score_many(ids[:2])] == ["unknown customer", None]

down, up = tomllib.loads((cluster / "updates.toml").read_text())["payroll"]["urls"]
with pytest.raises(Rejected, match="401"):
    Intake([up, up], "not a token that it knows").position()
with pytest.raises(Unavailable, match="with the ID feed-2"):
    Intake([down], "any token at all", deadline_s=0.1).update(rows, id="feed-2")
