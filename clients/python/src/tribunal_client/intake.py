"""Handing a member's changed rows, and the bank's erasures, to that member's own embedders."""

from __future__ import annotations

import json
import time
import tomllib
import uuid
import warnings
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from decimal import Decimal
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

from .client import CustomerId, _header, _id_text, _is_no_list
from .errors import Rejected, TribunalError, Unavailable
from .gateways import Gateway, refuse_if_forked

if TYPE_CHECKING:
    import pandas

# How long the first round of attempts waits for each reply, besides the time to send the body. It then doubles.
SILENCE_S = 4.0
SLOWEST_BYTES_PER_S = 2 << 20
ROUND_PAUSE_S = 0.2
# A dead gateway holds up every change until its lease ends, which takes up to 64 s by default.
DEADLINE_S = 90.0


@dataclass(frozen=True, slots=True)
class Submission:
    """Rows or erasures that are durable."""

    id: str
    rows: int
    position: int
    """Its place in the member's log of updates."""
    warnings: tuple[str, ...]
    """About cells that were taken, but that the served version may not read as they were meant."""
    unknown: tuple[str, ...]
    """Of an erasure, the IDs that are no customer's."""
    withheld: int
    """How many rows crossed an erasure, and must be sent again to count."""
    withheld_ids: tuple[str, ...]
    """The first thousand of their customers."""
    revision: int | None = None
    """Once it is served, a revision that every live gateway has reached."""
    unmatched: int | None = None
    """Once it is served, how many rows were for no known customer, if the embedder could tell."""


class IntakeWarning(UserWarning):
    """A submission was taken, but may not do what was meant. `warnings.simplefilter("error", IntakeWarning)` raises it."""


class Withheld(TribunalError):
    """Some rows crossed an erasure, and are not served. The others count. Send those customers' present rows again."""

    def __init__(self, submission: Submission) -> None:
        super().__init__(submission)
        self.submission = submission

    def __str__(self) -> str:
        count, customers = self.submission.withheld, ", ".join(self.submission.withheld_ids)
        return f"{count} of the rows crossed an erasure, and are withheld; send the present rows again for {customers}"


