"""Times one member's ingest beside pyarrow, which only decodes the same file, on the same number of threads.

    cargo build --release --example ingest
    python3 bench/ingest.py FOLDER target/release/examples/ingest [OLDER_BUILD] [--tables wide,narrow] [--threads 8]

It needs Linux, numpy and pyarrow, and keeps its tables in FOLDER. Builds take turns, and must make the same digest.
Each line gives the best and the worst run, as seconds by the clock and then of processor time.
With `--s3 http://127.0.0.1:8333` the tables are read from that server, whose own rate is printed too. It must have
a bucket `tables` that anyone may write, and take the key `bench` with the secret `bench`.
"""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple
from urllib.request import Request, urlopen

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import csv


class Shape(NamedTuple):
    rows: int
    columns: int
    group_rows: int | None  # None for CSV
    text_share: float = 0.1
    string_ids: bool = False


SHAPES = {
    "wide": Shape(1_048_576, 400, 131_072),
    "wide-one-group": Shape(1_048_576, 200, 1_048_576),
    "wide-small-groups": Shape(524_288, 200, 4_096),
    "text": Shape(1_048_576, 100, 131_072, text_share=0.8, string_ids=True),
    "narrow": Shape(8_388_608, 10, 1_048_576),
    "narrow-string-ids": Shape(4_194_304, 10, 1_048_576, string_ids=True),
    "wide-csv": Shape(262_144, 200, None),
    "text-csv": Shape(524_288, 40, None, text_share=0.8, string_ids=True),
    "narrow-csv": Shape(2_097_152, 10, None),
}
STAGES = ["fit", "bin", "digest", "store", "load"]


def column(chance: np.random.Generator, shape: Shape, at: int) -> pa.Array:
    rows = shape.rows
    nulls = chance.random(rows) < [0, 0.02, 0.3][at % 3]
    if at % 10 < 10 * shape.text_share:
        names = pa.array([f"Category {number}" for number in range([6, 40, 2000][at // 3 % 3])])
        return names.take(pa.array(chance.zipf(1.5, rows) % len(names), mask=nulls))
    if at % 4 == 0:
        return pa.array(np.round(chance.lognormal(5, 1, rows), 2), mask=nulls)
    if at % 4 == 1:
        return pa.array(np.round(chance.normal(0, 1, rows), 3).astype(np.float32), mask=nulls)
    return pa.array(chance.random(rows) < 0.2 if at % 8 == 2 else chance.geometric(0.1, rows), mask=nulls)


def write(folder: Path, shape: Shape) -> Path:
    path = folder / ("member.parquet" if shape.group_rows else "member.csv")
    if not path.exists():
        folder.mkdir(parents=True, exist_ok=True)
        chance = np.random.default_rng(1)
        ids = 10**9 + chance.permutation(shape.rows)
        columns = {"customer_id": [f"HLC-{number:x}-{number % 97:02}" for number in ids] if shape.string_ids else ids}
        table = pa.table(columns | {f"c{at}": column(chance, shape, at) for at in range(shape.columns)})
        if shape.group_rows:
            pq.write_table(table, path, row_group_size=shape.group_rows)
        else:
            csv.write_csv(table, path)
    return path


def decode(path: Path, threads: int) -> list[float]:
    """pyarrow at its best: for Parquet, a row group and eight columns at a time, with nothing kept."""
    began, used = time.monotonic(), time.process_time()
    pa.set_cpu_count(threads)
    if path.suffix == ".csv":
        csv.read_csv(path)
    else:
        footer = pq.read_metadata(path)
        names = footer.schema.names
        tasks = [(group, names[at : at + 8]) for group in range(footer.num_row_groups) for at in range(0, len(names), 8)]

        def share(thread: int) -> None:
            file = pq.ParquetFile(path, metadata=footer)
            for group, columns in tasks[thread::threads]:
                file.read_row_group(group, columns, use_threads=False)

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(share, range(threads)))
    return [time.monotonic() - began, time.process_time() - used]


def upload(path: Path, endpoint: str, threads: int) -> Path:
    """Returns a folder that describes the copy."""
    name, size, piece = f"tables/{path.parent.name}{path.suffix}", path.stat().st_size, 8 << 20
    urlopen(Request(f"{endpoint}/{name}", path.read_bytes(), {"Content-Type": "binary/octet-stream"}, method="PUT")).close()

    def fetch(start: int) -> int:
        with urlopen(Request(f"{endpoint}/{name}", headers={"Range": f"bytes={start}-{start + piece - 1}"})) as reply:
            return len(reply.read())

    began = time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        assert sum(pool.map(fetch, range(0, size, piece))) == size
    print(f"One download takes {time.monotonic() - began:.2f} s.")
    folder = path.parent.with_name("s3")
    folder.mkdir(exist_ok=True)
    (folder / "key").write_text('access_key_id = "bench"\nsecret_access_key = "bench"\n')
    (folder / "member.toml").write_text(f'source = "s3://{name}"\ns3 = {{ endpoints = ["{endpoint}"], credentials = "key" }}\n')
    return folder


def ingest(program: str, folder: Path, threads: int) -> dict[str, Any]:
    environment = os.environ | {"RAYON_NUM_THREADS": str(threads), "MIMALLOC_PURGE_DELAY": "30000"}
    result: dict[str, Any] = json.loads(subprocess.check_output([program, folder, "member", folder.parent], env=environment))
    return result


def span(runs: list[list[float]]) -> str:
    return ", ".join(f"{min(seconds):.2f} to {max(seconds):.2f}" for seconds in zip(*runs, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("programs", nargs="*")
    parser.add_argument("--tables", default=",".join(SHAPES))
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--s3", metavar="ENDPOINT")
    options = parser.parse_args()
    for name in options.tables.split(","):
        path = write(options.folder / name, SHAPES[name])
        folder = upload(path, options.s3, options.threads) if options.s3 else path.parent
        limits, results = [], []
        for _ in range(options.runs):
            limits.append(decode(path, options.threads))
            results.append([ingest(program, folder, options.threads) for program in options.programs])
        print(f"{name}, {path.stat().st_size >> 20} MB, load {os.getloadavg()[0]:.0f}: pyarrow {span(limits)}")
        for program, runs in zip(options.programs, zip(*results, strict=True), strict=True):
            seconds = np.array([[run["stages"].get(stage, [0, 0]) for stage in STAGES] for run in runs])
            clock, processor = seconds.sum(1).min(0) / np.min(limits, 0)
            stages = ", ".join(f"{stage} {a:.2f}/{b:.2f}" for stage, (a, b) in zip(STAGES, seconds.min(0), strict=True))
            peak = max(run["peak_mb"] for run in runs)
            print(f"  {Path(program).name}: {span(seconds.sum(1))} ({clock:.1f} and {processor:.1f} times); {stages}; {peak} MB", flush=True)
        assert len({run["digest"] for turn in results for run in turn}) <= 1, "the results differ"


if __name__ == "__main__":
    main()
