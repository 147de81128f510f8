"""The connections to each gateway, which gateway to try next, and whether to try again at all."""

import ipaddress
import os
import threading
from collections import OrderedDict
from collections.abc import Collection, Mapping, Sequence
from os import PathLike
from pathlib import Path
from time import monotonic
from urllib.parse import urlsplit

import pyqwest

from .errors import Unavailable

# How long a gateway that was silent, or could not serve, is tried only after all the others.
REST_S = 5.0
# The retry budget: once its reserve is spent, only one call in this many may be tried again.
CALLS_PER_RETRY = 10
# A gateway ails after so many replies in a row with no full answer. Fewer could be due to their customers.
AILING_AFTER = 8
# An ailing gateway is checked once so many calls, and so much time, have passed it by. A check that goes badly is
# tried again, so they must be rarer than the budget for that allows.
CALLS_PER_CHECK = 2 * CALLS_PER_RETRY
CHECK_S = 0.2
_FAILURES = (ConnectionError, pyqwest.ReadError, pyqwest.WriteError, pyqwest.RemoteProtocolError, pyqwest.StreamError)

# The process that made the first call. pyqwest then starts threads, which every later call needs and no fork has.
_first_caller: int | None = None


def refuse_if_forked() -> None:
    """Call this before each request, which would otherwise hang past any deadline."""
    global _first_caller
    _first_caller = _first_caller or os.getpid()
    if _first_caller != os.getpid():
        raise RuntimeError(
            "this process was forked after its parent had called a gateway, so it cannot call one; "
            'start workers before the first call, or with `multiprocessing.get_context("spawn")`'
        )


class Gateway:
    """Over HTTP/2, all requests share one connection, which stays open for as long as it works."""

    def __init__(self, url: str, authority: str | PathLike[str] | None, connections: int, http2: bool) -> None:
        address = urlsplit(url)
        if address.scheme != "https" and not (address.scheme == "http" and _is_loopback(address.hostname or "")):
            raise ValueError(f"{url} must begin with https://, or with http:// on loopback")
        self.url = url
        self.connections = connections
        self.in_flight = 0
        self.rests_until: float | None = None
        # It gave no answer at all, which is worse than a refusal that may concern just one customer.
        self.is_unfit = False
        # How many of its latest replies in a row had no full answer.
        self.shortfalls = 0
        # When it was last given work, and how many calls had then begun, unless that showed nothing.
        self.last_asked: tuple[float, int] | None = None
        self._authority = Path(authority).read_bytes() if authority and address.scheme == "https" else None
        self._version = pyqwest.HTTPVersion.HTTP2 if http2 else pyqwest.HTTPVersion.HTTP1
        # A web proxy that the environment names would read plain HTTP. pyqwest ignores those only if it is given a
        # proxy, so it gets one that applies to no plain request.
        self._proxy = pyqwest.Proxy(url, scheme="https") if address.scheme == "http" else None
        self._transport = self._new_transport()

    @property
    def is_ailing(self) -> bool:
        return self.shortfalls >= AILING_AFTER

    def post(self, path: str, headers: Mapping[str, str], body: bytes, timeout_s: float) -> tuple[int, bytes]:
        return self.send(path, headers, body, timeout_s)

    def send(self, path: str, headers: Mapping[str, str], body: bytes | None, timeout_s: float) -> tuple[int, bytes]:
        transport, method, url = self._transport, "GET" if body is None else "POST", self.url.rstrip("/") + path
        try:
            reply = pyqwest.SyncClient(transport).execute(method, url, headers, body, timeout=timeout_s)
        except TimeoutError as failure:
            # A machine that lost power closed no connection, so later calls must not use this one.
            if transport is self._transport:
                self._transport = self._new_transport()
            raise Unavailable(f"no reply within {timeout_s:.3g} s") from failure
        except _FAILURES as failure:
            raise Unavailable(str(failure)) from failure
        return reply.status, reply.content

    def close(self) -> None:
        self._transport.close()

    def _new_transport(self) -> pyqwest.SyncHTTPTransport:
        return pyqwest.SyncHTTPTransport(
            tls_ca_cert=self._authority,
            tls_include_system_certs=self._authority is None,
            http_version=self._version,
            proxy=self._proxy,
            pool_idle_timeout=None,
            pool_max_idle_per_host=self.connections,
            max_connections_per_address=1 if self._version == pyqwest.HTTPVersion.HTTP2 else None,
            follow_redirects=False,
            enable_otel=False,
        )


class _Waiter:
    def __init__(self, tried: Collection[Gateway], wait_s: float) -> None:
        self.tried = tried
        self.stale_at = monotonic() + wait_s / 2
        self.turn = threading.Event()
        self.gateway: Gateway | None = None


