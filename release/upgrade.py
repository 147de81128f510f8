"""Upgrades a running trial by the steps in docs/installing.md, checks that nothing has changed, and times the pause.

    pip install pandas pyarrow
    python release/upgrade.py OLD_PROGRAM target/release/tribunal --customers 3000000

The old program first gives the trial a past. A client scores throughout, and each of its answers must be in the log.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pandas as pd

MEMBERS = ["bank", "insurer", "payroll", "retailer", "telecom"]
SAMPLE = 3000
KEPT_VERSIONS = 3
FULL = ("certified", "flagged")
failures: list[str] = []

Object = dict[str, Any]
Answers = dict[tuple[int, str], Object]
Done = subprocess.CompletedProcess[str]


def expect(what: str, problems: Iterable[object]) -> None:
    problems = list(problems)
    print(f"{'FAILED' if problems else 'ok':6} {what}", *([len(problems), problems[:3]] if problems else []), flush=True)
    failures.extend([what] if problems else [])


def objects(text: str) -> list[Object]:
    return [json.loads(line) for line in text.splitlines()]


class Trial:
    def __init__(self, folder: Path, program: str) -> None:
        self.folder, self.dir, self.data = folder, folder / "trial", folder / "data"
        self.program = folder / "tribunal"
        self.install(program)

    def install(self, program: str) -> None:
        self.program.unlink(missing_ok=True)
        shutil.copy(program, self.program)

    def plain(self, *words: object, check: bool = True, feed: str = "") -> Done:
        done = subprocess.run([self.program, *map(str, words)], input=feed, capture_output=True, text=True, check=False)
        if check and done.returncode:
            sys.exit(f"`tribunal {' '.join(map(str, words))}` failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
        for line in done.stderr.splitlines():
            if line.startswith("warning") and "matched no customer" not in line:
                print(f"       {words[0]}: {line[:300]}", flush=True)
        return done

    def run(self, command: str, *words: object, check: bool = True, feed: str = "") -> Done:
        return self.plain(*command.split(), "--dir", self.dir, *words, check=check, feed=feed)

    def up(self, customers: int, sites: int, seed: int) -> None:
        self.plain("synth", "--out", self.data, "--customers", customers, "--features", 40, "--absent", 0)
        terms = ["--sites", sites, "--seed", seed, "--label-epsilon", 3, "--deadline-ms", 3000]
        self.run("up", "--data", self.data, "--detach", *terms)
        described = json.loads((self.dir / "cluster.json").read_text())
        self.gateways, self.token = described["gateways"], described["token"]

    def stop(self) -> None:
        """Stops the nodes and, unlike `down`, leaves etcd and Garage running."""
        files = set(self.dir.glob("nodes/*.pid"))
        last = {file for file in files if "coordinator" in file.name or "ledger" in file.name}
        for wave in (files - last, last):
            nodes = [os.pidfd_open(int(file.read_text())) for file in wave]
            for node in nodes:
                signal.pidfd_send_signal(node, signal.SIGTERM)
            for node in nodes:
                select.select([node], [], [])
                os.close(node)

    def start(self) -> None:
        """Starts every node, and repeats `restore-ledger` until the ledger is up to take it."""
        starting = subprocess.Popen([self.program, "start", "--dir", self.dir], stdout=subprocess.DEVNULL)
        while starting.poll() is None and self.run("repair restore-ledger", check=False).returncode:
            time.sleep(0.1)
        if starting.wait():
            sys.exit("`start` failed")

    def update(self, member: str, rows: pd.DataFrame, name: str) -> int:
        rows.to_parquet(self.folder / f"{name}.parquet", index=False)
        return self.send(member, name)

    def send(self, member: str, name: str) -> int:
        done = self.run("update", "--member", member, "--id", name, "--json", self.folder / f"{name}.parquet")
        return json.loads(done.stdout)["position"]

    def back_up(self) -> None:
        for member in MEMBERS:
            self.run("backup", "--member", member, "--out", self.folder / "backups" / member)

    def restore(self, member: str, *words: object) -> None:
        self.run("restore", "--member", member, self.folder / "backups" / member, *words)

    def post(self, gateway: str, path: str, body: Object) -> Object:
        with contextlib.closing(http.client.HTTPConnection(urlsplit(gateway).netloc, timeout=10)) as link:
            link.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {self.token}"})
            return json.loads(link.getresponse().read())

    def answers(self, customers: list[str]) -> Answers:
        """What each gateway says of each customer, without the fields that differ from one version to the next."""
        passing = ("version", "revision", "decision_id")
        return {
            (gateway, answer["customer_id"]): {key: value for key, value in answer.items() if key not in passing}
            for gateway, url in enumerate(self.gateways)
            for answer in self.post(url, "/v1/score/batch", {"customer_ids": customers})["answers"]
        }

    def logged(self) -> dict[tuple[str, int], Object]:
        self.run("decisions", "--check")
        return {(it["stream"], it["sequence"]): it for it in objects(self.run("decisions").stdout)}


class Client(threading.Thread):
    """Sends an application every 20 ms, and tries the other gateway if it gets no full answer."""

    def __init__(self, trial: Trial, customers: list[str]) -> None:
        super().__init__(daemon=True)
        self.trial, self.customers, self.done = trial, customers, threading.Event()
        self.heard: list[tuple[float, Object]] = []

    def run(self) -> None:
        for number, customer in enumerate(itertools.cycle(self.customers)):
            if self.done.wait(0.02):
                return
            for url in self.trial.gateways[:: 1 if number % 2 else -1]:
                with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                    answer = self.trial.post(url, "/v1/score", {"customer_id": customer, "application_id": f"A-{number}"})
                    if answer.get("status") in FULL:
                        self.heard.append((time.monotonic(), answer))
                        break

    def longest_pause(self, since: float) -> float:
        times = [at for at, _ in self.heard if at > since]
        return max(later - earlier for earlier, later in itertools.pairwise([since, *times, time.monotonic()]))


class Past:
    """Two trainings, updates, a withdrawal, replays, erasures, a return, a rollback, receipts and a backup."""

    def __init__(self, trial: Trial, ends_rolled_back: bool) -> None:
        tables = {member: pd.read_parquet(trial.data / f"{member}.parquet") for member in MEMBERS}
        ids = list(tables["bank"].customer_id[:SAMPLE])
        tables = {member: table[table.customer_id.isin(ids)] for member, table in tables.items()}
        newcomer = max(ids) + 1

        def rows(member: str, of: list[int], given_to: list[int]) -> pd.DataFrame:
            return tables[member].set_index("customer_id").loc[of].reset_index().assign(customer_id=given_to)

        trial.run("train")
        self.client = Client(trial, [str(it) for it in ids[-500:]])
        self.client.start()
        body = {"customer_ids": [str(it) for it in ids[100:1100]]}
        by_risk = sorted(trial.post(trial.gateways[0], "/v1/score/batch", body)["answers"], key=lambda it: it["risk"])
        by_risk = [int(it["customer_id"]) for it in by_risk]
        trial.update("telecom", rows("telecom", by_risk[:20], by_risk[-20:]), "replays")
        self.position = trial.update("payroll", rows("payroll", ids[1200:1220], ids[:20]), "pay-run")
        trial.update("bank", rows("bank", ids[1220:1226], [*ids[20:25], newcomer]), "newcomer")
        withdrawal = json.dumps({"customer_id": int(ids[30]), "__deleted": True})
        trial.run("update", "--member", "insurer", "-", feed=withdrawal)
        trial.run("erase", ids[40], ids[41], ids[0])
        trial.run("train")
        trial.update("bank", rows("bank", [ids[41]], [ids[41]]), "return")
        trial.run("rollback")
        if not ends_rolled_back:
            trial.run("refresh")
        self.version = json.loads(trial.run("status", "--json").stdout)["version"]
        trial.back_up()
        trial.update("payroll", rows("payroll", ids[1230:1240], ids[10:20]), "after-the-backup")
        trial.run("erase", ids[42])

        self.erased = [str(ids[it]) for it in (0, 40, 42)]
        self.customers = [str(it) for it in [*ids, newcomer]]
        self.answers = trial.answers(self.customers)
        self.replays = replays(self.answers)
        expect("the past has replays", [] if len(self.replays) >= 10 else [self.replays])
        applicants = [ids[1], ids[10], ids[20], ids[30], ids[41], ids[50], by_risk[-1], newcomer]
        self.applications = {f"R-{at}": it for at, it in enumerate(applicants)}
        for name, customer in self.applications.items():
            trial.post(trial.gateways[0], "/v1/score", {"customer_id": str(customer), "application_id": name})
        self.receipts = trial.run("score", "--receipt", *self.applications.values()).stdout
        self.logged = trial.logged()

    def check(self, trial: Trial, when: str, same_model: bool = True, may_alert: bool = True) -> None:
        answers = trial.answers(self.customers)
        if same_model:
            # A served rollback gets back the alerts of the run that it undid, and a training may raise its own.
            raised = {key for key, it in answers.items() if may_alert and has_more_alerts(self.answers[key], it)}
            expected = {key: {"risk": old["risk"]} if key in raised else old for key, old in self.answers.items()}
            differing = ((old, answers[key]) for key, old in expected.items() if differs(old, answers[key]))
            expect(f"{when}: {len(answers)} answers are as before, {len(raised)} with a new alert", differing)
        refused = {customer for (_, customer), it in answers.items() if it["status"] not in FULL}
        expect(f"{when}: only the erased lack a full answer", refused ^ set(self.erased))
        expect(f"{when}: {len(self.replays)} replays stand", self.replays - replays(answers))
        position = trial.send("payroll", "pay-run")
        expect(f"{when}: a retry keeps its position", {position} - {self.position})

        logged = trial.logged()
        changed = (key for key, old in self.logged.items() if differs(old, logged.get(key, {})))
        expect(f"{when}: {len(self.logged)} decisions are as before", changed)
        heads = trial.folder / "heads.safetensors"
        trial.run("heads", "--version", self.version, "--out", heads)
        receipts = self.receipts
        status = json.loads(trial.run("status", "--json").stdout)
        for name in self.applications:
            trial.run("explain", "--application-id", name)
            if status["version"] < self.version + KEPT_VERSIONS:
                receipts += trial.run("decisions", "--application-id", name, "--receipt").stdout
        verify = ["review", "verify", "--charter", trial.dir / "charter.toml", "--heads", heads]
        done = trial.plain(*verify, feed=receipts, check=False)
        expect(f"{when}: {len(objects(receipts))} receipts verify", [done.stderr] if done.returncode else [])


def differs(old: Object, new: Object) -> bool:
    return any(new.get(key) != value for key, value in old.items())


def has_more_alerts(old: Object, new: Object) -> bool:
    before, after = old.get("alerts", []), new.get("alerts", [])
    return len(after) > len(before) and all(alert in after for alert in before)


def replays(answers: Answers) -> set[tuple[tuple[int, str], str]]:
    return {
        (key, alert["member"]) for key, it in answers.items() for alert in it.get("alerts", []) if alert["kind"] == "replay"
    }


def upgrade(trial: Trial, program: str, client: Client) -> None:
    trial.back_up()
    steps = {
        "stopping": trial.stop,
        "the last backup": trial.back_up,
        "installing": lambda: trial.install(program),
        "starting": trial.start,
        "the first erasure": lambda: trial.run("erase", "made-up"),
    }
    began = time.monotonic()
    for name, step in steps.items():
        before = time.monotonic()
        step()
        print(f"       {name} took {time.monotonic() - before:.1f} s", flush=True)
    print(f"Scoring stopped for {client.longest_pause(began):.1f} s.", flush=True)


def check_client(trial: Trial, client: Client) -> None:
    client.done.set()
    client.join()
    logged = {(it.get("application_id"), it["version"], it.get("risk")) for it in trial.logged().values()}
    heard = [(it["application_id"], it["version"], it["risk"]) for _, it in client.heard]
    expect(f"the log has the client's {len(heard)} answers", (it for it in heard if it not in logged))
    expect("no version went back", (pair for pair in itertools.pairwise(heard) if pair[1][1] < pair[0][1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old", help="release 5.0.0 or later")
    parser.add_argument("new")
    parser.add_argument("--customers", type=int, default=20_000)
    parser.add_argument("--sites", type=int, default=1, help="2 puts the bank on etcd and Garage")
    parser.add_argument("--rolled-back", action="store_true", help="upgrade while a rollback is served")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()

    trial = Trial(Path(tempfile.mkdtemp(prefix="tribunal-upgrade-")), given.old)
    print(f"The trial is in {trial.folder}, which is kept if anything fails.", flush=True)
    try:
        trial.up(given.customers, given.sites, given.seed)
        past = Past(trial, given.rolled_back)
        upgrade(trial, given.new, past.client)
        past.check(trial, "after the upgrade", may_alert=given.rolled_back)
        for line in trial.run("doctor", check=False).stdout.splitlines():
            if line.startswith("FAILED"):
                print(f"       doctor: {line}", flush=True)
        trial.run("refresh")
        past.check(trial, "after a refresh", may_alert=given.rolled_back)
        trial.run("train")
        past.check(trial, "after a training", same_model=False)
        trial.run("rollback", "--to", past.version)
        past.check(trial, "after a rollback")
        for member in MEMBERS:
            trial.restore(member, "--snapshot", 1)
        past.check(trial, "after a restore")
        trial.run("refresh")
        past.check(trial, "after a last refresh")
        check_client(trial, past.client)
    finally:
        trial.run("down", check=False)
    if failures:
        sys.exit(f"{len(failures)} checks failed")
    shutil.rmtree(trial.folder)


if __name__ == "__main__":
    main()
