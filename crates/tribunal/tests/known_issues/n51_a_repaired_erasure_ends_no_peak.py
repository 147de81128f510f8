"""N51. Payroll's rows for a customer leap, and the bank erases the customer. It loses that erasure, hands it in by a
repair, and adds the customer again. They should fare like a new customer who has the same rows."""
import time
from rig import MEMBERS, case
from small_world import RISKY, SAFE, SmallWorld


def check(folder):
    with SmallWorld(folder) as trial:
        trial.run("train")
        backup = trial.back_up_the_bank()
        for value in [RISKY, SAFE]:
            trial.update("payroll", ["x"], value)
        assert "replay" in str(trial.full_answer("x")["alerts"]), "the leap raised no alert"
        trial.run("erase", "x")
        time.sleep(2)
        trial.put_the_bank_back(backup)
        trial.start(trial.select(member="bank"))
        time.sleep(12)
        trial.run("repair lost-updates", "--member", "bank", "--erase", "x", "--give-up")
        for member in MEMBERS:
            trial.update(member, ["x", "new"])
        returned, new = ((it["action"], it["alerts"]) for it in map(trial.full_answer, ["x", "new"]))
        return returned == new, f"added again: {returned}; a new customer with the same rows: {new}"


case(check)
