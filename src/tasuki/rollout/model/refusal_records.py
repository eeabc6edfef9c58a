"""What is stored of a request that had an idempotency key, and was turned down or is long past."""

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


@dataclass(frozen=True, slots=True)
class SpentKeys:
    """The hashes of keys that a table has dropped, the last of them at `spent_s`: see `spent_keys.py`.

    With no `hashes`, it stands for all the keys that were dropped until then.
    """

    table: str
    owner: str
    hashes: bytes
    spent_s: float
