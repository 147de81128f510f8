"""Scores customers at a Tribunal consortium's gateways, and fails over between them. Hands in updates too."""

from .answer import Alert, Answer, Driver, Offer, Panel
from .client import Client
from .errors import Rejected, TribunalError, Unavailable
from .intake import Intake, IntakeWarning, Submission, Withheld

__all__ = [
    "Alert",
    "Answer",
    "Client",
    "Driver",
    "Intake",
    "IntakeWarning",
    "Offer",
    "Panel",
    "Rejected",
    "Submission",
    "TribunalError",
    "Unavailable",
    "Withheld",
]
