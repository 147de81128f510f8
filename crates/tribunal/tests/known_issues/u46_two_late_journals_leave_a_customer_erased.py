"""U46. One journal has a customer's erasure, and another their return. Both come back after a repair and a training."""
import shutil
import time
from pathlib import Path

import pandas as pd
from rig import Trial, case, synth, wait_for


def check(folder):
    data = synth(folder / "data")
    table, row = (data / "bank.parquet").rename(folder / "bank.parquet"), folder / "row.parquet"
    customers = pd.read_parquet(table)
    customer = customers.customer_id[0]

    def state(position):
        (data / "bank.toml").write_text(f'source = "{table}"\ncontains_updates = {position}\n')

    def update(at):
        customers[at : at + 1].to_parquet(row, index=False)
        return trial.json("update", "--member", "bank", row)["position"]

    def is_unknown():
        return trial.score(customer).get("reason") == "unknown customer"

    def repair():
        return trial.run("repair lost-updates", "--member", "bank", "--give-up", "--in-table", check=False)

    state(0)
    with Trial(folder / "cluster", data, "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        first, second = trial.select(member="bank", role="embedder")
        log, disk = trial.store("bank") / "updates", Path(second["data_dir"])
        update(1)
        trial.kill([second])
        shutil.copytree(log, folder / "backup")
        trial.run("erase", customer)
        trial.kill([first]), trial.start([second])
        update(0)

        # The second embedder starts on a new disk, so that both journals are away.
        trial.kill([second])
        disk.rename(folder / "disk")
        shutil.rmtree(log), shutil.copytree(folder / "backup", log)
        trial.start([second])
        time.sleep(8)
        wait_for(lambda: repair().returncode == 0, 60, "the repair")
        state(4)
        trial.run("train")
        update(2)
        assert not is_unknown(), "the table has the customer"

        trial.start([first])
        time.sleep(6)
        trial.kill([second])
        shutil.rmtree(disk), (folder / "disk").rename(disk)
        trial.start([second])
        time.sleep(10)
        return not is_unknown(), f"with both journals back, the answer is {trial.score(customer)}"


case(check)
