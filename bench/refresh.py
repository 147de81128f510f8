"""The processor time that a refresh takes for each customer, by role and by stage. Builds take turns, and their digests must agree.

    python3 bench/refresh.py target/release/tribunal [OLDER_BUILD] [--customers N] [--rounds R] [--nights K] [-- ARGUMENT OF `synth`...]

It needs Linux and no packages. Each round starts a consortium, trains for one epoch, and refreshes K times, with a rest before each
so that the nodes have given their memory back, as they have by any real night. `--data` takes tables of your own, or keeps the synthetic ones.
"""

import argparse
import collections
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

REST_SECONDS = 3

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("programs", nargs="+")
parser.add_argument("--customers", type=int, default=16_000_000)
parser.add_argument("--features", type=int, default=25)
parser.add_argument("--rounds", type=int, default=1)
parser.add_argument("--nights", type=int, default=2)
parser.add_argument("--data", type=Path)
parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="as for `tribunal up`")
own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
options, synth = parser.parse_args(sys.argv[1:own]), sys.argv[own + 1 :]


def run(program: str, *arguments: object) -> str:
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def used(nodes: list[dict[str, Any]]) -> collections.Counter[str]:
    """Ticks of processor time so far, by role."""
    ticks: collections.Counter[str] = collections.Counter()
    for node in nodes:
        ticks[node["role"]] += sum(map(int, Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks


def refresh(program: str, cluster: Path) -> str:
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    time.sleep(REST_SECONDS)
    samples = [(time.monotonic(), used(nodes))]
    with subprocess.Popen([program, "refresh", "--dir", cluster, "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as night:
        while night.poll() is None:
            time.sleep(0.02)
            samples.append((time.monotonic(), used(nodes)))
        output, errors = night.communicate()
    assert night.returncode == 0, errors
    result, micros = json.loads(output), 1e6 / os.sysconf("SC_CLK_TCK") / options.customers
    stages, before, end = [], samples[0][1], samples[0][0]
    for at, (stage, seconds) in enumerate(result["stage_seconds"].items(), 1):
        end += seconds
        after = next((ticks for when, ticks in samples if when >= end and at < len(result["stage_seconds"])), samples[-1][1])
        roles = ", ".join(f"{role} {ticks * micros:.2f}" for role, ticks in (after - before).most_common() if ticks * micros >= 0.01)
        stages.append(f"{stage} {seconds:.1f} s ({roles})")
        before = after
    total = (samples[-1][1] - samples[0][1]).total() * micros
    print(f"{program}: {total:.2f} µs a customer, {result['seconds']:.1f} s; {'; '.join(stages)}", flush=True)
    return str(result["model_digest"])


def measure(program: str, data: Path) -> tuple[str, ...]:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Path(folder, "cluster")
        run(program, "up", "--dir", cluster, "--data", data, "--seed=1", "--replicas=1", "--detach", *(f"--set={it}" for it in options.set))
        try:
            run(program, "train", "--dir", cluster, "--epochs", 1)
            return tuple(refresh(program, cluster) for _ in range(options.nights))
        finally:
            run(program, "down", "--dir", cluster)


with tempfile.TemporaryDirectory() as work:
    tables = options.data or Path(work, "data")
    if not tables.exists():
        run(options.programs[0], "synth", "--out", tables, "--customers", options.customers, "--features", options.features, *synth)
    digests = {measure(program, tables) for _ in range(options.rounds) for program in options.programs}
assert len(digests) == 1, f"digests differ: {digests}"
