"""A local consortium, driven only by its command line, cluster.json, signals and HTTP."""

import http.client
import json
import os
import signal
import subprocess
import time
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("TRIBUNAL", Path(__file__).parents[2] / "target/release/tribunal"))


def tribunal(*args, timeout=300, prefix=(), cwd=None):
    command = [*prefix, BINARY, *map(str, args)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, cwd=cwd)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, None, "", f"still running after {timeout} s")


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def wait_until(condition, seconds):
    deadline = time.time() + seconds
    while not (met := condition()) and time.time() < deadline:
        time.sleep(0.05)
    return met


class Cluster:
    def __init__(self, folder, data, *flags, **how):
        self.folder = Path(how.get("cwd", "")) / folder
        up = tribunal("up", "--dir", folder, "--data", data, "--detach", *flags, **how)
        if up.returncode != 0:
            raise RuntimeError(f"up failed: {up.stderr}")
        described = json.loads((self.folder / "cluster.json").read_text())
        self.gateways, self.token, self.nodes = (described[key] for key in ("gateways", "token", "nodes"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """Takes the cluster down, and notes in `left` any process that outlived that."""
        self.run("down")
        self.left = []
        for process in filter(str.isdigit, os.listdir("/proc")):
            try:
                command = Path(f"/proc/{process}/cmdline").read_text().split("\0")[:-1]
            except OSError:
                continue
            if any(command == node["command"] for node in self.nodes):
                self.left.append(command[-1])
                os.kill(int(process), signal.SIGKILL)

    def run(self, command, *args, **how):
        return tribunal(command, "--dir", self.folder, *args, **how)

    def json(self, command, *args, **how):
        """What the command printed, or {"error": ...} if it failed."""
        done = self.run(command, "--json", *args, **how)
        return json.loads(done.stdout) if done.returncode == 0 else {"error": done.stderr[-400:]}

    def spawn(self, command, *args):
        return subprocess.Popen([BINARY, command, "--dir", self.folder, *map(str, args)],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def of(self, role, member=None):
        return [node for node in self.nodes if node["role"] == role and member in (None, node["member"])]

    def restart(self, node):
        with open(self.folder / f"{node['name']}.restarts.log", "a") as log:
            node["pid"] = subprocess.Popen(node["command"], stdout=log, stderr=log, start_new_session=True).pid

    def panics(self):
        logs = [*self.folder.glob("*.log"), *self.folder.glob("nodes/*.log")]
        return [log.name for log in logs if "panicked" in log.read_text(errors="replace")]

    def connect(self, gateway=0, timeout=10):
        return http.client.HTTPConnection(self.gateways[gateway].removeprefix("http://"), timeout=timeout)

    def post(self, connection, path, body, headers=None):
        headers = {"Authorization": f"Bearer {self.token}"} if headers is None else headers
        connection.request("POST", path, body if isinstance(body, bytes) else json.dumps(body), headers)
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())

    def explain(self, ids, gateway=0):
        """Every customer's full answer, asking again for those that a busy machine degraded."""
        answers, connection = {}, self.connect(gateway)
        for _ in range(20):
            wanted = [str(customer) for customer in ids if str(customer) not in answers]
            for start in range(0, len(wanted), 1000):
                body = {"customer_ids": wanted[start:start + 1000], "explain": True}
                for answer in self.post(connection, "/v1/score/batch", body)[1].get("answers", []):
                    if answer["status"] in ("certified", "flagged"):
                        answers[answer["customer_id"]] = answer
        return answers
