#!/usr/bin/env python3
"""What the Python client gets from a slow service, and from one that is offered three times what it can take.

    PYTHONPATH=clients/python/src bench/python_client.py target/release/tribunal

A Python process cannot fill a gateway, so the trial's disks sync slowly, and the client has few connections. Each call
has a thread of its own, and is on time if it is answered within 150 ms of when it was due. Needs Linux and cc.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tribunal_client import Client, Unavailable

SLOW_SYNC = "#include <unistd.h>\nint fdatasync(int file) { usleep(%d); return fsync(file); }"


def is_answered(client: Client, customer: str) -> bool:
    try:
        return client.score(customer).risk is not None
    except Unavailable:
        return False


def in_a_loop(ask: Callable[[], bool], threads: int, seconds: float) -> tuple[float, int]:
    """Answers a second, and how many calls failed, when each thread calls again as soon as it can."""

    def work(_: int) -> list[bool]:
        return [ask() for _ in iter(lambda: time.monotonic() < began + seconds, False)]

    began = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        calls = [call for calls in pool.map(work, range(threads)) for call in calls]
    return sum(calls) / (time.monotonic() - began), calls.count(False)


def on_time(ask: Callable[[], bool], rate: float, seconds: float) -> float:
    """Answers a second that were on time, when calls fall due at a steady rate."""

    def call(due: float) -> bool:
        return ask() and time.monotonic() < due + 0.15

    began, calls = time.monotonic(), []
    with ThreadPoolExecutor(4000) as pool:
        for number in range(int(rate * seconds)):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            calls.append(pool.submit(call, began + number / rate))
            if time.monotonic() > began + seconds + 1:
                break
    return sum(it.result() for it in calls) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tribunal")
    parser.add_argument("--sync-ms", type=int, default=20)
    parser.add_argument("--connections", type=int, default=8, help="to each of two gateways")
    parser.add_argument("--seconds", type=float, default=10)
    args = parser.parse_args()

    def run(*words: object, **environment: str) -> str:
        command, environment = [args.tribunal, *map(str, words)], os.environ | environment
        return subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout

    with tempfile.TemporaryDirectory() as folder:
        data, cluster, library = (Path(folder) / name for name in ("data", "cluster", "slow.so"))
        source = SLOW_SYNC % (args.sync_ms * 1000)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=source, text=True, check=True)
        run("synth", "--out", data, "--customers", 20_000, "--features", 40)
        try:
            run("up", "--dir", cluster, "--data", data, "--label-epsilon", "off", "--detach", LD_PRELOAD=str(library))
            run("train", "--dir", cluster, "--epochs", 1)
            customer = run("export", "customers", "--dir", cluster, "--count", 1).strip()
            with Client.from_cluster(cluster / "cluster.json", connections=args.connections) as client:
                ask = partial(is_answered, client, customer)
                best, _ = in_a_loop(ask, 2 * args.connections, 3)
                figures = {
                    "best_rate": best,
                    "failed_with_ten_threads_a_connection": in_a_loop(ask, 20 * args.connections, 4)[1],
                    "share_on_time_at_half_of_it": on_time(ask, best / 2, args.seconds) / (best / 2),
                    "share_of_it_kept_at_three_times": on_time(ask, 3 * best, args.seconds) / best,
                }
            print(json.dumps({name: round(figure, 3) for name, figure in figures.items()}))
        finally:
            run("down", "--dir", cluster)


if __name__ == "__main__":
    main()
