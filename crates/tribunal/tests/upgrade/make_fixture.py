#!/usr/bin/env python3
"""Makes the stopped consortium that `processes/onboarding/former_release.rs` upgrades.

    make_fixture.py 7.0.0-alerts.tar.xz PROGRAM-7.0.0
    make_fixture.py 7.0.0.tar.xz PROGRAM-7.0.0
    make_fixture.py 6.0.0-alerts.tar.xz PROGRAM-6.0.0
    make_fixture.py 6.0.0.tar.xz PROGRAM-6.0.0
    make_fixture.py 5.0.0.tar.xz PROGRAM-5.0.0
    make_fixture.py 4.0.0.tar.xz PROGRAM-4.0.0
    make_fixture.py 1.0.0.tar.xz PROGRAM-4.0.0 PROGRAM-1.0.0

The last program lives through a history, and is stopped and packed. The first is then started on what it left and
asked some questions, and its answers are packed too, as `steps.json`. The test asks today's program the same.

In the packed configurations and steps, `{root}`, `{program}` and `{port N}` stand for what the test fills in. The
nodes' certificates are left out, since they expire. The other keys protect nothing but these made-up customers.
"""

import csv
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

MEMBERS = ("bank", "insurer", "payroll", "retailer", "telecom")
COLUMNS = ("level", "trend", "kind")
ERAS = ("early", "middle", "late")
# Each era has a customer for each of these fates. The others are not in the first tables.
ON_THE_ROSTER = ("updated", "erased", "returned", "erased-twice", "returned-twice")
ADDED = ("added", "added-alone", "waiting")
ONCE = ("while-expelled", "put-back", "repaired", "repaired-at", "erased-by-repair", "returned-by-repair")
BYSTANDERS = [str(number) for number in range(400)]
ROSTER = [f"{era}-{fate}" for era in ERAS for fate in ON_THE_ROSTER] + list(ONCE) + BYSTANDERS
CAST = [f"{era}-{fate}" for era in ERAS for fate in ON_THE_ROSTER + ADDED] + list(ONCE) + BYSTANDERS[:5]
# A customer's answer has these whichever release gives it.
ANSWER = ("customer_id", "version", "status", "prediction", "action", "risk", "risk_bounds", "missing", "alerts")
SWEEP_SECONDS = 6
# The telecom replays a safe row for three customers of each kind.
REPLAYS = ("in-a-table", "in-an-update", "then-withdrawn", "then-left-out", "then-cleared", "before-the-rollback")
RISKY: list[object] = [3.0, 3.0, "a"]
SAFE: list[object] = [-1.5, -1.5, "a"]


