"""Records what one machine does, as a line of JSON a second. Run it as root beside the nodes, and give the lines to `where.py`.

    sample.py counters [URL OF METRICS...]    the kernel's counters, each program's use, and the metrics that have changed
    sample.py profile                         which functions had the processors, for each 5 s
    sample.py syncs                           how long each program's calls to fsync and fdatasync took

The last two need `perf`, and no hardware counters. Counters are totals since the machine or the process began.
"""

import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import urlopen

LOOKS_A_SECOND, PROFILE_HZ, PROFILE_S, FUNCTIONS_KEPT = 5, 49, 5, 60
TICKS, KERNEL_THREAD = os.sysconf("SC_CLK_TCK"), 0x200000


def emit(**line: object) -> None:
    print(json.dumps(line, separators=(",", ":")), flush=True)


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def stat(task: str) -> tuple[str, list[str]]:
    """A process's or a thread's name, and the fields of its `stat` from the state onwards."""
    with open(f"{task}/stat", "rb", buffering=0) as file:
        name, _, rest = file.read(1024).decode(errors="replace").partition("(")[2].rpartition(") ")
    return name, rest.split()


def programs() -> tuple[dict[str, Counter[str]], list[str]]:
    """What each program has used, in ticks and MB, and the folders in /proc of Tribunal's processes."""
    used, ours = defaultdict[str, Counter[str]](Counter), []
    for process in (f"/proc/{it}" for it in os.listdir("/proc") if it.isdigit()):
        with suppress(OSError, IndexError):
            name, fields = stat(process)
            name = "kernel" if int(fields[6]) & KERNEL_THREAD else name
            used[name].update(user=int(fields[11]), system=int(fields[12]))
            if name == "tribunal":
                ours.append(process)
                sizes = re.findall(r"Rss(Anon|File):\s+(\d+) kB", Path(process, "status").read_text())
                used[name].update({kind.lower(): int(kib) * 1024 // 10**6 for kind, kib in sizes}, major_faults=int(fields[9]))
    return {name: it for name, it in used.items() if it["user"] + it["system"] >= TICKS // 10}, ours


def look(processes: list[str]) -> str:
    """Says whether any thread can run just now, or else whether any waits for a disk."""
    states = set()
    for process in processes:
        with suppress(OSError, IndexError):
            states |= {stat(f"{process}/task/{it}")[1][0] for it in os.listdir(f"{process}/task")}
    return "running" if "R" in states else "disk" if "D" in states else "asleep"


def scrape(url: str) -> dict[str, float]:
    with suppress(OSError, HTTPException), urlopen(url, timeout=0.5) as page:
        pairs = (line.rpartition(" ") for line in page.read().decode().splitlines() if line.startswith("tribunal_"))
        return {name.removeprefix("tribunal_"): float(value) for name, _, value in pairs}
    return {}


def counters(*urls: str) -> None:
    known, ours = dict[str, float](), list[str]()
    disks = {it[0]: it[1] for it in reversed(rows("/proc/mounts")) if it[0].startswith("/dev/")}
    while True:
        looks = Counter[str]()
        for _ in range(LOOKS_A_SECOND):
            time.sleep(-time.time() % (1 / LOOKS_A_SECOND))
            looks[look(ours)] += 1
        now, (used, ours) = time.time(), programs()
        line = {
            "processors": [int(it) for it in rows("/proc/stat")[0][1:9]],
            "pressure_us": {it: int(rows(f"/proc/pressure/{it}")[0][-1].removeprefix("total=")) for it in ("cpu", "io", "memory")},
            "disks": {it[2]: [int(it[at]) for at in (5, 9, 12)] for it in rows("/proc/diskstats") if int(it[7])},
            "free_mb": {folder: shutil.disk_usage(folder).free // 10**6 for folder in disks.values()},
            "links": {it[0]: [int(it[1]), int(it[9])] for it in rows("/proc/net/dev")[2:] if int(it[1])},
        }
        metrics = {name: value for url in urls for name, value in scrape(url).items()}
        changed, known = {name: value for name, value in metrics.items() if known.get(name) != value}, known | metrics
        emit(unix=round(now, 3), cores=os.cpu_count(), **line, programs=used, looks=looks, metrics=changed)


def perf(*options: str, fields: str) -> Iterator[tuple[float, str, str]]:
    """Each event's Unix time, and what `perf script` prints before and after that."""
    record = ["perf", "record", "-q", "-a", "-m", "16", "-k", "CLOCK_MONOTONIC", *options, "-o", "-"]
    with subprocess.Popen(record, stdout=subprocess.PIPE) as recording:
        script = ["perf", "script", "-i", "-", "-F", fields]
        with subprocess.Popen(script, stdin=recording.stdout, stdout=subprocess.PIPE, text=True, errors="replace") as printing:
            for line in printing.stdout or ():
                if found := re.match(r"\s*(.*?)\s+(\d+\.\d{6}):\s*(.*)", line):
                    yield float(found[2]), found[1], found[3]


def tally(events: Iterator[tuple[float, str]], span_s: int, most: int | None = None) -> None:
    begun, counts, epoch = 0, Counter[str](), time.time() - time.monotonic()
    for moment, key in events:
        if moment + epoch >= begun + span_s:
            if counts:
                emit(unix=begun, all=counts.total(), counts=dict(counts.most_common(most)))
            begun, counts = int(moment + epoch) // span_s * span_s, Counter()
        counts[key] += 1


def profile() -> None:
    samples = perf("-F", str(PROFILE_HZ), "-e", "cpu-clock:I", fields="comm,time,ip,sym")
    tally(((moment, f"{thread}|{rest.partition(' ')[2][:110]}") for moment, thread, rest in samples), PROFILE_S, FUNCTIONS_KEPT)


def syncs() -> None:
    """Counts them by their thread's name and their length in µs, which is rounded to a quarter of a doubling."""

    def ended() -> Iterator[tuple[float, str]]:
        began, calls = {}, [f"syscalls:sys_{end}_{call}" for end in ("enter", "exit") for call in ("fsync", "fdatasync")]
        for moment, thread, event in perf("-e", ",".join(calls), fields="comm,tid,time,event"):
            if "enter" in event:
                began[thread] = moment
            elif thread in began:
                doublings = math.log2(max(1e6 * (moment - began.pop(thread)), 1))
                yield moment, f"{thread.rpartition(' ')[0].strip()}|{round(2 ** (round(4 * doublings) / 4))}"

    tally(ended(), 1)


if __name__ == "__main__":
    commands: dict[str, Any] = {it.__name__: it for it in (counters, profile, syncs)}
    if len(sys.argv) < 2 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
