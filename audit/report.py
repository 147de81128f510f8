"""Checks a model report against scikit-learn, on a real cluster's answers: python audit/report.py TRIBUNAL DATA"""

import json
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

import blake3
import numpy as np
import pandas as pd
from scipy.stats import ks_2samp
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import roc_auc_score

program, data = sys.argv[1], Path(sys.argv[2])
bank = pd.read_parquet(data / "bank.parquet").set_index("customer_id")
CUTOFF = 0.2
# The bank's store names each held-out customer by the hash of their ID.
IDS = {blake3.blake3(str(customer).encode()).digest(): customer for customer in bank.index}


def publish(folder, run, epochs):
    """Trains, and returns the report, and what a gateway says of the held-out customers."""
    tribunal(folder, "train", "--epochs", epochs)
    [file] = folder.glob(f"stores/bank/sealed/{run}/answers/*/*")
    header_bytes = 8 + int(np.fromfile(file, "<u8", count=1)[0])
    keys = np.fromfile(file, [("key", "V32"), ("answer", "V5")], offset=header_bytes)["key"]
    ids = pd.Index([IDS[key.tobytes()] for key in keys], dtype=bank.index.dtype)
    cluster, answers = json.loads((folder / "cluster.json").read_text()), []
    for batch in np.array_split(ids.to_numpy(), len(ids) // 1000 + 1):
        body = json.dumps({"customer_ids": list(map(str, batch)), "explain": True}).encode()
        headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
        with urllib.request.urlopen(urllib.request.Request(cluster["gateways"][0] + "/v1/score/batch", body, headers)) as reply:
            answers += json.load(reply)["answers"]
    answers = pd.DataFrame(answers, index=ids).assign(default=bank["default"].astype(float))
    answers["bench"] = [max(panels, key=lambda panel: len(panel["members"]))["risk"] for panels in answers.panels]
    return json.loads(tribunal(folder, "report", "--json")), answers.assign(certified=answers.status == "certified")


def tribunal(folder, *arguments):
    return subprocess.run([program, *map(str, arguments), "--dir", folder], check=True, capture_output=True).stdout


def pairs(report, before, after):
    """Each figure's name, what the report says, and what the answers do."""
    figures, comparison, known = report["figures"], report["comparison"], after.dropna(subset="default")
    for name, risk in [("served", known.risk), ("bench", known.bench)]:
        auc = roc_auc_score(known.default, risk)
        yield f"{name} AUC", figures[name]["auc"], auc
        yield f"{name} Gini", figures[name]["gini"], 2 * auc - 1
        yield f"{name} KS", figures[name]["ks"], ks_2samp(risk[known.default == 1], risk[known.default == 0]).statistic
    ordered = known.sort_values("risk", kind="stable")
    for at, group in enumerate(figures["calibration"]["groups"]):
        tenth = ordered.iloc[at * len(known) // 10:(at + 1) * len(known) // 10]
        yield "calibration", group["mean_risk"], tenth.risk.mean()
        yield "calibration", group["default_rate"], tenth.default.mean()
    for at in [figures["at_cutoff"], *figures["cutoffs"]]:
        yield "approvals", at["approvals"], (after.risk <= at["cutoff"]).mean()
        yield "default rate", at["default_rate"], after.default[after.risk <= at["cutoff"]].mean()
    at = figures["at_cutoff"]
    served = next(it for it in figures["lending"] if it["cutoff"] == at["cutoff"])["policies"][0]
    for action in ["approve", "approve_limited", "decline", "refer"]:
        yield "actions", served[action], (after.action == action).mean()
    yield "lent to defaulters", served["book"]["defaulted"], ((known.action == "approve") & (known.default == 1)).mean()

    yield "certified", at["certified_approvals"] + at["certified_declines"], after.certified.mean()
    yield "certified default rate", at["certified_default_rate"], after.default[after.action == "approve"].mean()
    for member in figures["members"]:
        yield "could flip", member["could_flip"], np.mean([member["name"] in names for names in after.could_flip])
        yield "alerts", member["alerted"], np.mean([any(it["member"] == member["name"] for it in its) for its in after.alerts])
    edges = [-1, *np.quantile(before.risk, np.arange(1, 10) / 10, method="lower"), 1]
    old, new = (pd.cut(it.risk, edges, duplicates="drop").value_counts(normalize=True, sort=False) for it in (before, after))
    yield "drift", comparison["drift"], ((new - old) * np.log(new / old)).sum()
    yield "earlier AUC", comparison["auc"]["served"], roc_auc_score(known.default, before.risk[known.index])
    yield "earlier certified", comparison["certified"]["served"], before.certified.mean()


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    tribunal(folder, "up", "--data", data, "--replicas", 1, "--seed", 1, "--cutoff", CUTOFF, "--deadline-ms", 5000, "--detach")
    try:
        (_, before), (report, after) = publish(folder, 1, 2), publish(folder, 2, 6)
    finally:
        tribunal(folder, "down")

table = pd.DataFrame(pairs(report, before, after), columns=["figure", "reported", "recomputed"])
table["gap"] = (table.reported - table.recomputed).abs()
print(table.groupby("figure", sort=False).agg(count=("gap", "size"), first=("reported", "first"), worst_gap=("gap", "max")))

labelled = bank.dropna(subset="default").select_dtypes(["number", "bool"])
held, columns = labelled.index.isin(after.index), labelled.drop(columns="default")
trees = HistGradientBoostingClassifier(random_state=0).fit(columns[~held], labelled.default[~held])
own = roc_auc_score(labelled.default[held], trees.predict_proba(columns[held])[:, 1])
print(f"The bank alone: {report['figures']['bank_alone']['auc']:.3f} estimated, {own:.3f} by boosted trees on its numeric columns.")
sys.exit(0 if (table.gap < 1e-9).all() else "The report differs from the answers.")