class Intake:
    """One member's embedders. A call that fails or goes silent is made again at the next, for up to `deadline_s`.

    A large body gets its time to be sent on top of that, and the wait until it is served gets `deadline_s` again.
    A submission is applied once, however often its `id` comes. After `Unavailable`, repeat it with the same one.
    A feed that repeats IDs after a restart should give `made_after`, a position from before it first sent any of them.
    """

    def __init__(
        self,
        embedders: Sequence[str],
        token: str,
        *,
        authority: str | PathLike[str] | None = None,
        deadline_s: float = DEADLINE_S,
    ) -> None:
        if not embedders:
            raise ValueError("name at least one embedder")
        self._embedders = [Gateway(url, authority, connections=8, http2=False) for url in embedders]
        self._token, self._deadline_s = _header("the token", token), deadline_s
        # The one that answered last.
        self._preferred = 0

    @classmethod
    def from_folder(cls, folder: str | PathLike[str], member: str, *, deadline_s: float = DEADLINE_S) -> Self:
        """From the `updates.toml` in the folder that the commands get as `--dir`, with the operator's token."""
        listed = tomllib.loads(Path(folder, "updates.toml").read_text())
        if member not in listed:
            raise ValueError(f"updates.toml lists {', '.join(listed)}, and not {member}")
        own = listed[member]
        tokens = {it["name"]: it["token"] for it in tomllib.loads(Path(folder, own["tokens"]).read_text())["tokens"]}
        if "operator" not in tokens:
            raise ValueError(f"{own['tokens']} has no token named operator")
        authority = Path(folder, own["authority"]) if "authority" in own else None
        return cls(own["urls"], tokens["operator"], authority=authority, deadline_s=deadline_s)

    def update(
        self,
        rows: pandas.DataFrame | Iterable[Mapping[str, Any]] | bytes | str | PathLike[str],
        *,
        id: str | None = None,
        made_after: int | None = None,
        wait: bool = True,
    ) -> Submission:
        """Hands in whole rows: a frame, dictionaries, or the path or bytes of a Parquet, CSV or NDJSON file.

        A dictionary with `"__deleted": True` withdraws this member's record of that customer.
        With `wait`, it returns once every live gateway serves them, and otherwise once they are durable.
        It raises `Withheld` once it learns that a row has crossed an erasure.
        It gives an `IntakeWarning` for cells that may be misread, and for rows that match no customer.
        """
        if isinstance(rows, bytes):
            body = rows
        elif isinstance(rows, (str, PathLike)):
            body = Path(rows).read_bytes()
        elif hasattr(rows, "to_parquet"):
            from .frames import as_parquet

            body = as_parquet(rows)
        else:
            body = "".join(map(_line, rows)).encode()
        return self._submit("/v1/updates", body, id, made_after, wait)

    def erase(
        self,
        customers: Iterable[CustomerId],
        *,
        id: str | None = None,
        made_after: int | None = None,
        wait: bool = True,
    ) -> Submission:
        """Only the bank may erase customers."""
        if _is_no_list(customers):
            raise TypeError("give `erase` a list of IDs")
        body = json.dumps({"customer_ids": [_id_text(customer) for customer in customers]}).encode()
        return self._submit("/v1/erasures", body, id, made_after, wait)

    def wait(self, submission: Submission) -> Submission:
        """Returns once every live gateway serves it, or raises `Withheld` if that is only part of it.

        If the store has lost it, this raises `Rejected` with 410.
        """
        served = self._served(submission)
        _warn(_unmatched(served), stacklevel=3)
        return _unless_withheld(served)

    def _served(self, submission: Submission) -> Submission:
        give_up = time.monotonic() + self._deadline_s
        headers = {"Idempotency-Key": submission.id}
        unserved = f"the submission {submission.id} is durable, but not every gateway serves it yet"
        while True:
            try:
                reply = self._call(f"/v1/served/{submission.position}", headers, give_up=give_up)
            except Unavailable as failure:
                raise Unavailable(f"{unserved}: {failure}") from failure
            if reply["revision"] is not None:
                unmatched = reply.get("unmatched")
                return replace(
                    submission,
                    revision=reply["revision"],
                    unmatched=self._unmatched_at_others(submission) if unmatched is None else unmatched,
                    withheld=reply.get("withheld", 0),
                    withheld_ids=tuple(reply.get("withheld_ids", ())),
                )
            if time.monotonic() >= give_up:
                raise Unavailable(unserved)
            # This embedder may be the one that the gateways cannot reach.
            self._preferred += 1

    def _unmatched_at_others(self, submission: Submission) -> int | None:
        """Only the embedder that the coordinator asks knows whom the bank has added."""
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": submission.id}
        count = len(self._embedders)
        for at in range(self._preferred + 1, self._preferred + count):
            with suppress(Unavailable, ValueError):
                _, content = self._embedders[at % count].send(f"/v1/served/{submission.position}", headers, None, SILENCE_S)
                if (unmatched := json.loads(content).get("unmatched")) is not None:
                    return int(unmatched)
        return None

    def position(self) -> int:
        """A position that the member's log has reached by now."""
        return int(self._call("/v1/position", {})["position"])

    def close(self) -> None:
        for embedder in self._embedders:
            embedder.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _submit(self, path: str, body: bytes, id: str | None, made_after: int | None, wait: bool) -> Submission:
        if id is None:
            id, made_after = str(uuid.uuid4()), self.position()
        vouching = {} if made_after is None else {"Made-After": str(made_after)}
        try:
            reply = self._call(path, {"Idempotency-Key": _header("`id`", id), **vouching}, body)
        except Unavailable as failure:
            raise Unavailable(f"{failure}. It may have been applied, so repeat it with the ID {id}") from failure
        submission = Submission(
            id=id,
            rows=reply["rows"],
            position=reply["position"],
            warnings=tuple(reply.get("warnings", ())),
            unknown=tuple(reply.get("unknown", ())),
            withheld=reply.get("withheld", 0),
            withheld_ids=tuple(reply.get("withheld_ids", ())),
        )
        unknown = [f"the served version has no customer {it}; the ID is kept off later versions" for it in submission.unknown]
        _warn([*submission.warnings, *unknown], stacklevel=4)
        if wait:
            submission = self._served(submission)
            _warn(_unmatched(submission), stacklevel=4)
        return _unless_withheld(submission)

    def _call(self, path: str, headers: Mapping[str, str], body: bytes | None = None, give_up: float | None = None) -> Any:
        refuse_if_forked()
        headers = {"Authorization": f"Bearer {self._token}", **headers}
        sending_s, count = len(body or b"") / SLOWEST_BYTES_PER_S, len(self._embedders)
        if give_up is None:
            give_up = time.monotonic() + self._deadline_s + sending_s
        patience_s, first = SILENCE_S + sending_s, self._preferred
        failures: dict[str, object] = {}
        while True:
            unauthorized = 0
            for at in range(first, first + count):
                embedder, left_s = self._embedders[at % count], give_up - time.monotonic()
                if left_s <= 0:
                    # The next call begins with the one that this had no time for.
                    self._preferred = at
                    raise Unavailable("; ".join(f"{url}: {why}" for url, why in failures.items()) or "no time was left")
                try:
                    status, content = embedder.send(path, headers, body, min(patience_s, left_s))
                    reply = json.loads(content)
                except (Unavailable, ValueError) as failure:
                    failures[embedder.url] = failure
                    continue
                if status == 200:
                    self._preferred = at
                    return reply
                # Each embedder has its own file of tokens.
                unauthorized += status == 401
                if 400 <= status < 500 and (status != 401 or unauthorized == count):
                    raise Rejected(status, reply["error"])
                failures[embedder.url] = reply.get("error")
            left_s = max(give_up - time.monotonic(), 0)
            patience_s = max(patience_s, min(2 * patience_s, left_s))
            time.sleep(min(ROUND_PAUSE_S, left_s))


