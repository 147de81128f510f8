"""Answers as a DataFrame. Only this module needs pandas."""

from collections.abc import Iterable, Sequence
from typing import Any

import pandas

from .answer import Json


def application_ids(frame: pandas.DataFrame) -> list[str | None] | None:
    if "application_id" in frame.columns:
        ids = frame["application_id"]
    elif "application_id" in frame.index.names:
        ids = frame.index.get_level_values("application_id").to_series()
    else:
        return None
    # pandas would turn categories that are integers into floats on the way to text, if any ID is null.
    if isinstance(ids.dtype, pandas.CategoricalDtype):
        ids = ids.astype(object)
    # A float may already have lost digits, and would be sent as "1001.0".
    if any(pandas.api.types.is_float(each) for each in ids.dropna()):
        raise TypeError(
            "`application_id` holds floats, which pandas makes of integers with nulls; "
            'read that column with dtype="Int64" or "string"'
        )
    return [None if pandas.isna(each) else each for each in ids.astype("string")]


def applications(frame: pandas.DataFrame, fields: Sequence[str]) -> list[dict[str, float]] | None:
    if not fields:
        return None
    rows = frame[list(fields)].itertuples(index=False, name=None)
    return [{name: value for name, value in zip(fields, row) if not pandas.isna(value)} for row in rows]


def products(named: str | Iterable[str | None] | None, index: pandas.Index) -> str | list[str | None] | None:
    """One for each row. A Series is paired with the rows by its index, as everywhere in pandas."""
    if named is None or isinstance(named, str):
        return named
    if isinstance(named, pandas.Series) and not named.index.equals(index):
        if not named.index.is_unique or not index.isin(named.index).all():
            raise ValueError("`product` must have each of the frame's labels once in its index, or be a list")
        named = named.reindex(index)
    return [None if pandas.isna(each) else each for each in named]


def as_parquet(frame: Any) -> bytes:
    """An index that has a name is taken for a column, unless it repeats one."""
    named = [name for name in frame.index.names if name]
    for name in named:
        if name in frame.columns and not pandas.Index(frame[name]).equals(frame.index.get_level_values(name)):
            raise ValueError(f"the frame's index and its column `{name}` have one name and differ; drop one of them")
    levels = [name for name in named if name not in frame.columns]
    return bytes((frame.reset_index(levels) if levels else frame).to_parquet(index=False))


def _columns(answers: list[Json]) -> dict[str, tuple[str, list[Any]]]:
    """Each column's type and cells. To make an `Answer` of each on the way would take most of the time."""

    def cells(field: str) -> list[Any]:
        return [answer.get(field) for answer in answers]

    bounds, offers = cells("risk_bounds"), cells("offer")
    return {
        "customer_id": ("string", cells("customer_id")),
        "application_id": ("string", cells("application_id")),
        "version": ("UInt64", cells("version")),
        "revision": ("UInt64", cells("revision")),
        "status": ("string", cells("status")),
        "prediction": ("string", cells("prediction")),
        "action": ("string", cells("action")),
        "risk": ("float64", cells("risk")),
        "risk_low": ("float64", [pair and pair[0] for pair in bounds]),
        "risk_high": ("float64", [pair and pair[1] for pair in bounds]),
        "offer_risk": ("float64", [offer and offer["risk"] for offer in offers]),
        "offer_limit": ("float64", [offer and offer["limit"] for offer in offers]),
        "could_flip": ("object", [tuple(answer["could_flip"]) for answer in answers]),
        "missing": ("object", [tuple(answer["missing"]) for answer in answers]),
        "within_grace": ("bool", [answer.get("within_grace", False) for answer in answers]),
        # Plain lists and dictionaries, since Parquet and JSON writers know nothing of our classes.
        "alerts": ("object", cells("alerts")),
        "reason": ("string", cells("reason")),
        "holds_against": ("UInt8", cells("holds_against")),
        "decision_id": ("string", cells("decision_id")),
        "cutoff": ("float64", cells("cutoff")),
        "product": ("string", cells("product")),
    }


def tabulate(replies: Iterable[list[Json]], index: pandas.Index) -> pandas.DataFrame:
    columns = _columns([])
    for answers in replies:
        for name, (_, cells) in _columns(answers).items():
            columns[name][1].extend(cells)
    series = {name: pandas.Series(cells, dtype=dtype) for name, (dtype, cells) in columns.items()}
    return pandas.DataFrame(series).set_axis(index)
