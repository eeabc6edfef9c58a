"""What is stored of a request that had an idempotency key, and was turned down."""

from dataclasses import dataclass

_KEY_AND_FRAMING_BYTES = 192


@dataclass(frozen=True, slots=True)
class TurnedDown:
    """`request` is the request's digest. `kind` names its error, and `reasons` has a refusal's, as JSON."""

    author: str
    request: str
    kind: str
    message: str
    reasons: str = ""
    serial: int = 0

    @property
    def size_bytes(self) -> int:
        return _KEY_AND_FRAMING_BYTES + len(self.message.encode()) + len(self.reasons.encode())
