"""False halts and misses of the check for broken data, over generated years or the months of the Taiwan table.

    python3 bench/broken_data.py target/release/tribunal --years 24 --seed 100
    python3 bench/broken_data.py target/release/tribunal --taiwan FOLDER
    python3 bench/broken_data.py target/release/tribunal --snapshots    # each year as a dated history, with one month broken

It needs NumPy, pandas and PyArrow. Each year has a trial cluster of its own, which trains once and then refreshes every
month. Each month it is first offered a broken table, and then the honest one. A broken table that is published is rolled
back, and an honest one that halts is accepted, so each verdict is against the last honest month. No TOML file excuses
anything, so the script runs on any release. FOLDER holds "Default of Credit Card Clients" (I-Cheng Yeh, UCI, CC BY 4.0),
as Parquet files with `customer_id` and the original columns between them.
"""

import argparse
import collections
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from numpy.random import Generator as Rng
from pandas import DataFrame as Table

Verdict = tuple[str, str, bool]

# Each turns a customer's hidden level, which is standard normal, into the cell that a member would export.
SHAPES: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "pay": lambda level: np.exp(8 + 0.45 * level).round(2),
    "spend": lambda level: np.exp(5 + 1.2 * level).round(2),
    "balance": lambda level: (300 + 900 * level).round(2),
    "arrears": lambda level: np.where(level > 0.7, np.exp(4 + level), 0).round(2),
    "calls": lambda level: np.floor(np.exp(1 + 0.7 * level)),
    "flag": lambda level: (level > 1).astype(int),
    "plan": lambda level: np.array(["basic", "plus", "family", "top"])[np.digitize(level, [-0.5, 0.4, 1.3])],
}
# The range of a column's correlation with its last month, for the first column and for the others.
TEMPERS = {"steady": ((0.97, 1.0), (0.9, 1.0)), "mixed": ((0.9, 1.0), (0.0, 0.8)), "restless": ((0.35, 0.7), (0.0, 0.4))}


def year(rng: Rng, temper: str) -> Iterator[Table]:
    """Thirteen months, with growth, churn, inflation, a season, nulls that come and go, and a count of months."""
    customers, width = rng.choice([400, 3000, 20000]), rng.choice([2, 5, 12, 40])
    shapes = [rng.choice(["pay", "spend", "balance"]), *rng.choice(list(SHAPES), width - 1)]
    kept = np.array([rng.uniform(*TEMPERS[temper][at > 0]) for at in range(width)])
    seasons, gaps = rng.uniform(0, 0.45, width) * (1 - kept), rng.choice([0, 0, 0.03, 0.3], width)
    growth, churn, has_tenure = rng.uniform(0, 0.04), rng.uniform(0, 0.05), temper != "restless"
    ids, levels, tenure = np.arange(customers), rng.normal(size=(customers, width)), rng.integers(0, 90, customers)
    for month in range(13):
        season = seasons * (np.sin(month * np.pi / 6) + (month == 11)) + 0.01 * month
        table = Table({f"{shape}_{at}": SHAPES[shape](levels[:, at] + season[at]) for at, shape in enumerate(shapes)})
        table = table.mask(rng.random(levels.shape) < gaps * (np.arange(width) > 0))
        yield table.assign(customer_id=ids, **({"tenure": tenure} if has_tenure else {}))
        stays, new = rng.random(len(ids)) > churn, int((growth + churn) * len(ids))
        levels = kept * levels + np.sqrt(1 - kept**2) * rng.normal(size=levels.shape)
        levels = np.vstack([levels[stays], rng.normal(size=(new, width))])
        ids, tenure = np.append(ids[stays], ids.max() + 1 + np.arange(new)), np.append(tenure[stays] + 1, np.zeros(new, int))


def taiwan(folder: Path) -> Iterator[list[Table]]:
    """April to September, for a member that holds the bill, the payment and the arrears, alone or together."""
    whole = pd.concat([pd.read_parquet(it).set_index("customer_id") for it in sorted(folder.glob("*.parquet"))], axis=1)
    whole = whole.rename(columns=str.upper).rename(columns={"PAY_0": "PAY_1"})
    for held in (["BILL_AMT"], ["PAY_AMT"], ["BILL_AMT", "PAY_"], ["PAY_AMT", "PAY_"], ["BILL_AMT", "PAY_AMT", "PAY_"]):
        yield [Table({it: whole[f"{it}{ago}"] for it in held}).reset_index() for ago in range(6, 0, -1)]


