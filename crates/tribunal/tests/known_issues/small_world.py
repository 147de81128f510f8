"""A trial cluster in which each member has one column, so that a script can choose how risky a row is."""
import random
import shutil
import signal

from rig import MEMBERS, Trial, wait_for

SAFE, RISKY = "-0.1", "2.5"


def write(path, member, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    header = "customer_id,value" + ",default" * (member == "bank")
    path.write_text("\n".join([header, *(f"{customer},{cells}" for customer, cells in rows.items())]) + "\n")
    return path


def unlabelled(member, value):
    return value + "," * (member == "bank")


class SmallWorld(Trial):
    """The customers `x` and `y` have the same safe row in every table."""

    def __init__(self, folder, *options):
        draw = random.Random(1)
        rows = {member: dict.fromkeys("xy", unlabelled(member, SAFE)) for member in MEMBERS}
        for n in range(4000):
            values = [draw.gauss(0, 1) for _ in MEMBERS]
            for member, value in zip(MEMBERS, values):
                rows[member][f"c{n}"] = f"{value:.3f}"
            rows["bank"][f"c{n}"] += f",{int(sum(values) + draw.gauss(0, 1) > 3.2)}"
        for member in MEMBERS:
            write(folder / "data" / f"{member}.csv", member, rows[member])
        settings = ["--label-epsilon", "off", "--seed", 5, "--set", "serving.lease_seconds=5"]
        super().__init__(folder / "cluster", folder / "data", *settings, *options)

    def rows(self, member, customers, value=SAFE):
        return write(self.folder / "rows.csv", member, dict.fromkeys(customers, unlabelled(member, value)))

    def update(self, member, customers, value=SAFE):
        return self.json("update", "--member", member, self.rows(member, customers, value))["position"]

    def full_answer(self, customer):
        def answer():
            it = self.score(customer)
            return it.get("prediction") and not it["missing"] and it

        return wait_for(answer, 60, "a full answer")

    def back_up_the_bank(self):
        bank = self.select(member="bank")
        self.signal(bank, signal.SIGSTOP)
        shutil.copytree(self.store("bank"), self.folder / "backup")
        self.signal(bank, signal.SIGCONT)
        return self.folder / "backup"

    def put_the_bank_back(self, backup):
        """The bank's embedders lose their journals too, and all of its nodes are left down."""
        self.kill(self.select(member="bank"))
        for embedder in self.select(member="bank", role="embedder"):
            shutil.rmtree(embedder["data_dir"])
        shutil.rmtree(self.store("bank"))
        backup.rename(self.store("bank"))
