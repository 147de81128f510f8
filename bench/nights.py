"""Does anything grow with the number of nights? Needs only Python, on Linux.

    python3 bench/nights.py TRIBUNAL [NIGHTS]

Runs a small cluster through many short nights, each a train or a refresh and then a rollback, and
prints what the cluster holds after every 25. The decision log is left out, since it is meant to grow.
"""

import collections
import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

NIGHTS_PER_ROW = 25


def tribunal(*arguments):
    """Returns the seconds that the command took."""
    began = time.monotonic()
    subprocess.run([sys.argv[1], *map(str, arguments)], check=True, capture_output=True)
    return time.monotonic() - began


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file() and "decisions" not in path.parts]


def holdings(cluster):
    stores = cluster / "stores"
    objects = collections.Counter(path.relative_to(stores).parts[1] for path in files(stores) if path.parent != stores)
    megabytes, descriptors, metrics = collections.Counter(), 0, 0
    for node in json.loads((cluster / "cluster.json").read_text())["nodes"]:
        process = Path("/proc", str(node["pid"]))
        resident = next(line for line in (process / "status").read_text().splitlines() if line.startswith("RssAnon"))
        megabytes[node["role"]] += int(resident.split()[1]) / 1024
        descriptors += len(list((process / "fd").iterdir()))
        metrics += urllib.request.urlopen(node["metrics"]).read().count(b"\n")
    return {
        "objects": dict(sorted(objects.items())),
        "cached": len(files(cluster / "disks")),
        "record_bytes": max(path.stat().st_size for path in files(stores / "bank/ledger")),
        "ledger_bytes": (stores / "ledger.redb").stat().st_size,
        "megabytes": {role: round(total) for role, total in megabytes.items()},
        "descriptors": descriptors,
        "metric_lines": metrics,
    }


with tempfile.TemporaryDirectory() as folder:
    data, cluster = Path(folder, "data"), Path(folder, "cluster")
    tribunal("synth", "--out", data, "--customers", 3000, "--features", 20)
    tribunal("up", "--dir", cluster, "--data", data, "--replicas", 1, "--detach", "--set", "learning.epochs=1")
    try:
        tribunal("train", "--dir", cluster)
        rollbacks = []
        for night in range(1, int(sys.argv[2]) + 1 if len(sys.argv) > 2 else 201):
            tribunal("train" if night % 2 else "refresh", "--dir", cluster)
            rollbacks.append(tribunal("rollback", "--dir", cluster))
            if night % NIGHTS_PER_ROW == 0:
                time.sleep(2)  # The last run is retired in the background.
                seconds = round(statistics.median(rollbacks[-NIGHTS_PER_ROW:]), 2)
                print(json.dumps({"night": night, "rollback_seconds": seconds, **holdings(cluster)}), flush=True)
    finally:
        tribunal("down", "--dir", cluster)
