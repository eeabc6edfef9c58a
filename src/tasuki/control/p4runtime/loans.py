"""The packet-ins that the leader has fetched, and has yet to account for.

An endpoint only lends them. It is told how many of each loan some controller has missed, and counts those.
If it hears nothing, as when the leader has died, it lends them again with the next fetch. With no controller
to fetch for, it counts them all.
"""

import asyncio
import contextlib
import contextvars
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.errors import ConflictError, DeposedError, NotFoundError, UnavailableError
from tasuki.forwarding.cpu_port import RENEW_LOANS_EVERY_S

_RETRY_AFTER_S = 0.05
_PATIENCE_S = 60.0

Tell = Callable[[Mapping[str, int | None]], Awaitable[None]]
"""Tells an endpoint how many packets of each loan were missed, or None of one that is still open."""


@dataclass(eq=False, slots=True)
class Loan:
    """`unsent` is how many of its packets each receiver has yet to be sent."""

    name: str
    changed: asyncio.Event
    unsent: dict[object, int] = field(default_factory=dict)
    missed: int = 0
    is_given_back: bool = False

    def pass_on(self, holder: object, receivers: Sequence[object]) -> None:
        """With no receivers, the packets stay with their holder."""
        if receivers:
            self.unsent.update(dict.fromkeys(receivers, self.unsent.pop(holder)))

    def note_sent(self, receiver: object) -> None:
        self.unsent[receiver] -= 1
        if not self.unsent[receiver]:
            self.write_off(receiver)

    def give_back(self, holder: object) -> None:
        """Leave it unsettled if this one has not had all of it."""
        self.is_given_back |= holder in self.unsent
        self.write_off(holder)

    def write_off(self, receiver: object) -> None:
        """Each receiver misses the last packets, so the one that misses most has missed all the others'."""
        self.missed = max(self.missed, self.unsent.pop(receiver, 0))
        if not self.unsent:
            self.changed.set()


class Loans:
    """Those of one deployment at one endpoint. Their accounts outlast the streams."""

    def __init__(self, tell: Tell) -> None:
        self._tell = tell
        self._open: list[Loan] = []
        self._changed = asyncio.Event()
        self._reporting: asyncio.Task[None] | None = None

    def held(self) -> frozenset[str]:
        """Name those that are not to be lent again."""
        self._forget_those_given_back()
        return frozenset(loan.name for loan in self._open)

    def _forget_those_given_back(self) -> None:
        self._open = [loan for loan in self._open if loan.unsent or not loan.is_given_back]

    def add(self, name: str, packets: int, receivers: list[object]) -> Loan:
        loan = Loan(name, self._changed, dict.fromkeys(receivers, packets), 0 if receivers else packets)
        self._open.append(loan)
        if not receivers:
            self._changed.set()
        if self._reporting is None or self._reporting.done():
            self._reporting = asyncio.create_task(self._report(), context=contextvars.Context())
        return loan

    async def _report(self) -> None:
        heard_s = time.monotonic()
        while self._open and time.monotonic() < heard_s + _PATIENCE_S:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), RENEW_LOANS_EVERY_S)
            self._changed.clear()
            self._forget_those_given_back()
            report = {loan.name: None if loan.unsent else loan.missed for loan in self._open}
            try:
                await self._tell(report)
            except (DeposedError, NotFoundError):
                break
            except (ConflictError, UnavailableError):
                await asyncio.sleep(_RETRY_AFTER_S)
                self._changed.set()
            else:
                heard_s = time.monotonic()
                self._open = [loan for loan in self._open if report.get(loan.name) is None]
        self._open.clear()
