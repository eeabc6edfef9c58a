"""Finds out which packets a program really drops, and gives each back as it entered.

The switch that drops a packet may not know what it looked like, since earlier segments have put their values
in its headers. So for a moment every segment notes a digest of each frame that it takes and gives. A dropped
frame's digest is among the outputs of the segment before, and so on back to the first, which keeps frames.
"""

import hashlib
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.forwarding.entries import Deliver, RouteEntry, Run
from tasuki.forwarding.packets import SAMPLE_ARRIVAL, SAMPLE_DROP, drop_after_segment

FIRST_SEGMENT_BYTES = 1 << 20
"""A switch stops sampling once it has seen this much, in and out."""
_RECORD_BYTES = 64
"""About what it takes to keep a frame's digest, and to note a drop."""
_LATER_SEGMENTS_SHARE = 3
"""Later segments see more before they stop, so that they also see the first one's last packets."""
DELIVERY = (-1, -1)
"""The `step` of the note that an endpoint makes of a frame as it hands it to a `port`."""


@dataclass(slots=True)
class SegmentRun:
    """One packet in one segment. `step` is its pass and segment, and `drop` why it or a copy ended there."""

    generation: int
    step: tuple[int, int]
    port: int
    digest: bytes
    frame: bytes | None
    outputs: list[bytes] = field(default_factory=list)
    drop: str | None = None
    left: list[tuple[int, bytes]] = field(default_factory=list)
    """The port and the frame of each of its `outputs`. Only a capture asks for them."""
    lacks_a_path: bool = False
    """Whether the fabric dropped one of its `outputs`, since no route goes on from here."""


@dataclass(frozen=True, slots=True)
class DroppedPacket:
    """A dropped packet, with the `port` and the `frame` with which it entered."""

    generation: int
    port: int
    frame: bytes
    reason: str
    switch: str


class Sampler:
    """Gathers what one deployment's segments do on one switch."""

    def __init__(self) -> None:
        self.runs: list[SegmentRun] = []
        self._room_bytes = float(FIRST_SEGMENT_BYTES)

    @property
    def is_full(self) -> bool:
        return self._room_bytes <= 0

    def note(
        self, generation: int, entry: RouteEntry, kind: int, frame: bytes, *, lacks_a_path: bool = False
    ) -> None:
        """Take one record of the loop's samples. `kind` is an output port, or says that there is none.

        An output that `lacks_a_path` is dropped by the fabric.
        """
        action = entry.action
        if isinstance(action, Deliver):
            self._room_bytes -= _RECORD_BYTES
            self.runs.append(SegmentRun(generation, DELIVERY, action.port, _digest(frame), None))
        if not isinstance(action, Run):
            return
        step = action.earlier_passes, action.segment
        self._room_bytes -= (len(frame) + _RECORD_BYTES) / (_LATER_SEGMENTS_SHARE if any(step) else 1)
        if kind == SAMPLE_ARRIVAL:
            whole = None if any(step) else frame
            self.runs.append(SegmentRun(generation, step, action.in_port, _digest(frame), whole))
        elif drop := drop_after_segment(None if kind == SAMPLE_DROP else kind, frame, entry.groups):
            self.runs[-1].drop = drop.name.lower()
        else:
            self.runs[-1].outputs.append(_digest(frame))
            self.runs[-1].left.append((kind, frame))
            self.runs[-1].lacks_a_path |= lacks_a_path


def dropped_packets(runs: Mapping[str, Sequence[SegmentRun]]) -> Iterator[DroppedPacket]:
    """Yield the packets that the switches saw from their entry to their drop. `runs` are by switch."""
    makers: dict[tuple[int, bytes], list[SegmentRun]] = defaultdict(list)
    for of_switch in runs.values():
        for run in of_switch:
            for output in run.outputs:
                makers[run.generation, output].append(run)
    for switch, of_switch in runs.items():
        for run in of_switch:
            first = _first_run(run, makers) if run.drop else None
            if run.drop and first and first.frame:
                yield DroppedPacket(run.generation, first.port, first.frame, run.drop, switch)


def ways_of(runs: Sequence[SegmentRun]) -> Iterator[list[SegmentRun]]:
    """Yield, for each packet that entered, its first run and then all the later runs of it and its copies.

    Packets with the same bytes are matched in the order of `runs`. A way ends where nobody was sampling.
    """
    waiting: dict[tuple[int, bytes], dict[tuple[int, int], deque[SegmentRun]]] = defaultdict(dict)
    for run in runs:
        if run.frame is None:
            waiting[run.generation, run.digest].setdefault(run.step, deque()).append(run)
    for first in (run for run in runs if run.frame is not None):
        way = [first]
        for run in way:
            for by_step in (waiting[run.generation, output] for output in run.outputs):
                if later := [step for step, takers in by_step.items() if takers and step > run.step]:
                    way.append(by_step[min(later)].popleft())
        yield way


def _first_run(run: SegmentRun, makers: Mapping[tuple[int, bytes], list[SegmentRun]]) -> SegmentRun | None:
    """Follow a packet back to where it entered. Return None if a segment on the way was not sampling."""
    while run.frame is None:
        earlier = [each for each in makers.get((run.generation, run.digest), ()) if each.step < run.step]
        if not earlier:
            return None
        run = max(earlier, key=lambda each: each.step)
    return run


def _digest(frame: bytes) -> bytes:
    return hashlib.blake2b(frame, digest_size=8).digest()
