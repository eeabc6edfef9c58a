"""Judges the record in `histories.py` by what is promised of a register.

1. **One history.** The shown writes, with all the writes before them, form one linear history. A second
   branch is a *fork* if packets showed both branches by turns, and else an *undone write*.
2. **Order.** Along every branch, each flow's packets come in the order in which they were sent.
3. An answer has every write that was shown before it was asked for, and cells are never partly old.
4. With several copies, no write is shown before a second node has had it.

A branch may be lost only if all of this holds:

- A switch that had its last write was killed or given up, before the other branch was first shown.
- With several copies, so was a second switch. One failure may have taken both only if another had begun
  before any of the writes was shown, since the fabric was last at rest.
- The leader reported the loss afterwards, and that report excuses no other loss.
- No living holder had any of the lost writes.
- A holder that was given up added nothing to the branch once it was back.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import pairwise

from tests.simulator.histories import Death, Histories, LossReport, Read, Write, includes

FORK, UNDONE, REORDER, TORN = GRAVEST_FIRST = (
    "a register has one history",
    "no shown write is undone",
    "flows keep their order",
    "cells are copied whole",
)
FENCED_WITHIN_S = 2.0
"""How long a holder that was given up may take to learn of it, once its links work."""


@dataclass(frozen=True)
class Verdict:
    promise: str
    how: str


class Judge:
    """Judges one register. It `has_one_copy` if any version had, and `is_gone` if it was deleted."""

    def __init__(self, histories: Histories, register: str, *, has_one_copy: bool, is_gone: bool) -> None:
        self._histories, self._register = histories, register
        self._has_one_copy, self._is_gone = has_one_copy, is_gone
        self._unused_reports = list(histories.reports[register])
        self._lost: set[Write] = set()
        # For each write that a shown one has met: the writes that follow it, and the last shown write behind
        # it.
        self._children: defaultdict[Write | None, list[Write]] = defaultdict(list)
        self._last_shown: dict[Write, Write] = {}
        for write in reversed(histories.writes):
            if write.register == register and (write.shown_at < math.inf or write in self._last_shown):
                last = self._last_shown.setdefault(write, write)
                self._children[write.parent].append(write)
                if write.parent and last.number > self._last_shown.get(write.parent, write.parent).number:
                    self._last_shown[write.parent] = last

    def verdicts(self) -> Iterator[Verdict]:
        yield from self._branches()
        yield from self._orders_and_cells()
        yield from self._reads()
        uncopied = (write for write in reversed(self._last_shown) if write.was_shown_uncopied)
        if not self._has_one_copy and (first := next(uncopied, None)):
            yield Verdict(UNDONE, f"{self._register}: {first} was shown while only that switch had it")

    def _branches(self) -> Iterator[Verdict]:
        losses = []
        for branches in self._children.values():
            by_end = sorted(branches, key=self._end)
            losses += pairwise(by_end)
        for lost, successor in sorted(losses, key=lambda pair: self._last_shown[pair[0]].number):
            last = self._last_shown[lost]
            self._lost.update(self._from(lost))
            replaced_at = min(write.shown_at for write in self._from(successor))
            if objection := self._objection(lost, last, replaced_at):
                is_fork = last.shown_at > replaced_at
                how = f"{self._register}: {successor} lacks all from {lost} to the shown {last}"
                yield Verdict(FORK if is_fork else UNDONE, f"{how}, and {objection}")

    def _end(self, first: Write) -> int:
        """Dates a branch by its last shown write, or by the giving up of the switch that made it unfenced.

        Such a switch may serve its own racks for longer than the recovered branch happens to get packets.
        """
        last = self._last_shown[first]
        given_up = (
            each for each in self._histories.deaths if each.is_given_up and each.switch == last.switch
        )
        unfenced = (each for each in given_up if last.at_s <= each.returned_s + FENCED_WITHIN_S)
        on_old_cells = (
            each for each in unfenced if (held := each.held.get(self._register)) and includes(last, held)
        )
        ends = (each.writes_before for each in on_old_cells if not self._has_rejoined(each, first, last))
        return min([last.number, *ends])

    def _from(self, first: Write) -> Iterator[Write]:
        ahead = [first]
        while ahead:
            yield (write := ahead.pop())
            ahead += self._children.get(write, ())

    def _objection(self, lost: Write, last: Write, replaced_at: float) -> str | None:
        """Says why a branch may not be lost, or else uses up the report of its loss."""
        before = [death for death in self._histories.deaths if death.moment < replaced_at]
        before = [death for death in before if not self._has_rejoined(death, lost, last)]
        deaths = [death for death in before if self._took(death, last)]
        if not deaths:
            return "no switch that had it was killed or given up"
        if not self._has_one_copy and sum(each in deaths or each.is_given_up for each in before) < 2:
            return f"only {deaths[0].switch} was lost with it"
        if not any(each.is_given_up or self._may_cost(each, lost, before) for each in deaths):
            return f"only the failure that killed {deaths[-1].switch} explains it"
        for death in deaths:
            if death.switch == last.switch and last.at_s > death.returned_s + FENCED_WITHIN_S:
                return f"{death.switch} was not fenced when it returned at {death.returned_s:.1f}"
        if self._is_gone:
            return None
        reports = [report for report in self._unused_reports if report.at_s >= deaths[0].at_s]
        for report in reports:
            if not self._survivors(report, lost, before):
                self._unused_reports.remove(report)
                return None
        if reports:
            return f"{self._survivors(reports[0], lost, before)[0]} lived, and had some of them"
        return "that loss was not reported"

    def _has_rejoined(self, death: Death, lost: Write, last: Write) -> bool:
        """Says whether a given-up switch is back, and the branch does not go on from its old cells.

        That giving up then neither excuses the branch's loss, nor forbids its writes.
        """
        began_later = lost.parent is not None and lost.parent.at_s > death.returned_s
        began_afresh = lost.at_s > death.returned_s and not includes(last, death.held.get(self._register))
        return began_later or began_afresh

    def _may_cost(self, death: Death, lost: Write, deaths: Collection[Death]) -> bool:
        """Says whether the failures up to a death are enough to leave a branch on no switch."""
        if not death.failures or self._has_one_copy:
            return bool(death.failures)
        earlier = death.failures[:-1]
        of_holders = [each for each in deaths if includes(each.held.get(self._register), lost)]
        if death.has_lost_power and any(each.switch != death.switch for each in of_holders):
            return True  # Only in `outages.py`, where one failure may take every member.
        # What a later failure took from a second switch needs no other explanation. The rest does.
        later = [each.held[self._register] for each in of_holders if death.failures[-1] in each.failures[:-1]]
        alone = (write for write in self._from(lost) if not any(includes(held, write) for held in later))
        first_shown_at = min((write.shown_at for write in alone), default=math.inf)
        return any(began_at < first_shown_at for began_at in earlier) or any(
            each.failures[-1] in earlier for each in of_holders if each.failures
        )

    def _took(self, death: Death, last: Write) -> bool:
        is_its_own = death.is_given_up and death.switch == last.switch and last.number > death.writes_before
        return is_its_own or includes(death.held.get(self._register), last)

    @staticmethod
    def _survivors(report: LossReport, lost: Write, deaths: Collection[Death]) -> list[str]:
        gone = {death.switch for death in deaths if death.is_given_up or death.at_s >= report.at_s}
        return [switch for switch, held in report.kept.items() if switch not in gone and includes(held, lost)]

    def _orders_and_cells(self) -> Iterator[Verdict]:
        ahead = [(first, {}, {}) for first in self._children.get(None, ())]
        while ahead:
            write, last_of_flow, cells = ahead.pop()
            if write.overwrote != cells.get(write.cell, 0):
                how = f"{write} found {write.overwrote} in {write.cell}, and not {cells.get(write.cell, 0)}"
                yield Verdict(TORN, f"{self._register}: {how}")
            cells[write.cell] = write.number
            if write.flow and (earlier := last_of_flow.get(write.flow, write)).serial > write.serial:
                how = f"packet {write.serial} made {write} after packet {earlier.serial} made {earlier}"
                yield Verdict(REORDER, f"{self._register}: {how}, both of the flow {write.flow}")
            last_of_flow[write.flow] = write
            match self._children.get(write, ()):
                case [only]:
                    ahead.append((only, last_of_flow, cells))
                case several:
                    ahead += [(child, dict(last_of_flow), dict(cells)) for child in several]

    def _reads(self) -> Iterator[Verdict]:
        given_up = {death.switch for death in self._histories.deaths if death.is_given_up}
        for read in self._histories.reads:
            if read.register != self._register or read.shown_before in self._lost or read.switch in given_up:
                continue
            if not includes(read.found, read.shown_before) and not self._is_after_a_loss(read):
                how = f"{read.switch} answered a read of {read.at_s:.1f} with {read.found or 'no write'}"
                yield Verdict(UNDONE, f"{self._register}: {how}, though {read.shown_before} was shown")

    def _is_after_a_loss(self, read: Read) -> bool:
        """A register that loses its last writes, and is never written again, has no second branch."""
        deaths = [death for death in self._histories.deaths if self._took(death, read.shown_before)]
        return bool(deaths) and (self._is_gone or bool(self._unused_reports))
