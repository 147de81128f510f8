"""U125. One of the bank's embedders is paused and cut off while its peer serves an erasure, which is then lost with the
store and the peer's disk. The customer should not be scored. This needs root and nft, and runs in a network namespace of
its own."""
import os, re, shutil, signal, subprocess, sys, time
from pathlib import Path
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
        port = re.search(r'listen = ".*:(\d+)"', Path(paused["config"]).read_text())[1]
        trial.signal([paused], signal.SIGSTOP)
        rule = f"tcp dport {port} drop"
        subprocess.run(["nft", f"table inet cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
        time.sleep(1)
        trial.run("erase", "x")
        time.sleep(2)
        down = [peer, *trial.select(role="gateway"), *trial.select(role="coordinator")]
        trial.kill(down)
        shutil.rmtree(peer["data_dir"])
        shutil.rmtree(trial.store("bank"))
        backup.rename(trial.store("bank"))
        trial.signal([paused], signal.SIGCONT)
        time.sleep(8)
        subprocess.run(["nft", "delete table inet cut"], check=True)
        trial.start(down)
        time.sleep(12)
        answer = trial.score("x")
        assert answer["http"], "the gateway does not answer"
        return not answer.get("prediction"), f"the erased customer's answer is {answer['status']}"


case(check)
