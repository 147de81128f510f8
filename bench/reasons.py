"""How many of the stated reasons are true, on a real cluster whose causes of default are planted.

    pip install pandas pyarrow
    cargo build --release
    python bench/reasons.py [--customers 300000] [--noise-columns 32] [--label-epsilon 1] [--set FIELD=VALUE]...

Each member has three linear causes, a U-shaped one, a category, a null that matters, a bystander that is correlated
with the strongest cause, and columns of noise. Two members share an interaction. A reason is true if its column's
planted effect on that customer is adverse. The figures are for declined customers.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

MEMBERS = ["bank", "insurer", "payroll", "retailer", "telecom"]
DECLINED = 150
# Those whose columns may all be noise.
USELESS = ["insurer", "retailer"]
# A planted effect counts as a cause from this many log-odds.
CAUSE = 0.2


def plant(
    data: Path, customers: int, noise_columns: int, rng: np.random.Generator, useless: int = 0
) -> dict[str, pd.DataFrame]:
    """Writes the members' files, and returns their true effects on the log-odds, by customer and column."""
    files, effects = {}, {}
    for member in MEMBERS:
        names = ["strong", "middling", "weak", "both_ends", "paired", *(f"noise_{n}" for n in range(noise_columns))]
        file = pd.DataFrame(rng.normal(size=(customers, len(names))), columns=names)
        file["plan"] = rng.choice(list("abcdef"), customers)
        file["unstated"] = np.where(rng.random(customers) < 0.15, np.nan, rng.normal(size=customers))
        file["bystander"] = 0.8 * file.strong + 0.6 * rng.normal(size=customers)
        effect = pd.DataFrame(
            {
                "strong": 0.4 * file.strong,
                "middling": -0.3 * file.middling,
                "weak": 0.2 * file.weak,
                "both_ends": 0.5 * file.both_ends.abs(),
                "plan": 0.7 * (file.plan == "c"),
                "unstated": 0.7 * file.unstated.isna(),
            }
        )
        if member in USELESS[:useless]:
            effect *= 0
        files[member], effects[member] = file, (effect - effect.mean()).reindex(columns=file.columns, fill_value=0.0)
    together = 0.4 * files["payroll"].paired * files["telecom"].paired
    log_odds = sum(effect.sum(axis=1) for effect in effects.values()) + together - 3.3
    effects["payroll"]["paired"] = effects["telecom"]["paired"] = together
    files["bank"]["default"] = (rng.random(customers) < 1 / (1 + np.exp(-log_odds))).astype(int)
    data.mkdir()
    for member, file in files.items():
        file.rename_axis("customer_id").reset_index().to_parquet(data / f"{member}.parquet")
    return effects


def judge(notices: list[dict], effects: dict[str, pd.DataFrame]) -> str:
    true, found = [], []
    for notice in notices:
        truth = effects[notice["member"]].loc[int(notice["customer_id"])]
        named = [reason["column"] for reason in notice["reasons"]]
        true += [truth[column] > 0 for column in named]
        found += [column in named for column in truth[truth > CAUSE].nlargest(4).index]
    if not true:
        return "no reasons"
    return f"{np.mean(true):.1%} of {len(true)} reasons are true, and name {np.mean(found):.1%} of the causes"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--customers", type=int, default=300_000)
    parser.add_argument("--noise-columns", type=int, default=32)
    parser.add_argument("--label-epsilon", default="1")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="a term of the charter")
    parser.add_argument("--tribunal", default="target/release/tribunal")
    arguments = parser.parse_args()

    def tribunal(*words: object) -> str:
        done = subprocess.run([arguments.tribunal, *map(str, words)], capture_output=True, text=True, check=False)
        return sys.exit(done.stderr) if done.returncode else done.stdout

    with tempfile.TemporaryDirectory() as scratch:
        data, grader, cluster = Path(scratch, "data"), Path(scratch, "grader.json"), f"--dir={scratch}/cluster"
        effects = plant(data, arguments.customers, arguments.noise_columns, np.random.default_rng(arguments.seed))
        epsilon, labels = f"--label-epsilon={arguments.label_epsilon}", data / "bank.parquet"
        terms = [f"--set={term}" for term in ["serving.presence_ms=5000", *arguments.set]]
        options = ["--replicas=1", "--deadline-ms=5000", f"--seed={arguments.seed}", epsilon, *terms]
        tribunal("up", cluster, "--data", data, "--detach", *options)
        try:
            tribunal("train", cluster)
            answers = map(json.loads, tribunal("score", cluster, *range(10 * DECLINED)).splitlines())
            declined = [it["customer_id"] for it in answers if it.get("prediction") == "decline"][:DECLINED]
            notices = json.loads(tribunal("reasons", cluster, "--json", *declined))["notices"]
            if arguments.label_epsilon != "off":
                labels = Path(scratch, "labels.parquet")
                tribunal("export", "labels", cluster, "--out", labels)
        finally:
            tribunal("down", cluster)
        print("towers:", judge(notices, effects))

        table = f"--table={data}/retailer.parquet"
        tribunal("grade", "fit", table, "--labels", labels, epsilon, "--out", grader)
        notices = json.loads(tribunal("grade", "reasons", table, "--grader", grader, "--json", *declined))["notices"]
        print("a grader:", judge([notice | {"member": "retailer"} for notice in notices], effects))


if __name__ == "__main__":
    main()
