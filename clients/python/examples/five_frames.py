"""From five pandas frames to a report and scored applications, on one machine.

    python five_frames.py TABLE.csv OUT

The table is "Default of Credit Card Clients" (I-Cheng Yeh, UCI Machine Learning Repository, CC BY 4.0), which has
30,000 real customers. docs/installing.md says where to get it. To use your own data, replace `frames`.

The bank holds the one column that matters most here, so expect the report to say that the others add nothing to it.
"""

import subprocess
import sys
from pathlib import Path

import pandas
from tribunal_client import Client

table, out = pandas.read_csv(sys.argv[1], index_col="ID").rename_axis("customer_id"), Path(sys.argv[2])

# One in ten plays a new applicant. A label that is missing means: score this customer, but do not learn from them.
applicants = table.sample(frac=0.1, random_state=0)
labels = table["DEFAULT"].drop(applicants.index).astype("Int8")

# Each member has its own columns about the same customers, and the bank has the labels too. A member can move a
# decision only as far as the others agree, so each gets some repayment history. Sex, age and marriage are left out.
frames = {
    "bank": table[["LIMIT_BAL", "PAY_0", "BILL_AMT1", "PAY_AMT1"]].assign(default=labels),
    "insurer": table[["PAY_2", "BILL_AMT2", "PAY_AMT2"]],
    "payroll": table[["EDUCATION", "PAY_3", "BILL_AMT3", "PAY_AMT3"]],
    "retailer": table[["PAY_4", "BILL_AMT4", "PAY_AMT4"]],
    "telecom": table[["PAY_5", "PAY_6", "BILL_AMT5", "BILL_AMT6", "PAY_AMT5", "PAY_AMT6"]],
}
(out / "data").mkdir(parents=True)
for member, frame in frames.items():
    frame.reset_index().to_parquet(out / "data" / f"{member}.parquet")


def tribunal(*arguments):
    subprocess.run(["tribunal", *arguments, "--dir", out / "cluster"], check=True)


# 22% of these customers default, so the cut-off is high. The noise that hides labels from the other members
# needs over 100,000 customers, so it is turned off.
tribunal("up", "--data", out / "data", "--replicas", "1", "--cutoff", "0.33", "--label-epsilon", "off", "--detach")
try:
    tribunal("train")
    tribunal("report", "--out", out / "report.html")
    with Client.from_cluster(out / "cluster" / "cluster.json") as client:
        answers = client.score_frame(applicants)
finally:
    tribunal("down")

scored = answers[["status", "prediction", "action", "risk"]].assign(default=applicants["DEFAULT"])
scored.to_csv(out / "scored.csv")
print(scored.groupby(["status", "action"])["default"].agg(applicants="size", default_rate="mean").round(3))
