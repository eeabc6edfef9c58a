"""How a register's holders change places for a planned outage, and back, with each flow in order.

Only a follower may seal a generation (`outages.py`). So an owner that is leaving first *yields*, which
`holder.py` allows at any time. The rules here decide only when, and what becomes of packets meanwhile.

After a failure, an owner that has yielded passes its packets on to the standby. They may then reach their
port before those that it has run. So once an owner has begun to leave, the holders *take turns* instead: each
holds its packets until the other has yielded, and runs them itself. A flow goes from one holder to the other
only behind its source's barrier, so it stays in order. Each turn empties a hold, so the barriers get through.

- An owner whose entries are vacated yields unasked. One that has returned asks with or without packets.
- An owner that has vacated its way to the standby takes turns after a failure too. It can pass nothing on.
- A holder that has sealed *stands aside* until the two are paired again: its entries go on leaving.
- A failure may leave flows at both holders for good. After many turns the owner therefore *quiesces*: it
  sends barriers after the packets that it has run, yields on their replies, and passes its packets on.

`tests/model/switchover.py` checks these rules.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

from tasuki.forwarding.entries import TO_STANDBY, Run
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.messages import Pair

MOST_TURNS = 32
"""Sources that move together need two or three. This number decides only how much time is spent."""

Quiesce = Callable[[Vertex, Callable[[], None]], None]
"""Calls back once all that an entry has run so far has reached its ports."""


class Switchover:
    """One holder's part. Only an owner `takes_turns`, and its standby follows its word."""

    def __init__(self, runs: Sequence[Vertex], quiesce: Quiesce, *, is_owner: bool) -> None:
        self.is_aside = False
        self._runs = [run for run in runs if run.may_leave]
        self._quiesce, self._is_owner = quiesce, is_owner
        # With several passes, one flow could wait at both holders.
        self._may_take_turns = is_owner and not any(cast(Run, r.entry.action).earlier_passes for r in runs)
        self._turns_left = 0
        self._leaves_seen = self._leaves
        self._quiescing: set[Vertex] | None = None
        self._is_quiet = False  # It has quiesced, and has not run since.

    @property
    def takes_turns(self) -> bool:
        return self._turns_left > 0

    @property
    def is_quiescing(self) -> bool:
        return self._quiescing is not None

    @property
    def takes_packets(self) -> bool:
        return bool(self._runs) and not (self.is_aside or any(run.is_leaving for run in self._runs))

    @property
    def wants_its_place(self) -> bool:
        return self.takes_turns and self.takes_packets

    def duty(self, usual: Duty) -> Duty:
        """Returns what is to become of its packets, given what would after a failure."""
        is_held = self.takes_turns if usual is Duty.PASS else usual is Duty.RUN and self.is_quiescing
        return Duty.HOLD if is_held else usual

    def may_be_passed(self, run: Vertex) -> bool:
        """Says whether the packets that an entry has run may still be on their way."""
        return not (self._is_quiet or run.was_vacated)

    def review(self, *, is_running: bool, is_paired: bool, may_run_again: bool) -> None:
        """Begins or ends the turns. They cannot begin while packets that it has passed on are under way."""
        has_passed_none = is_running or self.takes_turns or self._is_vacated
        if self._may_take_turns and has_passed_none and self._leaves_seen != self._leaves:
            self._leaves_seen, self._turns_left = self._leaves, MOST_TURNS
        if self._may_take_turns and not (is_running or self.takes_turns) and self._has_given_up_its_way:
            self._turns_left = MOST_TURNS
        self._is_quiet &= not is_running
        if not may_run_again:
            self._turns_left = 0
        if not is_running:
            self._quiescing = None
        self.is_aside &= not (is_running or is_paired)

    def yields(self, pairs: Sequence[Pair]) -> bool:
        """Decides for the holder that runs a paired round. `pairs` are the other's words, by stream."""
        if not (self.takes_turns or (pairs and pairs[0].takes_turns)):
            return self._is_owner and any(pair.wants_to_run for pair in pairs)
        if self.takes_turns and pairs and pairs[0].takes_packets and self._has_left:
            return True
        if not (pairs and pairs[0].wants_to_run):
            self._quiescing = None
            return False
        if self._turns_left == 1 and all(run.ways(TO_STANDBY) for run in self._runs):
            return self._has_quiesced()
        self._quiescing = None
        for run in self._runs:
            run.keeps_its_turn = bool(run.held)
        if any(run.keeps_its_turn for run in self._runs):
            return False
        self._turns_left -= self._turns_left > 1
        return True

    def _has_quiesced(self) -> bool:
        if self._quiescing is None:
            self._quiescing = {run for run in self._runs if run.is_open}
            for run in (run for run in self._runs if run.is_open):
                self._quiesce(run, partial(self._quiescing.discard, run))
        if all(run.closed for run in self._quiescing):
            self._turns_left, self._is_quiet = 0, True
        return not self.takes_turns

    @property
    def _leaves(self) -> list[tuple[int, bool, bool]]:
        return [(run.leave_serial, run.is_leaving, run.is_vacated) for run in self._runs]

    @property
    def _is_vacated(self) -> bool:
        return all(run.is_vacated for run in self._runs)

    @property
    def _has_given_up_its_way(self) -> bool:
        stranded = (run for run in self._runs if not run.ways(TO_STANDBY))
        return any(
            run.generation.vacated_hops.intersection(run.entry.groups.get(TO_STANDBY, ())) for run in stranded
        )

    @property
    def _has_left(self) -> bool:
        return self._is_vacated and all(run.has_to_leave for run in self._runs)
