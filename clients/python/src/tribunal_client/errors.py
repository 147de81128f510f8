"""What is raised when there is no answer at all. A refusal is an answer."""


class TribunalError(Exception):
    pass


class Rejected(TribunalError):
    """A gateway found fault with the request or its token. Another would too."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(status, message)
        self.status = status
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} (HTTP {self.status})"


class Unavailable(TribunalError):
    """No gateway answered before the deadline. The message says what became of each."""
