"""Arguments that would be misread are refused, or paired as pandas pairs them, before anything is sent."""

import io
import json

import numpy
import pandas
import pytest
from tribunal_client import Client, Intake

NOWHERE = ["http://127.0.0.1:1"]
FRAME = pandas.DataFrame({"customer_id": ["a", "b", "c"], "product": ["auto", "card", "home"]})


class Sent(Exception):
    pass


@pytest.fixture
def client(monkeypatch):
    def ask(_client, _path, body, _patience):
        raise Sent({it["customer_id"]: it["product"] for it in json.loads(body)["applications"]})

    monkeypatch.setattr(Client, "_ask", ask)
    with Client(NOWHERE, "token") as client:
        yield client


@pytest.mark.parametrize("rows", [[0, 1, 2], [2, 1, 0], [2, 0]])
def test_each_row_gets_its_own_product_in_any_order(client, rows):
    with pytest.raises(Sent) as sent:
        client.score_frame(FRAME.iloc[rows], product=FRAME["product"])
    assert sent.value.args[0] == dict(FRAME.iloc[rows].values)


def test_series_that_cannot_be_paired_are_refused(client):
    with pytest.raises(ValueError, match="index"):
        client.score_frame(FRAME, product=FRAME["product"].set_axis([3, 4, 5]))
    with pytest.raises(ValueError, match="indexes"):
        client.score_many(FRAME["customer_id"].iloc[::-1], product=FRAME["product"])


@pytest.mark.parametrize("customers", [FRAME[["customer_id"]], {"customer_id": ["a"]}, "a"])
def test_the_name_of_a_column_is_never_scored_or_erased(client, customers):
    with pytest.raises(TypeError, match="list of IDs"):
        client.score_many(customers)
    with Intake(NOWHERE, "token", deadline_s=1) as intake, pytest.raises(TypeError, match="list of IDs"):
        intake.erase(customers)


def test_an_id_or_a_token_that_cannot_be_sent_is_not_taken_for_an_outage():
    with Intake(NOWHERE, "token", deadline_s=1) as intake, pytest.raises(ValueError, match="ASCII"):
        intake.update([{"customer_id": "a"}], id="löhne-märz")
    for kind in (Intake, Client):
        with pytest.raises(ValueError, match="token"):
            kind(NOWHERE, "token\n")


def sent_rows(monkeypatch, rows):
    def submit(_intake, _path, body, *_):
        raise Sent(body)

    monkeypatch.setattr(Intake, "_submit", submit)
    with Intake(NOWHERE, "token") as intake, pytest.raises(Sent) as sent:
        intake.update(rows)
    return sent.value.args[0]


def test_an_index_is_sent_once_if_it_has_a_name(monkeypatch):
    for frame in (
        FRAME.set_index("customer_id"),
        FRAME.set_index("customer_id", drop=False),
        FRAME.set_index("customer_id", append=True),
    ):
        assert pandas.read_parquet(io.BytesIO(sent_rows(monkeypatch, frame))).to_dict("list") == FRAME.to_dict("list")
    with pytest.raises(ValueError, match="customer_id"):
        sent_rows(monkeypatch, FRAME.set_index("customer_id").assign(customer_id=["c", "b", "a"]))


def test_the_nulls_and_times_of_pandas_and_numpy_keep_their_meaning(monkeypatch):
    nulls = [pandas.NA, pandas.NaT, numpy.datetime64("NaT", "ns"), numpy.timedelta64("NaT", "ns")]
    times = [numpy.datetime64("2026-01-31T09:30", unit) for unit in ("m", "s", "ns")]
    lines = sent_rows(monkeypatch, [{"customer_id": "a", "x": it} for it in nulls + times]).splitlines()
    cells = [json.loads(line)["x"] for line in lines]
    assert cells[:4] == [None] * 4
    assert [it[:19] for it in cells[4:]] == ["2026-01-31T09:30:00"] * 3
    with pytest.raises(TypeError, match="a cell must be"):
        sent_rows(monkeypatch, [{"customer_id": "a", "x": numpy.timedelta64(5, "ns")}])
