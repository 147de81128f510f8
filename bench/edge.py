#!/usr/bin/env python3
"""What each way into a gateway costs, beside nginx and other builds, in short alternating turns on the same two cores.

    bench/edge.py [--tls] [--ways http1,batch] BINARY [BINARY...]

It needs wrk, h2load, nginx and eight cores. Rates are of applicants. Processor time includes the kernel's, and the
log's later work at the gateway and its mirrors. On a busy machine it says more than the rates do.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

CORES = sorted(os.sched_getaffinity(0))
SERVER, NODES, LOAD = CORES[:2], CORES[2 : len(CORES) // 2], CORES[len(CORES) // 2 :]
SECONDS = 2
INFER, GRPC = "/v2/models/tribunal/infer", "/inference.GRPCInferenceService/ModelInfer"
# Over HTTP/2 from a client of our own, which varies the customer and checks each answer.
UNEVEN = "http2-uneven"
# wrk builds each call as it first sends it, since it leaves the time for setting up out of its figures.
CALLS = """
local head, bodies, calls, turn = nil, nil, {}, 0
function init(it) head, bodies = {Authorization = it[1], ["Content-Type"] = "application/json"}, io.open(it[2]) end
function request()
  local body = bodies and bodies:read()
  if body then calls[#calls + 1] = wrk.format("POST", nil, head, body) else bodies = nil end
  turn = turn % #calls + 1
  return calls[turn]
end
function done(it) print(it.requests - it.errors.status) end
"""
NGINX = """daemon off; worker_processes 2; pid {0}/nginx.pid; error_log {0}/nginx.log;
events {{ worker_connections 4096; }}
http {{ access_log off; keepalive_requests 100000000; server {{ listen 127.0.0.1:{1} reuseport {2};
return 200 '{3}'; }} }}"""


class Way(NamedTuple):
    path: str
    applicants: int
    # h2load can only repeat one body, so these find their customers in the cache.
    is_http2: bool


WAYS = {
    "http1": Way("/v1/score", 1, False),
    # The plain path leaves a request with a query to hyper.
    "http1-hyper": Way("/v1/score?hyper", 1, False),
    "http2": Way("/v1/score", 1, True),
    UNEVEN: Way("/v1/score", 1, False),
    "batch": Way("/v1/score/batch", 1000, False),
    "kserve": Way(INFER, 1000, False),
    "grpc": Way(GRPC, 1, True),
    "grpc-batch": Way(GRPC, 1000, True),
}


class Server(NamedTuple):
    name: str
    url: str
    token: str
    pids: list[int]
    mirrors: list[int]


def on(cores: list[int], *argv: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, argv)]


def run(*argv: object, cores: list[int] = LOAD) -> str:
    return subprocess.run(on(cores, *argv), capture_output=True, text=True, check=True).stdout


def launch(stack: contextlib.ExitStack, *argv: object) -> int:
    process = stack.enter_context(subprocess.Popen(on(SERVER, *argv), stderr=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process.pid


def gateway(stack: contextlib.ExitStack, binary: str, folder: Path, data: Path, tls: bool) -> Server:
    """A trained cluster with two mirrors, and one gateway of two threads."""
    run(binary, "up", "--dir", folder, "--data", data, "--seed", 1, "--detach", *["--tls"] * tls, cores=NODES)
    stack.callback(run, binary, "down", "--dir", folder)
    run(binary, "train", "--dir", folder, "--epochs", 1)
    cluster = json.loads((folder / "cluster.json").read_text())
    gateways = [node for node in cluster["nodes"] if node["role"] == "gateway"]
    for node in gateways:
        os.kill(node["pid"], signal.SIGTERM)
    time.sleep(8)
    config = Path(gateways[0]["command"][-1])
    config.write_text(re.sub(r"(?m)^threads = .*", "threads = 2", config.read_text()))
    pid = launch(stack, *gateways[0]["command"])
    time.sleep(6)
    mirrors = [node["pid"] for node in cluster["nodes"] if (node["member"], node["role"]) == ("bank", "embedder")]
    return Server(binary, cluster["gateways"][0], cluster["token"], [pid], mirrors)


def nginx(stack: contextlib.ExitStack, folder: Path, http2: bool, tls: bool) -> Server:
    """It sends a constant of an answer's size, and logs nothing."""
    folder.mkdir()
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    options = "http2" * http2
    if tls:
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", folder / "key"]
        run("openssl", "req", "-x509", *key, "-subj", "/CN=localhost", "-out", folder / "crt")
        options += f" ssl; ssl_protocols TLSv1.3; ssl_certificate {folder}/crt; ssl_certificate_key {folder}/key"
    (folder / "conf").write_text(NGINX.format(folder, port, options, "x" * 220))
    master = launch(stack, "nginx", "-c", folder / "conf")
    time.sleep(1)
    workers = [int(pid) for pid in run("pgrep", "-P", master).split()]
    return Server("nginx", f"http{'s' * tls}://127.0.0.1:{port}", "0" * 64, workers, [])


def body(way: Way, ids: list[str]) -> bytes:
    def varint(number: int) -> bytes:
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    def field(number: int, value: bytes) -> bytes:
        return bytes([number << 3 | 2]) + varint(len(value)) + value

    if way.path == GRPC:
        tensor = field(1, b"customer_id") + field(2, b"BYTES") + field(3, varint(len(ids)))
        raw = b"".join(struct.pack("<I", len(it)) + it.encode() for it in ids)
        message = field(1, b"tribunal") + field(5, tensor) + field(7, raw)
        return struct.pack(">BI", 0, len(message)) + message
    if way.path == INFER:
        inputs = [{"name": "customer_id", "datatype": "BYTES", "shape": [len(ids)], "data": ids}]
        return json.dumps({"inputs": inputs}).encode()
    return json.dumps({"customer_id": ids[0]} if way.applicants == 1 else {"customer_ids": ids}).encode()


def send(server: Server, way: Way, bodies: Path) -> int:
    """How many applicants were answered."""
    url, credentials = server.url + way.path, f"Bearer {server.token}"
    if way is WAYS[UNEVEN]:
        client = Path(__file__).with_name("http2_client.py")
        return int(run(sys.executable, client, url, credentials, bodies, SECONDS))
    if not way.is_http2:
        # A thousand handshakes would take most of a turn.
        lanes = "-c18" if way.applicants > 1 else "-c192" if url.startswith("https") else "-c1024"
        script = bodies.with_name("calls.lua")
        said = run("wrk", "-t6", lanes, f"-d{SECONDS}", "-s", script, url, "--", credentials, bodies)
        return int(said.split()[-1]) * way.applicants
    kind = "application/grpc" if way.path == GRPC else "application/json"
    headers = ["-H", f"authorization: {credentials}", "-H", f"content-type: {kind}"]
    said = run("h2load", "-t4", "-c16", "-m", 64 if way.applicants == 1 else 1, "-D", SECONDS, "-d", bodies, *headers, url)
    answered = int(re.findall(r"(\d+) 2xx", said)[0]) * way.applicants
    # gRPC's refusals have the status 200 too, but no body.
    assert int(re.findall(r"\((\d+)\) data", said)[0]) > 100 * answered, said
    return answered


def turn(server: Server, way: Way, bodies: Path) -> tuple[float, float]:
    """Thousands of applicants a second, and microseconds of processor for each."""

    def spent() -> float:
        return sum(time.clock_gettime((~pid << 3) | 2) for pid in server.pids + server.mirrors)

    def move(cores: list[int]) -> None:
        for thread in [thread for pid in server.pids for thread in os.listdir(f"/proc/{pid}/task")]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)

    move(SERVER)
    before, answered = spent(), send(server, way, bodies)
    time.sleep(3 if server.mirrors else 0)
    move(NODES)
    return answered / SECONDS / 1e3, (spent() - before) / max(answered, 1) * 1e6