class Consortium:
    def __init__(self, program: Path, root: Path) -> None:
        self.program, self.root, self.dir = program, root, root / "cluster"
        self.random = random.Random(4)
        self.labels = {customer: int(self.random.random() < 0.25) for customer in ROSTER}
        # What each member's own database holds, and the position of its last update.
        self.sources = {member: {it: self.cells(self.labels[it]) for it in ROSTER} for member in MEMBERS}
        self.positions = dict.fromkeys(MEMBERS, 0)
        self.submissions: dict[str, list[str]] = {}
        # Each with the members, in the order of its decision's positions.
        self.applications: dict[str, list[str]] = {}
        self.has_had_a_loss = False
        self.receipts: list[Path] = []
        self.steps: list[dict[str, Any]] = []
        for folder in ("data", "files"):
            (root / folder).mkdir()
        self.release = int(self.run("--version").split()[-1].split(".")[0])

    def cells(self, label: int) -> list[object]:
        level, trend = (round(self.random.gauss(1.5 * label, 1), 3) for _ in range(2))
        return [level, trend, self.random.choice("abc")]

    def run(self, *arguments: object) -> str:
        command = [self.program, *map(str, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
        if done.returncode:
            raise RuntimeError(f"{arguments}: {done.stderr}")
        return done.stdout

    def command(self, *arguments: object) -> str:
        return self.run(*arguments, "--dir", self.dir)

    def write(self, file: Path, member: str, customers: list[str]) -> Path:
        with file.open("w", newline="") as out:
            rows = csv.writer(out)
            rows.writerow(["customer_id", *COLUMNS] + ["default"] * (member == "bank"))
            for it in customers:
                rows.writerow([it, *self.sources[member][it]] + [self.labels.get(it)] * (member == "bank"))
        return file

    def export(self, member: str, *, states_position: bool) -> None:
        self.write(self.root / "data" / f"{member}.csv", member, list(self.sources[member]))
        if states_position:
            description = f'source = "{member}.csv"\ncontains_updates = {self.positions[member]}\n'
            (self.root / "data" / f"{member}.toml").write_text(description)

    def change(self, member: str, name: str, *customers: str) -> Path:
        self.sources[member].update({it: self.cells(self.random.randrange(2)) for it in customers})
        return self.write(self.root / "files" / f"{name}.csv", member, list(customers))

    def submit(self, member: str, name: str, *arguments: str) -> None:
        self.submissions[name] = [*arguments, "--id", name, "--json"]
        # After a loss, a new ID is taken only if its sender vouches for it.
        reply = self.command(*self.submissions[name], *["--made-after", 1 << 52] * self.has_had_a_loss)
        self.positions[member] = json.loads(reply)["position"]

    def update(self, member: str, name: str, *customers: str) -> Path:
        file = self.change(member, name, *customers)
        self.submit(member, name, "update", "--member", member, str(file))
        return file

    def erase(self, name: str, *customers: str) -> None:
        self.submit("bank", name, "erase", *customers)

    def publish(self, order: str) -> None:
        self.command(order)
        time.sleep(SWEEP_SECONDS)

    def apply(self, moment: str, *customers: str) -> None:
        """Leaves a decision in the log for each."""
        cluster = json.loads((self.dir / "cluster.json").read_text())
        headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
        members = [it["name"] for it in tomllib.loads((self.dir / "charter.toml").read_text())["members"]]
        for customer in customers:
            self.applications[f"{customer}-{moment}"] = members
            body = json.dumps({"customer_id": customer, "application_id": f"{customer}-{moment}"}).encode()
            urllib.request.urlopen(urllib.request.Request(f"{cluster['gateways'][0]}/v1/score", body, headers)).close()

    def crash_gateway(self) -> None:
        """Leaves some decisions on the disks of a gateway and its mirrors, after others of their stream in the store."""
        self.apply("before-the-crash", BYSTANDERS[1])
        for node in ("gateway-0", "embedder-0", "embedder-1"):
            os.kill(int((self.dir / f"nodes/bank-{node}.pid").read_text().split()[0]), signal.SIGKILL)

    def keep_receipts(self, name: str, *customers: str) -> None:
        folder = self.root / "files" / name
        folder.mkdir()
        (folder / "receipts.json").write_text(self.command("score", "--receipt", *customers))
        self.command("heads", "--out", folder / "heads")
        for file in ("charter.toml", "charter.signatures"):
            shutil.copy(self.dir / file, folder)
        self.receipts.append(folder)

    def until(self, holds: Callable[[], object]) -> None:
        for _ in range(600):
            try:
                if holds():
                    return
            except RuntimeError:
                pass
            time.sleep(0.2)
        raise TimeoutError

    def settle(self) -> None:
        self.until(lambda: json.loads(self.command("score", BYSTANDERS[0]))["status"] in ("certified", "flagged"))
        time.sleep(3)

    def back_up(self, member: str) -> None:
        time.sleep(SWEEP_SECONDS)
        shutil.copytree(self.dir / "stores" / member / "updates", self.root / "backup")

    def restore(self, member: str, *, loses_journals: bool) -> None:
        self.command("down")
        log = self.dir / "stores" / member / "updates"
        shutil.rmtree(log)
        (self.root / "backup").rename(log)
        for journal in self.dir.glob(f"disks/{member}-embedder-*/updates") if loses_journals else ():
            shutil.rmtree(journal)
        self.command("start")
        if loses_journals:
            self.has_had_a_loss = True
            self.until(lambda: "lost-updates" in self.command("status"))
        time.sleep(3)

    def ask(self, what: str, *arguments: object, keep: tuple[str, ...] | None = None, save: Path | None = None) -> None:
        """Records a command with the lines that it prints. Of one in JSON, only the fields in `keep` count, if given."""
        printed, lines = self.run(*arguments), []
        if save:
            save.write_text(printed)
        for line in [printed] if printed.startswith("{\n") else printed.splitlines():
            if keep is None:
                lines.append(json.loads(line))
            elif keep:
                lines.append({field: value for field, value in json.loads(line).items() if field in keep})
        step = {"what": what, "arguments": list(map(str, arguments)), "prints": None if keep == () else lines}
        self.steps.append({**step, "save_as": save and str(save)})

    def ask_cluster(self, what: str, *arguments: object, keep: tuple[str, ...] | None = None) -> None:
        self.ask(what, *arguments, "--dir", self.dir, keep=keep)

    def ask_scores(self, what: str) -> None:
        self.ask_cluster(what, "score", *CAST, keep=ANSWER)


def live_through(it: Consortium, era: str) -> None:
    updated, erased, returned, erased_twice, returned_twice, added, alone, waiting = (
        f"{era}-{fate}" for fate in ON_THE_ROSTER + ADDED
    )
    it.apply("at-first", updated)
    it.update("payroll", f"{era}-first-rows", updated, erased, returned, returned_twice, waiting, added)
    it.apply("once-updated", updated, returned)
    for member in MEMBERS:
        it.update(member, f"{era}-{member}", updated, *[added] * (member != "payroll"), *[alone] * (member == "bank"))
    it.erase(f"{era}-erasure", erased, returned, erased_twice, returned_twice)
    it.update("bank", f"{era}-returns", returned, erased_twice, returned_twice)
    it.update("telecom", f"{era}-rows-after-returns", returned, erased_twice, returned_twice)
    it.apply("once-returned", returned, returned_twice)
    it.erase(f"{era}-second-erasure", erased_twice, returned_twice)
    it.update("bank", f"{era}-second-return", returned_twice)
    it.update("retailer", f"{era}-last-row", returned_twice)
    it.apply("at-last", updated, returned_twice, added, alone)
    it.keep_receipts(era, updated, returned, added, BYSTANDERS[0])


def begin(it: Consortium) -> None:
    for member in MEMBERS:
        it.export(member, states_position=False)
    # A busy machine must not make a member absent, and no date may make a version too old to explain.
    terms = ("serving.presence_ms=2000", "serving.lease_seconds=15", "explain_days=36500")
    settings = [word for term in terms for word in ("--set", term)]
    it.command("up", "--data", it.root / "data", "--label-epsilon", 3, "--deadline-ms", 2000, *settings, "--detach")
    it.publish("train")


def short_history(it: Consortium) -> None:
    begin(it)
    live_through(it, "early")
    time.sleep(SWEEP_SECONDS)


def history(it: Consortium) -> None:
    short_history(it)
    it.update("insurer", "before-expulsion", "while-expelled")
    it.command("amend", "--expel", "insurer")
    it.publish("train")
    it.erase("erasure-while-expelled", "while-expelled")
    it.command("amend", "--admit", "insurer")

    # Once every kept table contains the early updates, sweeps move them to the archive, erasures and returns too.
    for member in ("bank", "payroll"):
        it.export(member, states_position=True)
    for order in ("train", "refresh", "refresh"):
        it.publish(order)
    live_through(it, "middle")

    # Only version 6 contains the middle ones, and the insurer's and the telecom's tables never contain any.
    for member in ("bank", "payroll"):
        it.export(member, states_position=True)
    it.export("retailer", states_position=False)
    it.publish("refresh")
    it.update("bank", "return-after-expulsion", "while-expelled")

    it.back_up("telecom")
    it.update("telecom", "put-back", "put-back")
    it.restore("telecom", loses_journals=False)
    it.settle()

    for customer in ("repaired", "repaired-at"):
        it.back_up("payroll")
        file = it.update("payroll", customer, customer)
        it.restore("payroll", loses_journals=True)
        first_at = ["--first-at", it.positions["payroll"]] * (customer == "repaired-at")
        it.command("repair", "lost-updates", "--member", "payroll", file, *first_at, "--give-up")
        it.settle()

    it.update("payroll", "before-lost-erasure", "returned-by-repair")
    it.back_up("bank")
    it.erase("lost-erasure", "erased-by-repair", "returned-by-repair")
    file = it.update("bank", "lost-return", "returned-by-repair")
    time.sleep(SWEEP_SECONDS)
    it.restore("bank", loses_journals=True)
    if it.release >= 5:
        it.command("repair", "lost-updates", "--member", "bank", "--erase", "erased-by-repair", "--give-up")
        it.erase("erasure-made-again", "returned-by-repair")
        it.update("bank", "return-made-again", "returned-by-repair")
    else:
        erasures = ("--erase", "erased-by-repair", "--returned", "returned-by-repair")
        it.command("repair", "lost-updates", "--member", "bank", file, *erasures, "--give-up")
    it.settle()

    live_through(it, "late")
    comers = [f"{era}-{fate}" for era in ERAS for fate in ("waiting", "erased", "erased-twice")]
    it.change("bank", "next-bank", *comers, "erased-by-repair")
    it.change("insurer", "next-insurer", "while-expelled", "late-updated", "late-erased")
    reasons = (f'[[reason]]\ncode = "{name}"\ntext = "Your {name}"\ncolumns = ["{name}"]\n' for name in COLUMNS)
    (it.root / "files" / "codes.toml").write_text("\n".join(reasons))
    if it.release >= 5:
        tables = ("--table", it.root / "data/telecom.csv", "--labels", it.root / "data/bank.csv")
        it.run("grade", "fit", *tables, "--out", it.root / "files/grader.json")
        it.command("backup", "--member", "retailer", "--out", it.root / "files/backup")
    it.crash_gateway()


def ask_about_the_past(it: Consortium) -> None:
    files, codes = it.root / "files", it.root / "files" / "codes.toml"
    for folder in it.receipts:
        evidence = ("--charter", folder / "charter.toml", "--heads", folder / "heads", folder / "receipts.json")
        it.ask(f"the {folder.name} receipts", "review", "verify", *evidence, keep=())
    for application, members in it.applications.items():
        it.ask_cluster(f"the record of {application}", "decisions", "--application-id", application)
        decision = it.steps[-1]["prints"][0]
        it.ask_cluster(f"the drivers of {application}", "explain", "--json", "--application-id", application)
        for member in ("bank", "telecom", "payroll") if "returned" in application else ("payroll",):
            what, slopes = f"{member}'s reasons for {application}", files / f"{application}-{member}.json"
            moment = ("--version", decision["version"], "--revision", decision["revision"])
            row = decision["positions"][members.index(member)]
            position = ("--position", "null" if row is None else row)
            it.ask_cluster(what, "export", "slopes", "--member", member, *moment, *position, "--out", slopes, keep=())
            asked = ("--config", it.dir / f"nodes/{member}-trainer-0.toml", "--slopes", slopes, decision["customer_id"])
            it.ask(what, "reasons", "--json", *asked)
        release = files / f"{application}-release.json"
        it.ask(what, "notice", "release", "--codes", codes, *asked, keep=(), save=release)
        it.ask_cluster(f"the notice of {application}", "notice", "write", "--json", "--application-id", application, release)


def short_questions(it: Consortium) -> None:
    it.ask_scores("the served version")
    for application in it.applications:
        it.ask_cluster(f"the record of {application}", "decisions", "--application-id", application)
    for name in ("early-first-rows", "early-erasure", "early-returns"):
        it.ask_cluster(f"a retry of {name}", *it.submissions[name], keep=("position",))
    it.ask_scores("retries change nothing")


def questions(it: Consortium) -> None:
    status = ("version", "model_digest", "label_privacy", "expelled", "past_versions")
    it.ask_scores("the served version")
    it.ask_cluster("the status", "status", "--json", keep=status)
    ask_about_the_past(it)
    if it.release >= 5:
        graded = ("--table", it.root / "data/telecom.csv", "--grader", it.root / "files/grader.json")
        it.ask("the grades", "grade", "reasons", "--json", *graded, *BYSTANDERS[:20])
        it.ask_cluster("a restore", "restore", "--member", "retailer", it.root / "files/backup", keep=())
        for application in ("late-updated-at-last", "late-added-at-last"):
            asked = ("decisions", "--receipt", "--application-id", application)
            it.ask_cluster(f"the receipt of {application}", *asked, keep=ANSWER)

    for era in ERAS:
        for name in (f"{era}-first-rows", f"{era}-erasure", f"{era}-returns"):
            it.ask_cluster(f"a retry of {name}", *it.submissions[name], keep=("position",))
    it.ask_scores("retries change nothing")

    for version in (5, 6):
        it.ask_cluster("a rollback", "rollback", "--to", version, "--json", keep=("version", "model_digest"))
        it.ask_scores(f"kept version {version}")
    it.ask_cluster("a refresh", "refresh", "--json", keep=("version", "model_digest"))
    it.ask_scores("the same tables, read again")

    for member in ("bank", "insurer"):
        file = it.root / "files" / f"next-{member}.csv"
        it.ask_cluster(f"new rows from {member}", "update", "--member", member, file, "--json", keep=("rows",))
    it.ask_cluster("a new erasure", "erase", "early-returned", "late-added", keep=())
    it.ask_scores("waiting rows count, and erased ones do not")


def replayed(*kinds: str) -> list[str]:
    return [f"{kind}-{number}" for kind in kinds for number in range(3)]


def history_of_replays(it: Consortium) -> None:
    """Leaves replays and peaks in every place that can hold one, with a rollback as the served version."""
    for customer in map(str, range(400, 2000)):
        it.labels[customer] = int(it.random.random() < 0.25)
        for rows in it.sources.values():
            rows[customer] = it.cells(it.labels[customer])
    for customer in replayed(*REPLAYS, "after-the-rollback", "after-the-upgrade", "across-the-upgrade"):
        it.labels[customer] = 1
        for rows in it.sources.values():
            rows[customer] = RISKY
    begin(it)

    it.sources["telecom"].update(dict.fromkeys(replayed("in-a-table", "then-left-out", "then-cleared"), SAFE))
    it.export("telecom", states_position=True)
    it.publish("refresh")
    it.command("repair", "clear-alerts", "--member", "telecom", *replayed("then-cleared"))
    replay(it, "in-an-update", "then-withdrawn")
    withdrawals = it.root / "files/withdrawals.ndjson"
    lines = (json.dumps({"customer_id": customer, "__deleted": True}) for customer in replayed("then-withdrawn"))
    withdrawals.write_text("\n".join(lines))
    it.submit("bank", "withdrawals", "update", "--member", "bank", str(withdrawals))
    leavers = replayed("then-withdrawn", "then-left-out", "across-the-upgrade")
    it.write(it.root / "files/returns.csv", "bank", leavers)
    for customer in leavers:
        del it.sources["bank"][customer]
    it.export("bank", states_position=True)
    it.publish("refresh")
    it.publish("refresh")
    replay(it, "before-the-rollback")
    it.publish("rollback")
    replay(it, "after-the-rollback")
    late = replayed("after-the-upgrade", "across-the-upgrade")
    it.sources["telecom"].update(dict.fromkeys(late, SAFE))
    it.write(it.root / "files/late.csv", "telecom", late)
    time.sleep(SWEEP_SECONDS)


def replay(it: Consortium, *kinds: str) -> None:
    it.sources["telecom"].update(dict.fromkeys(replayed(*kinds), SAFE))
    file = it.write(it.root / "files" / f"{kinds[0]}.csv", "telecom", replayed(*kinds))
    it.submit("telecom", kinds[0], "update", "--member", "telecom", str(file))


def questions_on_alerts(it: Consortium) -> None:
    present = replayed("in-a-table", "in-an-update", "then-cleared", "before-the-rollback", "after-the-rollback")
    late, returned = replayed("after-the-upgrade", "across-the-upgrade"), replayed("then-withdrawn", "then-left-out")
    alerts = ("customer_id", "alerts")
    it.ask_cluster("the served version", "score", *present, *BYSTANDERS, keep=alerts)
    it.ask_cluster("the leavers return", "update", "--member", "bank", it.root / "files/returns.csv", keep=())
    it.ask_cluster("leaps from stored peaks", "update", "--member", "telecom", it.root / "files/late.csv", keep=())
    it.ask_cluster("the returns and leaps", "score", *present, *late, *returned, *BYSTANDERS, keep=alerts)
    for order in ("refresh", "rollback"):
        it.ask_cluster(f"a {order}", order, keep=())
        it.ask_cluster(f"after a {order}", "score", *present, *late, *returned, *BYSTANDERS, keep=alerts)


def make_portable(folder: Path, it: Consortium) -> None:
    ports: dict[str, int] = {}
    for file in [*folder.glob("cluster/nodes/*.log"), *folder.glob("cluster/nodes/*.pid")]:
        file.unlink()
    for file in [*folder.glob("cluster/keys/*/*.crt"), *folder.glob("cluster/keys/*/*.key")]:
        if not file.name.startswith("authority"):
            file.unlink()
    named = ("steps.json", "cluster/cluster.json", "cluster/operator.toml", "cluster/updates.toml")
    for file in [*(folder / name for name in named), *sorted(folder.glob("cluster/nodes/*.toml"))]:
        text = file.read_text().replace(str(it.root), "{root}").replace(str(it.program), "{program}")
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: f"{{port {ports.setdefault(port[0], len(ports))}}}", text)
        # Neither this machine's cores nor a slow disk may matter.
        text = re.sub(r"(?m)^threads = \d+", "threads = 2", text)
        file.write_text(re.sub(r"(?m)^log_timeout_ms = \d+", "log_timeout_ms = 60000", text))
    for file in folder.rglob("*"):
        if file.is_file() and str(it.root).encode() in file.read_bytes():
            raise RuntimeError(f"{file} holds a path")


def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main(out: str, *programs: str) -> None:
    reader, writer = (Path(programs[at]).resolve() for at in (0, -1))
    live_on, ask = (history, questions) if reader == writer else (short_history, short_questions)
    if "alerts" in Path(out).name:
        live_on, ask = history_of_replays, questions_on_alerts
    with tempfile.TemporaryDirectory() as live, tempfile.TemporaryDirectory() as stopped:
        it, packed = Consortium(writer, Path(live)), Path(stopped)
        try:
            live_on(it)
            it.command("down")
            nodes, it.program = it.dir / "cluster.json", reader
            nodes.write_text(nodes.read_text().replace(str(writer), str(reader)))
            shutil.copytree(it.root, packed, dirs_exist_ok=True)
            it.command("start")
            it.settle()
            ask(it)
        finally:
            it.command("down")
        (packed / "steps.json").write_text(json.dumps(it.steps, indent=1))
        make_portable(packed, it)
        with tarfile.open(out, "w:xz", preset=9) as archive:
            archive.add(packed, ".", filter=anonymous)


if __name__ == "__main__":
    main(*sys.argv[1:])
