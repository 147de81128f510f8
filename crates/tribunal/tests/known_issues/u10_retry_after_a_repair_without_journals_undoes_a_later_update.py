"""docs/updates.md: sending a submission's ID again changes nothing, for at least a day, and an erased customer stays erased (docs/promises.md).
The bank updates a customer under the ID `monday`, and then erases them. Its store is put back, and `repair lost-updates` replaces what was lost.
The IDs went with the store. So when the bank's feed sends `monday` again, as it may after any missed reply, it is applied a second time, and the
customer is scored once more. The control sends it again before the restore.
In this copy the bank's embedders lose their journals too, so no copy of the ID is left."""
import shutil
import subprocess
import time

import pandas as pd
from rig import Trial, case, synth


def wipe(trial):
    for node in trial.select(member="bank", role="embedder"):
        shutil.rmtree(f"{node['data_dir']}/updates")


def check(folder):
    data = synth(folder / "data")
    with Trial(folder / "cluster", data, "--seed", 1, "--label-epsilon", "off", "--set", "serving.lease_seconds=5") as trial:
        trial.json("train")
        bank = pd.read_parquet(data / "bank.parquet")
        customer, monday = bank.customer_id[0], ["update", "--member", "bank", "--id", "monday", folder / "monday.parquet"]
        bank.head(1).to_parquet(monday[-1])
        time.sleep(2)
        subprocess.run(["cp", "-a", trial.store("bank"), folder / "backup"])
        trial.run(*monday)
        trial.run("erase", customer)
        trial.run(*monday)
        assert trial.score(customer)["http"] == 404, "the control failed: the repeat was applied with no restore"

        nodes = [node for node in trial.select(member="bank") if node["role"] != "ledger"]
        trial.kill(nodes)
        shutil.rmtree(trial.store("bank"))
        (folder / "backup").rename(trial.store("bank"))
        wipe(trial), trial.start(nodes)
        time.sleep(8)
        repair = ["repair lost-updates", "--member", "bank", "--erase", customer, monday[-1]]
        if "--give-up" in trial.run(*repair, check=False, timeout=40).stderr:
            trial.run(*repair, "--give-up", timeout=40)
        time.sleep(3)
        assert trial.score(customer)["http"] == 404, "the customer should be unknown after the repair"

        repeat = trial.run(*monday, check=False, timeout=40)
        time.sleep(2)
        answer = trial.score(customer)
        return answer["http"] == 404, f"the repeat exited {repeat.returncode}, and the erased customer's answer is {answer['status']}"


case(check)
