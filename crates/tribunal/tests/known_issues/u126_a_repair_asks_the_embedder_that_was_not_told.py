"""U126. Payroll loses an update with its store and both journals. The coordinators are up and the gateways are down, and
the leader speaks to the second embedder alone. A repair that leaves the update to the table should be accepted."""
import shutil
import time
from rig import case
from small_world import SmallWorld


def check(folder):
    with SmallWorld(folder) as trial:
        trial.run("train")
        time.sleep(2)
        shutil.copytree(trial.store("payroll"), folder / "backup")
        trial.update("payroll", ["c0"])
        time.sleep(1)
        embedders = trial.select(member="payroll", role="embedder")
        trial.kill(embedders + trial.select(role="gateway"))
        for embedder in embedders:
            shutil.rmtree(embedder["data_dir"])
        shutil.rmtree(trial.store("payroll"))
        (folder / "backup").rename(trial.store("payroll"))
        trial.start(embedders[1:])
        time.sleep(4)
        trial.start(embedders[:1])
        time.sleep(6)
        done = trial.run("repair lost-updates", "--member", "payroll", "--in-table", check=False)
        return not done.returncode, f"the repair exits with {done.returncode}: {done.stderr.strip()}"


case(check)
