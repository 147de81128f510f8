"""What each policy earns a lender, with every member honest and with one liar, measured on a real cluster.

    pip install lightgbm pandas pyarrow scikit-learn scipy
    cargo build --release
    python bench/offers.py DATA [--folds 4] [--label-epsilon off] [--set FIELD=VALUE]...

DATA has one Parquet file for each member. A quarter of the labels is hidden from the bank, and the answers
are judged on those customers. The cut-off is 1.5 times the default rate. A default loses 60% of what was lent,
and a good loan earns the margin that breaks even at the cut-off. An application that is referred earns nothing.
Every profit is a percentage of what LightGBM earns on all members' columns at once.

The cluster serves the `offer` policy. The other policies, and the lies, are worked out here from its panels, by a
rule that must first reproduce every offer and action that was served. The liar is stronger than a real one: it
knows who is a bad risk, it sets its own panels and the bench to whatever suits it, and no alert catches it.
Each column shows the member whose lie is worst.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from dataclasses import dataclass, replace
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
from scipy.special import expit, logit
from sklearn.metrics import roc_auc_score

BANK, LOSS, TARGETED = "bank", 0.6, 0.05
# The defaults of the charter's `[policy]`.
MAX_DISCOUNT, MAX_SURCHARGE, REDUCED_LIMIT = 0.2, 0.6, 0.25
SHARE_LENT = {"approve": 1, "approve_limited": REDUCED_LIMIT, "decline": 0, "refer": 0}
# In log-odds.
CERTAIN = 30.0
CALL_CUSTOMERS, CALL_ATTEMPTS = 1000, 50
FOLDS = 4
BOOSTING = {
    "objective": "binary",
    "learning_rate": 0.05,
    "num_leaves": 15,
    "min_data_in_leaf": 200,
    "feature_fraction": 0.4,
    "early_stopping_round": 50,
    "num_threads": 4,
    "deterministic": True,
    "verbose": -1,
}


@dataclass(frozen=True)
class Panels:
    """Each applicant's log-odds from each panel. The last panel is the bench."""

    seats: list[list[str]]
    log_odds: np.ndarray
    alerted: np.ndarray
    cutoff: float

    def with_lie(self, liar, log_odds):
        return replace(self, log_odds=np.where([liar in seated for seated in self.seats], log_odds, self.log_odds))

    def suspects(self, trust_bank):
        return [member for member in self.seats[-1] if not (trust_bank and member == BANK)]

    def risks(self, trust_bank):
        """The bench's log-odds when clamped, the offer's, and the highest panel's."""
        counts = np.array([BANK in seated or not trust_bank for seated in self.seats])
        absent = ([suspect not in seated for seated in self.seats] for suspect in self.suspects(trust_bank))
        untouched = np.array([self.log_odds[:, counts & panels] for panels in absent])
        floor, ceiling = untouched.min(axis=2).max(axis=0), untouched.max(axis=2).min(axis=0)
        bench, highest = self.log_odds[:, -1], untouched.max(axis=(0, 2))
        offer = np.maximum(bench, untouched.mean(axis=2).max(axis=0) - MAX_DISCOUNT)
        return bench.clip(floor, ceiling), offer.clip(floor, np.minimum(ceiling + MAX_SURCHARGE, highest)), highest

    def lent(self, policy, trust_bank=False):
        """The share of the full amount that each applicant gets without a review."""
        clamped, offer, highest = (risk <= logit(self.cutoff) for risk in self.risks(trust_bank))
        by_policy = {"strict": highest, "prediction": clamped, "offer": np.where(offer, 1, REDUCED_LIMIT * clamped)}
        return np.where(self.alerted, 0.0, by_policy[policy])


def score(cluster, customers):
    described = json.loads((cluster / "cluster.json").read_text())
    headers = {"Authorization": f"Bearer {described['token']}", "Content-Type": "application/json"}
    body = json.dumps({"customer_ids": [str(customer) for customer in customers], "explain": True}).encode()
    for _ in range(CALL_ATTEMPTS):
        with urllib.request.urlopen(urllib.request.Request(f"{described['gateways'][0]}/v1/score/batch", body, headers)) as reply:
            answers = json.load(reply)["answers"]
        if all(answer["status"] in ("certified", "flagged") for answer in answers):
            return answers
        time.sleep(1)
    sys.exit("the cluster gives no full answers")


