"""N51. Payroll's rows for a customer leap, and a run puts that in the alert history. The bank erases the customer, adds
them again, and exports a table that contains the return. They should fare like a customer who has the same rows."""
from rig import MEMBERS, case
from small_world import RISKY, SAFE, SmallWorld


def check(folder):
    with SmallWorld(folder) as trial:
        trial.run("train")
        for value in [RISKY, SAFE]:
            trial.update("payroll", ["x"], value)
        trial.run("refresh")
        assert "replay" in str(trial.full_answer("x")["alerts"]), "the leap raised no alert"
        trial.run("erase", "x")
        position = trial.update("bank", ["x"])
        for member in MEMBERS[1:]:
            trial.update(member, ["x"])
        assert not trial.full_answer("x")["alerts"], "the erasure did not end the alert"

        table = (trial.data / "bank.csv").rename(folder / "bank.csv")
        description = f'source = "{table}"\ncontains_updates = {position}\nlabel = {{ column = "default" }}\n'
        (trial.data / "bank.toml").write_text(description)
        trial.run("refresh")
        returned, twin = ((it["action"], it["alerts"]) for it in map(trial.full_answer, "xy"))
        return returned == twin, f"added again: {returned}; a customer with the same rows: {twin}"


case(check)
