"""A first night, a refit and a rollback on stores that move few bytes a second. Builds take turns, and their digests must agree.

    python3 bench/slow_night.py target/release/tribunal [OLDER_BUILD] [--customers N] [--rounds R] [--rates PUT GET]

It needs Linux and no packages. Every role has a standby, and the stores are on `slow_s3.py`. Each line has the seconds of a run's
stages, the megabytes that went into and out of the bank's store and the busiest other one, and all nodes' processor seconds.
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

REST_SECONDS = 1

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("programs", nargs="+")
parser.add_argument("--customers", type=int, default=4_000_000)
parser.add_argument("--features", type=int, default=40)
parser.add_argument("--rounds", type=int, default=1)
parser.add_argument("--rates", nargs=2, default=["8", "22"], metavar=("PUT", "GET"), help="MB a second; the bank has twice that")
parser.add_argument("--delay", nargs=2, default=["10", "60"], metavar=("LEAST", "MOST"), help="of each call, in ms")
options = parser.parse_args()


def run(program: str, *arguments: object) -> str:
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def spent(folder: Path) -> collections.Counter[str]:
    """The stores' bytes so far, and the nodes' ticks of processor time."""
    time.sleep(REST_SECONDS)
    nodes = json.loads((folder / "cluster/cluster.json").read_text())["nodes"]
    ticks = sum(int(it) for node in nodes for it in Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13])
    return collections.Counter(json.loads((folder / "moved").read_text()) | {"ticks": ticks})


def timed(program: str, folder: Path, *command: object) -> str:
    before = spent(folder)
    result = json.loads(run(program, *command, "--dir", folder / "cluster", "--json"))
    used = spent(folder) - before
    stages = " ".join(f"{stage} {seconds:.1f}" for stage, seconds in result["stage_seconds"].items())
    others = [max((used[it] for it in used if it.endswith(way) and "bank" not in it), default=0) for way in ("put", "got")]
    moved = "bank {:.0f}/{:.0f} other {:.0f}/{:.0f}".format(*(it / 1e6 for it in [used["bank put"], used["bank got"], *others]))
    cpu = used["ticks"] / os.sysconf("SC_CLK_TCK")
    print(f"{Path(program).name} {command[0]} {result['seconds']:.1f} s ({stages}); MB {moved}; cpu {cpu:.0f}", flush=True)
    return str(result["model_digest"])


def measure(program: str, data: Path) -> tuple[str, ...]:
    with tempfile.TemporaryDirectory() as name, subprocess.Popen([sys.executable, Path(__file__).with_name("slow_s3.py"), name]) as store:
        folder, cluster = Path(name), Path(name, "cluster")
        try:
            while not (folder / "moved").exists():
                time.sleep(0.1)
            run(program, "up", "--dir", cluster, "--data", data, "--store", folder / "store.toml", "--seed=1", "--detach")
            (folder / "rates").write_text(" ".join(options.rates))
            (folder / "delay").write_text(" ".join(options.delay))
            return tuple(timed(program, folder, *it) for it in (["train", "--epochs", 1], ["refresh", "--refit"], ["rollback"]))
        finally:
            subprocess.run([program, "down", "--dir", cluster], capture_output=True, check=False)
            store.kill()


with tempfile.TemporaryDirectory() as work:
    tables = Path(work, "data")
    run(options.programs[0], "synth", "--out", tables, "--customers", options.customers, "--features", options.features, "--streamed")
    digests = {measure(program, tables) for _ in range(options.rounds) for program in options.programs}
print("digests", *(f"{digest:.12}" for of_a_build in digests for digest in of_a_build))
assert len(digests) == 1, "the digests differ"
