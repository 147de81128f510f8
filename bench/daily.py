"""Times the daily work around a decision, at a small and a large size.

    pip install pyarrow requests
    python bench/daily.py [--customers 20000 2000000] [--features 200] [--program target/release/tribunal]

For each size it starts a trial, and decides one application for every twenty customers. Each line has a command's
time on the clock, and the processor time of the command itself, without that of the nodes.
Progress and warnings go to standard error.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import pyarrow.parquet as pq
import requests

CODES = 'reason = [{ code = "X9", text = "Other information", columns = ["*"] }]'
RECEIPTS = 100


class Trial:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = str(program.resolve()), folder
        self.data, self.dir = folder / "data", folder / "cluster"

    def run(self, *words: object) -> str:
        return subprocess.run([self.program, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout

    def ask(self, *words: object) -> str:
        return self.run(*words, "--dir", self.dir)

    def time(self, what: str, count: int, *words: object) -> Path:
        """Returns the file that has the command's output."""
        out, began = self.folder / "out", time.monotonic()
        with out.open("w") as file:
            child = subprocess.Popen([self.program, *map(str, words)], stdout=file)
            _, status, usage = os.wait4(child.pid, 0)
        seconds, busy = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        assert status == 0, f"{what} has failed"
        rate = f"{count / seconds:,.0f}/s" if count > 1 else ""
        print(f"{what:28}{count:>11,}{seconds:8.2f} s{rate:>14}{busy:8.2f} core-s", flush=True)
        return out

    def start(self) -> None:
        """Every member consents to release its codes, and every candidate waits for approval."""
        self.ask("up", "--data", self.data, "--replicas", 1, "--set", "gates.approval=true", "--detach")
        (self.folder / "codes.toml").write_text(CODES)
        consent = f"\n[role.trainer.reason_codes]\ncodes = '{self.folder / 'codes.toml'}'\ndaily_limit = 100000000\n"
        for node in self.cluster()["nodes"]:
            if node["role"] == "trainer":
                os.kill(node["pid"], signal.SIGKILL)
                with open(node["command"][-1], "a") as config:
                    config.write(consent)
                subprocess.Popen(node["command"], stderr=subprocess.DEVNULL)

    def cluster(self) -> dict:
        return json.loads((self.dir / "cluster.json").read_text())

    def hold(self, *words: str) -> subprocess.Popen:
        ordered = subprocess.Popen([self.program, *words, "--dir", self.dir], stdout=subprocess.DEVNULL)
        while json.loads(self.ask("status", "--json"))["candidate"] is None:
            assert ordered.poll() is None, "the run has failed"
            time.sleep(0.5)
        return ordered

    def decide(self, applications: list[dict]) -> None:
        cluster = self.cluster()
        for at in range(0, len(applications), 1000):
            body, headers = {"applications": applications[at : at + 1000]}, {"authorization": f"Bearer {cluster['token']}"}
            requests.post(f"{cluster['gateways'][0]}/v1/score/batch", json=body, headers=headers).raise_for_status()


def measure(trial: Trial, customers: int) -> None:
    folder, cluster = trial.folder, ["--dir", trial.dir]
    training = trial.hold("train", "--epochs", "1")
    trial.ask("approve")
    training.wait()
    bank = pq.read_table(trial.data / "bank.parquet", columns=["customer_id", "default"])[: customers // 20].to_pylist()
    day = datetime.now(UTC).date()
    trial.decide([{"customer_id": str(it["customer_id"]), "application_id": f"A{at}"} for at, it in enumerate(bank)])
    trial.decide([{"customer_id": str(bank[0]["customer_id"]), "application_id": "disputed"}] * RECEIPTS)
    outcomes = "".join(f"A{at},{it['default']}\n" for at, it in enumerate(bank) if it["default"] is not None)
    (folder / "outcomes.csv").write_text("application_id,default\n" + outcomes)
    trial.ask("decisions", "--check")
    print(f"\n{customers:,} customers")

    trial.time("1. score --all", customers, "score", "--all", "--out", folder / "book.parquet", *cluster)

    refit = trial.hold("refresh", "--refit")
    challenger = ["--outcomes", folder / "outcomes.csv", "--challenger", "candidate", "--json"]
    trial.time("2. monitor --challenger", len(bank), "monitor", *challenger, *cluster)
    trial.time("2. approve", 1, "approve", *cluster)
    refit.wait()

    rows = pq.read_table(trial.data / "telecom.parquet")[: min(len(bank), 50_000)].to_pylist()
    (folder / "feed.ndjson").write_text("".join(json.dumps(row, default=str) + "\n" for row in rows))
    trial.time("3. update, as NDJSON", len(rows), "update", "--member", "telecom", folder / "feed.ndjson", *cluster)

    notices = ["notice", "write", "--day", day, "--out", folder / "notices", "--json", *cluster]
    unasked = [word for member in trial.data.glob("*.parquet") for word in ("--withhold-from", member.stem)]
    adverse = json.loads(trial.run(*notices, *unasked))["written"]
    for what in ("4. notice write --day", "4. the same, again"):
        written = json.loads(trial.time(what, adverse, *notices).read_text())
        assert written["complete"] == adverse > 0, written

    telecom = ["--config", trial.dir / "nodes/telecom-trainer-0.toml", "--json"]
    releases = len(json.loads(trial.run("audit", *telecom))["releases"])
    trial.time("5. audit", releases, "audit", *telecom)
    trial.time("5. status, at a member", 1, "status", *telecom)

    receipts = trial.time("6. decisions --receipt", RECEIPTS, "decisions", "--application-id", "disputed", "--receipt", *cluster)
    receipts = receipts.rename(folder / "receipts")
    trial.ask("heads", "--version", 1, "--out", folder / "heads")
    proof = ["--charter", trial.dir / "charter.toml", "--heads", folder / "heads", receipts]
    trial.time("6. review verify", RECEIPTS, "review", "verify", *proof)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--customers", type=int, nargs="+", default=[20_000, 2_000_000])
    parser.add_argument("--features", type=int, default=200)
    parser.add_argument("--program", type=Path, default=Path("target/release/tribunal"))
    options = parser.parse_args()
    for customers in options.customers:
        with tempfile.TemporaryDirectory() as folder:
            trial = Trial(options.program, Path(folder))
            trial.run("synth", "--out", trial.data, "--customers", customers, "--features", options.features)
            try:
                trial.start()
                measure(trial, customers)
            finally:
                trial.ask("down")


if __name__ == "__main__":
    main()
