"""The Python client, as pip installed it, against real gateways over TLS."""

import contextlib
import json
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from importlib.resources import files
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import urllib3
from trial import PATIENCE_S, UNKNOWN, eventually
from tribunal_client import Answer, Client, Rejected, Unavailable, gateways
from tribunal_client.frames import tabulate


def expected(cluster, customers, **flags):
    return [Answer.from_json(answer) for answer in cluster.answers(customers, **flags)]


def patient(cluster, **options):
    return Client.from_cluster(cluster.file, timeout_s=PATIENCE_S, batch_timeout_s=PATIENCE_S, **options)


def connections(url):
    """The sockets that this process has open to a gateway."""
    own = set()
    for path in Path("/proc/self/fd").iterdir():
        # Another thread may close a file between the listing and the look.
        with contextlib.suppress(FileNotFoundError):
            own.add(path.readlink().name)
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    port = f":{urllib3.util.parse_url(url).port:04X}"
    return {row[9] for row in sockets if row[2].endswith(port) and f"socket:[{row[9]}]" in own}


@pytest.fixture
def attempts(monkeypatch):
    """The gateway of each request that is sent."""
    urls, post = [], gateways.Gateway.post
    monkeypatch.setattr(gateways.Gateway, "post", lambda self, *rest: urls.append(self.url) or post(self, *rest))
    return urls


def test_the_package_says_that_it_is_typed():
    assert files("tribunal_client").joinpath("py.typed").is_file()


def test_an_answer_has_what_the_gateway_said(cluster):
    customer = max(cluster.customers)
    said = cluster.answers([customer], explain=True)[0]
    with patient(cluster) as client:
        answer = client.score(np.uint64(customer), explain=True)
        assert (answer.customer_id, answer.risk, answer.action) == (str(customer), said["risk"], said["action"])
        assert [panel.risk for panel in answer.panels] == [panel["risk"] for panel in said["panels"]]
        assert [asdict(driver) for driver in answer.drivers] == said["drivers"]
        assert client.score(str(UNKNOWN)).reason == "unknown customer"
        for other in [f"0{customer}", f"+{customer}", customer - 2**64, 'a "quoted" é']:
            stranger = client.score(other)
            assert (stranger.customer_id, stranger.reason) == (str(other), "unknown customer")
        for bad, error in [
            (42.0, TypeError),
            (True, TypeError),
            ("", ValueError),
            ("é" * 65, ValueError),
        ]:
            with pytest.raises(error):
                client.score(bad)


def test_a_cutoff_is_rejected_unless_the_charter_has_a_range(cluster):
    with patient(cluster) as client:
        with pytest.raises(Rejected, match="cutoff_range"):
            client.score(UNKNOWN, cutoff=0.2)
        with pytest.raises(Rejected, match="cutoff_range"):
            client.score_frame(pd.DataFrame({"customer_id": [UNKNOWN]}), cutoff=0.2)


def test_application_ids_come_back(cluster):
    frame = pd.DataFrame({"customer_id": cluster.customers[:2]})
    frame["application_id"] = pd.Series(["A-1", None], dtype="string")
    with patient(cluster) as client:
        assert client.score(UNKNOWN, application_id="A-0").application_id == "A-0"
        pd.testing.assert_series_equal(client.score_frame(frame)["application_id"], frame["application_id"])
        assert client.score_frame(frame)["decision_id"].notna().tolist() == [True, False]
        for index in ["application_id"], ["customer_id", "application_id"]:
            assert client.score_frame(frame.set_index(index))["application_id"].dropna().tolist() == ["A-1"]
        for bad in ["", "x" * 129, "two\nlines", 7]:
            with pytest.raises(Rejected, match=r"applications\[1\].*application_id"):
                client.score_many([UNKNOWN, UNKNOWN], application_ids=["x" * 128, bad])


def test_application_ids_that_have_turned_into_floats_are_refused(cluster):
    frame = pd.DataFrame({"customer_id": cluster.customers[:2], "application_id": [1001, None]})
    with patient(cluster) as client:
        with pytest.raises(TypeError, match="application_id.*Int64"):
            client.score_frame(frame)
        for ids in pd.array([2**53 + 1, None], dtype="Int64"), pd.Categorical([2**53 + 1, None]):
            frame["application_id"] = ids
            assert client.score_frame(frame)["application_id"].dropna().tolist() == [str(2**53 + 1)]
        frame["application_id"] = np.nan
        assert client.score_frame(frame)["application_id"].isna().all()


def test_a_frame_keeps_its_ids_order_and_index(cluster):
    customers = [*cluster.customers, UNKNOWN, *cluster.customers[::-1]]
    index = pd.Index([f"application {row // 2}" for row in range(len(customers))])
    frame = pd.DataFrame({"amount": 1.5, "customer_id": np.array(customers, dtype="uint64")}, index=index)
    risks = {
        int(answer["customer_id"]): answer["risk"]
        for answer in cluster.answers([*cluster.customers, UNKNOWN])
    }
    with patient(cluster) as client:
        scored = client.score_frame(frame)
        pd.testing.assert_series_equal(scored["customer_id"], frame["customer_id"].astype("string"))
        np.testing.assert_array_equal(
            scored["risk"], np.array([risks[customer] for customer in customers], dtype=float)
        )
        few = frame.head(20)
        for same in [
            few.astype({"customer_id": str}),
            few.astype({"customer_id": "UInt64"}),
            few.set_index("customer_id"),
        ]:
            assert client.score_frame(same)["customer_id"].tolist() == list(map(str, customers[:20]))
        assert client.score_frame(frame.head(0)).dtypes.equals(scored.dtypes)
        with pytest.raises(TypeError):
            client.score_frame(few.astype({"customer_id": float}))