def in_first_column(share: float, change: Callable[[pd.Series], object]) -> Callable[[Table, Rng], Table]:
    def spoil(table: Table, rng: Rng) -> Table:
        name = table.columns.drop("customer_id")[0]
        cells = table[name].astype(float)
        return table.assign(**{name: cells.mask(rng.random(len(table)) < share, change(cells))})

    return spoil


def shuffled(share: float) -> Callable[[Table, Rng], Table]:
    def spoil(table: Table, rng: Rng) -> Table:
        ids, chosen = table.customer_id.to_numpy().copy(), rng.random(len(table)) < share
        ids[chosen] = rng.permutation(ids[chosen])
        return table.assign(customer_id=ids)

    return spoil


BREAKS: dict[str, Callable[[Table, Rng], Table]] = {
    "cut at 50%": lambda table, _: table.head(len(table) // 2),
    "cut at 80%": lambda table, _: table.head(len(table) * 4 // 5),
    "20% of a column empty": in_first_column(0.2, lambda _: np.nan),
    "a column all zero": in_first_column(1, lambda _: 0),
    "25% of a column zero": in_first_column(0.25, lambda _: 0),
    "all in cents": in_first_column(1, lambda it: 100 * it),
    "45% in cents": in_first_column(0.45, lambda it: 100 * it),
    "5% in cents": in_first_column(0.05, lambda it: 100 * it),
    "20% in thousands": in_first_column(0.2, lambda it: it / 1000),
    "all by the year": in_first_column(1, lambda it: 12 * it),
    "30% by the year": in_first_column(0.3, lambda it: 12 * it),
    "30% with the wrong sign": in_first_column(0.3, lambda it: -it),
    "all shuffled": shuffled(1),
    "70% shuffled": shuffled(0.7),
    "20% shuffled": shuffled(0.2),
    "shifted by a row": lambda table, _: table.assign(customer_id=np.roll(table.customer_id, 1)),
    "15% as -999": in_first_column(0.15, lambda _: -999),
    "capped at its median": in_first_column(1, lambda it: it.clip(upper=it.median())),
    "15% of rows dropped": lambda table, rng: table[rng.random(len(table)) > 0.15],
    "one column out of order": in_first_column(1, lambda it: np.sort(it)),
}


def follow(program: str, group: str, months: list[Table], breaks_a_month: int, rng: Rng) -> list[Verdict]:
    """Whether each table halted, with its group and what was wrong with it."""
    verdicts, breaks = [], list(rng.permutation(list(BREAKS)))
    with tempfile.TemporaryDirectory() as scratch:
        data, cluster = Path(scratch, "data"), Path(scratch, "cluster")

        def run(*words: str) -> bool:
            done = subprocess.run([program, *words, "--dir", str(cluster)], capture_output=True, text=True, check=False)
            if done.returncode and "looks broken" not in done.stderr:
                raise RuntimeError(done.stderr)
            if done.returncode and is_honest:
                print(f"{group}, {months[0].shape}: {done.stderr.split('What changed:')[-1].strip()}", file=sys.stderr)
            return done.returncode == 0

        data.mkdir()
        is_honest, ids = True, pd.concat(months).customer_id.unique()[:3000]
        for member in ("bank", "insurer"):
            table = Table({"customer_id": ids, "score": rng.normal(size=len(ids))})
            labels = {"default": (table.score + rng.normal(size=len(ids)) > 1.5).astype(int)} if member == "bank" else {}
            table.assign(**labels).to_parquet(data / f"{member}.parquet")
        months[0].to_parquet(data / "telecom.parquet")
        run("up", "--data", str(data), "--replicas", "1", "--label-epsilon", "off", "--seed", "1", "--detach")
        try:
            run("train", "--epochs", "1")
            for table in months[1:]:
                is_honest = False
                for _ in range(breaks_a_month):
                    breaks.append(kind := breaks.pop(0))
                    BREAKS[kind](table, rng).to_parquet(data / "telecom.parquet")
                    verdicts.append((group, kind, not run("refresh")))
                    if not verdicts[-1][2]:
                        run("rollback")
                is_honest = True
                table.to_parquet(data / "telecom.parquet")
                verdicts.append((group, "honest", not run("refresh")))
                if verdicts[-1][2]:
                    run("refresh", "--accept-data-change", "telecom")
        finally:
            run("down")
    return verdicts


def learn(program: str, group: str, months: list[Table], rng: Rng) -> list[Verdict]:
    """The same for trainings on a dated history: three that each have one broken month, and then the honest one."""
    verdicts, days = [], pd.date_range("2024-01-31", periods=len(months), freq="ME").date
    with tempfile.TemporaryDirectory() as scratch:
        data, history = Path(scratch, "data"), Path(scratch, "data/history")

        def run(*words: str) -> str:
            command = [program, *words, "--dir", f"{scratch}/cluster"]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if done.returncode and "looks broken" not in done.stderr:
                raise RuntimeError(done.stderr)
            return done.stderr if done.returncode else ""

        def write(member: str, tables: list[Table], lines: str = "") -> None:
            tables[-1].to_parquet(data / f"{member}.parquet")
            dated = pd.concat(it.assign(month=day) for it, day in zip(tables, days, strict=True))
            dated.to_parquet(history / f"{member}.parquet", index=False)
            (history / f"{member}.toml").write_text(f"source = '{member}.parquet'\nas_of = 'month'\n{lines}")

        history.mkdir(parents=True)
        own = Table({"customer_id": months[0].customer_id[:3000]}).assign(score=lambda it: rng.normal(size=len(it)))
        loans = own.assign(loan=own.customer_id, day=days[2], default=(own.score + rng.normal(size=len(own)) > 1.5))
        loans.to_parquet(history / "loans.parquet")
        write("bank", [own] * len(days), "loans = { source = 'loans.parquet', id = 'loan', date = 'day', matures_months = 0 }")
        write("insurer", [own] * len(days))
        for kind in [*rng.choice(list(BREAKS), 3, replace=False), "honest"]:
            at = rng.integers(1, len(months) - 1)
            write("telecom", [BREAKS[kind](it, rng) if kind in BREAKS and n == at else it for n, it in enumerate(months)])
            run("up", "--data", str(data), "--replicas", "1", "--label-epsilon", "off", "--seed", "1", "--detach")
            try:
                halt = run("train", "--epochs", "1")
            finally:
                run("down")
                shutil.rmtree(f"{scratch}/cluster")
            if halt and kind == "honest":
                print(f"{group}, {months[0].shape}: {halt.split('What was found:')[-1].strip()}", file=sys.stderr)
            verdicts.append((group, kind, bool(halt)))
    return verdicts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--years", type=int, default=24)
    parser.add_argument("--seed", type=int, default=100, help="of the first year")
    parser.add_argument("--taiwan", type=Path, metavar="FOLDER")
    parser.add_argument("--snapshots", action="store_true", help="train on each generated year as a dated history")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()

    def generated(seed: int) -> list[Verdict]:
        rng, temper = np.random.default_rng(seed), list(TEMPERS)[seed % len(TEMPERS)]
        program, months = options.program, list(year(rng, temper))
        verdicts = learn(program, temper, months, rng) if options.snapshots else follow(program, temper, months, 1, rng)
        print(f"year {seed}: {json.dumps([(group, str(kind), halted) for group, kind, halted in verdicts])}", file=sys.stderr)
        return verdicts

    def real(numbered: tuple[int, list[Table]]) -> list[Verdict]:
        return follow(options.program, "Taiwan", numbered[1], 3, np.random.default_rng(options.seed + numbered[0]))

    with ThreadPoolExecutor(options.jobs) as pool:
        seeds = range(options.seed, options.seed + options.years)
        runs = pool.map(real, enumerate(taiwan(options.taiwan))) if options.taiwan else pool.map(generated, seeds)
        counts = collections.Counter(verdict for run in runs for verdict in run)
    groups = sorted({group for group, _, _ in counts})
    print("| halted | " + " | ".join(groups) + " |\n|---" + "|---" * len(groups) + "|")
    for name, kinds in [("honest", ["honest"]), ("any broken", list(BREAKS)), *((it, [it]) for it in BREAKS)]:
        tallies = [[sum(counts[group, kind, halted] for kind in kinds) for halted in (True, False)] for group in groups]
        print(f"| {name} | " + " | ".join(f"{halts} of {halts + passes}" for halts, passes in tallies) + " |")


if __name__ == "__main__":
    main()
