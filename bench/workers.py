"""How much sooner a training and a refit end as one wide member adds workers. The digests must agree.

    python3 bench/workers.py target/release/tribunal [--customers N] [--columns C] [--threads T] [--workers 0 1 8]

Each of that member's workers has T cores to itself, and so has its trainer, as if each were a machine. The other members
are narrow and have no workers. They share the remaining cores with the hub. It needs Linux and no packages.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

MEMBERS, NARROW_COLUMNS = 3, 5

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program")
parser.add_argument("--customers", type=int, default=4_000_000)
parser.add_argument("--columns", type=int, default=400)
parser.add_argument("--threads", type=int, default=2)
parser.add_argument("--workers", type=int, nargs="+", default=[0, 1, 8])
parser.add_argument("--data", type=Path, help="a folder in which to keep the tables for the next time")
parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="as for `tribunal up`")
options = parser.parse_args()
cores = sorted(os.sched_getaffinity(0))
shared = cores[(max(options.workers) + 1) * options.threads :]
assert shared, "there are too few cores for so many workers"


def on(some: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, some)), *map(str, command)]


def run(some: list[int], *arguments: object) -> str:
    done = subprocess.run(on(some, options.program, *arguments), capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def make_tables(data: Path) -> str:
    """Returns the wide member's name."""
    if not data.exists():
        wide = data.with_name(data.name + "-wide")
        for out, columns in (data, NARROW_COLUMNS), (wide, options.columns):
            size = ["--customers", options.customers, "--members", MEMBERS, "--features", MEMBERS * columns]
            run(cores, "synth", "--out", out, *size)
        table = max(wide.glob("*.parquet"))
        table.replace(data / table.name)
        shutil.rmtree(wide)
    return max(data.glob("*.parquet")).stem


def metric(node: dict[str, Any], name: str) -> float:
    try:
        page = urllib.request.urlopen(node["metrics"]).read().decode()
    except OSError:
        return -1
    return sum(float(value) for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", page, re.MULTILINE))


def move(node: dict[str, Any], own: list[int]) -> subprocess.Popen[bytes]:
    """Starts a node that has been stopped, on cores of its own."""
    config = Path(node["config"])
    config.write_text(re.sub(r"threads = \d+", f"threads = {len(own)}", config.read_text()))
    return subprocess.Popen(on(own, *node["command"]), stderr=config.with_suffix(".log").open("a"))


def measure(folder: Path, data: Path, wide: str, workers: int) -> dict[str, Any]:
    terms = ["--seed=1", "--replicas=1", f"--workers={workers}", *(f"--set={term}" for term in options.set)]
    run(shared, "up", "--dir", folder, "--data", data, "--detach", *terms)
    try:
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        own = [node for node in nodes if node["member"] == wide and node["role"] in ("trainer", "worker")]
        stopped = [node for node in nodes if node["role"] == "worker" or node in own]
        for node in stopped:
            os.kill(node["pid"], signal.SIGTERM)
        while any(metric(node, "tribunal_ready") >= 0 for node in stopped):
            time.sleep(0.1)
        time.sleep(1)
        for at, node in enumerate(own):
            move(node, cores[at * options.threads :][: options.threads])
        while (metric(own[0], "tribunal_ready"), metric(own[0], "tribunal_workers")) != (1, workers):
            time.sleep(0.1)
        results = {}
        for job in ["train"], ["refresh", "--refit"]:
            before = [metric(node, "process_cpu_seconds_total") for node in own]
            result = results[job[-1].strip("-")] = json.loads(run(shared, *job, "--dir", folder, "--json"))
            used = [metric(node, "process_cpu_seconds_total") - was for node, was in zip(own, before, strict=True)]
            stages = ", ".join(f"{stage} {seconds:.1f}" for stage, seconds in result["stage_seconds"].items())
            print(f"{workers} workers, {job[-1].strip('-')}: {result['seconds']:.1f} s ({stages});", end=" ")
            print(f"processor: trainer {used[0]:.1f} s, workers {sum(used[1:]):.1f} s", flush=True)
        return results
    finally:
        run(shared, "down", "--dir", folder)
        shutil.rmtree(folder)


with tempfile.TemporaryDirectory() as work:
    tables = options.data or Path(work, "data")
    member = make_tables(tables)
    measured = {count: measure(Path(work, "cluster"), tables, member, count) for count in options.workers}
assert len({json.dumps([it["model_digest"] for it in runs.values()]) for runs in measured.values()}) == 1, "digests differ"
fewest, most = min(filter(None, options.workers), default=0), max(options.workers)
for name in "train", "refit":
    print(f"{name}, from {fewest} to {most}: {measured[fewest][name]['seconds'] / measured[most][name]['seconds']:.2f} times")
