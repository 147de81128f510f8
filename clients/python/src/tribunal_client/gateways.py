"""The connections to each gateway, and which gateway to try next."""

import ipaddress
import threading
from collections.abc import Sequence
from os import PathLike, fspath
from time import monotonic

import urllib3

# How long a gateway that was silent, or could not serve, is tried only after all the others.
REST_S = 5.0


class Gateway:
    def __init__(self, url: str, authority: str | PathLike[str] | None, connections: int) -> None:
        address = urllib3.util.parse_url(url)
        if address.scheme != "https" and not (address.scheme == "http" and _is_loopback(address.host or "")):
            raise ValueError(f"{url} must begin with https://, or with http:// on loopback")
        trust = {"ca_certs": fspath(authority)} if authority and address.scheme == "https" else {}
        self.url = url
        self.prefix = (address.path or "").rstrip("/")
        # A caller that finds every connection busy waits for one. If it opened its own, a gateway's
        # death would bury the others in handshakes.
        self.pool = urllib3.connection_from_url(url, maxsize=connections, block=True, retries=False, **trust)
        self.rests_until: float | None = None


class Rota:
    """Deals calls to the gateways in turn."""

    def __init__(self, gateways: Sequence[Gateway]) -> None:
        if not gateways:
            raise ValueError("name at least one gateway")
        self.gateways = list(gateways)
        self._lock = threading.Lock()

    def order(self) -> list[Gateway]:
        """Every gateway, the most promising first."""
        now = monotonic()
        with self._lock:
            order = sorted(self.gateways, key=lambda gateway: (gateway.rests_until or 0) > now)
            first = order[0]
            self.gateways.remove(first)
            self.gateways.append(first)
            # When a rest ends, one call finds out whether the gateway is back, and the others stay away.
            if first.rests_until is not None:
                first.rests_until = now + REST_S
        return order

    def note(self, gateway: Gateway, *, well: bool) -> None:
        with self._lock:
            gateway.rests_until = None if well else monotonic() + REST_S

    def close(self) -> None:
        with self._lock:
            for gateway in self.gateways:
                gateway.pool.close()


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.strip("[]")).is_loopback
    except ValueError:
        return host == "localhost"
