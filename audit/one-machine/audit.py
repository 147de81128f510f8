"""Holds a release build to its promises, from outside, under load and faults. See docs/promises.md."""

import argparse
import collections
import pickle
import random
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clients
import planted
import promises
import world
from cluster import Cluster, alive, wait_until
from faults import Faults

IDS = world.roster(10_000)
RECOVERY_S = 30


def reference(folder, seed):
    """A record that holds only what a cluster without faults trains and answers, for each pair of nights."""
    record = clients.Record(reference={}, steps=0)
    with Cluster(folder / "calm", folder / "data", "--seed", seed, "--replicas", 1, "--deadline-ms", 2000) as calm:
        for command, night in [("train", 0), ("refresh", 1), ("train", 1), ("refresh", 0)]:
            clients.order(calm, record, command, night)
            order = record.orders[-1]
            record.reference[order["contents"]] = {"digest": order["model_digest"], "answers": calm.explain(IDS)}
    return clients.Record(record.reference, record.orders[0]["steps"])


def storm(cluster, record, args):
    def rng(name):
        return random.Random(f"{args.seed} {name}")

    clients.order(cluster, record, "train", 0)
    faults, stop = Faults(cluster, record, rng("faults")), threading.Event()
    faults.copy_disks()
    history = cluster.folder.parent / "history.jsonl"
    load = cluster.spawn("load", "--rate", args.rate, "--seconds", args.seconds, "--history", history)
    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(clients.watch, cluster, record, stop),
                pool.submit(clients.operate, cluster, record, stop, rng("orders"), faults.rolling_back)]
        jobs += [pool.submit(clients.score, cluster, record, stop, rng(f"{gateway} {batch}"), IDS, gateway, batch)
                 for gateway in (0, 1) for batch in (False, True)]
        try:
            faults.run(until=time.time() + args.seconds)
        finally:
            stop.set()
        for job in jobs:
            job.result()
    load.wait()
    clients.read_history(record, history)


def recover(cluster, record):
    """With the faults over, one more run must finish, and each gateway must answer everyone in full."""
    clients.order(cluster, record, "train", 1 - record.orders[-1]["contents"][0])
    for gateway, address in enumerate(cluster.gateways):
        def whole():
            answers = cluster.explain(IDS, gateway)
            return len(answers) == len(IDS) and all(a == (promises.fault_free(record, a) or {}) | {"version": a["version"]}
                                                    for a in answers.values())

        if not wait_until(whole, RECOVERY_S):
            record.unrecovered.append(address)
    record.deaths += [f"{node['name']} is dead" for node in cluster.nodes if not alive(node["pid"])] + cluster.panics()


def report(record):
    def count(what, kinds):
        tally = collections.Counter(kinds)
        print(f"{what}: {tally.total()} {dict(sorted(tally.items()))}")

    print(f"requests answered: {len(record.replies)}, statuses: {len(record.statuses)}, cut-offs: {len(record.cut_offs)}")
    count("answers", (str(answer.get("status")) for reply in record.replies for answer in reply["answers"]))
    count("refusals", (str(answer.get("reason"))[:24] for _, answer in promises.answers(record, "refused")))
    count("orders", (order["command"] for order in record.orders))
    count("faults", (fault["kind"] for fault in record.faults))
    count("struck", (fault["role"] for fault in record.faults))
    sound = True
    for check, plants in planted.PLANTS.items():
        violations, caught = list(check(record)), planted.caught(record, check)
        print(f"{len(violations):7} violations, {caught} of {len(plants)} plants caught: {check.__name__.replace('_', ' ')}")
        for violation in violations[:2]:
            print("       ", str(violation)[:1200])
        sound &= not violations and caught == len(plants)
    return sound


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=180, help="of faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=2000, help="of `tribunal load`, beside the audit's own clients")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tribunal-audit-"))
    for name, night in [("night-0", 0), ("night-1", 1), ("data", 0)]:
        world.write(folder / name, IDS, night)
    record = reference(folder, args.seed)
    with Cluster(folder / "struck", folder / "data", "--seed", args.seed) as cluster:
        storm(cluster, record, args)
        recover(cluster, record)
    record.left = cluster.left
    if not report(record):
        (folder / "record.pickle").write_bytes(pickle.dumps(record))
        sys.exit(f"FAILED. The record and the nodes' logs are in {folder}")
    shutil.rmtree(folder)
    print("Every promise held.")


if __name__ == "__main__":
    main()
