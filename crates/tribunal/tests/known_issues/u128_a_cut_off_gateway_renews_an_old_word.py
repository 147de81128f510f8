"""U128. As in U125, but a gateway is paused together with the embedder, and for 8 s afterwards the two reach neither
the ledger nor the other members. The customer should not be scored. This needs root and nft."""
import os, shutil, signal, subprocess, sys, time
from rig import case
from small_world import SmallWorld

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, __file__, "inside"])


def check(folder):
    with SmallWorld(folder) as trial:
        trial.run("train")
        time.sleep(2)
        backup = trial.back_up_the_bank()
        trial.update("bank", ["c0"])
        time.sleep(2)
        peer, paused = trial.select(member="bank", role="embedder")
        gateways = trial.select(role="gateway")
        trial.signal([paused, gateways[1]], signal.SIGSTOP)
        time.sleep(1)
        trial.run("erase", "x")
        time.sleep(2)
        down = [peer, gateways[0], *trial.select(role="coordinator")]
        trial.kill(down)
        shutil.rmtree(peer["data_dir"])
        shutil.rmtree(trial.store("bank"))
        backup.rename(trial.store("bank"))
        others = [it for it in trial.select(role="embedder") if it["member"] != "bank"] + trial.select(role="ledger")
        ports = ",".join(it["address"].split(":")[1] for it in others)
        subprocess.run(["nft", f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}"], check=True)
        trial.signal([paused, gateways[1]], signal.SIGCONT)
        time.sleep(8)
        subprocess.run(["nft", "delete table inet cut"], check=True)
        trial.start(down)
        time.sleep(12)
        answer = trial.score("x")
        assert answer["http"], "the gateway does not answer"
        return not answer.get("prediction"), f"the erased customer's answer is {answer['status']}"


case(check)
