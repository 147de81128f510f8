"""How many answers are late as one of the bank's sites is lost. It takes about a minute.

    pip install pyarrow
    unshare --map-root-user --net python bench/lost_site.py target/release/tribunal [--rate 30000] [--site south]

The cluster, the fault and what counts as missed are those of sites.py, which also checks the promises.
It needs `etcd` and `garage` on PATH.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from sites import CONTROL_S, HOSTS, Trial, background, misses, shell


def waits(history: Path, began_unix: float) -> dict[str, float]:
    """How long the answers took that were asked for after the loss."""
    with history.open() as lines:
        since = (it for it in map(json.loads, lines) if it["started_unix"] + it["due"] > began_unix)
        times = [1000 * (it["received"] - it["sent"]) for it in since if it.get("http_status") == 200]
    percentiles = statistics.quantiles(times, n=100)
    return {"median, ms": round(percentiles[49], 1), "p99, ms": round(percentiles[98], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--site", choices=HOSTS, default="south")
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--hold", type=int, default=24, help="how long the load goes on after the loss, in seconds")
    parser.add_argument("--no-third-mirror", action="store_true", help="have the store stand in for the lost site")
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
            if options.no_third_mirror:
                os.kill(int((trial.dir / "nodes/bank-embedder-2.pid").read_text()), signal.SIGTERM)
            trial.run(*load, "5")
            loading = background(trial.must, *load, str(CONTROL_S + options.hold), "--history", str(history))
            time.sleep(CONTROL_S)
            began_unix = time.time()
            trial.lose(options.site)
            loading.join()
        finally:
            trial.run("down")
        figures = misses(history, began_unix) | waits(history, began_unix)
        print(f"{options.site} lost at {options.rate} a second:", json.dumps(figures))


if __name__ == "__main__":
    main()
