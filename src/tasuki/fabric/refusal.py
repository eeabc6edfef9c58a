"""`Refusal` and its reasons. A program that does not fit is a result, not an exception."""

from dataclasses import dataclass

DATA_LOSS = "data_loss"
_CODES_OF_THE_CODE = "unsupported", "packet_work", "reserve", "fabric_full", "test_failed", DATA_LOSS


@dataclass(frozen=True, slots=True)
class Reason:
    """One blocker. `proven` is true only where no placement exists, whatever the compiler does.

    `subjects` are the fields, tables, links or flows at fault, and `remedy` a change that would fit.
    """

    code: str
    message: str
    needed: float | None = None
    available: float | None = None
    proven: bool = False
    subjects: tuple[str, ...] = ()
    remedy: str | None = None

    @property
    def is_of_the_code(self) -> bool:
        """Whether the program itself is at fault, so that no other room, split or time would help."""
        return self.code in _CODES_OF_THE_CODE


@dataclass(frozen=True, slots=True)
class Refusal:
    reasons: tuple[Reason, ...]

    @property
    def is_final(self) -> bool:
        """Whether it is useless to wait for room, or to make some."""
        return any(reason.proven or reason.is_of_the_code for reason in self.reasons)
