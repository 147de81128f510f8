"""U72. The journals put the bank's log back into a store that lacks the served version, and the embedders restart.

A repair must still take erasures. With the argument `control` there is no restart, and it does.
"""
import shutil
import sys
import time

import pandas as pd
from rig import Trial, case, synth


def check(folder):
    data = synth(folder / "data")
    first, second = pd.read_parquet(data / "bank.parquet").customer_id[:2]
    with Trial(folder / "cluster", data, "--set", "serving.lease_seconds=5") as trial:
        store, embedders = trial.store("bank"), trial.select(member="bank", role="embedder")
        trial.run("train")
        time.sleep(1)
        shutil.copytree(store, folder / "backup")
        trial.run("refresh")
        trial.run("erase", first)
        time.sleep(1)

        trial.kill(embedders)
        shutil.rmtree(store), shutil.copytree(folder / "backup", store)
        trial.start(embedders[:1])
        time.sleep(1)
        trial.start(embedders[1:])
        time.sleep(5)
        if "control" not in sys.argv:
            trial.kill(embedders), trial.start(embedders)
            time.sleep(4)

        options = ["--member", "bank", "--erase", first, "--erase", second, "--in-table", "--give-up"]
        repair = trial.run("repair lost-updates", *options, check=False, timeout=60)
        said = " ".join(repair.stderr.split())
        assert repair.returncode == 0 or "has lost no updates" in said, said
        return repair.returncode == 0, f"the repair exits with {repair.returncode}: {said}"


case(check)
