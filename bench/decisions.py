#!/usr/bin/env python3
"""Times what writes and reads the decision log's files, and the other commands that follow a decision.

It starts a consortium in DIR, has one gateway decide so many applications, and times each command on two cores. A fifth
of the applications are from 1% of the customers. 100 million decisions need 7 GB, since the nodes' own copies are
deleted as it goes. A DIR that exists is used again, and only filled up. It needs pyarrow and wrk.
"""

import argparse
import http.client
import json
import os
import random
import resource
import subprocess
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

PROGRAM = os.environ.get("TRIBUNAL", "target/release/tribunal")
BATCH = 1000
PARTS = ["look-ups", "scans", "book", "receipts", "check"]


class Trial:
    def __init__(self, folder: Path, customers: int) -> None:
        self.folder = folder
        if folder.exists():
            self.run("start")
        else:
            synth = ["synth", "--out", str(folder / "data"), "--customers", str(customers), "--features", "25"]
            subprocess.run([PROGRAM, *synth], check=True, capture_output=True)
            self.run("up", "--data", folder / "data", "--seed", 1, "--detach")
            tokens = folder / "cluster/tokens.toml"
            tokens.write_text(tokens.read_text().replace("[[tokens]]", "[[tokens]]\nquota_factor = 100"))
            self.run("train", "--epochs", 1)
        described = json.loads((folder / "cluster/cluster.json").read_text())
        self.url, self.token = described["gateways"][0], described["token"]
        self.gateway = next(node["pid"] for node in described["nodes"] if node["role"] == "gateway")
        self.ids = pq.read_table(folder / "data/bank.parquet", columns=["customer_id"])[0].to_pylist()

    def run(self, *arguments: object, cores: int | None = None) -> str:
        allowed = ",".join(map(str, sorted(os.sched_getaffinity(0), reverse=True)[:cores]))
        command = ["taskset", "-c", allowed, PROGRAM, *map(str, arguments), "--dir", str(self.folder / "cluster")]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout

    def time(self, *arguments: object, cores: int = 2, expect: str = "") -> None:
        turns = []
        for _ in range(3):
            began, spent = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            assert expect in self.run(*arguments, cores=cores)
            spent = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - spent
            turns.append(f"{time.monotonic() - began:.2f} ({spent:.2f})")
        print(f"{' '.join(map(str, arguments[:2])):28} seconds (of processor): {', '.join(turns)}", flush=True)

    def gateways_time(self) -> Counter[str]:
        """Nanoseconds, by the name of the thread, and in all."""
        spent = Counter(all=time.clock_gettime_ns((~self.gateway << 3) | 2))
        for task in Path(f"/proc/{self.gateway}/task").iterdir():
            spent[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
        return spent

    def post(self, path: str, body: str) -> bytes:
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        connection.request("POST", path, body, {"Authorization": f"Bearer {self.token}"})
        return connection.getresponse().read()

    def decide(self, decisions: int) -> None:
        def application(nth: int) -> dict[str, str]:
            among = len(self.ids) // 100 if nth % 5 == 0 else len(self.ids)
            return {"customer_id": str(self.ids[random.randrange(among)]), "application_id": f"@-{nth}"}

        def send(nth: int) -> None:
            body = forms[nth % len(forms)].replace("@", uuid.uuid4().hex[:10])
            while b"refused" in self.post("/v1/score/batch", body)[:500]:
                time.sleep(0.02)

        calls = range(decisions // BATCH)
        forms = [json.dumps({"applications": [application(nth) for nth in range(BATCH)]}) for _ in calls[:997]]
        with ThreadPoolExecutor(8) as pool:
            for first in calls[::500]:
                list(pool.map(send, calls[first : first + 500]))
                self.make_room()

    def make_room(self) -> None:
        disks = self.folder / "cluster/disks"
        while len(list(disks.glob("*gateway*/decisions/**/*.msgpack"))) > 5:
            time.sleep(0.05)
        for copy in disks.glob("*/sent/decisions/*/*/*.parquet"):
            copy.unlink(missing_ok=True)


def fill(trial: Trial, decisions: int) -> dict[str, str]:
    """Returns an answer from the middle."""
    before = trial.gateways_time()
    trial.decide(decisions // 2)
    request = {"customer_id": str(trial.ids[-1]), "application_id": uuid.uuid4().hex}
    answer: dict[str, str] = json.loads(trial.post("/v1/score", json.dumps(request)))
    trial.decide(decisions // 2)
    logged = json.loads(trial.run("decisions", "--check"))["decisions"]
    spent = (trial.gateways_time() - before)["log-converter"]
    store = trial.folder / "cluster/stores/bank/decisions"
    files, indexes = (sum(it.stat().st_size for it in store.rglob(name)) / logged for name in ("*.parquet", "_index-*"))
    print(f"{logged} decisions, of {files:.1f} bytes and {indexes:.1f} in indexes", flush=True)
    if decisions:
        print(f"{spent / decisions:.0f} ns each to make the files", flush=True)
    return answer


def receipts(trial: Trial) -> None:
    ids, script = trial.folder / "ids", Path(__file__).with_name("gateway.lua")
    ids.write_text("\n".join(map(str, random.choices(trial.ids, k=200_000))))
    for _ in range(3):
        costs = []
        for kind in [], ["receipt"]:
            before = trial.gateways_time()
            load = ["wrk", "-t1", "-c64", "-d4", "-s", str(script), trial.url, "--", trial.token, str(ids), "1", *kind]
            sent, failed, _ = subprocess.check_output(load, text=True).splitlines()[-1].split()
            costs.append((trial.gateways_time() - before)["all"] / 1000 / (int(sent) - int(failed)))
        print(f"µs at the gateway: {costs[0]:.1f} plain, {costs[1]:.0f} with a receipt: {costs[0] / costs[1]:.3f}", flush=True)


def measure(trial: Trial, decisions: int, parts: list[str]) -> None:
    answer, out = fill(trial, decisions), trial.folder / "out"
    if "look-ups" in parts:
        for option, field in ("--decision", "decision_id"), ("--application-id", "application_id"):
            for command in ["decisions", "explain"] if field in answer else []:
                trial.time(command, option, answer[field], expect=answer["customer_id"])
        trial.time("decisions", "--customer", answer["customer_id"], expect=answer["application_id"])
        trial.time("notice", "write", "--application-id", answer["application_id"], expect=answer["customer_id"])
    if "scans" in parts:
        trial.time("decisions", "--check")
        trial.time("decisions", "--out", out)
        trial.time("monitor", "--json")
    if "book" in parts:
        trial.time("score", "--all", "--out", out, cores=8)
    if "receipts" in parts:
        receipts(trial)
    if "check" in parts:
        trial.run("load", "--rate", 20_000, "--seconds", 25, "--history", out)
        trial.time("check", out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--decisions", type=int, default=100_000_000, help="how many to add")
    parser.add_argument("--customers", type=int, default=10_000_000)
    parser.add_argument("--parts", nargs="*", choices=PARTS, default=PARTS)
    arguments = parser.parse_args()
    trial = Trial(arguments.dir, arguments.customers)
    try:
        measure(trial, arguments.decisions, arguments.parts)
    finally:
        trial.run("down")


if __name__ == "__main__":
    main()
