"""`Intake` against a stand-in for an embedder, which needs no cluster."""

import json
import threading
import warnings
from collections.abc import Iterator
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from tribunal_client import Intake, IntakeWarning, Unavailable, Withheld, intake
from tribunal_client.gateways import Gateway


class Embedder(BaseHTTPRequestHandler):
    bodies: list[bytes]
    acknowledged: dict[str, Any]
    served: dict[str, Any]

    def do_POST(self) -> None:
        self.bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.reply({"rows": 1, "position": 7, **self.acknowledged})

    def do_GET(self) -> None:
        self.reply({"revision": 17, **self.served})

    def reply(self, content: dict[str, Any]) -> None:
        body = json.dumps(content).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def member() -> Iterator[Intake]:
    Embedder.bodies, Embedder.acknowledged, Embedder.served = [], {}, {}
    with ThreadingHTTPServer(("127.0.0.1", 0), Embedder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with Intake([f"http://127.0.0.1:{server.server_port}"], "token") as client:
            yield client
        server.shutdown()


class Clock:
    """Time that passes only when it is told to."""

    now = 0.0

    def monotonic(self) -> float:
        return self.now

    def sleep(self, seconds: float) -> None:
        self.now += seconds


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> Clock:
    pretend = Clock()
    monkeypatch.setattr(intake, "time", pretend)
    return pretend


def test_a_decimal_is_sent_as_a_number_with_its_own_digits(member: Intake) -> None:
    row = {"customer_id": Decimal(9_100_000_000_000_001), "debt": Decimal("1.250"), "cap": Decimal("1E+3"), "town": "Ulm"}
    member.update([row], id="feed-1")
    assert Embedder.bodies == [b'{"customer_id": 9100000000000001, "debt": 1.250, "cap": 1000, "town": "Ulm"}\n']
    member.update([{"customer_id": 1, "debt": Decimal("NaN"), "cap": float("nan")}], id="feed-2")
    assert Embedder.bodies[-1] == b'{"customer_id": 1, "debt": NaN, "cap": NaN}\n'
    member.update([{"customer_id": Decimal("9100000000000001.0000")}], id="feed-3")
    assert Embedder.bodies[-1] == b'{"customer_id": 9100000000000001}\n'


def test_a_withheld_row_is_an_error_that_names_its_customer(member: Intake) -> None:
    assert member.update(b"rows", id="feed-1").revision == 17
    Embedder.served = {"withheld": 1, "withheld_ids": ["42"]}
    with pytest.raises(Withheld, match="42") as raised:
        member.update(b"rows", id="feed-1")
    assert (raised.value.submission.position, raised.value.submission.withheld_ids) == (7, ("42",))
    Embedder.acknowledged = Embedder.served
    with pytest.raises(Withheld, match="42"):
        member.update(b"rows", id="feed-1", wait=False)


def test_what_the_command_would_warn_of_is_a_warning_at_the_callers_line(member: Intake) -> None:
    with warnings.catch_warnings():
        warnings.simplefilter("error", IntakeWarning)
        member.update(b"rows", id="feed-1")
    Embedder.acknowledged, Embedder.served = {"warnings": ["column `salary` is far out"], "unknown": ["9"]}, {"unmatched": 1}
    for send in lambda: member.update(b"rows", id="feed-1"), lambda: member.wait(member.update(b"rows", id="feed-1", wait=False)):
        with pytest.warns(IntakeWarning) as caught:
            assert send().revision == 17
        assert [it.filename for it in caught] == [__file__] * 3
        for warning, words in zip(caught, ["`salary`", "no customer 9", "1 of 1 rows matched no customer"], strict=True):
            assert words in str(warning.message)


def test_unmatched_rows_are_counted_by_another_embedder_if_the_first_cannot_tell(monkeypatch: pytest.MonkeyPatch) -> None:
    writer, dead, asked = (f"http://127.0.0.1:{port}" for port in (1, 2, 3))
    counts = {writer: None, asked: 2}

    def send(embedder: Gateway, *_: object) -> tuple[int, bytes]:
        if embedder.url not in counts:
            raise Unavailable("it is down")
        return 200, json.dumps({"rows": 2, "position": 7, "revision": 17, "unmatched": counts[embedder.url]}).encode()

    monkeypatch.setattr(Gateway, "send", send)
    warned = pytest.warns(IntakeWarning, match="2 of 2 rows matched no customer")
    with Intake([writer, dead, asked], "token") as member, warned:
        member.update(b"rows", id="feed-1")


def test_by_default_it_outlasts_a_dead_gateways_lease(clock: Clock, monkeypatch: pytest.MonkeyPatch) -> None:
    def send(*_: object) -> tuple[int, bytes]:
        clock.sleep(2)
        return 200, json.dumps({"rows": 1, "position": 7, "revision": 17 if clock.now > 70 else None}).encode()

    monkeypatch.setattr(Gateway, "send", send)
    assert Intake(["http://127.0.0.1:1"], "token").update(b"rows", id="feed-1").revision == 17
    with pytest.raises(Unavailable, match="durable"):
        clock.now = 0
        Intake(["http://127.0.0.1:1"], "token", deadline_s=10).update(b"rows", id="feed-1")


def test_no_attempt_outlasts_the_deadline(clock: Clock, monkeypatch: pytest.MonkeyPatch) -> None:
    tried = []

    def send(self: Gateway, path: str, headers: object, body: object, timeout_s: float) -> tuple[int, bytes]:
        tried.append(self.url)
        clock.sleep(timeout_s)
        raise Unavailable("silent")

    monkeypatch.setattr(Gateway, "send", send)
    hasty = Intake(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token", deadline_s=1)
    for calls in 1, 2:
        with pytest.raises(Unavailable, match="silent"):
            hasty.position()
        assert clock.now == calls
    assert len(set(tried)) == 2