class Balancer:
    """Gives each attempt to the healthy gateway that has the fewest in flight. Equals take turns.

    One that is `far` gets only what none of the others can take.

    A gateway can be prompt and yet give no full answer, as when its line to a member is slow or cut. It is then ailing,
    and is asked only when no other has room, or now and then as a check. One full answer ends that.

    Calls that find no room wait in order. Once the oldest has used half of its time, the newest goes first, as at a
    gateway. Otherwise, in an overload, every call would be sent when it was too late.
    """

    def __init__(self, gateways: Sequence[Gateway], far: Sequence[Gateway] = ()) -> None:
        if not gateways:
            raise ValueError("name at least one gateway")
        self.gateways = [*gateways, *far]
        self._far = set(far)
        self._lock = threading.Lock()
        self._waiting: OrderedDict[_Waiter, None] = OrderedDict()
        # The reserve lets every request in flight be tried again once.
        self._most_credit = CALLS_PER_RETRY * sum(gateway.connections for gateway in self.gateways)
        self._credit = self._most_credit
        self._calls = 0

    def acquire(self, tried: Collection[Gateway], wait_s: float) -> Gateway | None:
        """A gateway with room for a request, or None if there is none in time. Give it back to `release`.

        Because equals take turns, the connection to every healthy gateway is open before a failover needs it.
        """
        with self._lock:
            if gateway := self._take(tried):
                return gateway
            waiter = _Waiter(tried, wait_s)
            self._waiting[waiter] = None
        try:
            waiter.turn.wait(wait_s)
        except BaseException:
            with self._lock:
                self._waiting.pop(waiter, None)
                if waiter.gateway:
                    self._give_back(waiter.gateway)
            raise
        with self._lock:
            self._waiting.pop(waiter, None)
        return waiter.gateway

    def release(self, gateway: Gateway, *, well: bool, has_answered: bool, has_full_answer: bool | None = None) -> None:
        """`has_full_answer` is None if the reply says nothing about that."""
        with self._lock:
            if has_full_answer is not None:
                gateway.shortfalls = 0 if has_full_answer else gateway.shortfalls + 1
            elif has_answered:
                gateway.last_asked = None
            gateway.rests_until = None if well else monotonic() + REST_S
            gateway.is_unfit = not (well or has_answered)
            self._give_back(gateway)

    def has_a_well_gateway(self, tried: Collection[Gateway]) -> bool:
        """Whether another attempt would go at once to one. If all are ailing, the fault is not theirs."""
        with self._lock:
            best = self._best(tried)
            return best is not None and best not in tried and not best.is_ailing and best.rests_until is None

    def spend_retry(self, *, has_answer: bool) -> bool:
        """Whether the budget allows one more attempt. A call that has a refusal leaves some for calls that find a gateway down."""
        with self._lock:
            allowed = self._credit >= CALLS_PER_RETRY * (len(self.gateways) if has_answer else 1)
            if allowed:
                self._credit -= CALLS_PER_RETRY
            return allowed

    def close(self) -> None:
        with self._lock:
            for gateway in self.gateways:
                gateway.close()

    def _give_back(self, gateway: Gateway) -> None:
        gateway.in_flight -= 1
        is_overloaded = bool(self._waiting) and next(iter(self._waiting)).stale_at < monotonic()
        served = []
        for waiter in reversed(self._waiting) if is_overloaded else self._waiting:
            waiter.gateway = self._take(waiter.tried)
            if waiter.gateway:
                served.append(waiter)
            elif not waiter.tried:
                break
        for waiter in served:
            del self._waiting[waiter]
            waiter.turn.set()

    def _take(self, tried: Collection[Gateway]) -> Gateway | None:
        gateway = self._best(tried)
        if gateway is None:
            return None
        gateway.in_flight += 1
        self.gateways.remove(gateway)
        self.gateways.append(gateway)
        # When a rest ends, one call finds out whether the gateway is back, and the others stay away.
        if gateway.rests_until is not None:
            gateway.rests_until = monotonic() + REST_S
        if not tried:
            self._credit = min(self._credit + 1, self._most_credit)
            self._calls += 1
        gateway.last_asked = (monotonic(), self._calls)
        return gateway

    def _best(self, tried: Collection[Gateway]) -> Gateway | None:
        now = monotonic()
        untried = [gateway for gateway in self.gateways if gateway not in tried] or self.gateways
        # A call that has met silence has no time to look for a better answer than an ailing gateway's.
        has_met_silence = any(gateway.is_unfit for gateway in tried)

        def rank(gateway: Gateway) -> tuple[bool, bool, bool, bool, bool, int]:
            rests = (gateway.rests_until or 0) > now
            is_full = gateway.in_flight >= gateway.connections
            last = gateway.last_asked
            was_just_checked = last is not None and (now < last[0] + CHECK_S or self._calls < last[1] + CALLS_PER_CHECK)
            is_shunned = gateway.is_ailing and not has_met_silence and (bool(tried) or was_just_checked)
            return rests, rests and gateway.is_unfit, is_full, is_shunned, gateway in self._far, gateway.in_flight

        best = min(untried, key=rank)
        return best if best.in_flight < best.connections else None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host == "localhost"
