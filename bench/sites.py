"""The bank's two sites under faults, each site in a network namespace of its own.

    pip install pyarrow
    python bench/sites.py target/release/tribunal [--rate 30000] [--hold 300] [FAULT...]

The faults follow each other on one cluster. A lost site falls silent, and closes no connection. Its nodes and servers
return with old or empty disks. A frozen one wakes as it was. One that is alone may still reach the store, and so answer
until it is dismissed. The members and the clients are outside the sites, and reach both.

`tribunal load` sends the traffic, and a request is missed unless a full answer comes within 150 ms of when it was due.
Meanwhile this script asks each gateway by itself, erases customers, publishes a version, and keeps its own record.
It exits 1 if that shows a lost decision, an erased customer who was scored, or a version that went back, or if `check`
or `decisions --check` fails. It needs Linux, `ip`, `unshare` and `nsenter`, and what `up --sites 2` needs.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json as pj
import pyarrow.parquet as pq

HOSTS = {"north": "127.0.1.1", "south": "127.0.2.1", "third": "127.0.3.1"}
# For each fault, the site that is lost, or the directions that are cut.
LOSSES = {"north-lost-old": "north", "south-lost-empty": "south", "north-lost-empty": "north", "south-lost-old": "south"}
LOSSES["third-lost-empty"] = "third"
CUTS = {
    "cut-both-ways": [("north", "south"), ("south", "north")],
    "cut-north-to-south": [("north", "south")],
    "cut-south-to-north": [("south", "north")],
    "north-alone": [("north", "south"), ("south", "north"), ("north", "third"), ("third", "north")],
    "south-unheard": [("south", "north"), ("south", "third")],
    "south-deaf": [("north", "south"), ("third", "south")],
}
CUTS["south-alone-with-the-store"] = CUTS["south-unheard"] + CUTS["south-deaf"]
CUTS["north-alone-with-the-store"] = CUTS["north-alone"]
FREEZES = {"north-frozen": "north", "south-frozen": "south"}
FAULTS = [*LOSSES, *CUTS, *FREEZES]
DEADLINE_S, CONTROL_S, AFTER_S = 0.150, 10, 30


class Call(NamedTuple):
    sent: float
    received: float
    customer: str
    answer: dict[str, Any]


def shell(script: str, *within: str) -> None:
    subprocess.run([*within, "sh", "-ec", script], check=True)


class Trial:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.dir, self.holders = program, folder / "cluster", dict[str, subprocess.Popen[bytes]]()
        data = folder / "data"
        subprocess.run([program, "synth", "--out", data, "--customers", "20000", "--features", "40"], check=True)
        self.customers = [str(it) for it in pq.read_table(data / "bank.parquet")["customer_id"].to_pylist()]
        self.must("up", "--data", str(data), "--sites", "2", "--detach")
        self.cluster = json.loads((self.dir / "cluster.json").read_text())

    def run(self, *arguments: str, site: str | None = None) -> subprocess.CompletedProcess[str]:
        command = [*(self.inside(site) if site else []), self.program, *arguments, "--dir", str(self.dir)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def must(self, *arguments: str, site: str | None = None) -> str:
        done = self.run(*arguments, site=site)
        assert done.returncode == 0, f"{arguments}: {done.stderr}"
        return done.stdout

    def inside(self, site: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.holders[site].pid}/ns/net"]

    def spread(self) -> None:
        """Makes this namespace the router between three others, and starts each site in its own."""
        self.must("down")
        routing = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet; ip address flush dev lo"
        shell(f"{routing}; ip address add 127.0.0.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for site, host in HOSTS.items():
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=-1, stdout=-1)
            assert holder.stdout and holder.stdout.readline()
            self.holders[site], link = holder, "address 02:00:00:00:00:01 arp off up"
            shell(f"ip link add {site} type veth peer name line netns {holder.pid}; ip link set {site} {link}")
            shell(f"ip route add {host} dev {site} src 127.0.0.1")
            setup = f"ip link set lo up; {routing}; ip link set line {link}; ip address add {host}/32 dev line"
            # As deploy/garage.toml advises.
            setup += "; echo 3 > /proc/sys/net/ipv4/tcp_retries2"
            shell(f"{setup}; ip route add default dev line src {host}", *self.inside(site))
        for node in self.of(None):
            with Path(node["config"]).with_suffix(".log").open("a") as log:
                subprocess.Popen(node["command"], stdout=log, stderr=log)
        for starting in [background(self.start, site) for site in HOSTS]:
            starting.join()

    def start(self, site: str) -> None:
        self.must("start", "--host", HOSTS[site], site=site)

    def of(self, site: str | None) -> list[dict[str, Any]]:
        return [it for it in self.cluster["nodes"] + self.cluster["servers"] if it.get("site") == site]

    def signal(self, site: str, number: signal.Signals) -> None:
        for it in self.of(site):
            os.kill(int((self.dir / ("nodes" if "role" in it else "servers") / f"{it['name']}.pid").read_text()), number)

    def take_images(self, site: str) -> None:
        self.signal(site, signal.SIGSTOP)
        for it in self.of(site):
            subprocess.run(["cp", "-a", it["data_dir"], it["data_dir"] + ".image"], check=True)
        self.signal(site, signal.SIGCONT)

    def lose(self, site: str) -> None:
        shell("ip rule add pref 1 blackhole", *self.inside(site))
        self.signal(site, signal.SIGKILL)

    def bring_back(self, site: str) -> None:
        for it in self.of(site):
            shutil.rmtree(it["data_dir"])
            with suppress(FileNotFoundError):
                os.rename(it["data_dir"] + ".image", it["data_dir"])
        shell("ip rule del pref 1", *self.inside(site))
        self.start(site)


def background(work: Any, *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Record:
    """What this script's own clients were told, on one monotonic clock."""

    def __init__(self, trial: Trial) -> None:
        self.trial, self.calls, self.is_on = trial, list[Call](), False
        # For each customer, when their erasure was sent, and when it was reported as served.
        self.erased: dict[str, tuple[float, float]] = {}
        self.doomed = iter(trial.customers)
        self.versions: list[tuple[float, int]] = []

    def ask(self, gateway: str, customer: str) -> None:
        body, sent = json.dumps({"customer_id": customer, "application_id": uuid.uuid4().hex}), time.monotonic()
        connection = http.client.HTTPConnection(gateway.removeprefix("http://"), timeout=2)
        with suppress(OSError, http.client.HTTPException):
            connection.request("POST", "/v1/score", body, {"Authorization": f"Bearer {self.trial.cluster['token']}"})
            answer = json.load(connection.getresponse())
            self.calls.append(Call(sent, time.monotonic(), customer, answer))
        connection.close()

    def keep_asking(self, gateway: str) -> None:
        while self.is_on:
            for customers in [self.trial.customers, list(self.erased), list(self.erased)[-1:]]:
                if customers:
                    self.ask(gateway, random.choice(customers))
            time.sleep(0.05)

    def keep_erasing(self) -> None:
        while self.is_on:
            customer, sent = next(self.doomed), time.monotonic()
            while self.trial.run("erase", customer).returncode != 0:
                time.sleep(0.2)
            self.erased[customer] = (sent, time.monotonic())
            time.sleep(1)

    def publish(self) -> None:
        version = json.loads(self.trial.must("refresh", "--json"))["version"]
        self.versions.append((time.monotonic(), version))

    def breaches(self) -> Counter[str]:
        found, out = Counter[str](), self.trial.dir / "decisions.parquet"
        out.unlink(missing_ok=True)
        self.trial.run("decisions", "--out", str(out))
        table = pq.read_table(out, columns=["application_id", "version", "action"]).drop_null()
        logged = {tuple(row.values()) for row in table.to_pylist()}
        decided = [call for call in self.calls if call.answer.get("version")]
        seen = sorted(self.versions + [(call.received, call.answer["version"]) for call in decided])
        for sent, _, customer, answer in decided:
            found["lost decisions"] += (answer["application_id"], answer["version"], answer["action"]) not in logged
            is_erased = customer in self.erased and self.erased[customer][1] < sent
            found["erased and scored"] += is_erased and answer["risk"] is not None
        newest = 0
        for sent, _, _, answer in sorted(decided, key=lambda call: call.sent):
            while seen and seen[0][0] < sent:
                newest = max(newest, seen.pop(0)[1])
            found["versions that went back"] += answer["version"] < newest
        return +found


