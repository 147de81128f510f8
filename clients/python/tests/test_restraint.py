"""How little the client asks of gateways that are in trouble. These use stand-ins, on real sockets."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pandas
import pytest
from tribunal_client import Client, Intake, Unavailable, client, gateways


@pytest.fixture
def troubled():
    """Two gateways that answer 503, or nothing at all while `awake` is clear."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        requests, awake = [], threading.Event()

        def do_POST(self):
            self.requests.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.awake.wait()
            self.wfile.write(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n")

    servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(2)]
    for server in servers:
        threading.Thread(target=server.serve_forever, daemon=True).start()
    Handler.urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
    yield Handler
    Handler.awake.set()
    for server in servers:
        server.shutdown()


def test_when_every_call_fails_one_in_ten_is_tried_again(troubled, monkeypatch):
    monkeypatch.setattr(client, "BACKOFF_S", 0)
    troubled.awake.set()
    with Client(troubled.urls, "token", connections=2, http2=False, timeout_s=60) as scorer:
        for customer in range(100):
            with pytest.raises(Unavailable, match="503"):
                scorer.score(customer)
    assert 110 <= len(troubled.requests) <= 114


def test_the_deadline_ends_calls_that_wait_for_a_gateway_or_for_a_connection(troubled):
    scorer = Client(troubled.urls, "token", connections=1, http2=False, timeout_s=3600, deadline_s=0.5)
    with scorer, ThreadPoolExecutor(8) as threads:
        calls = [threads.submit(scorer.score, customer) for customer in range(8)]
        assert all(isinstance(call.exception(60), Unavailable) for call in calls)


def test_so_it_does_over_http2():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        scorer = Client([url], "token", connections=2, timeout_s=3600, deadline_s=0.5)
        with scorer, ThreadPoolExecutor(8) as threads:
            calls = [threads.submit(scorer.score, customer) for customer in range(8)]
            assert all(isinstance(call.exception(60), Unavailable) for call in calls)


def batch(*reasons):
    blank = dict.fromkeys(["version", "revision", "prediction", "risk", "risk_bounds"])
    blank |= {"customer_id": "1", "action": "refer", "could_flip": [], "missing": [], "alerts": []}
    answers = [blank | {"status": "refused" if it else "flagged", "reason": it} for it in reasons]
    return 200, json.dumps({"answers": answers}).encode()


@pytest.mark.parametrize("later", [batch("overload", "overload"), (401, b'{"error": "bad token"}')])
def test_a_batch_that_was_mostly_answered_does_not_give_way_to_a_refusal(later, monkeypatch):
    replies = [batch(None, "overload")]
    monkeypatch.setattr(client.Gateway, "post", lambda *_: replies.pop() if replies else later)
    with Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token", batch_timeout_s=600) as scorer:
        assert [answer.reason for answer in scorer.score_many([1, 2])] == [None, "overload"]


def test_gateways_that_turn_slow_are_still_sent_every_call_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    together = threading.Barrier(1)

    def post(*_: object) -> tuple[int, bytes]:
        together.wait(600)
        return batch(None)

    monkeypatch.setattr(gateways.Gateway, "post", post)
    urls = ["http://127.0.0.1:1", "http://127.0.0.1:2"]
    with Client(urls, "token", connections=40, batch_timeout_s=3600) as scorer, ThreadPoolExecutor(80) as threads:
        scorer.score_many([0])
        # From now on a reply comes only a while after every connection has been taken.
        together = threading.Barrier(80, action=lambda: time.sleep(0.1))
        assert len(list(threads.map(scorer.score_many, [[1]] * 400))) == 400


@pytest.mark.parametrize(("waited_s", "order"), [(100, [0, 1, 2]), (400, [2, 1, 0])])
def test_a_short_queue_is_served_in_order_and_a_long_one_newest_first(
    waited_s: float, order: list[int], monkeypatch: pytest.MonkeyPatch
) -> None:
    now, served = [0.0], []
    monkeypatch.setattr(gateways, "monotonic", lambda: now[0])
    gateway = gateways.Gateway("http://127.0.0.1:1", None, connections=1, http2=True)
    balancer = gateways.Balancer([gateway])

    def call(number: int) -> None:
        assert balancer.acquire([], 600) is gateway
        served.append(number)
        balancer.release(gateway, well=True, has_answered=True)

    assert balancer.acquire([], 0) is gateway
    assert balancer.acquire([], 0) is None
    with ThreadPoolExecutor(3) as threads:
        for number in range(3):
            threads.submit(call, number)
            while len(balancer._waiting) <= number:
                time.sleep(0.001)
        now[0] += waited_s
        balancer.release(gateway, well=True, has_answered=True)
    assert (served, gateway.in_flight) == (order, 0)


def test_one_customers_refusal_sends_no_other_customer_to_a_dead_gateway(monkeypatch):
    def post(gateway, path, headers, body, timeout_s):
        if gateway.url.endswith(":1"):
            raise Unavailable("connection refused")
        return batch("too few members" if json.loads(body)["customer_ids"] == ["refused"] else None)

    now = [0.0]
    monkeypatch.setattr(gateways.Gateway, "post", post)
    monkeypatch.setattr(gateways, "monotonic", lambda: now[0])
    monkeypatch.setattr(client, "BACKOFF_S", 0)
    with Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token", connections=2, batch_timeout_s=3600) as scorer:
        for turn in range(200):
            # The refusals use up the budget of retries. Now and then the dead gateway's rest ends, too.
            assert scorer.score_many(["refused"])[0].reason == "too few members"
            now[0] += 2 * gateways.REST_S * (turn % 20 == 19)
            assert scorer.score_many(["other"])[0].is_final


