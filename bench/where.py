"""Turns what was sampled on a trial's machines into tables of where the time went. BEGIN and END are Unix times.

    where.py phases    FOLDER BEGIN END         when each member finished each stage of a run
    where.py machines  FOLDER BEGIN END         what each machine did. Those of one role are averaged, unless EACH=1
    where.py functions FOLDER BEGIN END ROLE    which functions had the processors of a role, or of one host
    where.py calls     FOLDER BEGIN END         the calls to the stores, by caller and kind
    where.py answers   FOLDER BEGIN END         what an application waited for
    where.py rows      FOLDER BEGIN END         how long changed rows took to be durable, and to be served
    where.py entries   FOLDER BEGIN END         what the leader's entries of changed rows waited for

FOLDER has the `layout.toml` of `machines.py`, and a folder for each host. That has whichever of these the host made:

    counters.jsonl, profile.jsonl, syncs.jsonl   from `sample.py`
    stalls.jsonl                                 from `stalls.py`
    calls.log, and the nodes' own logs           from `machines.py`. Coordinators need RUST_LOG=info,coordinator::sequencer=debug
    counts*.parquet                              from `histories.py digest`
    churn.jsonl                                  from `tribunal-lab churn --each`
    status.jsonl                                 `tribunal status --json` about once a second, with the time added as `unix`
    address.txt                                  the address by which the stores know the host

If traffic passes through programs, such as a tunnel, name them in CARRIERS. Their processor time then counts as sending.
LINK names the network device, if not all but `lo` should count. Needs numpy and pyarrow.
"""

import json
import os
import re
import sys
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from histories import BINS, FULL

TICKS, SECTOR, BUSY_LINK_MB = 100, 512, 5
UNITS_MS = {"ns": 1e-6, "µs": 1e-3, "ms": 1.0, "s": 1e3}


class Call(NamedTuple):
    began: float
    seconds: float
    caller: str
    kind: str
    megabytes: float


@dataclass
class Span:
    folder: Path
    begin: float
    end: float

    def __post_init__(self) -> None:
        listed = {it["host"]: it for it in tomllib.loads((self.folder / "layout.toml").read_text())["machines"]}
        self.roles = {it.name: "client" for it in self.folder.iterdir() if it.is_dir()}
        self.roles |= {host: f"{'bank' if 'site' in it else 'member'} {it['roles'][0]}" for host, it in listed.items()}
        self.members = {host: it["member"] for host, it in listed.items()}

    def hosts(self, role: str = "") -> list[str]:
        return [host for host, its in self.roles.items() if role == host or its.endswith(role)]

    def lines(self, host: str, name: str) -> Iterator[Any]:
        """A loss of power may have cut one short, which is left out."""
        for file in (self.folder / host).glob(name):
            for text in file.read_text(errors="replace").splitlines():
                with suppress(ValueError):
                    line = json.loads(text)
                    if self.begin <= (line.get("unix") or datetime.fromisoformat(line.get("time", "")).timestamp()) <= self.end:
                        yield line

    def calls(self) -> Iterator[Call]:
        callers = {it.read_text().strip(): it.parent.name for it in self.folder.glob("*/address.txt")}
        for file in self.folder.glob("*/calls.log"):
            for text in file.read_text(errors="replace").splitlines():
                with suppress(ValueError):
                    ended, took, address, method, _, sent, received, path = text.split()
                    if float(ended) >= self.begin and (began := float(ended) - float(took)) <= self.end:
                        yield Call(began, float(took), callers.get(address, address), kind_of(method, path), (int(sent) + int(received)) / 1e6)


def kind_of(method: str, path: str) -> str:
    """Such as `LIST updates/log`. Names with digits in them are left out."""
    name, _, query = path.replace("%2F", "/").partition("?")
    query = query.strip("-")
    folders = name.split("/")[2:]
    method, folders = (method + " part" * bool(query), folders) if folders else ("LIST" if method == "GET" else method, query.split("/"))
    return f"{method} {'/'.join([it for it in folders if it and not re.search('[0-9]', it)][:2])}"


def table(rows: Iterable[dict[str, Any]]) -> None:
    for at, row in enumerate(rows):
        if at == 0:
            print("|", " | ".join(row), "|\n" + "|---" * len(row) + "|")
        print("|", " | ".join(f"{it:.{0 if it >= 20 else 1 if it >= 2 else 2}f}" if isinstance(it, float) else str(it) for it in row.values()), "|")


def spread(values: Any, weights: Any = None) -> dict[str, float]:
    values, weights = np.asarray(values, float), np.ones(len(values)) if weights is None else np.asarray(weights, float)
    order = values.argsort()
    shares = weights[order].cumsum() / weights.sum()
    ranks = {name: float(values[order][shares.searchsorted(share)]) for name, share in [("p50", 0.5), ("p90", 0.9), ("p99", 0.99)]}
    return {"mean": float(np.average(values, weights=weights)), **ranks, "max": float(values.max())}


