"""How long one submission takes until every gateway serves it, from the command, over HTTP and from Python.

    pip install './clients/python[pandas]' pyarrow
    tribunal synth --out DATA --customers 200000 --features 40
    tribunal up --dir DIR --data DATA --detach && tribunal train --dir DIR
    python bench/submissions.py DATA DIR [--rows 1 100000] [--repeats 20]

Payroll hands in some of its own rows again, one submission at a time. The command and HTTP send CSV for a single row, and
otherwise Parquet. Python sends a dictionary or a frame, so its time includes writing those.
"""

import argparse
import http.client
import json
import random
import subprocess
import tempfile
import time
import tomllib
import uuid
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pandas as pd
from tribunal_client import Intake

MEMBER = "payroll"


class Sender:
    def __init__(self, tribunal: str, folder: Path) -> None:
        listed = tomllib.loads((folder / "updates.toml").read_text())[MEMBER]
        self.token = tomllib.loads((folder / listed["tokens"]).read_text())["tokens"][0]["token"]
        self.link = http.client.HTTPConnection(urlsplit(listed["urls"][0]).netloc)
        self.argv = [tribunal, "update", "--dir", str(folder), "--member", MEMBER]
        self.intake = Intake.from_folder(folder, MEMBER)

    def by_command(self, _: pd.DataFrame, file: Path) -> None:
        subprocess.run([*self.argv, str(file)], check=True, capture_output=True)

    def by_http(self, _: pd.DataFrame, file: Path) -> None:
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": uuid.uuid4().hex}
        position = self.call("POST", "/v1/updates", file.read_bytes(), headers)["position"]
        while self.call("GET", f"/v1/served/{position}", None, headers)["revision"] is None:
            pass
        # The embedder would close it while the others are timed.
        self.link.close()

    def by_python(self, rows: pd.DataFrame, _: Path) -> None:
        self.intake.update(rows.to_dict("records") if len(rows) == 1 else rows)

    def call(self, method: str, path: str, body: bytes | None, headers: dict[str, str]) -> Any:
        self.link.request(method, path, body, headers)
        reply = self.link.getresponse()
        said = json.load(reply)
        assert reply.status == 200, said
        return said


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 100_000], help="in each submission")
    parser.add_argument("--repeats", type=int, default=20, help="for single rows; others get a quarter as many")
    parser.add_argument("--tribunal", default="tribunal")
    options = parser.parse_args()

    table, sender = pd.read_parquet(options.data / f"{MEMBER}.parquet"), Sender(options.tribunal, options.dir)
    ways = {"command": sender.by_command, "HTTP": sender.by_http, "Python": sender.by_python}
    with tempfile.TemporaryDirectory() as scratch:
        for count in options.rows:
            file = Path(scratch, "rows.csv" if count == 1 else "rows.parquet")
            waits: dict[str, list[float]] = {name: [] for name in ways}
            for name, send in [*ways.items()] * (options.repeats if count == 1 else max(options.repeats // 4, 1)):
                rows = table.sample(count)
                (rows.to_csv if count == 1 else rows.to_parquet)(file, index=False)
                time.sleep(random.random() / 4)
                began = time.monotonic()
                send(rows, file)
                waits[name].append(1000 * (time.monotonic() - began))
            for name, times in waits.items():
                spread = f"median {sorted(times)[len(times) // 2]:.0f} ms, longest {max(times):.0f} ms"
                print(f"{count:7} rows of {table.shape[1] - 1} columns, {name:7}: {spread}", flush=True)


if __name__ == "__main__":
    main()
