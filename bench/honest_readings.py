"""How far the disclosure meter's readings rise between honest runs, and how well they were forecast.

    python bench/honest_readings.py TRIBUNAL DATA [--rich]

It trains real clusters on DATA and on variations of it, with the limit on rises lifted. For each variation it prints
the largest rise of any column of any member, in either direction, and the largest share of what was hidden that a
rise gave away, beyond its first 0.05. Needs pandas and pyarrow.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from itertools import permutations
from pathlib import Path

import pandas as pd

program, source, rich = Path(sys.argv[1]).resolve(), Path(sys.argv[2]), "--rich" in sys.argv
members = sorted(file.stem for file in source.glob("*.parquet") if file.stem != "bank")
bank = pd.read_parquet(source / "bank.parquet").sample(frac=1, random_state=0)


def tribunal(*arguments):
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return done.stdout


@contextmanager
def cluster(seed):
    with tempfile.TemporaryDirectory() as folder:
        home, data = Path(folder) / "cluster", shutil.copytree(source, Path(folder) / "data", copy_function=shutil.copyfile)
        mode = ["--set", 'privacy.disclosure="rich"'] * rich
        tribunal("up", "--dir", home, "--data", data, "--replicas", 1, "--seed", seed, "--detach", *mode)
        try:
            tribunal("down", "--dir", home)
            for member in members:
                with open(home / f"nodes/{member}-trainer-0.toml", "a") as config:
                    config.write("\n[role.trainer.disclosure]\nmax_rise = 1\n")
            tribunal("start", "--dir", home)
            yield home, data
        finally:
            tribunal("down", "--dir", home)


def figures(figure, *arguments):
    """One figure for each column of each member. `{}` in the arguments stands for the member."""
    ask = lambda member: tribunal("disclosure", "--json", *(str(word).format(member) for word in arguments))
    columns = {member: json.loads(ask(member))["columns"] for member in members}
    return pd.Series({(member, name): figure(it) for member in members for name, it in columns[member].items()})


def train(home, data, customers, *flags):
    customers.to_parquet(data / "bank.parquet", index=False)
    tribunal("train", "--dir", home, "--accept-data-change", "bank", *flags)
    return figures(lambda it: max(it["training"] or 0, it["sealed"]), "--config", home / "nodes/{}-trainer-0.toml")


tenth = len(bank) // 10
usual, firsts, pairs = bank[tenth:], [], {"a ninth of the customers replaced": [], "12 epochs": [], "a third of the customers": []}
for seed in 1, 2, 3:
    with cluster(seed) as (home, data):
        firsts.append(train(home, data, usual))
        if seed < 3:
            others = train(home, data, bank[:-tenth]), train(home, data, usual, "--epochs", 12), train(home, data, usual[::3])
            for found, other in zip(pairs.values(), others):
                found += [(firsts[-1], other), (other, firsts[-1])]
        else:
            before = "--data", source, "--member", "{}", "--charter", home / "charter.toml"
            forecast = figures(lambda it: it["highest"], *before)
pairs["new noisy labels and secrets"] = list(permutations(firsts, 2))

real = firsts[0]
print(f"{source.name}{' (rich)' * rich}: mean reading {real.mean():.2f}, highest {real.max():.2f}")
print(f"  the forecast's highest is {forecast.mean():.2f} on average, and at least the real reading for {(forecast >= real).mean():.0%} of columns")
for name, found in pairs.items():
    rise = max((after - before).max() for before, after in found)
    share = max(((after - before - 0.05) / (1.0001 - before)).max() for before, after in found)
    print(f"  {name}: rise {rise:.2f}, share {share:.2f}")
