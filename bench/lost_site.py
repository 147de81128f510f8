"""How many answers are late as one of the bank's sites is lost. It takes about a minute.

    pip install pyarrow
    unshare --map-root-user --net python bench/lost_site.py target/release/tribunal [--rate 30000] [--site south]

The cluster, the fault and what counts as missed are those of sites.py, which also checks the promises.
It needs `etcd` and `garage` on PATH.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from sites import CONTROL_S, HOSTS, Trial, background, misses, shell


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--site", choices=HOSTS, default="south")
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--hold", type=int, default=24, help="how long the load goes on after the loss, in seconds")
    options = parser.parse_args()

    if subprocess.check_output(["ip", "route"]):
        parser.error("this changes addresses and routes, so give it a network namespace of its own")
    shell("ip link set lo up")
    with tempfile.TemporaryDirectory(prefix="tribunal-sites-") as folder:
        trial = Trial(options.program, Path(folder))
        history, load = trial.dir / "history", ["load", "--rate", str(options.rate), "--seconds"]
        try:
            trial.must("train")
            trial.spread()
            trial.run(*load, "5")
            loading = background(trial.must, *load, str(CONTROL_S + options.hold), "--history", str(history))
            time.sleep(CONTROL_S)
            began_unix = time.time()
            trial.lose(options.site)
            loading.join()
        finally:
            trial.run("down")
        print(f"{options.site} lost at {options.rate} a second:", json.dumps(misses(history, began_unix)))


if __name__ == "__main__":
    main()
