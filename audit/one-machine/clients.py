"""Everyone who talks to the cluster during the faults. They record, and judge nothing."""

import http.client
import json
import time
from dataclasses import dataclass, field

EPOCHS = 40
STRANGER = "12345"  # on no roster


@dataclass
class Record:
    reference: dict  # (night of the weights, night of the data) -> the fault-free digest and answers
    steps: int  # of a fault-free run
    replies: list = field(default_factory=list)
    statuses: list = field(default_factory=list)
    orders: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    cut_offs: list = field(default_factory=list)
    deaths: list = field(default_factory=list)
    unrecovered: list = field(default_factory=list)
    left: list = field(default_factory=list)


def score(cluster, record, stop, rng, ids, gateway, batch):
    """Asks one gateway about single customers, or batches of them, until told to stop."""
    connection = cluster.connect(gateway)
    while not stop.wait(0.2 if batch else 0.004):
        size = rng.choices([1, 20, 1000], [20, 79, 1])[0] if batch else 1
        asked = [STRANGER if rng.random() < 0.01 else str(rng.choice(ids)) for _ in range(size)]
        explain, sent = rng.random() < 0.5, time.time()
        path, body = ("/v1/score/batch", {"customer_ids": asked}) if batch else ("/v1/score", {"customer_id": asked[0]})
        try:
            code, reply = cluster.post(connection, path, body | {"explain": explain})
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        record.replies.append({"sent": sent, "received": time.time(), "asked": asked, "explain": explain, "batch": batch,
                               "code": code, "answers": reply.get("answers", []) if batch else [reply]})


def read_history(record, path):
    """Adds what `tribunal load` saw. Its times are widened, because it read the clock once and not with ours."""
    with open(path) as lines:
        for line in map(json.loads, lines):
            if line.get("answer"):
                start = line["started_unix"]
                record.replies.append({"sent": start + line["sent"] - 0.02, "received": start + line["received"] + 0.02,
                                       "asked": [line["customer_id"]], "explain": False, "batch": False,
                                       "code": line["http_status"], "answers": [line["answer"]]})


def watch(cluster, record, stop):
    while not stop.wait(0.1):
        sent, status = time.time(), cluster.json("status")
        if "error" not in status:
            record.statuses.append(status | {"sent": sent, "received": time.time()})


def set_night(cluster, night):
    """Changes every member's file at once."""
    link = cluster.folder.parent / "data"
    link.mkdir(exist_ok=True)
    for file in (cluster.folder.parent / f"night-{night}").iterdir():
        (link / "next").write_bytes(file.read_bytes())
        (link / "next").replace(link / file.name)


def order(cluster, record, command, night=None, target=None, kill_after_s=None):
    """One train, refresh or rollback, recorded with the contents that its version ought to have."""
    if command == "rollback":
        contents, flags = target["contents"], ["--to", target["version"]]
    else:
        set_night(cluster, night)
        weights = night if command == "train" else record.orders[-1]["contents"][0]
        contents, flags = (weights, night), ["--epochs", EPOCHS] * (command == "train")
    sent = time.time()
    if kill_after_s:
        doomed = cluster.spawn(command, *flags)
        time.sleep(kill_after_s)
        doomed.kill()
    outcome = cluster.json(command, *flags)
    record.orders.append(outcome | {"command": command, "contents": contents, "sent": sent, "received": time.time()})


def operate(cluster, record, stop, rng, rolling_back):
    while not stop.is_set() and "error" not in record.orders[-1]:
        command = rng.choice(["train", "train", "refresh", "rollback", "rollback"])
        weights, data = record.orders[-1]["contents"]
        # A rollback to the served version, or to one long gone, may rightly be refused.
        targets = record.orders[-3:-1]
        if command == "train":
            order(cluster, record, command, 1 - weights, kill_after_s=rng.choice([None, rng.uniform(0.1, 3)]))
        elif command == "refresh":
            order(cluster, record, command, 1 - data)
        elif targets:
            rolling_back.set()
            order(cluster, record, command, target=rng.choice(targets))
