"""Times a training from dated histories beside DuckDB's as-of join and a training on its result, on the same cores.

    pip install duckdb
    python3 bench/dated.py FOLDER target/release/tribunal [--customers 600000] [--features 20] [--months 36] [--repeats 3]

It needs Linux, and keeps its book and its clusters in FOLDER until it ends. The two ways take turns, each on a new cluster.
DuckDB is at its best: it finds each loan's snapshot first, and then joins by equality. Both must find as many rows.
Each line gives seconds by the clock, seconds of processor time, and the most memory that any trainer has had.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import duckdb

TICKS = os.sysconf("SC_CLK_TCK")


class Cost(NamedTuple):
    clock: float
    processor: float


class Cluster:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.pid_files: dict[str, Path] = {}

    def run(self, *arguments: str) -> str:
        done = subprocess.run([self.program, *arguments, "--dir", self.folder], capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def nodes(self, role: str = "") -> list[Path]:
        return [Path("/proc", file.read_text().strip()) for name, file in self.pid_files.items() if role in name]

    def processor_seconds(self) -> float:
        fields = [(node / "stat").read_text().rsplit(")")[-1].split() for node in self.nodes()]
        return sum(int(it[11]) + int(it[12]) for it in fields) / TICKS

    def timed(self, name: str, command: str) -> tuple[Cost, dict[str, Any]]:
        began, used = time.monotonic(), self.processor_seconds()
        published = json.loads(self.run(command, "--json"))
        seconds, used = time.monotonic() - began, self.processor_seconds() - used
        peaks = [(node / "status").read_text().split("VmHWM:")[1].split()[0] for node in self.nodes("trainer")]
        peak, ingest = max(map(int, peaks)) >> 10, published["stage_seconds"]["ingest"]
        print(f"{name:<28}{seconds:7.1f} s {used:8.1f} s {peak:6} MB, ingest {ingest:.1f} s", flush=True)
        return Cost(seconds, used), published

    def dated_rows(self, member: str) -> int:
        config = self.pid_files[f"{member}-trainer-0"].with_suffix(".toml")
        return json.loads(subprocess.check_output([self.program, "audit", "--json", "--config", config]))["runs"][0]["dated_rows"]


@contextmanager
def cluster_on(data: Path, program: Path) -> Iterator[Cluster]:
    cluster = Cluster(program, data.with_name("cluster"))
    try:
        cluster.run("up", "--data", str(data), "--replicas", "1", "--seed", "1", "--detach")
        cluster.pid_files = {file.stem: file for file in cluster.folder.rglob("*.pid")}
        yield cluster
    finally:
        cluster.run("down")
        shutil.rmtree(cluster.folder)


def join(book: Path, joined: Path) -> tuple[Cost, dict[str, int]]:
    """Writes an undated history with a row for each loan. Also gives how many loans have found a row at each member."""
    began, used, found = time.monotonic(), time.process_time(), {}
    tables = {file.stem: tomllib.loads(file.read_text()) for file in (book / "history").glob("*.toml")}
    terms = tables["bank"]["loans"]
    with duckdb.connect(config={"threads": len(os.sched_getaffinity(0)), "temp_directory": str(joined / ".spill")}) as db:
        db.sql(f"""create table loans as
            select application_id, customer_id, "default", date_trunc('month', applied_on)::date as began
            from '{book / "history" / terms["source"]}'
            qualify began <= max(began) over () - interval {terms["matures_months"]} month and "default" is not null""")
        for member, table in tables.items():
            rows = f"read_parquet('{book / 'history' / table['source']}/**/*.parquet')"
            if "as_of" in table:
                dates = "month"
                both = f"""(from loans asof join (select distinct month from {rows}) on month < began) l
                    join {rows} r on r.customer_id = l.customer_id and r.month = l.month"""
            else:
                dates = "valid_from, valid_to"
                both = f"""loans l join {rows} r on r.customer_id = l.customer_id
                    and valid_from < began and began <= coalesce(valid_to, date '9999-12-31')"""
            label = 'l."default",' if member == "bank" else ""
            query = f"select application_id as customer_id, {label} r.* exclude (customer_id, {dates}) from {both}"
            found[member] = db.execute(f"copy ({query}) to '{joined / 'history' / member}.parquet'").fetchall()[0][0]
    cost = Cost(time.monotonic() - began, time.process_time() - used)
    print(f"{'DuckDB, the join':<28}{cost.clock:7.1f} s {cost.processor:8.1f} s", flush=True)
    return cost, found


def measure(folder: Path, options: argparse.Namespace) -> None:
    book, joined, program = folder / "book", folder / "joined", options.program.resolve()
    world = [f"--{name}={getattr(options, name)}" for name in ["customers", "features", "months"]]
    if options.book:
        book.symlink_to(options.book.resolve())
    else:
        subprocess.run([program, "synth", "--out", book, *world], check=True, capture_output=True)
    (joined / "history").mkdir(parents=True)
    for today in book.glob("*.parquet"):
        (joined / today.name).symlink_to(today)
    ratios = []
    for _ in range(options.repeats):
        joining, found = join(book, joined)
        with cluster_on(joined, program) as cluster:
            training, _ = cluster.timed("training on its result", "train")
        with cluster_on(book, program) as cluster:
            dated, published = cluster.timed("training on dated histories", "train")
            ours = {member: cluster.dated_rows(member) for member in found}
            assert ours == found, f"Tribunal has found {ours}, and DuckDB {found}"
            cluster.timed("  a refresh", "refresh")
            cluster.timed("  a second training", "train")
        ratios.append([own / (first + second) for own, first, second in zip(dated, joining, training, strict=True)])
    for name, its in zip(Cost._fields, zip(*ratios, strict=True), strict=True):
        each = ", ".join(f"{it:.2f}" for it in its)
        print(f"{published['rows']} loans; ratios by the {name}: {each}; median {statistics.median(its):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="it must not exist yet")
    parser.add_argument("program", type=Path)
    for name, default in {"customers": 600_000, "features": 20, "months": 36, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--book", type=Path, help="one that `synth --months` has written, in place of a new one")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    try:
        measure(options.folder.resolve(), options)
    finally:
        shutil.rmtree(options.folder)


if __name__ == "__main__":
    main()
