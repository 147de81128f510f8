"""The connections to each gateway, which gateway to try next, and whether to try again at all."""

import ipaddress
import threading
from collections.abc import Collection, Sequence
from os import PathLike, fspath
from time import monotonic

import urllib3

# How long a gateway that was silent, or could not serve, is tried only after all the others.
REST_S = 5.0
# The retry budget: once its reserve is spent, only one call in this many may be tried again.
CALLS_PER_RETRY = 10


class Gateway:
    def __init__(self, url: str, authority: str | PathLike[str] | None, connections: int) -> None:
        address = urllib3.util.parse_url(url)
        if address.scheme != "https" and not (address.scheme == "http" and _is_loopback(address.host or "")):
            raise ValueError(f"{url} must begin with https://, or with http:// on loopback")
        trust = {"ca_certs": fspath(authority)} if authority and address.scheme == "https" else {}
        self.url = url
        self.prefix = (address.path or "").rstrip("/")
        self.pool = urllib3.connection_from_url(url, maxsize=connections, block=True, retries=False, **trust)
        self.connections = connections
        self.in_flight = 0
        self.rests_until: float | None = None


class Balancer:
    """Gives each attempt to the healthy gateway that has the fewest in flight. Equals take turns."""

    def __init__(self, gateways: Sequence[Gateway]) -> None:
        if not gateways:
            raise ValueError("name at least one gateway")
        self.gateways = list(gateways)
        self._room = threading.Condition()
        # The reserve lets every request in flight be tried again once.
        self._most_credit = CALLS_PER_RETRY * sum(gateway.connections for gateway in gateways)
        self._credit = self._most_credit

    def acquire(self, tried: Collection[Gateway], wait_s: float) -> Gateway | None:
        """A gateway with a free connection, or None if there is none in time. Give it back to `release`.

        A caller that finds every connection busy waits for one. If it opened its own, one gateway's death
        would bury the others in handshakes.
        """
        with self._room:
            gateway = self._room.wait_for(lambda: self._best(tried), wait_s)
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

    def release(self, gateway: Gateway, *, well: bool) -> None:
        with self._room:
            gateway.in_flight -= 1
            gateway.rests_until = None if well else monotonic() + REST_S
            self._room.notify_all()

    def spend_retry(self) -> bool:
        """Whether the budget allows one more attempt."""
        with self._room:
            allowed = self._credit >= CALLS_PER_RETRY
            if allowed:
                self._credit -= CALLS_PER_RETRY
            return allowed

    def close(self) -> None:
        with self._room:
            for gateway in self.gateways:
                gateway.pool.close()

    def _best(self, tried: Collection[Gateway]) -> Gateway | None:
        now = monotonic()
        untried = [gateway for gateway in self.gateways if gateway not in tried] or self.gateways
        best = min(untried, key=lambda gateway: ((gateway.rests_until or 0) > now, gateway.in_flight))
        return best if best.in_flight < best.connections else None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host == "localhost"