def misses(history: Path, began_unix: float) -> dict[str, Any]:
    """Counts the requests before the fault and since, and says when and why any were missed."""
    times = [(name, pa.float64()) for name in ("started_unix", "due", "sent", "received")]
    outcome = [("gateway", pa.int64()), ("http_status", pa.int64()), ("error", pa.string())]
    schema = pa.schema([*times, *outcome, ("answer", pa.struct([("status", pa.string())]))])
    options = pj.ParseOptions(explicit_schema=schema, unexpected_field_behavior="ignore")
    lines = pj.read_json(history, parse_options=options).flatten()
    is_full = pc.field("answer.status").isin(["certified", "anchored", "flagged"]) | pc.field("http_status").isin([404])
    is_missed = ~is_full | (pc.field("received") - pc.field("due") > DEADLINE_S)
    is_control = pc.field("started_unix") + pc.field("due") < began_unix - DEADLINE_S
    control, struck = lines.filter(is_control), lines.filter(~is_control)
    causes, seconds = Counter[str](), Counter[int]()
    for line in struck.filter(is_missed).to_pylist():
        seconds[int((line["started_unix"] + line["due"] - began_unix) // 1)] += 1
        delay = ", sent late" * (line["sent"] - line["due"] > DEADLINE_S / 3)
        causes[f"gateway {line['gateway']}: {line['answer.status'] or line['error']}{delay}"] += 1
    return {
        "control": f"missed {control.filter(is_missed).num_rows} of {control.num_rows}",
        "fault": f"missed {seconds.total()} of {struck.num_rows}",
        "worst seconds": dict(sorted(seconds.most_common(8))),
        "causes": dict(causes.most_common(6)),
    }


def strike(trial: Trial, record: Record, fault: str, rate: int, hold_s: int) -> bool:
    if fault.endswith("-old"):
        trial.take_images(LOSSES[fault])
        time.sleep(CONTROL_S)
    history, record.is_on = trial.dir / "history", True
    load = ["load", "--rate", str(rate), "--seconds", str(CONTROL_S + hold_s + AFTER_S), "--history", str(history)]
    clients = [background(record.keep_asking, gateway) for gateway in trial.cluster["gateways"]]
    clients += [background(record.keep_erasing)]
    loading = background(trial.must, *load)
    time.sleep(CONTROL_S)
    began, began_unix = time.monotonic(), time.time()
    rules = [f"pref 2 from {HOSTS[one]} to {HOSTS[other]} blackhole" for one, other in CUTS.get(fault, [])]
    if fault.endswith("-with-the-store"):
        # Its peers' port comes after its clients'.
        port = next(int(it["address"].split(":")[1]) for it in trial.cluster["servers"] if it["kind"] == "s3")
        rules[:0] = [f"pref 1 ipproto tcp {end} {port}-{port + 1} lookup main" for end in ("sport", "dport")]
    if rules:
        shell("; ".join(f"ip rule add {rule}" for rule in rules))
    elif fault in FREEZES:
        trial.signal(FREEZES[fault], signal.SIGSTOP)
    else:
        trial.lose(LOSSES[fault])
    time.sleep(hold_s / 2)
    publishing, ordered = background(record.publish), time.monotonic()
    time.sleep(hold_s / 2)
    lifted = time.monotonic()
    if rules:
        shell("; ".join(f"ip rule del {rule}" for rule in rules))
    elif fault in FREEZES:
        trial.signal(FREEZES[fault], signal.SIGCONT)
    else:
        trial.bring_back(LOSSES[fault])
    back_s = time.monotonic() - lifted
    loading.join()
    publishing.join()
    record.is_on = False
    for client in clients:
        client.join()

    for gateway, customer in itertools.product(trial.cluster["gateways"], record.erased):
        record.ask(gateway, customer)
    patience = time.monotonic() + 60
    while not (is_whole := trial.run("decisions", "--check").returncode == 0) and time.monotonic() < patience:
        time.sleep(1)
    breaches, checked = record.breaches(), trial.run("check", str(history))
    waits = [served - sent for sent, served in record.erased.values() if served > began]
    figures = {
        "erasures in the fault": sum(began < served < lifted for _, served in record.erased.values()),
        "longest erasure, s": round(max(waits), 1),
        "refresh, s": round(record.versions[-1][0] - ordered, 1),
        "return, s": round(back_s, 1),
        "own calls": len(record.calls),
        "breaches": breaches,
        "log is whole": is_whole,
        "check": checked.returncode == 0 or (checked.stdout + checked.stderr)[-600:],
    }
    print(fault, json.dumps(misses(history, began_unix) | figures), flush=True)
    history.unlink()
    return is_whole and not breaches and checked.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("faults", nargs="*", default=FAULTS, help=", ".join(FAULTS))
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--hold", type=int, default=300, help="how long each fault lasts, in seconds")
    options = parser.parse_intermixed_args()
    if unknown := set(options.faults) - set(FAULTS):
        parser.error(f"there is no fault {unknown.pop()}")

    folder = Path(tempfile.mkdtemp(prefix="tribunal-sites-"))
    if "SITES_PROGRAMS" not in os.environ:
        # The servers' programs may have to be fetched, and the new namespace reaches nothing.
        trial = Trial(options.program, folder)
        trial.must("down")
        programs = ":".join({os.path.dirname(it["program"]) for it in trial.cluster["servers"]})
        environment = os.environ | {"SITES_PROGRAMS": programs, "PATH": f"{programs}:{os.environ['PATH']}"}
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        code = subprocess.run(command, env=environment, check=False).returncode
        shutil.rmtree(folder)
        sys.exit(code)

    shell("ip link set lo up")
    trial = Trial(options.program, folder)
    try:
        trial.must("train")
        trial.spread()
        # After a restart of everything, this returns once the leases from before it have run out.
        trial.must("erase", trial.customers.pop())
        trial.must("refresh")
        record = Record(trial)
        outcomes = [strike(trial, record, fault, options.rate, options.hold) for fault in options.faults]
    finally:
        trial.run("down")
    if not all(outcomes):
        sys.exit(f"a promise was broken; the logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
