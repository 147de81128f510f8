"""Which way of naming a member's four columns finds planted causes? Needs pandas, pyarrow and torch.

    python bench/reasons.py TRIBUNAL [SEED]

Plants causes of default in five files, trains a cluster on them, and works each method out again from
the stores. The last rows of the output are the commands themselves.
"""

import itertools
import json
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
import torch

MEMBERS = ["bank", "insurer", "payroll", "retailer", "telecom"]
CUSTOMERS, NOISE_COLUMNS, DECLINED, PEERS = 300_000, 32, 300, 64
PANELS = [*itertools.combinations(range(5), 3), tuple(range(5))]
# A planted effect counts as a cause from this many log-odds.
CAUSE = 0.2


def plant(data, rng):
    """Returns each member's true effects on the log-odds, by customer and column."""
    normal = lambda: rng.normal(size=CUSTOMERS)
    files, effects = {}, {}
    for member in MEMBERS:
        file = pd.DataFrame({name: normal() for name in ["strong", "middling", "weak", "both_ends", "paired"]})
        file["plan"] = rng.choice(list("abcdef"), CUSTOMERS)
        file["unstated"] = np.where(rng.random(CUSTOMERS) < 0.15, np.nan, normal())
        file["bystander"] = 0.8 * file.strong + 0.6 * normal()
        file[[f"noise_{n}" for n in range(NOISE_COLUMNS)]] = rng.normal(size=(CUSTOMERS, NOISE_COLUMNS))
        files[member] = file
        effects[member] = pd.DataFrame({
            "strong": 0.4 * file.strong, "middling": -0.3 * file.middling, "weak": 0.2 * file.weak,
            "both_ends": 0.5 * file.both_ends.abs(), "plan": 0.7 * (file.plan == "c"),
            "unstated": 0.7 * file.unstated.isna(),
        }).pipe(lambda effect: effect - effect.mean()).reindex(columns=file.columns, fill_value=0.0)
    # One cause shows only to two members together.
    together = 0.4 * files["payroll"].paired * files["telecom"].paired
    log_odds = sum(effect.sum(axis=1) for effect in effects.values()) + together - 3.3
    effects["payroll"]["paired"] = effects["telecom"]["paired"] = together
    files["bank"]["default"] = (rng.random(CUSTOMERS) < 1 / (1 + np.exp(-log_odds))).astype(int)
    data.mkdir()
    for member, file in files.items():
        file.rename_axis("customer_id").reset_index().to_parquet(data / f"{member}.parquet")
    return effects


def tensors(file):
    raw = file.read_bytes()
    start = 8 + struct.unpack("<Q", raw[:8])[0]
    read = lambda dtype, shape, data_offsets: torch.tensor(np.frombuffer(
        raw[start + data_offsets[0]:start + data_offsets[1]], {"F32": "f4", "U8": "u1"}[dtype]).reshape(shape))
    return {name: read(**entry) for name, entry in json.loads(raw[8:start]).items() if name != "__metadata__"}


def network(weights, prefix):
    first, bias, second, last = (weights[f"{prefix}.{part}"] for part in
                                 ["hidden.weight", "hidden.bias", "output.weight", "output.bias"])
    return lambda x: torch.einsum("...sh,sho->...so", (torch.einsum("...i,ish->...sh", x, first) + bias).relu(), second) + last


class Member:
    """The first shard of one member's sealed table, as inputs, and its towers."""

    def __init__(self, store, contents, at):
        sealed = store / "sealed/1"
        table = sealed / "table"
        cells = tensors(table / json.loads((table / contents["tables"][at]).read_text())[0])["shard"]
        columns = json.loads((table / contents["preprocessing"][at]).read_text())["columns"]
        scores = [(c, cells[:, c].view(torch.int8) / 32) for c, it in enumerate(columns) if "numbers" in it["bins"]]
        hot = [(c, cells[:, c] == 2 + n) for c, it in enumerate(columns) if "categories" in it["bins"]
               for n in range(len(it["bins"]["categories"]["frequent"]))]
        marks = [(c, cells[:, c] == 0) for c, it in enumerate(columns) if it["marks_missing"]]
        owners, inputs = zip(*scores, *hot, *marks)
        self.names = [column["name"] for column in columns]
        self.inputs = torch.stack([x.float() for x in inputs], 1)
        self.masks = torch.tensor(owners) == torch.arange(len(columns))[:, None]
        self.towers = network(tensors(sealed / "towers" / contents["towers"][at]), "towers")

    def embed(self, inputs):
        outputs = self.towers(inputs)
        return outputs / (1 + outputs ** 2).sqrt()


def gradient_times_input(score, x, peers, masks):
    x = x.clone().requires_grad_()
    return (torch.autograd.grad(score(x).sum(), x)[0] * (x.detach() - peers.mean(0))) @ masks.T.float()


def blanked(score, x, peers, masks):
    return torch.stack([score(x) - score(x * ~mask) for mask in masks], 1)


def swapped_with_peers(score, x, peers, masks):
    return torch.stack([score(x) - score(torch.where(mask, peers[:, None], x)).mean(0) for mask in masks], 1)


