"""Both top layers on running clusters, beside LightGBM on the bank's columns and on pooled data.

    pip install lightgbm scikit-learn pandas pyarrow requests
    python bench/layers.py DATA... [--program target/release/tribunal] [--folds 3] [--holding 0.7 0.15] [--set FIELD=VALUE]...

DATA has one Parquet file for each member. Each fold hides a quarter of the labels from everything, and is judged on them.
Past four, the folds are dealt anew. `--holding` drops rows at random in each fold, until the other members hold from the
first share of their rows down to the second.

    gain, low, high    the percentage of pooled LightGBM's gain in AUC over the bank alone, and its 90% interval over customers
    holds 1, holds 2   the share of predictions that so many members could not flip, when 80% are approved
    referred           the share with an alert
    profit, liar, pair under `offer`, where pooled LightGBM is 100: with no liar, with the worst one, and the worst two

The cut-off is 1.5 times the default rate, and a loan breaks even there. Liars set their panels at will for each applicant
whom pooled data would decline, and raise no alert. Profits take no account of referrals.
"""

import argparse
import json
import subprocess
import tempfile
from itertools import combinations
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from scipy.special import logit
from sklearn.metrics import roc_auc_score

LOSS, REDUCED, CERTAIN = 0.6, 0.25, 30.0
Panels = dict[frozenset[str], np.ndarray]
"""Each panel's log-odds."""
Outcome = tuple[np.ndarray, np.ndarray, list[tuple[np.ndarray, np.ndarray]]]
"""The risk, the offer's risk, and the risk's bounds against one liar and two, all in log-odds."""


def anchored(panels: Panels) -> Outcome:
    bank, *pairs = panels.values()
    news = np.sort(0.8 * (np.array(pairs) - bank), axis=0)
    terms = news.clip(-0.3, 0.4)
    risk = bank + terms.sum(0)
    bounds = [(risk - terms[-k:].sum(0) - 0.3 * k, risk - terms[:k].sum(0) + 0.4 * k) for k in (1, 2)]
    return risk, np.minimum(bounds[0][1], bank + news.clip(-0.3, 1.5).sum(0)), bounds


def voted(panels: Panels) -> Outcome:
    everyone = max(panels, key=len)
    absent = np.array([[said for panel, said in panels.items() if member not in panel] for member in everyone])
    floor, ceiling, top, bench = absent.min(1).max(0), absent.max(1).min(0), absent.max((0, 1)), panels[everyone]
    offer = np.maximum(bench, absent.mean(1).max(0) - 0.2).clip(floor, np.minimum(ceiling + 0.6, top))
    return bench.clip(floor, ceiling), offer, [(absent.min((0, 1)), top)]


RULES = {"panels": voted, "anchored": anchored}


def boosted(table: pd.DataFrame, labels: np.ndarray, hidden: np.ndarray) -> np.ndarray:
    stop = np.random.default_rng(0).random(len(labels)) < 0.1
    settings = {"objective": "binary", "learning_rate": 0.05, "num_leaves": 15, "early_stopping_round": 50}
    settings |= {"min_data_in_leaf": 200, "feature_fraction": 0.4 if table.shape[1] > 6 else 0.8}
    settings |= {"max_bin": 63 if table.shape[1] > 30 else 255, "verbose": -1, "num_threads": 2}
    known, held = (lightgbm.Dataset(table[rows], labels[rows]) for rows in (~hidden & ~stop, ~hidden & stop))
    return np.asarray(lightgbm.train(settings, known, 2000, [held]).predict(table[hidden], raw_score=True))


def served(tables: dict[str, pa.Table], hidden: np.ndarray, terms: list[str], program: Path, seed: int) -> list[dict[str, Any]]:
    """The hidden customers' answers, from a cluster that has trained on the others."""
    bank = tables["bank"]
    with tempfile.TemporaryDirectory() as scratch:
        folder, cluster = Path(scratch, "data"), Path(scratch, "cluster")
        folder.mkdir()
        labels = pa.array(bank["default"].to_numpy(), mask=hidden)
        for member, table in (tables | {"bank": bank.drop_columns("default").append_column("default", labels)}).items():
            pq.write_table(table, folder / f"{member}.parquet")

        def tribunal(*arguments: str) -> None:
            subprocess.run([program, *arguments, "--dir", cluster], check=True, capture_output=True)

        terms = ["held_out=0.0", "policy.flagged='offer'", "serving.presence_ms=5000", *terms]
        tribunal("up", f"--data={folder}", "--replicas=1", f"--seed={seed}", "--detach", *(f"--set={it}" for it in terms))
        try:
            tribunal("train")
            listed, answers = json.loads((cluster / "cluster.json").read_text()), []
            customers = [str(it) for it in bank["customer_id"].filter(hidden).to_pylist()]
            for first in range(0, len(customers), 1000):
                body = {"customer_ids": customers[first : first + 1000], "explain": True}
                headers = {"authorization": f"Bearer {listed['token']}"}
                reply = requests.post(f"{listed['gateways'][0]}/v1/score/batch", json=body, headers=headers, timeout=60)
                answers += reply.json()["answers"]
            return answers
        finally:
            tribunal("down")