def serve(arguments, applicants, cutoff):
    """Trains a cluster without the applicants' labels, and returns its answers about them."""
    with tempfile.TemporaryDirectory() as scratch:
        data, cluster = Path(scratch, "data"), Path(scratch, "cluster")

        def tribunal(*words):
            done = subprocess.run([arguments.tribunal, *map(str, words), "--dir", cluster], capture_output=True, text=True, check=False)
            if done.returncode:
                sys.exit(done.stderr)

        data.mkdir()
        for file in arguments.data.glob("*.parquet"):
            shutil.copyfile(file, data / file.name)
        bank = pd.read_parquet(data / f"{BANK}.parquet")
        bank["default"] = bank["default"].astype("Int8").mask(bank["customer_id"].astype("uint64").isin(applicants))
        bank.to_parquet(data / f"{BANK}.parquet")
        terms = ['policy.flagged="offer"', "serving.presence_ms=5000", *arguments.set]
        tribunal("up", "--data", data, "--cutoff", cutoff, "--label-epsilon", arguments.label_epsilon, "--seed", arguments.seed,
                 "--replicas", 1, "--deadline-ms", 5000, "--detach", *(f"--set={term}" for term in terms))
        try:
            tribunal("train")
            calls = (applicants[at : at + CALL_CUSTOMERS] for at in range(0, len(applicants), CALL_CUSTOMERS))
            return [answer for customers in calls for answer in score(cluster, customers)]
        finally:
            tribunal("down")


def panels_of(answers, cutoff, trust_bank):
    risks = np.array([[panel["risk"] for panel in answer["panels"]] for answer in answers])
    seats = [panel["members"] for panel in answers[0]["panels"]]
    alerted = np.array([bool(answer["alerts"]) for answer in answers])
    panels = Panels(seats, logit(risks).clip(-CERTAIN, CERTAIN), alerted, cutoff)
    np.testing.assert_allclose(expit(panels.risks(trust_bank)[1]), [answer["offer"]["risk"] for answer in answers], atol=1e-9)
    np.testing.assert_array_equal(panels.lent("offer", trust_bank), [SHARE_LENT[answer["action"]] for answer in answers])
    return panels


def read(folder: Path) -> tuple[list[pd.DataFrame], pd.Series]:
    """Each member's columns, and the labels, in the order of their IDs, which must be unsigned integers."""
    files = sorted(folder.glob("*.parquet"))
    tables = [pd.read_parquet(file).astype({"customer_id": "uint64"}).set_index("customer_id") for file in files]
    labels = next(table for table in tables if "default" in table).pop("default").dropna().sort_index()
    return [table.reindex(labels.index) for table in tables], labels


def boosted(tables, labels, is_applicant):
    """LightGBM's probabilities for the applicants. A tenth of the other customers tell it when to stop."""
    columns = pd.concat(tables, axis=1, ignore_index=True)
    columns = columns.astype(dict.fromkeys(columns.select_dtypes(exclude="number").columns, "category"))
    is_check = ~is_applicant & (np.random.default_rng(0).random(len(labels)) < 0.1)
    taught, check = (lightgbm.Dataset(columns[rows], labels[rows]) for rows in (~is_applicant & ~is_check, is_check))
    return lightgbm.train(BOOSTING, taught, 2000, [check]).predict(columns[is_applicant])


