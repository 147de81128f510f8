"""What a gateway says about one customer."""

from dataclasses import dataclass, field
from typing import Any, Literal, Self

Json = dict[str, Any]
# No other gateway, and no later try, would better an answer with one of these.
FINAL_REASONS = frozenset([None, "unknown customer"])


@dataclass(frozen=True, slots=True)
class Alert:
    """A reason to refer, with the member that it names, if any.

    `no_record` says that too few members know the customer, and names each one that used to. `incomplete`
    says that an application field was left out, and `anomaly` without a member that a field is outside the
    range that the model learned from, or that it has learned from no loan of the product.
    """

    member: str | None
    kind: Literal["replay", "anomaly", "no_record", "incomplete"]


@dataclass(frozen=True, slots=True)
class Offer:
    """What the `offer` policy would lend, as a share of the full amount. It takes no account of alerts."""

    risk: float
    limit: float


@dataclass(frozen=True, slots=True)
class Panel:
    members: tuple[str, ...]
    risk: float


@dataclass(frozen=True, slots=True)
class Driver:
    member: str
    log_odds: float


@dataclass(frozen=True, slots=True)
class Answer:
    """Act on `action`. If it is `approve_limited`, lend `offer.limit` of the full amount."""

    customer_id: str
    version: int | None
    revision: int | None
    """The answer reflects the members' updates up to this one."""
    status: Literal["certified", "anchored", "flagged", "degraded", "refused"]
    prediction: Literal["approve", "decline"] | None
    action: Literal["approve", "approve_limited", "decline", "refer"]
    risk: float | None
    risk_bounds: tuple[float, float] | None
    could_flip: tuple[str, ...]
    missing: tuple[str, ...]
    alerts: tuple[Alert, ...]
    reason: str | None
    """Only in a refusal."""
    panels: tuple[Panel, ...]
    """Only with `explain`, as are the rest."""
    base_risk: float | None
    drivers: tuple[Driver, ...]
    application_id: str | None = None
    """As it was sent."""
    application: dict[str, float] = field(default_factory=dict, hash=False)
    """The terms of the loan that this answer holds for."""
    field_drivers: dict[str, float] = field(default_factory=dict, hash=False)
    """With `explain`, what each of them added to the log-odds of default."""
    discounted: str | None = None
    """With `explain`, the member whose bad news the clamp kept from declining the application."""
    offer: Offer | None = None
    """None only in a refusal."""
    within_grace: bool = False
    """A member is missing, but so briefly that the action is what it would be with the member present."""
    holds_against: int | None = None
    """Under the anchored top layer, how many members other than the bank could not together have flipped it."""
    decision_id: str | None = None
    """Names this answer's one record in the decision log, if the request had an `application_id`."""
    cutoff: float | None = None
    """The cut-off that this answer is for: the request's own, or else its product's. None if it is the charter's."""
    product: str | None = None
    """The product that this answer is for, if the version has products."""

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        return cls(
            customer_id=answer["customer_id"],
            application_id=answer.get("application_id"),
            decision_id=answer.get("decision_id"),
            cutoff=answer.get("cutoff"),
            product=answer.get("product"),
            application=answer.get("application", {}),
            field_drivers={each["field"]: each["log_odds"] for each in answer.get("field_drivers", ())},
            discounted=answer.get("discounted"),
            version=answer["version"],
            revision=answer["revision"],
            status=answer["status"],
            prediction=answer["prediction"],
            action=answer["action"],
            risk=answer["risk"],
            risk_bounds=answer["risk_bounds"] and tuple(answer["risk_bounds"]),
            offer=Offer(offer["risk"], offer["limit"]) if (offer := answer.get("offer")) else None,
            within_grace=answer.get("within_grace", False),
            holds_against=answer.get("holds_against"),
            could_flip=tuple(answer["could_flip"]),
            missing=tuple(answer["missing"]),
            alerts=tuple(Alert(alert["member"], alert["kind"]) for alert in answer["alerts"]),
            reason=answer.get("reason"),
            panels=tuple(Panel(tuple(panel["members"]), panel["risk"]) for panel in answer.get("panels", ())),
            base_risk=answer.get("base_risk"),
            drivers=tuple(Driver(each["member"], each["log_odds"]) for each in answer.get("drivers", ())),
        )

    @property
    def is_final(self) -> bool:
        """False for a refusal that another gateway, or a later try, might not give."""
        return self.reason in FINAL_REASONS
