"""Judges the histories of several clients that loaded one cluster at once, and finds every answer in the decision log.

    pip install numpy pyarrow
    tribunal load --history >(zstd -1 -o HISTORY.zst) ...
    histories.py check  HISTORY.zst TRIBUNAL DIR     `tribunal check`, with no room needed for the unpacked history
    histories.py digest HISTORY.zst DIGEST           on each client's machine
    histories.py judge  DIGEST...                    prints the figures of all together, and of each second
    histories.py find   DECISIONS.parquet DIGEST...  exits 1 unless each answer has a decision of its own in the log

An answer and a decision match if their customer, version, revision, status, action and risk have the same hash of 64 bits.
Clients' clocks must agree to well within a second. A request with no answer counts as taking 5 s.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json as pj
import pyarrow.parquet as pq

DEADLINE_S, PATIENCE_S, WINDOW_S = 0.150, 5.0, 10
FULL = ["certified", "anchored", "flagged"]
STATUSES, ACTIONS = [*FULL, "degraded", "refused"], ["approve", "approve_limited", "decline", "refer"]
ANSWER = {"version": pa.uint64(), "revision": pa.uint64(), "status": pa.string(), "action": pa.string(), "risk": pa.float64()}
TIMES = dict.fromkeys(["started_unix", "due", "sent", "received"], pa.float64())
LINE = pa.schema(TIMES | {"customer_id": pa.string(), "answer": pa.struct(ANSWER)})
# The upper ends of the latencies' bins, in ms. Each is 2% above the last.
BINS = np.geomspace(0.1, 1000 * PATIENCE_S, 548)


def in_parallel(work: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
    threads, pending = os.cpu_count() or 1, deque[Future[Any]]()
    with ThreadPoolExecutor(threads) as pool:
        for item in items:
            pending.append(pool.submit(work, item))
            if len(pending) > threads:
                yield pending.popleft().result()
        yield from (it.result() for it in pending)


def hashes(rows: pa.Table) -> np.ndarray:
    words = [pc.index_in(rows[name], pa.array(known)) for name, known in [("status", STATUSES), ("action", ACTIONS)]]
    numbers = [it.fill_null(99).cast(pa.uint64()).to_numpy() for it in [rows["version"], rows["revision"], *words]]
    mixed = rows["customer_id"].cast(pa.uint64()).to_numpy()
    for column in [*numbers, rows["risk"].fill_null(-1).to_numpy().view(np.uint64)]:
        mixed = (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0x9E3779B97F4A7C15) + column
    return mixed


def slabs(history: str) -> Iterator[bytes]:
    with subprocess.Popen(["zstd", "-dc", history], stdout=subprocess.PIPE, pipesize=1 << 20) as unpacking:
        assert unpacking.stdout
        while slab := unpacking.stdout.read(32 << 20):
            yield slab + unpacking.stdout.readline()
    assert unpacking.returncode == 0, f"{history} is damaged"


def digest_slab(slab: bytes) -> tuple[np.ndarray, pa.Table, pa.Table]:
    options = pj.ParseOptions(explicit_schema=LINE, unexpected_field_behavior="ignore")
    lines = pj.read_json(pa.BufferReader(slab), pj.ReadOptions(use_threads=False), options).flatten()
    lines = lines.rename_columns([name.removeprefix("answer.") for name in lines.column_names])
    began, due, sent, received = (lines[name].to_numpy() for name in TIMES)
    waited = np.where(lines["status"].is_null().to_numpy(), PATIENCE_S, np.minimum(received - due, PATIENCE_S))
    kinds = {
        "second": (began + due).astype(np.int64),
        "bin": np.searchsorted(BINS[:-1], 1000 * waited),
        "in_time": waited <= DEADLINE_S,
        "status": lines["status"].fill_null("unanswered"),
        "action": lines["action"].fill_null("none"),
    }
    spans = {name: (1e6 * it).astype(np.int64) for name, it in [("waited_us", waited), ("unsent_us", sent - due)]}
    sums = [([], "count_all"), *((name, "sum") for name in spans)]
    counts = pa.table(kinds | spans).group_by(list(kinds), use_threads=False).aggregate(sums)
    times = pa.table({"version": lines["version"], "sent": began + sent, "received": began + received}).drop_null()
    versions = times.group_by("version", use_threads=False).aggregate([("sent", "max"), ("received", "min")])
    return hashes(lines.filter(lines["version"].is_valid())), counts, versions


def digest(history: str, out: str) -> None:
    answers, counts, versions = zip(*in_parallel(digest_slab, slabs(history)), strict=True)
    os.makedirs(out, exist_ok=True)
    np.save(f"{out}/answers.npy", np.concatenate(answers))
    pq.write_table(pa.concat_tables(counts), f"{out}/counts.parquet")
    pq.write_table(pa.concat_tables(versions), f"{out}/versions.parquet")


def percentile(bins: np.ndarray, share: float) -> float:
    return round(float(BINS[np.searchsorted(bins.cumsum(), share * bins.sum())]), 1)


def judge(*digests: str) -> None:
    each = [pq.read_table(f"{it}/counts.parquet") for it in digests]
    counts = pa.concat_tables(each)
    first, number = pc.min(counts["second"]).as_py(), counts["count_all"].to_numpy()
    second = counts["second"].to_numpy() - first
    bins = np.zeros((second.max() + 1, len(BINS)), np.int64)
    np.add.at(bins, (second, counts["bin"].to_numpy()), number)
    is_good = pc.and_(counts["in_time"], pc.is_in(counts["status"], pa.array(FULL))).to_numpy()
    on_time, sent = np.bincount(second, number * is_good).astype(int), bins.sum(axis=1)
    degraded = np.bincount(second, number * pc.equal(counts["status"], "degraded").to_numpy()).astype(int)
    # The worst window is sought among the whole seconds in which every client was sending.
    spans = [pc.min_max(it["second"]).as_py() for it in each]
    begin, end = max(it["min"] for it in spans) + 1 - first, min(it["max"] for it in spans) - first
    windows = [slice(at, at + WINDOW_S) for at in range(begin, end - WINDOW_S + 1)]
    versions = pa.concat_tables(pq.read_table(f"{it}/versions.parquet") for it in digests).group_by("version")
    seen = versions.aggregate([("sent_max", "max"), ("received_min", "min")]).sort_by("version").to_pylist()

    def by(name: str) -> dict[str, int]:
        sums = counts.group_by(name).aggregate([("count_all", "sum")])
        return {it[name]: it["count_all_sum"] for it in sums.to_pylist()}

    figures = {
        "sent": int(sent.sum()),
        "late or lost": int((sent - on_time).sum()),
        "statuses": by("status"),
        "actions": by("action"),
        "p50, p99, p99.9 in ms": [percentile(bins.sum(axis=0), it) for it in (0.5, 0.99, 0.999)],
        "worst 10 s, on time a second": min(on_time[it].sum() for it in windows) / WINDOW_S,
        "worst 10 s, p99 in ms": max(percentile(bins[it].sum(axis=0), 0.99) for it in windows),
        "versions, first received and last sent": {it["version"]: [it["received_min_min"], it["sent_max_max"]] for it in seen},
    }
    print(json.dumps(figures))
    for at, waits in enumerate(bins):
        line = {"unix": first + at, "sent": sent[at], "missed": sent[at] - on_time[at], "degraded": degraded[at]}
        print(json.dumps(line | {"p50": percentile(waits, 0.5), "p99": percentile(waits, 0.99), "max": percentile(waits, 1)}, default=int))


def find(decisions: str, *digests: str) -> None:
    def of_group(group: int) -> np.ndarray:
        return hashes(pq.ParquetFile(decisions, metadata=metadata).read_row_group(group, ["customer_id", *ANSWER], use_threads=False))

    metadata = pq.read_metadata(decisions)
    logged = np.concatenate(list(in_parallel(of_group, range(metadata.num_row_groups))))
    logged.sort()
    answers, times = np.unique(np.concatenate([np.load(f"{it}/answers.npy") for it in digests]), return_counts=True)
    found = np.searchsorted(logged, answers, "right") - np.searchsorted(logged, answers, "left")
    lacking = int(np.maximum(times - found, 0).sum())
    print(json.dumps({"answers": int(times.sum()), "decisions": len(logged), "answers that the log lacks": lacking}))
    sys.exit(lacking > 0)


def check(history: str, program: str, cluster: str) -> None:
    """`tribunal check` opens its history twice. It finds a new pipe under that name each time."""

    def feed(pipe: str) -> None:
        while True:
            with open(pipe, "wb") as reader:
                os.unlink(pipe)
                os.mkfifo(pipe)
                subprocess.run(["zstd", "-dc", history], stdout=reader, check=True)

    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(pipe := f"{folder}/history")
        threading.Thread(target=feed, args=[pipe], daemon=True).start()
        sys.exit(subprocess.run([program, "check", "--dir", cluster, "--json", pipe], check=False).returncode)


if __name__ == "__main__":
    commands: dict[str, Any] = {it.__name__: it for it in (check, digest, judge, find)}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](*sys.argv[2:])