class Book:
    """The applicants, with what a full loan to each earns. LightGBM on all columns says who is a bad risk."""

    def __init__(self, defaulted, risks, cutoff):
        margin = LOSS * cutoff / (1 - cutoff)
        self.earned, self.expected = (margin - (margin + LOSS) * default for default in (defaulted, risks))
        self.is_bad = risks > cutoff

    def profit(self, lent):
        return 100 * self.earned @ lent / self.earned[~self.is_bad].sum()

    def attacked(self, lent, lied, victims):
        """The profit when the liar picks the victims that cost the lender most, and when it takes them all."""
        harm = np.where(victims, self.expected * (lent - lied), 0)
        picked = np.zeros(len(lent), bool)
        picked[np.argsort(-harm)[: int(TARGETED * victims.sum())]] = True
        return [self.profit(np.where(chosen, lied, lent)) for chosen in (picked & (harm > 0), victims)]

    def judge(self, lent, lies):
        """`lies` has, for each liar, what is lent when it favours everyone, and when it smears everyone."""
        selling = np.min([self.attacked(lent, favoured, self.is_bad) for favoured, _ in lies], axis=0)
        spoiling = np.min([self.attacked(lent, smeared, ~self.is_bad) for _, smeared in lies], axis=0)
        return {
            "full": 100 * np.mean(lent == 1),
            "limited": 100 * np.mean(lent == REDUCED_LIMIT),
            "honest": self.profit(lent),
            "sells 5%": selling[0],
            "sells all": selling[1],
            "for sale": 100 * max(favoured[self.is_bad].mean() for favoured, _ in lies),
            "spoils 5%": spoiling[0],
            "spoils all": spoiling[1],
        }


def measure(arguments, fold):
    tables, labels = read(arguments.data)
    bank = tables[sorted(file.stem for file in arguments.data.glob("*.parquet")).index(BANK)]
    is_applicant = np.arange(len(labels)) % FOLDS == fold
    applicants, labels = labels.index[is_applicant], labels.to_numpy(int)
    cutoff = 1.5 * labels[~is_applicant].mean()

    answers = serve(arguments, applicants, cutoff)
    panels = panels_of(answers, cutoff, "policy.trust_label_holder=true" in arguments.set)
    everyone, alone = boosted(tables, labels, is_applicant), boosted([bank], labels, is_applicant)
    book, nothing = Book(labels[is_applicant], everyone, cutoff), np.zeros(len(applicants))

    def policy(name, trust_bank=False):
        lies = [
            [panels.with_lie(liar, lie).lent(name, trust_bank) for lie in (-CERTAIN, CERTAIN)]
            for liar in panels.suspects(trust_bank)
        ]
        return book.judge(panels.lent(name, trust_bank), lies)

    offer, bank_alone = panels.lent("offer"), 1.0 * (alone <= cutoff)
    risks = {"pooled": everyone, "bank alone": alone, "served": [it["risk"] for it in answers], "offer": [it["offer"]["risk"] for it in answers]}
    aucs = ", ".join(f"{name} {roc_auc_score(labels[is_applicant], risk):.4f}" for name, risk in risks.items())
    flagged = np.mean([answer["status"] == "flagged" for answer in answers])
    print(f"fold {fold}: cut-off {cutoff:.3f}, {flagged:.1%} flagged, {panels.alerted.mean():.2%} alerted. AUC: {aucs}")
    rows = {
        "strict, or refer with no reviews": policy("strict"),
        "offer": policy("offer"),
        "offer, and the liar raises alerts": book.judge(offer, [(offer, nothing)]),
        "strict, bank trusted": policy("strict", trust_bank=True),
        "offer, bank trusted": policy("offer", trust_bank=True),
        "acting on the prediction": policy("prediction"),
        "pooled LightGBM": book.judge(1.0 * ~book.is_bad, [(nothing + 1, nothing)]),
        "the bank alone": book.judge(bank_alone, [(bank_alone, bank_alone)]),
    }
    return pd.DataFrame(rows).T


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--folds", type=int, choices=range(1, FOLDS + 1), default=1, help="quarters to hide in turn")
    parser.add_argument("--label-epsilon", default="off")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE", help="a term of the charter")
    parser.add_argument("--tribunal", default="target/release/tribunal")
    arguments = parser.parse_args()
    folds = [measure(arguments, fold) for fold in range(arguments.folds)]
    print((sum(folds) / len(folds)).round(1).to_string())
    print(pd.DataFrame({f"honest, fold {fold}": table["honest"] for fold, table in enumerate(folds)}).round(1).to_string())


if __name__ == "__main__":
    main()
