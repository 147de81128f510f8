"""Each role's peak memory and disk in each stage of two nights, at two sizes, and what that gives for 250 million.

    python3 bench/memory.py target/release/tribunal 1000000 3000000 [ARGUMENT OF `up`]...

It needs Linux and no packages. The first night trains. The second refits under a roster that has gained customers, after
an erasure, and beside the served version. Tables are narrow, since a trainer maps those from its disk. Only anonymous memory
counts, and the allocator gives it back at once. The disk includes files with no name. Below some 16 million customers
the line mostly follows the shards' size, and so overstates. A stage of under a tenth of a second may be missed.
"""

import collections
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

FULL_SIZE = 250_000_000
Peaks = dict[tuple[str, str], int]
program, sizes, options = sys.argv[1], [int(it) for it in sys.argv[2:4]], sys.argv[4:]


def run(*arguments: object) -> str:
    environment = os.environ | {"MIMALLOC_PURGE_DELAY": "0", "MIMALLOC_ALLOW_THP": "0", "RAYON_NUM_THREADS": "4"}
    done = subprocess.run([program, *map(str, arguments)], check=False, capture_output=True, text=True, env=environment)
    assert done.returncode == 0, done.stderr
    return done.stdout


def anonymous_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("RssAnon"))


def disk_bytes(pid: int, folder: Path) -> int:
    sizes: dict[int, int] = {}
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if line.endswith("(deleted)"):
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            sizes[int(line.split()[4])] = end - start
    named = [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]
    for file in [*named, *Path(f"/proc/{pid}/fd").iterdir()]:
        with contextlib.suppress(OSError):
            found = file.stat()
            if found.st_nlink == 0 or file.is_relative_to(folder):
                sizes[found.st_ino] = found.st_size
    return sum(sizes.values())


def watch(cluster: Path, night: str, command: list[str], peaks: Peaks) -> None:
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    work, stage = threading.Thread(target=lambda: print(run(*command, "--dir", cluster, "--json"), file=sys.stderr)), "ingest"

    def follow() -> None:
        nonlocal stage
        while work.is_alive():
            stage = json.loads(run("status", "--dir", cluster, "--json"))["training"]["stage"] or stage
            for node in nodes:
                key = f"{node['role']} disk", f"{night}: {stage}"
                peaks[key] = max(peaks[key], disk_bytes(node["pid"], cluster / node["data_dir"]))
            time.sleep(0.2)

    def sample(stage: str) -> None:
        for node in nodes:
            key = node["role"], f"{night}: {stage}"
            peaks[key] = max(peaks[key], anonymous_bytes(node["pid"]))

    work.start()
    threading.Thread(target=follow).start()
    while work.is_alive():
        sample(stage)
        time.sleep(0.02)
    time.sleep(3)
    sample("after")


def measure(customers: int) -> Peaks:
    peaks: Peaks = collections.defaultdict(int)
    with tempfile.TemporaryDirectory() as folder:
        data, cluster = Path(folder, "data"), Path(folder, "cluster")
        run("synth", "--out", data, "--customers", customers - 1000, "--features", 10)
        run("up", "--dir", cluster, "--data", data, "--replicas", 1, "--seed", 1, "--detach", *options)
        try:
            watch(cluster, "train", ["train"], peaks)
            shutil.rmtree(data)
            run("erase", "--dir", cluster, 7)
            run("synth", "--out", data, "--customers", customers, "--features", 10)
            watch(cluster, "refit", ["refresh", "--refit"], peaks)
        finally:
            run("down", "--dir", cluster)
    return peaks


small, large = map(measure, sizes)
print(f"{'role':<16} {'stage':<18} {'MB':>6} {'MB':>6} {'B/customer':>11} {'GB at full size':>16}")
for role, stage in sorted((key for key in large if key in small and "ledger" not in key[0]), key=lambda key: key[0]):
    before, after = small[role, stage], large[role, stage]
    slope = (after - before) / (sizes[1] - sizes[0])
    full = after + max(slope, 0) * (FULL_SIZE - sizes[1])
    print(f"{role:<16} {stage:<18} {before / 1e6:>6.0f} {after / 1e6:>6.0f} {slope:>11.1f} {full / 1e9:>16.1f}")
