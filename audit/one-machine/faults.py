"""Strikes nodes, alone and overlapping, and notes when each was certainly out."""

import contextlib
import os
import shutil
import signal
import threading
import time
from pathlib import Path

from cluster import alive, wait_until
from world import MEMBERS

KINDS = ["kill", "terminate", "pause", "wipe", "restore", "corrupt"]
ROLES = ["trainer", "embedder", "coordinator", "gateway", "ledger"]


def corrupt(folder):
    """Inverts one byte in every thousand of every file."""
    for file in filter(Path.is_file, Path(folder).rglob("*")):
        content = bytearray(file.read_bytes())
        content[500::1000] = bytes(byte ^ 0xFF for byte in content[500::1000])
        # A new file, because the old one may be a link into a store, which is not the node's own disk.
        file.unlink()
        file.write_bytes(content)


class Faults:
    def __init__(self, cluster, record, rng):
        self.cluster, self.record, self.rng = cluster, record, rng
        self.rolling_back = threading.Event()

    def run(self, until):
        episodes = [self.cut_off, self.flurry, self.at_a_switch, self.some, self.whole_role, self.at_a_switch,
                    self.two_members, self.flurry, self.everything, self.at_a_switch, self.some]
        while time.time() < until:
            episodes.append(episodes.pop(0))
            episodes[-1]()
            time.sleep(self.rng.uniform(0, 4))

    def some(self):
        """One to four nodes, each in its own way, at its own time."""
        picked = [self.rng.choice(self.cluster.of(self.rng.choice(ROLES))) for _ in range(self.rng.randint(1, 4))]
        self.together({node["name"]: node for node in picked}.values(), spread_s=2)

    def flurry(self):
        """Short faults without a break, so that they land in each other's recovery."""
        for _ in range(10):
            self.together(self.rng.sample(self.cluster.nodes, 3), spread_s=0.7, seconds=self.rng.choice([0.05, 0.3]))

    def at_a_switch(self):
        """The bank's nodes, just as a rollback moves the gateways to another version."""
        self.rolling_back.clear()
        self.rolling_back.wait(8)
        hub = [node for role in ("gateway", "coordinator", "ledger") for node in self.cluster.of(role)]
        self.together(self.rng.sample(hub, self.rng.randint(1, 3)), kinds=["pause", "pause", "kill", "restore"], spread_s=0.7)

    def whole_role(self):
        role = self.rng.choice(ROLES)
        member = self.rng.choice(MEMBERS) if role in ("trainer", "embedder") else None
        self.together(self.cluster.of(role, member), spread_s=0.3)

    def two_members(self):
        self.together([node for member in self.rng.sample(MEMBERS, 2) for node in self.cluster.of("embedder", member)])

    def everything(self):
        self.together(self.cluster.nodes, kinds=["kill", "wipe", "restore"])

    def cut_off(self):
        """A whole member and nothing else, while steps are committing, so that only it can be blamed."""
        def committing():
            recent = [status["training"] for status in self.record.statuses[-2:]]
            return len(recent) == 2 and all(training["state"] == "running" for training in recent) and \
                0 < recent[0]["committed_step"] < recent[1]["committed_step"] < 0.7 * self.record.steps

        if wait_until(committing, 20):
            member, start = self.rng.choice(MEMBERS), time.time()
            nodes = self.cluster.of("trainer", member) + self.cluster.of("embedder", member)
            self.together(nodes, kinds=[self.rng.choice(["pause", "kill"])], seconds=7)
            self.record.cut_offs.append({"member": member, "start": start + 4, "end": start + 7})

    def together(self, nodes, kinds=KINDS, spread_s=0, seconds=None):
        threads = [
            threading.Timer(self.rng.uniform(0, spread_s), self.strike,
                            [node, self.rng.choice(kinds), seconds or self.rng.choice([0.1, 1, 2, 2, 3, 6, 13])])
            for node in nodes]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def strike(self, node, kind, seconds):
        if not alive(node["pid"]):
            self.record.deaths.append(f"{node['name']} died by itself")
            return self.cluster.restart(node)
        os.kill(node["pid"], {"pause": signal.SIGSTOP, "terminate": signal.SIGTERM}.get(kind, signal.SIGKILL))
        if kind == "pause":
            time.sleep(0.05)
        elif not wait_until(lambda: not alive(node["pid"]), 30):
            self.record.deaths.append(f"{node['name']} outlived a {kind}")
            os.kill(node["pid"], signal.SIGKILL)
        start = time.time()
        time.sleep(seconds)
        self.record.faults.append({key: node[key] for key in ("name", "member", "role")}
                                  | {"kind": kind, "start": start, "end": time.time()})
        if kind == "pause":
            return os.kill(node["pid"], signal.SIGCONT)
        if kind in ("wipe", "restore"):
            shutil.rmtree(node["data_dir"], ignore_errors=True)
        if kind == "restore":
            shutil.copytree(self.old_disk(node), node["data_dir"])
        if kind == "corrupt":
            corrupt(node["data_dir"])
        self.cluster.restart(node)

    def old_disk(self, node):
        return self.cluster.folder.parent / "old-disks" / node["name"]

    def copy_disks(self):
        for node in self.cluster.nodes:
            # The node is running, so files may vanish under the copy, as under a real backup.
            with contextlib.suppress(shutil.Error):
                shutil.copytree(node["data_dir"], self.old_disk(node))
