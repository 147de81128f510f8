"""Compares the decision log with what a client really received, across crashes of its gateway.

    python bench/lost_answers.py ask   DIR RECEIVED      asks until the gateway dies, noting each answer
    python bench/lost_answers.py count DIR RECEIVED      once the gateway is back, counts those not in the log

Between the two, kill the gateway or cut its machine's power. Keep the folder RECEIVED on a disk that keeps
everything. `tribunal` must be on the PATH.
"""

import http.client
import itertools
import json
import random
import subprocess
import sys
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

CLIENTS = 8
FIELDS = ["application_id", "customer_id", "version", "action", "risk"]


def tribunal(folder, *arguments):
    command = ["tribunal", *arguments, "--dir", folder]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def ask(folder, received, customers, batch):
    cluster, name = json.loads(Path(folder, "cluster.json").read_text()), uuid.uuid4().hex[:8]
    gateway = http.client.HTTPConnection(cluster["gateways"][0].removeprefix("http://"))
    applications = (
        {"customer_id": random.choice(customers), "application_id": f"{name}-{number}"}
        for number in itertools.count()
    )
    with open(Path(received, name), "wb", buffering=0) as notes:
        while True:
            many = {"applications": list(itertools.islice(applications, batch))}
            path, body = ("/v1/score/batch", many) if batch else ("/v1/score", next(applications))
            try:
                gateway.request("POST", path, json.dumps(body), {"authorization": f"Bearer {cluster['token']}"})
                notes.write(gateway.getresponse().read() + b"\n")
            except (OSError, http.client.HTTPException):
                return


def count(folder, received):
    def key(answer):
        return tuple(answer[field] for field in FIELDS)

    lines = (line for notes in Path(received).iterdir() for line in notes.open() if line.endswith("\n"))
    answers = (answer for reply in map(json.loads, lines) for answer in reply.get("answers", [reply]))
    told = {key(answer) for answer in answers if answer.get("version")}
    logged = [key(json.loads(line)) for line in tribunal(folder, "decisions")]
    coverage = json.loads(tribunal(folder, "decisions", "--check")[0])
    print(
        f"received {len(told)}, lost {len(told - set(logged))}, logged but not noted {len(set(logged) - told)}, "
        f"logged twice {len(logged) - len(set(logged))}, streams recovered {len(coverage['recovered'])}, "
        f"gaps {len(coverage['gaps'])}"
    )


if __name__ == "__main__":
    verb, folder, received = sys.argv[1:]
    if verb == "count":
        count(folder, received)
    else:
        Path(received).mkdir(exist_ok=True)
        customers = tribunal(folder, "export", "customers", "--count", "5000")
        with ProcessPoolExecutor(CLIENTS) as pool:
            # Half send single requests, and half send batches of 20.
            clients = [pool.submit(ask, folder, received, customers, at % 2 * 20) for at in range(CLIENTS)]
            for client in clients:
                client.result()
