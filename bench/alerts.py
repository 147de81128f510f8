"""What the alerts catch, and how many honest customers they refer, on real clusters.

    python bench/alerts.py TRIBUNAL DATA [--cutoff P] [--set FIELD=VALUE]... [--only STUDY...]

The script only edits the members' files and asks a gateway, so it can measure any build. The liar gives
customers who were declined the row of a donor. Donors are ranked by what the liar's columns alone do to
the risk. Needs numpy, pandas, pyarrow, requests and scipy.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
import requests
from scipy.stats import norm

DONORS = {"strongest": 0.0, "10th percentile": 0.1}
# Donors and victims come from this many customers, whose strength is measured.
CANDIDATES = 30_000
VICTIMS = 300
# Each night, each member renews the rows of one customer in thirty, and the bank learns some outcomes.
RENEWED_SHARE = 1 / 30
NEW_LABEL_SHARE = 0.001


class Files:
    """The members' tables, with a row for every customer on the roster in each."""

    def __init__(self, folder):
        tables = {file.stem: pd.read_parquet(file).set_index("customer_id") for file in sorted(folder.glob("*.parquet"))}
        self.dice = np.random.default_rng(OPTIONS.seed)
        self.outcomes = tables["bank"].pop("default").sample(frac=1, random_state=OPTIONS.seed).astype("Int8")
        self.ids, self.labelled = self.outcomes.index, int(0.95 * len(self.outcomes))
        # Rows whose outcomes the bank does not know, like those of people who are applying for a first loan.
        self.applicants = []
        self.tables = {name: table.convert_dtypes().reindex(self.ids) for name, table in tables.items()}

    def write(self, folder, **replaced):
        for name, table in (self.tables | replaced).items():
            if name == "bank":
                rows = np.arange(len(table))
                table = table.assign(default=self.outcomes.where((rows < self.labelled) & ~np.isin(rows, self.applicants)))
            table.reset_index().to_parquet(folder / f"{name}.parquet", compression=None, use_dictionary=False)

    def replayed(self, victims, donors, member=None):
        """A member's table, in which each victim has a donor's row."""
        source = np.arange(len(self.ids))
        source[victims] = donors
        return self.tables[member or OPTIONS.liar].iloc[source].set_axis(self.ids)

    def pass_a_night(self):
        """A renewed row moves towards a random customer's, so that the population stays as it is."""
        self.labelled += int(NEW_LABEL_SHARE * len(self.ids))
        for table in self.tables.values():
            rows, strangers = self.dice.choice(len(table), (2, int(RENEWED_SHARE * len(table))), replace=False)
            for name, column in table.items():
                table.loc[self.ids[rows], name] = self.renewed(column, rows, strangers)

    def renewed(self, column, rows, strangers):
        old, strange, keep = column.iloc[rows], column.iloc[strangers].array, OPTIONS.correlation
        if not pd.api.types.is_any_real_numeric_dtype(column):
            return old.where((self.dice.random(len(rows)) < keep) | old.isna(), strange).array
        known = np.sort(column.dropna().to_numpy(float))

        def normal_score(values):
            low, high = (np.searchsorted(known, values.to_numpy(float, na_value=np.nan), side) for side in ("left", "right"))
            rank = (low + self.dice.random(len(low)) * (high - low)) / len(known)
            return np.where(pd.isna(values), 0, norm.ppf(rank.clip(1e-6, 1 - 1e-6)))

        blend = keep * normal_score(old) + (1 - keep**2) ** 0.5 * normal_score(strange)
        new = known[(norm.cdf(blend) * len(known)).astype(int).clip(max=len(known) - 1)]
        return old.where(old.isna(), pd.array(new).astype(column.dtype)).array