def compare(servers: list[Server], name: str, ids: list[str], scratch: Path, turns: int) -> None:
    way, bodies = WAYS[name], scratch / "bodies"
    starts = range(0, 1 if way.is_http2 else len(ids), way.applicants)
    bodies.write_bytes(b"\n".join(body(way, ids[at : at + way.applicants]) for at in starts))
    (scratch / "calls.lua").write_text(CALLS)
    rounds = [[turn(server, way, bodies) for server in servers] for _ in range(turns)]
    for server, figures in zip(servers, zip(*rounds, strict=True), strict=True):
        rate, cost = (f"{statistics.median(it):.2f} ({min(it):.2f} to {max(it):.2f})" for it in zip(*figures, strict=True))
        print(f"{name:10} {server.name:28} {rate} thousand a second, {cost} µs each", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", type=os.path.abspath)
    parser.add_argument("--ways", default=",".join(WAYS))
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--customers", type=int, default=2_000_000)
    parser.add_argument("--turns", type=int, default=5)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        scratch, first = Path(folder), args.binaries[0]
        run(first, "synth", "--out", scratch / "data", "--customers", args.customers, "--features", 25, cores=CORES)
        builds = [gateway(stack, it, scratch / str(at), scratch / "data", args.tls) for at, it in enumerate(args.binaries)]
        ids = run(first, "export", "customers", "--dir", scratch / "0", "--count", args.customers).split()
        # The roster is in the order of its rows, which would flatter the caches.
        ids.sort()
        # A few customers are far busier than the rest.
        ids = random.Random(1).choices(ids, [(rank + 1) ** -0.8 for rank in range(len(ids))], k=400_000)
        for name in args.ways.split(","):
            has_yardstick = name.startswith("http") and name != UNEVEN
            yardstick = [nginx(stack, scratch / name, name == "http2", args.tls)] if has_yardstick else []
            compare(builds + yardstick, name, ids, scratch, args.turns)


if __name__ == "__main__":
    main()
