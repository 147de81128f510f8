"""U74. The bank updates 20 customers, who are scored, and updates them again. One embedder is down until a sweep has archived the first rows.
The store is then put back, and that embedder is the first to start. No disk is lost. Control: ORDER=writer (the other starts first)."""
import json, os, subprocess, time

import pyarrow as pa, pyarrow.parquet as pq
from rig import Trial, case, synth, tribunal, wait_for

SEED = int(os.environ.get("SEED", 390030))


def check(folder):
    data = synth(folder / "data", seed=SEED)
    rows = pq.read_table(data / "bank.parquet")
    ids, slopes = rows["customer_id"].to_pylist()[:20], folder / "slopes.json"

    def update(at):
        part = rows.slice(at, 20)
        pq.write_table(part.set_column(part.column_names.index("customer_id"), "customer_id", rows["customer_id"][:20]), folder / "u.parquet")
        return trial.json("update", "--member", "bank", folder / "u.parquet")["position"]

    def reasons():
        done = [tribunal("reasons", "--config", trial.folder / "nodes/bank-trainer-0.toml", "--slopes", slopes, "--json", c, check=False) for c in ids]
        return [None if d.returncode else round(json.loads(d.stdout)["notices"][0]["log_odds"], 4) for d in done]

    with Trial(folder / "cluster", data, "--seed", SEED, "--label-epsilon", "off", "--set", "serving.lease_seconds=5") as trial:
        trial.run("train"), time.sleep(2)
        (writer, late), store = trial.select(member="bank", role="embedder"), trial.store("bank")
        trial.kill([late])
        subprocess.run(["cp", "-a", store, folder / "backup"])
        position, answer = update(100), trial.score(ids[0])
        trial.run("export slopes", "--member", "bank", "--version", 1, "--position", position, "--revision", answer["revision"], "--out", slopes)
        before = reasons()
        update(200)
        trial.kill([writer]), trial.start([writer])  # It sweeps soon after a start.
        wait_for(lambda: list(store.glob("updates/archive/*/*/*")), 25, "a sweep")
        time.sleep(1), trial.start([late]), time.sleep(3)
        assert reasons() == before and any(before), "the archive gives the same reasons"

        trial.kill([writer, late])
        subprocess.run(f"rm -rf {store}/*; cp -a {folder}/backup/. {store}/", shell=True)
        for node in [writer, late] if os.environ.get("ORDER") == "writer" else [late, writer]:
            trial.start([node]), time.sleep(4)
        after = reasons()
        wrong = [(b, a) for b, a in zip(before, after) if None not in (a, b) and a != b]
        return not wrong, f"of 20 decisions, {len(wrong)} get other reasons, with exit 0, and {after.count(None)} are refused ({before.count(None)} before): {wrong[:3]}"


case(check)
