"""Members' files, written here so that the audit knows the roster without asking the product."""

import csv
import math
import random

MEMBERS = ["bank", "insurer", "payroll", "retailer", "telecom"]


def roster(customers):
    """IDs over all 64 bits, both ends included."""
    rng = random.Random(0)
    return [0, 2**64 - 1] + [rng.getrandbits(64) for _ in range(customers - 2)]


def write(folder, ids, night=0, members=MEMBERS):
    """One CSV a member; the first has the labels. Labels are the same every night and features are not,
    so an answer that mixes two nights' contributions equals neither night's."""
    folder.mkdir(parents=True, exist_ok=True)
    fate = random.Random(1)
    health = {customer: fate.gauss(0, 1) for customer in ids}
    for index, member in enumerate(members):
        rng, rows = random.Random(f"{member} {night}"), []
        for customer in ids:
            row = [customer] + [f"{health[customer] + rng.gauss(0, 1.5):.4f}" for _ in range(3 + index)]
            row += [rng.choice(["north", "south", "east, far", ""]), rng.choice(["true", "false", ""]), 7]
            if index == 0:
                label = int(fate.random() < 1 / (1 + math.exp(3 + 1.5 * health[customer])))
                rows.append(row + ["" if fate.random() < 0.02 else label])
            elif rng.random() > 0.02:
                rows.append(row)
        rng.shuffle(rows)
        header = ["customer_id"] + [f"x{n}" for n in range(3 + index)] + ["region", "flag", "constant"]
        with open(folder / f"{member}.csv", "w", newline="") as file:
            csv.writer(file).writerows([header + ["default"] * (index == 0)] + rows)
