"""The bank's intake keeps room for erasures, which must not wait (docs/updates.md). Two embedders are handed
2.1 million new customers each at the same moment, and an erasure must still be taken afterwards. This takes about 6 GB of memory.
"""
import http.client
import random
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from rig import Trial, case


def check(folder):
    draw, data, members = random.Random(1), folder / "data", ["bank", "payroll", "telecom"]
    data.mkdir()
    values = [[draw.gauss(0, 1) for _ in members] for _ in range(4000)]
    for at, member in enumerate(members):
        label = lambda row: f",{int(sum(row) + draw.gauss(0, 1) > 2.5)}" if member == "bank" else ""
        lines = [f"c{number},{row[at]:.3f}{label(row)}" for number, row in enumerate(values)]
        (data / f"{member}.csv").write_text("\n".join(["customer_id,value" + ",default" * (member == "bank"), *lines, ""]))
    with Trial(folder / "cluster", data, "--label-epsilon", "off", "--set", "serving.lease_seconds=5") as trial:
        trial.run("train")
        intake, together = tomllib.loads((trial.folder / "updates.toml").read_text())["bank"], threading.Barrier(2)
        (tokens,) = tomllib.loads((trial.folder / intake["tokens"]).read_text()).values()
        token = next(it["token"] for it in tokens if it["name"] == "operator")

        def add(at):
            body = "customer_id,value\n" + "".join(f"n{at}_{it},0\n" for it in range(2_125_000))
            link = http.client.HTTPConnection(urlsplit(intake["urls"][at]).netloc, timeout=200)
            together.wait()
            link.request("POST", "/v1/updates", body, {"Authorization": f"Bearer {token}", "Idempotency-Key": f"part-{at}"})
            return link.getresponse().status

        with ThreadPoolExecutor(2) as pool:
            statuses = list(pool.map(add, [0, 1]))
        erased = trial.run("erase", "c1", check=False)
        return erased.returncode == 0, f"the submissions got {statuses}, and then `erase` said: {(erased.stderr or erased.stdout).strip()}"


case(check)
