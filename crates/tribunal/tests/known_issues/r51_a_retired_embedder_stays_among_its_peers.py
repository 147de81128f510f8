"""R51. One of payroll's embedders retires in good order, and payroll's store is given back what a copy from before had
under `peers`. Later that store has an outage, while no update is waiting. Answers should stay full."""
import ctypes, signal, subprocess, time
import pyarrow.parquet as pq
from rig import Trial, case, synth, wait_for


def swap(a, b):
    assert ctypes.CDLL(None).renameat2(-100, bytes(a), -100, bytes(b), 2) == 0


def check(folder):
    data = synth(folder / "data")
    customer = pq.read_table(data / "bank.parquet")["customer_id"][0].as_py()
    with Trial(folder / "cluster", data, "--set", "serving.lease_seconds=5") as trial:
        def answers():
            return [trial.score(customer, gateway) for gateway in (0, 1) for _ in range(10)]

        def is_full(answer):
            return answer["http"] == 200 and not answer["missing"]

        trial.run("train")
        payroll = trial.store("payroll")
        time.sleep(2)
        subprocess.run(["cp", "-a", payroll / "peers", folder / "backup"])
        trial.signal(trial.select(member="payroll", role="embedder")[1:], signal.SIGTERM)
        time.sleep(4)
        swap(payroll / "peers", folder / "backup")
        time.sleep(10)
        wait_for(lambda: all(map(is_full, answers())), 10, "full answers")
        # The folder is swapped for a link to itself, so that every use of it fails.
        (link := payroll.with_suffix(".out")).symlink_to(payroll)
        swap(payroll, link)
        time.sleep(9)
        lacking = sum(not is_full(answer) for answer in answers())
        swap(payroll, link)
        return not lacking, f"{lacking} of 20 answers were not full"


case(check)
