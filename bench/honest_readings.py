"""How far the disclosure meter's readings rise between honest runs, and how well they were forecast.

    python bench/honest_readings.py TRIBUNAL DATA [--rich]

It trains real clusters on DATA and on variations of it, with the limit on rises lifted. For each variation it prints
the largest rise of any column of any member over the first run. Needs pandas and pyarrow.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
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
with cluster(seed=1) as (home, data):
    first = train(home, data, bank[tenth:])
    rises = {
        "a ninth of the customers replaced": train(home, data, bank[:-tenth]) - first,
        "12 epochs": train(home, data, bank[tenth:], "--epochs", 12) - first,
        "48 epochs": train(home, data, bank[tenth:], "--epochs", 48) - first,
        "half the customers": train(home, data, bank[tenth:][::2]) - first,
        "three times the customers": first - train(home, data, bank[tenth:][::3]),
        "after a first run of 1 epoch": first - train(home, data, bank[tenth:], "--epochs", 1),
    }
    forecast = figures(lambda it: it["mean"], "--data", source, "--member", "{}", "--charter", home / "charter.toml")
with cluster(seed=2) as (home, data):
    rises["new noisy labels and secrets"] = train(home, data, bank[tenth:]) - first

print(f"{source.name}{' (rich)' * rich}: mean reading {first.mean():.2f}, highest {first.max():.2f}")
print(f"  forecast: mean {forecast.mean():.2f}, highest {forecast.max():.2f}, off by {(forecast - first).abs().mean():.2f} on average and too low by at most {(first - forecast).max():.2f}")
for name, rise in rises.items():
    print(f"  {rise.max():+.2f}  {name}")
