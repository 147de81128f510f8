"""How soon a person whom the bank adds is scored on the other members' tables.

    pip install pyarrow requests
    tribunal synth --out DATA --customers 20000 --strangers 1000000
    tribunal up --dir DIR --data DATA --detach && tribunal train --dir DIR
    python bench/newcomers.py DATA DIR [--rows 1 100 1000] [--repeats 30]

Each wait runs from just before the bank's submission until a gateway scores its last customer with nobody missing.
"""

import argparse
import io
import json
import random
import time
import tomllib
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import requests


def session(token: str) -> requests.Session:
    opened = requests.Session()
    opened.headers["authorization"] = f"Bearer {token}"
    return opened


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 100, 1000], help="in each submission")
    parser.add_argument("--repeats", type=int, default=30)
    options = parser.parse_args()

    cluster = json.loads((options.dir / "cluster.json").read_text())
    intake = tomllib.loads((options.dir / "updates.toml").read_text())["bank"]
    embedder = session(tomllib.loads((options.dir / intake["tokens"]).read_text())["tokens"][0]["token"])
    gateway = session(cluster["token"])
    bank = pq.read_table(options.data / "bank.parquet")
    others = set(options.data.glob("*.parquet")) - {options.data / "bank.parquet"}
    held = (set(pq.read_table(file, columns=["customer_id"])[0].to_pylist()) for file in others)
    strangers = [str(it) for it in set.intersection(*held) - set(bank["customer_id"].to_pylist())]
    random.shuffle(strangers)

    def add(count: int) -> float:
        customers, file = [strangers.pop() for _ in range(count)], io.BytesIO()
        pq.write_table(bank[:count].drop_columns("customer_id").append_column("customer_id", pa.array(customers)), file)
        began = time.monotonic()
        headers = {"idempotency-key": str(uuid.uuid4())}
        embedder.post(f"{intake['urls'][0]}/v1/updates", file.getvalue(), headers=headers).raise_for_status()
        while True:
            answer = gateway.post(f"{cluster['gateways'][0]}/v1/score", json={"customer_id": customers[-1]}).json()
            if answer["status"] not in ("refused", "degraded"):
                assert all(alert["kind"] != "no_record" for alert in answer["alerts"]), answer
                return time.monotonic() - began
            time.sleep(0.01)

    for count in options.rows:
        waits = []
        for _ in range(options.repeats):
            time.sleep(random.random())
            waits.append(1000 * add(count))
        waits.sort()
        print(f"{count:5} at once: median {waits[len(waits) // 2]:.0f} ms, longest {waits[-1]:.0f} ms", flush=True)


if __name__ == "__main__":
    main()
