"""Asking the gateways, until one answers."""

from __future__ import annotations

import json
import math
import operator
import random
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self, SupportsFloat, SupportsIndex, TypedDict, Unpack

from .answer import FINAL_REASONS, Answer, Json
from .errors import Rejected, Unavailable
from .gateways import Balancer, Gateway, refuse_if_forked

if TYPE_CHECKING:
    import pandas

CustomerId = SupportsIndex | str
# The terms of a loan, under the names in the charter's `application`.
Fields = Mapping[str, SupportsFloat | None]

# Customers in one request.
CHUNK = 1000
# The largest body that a gateway takes.
MAX_BATCH_BYTES = 512 * 1024
MAX_ATTEMPTS = 4
# The longest wait before a gateway is asked a second time in one call.
BACKOFF_S = 0.2
# Unless a deadline is given, a call may take this many timeouts.
TIMEOUTS_PER_DEADLINE = 3


class Options(TypedDict, total=False):
    connections: int
    http2: bool
    timeout_s: float
    batch_timeout_s: float
    deadline_s: float
    batch_deadline_s: float


class _Patience(NamedTuple):
    timeout_s: float
    deadline_s: float

    @classmethod
    def of(cls, timeout_s: float, deadline_s: float | None) -> Self:
        patience = cls(timeout_s, TIMEOUTS_PER_DEADLINE * timeout_s if deadline_s is None else deadline_s)
        if not all(seconds > 0 for seconds in patience):
            raise ValueError("timeouts and deadlines must be above zero")
        return patience


