"""A column that an update lacks is refused, or halts the run that would read it as null (docs/updates.md). A rollback is not checked.
Payroll's `amount` is banned, and payroll hands in a row whose `amount` is no number. After a rollback to the version that reads `amount`,
the customer is scored on a null there, and nobody is told. A refusal of the row, a halt or a warning that names the column would do.
"""
import random

from rig import MEMBERS, Trial, case


def check(folder):
    draw, data = random.Random(1), folder / "data"
    data.mkdir()
    values = [[draw.gauss(0, 1) for _ in MEMBERS] for _ in range(4000)]
    for at, member in enumerate(MEMBERS):
        head = "customer_id,other," + {"bank": "value,default", "payroll": "amount"}.get(member, "value")
        label = lambda row: f",{int(sum(row) + draw.gauss(0, 1) > 3.2)}" if member == "bank" else ""
        lines = [f"c{number},{draw.random():.3f},{row[at]:.3f}{label(row)}" for number, row in enumerate(values)]
        (data / f"{member}.csv").write_text("\n".join([head, *lines, ""]))
    (folder / "row.csv").write_text("customer_id,other,amount\nc1,0.5,oops\n")
    with Trial(folder / "cluster", data, "--label-epsilon", "off", "--replicas", 1, "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        update = lambda: trial.run("update", "--member", "payroll", folder / "row.csv", check=False)
        assert update().returncode, "the control, the same row under the first version, was taken"
        trial.run("amend", "--set", 'banned_columns=["amount"]')
        trial.run("train", "--accept-data-change", "payroll")
        if update().returncode:
            return True, "the row was refused"
        rollback = trial.run("rollback", check=False)
        said = rollback.stdout + rollback.stderr + trial.run("status").stdout
        return "`amount`" in said, f"the rollback ended with {rollback.returncode}, and the customer is {trial.score('c1')['status']}"


case(check)