def tribunal(*arguments):
    """Returns the command's progress and warnings."""
    done = subprocess.run([OPTIONS.tribunal, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stderr


class Cluster:
    def __init__(self, files, folder):
        self.files, self.data, self.dir = files, folder / "data", folder / "cluster"

    def command(self, *arguments):
        return tribunal(*arguments, "--dir", self.dir)

    def publish(self, command, **replaced):
        self.files.write(self.data, **replaced)
        # The liar would be believed about a change to its table, so that only the alerts are measured.
        return self.command(*command.split(), "--accept-data-change", OPTIONS.liar)

    def answers(self, rows=slice(None), explain=False):
        cluster, ids = json.loads((self.dir / "cluster.json").read_text()), self.files.ids[rows].astype(str).tolist()

        def batch(start):
            body = {"customer_ids": ids[start : start + 1000], "explain": explain}
            headers = {"Authorization": f"Bearer {cluster['token']}"}
            for _ in range(5):
                reply = requests.post(f"{cluster['gateways'][0]}/v1/score/batch", json=body, headers=headers)
                if reply.ok and all(it["status"] in ("certified", "flagged") for it in reply.json()["answers"]):
                    return reply.json()["answers"]
            raise RuntimeError(f"the cluster is not well: {reply.text[:500]}")

        with ThreadPoolExecutor(2) as pool:
            return [answer for answers in pool.map(batch, range(0, len(ids), 1000)) for answer in answers]

    def approved(self, rows=slice(None)):
        return np.array([answer["prediction"] == "approve" for answer in self.answers(rows)])

    def alerted(self, rows=slice(None), member=None):
        """Whether each customer has a `replay` or `anomaly` alert, on this member or on any."""
        counts = lambda alert: alert["member"] and member in (None, alert["member"])
        return np.array([any(map(counts, answer["alerts"])) for answer in self.answers(rows)])


@contextmanager
def trained(files, **replaced):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(files, Path(folder))
        cluster.data.mkdir()
        files.write(cluster.data, **replaced)
        settings = [word for setting in OPTIONS.set for word in ("--set", setting)]
        cluster.command("up", "--data", cluster.data, "--replicas", 1, "--seed", OPTIONS.seed, "--cutoff", OPTIONS.cutoff, *settings, "--detach")
        try:
            cluster.command("train")
            yield cluster
        finally:
            cluster.command("down")


class Plot:
    """Whom the liar could lie about, and whose rows it could use. Finding out spoils the cluster's alerts."""

    def __init__(self, cluster):
        files, candidates = cluster.files, slice(CANDIDATES)
        self.declined = np.flatnonzero(~cluster.approved())
        # With the other members' columns the same for everyone, only the liar's move the panels.
        fullest = lambda table: table.iloc[candidates].notna().sum(axis=1).argmax()
        others = {name: files.replayed(candidates, fullest(table), name) for name, table in files.tables.items() if name != OPTIONS.liar}
        cluster.publish("refresh" + "".join(f" --accept-data-change {name}" for name in others), **others)
        risks = np.array([[panel["risk"] for panel in answer["panels"]] for answer in cluster.answers(candidates, True)])
        self.strain = np.log(risks / (1 - risks)).sum(axis=1)
        self.safest = np.argsort(self.strain, kind="stable")

    def donors(self, quantile, victims):
        return np.full(len(victims), self.safest[int(quantile * len(self.safest))])

    def on_the_way(self, victims, donors, share):
        """For each victim, a donor who is this share of the way from the victim to the final donor."""
        if share >= 1:
            return donors
        wanted = self.strain[victims] + share * (self.strain[donors] - self.strain[victims])
        return self.safest[np.searchsorted(self.strain[self.safest], wanted - 1e-9)]


def show(name, *shares, digits=1):
    print(f"{name:62}" + "".join(f"{100 * np.mean(share):8.{digits}f}%" for share in shares), flush=True)


def scout(files):
    """Training is deterministic, so what one cluster shows holds for the next."""
    with trained(files) as cluster:
        show("honest first version: customers alerted", cluster.alerted(), digits=2)
        return Plot(cluster)


def replay(files):
    """After an honest version and a night of ordinary change, the liar replays for 1% of the customers."""
    plot = scout(files)
    victims = plot.declined[: len(files.ids) // 100]
    print(f"{'':62}  victims   others  then, after a rollback")
    for way in "refresh", "train, unlabelled", "train, labelled", "update":
        for name, quantile in DONORS.items():
            # A rollback ends no alert, so each lie needs a cluster of its own.
            files = Files(OPTIONS.data)
            files.applicants = victims if way == "train, unlabelled" else []
            with trained(files) as cluster:
                files.pass_a_night()
                lie = files.replayed(victims, plot.donors(quantile, victims))
                if way == "update":
                    cluster.publish("refresh")
                    lie.iloc[victims].reset_index().to_parquet(changed := cluster.data.parent / "changed.parquet")
                    cluster.command("update", "--member", OPTIONS.liar, changed)
                else:
                    cluster.publish(way.split(",")[0], **{OPTIONS.liar: lie})
                shares = [cluster.alerted(victims, OPTIONS.liar), np.delete(cluster.alerted(), victims)]
                cluster.command("rollback")
                shares += [cluster.alerted(victims, OPTIONS.liar), np.delete(cluster.alerted(), victims)]
            show(f"{name} donor, by {way}", *shares, digits=2)


def first_version(files):
    """The liar lies from the start, so there is no history to compare with."""
    plot, sizes = scout(files), {"30": 30, "1%": len(files.ids) // 100, "5%": len(files.ids) // 20}
    print(f"{'victims:':62}" + "".join(f"{name:>9}" for name in sizes))
    for name, quantile in DONORS.items():
        caught = []
        for count in sizes.values():
            victims = files.applicants = plot.declined[:count]
            with trained(files, **{OPTIONS.liar: files.replayed(victims, plot.donors(quantile, victims))}) as cluster:
                caught.append(cluster.alerted(victims, OPTIONS.liar))
        show(f"{name} donor, on a first version: victims alerted", *caught)


def nights(files):
    """Thirty retrains. The liar attacks separate groups of victims, each at its own pace."""
    paces = {
        "at once on night 1": lambda night: 1,
        "withdrawn on night 1, replayed on night 2": lambda night: 1 if night > 1 else None,
        "creeping over 10 nights": lambda night: night / 10,
        "creeping over 30 nights": lambda night: night / 30,
        "at once on night 30": lambda night: night // 30,
    }
    plot, shown = scout(files), [1, 2, 5, 10, 20, 30]
    with trained(files) as cluster:
        groups = [(donor, pace) for donor in DONORS for pace in paces]
        count = min(VICTIMS, len(files.ids) // 300)
        victims = plot.declined[: count * len(groups)].reshape(len(groups), count)
        files.applicants = victims.ravel()
        # The liar keeps the donors' rows as they were, so that its lies do not drift.
        original, alerted, honest = files.tables[OPTIONS.liar].copy(), [], []
        for night in range(1, shown[-1] + 1):
            files.pass_a_night()
            table, lies = files.tables[OPTIONS.liar], []
            for (donor, pace), rows in zip(groups, victims):
                share = paces[pace](night)
                if share is None:
                    table = table.drop(files.ids[rows])
                elif share > 0:
                    donors = plot.on_the_way(rows, plot.donors(DONORS[donor], rows), share)
                    table = table.drop(files.ids[rows])
                    lies.append(original.iloc[donors].set_axis(files.ids[rows]))
            cluster.publish("train", **{OPTIONS.liar: pd.concat([table, *lies])})
            if night in shown:
                alerted.append(cluster.alerted(victims.ravel(), OPTIONS.liar).reshape(victims.shape))
                honest.append(np.delete(cluster.alerted(), victims.ravel()))
        cluster.command("rollback")
        after_rollback = np.delete(cluster.alerted(), victims.ravel())
    print(f"{'night:':62}" + "".join(f"{night:9}" for night in shown))
    show("honest customers alerted", *honest, digits=2)
    show("the same after a rollback from the last night", after_rollback, digits=2)
    for at, (donor, pace) in enumerate(groups):
        show(f"{donor} donor, {pace}", *(night[at] for night in alerted))


STUDIES = {study.__name__: study for study in (replay, first_version, nights)}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("tribunal")
parser.add_argument("data", type=Path)
parser.add_argument("--cutoff", type=float, default=0.12)
parser.add_argument("--set", action="append", default=[], help="passed on to `tribunal up`")
parser.add_argument("--liar", default="telecom")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--correlation", type=float, default=0.95, help="between a customer's row and its renewal")
parser.add_argument("--only", nargs="+", choices=STUDIES, default=STUDIES)
OPTIONS = parser.parse_args()
for name in OPTIONS.only:
    print(f"\n{STUDIES[name].__doc__}")
    STUDIES[name](Files(OPTIONS.data))
