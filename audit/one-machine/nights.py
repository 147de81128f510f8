"""The schedule starts one run a night, whatever becomes of the coordinators, and makes up missed nights with one."""

import math
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import world
from cluster import Cluster

NIGHT_S = 15
NIGHTS = 5


def strike(cluster, node, rng):
    if rng.random() < 0.5:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        cluster.restart(node)
    else:
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(6)
        os.kill(node["pid"], signal.SIGCONT)


def sleep_into_night(share):
    """Until that share of the next night has passed. Returns the night's number."""
    night = math.floor(time.time() / NIGHT_S) + 1
    time.sleep((night + share) * NIGHT_S - time.time())
    return night


def runs(cluster):
    return cluster.json("status")["training"]["run"]


def main(folder):
    world.write(folder / "data", world.roster(1000))
    schedule = ["--set", f"schedule.every_seconds={NIGHT_S}", "--set", 'schedule.at_utc="00:00"']
    with Cluster(folder / "cluster", folder / "data", "--label-epsilon", "off", *schedule) as cluster:
        rng, counts = random.Random(1), []
        sleep_into_night(0.9)
        before = runs(cluster)
        for night in range(NIGHTS):
            began = sleep_into_night(0.01)
            strike(cluster, cluster.of("coordinator")[night % 2], rng)
            time.sleep((began + 0.9) * NIGHT_S - time.time())
            counts.append(runs(cluster) - before)
        print(f"runs after each night with a coordinator struck: {counts}")

        ledger = cluster.of("ledger")[0]
        os.kill(ledger["pid"], signal.SIGKILL)
        sleep_into_night(0)
        sleep_into_night(0)
        last = sleep_into_night(0.05)
        cluster.restart(ledger)
        time.sleep((last + 0.9) * NIGHT_S - time.time())
        made_up = runs(cluster) - before - counts[-1]
        print(f"runs for three nights without a ledger: {made_up}")
        return counts == list(range(1, NIGHTS + 1)) and made_up == 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(0 if main(Path(scratch)) else "the schedule broke a promise")