def test_a_frame_with_alerts_can_be_saved(cluster, tmp_path):
    answer = cluster.answers(cluster.customers[:1])[0]
    alerts = [{"member": "telecom", "kind": "replay"}, {"member": None, "kind": "no_record"}]
    answers = [answer | {"alerts": []}, answer | {"alerts": alerts}]
    frame = tabulate([answers], pd.RangeIndex(2))
    frame.to_parquet(tmp_path / "scored.parquet")
    assert [list(cell) for cell in pd.read_parquet(tmp_path / "scored.parquet")["alerts"]] == [[], alerts]
    assert json.loads(frame.to_json(orient="records"))[1]["alerts"] == alerts


def test_tokens_and_authorities(cluster):
    with pytest.raises(Rejected, match="401"):
        Client(cluster.urls, "wrong", authority=cluster.authority, timeout_s=PATIENCE_S).score(1)
    with pytest.raises(Unavailable, match="certificate"):
        Client(cluster.urls, cluster.token, timeout_s=PATIENCE_S).score(1)
    with pytest.raises(ValueError, match="https"):
        Client(["http://gateway.example"], cluster.token)
    # Python is this strict by default since 3.13.
    strict = ssl.create_default_context(cafile=cluster.authority)
    strict.verify_flags |= ssl.VERIFY_X509_STRICT
    assert urllib3.PoolManager(ssl_context=strict).request("GET", f"{cluster.urls[0]}/healthz").status == 200


def test_a_gateway_is_killed_under_many_threads(alone, cluster):
    customers = cluster.customers[:600]
    answers = expected(cluster, customers)
    others, opened = connections(cluster.urls[1]), set()

    def score(row):
        if row == 200:
            cluster.gateways[0].kill()
        if row % 50 == 0:
            opened.update(connections(cluster.urls[1]) - others)
        return client.score(customers[row])

    with patient(cluster, connections=3) as client, ThreadPoolExecutor(32) as threads:
        assert list(threads.map(score, range(len(customers)))) == answers
        assert len(opened) == 1
        cluster.gateways[1].kill()
        with pytest.raises(Unavailable, match="refused"):
            client.score(1)


def test_a_paused_gateway_is_passed_over_until_it_has_rested(cluster, attempts, monkeypatch):
    customers, paused = cluster.customers[:20], cluster.urls[0]
    answers, now = expected(cluster, customers), [0.0]
    monkeypatch.setattr(gateways, "monotonic", lambda: now[0])
    with Client.from_cluster(cluster.file, timeout_s=2) as client:
        assert [client.score(customer) for customer in customers] == answers
        cluster.gateways[0].pause()
        attempts.clear()
        assert [client.score(customer) for customer in customers] == answers
        assert attempts.count(paused) == 1

        cluster.gateways[0].resume()
        now[0] += gateways.REST_S + 1
        assert [client.score(customer) for customer in customers] == answers
        assert attempts.count(paused) == 1 + len(customers) // 2


@pytest.mark.parametrize("trouble, reason", [({"hasty": True}, "overload"), ({"ledger": False}, "no version")])
def test_a_refusal_stands_only_if_no_gateway_does_better(cluster, trouble, reason):
    customers = cluster.customers[:64]
    answers = expected(cluster, customers)
    cluster.alter_first_gateway(**trouble)
    alone = Client(cluster.urls[:1], cluster.token, authority=cluster.authority, timeout_s=PATIENCE_S)
    with cluster.overloading_first_gateway() if "hasty" in trouble else contextlib.nullcontext():
        eventually(lambda: (alone.score(customers[0]).reason or "").startswith(reason))
        # A new client begins with the first gateway.
        for _ in range(10):
            assert patient(cluster).score_many(customers) == answers
            assert patient(cluster).score(customers[0]) == answers[0]


def test_a_field_that_the_charter_lacks_is_rejected(cluster):
    customers = cluster.customers[:2]
    frame = pd.DataFrame({"customer_id": customers, "amount": [None, 12000]})
    with patient(cluster) as client:
        with pytest.raises(Rejected, match="`amount` is not an application field"):
            client.score(customers[0], application={"amount": 12000})
        with pytest.raises(Rejected, match=r"applications\[1\].*`amount`"):
            client.score_frame(frame, fields=["amount"])
        with pytest.raises(TypeError, match="amount"):
            client.score(customers[0], application={"amount": "12000"})
        assert client.score(customers[0], application={}).application == {}


def test_a_thousand_long_applications_are_split_to_fit_a_gateway(cluster):
    # JSON spells each of these letters with six bytes.
    ids = [f"{'é' * 120}{number}" for number in range(1000)]
    with patient(cluster) as client:
        answers = client.score_many([UNKNOWN] * len(ids), application_ids=ids)
    assert [answer.application_id for answer in answers] == ids


def test_a_fork_works_before_the_first_call_and_is_told_why_it_cannot_afterwards(cluster):
    script = f"""
import os, signal, tribunal_client
client = tribunal_client.Client.from_cluster({str(cluster.file)!r}, timeout_s={PATIENCE_S})
for _ in range(2):
    if os.fork() == 0:
        signal.alarm({round(PATIENCE_S)})
        try:
            print(client.score({UNKNOWN!r}).status, flush=True)
        except RuntimeError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
    client.score({UNKNOWN!r})
"""
    done = subprocess.run([sys.executable, "-S", "-B", "-c", script], capture_output=True, text=True, check=True)
    before, after = done.stdout.splitlines()
    assert before == "refused" and "forked" in after
