"""Scores customers at a Tribunal consortium's gateways, and fails over between them."""

from .answer import Alert, Answer, Driver, Offer, Panel
from .client import Client
from .errors import Rejected, TribunalError, Unavailable

__all__ = ["Alert", "Answer", "Client", "Driver", "Offer", "Panel", "Rejected", "TribunalError", "Unavailable"]