def test_the_other_site_is_asked_only_while_the_callers_own_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    near, far, asked, down = "http://127.0.0.1:1", "http://127.0.0.1:2", [], set[str]()

    def post(gateway: gateways.Gateway, *_: object) -> tuple[int, bytes]:
        asked.append(gateway.url)
        if gateway.url in down:
            raise Unavailable("connection refused")
        return batch(None)

    now = [0.0]
    monkeypatch.setattr(gateways.Gateway, "post", post)
    monkeypatch.setattr(gateways, "monotonic", lambda: now[0])
    with Client([near], "token", other_site=[far], batch_timeout_s=3600) as scorer:
        for is_down in [False, True, False]:
            down.add(near) if is_down else down.clear()
            now[0] += 2 * gateways.REST_S
            scorer.score_many([1])
            scorer.score_many([2])
    assert asked == [near, near, near, far, far, near, near]


@pytest.mark.parametrize("variable", ["HTTP_PROXY", "all_proxy"])
def test_plain_http_never_goes_through_a_web_proxy(troubled, monkeypatch, variable):
    troubled.awake.set()
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.setblocking(False)
        monkeypatch.setenv(variable, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ("NO_PROXY", "no_proxy"):
            monkeypatch.delenv(name, raising=False)
        with Client(troubled.urls, "token", http2=False) as scorer, pytest.raises(Unavailable):
            scorer.score(42)
        with pytest.raises(BlockingIOError):
            proxy.accept()
    assert troubled.requests


NEAR, FAR = "http://127.0.0.1:1", "http://127.0.0.1:2"


class Sites:
    """Two gateways, of which those in `sick` give no full answer, and a clock that each request moves on."""

    def __init__(self, trouble: str, monkeypatch: pytest.MonkeyPatch) -> None:
        self.trouble, self.sick, self.asked = trouble, {NEAR}, list[str]()
        monkeypatch.setattr(gateways.Gateway, "post", lambda gateway, _, __, body, ___: self.reply(gateway.url, body))
        monkeypatch.setattr(gateways, "monotonic", lambda: len(self.asked) / 10)
        monkeypatch.setattr(client, "BACKOFF_S", 0)

    def reply(self, url: str, body: bytes) -> tuple[int, bytes]:
        self.asked.append(url)
        if url in self.sick and self.trouble == "overload":
            return batch("overload")
        if b"stranger" in body:
            return batch("unknown customer")
        return 200, batch(None)[1].replace(b"flagged", b"degraded" if url in self.sick else b"flagged")

    def full_answers(self, scorer: Client, calls: int) -> int:
        statuses = [scorer.score_many([customer])[0].status for customer in ["1", "1", "stranger"] * (calls // 2)]
        return statuses.count("flagged")


@pytest.mark.parametrize("trouble", ["overload", "degraded"])
@pytest.mark.parametrize("other_site", [[FAR], []])
def test_a_gateway_that_gives_no_full_answer_is_left_until_it_does(
    trouble: str, other_site: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    sites, own = Sites(trouble, monkeypatch), [NEAR] if other_site else [NEAR, FAR]
    with Client(own, "token", other_site=other_site, connections=2, batch_timeout_s=3600) as scorer:
        assert sites.full_answers(scorer, 400) >= 400 - 8
        sites.sick.clear()
        assert sites.full_answers(scorer, 100) == 100
    assert sites.asked[-20:].count(NEAR) == 20 // len(own)


def test_a_member_that_every_gateway_lacks_has_no_call_made_twice(monkeypatch: pytest.MonkeyPatch) -> None:
    sites = Sites("degraded", monkeypatch)
    sites.sick.add(FAR)
    with Client([NEAR], "token", other_site=[FAR], batch_timeout_s=3600) as scorer:
        assert sites.full_answers(scorer, 400) == 0
        assert len(sites.asked) == 600 and sites.asked.count(FAR) < 60
        sites.sick.remove(FAR)
        assert sites.full_answers(scorer, 400) >= 400 - 40


def test_a_gateway_that_degrades_is_preferred_to_a_second_silent_one(monkeypatch):
    sites, far = Sites("degraded", monkeypatch), [f"http://127.0.0.1:{port}" for port in (2, 3, 4)]

    def post(gateway, path, headers, body, timeout_s):
        reply = sites.reply(gateway.url, body)
        if gateway.url in far:
            raise Unavailable("no reply")
        return reply

    monkeypatch.setattr(gateways.Gateway, "post", post)
    with Client([NEAR], "token", other_site=far, batch_timeout_s=3600) as scorer:
        for _ in range(200):
            before = len(sites.asked)
            assert scorer.score_many(["1"])[0].status == "degraded"
            assert len(sites.asked) - before <= 2
    assert set(far) <= set(sites.asked)


def test_a_frames_column_names_are_not_erased_in_place_of_its_customers(monkeypatch):
    bodies, frame = [], pandas.DataFrame({"customer_id": [7, 8]})
    monkeypatch.setattr(Intake, "_submit", lambda self, path, body, *_: bodies.append(json.loads(body)))
    intake = Intake([NEAR], "token")
    with pytest.raises(TypeError, match="list of IDs"):
        intake.erase(frame)
    intake.erase(frame["customer_id"])
    assert bodies == [{"customer_ids": ["7", "8"]}]
