"""Not fitting is data, not an exception."""

from dataclasses import dataclass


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


@dataclass(frozen=True, slots=True)
class Refusal:
    reasons: tuple[Reason, ...]