class Client:
    """One client serves any number of threads. Make one, and keep it.

    `authority` is a PEM file, trusted instead of the system's authorities. `connections` is the most
    requests in flight to each gateway. They share one connection, unless `http2` is turned off for a
    proxy that lacks it. A gateway that is silent for `timeout_s`, or `batch_timeout_s` in
    a call for many customers, is passed over for the next. With all its attempts, and any wait for a
    connection, a call gets `deadline_s` or `batch_deadline_s`, by default three timeouts. When most
    calls fail, only one in ten is tried again, so that retries cannot swamp the gateways. In an overload
    the newest calls are sent first, and the others raise `Unavailable` at their deadline, unsent.

    `other_site` lists more gateways, which are asked only when none of `gateways` is healthy and has room.
    A gateway whose last eight replies had no full answer is passed over too, while another gives such answers.

    A gateway that was passed over may have decided all the same. The application is then logged
    twice, though the caller sees one answer.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        token: str,
        *,
        other_site: Sequence[str] = (),
        authority: str | PathLike[str] | None = None,
        connections: int = 64,
        http2: bool = True,
        timeout_s: float = 0.5,
        batch_timeout_s: float = 5.0,
        deadline_s: float | None = None,
        batch_deadline_s: float | None = None,
    ) -> None:
        if connections < 1:
            raise ValueError("`connections` must be at least 1")
        near, far = ([Gateway(url, authority, connections, http2) for url in urls] for urls in (gateways, other_site))
        self._balancer = Balancer(near, far)
        self._headers = {"Authorization": _header("the token", f"Bearer {token}"), "Content-Type": "application/json"}
        self._single = _Patience.of(timeout_s, deadline_s)
        self._batch = _Patience.of(batch_timeout_s, batch_deadline_s)

    @classmethod
    def from_cluster(cls, file: str | PathLike[str], **options: Unpack[Options]) -> Self:
        """From the `cluster.json` that `tribunal up` wrote."""
        cluster = json.loads(Path(file).read_text())
        return cls(cluster["gateways"], cluster["token"], authority=cluster.get("authority"), **options)

    def score(
        self,
        customer: CustomerId,
        *,
        application_id: str | None = None,
        application: Fields | None = None,
        product: str | None = None,
        cutoff: float | None = None,
        explain: bool = False,
    ) -> Answer:
        """The answer and the decision log repeat `application_id`, and the loan's terms in `application`.

        If the charter has products, `product` must name one.
        A `cutoff` takes the place of the charter's or the product's, and must be within its `policy.cutoff_range`.
        """
        request = {**_application(customer, application_id, application, product), **_options(cutoff, explain)}
        return Answer.from_json(self._ask("/v1/score", json.dumps(request).encode(), self._single)[0])

    def score_many(
        self,
        customers: Iterable[CustomerId],
        *,
        application_ids: Iterable[str | None] | None = None,
        applications: Iterable[Fields | None] | None = None,
        product: str | Iterable[str | None] | None = None,
        cutoff: float | None = None,
        explain: bool = False,
    ) -> list[Answer]:
        """One answer for each, in order. A roll-out during a long call raises `version` part of the way.

        `product` is one for all, or one for each.
        """
        replies = self._ask_in_batches(customers, application_ids, applications, product, _options(cutoff, explain))
        return [Answer.from_json(answer) for answers in replies for answer in answers]

    def score_frame(
        self,
        frame: pandas.DataFrame,
        column: str = "customer_id",
        *,
        fields: Sequence[str] = (),
        product: str | Iterable[str | None] | None = None,
        cutoff: float | None = None,
    ) -> pandas.DataFrame:
        """Scores the IDs in a column, or in an index of that name. Keeps the frame's index and order.

        A column or an index called `application_id` is sent along. So are the columns in `fields`.
        `product` is one for all, or one for each, such as `frame["product"]`.
        """
        from .frames import application_ids, applications, products, tabulate

        ids = frame[column] if column in frame.columns else frame.index.get_level_values(column)
        options = _options(cutoff, explain=False)
        terms = applications(frame, fields)
        named = products(product, frame.index)
        replies = self._ask_in_batches(ids.tolist(), application_ids(frame), terms, named, options)
        return tabulate(replies, frame.index)

    def close(self) -> None:
        self._balancer.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ask_in_batches(
        self,
        customers: Iterable[CustomerId],
        application_ids: Iterable[str | None] | None,
        applications: Iterable[Fields | None] | None,
        products: str | Iterable[str | None] | None,
        options: Json,
    ) -> Iterator[list[Json]]:
        if _is_no_list(customers) or _is_no_list(application_ids):
            raise TypeError("give `score_many` a list of IDs, or give one ID to `score` and a frame to `score_frame`")
        if _is_no_list(applications) or (_is_no_list(products) and not isinstance(products, str)):
            raise TypeError("`applications` and `product` must be lists, with an item for each customer")
        series = [it for it in (customers, application_ids, applications, products) if hasattr(it, "iloc")]
        if any(not it.index.equals(series[0].index) for it in series):  # type: ignore[union-attr]
            raise ValueError("these Series have different indexes, so their rows may not belong together")
        items: list[Any]
        if isinstance(products, str):
            options, products = {**options, "product": products}, None
        if application_ids is None and applications is None and products is None:
            field, items = "customer_ids", [_id_text(customer) for customer in customers]
        else:
            customers = list(customers)
            nothing = [None] * len(customers)
            ids = nothing if application_ids is None else application_ids
            terms = nothing if applications is None else applications
            rows = zip(customers, ids, terms, nothing if products is None else products, strict=True)
            field, items = "applications", [_application(*row) for row in rows]
        unsent = [items[start : start + CHUNK] for start in reversed(range(0, len(items), CHUNK))]
        while unsent:
            some = unsent.pop()
            body = json.dumps({field: some, **options}).encode()
            if len(some) > 1 and len(body) > MAX_BATCH_BYTES:
                unsent += [some[len(some) // 2 :], some[: len(some) // 2]]
            else:
                yield self._ask("/v1/score/batch", body, self._batch)

    def _ask(self, path: str, body: bytes, patience: _Patience) -> list[Json]:
        """If no gateway settles every customer, the reply that settles the most stands, and among equals the last."""
        refuse_if_forked()
        give_up = time.monotonic() + patience.deadline_s

        def left_s() -> float:
            return max(give_up - time.monotonic(), 0)

        refused: list[Json] = []
        tried: list[Gateway] = []
        failures: dict[str, Exception] = {}
        while gateway := self._balancer.acquire(tried, left_s()):
            tried.append(gateway)
            well, answers, is_full = True, [], None
            is_a_check = len(tried) == 1 and gateway.is_ailing
            has_little_time = len(tried) > 1 or left_s() < min(patience.timeout_s, patience.deadline_s / 2)
            try:
                answers = self._post(gateway, path, body, min(patience.timeout_s, max(left_s(), 0.001)))
                # To rest a gateway for one overloaded moment would only overload the others.
                reasons = {answer.get("reason") for answer in answers} - FINAL_REASONS
                well = reasons <= {"overload"}
                is_full = _has_full_answer(answers)
                is_in_doubt = is_a_check and is_full is False
                if not reasons and not (is_in_doubt and self._balancer.has_a_well_gateway(tried)):
                    return answers
                refused = max(answers, refused, key=_settled)
            except Rejected:
                if not _settled(refused):
                    raise
                break
            except Unavailable as failure:
                failures[gateway.url] = failure
                # A gateway is not to blame if the call had little of its time left to give it.
                well = has_little_time and not left_s()
            finally:
                self._balancer.release(gateway, well=well, has_answered=bool(answers), has_full_answer=is_full)

            if len(tried) > 1 and refused and _settled(refused) == len(refused):
                break
            has_tried_all = len(tried) >= len(self._balancer.gateways)
            pause_s = random.uniform(BACKOFF_S / 2, BACKOFF_S) if has_tried_all else 0
            if len(tried) == MAX_ATTEMPTS or left_s() <= pause_s:
                break
            if not self._balancer.spend_retry(has_answer=bool(refused)):
                break
            time.sleep(pause_s)
        if refused:
            return refused
        problems = "; ".join(f"{url}: {failure}" for url, failure in failures.items())
        raise Unavailable(problems or f"no connection was free within {patience.deadline_s} s")

    def _post(self, gateway: Gateway, path: str, body: bytes, timeout_s: float) -> list[Json]:
        status, content = gateway.post(path, self._headers, body, timeout_s)
        try:
            reply = json.loads(content)
        except ValueError:
            reply = None
        match reply:
            case {"answers": list(answers)}:
                return answers
            case {"customer_id": _}:
                return [reply]
            case {"error": message} if status != 429 and status < 500:
                raise Rejected(status, message)
        raise Unavailable(f"HTTP {status}: {content[:200].decode(errors='replace')}")


def _settled(answers: list[Json]) -> int:
    return sum(answer.get("reason") in FINAL_REASONS for answer in answers)


def _has_full_answer(answers: list[Json]) -> bool | None:
    """None if every customer is unknown, which even a gateway that lacks a member can tell."""
    statuses = {answer["status"] for answer in answers if answer.get("reason") != "unknown customer"}
    return bool(statuses - {"degraded", "refused"}) if statuses else None


def _options(cutoff: float | None, explain: bool) -> dict[str, Any]:
    return {"explain": explain} if cutoff is None else {"cutoff": float(cutoff), "explain": explain}


def _application(
    customer: CustomerId, application_id: str | None, fields: Fields | None, product: str | None
) -> dict[str, Any]:
    request: dict[str, Any] = {"customer_id": _id_text(customer), "application_id": application_id}
    if product is not None:
        request["product"] = product
    if fields is not None:
        request["application"] = {name: _number(name, value) for name, value in fields.items()}
    return request


def _number(name: str, value: SupportsFloat | None) -> float | None:
    """None and NaN leave the field out."""
    if value is None:
        return None
    if isinstance(value, (bool, str)) or not hasattr(value, "__float__"):
        raise TypeError(f"the application field {name!r} must be a number, not {value!r}")
    if math.isinf(value):
        raise ValueError(f"the application field {name!r} must be finite")
    return None if math.isnan(value) else float(value)


def _is_no_list(items: object) -> bool:
    """Whether going through it would give letters, keys or the names of columns."""
    return isinstance(items, (str, bytes, Mapping)) or hasattr(type(items), "columns")


def _header(what: str, value: str) -> str:
    """A value that cannot be sent must fail at once, or it would pass for an outage."""
    if not (value.isascii() and value.isprintable()):
        raise ValueError(f"{what} must be printable ASCII, with no line break")
    return value


def _id_text(customer: CustomerId) -> str:
    """A string is sent as it is, and an integer in decimal.

    A float is refused, because it may already have lost digits, and so name someone else.
    """
    if isinstance(customer, str):
        if not 1 <= len(customer.encode()) <= 128:
            raise ValueError(f"a customer's ID must have from 1 to 128 bytes, not {customer!r}")
        return customer
    if isinstance(customer, bool) or not hasattr(customer, "__index__"):
        raise TypeError(f"a customer's ID must be an integer or a string, not {customer!r}")
    return str(operator.index(customer))
