"""U113. The bank's store and journals lose the first of two updates, and the erasure that followed them. While no gateway
or coordinator is up, a new erasure or a repair is handed in. Once they are back, the erasure's loss should be reported."""
import json
import time
import tomllib
import urllib.request
from rig import case, wait_for
from small_world import SmallWorld


def call(trial, path, body=None):
    bank = tomllib.loads((trial.folder / "updates.toml").read_text())["bank"]
    token = tomllib.loads((trial.folder / bank["tokens"]).read_text())["tokens"][0]["token"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(bank["urls"][0] + path, body and json.dumps(body).encode(), headers)
    try:
        return json.load(urllib.request.urlopen(request, timeout=20))
    except OSError as error:
        return {"error": str(error)}


def last_lost(trial):
    return (call(trial, "/v1/lost").get("lost") or {}).get("last", 0)


def is_reported(folder, hand_in):
    with SmallWorld(folder) as trial:
        trial.run("train")
        # The first sweep would pack the two updates together, so it is let pass.
        trial.update("bank", ["c0"])
        time.sleep(8)
        first = trial.update("bank", ["c1"])
        trial.update("bank", ["c2"])
        backup = trial.back_up_the_bank()
        (backup / f"updates/log/{first:020}").unlink()
        erasure = trial.json("erase", "x")["position"]
        time.sleep(2)
        trial.put_the_bank_back(backup)
        trial.start(trial.select(member="bank", role="embedder"))
        wait_for(lambda: last_lost(trial) == first, 60, "the first loss to be noticed")
        hand_in(trial)
        trial.start([node for node in trial.select(member="bank") if node["role"] != "embedder"])
        time.sleep(12)
        assert "lost" in call(trial, "/v1/lost"), "the embedder does not answer"
        return last_lost(trial) >= erasure


def erase(trial):
    call(trial, "/v1/erasures", {"customer_ids": ["y"]})


def repair(trial):
    trial.run("repair lost-updates", "--member", "bank", "--give-up", check=False)


def check(folder):
    cases = {"nothing": lambda _: None, "a new erasure": erase, "a repair": repair}
    reported = {name: is_reported(folder / str(n), hand_in) for n, (name, hand_in) in enumerate(cases.items())}
    assert reported["nothing"], "the loss was not reported although nothing was handed in"
    return all(reported.values()), f"whether the lost erasure is reported, by what was handed in: {reported}"


case(check)
