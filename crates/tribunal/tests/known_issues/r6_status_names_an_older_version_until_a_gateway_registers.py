"""docs/promises.md: no client sees a version older than one that any client has seen, also with the ledger and the bank's store both put back.
Only gateways tell a restored ledger what has been served. So until one of them has registered anew, `status` names the older version.
No version, or the newer one, would do."""
import json
import shutil
import subprocess
import time

from rig import Trial, case, synth


def check(folder):
    with Trial(folder / "cluster", synth(folder / "data"), "--seed", 1, "--label-epsilon", "off", "--set", "serving.lease_seconds=5") as trial:
        bank, paths = trial.select(member="bank"), [trial.store("ledger.redb"), trial.store("bank")]
        trial.json("train")
        time.sleep(2)
        trial.kill(bank)
        (folder / "backup").mkdir()
        subprocess.run(["cp", "-a", *paths, folder / "backup"], check=True)
        trial.start(bank)
        assert trial.json("refresh")["version"] == 2

        trial.kill(bank)
        paths[0].unlink(), shutil.rmtree(paths[1])
        for path in paths:
            (folder / "backup" / path.name).rename(path)
        trial.start([node for node in bank if node["role"] != "gateway"])
        time.sleep(5)
        shown = json.loads(trial.run("status", "--json", check=False, timeout=60).stdout).get("version")
        return shown != 1, f"after version 2, and with no gateway up, `status` shows version {shown}"


case(check)