def _warn(messages: Iterable[str], stacklevel: int) -> None:
    for message in messages:
        warnings.warn(message, IntakeWarning, stacklevel=stacklevel)


def _unmatched(served: Submission) -> list[str]:
    message = (
        f"{served.unmatched} of {served.rows} rows matched no customer. Such a row of the bank's adds one, and another "
        "member's waits until the bank does. If you meant known customers, check how the IDs are written"
    )
    return [message] if served.unmatched else []


def _unless_withheld(submission: Submission) -> Submission:
    if submission.withheld:
        raise Withheld(submission)
    return submission


def _line(row: Mapping[str, Any]) -> str:
    """One line of NDJSON. A `Decimal` keeps its own digits, since a float would make a long ID its neighbour's."""

    def written(cell: Any) -> str:
        if isinstance(cell, Decimal) and cell.is_finite():
            # A whole one may be an ID, which its column's scale must not turn into another.
            return str(int(cell)) if cell == int(cell) else format(cell, "f")
        return json.dumps(cell, default=_plain)

    return "{" + ", ".join(f"{json.dumps(str(name))}: {written(cell)}" for name, cell in dict(row).items()) + "}\n"


def _plain(cell: Any) -> Any:
    """A date, or one of NumPy's or pandas' numbers and nulls, as JSON has it."""
    kind = type(cell).__name__
    if kind in ("NAType", "NaTType") or kind in ("datetime64", "timedelta64") and str(cell) == "NaT":
        return None
    # NumPy gives a time in nanoseconds as a bare number.
    if kind == "datetime64" and isinstance(cell.item(), int):
        return str(cell)
    for method in ("isoformat", "item", "__float__"):
        if hasattr(cell, method) and kind != "timedelta64":
            return getattr(cell, method)()
    raise TypeError(f"a cell must be a number, a boolean, a date, a string or None, not {cell!r}")