def shapley(score, x, peers, masks):
    """One random order of the columns for each peer."""
    orders, effects = torch.rand(len(peers), len(masks)).argsort(1), torch.zeros(len(peers), len(masks), len(x))
    now = peers[:, None].expand(-1, len(x), -1)
    before = score(now)
    for columns in orders.T:
        now = torch.where(masks[columns][:, None], x, now)
        after = score(now)
        effects[torch.arange(len(peers)), columns], before = after - before, after
    return effects.mean(0).T


def judge(named, truth):
    """`named` has up to four columns for each row of `truth`."""
    causes = [set(row[row > CAUSE].nlargest(4).index) for _, row in truth.iterrows()]
    return pd.Series({
        "first is right": np.mean([four[:1] == [top] for four, top, some in zip(named, truth.idxmax(axis=1), causes) if some]),
        "causes named": sum(len(some & set(four)) for four, some in zip(named, causes)) / sum(map(len, causes)),
        "named are adverse": np.mean([truth.iloc[row][name] > 0 for row, four in enumerate(named) for name in four]),
    })


def compare(stores, contents, effects, declined):
    members = [Member(stores / name, contents, at) for at, name in enumerate(MEMBERS)]
    weights = tensors(stores / "bank/sealed/1/hub" / contents["heads"])
    heads = [network(weights, f"head.{panel:02}") for panel in range(len(PANELS))]
    sealed = [member.embed(member.inputs[declined]) for member in members]
    for at, (name, member) in enumerate(zip(MEMBERS, members)):
        def through_heads(own, others=sealed):
            tower = lambda m, panel: (own if m == at else others[m].expand_as(own))[
                ..., [p for p in PANELS if m in p].index(panel), :]
            return torch.stack([head(torch.cat([tower(m, panel) for m in panel], -1))[..., 0, 0]
                                for panel, head in zip(PANELS, heads) if at in panel]).mean(0)

        def along_slopes(embeddings):
            own = embeddings[at].clone().requires_grad_()
            return torch.autograd.grad(through_heads(own, embeddings).sum(), own)[0]

        along = lambda slopes: lambda own: (own * slopes).sum((-2, -1))
        handed_over = {
            "heads and others' embeddings": through_heads,
            "slopes at the customer": along(along_slopes(sealed)),
            "slopes over real customers": along(along_slopes([m.embed(m.inputs[:1024]) for m in members]).mean(0)),
            "slopes over random points": along(along_slopes(torch.rand(5, 1024, 7, 4) * 2 - 1).mean(0)),
            "slopes at zero": along(along_slopes(torch.zeros(5, 1, 7, 4))),
        }
        for (given, score), method in itertools.product(handed_over.items(), [gradient_times_input, blanked, swapped_with_peers, shapley]):
            if given == "slopes over random points" or method is swapped_with_peers:
                found = method(lambda x: score(member.embed(x)), member.inputs[declined], member.inputs[-PEERS:], member.masks)
                named = [[member.names[c] for c in row.argsort(descending=True)[:4] if row[c] > 0] for row in found]
                yield (given, method.__name__, name), judge(named, effects[name].loc[declined])


def main(program, seed="1"):
    torch.manual_seed(int(seed))
    torch.set_num_threads(2)
    with tempfile.TemporaryDirectory() as work:
        data, folder = Path(work, "data"), Path(work, "cluster")
        run = lambda *words: subprocess.run([program, *map(str, words), "--dir", folder], check=True, stdout=subprocess.PIPE).stdout
        effects = plant(data, np.random.default_rng(int(seed)))
        run("up", "--data", data, "--replicas", 1, "--seed", seed, "--detach")
        try:
            run("train")
            answers = [json.loads(line) for line in run("score", "--explain", *range(10 * DECLINED)).splitlines()]
            answers = [answer for answer in answers if answer["prediction"] == "decline"][:DECLINED]
            declined = [int(answer["customer_id"]) for answer in answers]
            contents = json.loads(run("score", "--receipt", 0))["receipt"]["publication"]["manifest"]["contents"]
            roster = [int(customer) for customer in run("export", "customers", "--count", CUSTOMERS).split()]
            notices = json.loads(run("reasons", "--json", *declined))["notices"]
        finally:
            run("down")
        by_row = {name: effect.loc[roster].reset_index(drop=True) for name, effect in effects.items()}
        results = dict(compare(folder / "stores", contents, by_row, [roster.index(it) for it in declined]))
    reasons = {(it["member"], int(it["customer_id"])): it["reasons"] for it in notices}
    for name, least in itertools.product(MEMBERS, [0, 0.1]):
        named = [[it["column"] for it in reasons[name, customer] if it["log_odds"] > least] for customer in declined]
        results["tribunal reasons", f"above {least}", name] = judge(named, effects[name].loc[declined])
    print(pd.DataFrame(results).T.groupby(level=[0, 1], sort=False).mean().round(3).to_string())

    truth = pd.DataFrame({name: effect.sum(axis=1) - effect.paired / 2 for name, effect in effects.items()}).loc[declined]
    drivers = pd.DataFrame([{it["member"]: it["log_odds"] for it in answer["drivers"]} for answer in answers], declined)[MEMBERS]
    print(f"drivers: first is right {np.mean(drivers.idxmax(axis=1) == truth.idxmax(axis=1)):.3f},",
          f"correlation {np.corrcoef(drivers.values.ravel(), truth.values.ravel())[0, 1]:.3f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