def phases(span: Span) -> None:
    stages = defaultdict[str, list[Any]](list)
    for line in (it for host in span.hosts() for it in span.lines(host, "status.jsonl")):
        if line["training"]["stage"]:
            stages[line["training"]["stage"]].append((line["unix"], line["training"]["working"]))

    def row(stage: str, seen: list[Any]) -> dict[str, Any]:
        began, lasts = seen[0][0], {}
        for member in {it for _, working in seen for it in working}:
            # A stage may end with one more short call to every member, which is not its share of the work.
            looks = [(unix, member in working) for unix, working in seen]
            stretches = [list(its) for is_working, its in groupby(looks, lambda it: it[1]) if is_working]
            lasts[member] = max(stretches, key=len)[-1][0]
        ends = ", ".join(f"{member} {unix - began:.0f}" for member, unix in sorted(lasts.items(), key=lambda it: it[1]))
        first = min((unix - began for unix, working in seen if working), default="")
        return {"stage": stage, "from": round(began), "seconds": seen[-1][0] - began, "members began": first, "and finished": ends}

    table(row(*it) for it in stages.items())


def use_of(span: Span, host: str, in_store: Counter[int]) -> dict[str, float]:
    """A look at which no thread could run or waited for a disk goes to what else was under way for most of that second."""
    sums, carriers = defaultdict[str, float](float), os.environ.get("CARRIERS", "").split()
    for old, new in pairwise(span.lines(host, "counters.jsonl")):
        if (seconds := new["unix"] - old["unix"]) > 5:
            continue
        user, nice, system, _, _, irq, softirq, steal = np.subtract(new["processors"], old["processors"]) / TICKS
        links = [it for it in new["links"] if it == os.environ.get("LINK", it) != "lo"]
        moved = sum(sum(new["links"][it]) - sum(old["links"].get(it, new["links"][it])) for it in links) / 1e6
        carried = sum(it["programs"].get(name, {}).get(kind, 0) * sign for it, sign in [(new, 1), (old, -1)] for name in carriers for kind in ("user", "system"))
        disk = max(np.subtract(it, old["disks"].get(name, it))[:2].sum() for name, it in new["disks"].items())
        looks = {name: 100 * seconds * new["looks"].get(name, 0) / sum(new["looks"].values()) for name in ("running", "disk", "asleep")}
        wait = "store %" if in_store[int(new["unix"])] else "sending %" if moved > BUSY_LINK_MB * seconds else "others %"
        parts = {"computing %": looks["running"], "disk %": looks["disk"], "sending %": 0, "store %": 0, "others %": 0, wait: looks["asleep"]}
        parts |= {"cores": new["cores"] * seconds, "busy": user + nice + system - carried / TICKS, "sending": irq + softirq + carried / TICKS}
        parts |= {"stolen": steal, "link MB/s": moved, "disk MB/s": disk * SECTOR / 1e6, "seconds": seconds}
        parts |= {f"{name} pressure %": (it - old["pressure_us"][name]) / 1e4 for name, it in new["pressure_us"].items()}
        for name, part in parts.items():
            sums[name] += part
    seconds = sums.pop("seconds", 1)
    return {name: it / seconds for name, it in sums.items()}


