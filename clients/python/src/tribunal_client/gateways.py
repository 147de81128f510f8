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
        self._authority = Path(authority).read_bytes() if authority and address.scheme == "https" else None
        self._version = pyqwest.HTTPVersion.HTTP2 if http2 else pyqwest.HTTPVersion.HTTP1
        # A web proxy that the environment names would read plain HTTP. pyqwest ignores those only if it is given a
        # proxy, so it gets one that applies to no plain request.
        self._proxy = pyqwest.Proxy(url, scheme="https") if address.scheme == "http" else None
        self._transport = self._new_transport()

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

    def release(self, gateway: Gateway, *, well: bool, has_answered: bool) -> None:
        with self._lock:
            gateway.rests_until = None if well else monotonic() + REST_S
            gateway.is_unfit = not (well or has_answered)
            self._give_back(gateway)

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
        return gateway

    def _best(self, tried: Collection[Gateway]) -> Gateway | None:
        now = monotonic()
        untried = [gateway for gateway in self.gateways if gateway not in tried] or self.gateways

        def rank(gateway: Gateway) -> tuple[bool, bool, bool, bool, int]:
            rests = (gateway.rests_until or 0) > now
            is_full = gateway.in_flight >= gateway.connections
            return rests, rests and gateway.is_unfit, is_full, gateway in self._far, gateway.in_flight

        best = min(untried, key=rank)
        return best if best.in_flight < best.connections else None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host == "localhost"
