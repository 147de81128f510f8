"""ARCHITECTURE.md: everything has a bound. In the store of docs/etcd-and-s3.md, each object's name takes about 517 bytes of an etcd that
holds 2 GB, and once that is full nothing can be written. This counts the names that two lightly used gateways add, which nothing joins or
deletes, and asks whether they would fit for a year."""
import time

from rig import Trial, case, synth

SECONDS, NAMES_THAT_FIT = 20, 2 * 2**30 / 517


def check(folder):
    with Trial(folder / "cluster", synth(folder / "data"), "--seed", 1, "--label-epsilon", "off") as trial:
        trial.json("train")
        customer = trial.run("export customers", "--count", 1).stdout.split()[0]
        names = lambda: len(list((trial.store("bank") / "decisions").rglob("*.parquet")))
        before, began = names(), time.monotonic()
        while time.monotonic() < began + SECONDS:
            trial.score(customer, 0), trial.score(customer, 1)
            time.sleep(0.2)
        added, took = names() - before, time.monotonic() - began
        assert added, "no decision reached the store"
        days = NAMES_THAT_FIT / (added / took) / 86_400
        return days > 365, f"{added} files in {took:.0f} s would fill the store's etcd in {days:.0f} days"


case(check)
