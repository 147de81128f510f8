"""How many of the stated reasons are true, on a real cluster whose causes of default are planted.

    pip install pandas pyarrow
    cargo build --release
    python bench/reasons.py [--customers 300000] [--noise-columns 32] [--label-epsilon 1] [--set FIELD=VALUE]...
    python bench/reasons.py --synthetic 200    # only the share of vague notices, on a world from `tribunal synth`

Each member has three linear causes, a U-shaped one, a category, a null that matters, a bystander that is correlated
with the strongest cause, and columns of noise. Two members share an interaction. A reason is true if its column's
planted effect on that customer is adverse. The figures are for declined customers. For the notices, each column has a
code of its own, but for the noise, and for the months of one measure, which share one.
"""

import argparse
import datetime
import json
import re
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet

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


def code_of(column: str) -> str:
    return re.sub(r"_m?\d+$", "", column)


def judge_notices(
    tribunal: Callable[..., str], scratch: Path, declined: list[str], effects: dict[str, pd.DataFrame] | None
) -> str:
    """Has the customers apply, every member release its codes by hand, and the bank write the day's notices."""
    cluster, folder = json.loads((scratch / "cluster/cluster.json").read_text()), f"--dir={scratch}/cluster"
    body, headers = json.dumps({"customer_ids": declined}).encode(), {"Authorization": f"Bearer {cluster['token']}"}
    urllib.request.urlopen(urllib.request.Request(cluster["gateways"][0] + "/v1/score/batch", body, headers)).read()
    for member in MEMBERS:
        slopes, codes = scratch / "slopes.json", scratch / "codes.toml"
        columns = pyarrow.parquet.read_schema(scratch / f"data/{member}.parquet").names
        groups = {code_of(it): [other for other in columns if code_of(other) == code_of(it)] for it in columns}
        entries = (f"[[reason]]\ncode = {code!r}\ntext = {code!r}\ncolumns = {own}\n" for code, own in groups.items())
        codes.write_text("".join(entries))
        tribunal("export", "slopes", folder, "--member", member, "--out", slopes)
        files = [f"--config={scratch}/cluster/nodes/{member}-trainer-0.toml", "--slopes", slopes, "--codes", codes]
        (scratch / member).write_text(tribunal("notice", "release", *files, *declined))
    day, releases = datetime.datetime.now(datetime.UTC).date(), [scratch / member for member in MEMBERS]
    day_written = tribunal("notice", "write", folder, "--json", "--day", day, "--actions=decline,refer", *releases)
    written, true = json.loads(day_written), []
    vague = f"{written['vague_share']:.1%} of {written['written']} are vague"
    if effects is None:
        return vague
    for notice in written["notices"]:
        firsts = {it["member"]: it["code"] for it in reversed(notice["reasons"]) if it["code"]}
        for member, code in firsts.items():
            true.append(effects[member].loc[int(notice["customer_id"])].get(code, 0) > 0)
    return f"{vague}, and {np.mean(true or np.nan):.1%} of their {len(true)} members' first codes are true"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--customers", type=int, default=300_000)
    parser.add_argument("--noise-columns", type=int, default=32)
    parser.add_argument("--useless", type=int, choices=range(3), default=0, help="members with no cause at all")
    parser.add_argument("--synthetic", type=int, metavar="FEATURES", help="plant nothing, and use `tribunal synth`")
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
        effects, rng = None, np.random.default_rng(arguments.seed)
        if arguments.synthetic:
            world = [f"--customers={arguments.customers}", f"--features={arguments.synthetic}"]
            tribunal("synth", "--out", data, *world, f"--seed={arguments.seed}", "--absent=0.2")
        else:
            effects = plant(data, arguments.customers, arguments.noise_columns, rng, arguments.useless)
        applicants = pd.read_parquet(data / "bank.parquet", columns=["customer_id"]).customer_id[: 20 * DECLINED]
        epsilon, labels = f"--label-epsilon={arguments.label_epsilon}", data / "bank.parquet"
        terms = [f"--set={term}" for term in ["serving.presence_ms=5000", *arguments.set]]
        options = ["--replicas=1", "--deadline-ms=5000", f"--seed={arguments.seed}", epsilon, *terms]
        tribunal("up", cluster, "--data", data, "--detach", *options)
        try:
            tribunal("train", cluster)
            answers = map(json.loads, tribunal("score", cluster, *applicants).splitlines())
            declined = [it["customer_id"] for it in answers if it.get("prediction") == "decline"][:DECLINED]
            print("notices:", judge_notices(tribunal, Path(scratch), declined, effects))
            if effects is None:
                return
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
