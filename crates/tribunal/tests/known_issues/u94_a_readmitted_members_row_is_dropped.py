"""Payroll has sent five updates when the bank erases a customer. It is expelled, and admitted again with a new log. It then sends the same row for
that customer and for a stranger, and the bank adds both. Both must be scored on that row."""
import json
import random
import shutil
import time

from rig import MEMBERS, Trial, case, wait_for

BOTH = ["erased", "stranger"]


def world(data):
    draw = random.Random(1)
    data.mkdir()
    values = {f"c{n}": [draw.gauss(0, 1) for _ in MEMBERS] for n in range(4000)} | {"erased": [3.0] * len(MEMBERS)}
    for at, member in enumerate(MEMBERS):
        label = lambda row: f",{int(sum(row) + draw.gauss(0, 1) > 3.2)}" * (at == 0)
        lines = [f"{name},{row[at]:.3f}{label(row)}" for name, row in values.items()]
        (data / f"{member}.csv").write_text("\n".join(["customer_id,value" + ",default" * (at == 0), *lines, ""]))
    return data


def check(folder):
    with Trial(folder / "cluster", world(folder / "data"), "--seed", 1, "--label-epsilon", "off", "--set", "serving.lease_seconds=6") as trial:

        def update(member, customers, value):
            (folder / "rows.csv").write_text("customer_id,value\n" + "".join(f"{name},{value}\n" for name in customers))
            trial.run("update", "--member", member, folder / "rows.csv")

        def amend(*change):
            trial.run("amend", *change)
            trial.nodes = json.loads((trial.folder / "cluster.json").read_text())["nodes"]
            trial.run("train")

        def risk(customer):
            full = lambda: (answer := trial.score(customer)).get("prediction") and not answer["missing"] and answer
            return wait_for(full, 40, f"a full answer for {customer}")["risk"]

        trial.run("train")
        for value in range(5):
            update("payroll", ["c1"], value)
        trial.run("erase", "erased")
        payroll, store = trial.select(member="payroll"), trial.store("payroll")
        amend("--expel", "payroll")
        trial.kill(payroll)
        for lost in [*(node["data_dir"] for node in payroll), store]:
            shutil.rmtree(lost, ignore_errors=True)
        store.mkdir()
        amend("--admit", "payroll")
        time.sleep(2)

        update("payroll", BOTH, 3.0)
        for value in range(5):
            update("payroll", ["c1"], value)
        for member in ["insurer", "retailer", "telecom", "bank"]:
            update(member, BOTH, 0.7)
        erased, stranger = map(risk, BOTH)
        return abs(erased - stranger) <= 0.02, f"with the same rows, the returned customer's risk is {erased:.3f}, and the stranger's {stranger:.3f}"


case(check)