def machines(span: Span) -> None:
    open_tenths, groups = defaultdict[str, set[int]](set), defaultdict[str, list[dict[str, float]]](list)
    for call in span.calls():
        open_tenths[call.caller].update(range(round(10 * call.began), round(10 * (call.began + call.seconds))))
    for host in span.hosts():
        tenths = Counter(it // 10 for it in open_tenths[host])
        if use := use_of(span, host, Counter({second: 1 for second, count in tenths.items() if count >= 5})):
            groups[f"{host} {span.members.get(host, '')} {span.roles[host].split()[-1]}" if os.environ.get("EACH") else span.roles[host]].append(use)
    table(
        {"machines": f"{name} ×{len(uses)}", **{key: float(np.mean([it[key] for it in uses])) for key in uses[0]}}
        | {"the busiest's cores": float(max(it["busy"] + it["sending"] for it in uses))}
        for name, uses in groups.items()
    )


def functions(span: Span, role: str) -> None:
    lines, counts = [it for host in span.hosts(role) for it in span.lines(host, "profile.jsonl")], Counter[str]()
    for line in lines:
        counts.update(line["counts"])
    total = sum(it["all"] for it in lines)
    table({"%": 100 * count / total, "thread, function": name.replace("|", ", ", 1)} for name, count in counts.most_common(40))


def calls(span: Span) -> None:
    groups, seconds = defaultdict[tuple[str, str], list[Call]](list), span.end - span.begin
    for call in span.calls():
        groups[span.roles.get(call.caller, call.caller), call.kind].append(call)
    table(
        {"caller": caller, "call": kind, "a second": len(its) / seconds, "MB/s": sum(it.megabytes for it in its) / seconds}
        | {f"{name} ms": it for name, it in spread([1000 * it.seconds for it in its]).items()}
        for (caller, kind), its in sorted(groups.items(), key=lambda it: (it[0][0], -len(it[1])))
        if len(its) > seconds / 5 or sum(it.seconds for it in its) > seconds / 20
    )


def growth(span: Span, role: str, prefix: str) -> Counter[str]:
    """How much the counters grew. Each is printed only when it has changed, and begins at 0 again with its process."""
    grown = Counter[str]()
    for host in span.hosts(role):
        last: dict[str, float] = {}
        for line in Span(span.folder, 0, span.end).lines(host, "counters.jsonl"):
            for name, value in (it for it in line["metrics"].items() if it[0].startswith(prefix)):
                grown[name] += max(value - last.get(name, value), 0) if line["unix"] >= span.begin else 0
                last[name] = value
    return grown


def answers(span: Span) -> None:
    chosen = [("second", ">=", int(span.begin)), ("second", "<", int(span.end))]
    counts = pa.concat_tables(pq.read_table(it, filters=chosen) for it in span.folder.glob("*/counts*.parquet"))
    count, bins, waited, unsent = (counts[it].to_numpy() for it in ("count_all", "bin", "waited_us_sum", "unsent_us_sum"))
    whole, is_full = spread(BINS[bins], count), np.isin(counts["status"].to_numpy(), FULL)
    missed, referred = count[~(is_full & counts["in_time"].to_numpy())].sum(), count[counts["action"].to_numpy() == "refer"].sum()
    print(f"{count.sum()} sent, {missed} missed, {referred / count.sum():.2%} referred; ms:", {name: round(it, 1) for name, it in whole.items()})
    for name, those in [("all", bins >= 0), ("the slowest 1%", BINS[bins] >= whole["p99"])]:
        print(f"{name}: mean {waited[those].sum() / count[those].sum() / 1e3:.2f} ms, of which unsent {unsent[those].sum() / count[those].sum() / 1e3:.2f}")
    inside = growth(span, "gateway", "request_seconds")
    total = inside.pop("request_seconds_count")
    print(f"in a gateway: mean {1000 * inside.pop('request_seconds_sum') / total:.2f} ms; % longer than (s):", end=" ")
    print({name.split('"')[1]: round(100 - 100 * it / total, 3) for name, it in inside.items()})
    table(waits(span))


def waits(span: Span) -> Iterator[dict[str, Any]]:
    seconds = span.end - span.begin
    for host in span.hosts("client") + span.hosts("gateway") + span.hosts("bank embedder"):
        samples = defaultdict[str, Counter[float]](Counter)
        for line in span.lines(host, "stalls.jsonl"):
            if "trips_us" in line:
                samples[f"ping to {line['what']}"].update(it / 1000 for it in line["trips_us"])
            elif line["what"].startswith("core"):
                samples["a core stood still"][line["ms"]] += 1
        for key, times in (it for line in span.lines(host, "syncs.jsonl") for it in line["counts"].items()):
            samples[f"sync by {key.rpartition('|')[0]}"][int(key.rpartition("|")[2]) / 1000] += times
        for name, its in samples.items():
            if its.total() > 5 * seconds or name.startswith("a core"):
                yield {"at": f"{host} {span.roles[host]}", "ms of": name, "a second": its.total() / seconds} | spread(list(its), list(its.values()))


def rows(span: Span) -> None:
    lines = [it for host in span.hosts() for it in span.lines(host, "churn.jsonl")]
    timed = [it for it in lines if "error" not in it]
    print(f"{len(lines)} submissions, of which {len(lines) - len(timed)} failed")
    waits = {
        "served": [it["served"] for it in timed],
        "durable at the bank": [it["durable"] for it in timed if it["member"] == 0],
        "durable at the others": [it["durable"] for it in timed if it["member"] > 0],
        "served, once durable": [it["served"] - it["durable"] for it in timed],
    }
    table({"seconds until": name} | spread(its) for name, its in waits.items() if its)


def entries(span: Span) -> None:
    samples = defaultdict[str, list[float]](list)
    for line in (it for host in span.hosts("coordinator") for it in span.lines(host, "*coordinator*.log") if it["level"] == "DEBUG"):
        fields = line.get("fields", {})
        for name, value in fields.items():
            if found := re.fullmatch(r"([\d.]+)(ns|µs|ms|s)", str(value)):
                about = f"{line['message']} {fields.get('member', '')}{' backlog' * (fields.get('is_backlog') == 'true')}"
                samples[f"{about} {name}"].append(float(found[1]) * UNITS_MS[found[2]])
    table({"ms of": name, "a second": len(its) / (span.end - span.begin)} | spread(its) for name, its in sorted(samples.items()))


if __name__ == "__main__":
    commands: dict[str, Any] = {it.__name__: it for it in (phases, machines, functions, calls, answers, rows, entries)}
    if len(sys.argv) < 5 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](Span(Path(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4])), *sys.argv[5:])
