"""Hundreds of short nights with updates, erasures and rollbacks, to see whether anything grows without end.

    python3 bench/nights.py target/release/tribunal 400

It needs Linux and no packages. Every 50 nights it prints each role's memory, the sizes of the ledger, the nodes' disks and
each folder of the stores, and the median time of each command. The telecom never writes its file again, so its updates live
in its log alone. The script also plays the store's rule of retention from docs/decision-log.md, with a period of 60 nights,
and checks that the oldest decision left can still be explained.
"""

import collections
import contextlib
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MEMBERS = ["bank", "insurer", "payroll", "retailer", "telecom"]
CUSTOMERS, COLUMNS, CHANGED = 2000, 4, 100
RETAINED_NIGHTS = {"decisions": 60, "models": 62, "baselines": 62}
program, nights = sys.argv[1], int(sys.argv[2])
chance = random.Random(1)
risks = {customer: chance.gauss(0, 1) for customer in range(CUSTOMERS)}
labels = {customer: int(chance.random() < 1 / (1 + math.exp(2 - 1.5 * risk))) for customer, risk in risks.items()}
seconds = collections.defaultdict(list)


def row(customer):
    return [round(risks[customer] + chance.gauss(0, 1.5), 3) for _ in range(COLUMNS)]


def write(file, member, rows):
    label = lambda customer: [labels.get(customer, "")] if member == "bank" else []
    header = ["customer_id", *(f"{member}_{at}" for at in range(COLUMNS))] + ["default"] * (member == "bank")
    lines = [header, *([customer, *cells, *label(customer)] for customer, cells in rows.items())]
    file.write_text("".join(",".join(map(str, line)) + "\n" for line in lines))


def run(command, *arguments):
    began = time.monotonic()
    done = subprocess.run([program, command, "--dir", folder / "cluster", *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    seconds[command].append(time.monotonic() - began)


def expire(evenings):
    for part, retained in RETAINED_NIGHTS.items():
        for file in (folder / "cluster/stores/bank" / part).rglob("*"):
            if len(evenings) > retained and file.is_file() and file.stat().st_mtime < evenings[-retained]:
                file.unlink()


def report(night):
    memory = collections.Counter()
    for node in json.loads((folder / "cluster/cluster.json").read_text())["nodes"]:
        memory[node["role"]] += int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) * 4096 >> 20
    stores, sizes = folder / "cluster/stores", collections.Counter()
    for file in [*stores.glob("*/**/*"), *(folder / "cluster/disks").rglob("*")]:
        with contextlib.suppress(FileNotFoundError):
            place, _, *parts = file.relative_to(folder / "cluster").parts
            if file.is_file():
                part = "disks" if place == "disks" else "views" if "views" in parts else parts[0]
                sizes[part] += file.stat().st_size
    sizes["ledger's file"] = (stores / "ledger.redb").stat().st_size
    copies = [file for file in (stores / "bank/ledger").iterdir() if file.name[0].isdigit()]
    sizes["ledger's record"] = max(copies, key=lambda file: int(file.name.split("-")[0])).stat().st_size
    kilobytes = {part: size // 1000 for part, size in sorted(sizes.items()) if size > 10_000}
    medians = {command: round(statistics.median(times), 2) for command, times in sorted(seconds.items())}
    print(json.dumps({"night": night, "MiB": memory, "kB": kilobytes, "seconds": medians}), flush=True)
    seconds.clear()


with tempfile.TemporaryDirectory() as folder:
    folder = Path(folder)
    (folder / "data").mkdir()
    tables = {member: {customer: row(customer) for customer in risks} for member in MEMBERS}
    for member, rows in tables.items():
        write(folder / f"data/{member}.csv", member, rows)
    run("up", "--data", folder / "data", "--replicas", 1, "--label-epsilon", "off", "--set", "explain_days=0", "--detach")
    try:
        evenings, applicants = [], []
        for night in range(nights):
            evenings.append(time.time())
            run("train") if night % 30 == 0 else run("refresh", "--refit")
            applicants.append(sorted(tables["bank"])[night])
            run("score", applicants[-1])
            member = MEMBERS[night % len(MEMBERS)]
            changed = {customer: row(customer) for customer in chance.sample(sorted(tables["bank"]), CHANGED)}
            if member == "bank":
                risks[CUSTOMERS + night] = chance.gauss(0, 1)
                changed[CUSTOMERS + night] = row(CUSTOMERS + night)
            write(folder / "changed.csv", member, changed)
            run("update", "--member", member, folder / "changed.csv")
            tables[member] |= changed
            if member == "bank":
                erased = chance.choice(sorted(tables["bank"]))
                run("erase", erased)
                del tables["bank"][erased]
            if member != "telecom":
                write(folder / f"data/{member}.csv", member, tables[member])
            if night % 7 == 6:
                run("rollback")
            expire(evenings)
            if night % 50 == 49:
                run("explain", "--logged", applicants[-RETAINED_NIGHTS["decisions"] :][0])
                report(night + 1)
    finally:
        run("down")
