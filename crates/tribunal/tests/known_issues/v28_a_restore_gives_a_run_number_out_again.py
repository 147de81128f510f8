"""Promised (P5): `committed_step` never falls within a run. When the ledger and the bank's store both go back to before a run,
the next `train` gets that run's number, so a client that polls `status` sees the same run at a lower step. The models are not affected.
"""
from rig import *


def check(folder):
    with Trial(folder / "cluster", synth(folder / "data"), "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        time.sleep(1), trial.kill(trial.nodes)
        shutil.copytree(trial.store("bank"), folder / "store"), shutil.copy(trial.store("ledger.redb"), folder / "ledger")
        trial.start(trial.nodes)
        wait_for(lambda: trial.run("status", check=False).returncode == 0, 30, "the ledger")
        trial.run("train", "--epochs", 40)
        before = trial.json("status")["training"]

        trial.kill(trial.nodes)
        shutil.rmtree(trial.store("bank")), (folder / "store").rename(trial.store("bank"))
        (folder / "ledger").replace(trial.store("ledger.redb"))
        for member in MEMBERS:
            shutil.rmtree(trial.store(member) / "chain", ignore_errors=True)
        trial.start(trial.nodes)
        wait_for(lambda: trial.run("train", "--epochs", 2, check=False).returncode == 0, 60, "a training")
        after = trial.json("status")["training"]
        has_fallen = after["run"] == before["run"] and after["committed_step"] < before["committed_step"]
        return not has_fallen, "run {run} was at step {committed_step}, ".format(**before) + "and then run {run} at {committed_step}".format(**after)


case(check)
