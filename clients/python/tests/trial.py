"""The cluster under test, whose nodes a test may kill, pause or configure otherwise."""

import concurrent.futures
import contextlib
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from functools import cached_property
from pathlib import Path

import pandas as pd
import pyarrow.parquet
import requests
import tomli_w

# Only there to turn a hang into a failure.
PATIENCE_S = 120
# A process that preloads this cannot sync while the file that `HUNG` names exists.
HANGING_DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (!access(getenv("HUNG"), F_OK)) usleep(1000);
    return syscall(SYS_fdatasync, file);
}
"""
UNKNOWN = 2**64 - 1
PLAIN_TOKEN = "a token that may not explain"


def eventually(holds):
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.01)


class Node:
    def __init__(self, listed):
        self.name, self.pid, self.address = listed["name"], listed["pid"], listed["address"]
        self.program, self.config = listed["command"][0], Path(listed["config"])
        self.readiness = listed["metrics"].replace("/metrics", "/readyz")
        self.running_config = self.config
        self.disturbed = False
        self.process = None

    def states(self):
        try:
            stats = [thread.read_text() for thread in Path(f"/proc/{self.pid}/task").glob("*/stat")]
        except (FileNotFoundError, ProcessLookupError):
            return self.states()
        return {stat.rpartition(") ")[2][0] for stat in stats}

    def send(self, number, until):
        self.disturbed = True
        if self.states() - {"Z"}:
            os.kill(self.pid, number)
        eventually(lambda: self.states() <= {until})

    def kill(self):
        self.send(signal.SIGKILL, until="Z")

    def pause(self):
        self.send(signal.SIGSTOP, until="T")

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)

    def stop(self):
        """Ends the process, if it was started here."""
        if self.process:
            self.process.kill()
            self.process.communicate()

    def restart(self, config, *, ready=True, environment=None):
        self.kill()
        self.stop()
        with self.config.with_suffix(".log").open("a") as log:
            command = [self.program, "node", "--config", config, "--tethered"]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)
        self.pid, self.running_config = self.process.pid, config
        eventually(lambda: self.status() == (200 if ready else 503))

    def holds_a_lease(self):
        metrics = requests.get(self.readiness.replace("/readyz", "/metrics"), timeout=PATIENCE_S).text
        return float(re.search(r"^tribunal_lease_remaining_seconds (\S+)", metrics, re.MULTILINE)[1]) > 0

    def status(self):
        assert self.process.poll() is None, f"{self.name} did not start"
        try:
            return requests.get(self.readiness, timeout=PATIENCE_S).status_code
        except requests.ConnectionError:
            return None


class Cluster:
    def __init__(self, folder):
        self.folder, self.file, self.data = folder, folder / "cluster.json", folder.parent / "data"
        listed = json.loads(self.file.read_text())
        self.urls, self.token, self.authority = listed["gateways"], listed["token"], listed["authority"]
        self.headers = {"authorization": f"Bearer {self.token}"}
        self.nodes = [Node(node) for node in listed["nodes"]]
        self.gateways = self.named("gateway")

    def tribunal(self, *arguments):
        return subprocess.run([self.nodes[0].program, *arguments], capture_output=True, text=True)

    def refresh_with_a_replay(self):
        """Afterwards version 1 is kept but not served, and some of version 2's answers have alerts."""
        file = self.data / "telecom.parquet"
        honest = pyarrow.parquet.read_table(file)
        replayed = honest.take([0] * 200 + list(range(200, len(honest)))).drop_columns("customer_id")
        pyarrow.parquet.write_table(replayed.append_column("customer_id", honest["customer_id"]), file)
        self.tribunal("refresh", "--dir", self.folder).check_returncode()

    def named(self, part):
        return [node for node in self.nodes if part in node.name]

    @cached_property
    def customers(self):
        customers = pd.read_parquet(self.data / "bank.parquet")["customer_id"].tolist()
        assert max(customers[:100]) >= 2**63, "these IDs would survive a signed integer"
        return customers

    def answers(self, customers, *, explain=False):
        """What `/v1` says at the last gateway, which is what everything else is compared with."""
        request = {"customer_ids": [str(customer) for customer in customers], "explain": explain}
        url = f"{self.urls[-1]}/v1/score/batch"
        return requests.post(url, json=request, headers=self.headers, verify=self.authority).json()["answers"]

    def alter_first_gateway(self, *, tls=True, hasty=False, ledger=True):
        """Returns its address. It also takes `PLAIN_TOKEN`."""
        node = self.gateways[0]
        config = tomllib.loads(node.config.read_text())
        gateway = config["role"]["gateway"]
        tokens = [
            {"name": "trial", "token": self.token, "permissions": ["score", "explain", "receipts"]},
            {"name": "plain", "token": PLAIN_TOKEN},
        ]
        gateway["tokens"] = str(self.write("altered-tokens.toml", {"tokens": tokens}))
        if not tls:
            del gateway["tls"]
        environment = None
        if hasty:
            library = node.config.with_name("hanging-disk.so")
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=HANGING_DISK.encode(), check=True)
            environment = os.environ | {"LD_PRELOAD": str(library), "HUNG": str(node.config.with_name("hung"))}
            # Any two disks release an answer, so one mirror's must hang with the gateway's.
            mirror = self.named("bank-embedder")[0]
            mirror.restart(mirror.config, environment=environment)
            config["threads"], gateway["limits"]["deadline_ms"] = 1, 1
        if not ledger:
            gateway["ledger"]["urls"] = ["embedded://127.0.0.1:1"]
            gateway["limits"]["deadline_ms"] = 10
        node.restart(self.write("altered-gateway.toml", config), ready=ledger, environment=environment)
        if hasty:
            # Until it holds a lease it asks the ledger before each answer, and 1 ms is too short for that.
            eventually(node.holds_a_lease)
        return node.address

    @contextlib.contextmanager
    def overloading_first_gateway(self):
        """It must be `hasty`, and so has few places. They are all taken by answers that wait for the disk."""
        host, port = self.gateways[0].address.split(":")
        body = json.dumps({"customer_id": str(self.customers[0])})
        head = f"POST /v1/score HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {self.token}\r\n"
        settings = tomllib.loads(self.gateways[0].running_config.read_text())["role"]["gateway"]
        lines = [socket.create_connection((host, int(port))) for _ in range(20)]
        if "tls" in settings:
            context = ssl.create_default_context(cafile=self.authority)
            lines = [context.wrap_socket(line, server_hostname=host) for line in lines]
        hung = self.gateways[0].config.with_name("hung")
        hung.touch()
        try:
            for line in lines:
                line.sendall(f"{head}content-length: {len(body)}\r\n\r\n{body}".encode())
            # The first refusal shows that every place is taken.
            with concurrent.futures.ThreadPoolExecutor(len(lines)) as pool:
                replies = [pool.submit(line.recv, 1 << 16) for line in lines]
                try:
                    assert b" 429 " in next(concurrent.futures.as_completed(replies, PATIENCE_S)).result()
                    yield
                finally:
                    hung.unlink()
        finally:
            for line in lines:
                line.close()

    def outlast_presence(self):
        """Returns once no ping that has been sent so far can keep a member present."""
        charter = tomllib.loads((self.gateways[0].config.parent.parent / "charter.toml").read_text())
        time.sleep(charter["serving"]["presence_ms"] / 1000)

    def write(self, name, table):
        file = self.gateways[0].config.with_name(name)
        file.write_text(tomli_w.dumps(table))
        return file

    def restore(self):
        disturbed = [node for node in self.nodes if node.disturbed]
        # Gateways go last, so that none waits for an embedder.
        for node in reversed(disturbed):
            node.restart(node.config)
            node.disturbed = False
        eventually(lambda: not self.answers(self.customers[:1])[0]["missing"])
