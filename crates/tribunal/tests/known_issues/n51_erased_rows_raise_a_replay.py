"""A customer who is erased and added again gets a `replay` from the rows that were erased.

HOW=rollback (default): the bank rolls back meanwhile. HOW=loss: its store is put back. Controls: HOW=nothing, or AWAY=0 with the rollback.
"""
import os
import random
import shutil
import signal
import time

from rig import MEMBERS, Trial, case, wait_for

GOOD, BAD = "-0.1", "2.5"
HOW, IS_AWAY = os.environ.get("HOW", "rollback"), os.environ.get("AWAY") != "0"


def write(path, member, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    header = "customer_id,value" + ",default" * (member == "bank")
    path.write_text("\n".join([header, *(f"{customer},{cells}" for customer, cells in rows.items())]) + "\n")
    return path


def good(member):
    return GOOD + "," * (member == "bank")


def make_tables(folder):
    draw, rows = random.Random(1), {member: {"x": good(member)} for member in MEMBERS}
    for n in range(4000):
        values = [draw.gauss(0, 1) for _ in MEMBERS]
        for member, value in zip(MEMBERS, values):
            rows[member][f"c{n}"] = f"{value:.3f}"
        rows["bank"][f"c{n}"] += f",{int(sum(values) + draw.gauss(0, 1) > 3.2)}"
    for member in MEMBERS:
        write(folder / f"{member}.csv", member, rows[member])
    return folder


def check(folder):
    options = ["--label-epsilon", "off", "--seed", 5, "--set", "serving.lease_seconds=5"]
    with Trial(folder / "c", make_tables(folder / "data"), *options) as trial:
        def update(member, rows):
            trial.run("update", "--member", member, write(folder / "row.csv", member, rows))

        def see(customer):
            wait_for(lambda: trial.score(customer).get("missing") == [], 60, "a full answer")
            answer = trial.score(customer)
            return answer["status"], answer["action"], answer["alerts"]

        bank, store = trial.select(member="bank"), trial.store("bank")
        away = trial.select(member="payroll", role="embedder") * IS_AWAY
        trial.run("train")
        trial.run("refresh")
        trial.signal(bank, signal.SIGSTOP)
        shutil.copytree(store, folder / "backup")
        trial.signal(bank, signal.SIGCONT)
        for value in [BAD, GOOD]:
            update("payroll", {"x": value})
        assert "replay" in str(see("x")), "the leap raised no alert"
        time.sleep(2)
        trial.kill(away)
        if HOW == "rollback":
            trial.run("rollback")
        if HOW == "loss":
            trial.kill(bank)
            store.rename(folder / "old")
            shutil.copytree(folder / "backup", store)
            trial.start(bank)
            time.sleep(9)
        trial.run("erase", "x")
        assert not trial.score("x").get("prediction"), "the customer was not erased"
        update("bank", dict.fromkeys(["x", "twin"], good("bank")))
        trial.start(away)
        for member in MEMBERS[1:]:
            update(member, dict.fromkeys(["x", "twin"], GOOD))
        seen, twin = see("x"), see("twin")
        trial.run("refresh")
        return seen == twin, f"added again: {seen}; a new customer with the same rows: {twin}; after a refresh: {see('x')}"


case(check)
