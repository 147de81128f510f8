"""A bundle's size, and the memory of those who read it, at several sizes of the roster.

    python3 bench/bundle.py target/release/tribunal 2000000 8000000

It needs Linux and no packages. For each size it trains a small model, restarts a gateway on an empty disk, and then
rolls out a version under load. Memory is the peak of what the system cannot take back, so mapped files are left out.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

RATE, SECONDS = 2000, 20
program = sys.argv[1]
# A command holds a few groups of rows for each thread, which on a large machine would hide how its memory grows.
os.environ.setdefault("RAYON_NUM_THREADS", "4")


def start(*arguments: object) -> subprocess.Popen[str]:
    return subprocess.Popen([program, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def own_mb(pid: int) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) / 1000


def run(*arguments: object, watched: int | None = None) -> int:
    """Returns the peak memory of the command, or of the process that is watched while it runs."""
    process, peak = start(*arguments), 0.0
    while process.poll() is None:
        peak = max(peak, own_mb(watched or process.pid))
        time.sleep(0.01)
    assert process.returncode == 0, arguments
    return round(peak)


def is_ready(url: str) -> bool:
    try:
        return urllib.request.urlopen(f"{url}/readyz").status == 200
    except OSError:
        return False


def measure(folder: Path, customers: int) -> dict[str, float]:
    at = ("--dir", folder / "cluster")
    run("train", *at, "--epochs", 1)
    cluster = json.loads((folder / "cluster/cluster.json").read_text())
    files = list((folder / "cluster").glob("stores/bank/sealed/1/bundle/*"))
    node = next(it for it in cluster["nodes"] if it["role"] == "gateway")
    os.kill(node["pid"], signal.SIGKILL)
    while is_ready(cluster["gateways"][0]):
        time.sleep(0.1)
    shutil.rmtree(Path(node["data_dir"]) / "cache")
    gateway = subprocess.Popen(node["command"], stderr=subprocess.DEVNULL)
    while not is_ready(cluster["gateways"][0]):
        time.sleep(0.1)
    # The gateway goes on copying the bundle to its disk.
    loaded, before = 0, -1
    while loaded != before:
        time.sleep(5)
        loaded, before = sum(it.stat().st_size for it in Path(node["data_dir"]).glob("cache/sealed/1/bundle/*")), loaded
    figures = {
        "customers": customers,
        "bytes_a_customer": round(loaded / customers, 2),
        "largest_object_mb": max(it.stat().st_size for it in files) / 1e6,
        "gateway_mb": round(own_mb(gateway.pid)),
    }

    refresh, loads, peak = start("refresh", *at), [], 0
    while refresh.poll() is None:
        report = folder / "history"
        peak = max(peak, run("load", *at, "--rate", RATE, "--seconds", SECONDS, "--history", report, watched=gateway.pid))
        loads += [json.loads(line) for line in report.open()]
    assert refresh.returncode == 0
    on_time = sum(it.get("http_status") == 200 and it["received"] - it["due"] <= 0.15 for it in loads)
    run("load", *at, "--rate", RATE, "--seconds", 1, "--history", report)
    return figures | {
        "roll_out_mb": peak,
        "on_time": round(on_time / len(loads), 5),
        "check_mb": run("check", *at, report),
        "score_all_mb": run("score", *at, "--all", "--out", folder / "book.parquet"),
        "contributions_mb": run("contributions", *at, "--member", "telecom", "--out", folder / "book.parquet"),
    }


for customers in map(int, sys.argv[2:]):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        run("synth", "--out", folder / "data", "--customers", customers, "--features", 10)
        run("up", "--dir", folder / "cluster", "--data", folder / "data", "--replicas", 1, "--detach")
        try:
            print(json.dumps(measure(folder, customers)), flush=True)
        finally:
            run("down", "--dir", folder / "cluster")
