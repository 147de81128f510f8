"""U73. There are two late journals. The first has X's return. The second has an update of X, and Y's erasure and return.
After both are back, a rollback must not score Y on the members' rows from before the erasure.
Controls: NO_UPDATE=1 (the second journal has nothing of X), REVERSE=1 (the second comes back first)."""
import os, shutil, subprocess, time
from pathlib import Path

import pyarrow.parquet as pq
from rig import MEMBERS, Trial, case, synth, wait_for

SEED = int(os.environ.get("SEED", 390010))


def check(folder):
    data = synth(folder / "data", seed=SEED)
    others = [set(pq.read_table(data / f"{m}.parquet")["customer_id"].to_pylist()) for m in MEMBERS[1:]]
    table, row = (data / "bank.parquet").rename(folder / "bank.parquet"), folder / "row.parquet"
    rows = pq.read_table(table)
    ids = rows["customer_id"].to_pylist()
    x, z, *ys = [c for c in ids if all(c in it for it in others)][:22]

    def state(position):
        (data / "bank.toml").write_text(f'source = "{table}"\ncontains_updates = {position}\n')

    def update(*customers):
        pq.write_table(rows.take([ids.index(c) for c in customers]), row)
        return trial.json("update", "--member", "bank", row)["position"]

    def on_old_rows():
        return [a for a in trial.score_all(ys) if a["status"] != "refused" and not a["missing"] and "no_record" not in str(a["alerts"])]

    state(0)
    with Trial(folder / "cluster", data, "--seed", SEED, "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        first, second = trial.select(member="bank", role="embedder")
        log, disk = trial.store("bank") / "updates", Path(second["data_dir"])
        update(z)
        trial.run("erase", x)
        trial.kill([second])
        shutil.copytree(log, folder / "backup")
        update(x)
        trial.kill([first]), trial.start([second])
        time.sleep(1)
        trial.run("erase", *ys), update(*ys)
        last = update(ys[0] if os.environ.get("NO_UPDATE") else x)
        time.sleep(2)
        assert not on_old_rows(), "before the fault, the returned customers have no record"

        trial.kill([second])
        disk.rename(folder / "disk")
        shutil.rmtree(log), shutil.copytree(folder / "backup", log)
        trial.start([second])
        time.sleep(7)
        wait_for(lambda: not trial.run("repair lost-updates", "--member", "bank", "--give-up", "--in-table", check=False).returncode, 60, "the repair")
        state(last + 1)
        trial.run("train")

        def second_is_back():
            trial.kill([second])
            shutil.rmtree(disk), (folder / "disk").rename(disk)
            trial.start([second])

        steps = [lambda: trial.start([first]), second_is_back]
        for step in steps[::-1] if os.environ.get("REVERSE") else steps:
            step(), time.sleep(5)
        print(subprocess.getoutput(f"grep -ho 'the store has lost[^\"]*journal[^\"]*' {trial.folder}/nodes/bank-embedder*.log | sort -u"))
        trial.run("rollback", "--to", 1, timeout=60)
        time.sleep(3)
        old = on_old_rows()
        return not old, f"{len(old)} of {len(ys)} returned customers are scored on the members' rows from before their erasure, {sum(a['status'] == 'certified' for a in old)} certified"


case(check)