def judge(layer: str, answers: list[dict[str, Any]], labels: np.ndarray, pooled: np.ndarray, cutoff: float) -> dict[str, float]:
    seats = [frozenset(panel["members"]) for panel in answers[0]["panels"]]
    panels = dict(zip(seats, logit([[panel["risk"] for panel in answer["panels"]] for answer in answers]).T))
    risk, _, bounds = RULES[layer](panels)
    assert np.allclose(risk, logit([answer["risk"] for answer in answers]))
    margin, edge = LOSS * cutoff / (1 - cutoff), logit(cutoff)
    earned, is_bad = margin - (margin + LOSS) * labels, pooled > edge

    def profit(liars: tuple[str, ...]) -> float:
        told = {it: np.where(is_bad & bool(it & set(liars)), -CERTAIN, said) for it, said in panels.items()}
        risk, offer, _ = RULES[layer](told)
        return float(100 * earned @ np.select([risk > edge, offer > edge], [0, REDUCED], 1) / earned[~is_bad].sum())

    figures = {"AUC": roc_auc_score(labels, risk), "referred": 100 * np.mean([it["action"] == "refer" for it in answers])}
    for count, (low, high) in enumerate(bounds, 1):
        figures[f"holds {count}"] = 100 * ((high <= np.quantile(risk, 0.8)) | (low > np.quantile(risk, 0.8))).mean()
    suspects = sorted(frozenset.union(*seats) - {"bank"})
    for count, name in enumerate(["profit", "liar", "pair"]):
        figures[name] = min(profit(liars) for liars in combinations(suspects, count))
    return figures


def gain(labels: np.ndarray, folds: list[tuple[np.ndarray, list[np.ndarray]]]) -> dict[str, float]:
    """Each fold has its hidden customers, and their scores by the bank alone, by the layer and by pooled data."""

    def share(weights: np.ndarray) -> float:
        aucs = [[roc_auc_score(labels[rows], it, sample_weight=weights[rows]) for it in scores] for rows, scores in folds]
        alone, layer, pooled = np.mean(aucs, axis=0)
        return float(100 * (layer - alone) / (pooled - alone))

    resampled = [share(np.random.default_rng(seed).poisson(1, len(labels))) for seed in range(200)]
    return dict(zip(["gain", "low", "high"], [share(np.ones(len(labels))), *np.quantile(resampled, [0.05, 0.95])]))


def thinned(tables: dict[str, pa.Table], most: float, least: float, fold: int) -> dict[str, pa.Table]:
    """The members take turns at each share."""
    others, coins = sorted(set(tables) - {"bank"}), np.random.default_rng(1000 + fold)
    shares = np.roll(np.linspace(most, least, len(others)), fold + fold // 4)
    return tables | {it: tables[it].filter(coins.random(len(tables[it])) < share) for it, share in zip(others, shares)}


def measure(data: Path, options: argparse.Namespace) -> pd.DataFrame:
    whole = {file.stem: pq.read_table(file) for file in sorted(data.glob("*.parquet"))}
    bank = whole["bank"].to_pandas().set_index("customer_id")
    labels = bank.pop("default").to_numpy(int)
    cutoff, lines = 1.5 * labels.mean(), []
    scores: dict[str, list[tuple[np.ndarray, list[np.ndarray]]]] = {layer: [] for layer in options.layers}
    for fold in range(options.folds):
        tables = thinned(whole, options.holding[0], options.holding[1], fold)
        others = [it.to_pandas().set_index("customer_id").reindex(bank.index) for name, it in tables.items() if name != "bank"]
        table = pd.concat([bank, *others], axis=1, ignore_index=True)
        table = table.astype({it: "float32" if pd.api.types.is_numeric_dtype(table[it]) else "category" for it in table})
        order = bank.index.argsort().argsort() if fold < 4 else np.random.default_rng(fold // 4).permutation(len(bank))
        hidden = order % 4 == fold % 4
        pooled, alone = (boosted(it, labels, hidden) for it in (table, table.iloc[:, : bank.shape[1]]))
        lines.append({"model": "the bank alone", "AUC": roc_auc_score(labels[hidden], alone)})
        for layer in options.layers:
            terms = [f"top_layer='{layer}'", f"cutoff={cutoff}", *options.set]
            answers = served(tables, hidden, terms, options.program, fold)
            lines.append({"model": layer} | judge(layer, answers, labels[hidden], pooled, cutoff))
            scores[layer].append((hidden, [alone, np.array([it["risk"] for it in answers]), pooled]))
        lines.append({"model": "pooled", "AUC": roc_auc_score(labels[hidden], pooled)})
    gains = pd.DataFrame({layer: gain(labels, folds) for layer, folds in scores.items()})
    return pd.DataFrame(lines).groupby("model", sort=False).mean().join(gains.T)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, nargs="+")
    parser.add_argument("--program", type=Path, default="target/release/tribunal")
    parser.add_argument("--folds", type=int, default=3)
    parser.add_argument("--holding", type=float, nargs=2, default=[1, 1], metavar=("MOST", "LEAST"))
    parser.add_argument("--layers", nargs="+", choices=list(RULES), default=list(RULES))
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    options = parser.parse_args()
    for data in options.data:
        means = measure(data, options)
        print(f"\n{data.name}\n{means.round(dict.fromkeys(means, 1) | {'AUC': 4}).to_string(na_rep='-')}", flush=True)


if __name__ == "__main__":
    main()
