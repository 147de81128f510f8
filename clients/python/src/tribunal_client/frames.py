"""Answers as a DataFrame. Only this module needs pandas."""

from collections.abc import Sequence
from dataclasses import asdict
from typing import Any

import pandas

from .answer import Answer


def application_ids(frame: pandas.DataFrame) -> list[str | None] | None:
    if "application_id" not in frame.columns:
        return None
    ids = frame["application_id"]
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


def as_parquet(frame: Any) -> bytes:
    """An index that has a name is taken for a column."""
    return bytes((frame.reset_index() if any(frame.index.names) else frame).to_parquet(index=False))


def tabulate(answers: Sequence[Answer], index: pandas.Index) -> pandas.DataFrame:
    def column(field: str, dtype: str) -> pandas.Series:
        return pandas.Series([getattr(answer, field) for answer in answers], dtype=dtype)

    def bound(side: int) -> pandas.Series:
        return pandas.Series(
            [answer.risk_bounds and answer.risk_bounds[side] for answer in answers], dtype="float64"
        )

    def offered(field: str) -> pandas.Series:
        return pandas.Series([getattr(answer.offer, field, None) for answer in answers], dtype="float64")

    # Plain lists and dictionaries, since Parquet and JSON writers know nothing of our classes.
    alerts = pandas.Series([[asdict(alert) for alert in answer.alerts] for answer in answers], dtype="object")
    columns = {
        "customer_id": column("customer_id", "string"),
        "application_id": column("application_id", "string"),
        "version": column("version", "UInt64"),
        "revision": column("revision", "UInt64"),
        "status": column("status", "string"),
        "prediction": column("prediction", "string"),
        "action": column("action", "string"),
        "risk": column("risk", "float64"),
        "risk_low": bound(0),
        "risk_high": bound(1),
        "offer_risk": offered("risk"),
        "offer_limit": offered("limit"),
        "could_flip": column("could_flip", "object"),
        "missing": column("missing", "object"),
        "within_grace": column("within_grace", "bool"),
        "alerts": alerts,
        "reason": column("reason", "string"),
        "holds_against": column("holds_against", "UInt8"),
        "decision_id": column("decision_id", "string"),
        "cutoff": column("cutoff", "float64"),
    }
    return pandas.DataFrame(columns).set_axis(index)
