"""Keeps a packet from meeting a register after a later packet of its flow. `marks.c` is the native twin.

A *lane* is one group of one `Ingress`, so all packets of a flow in one generation share a lane. A packet with
a register ahead has a *mark*: its generation, its port, its lane's group, and its number in that lane.

**Why it is right.** An `Ingress` gives rising numbers, and a port's later packets enter no older generation.
So of two packets of one flow, the later has the higher mark. Nothing on the way changes which of two marks is
the higher. A register keeps the highest that it has met, beside its cells, and turns away any that is lower,
unless `flow_order.py` can tell that its flow has not passed it. None of that depends on a clock, on a route,
or on the order in which packets arrive.

**Why it costs no bytes.** A lane's numbers rise by a fixed step, so both ends of a link can count them, and a
marker is sent only where the count would be wrong. A segment that drops or copies packets would make it wrong
all the time. So it numbers its output anew, without changing the order of any two marks: see
`MarkRenumbering`.
"""

import struct
from dataclasses import dataclass
from typing import NamedTuple

# A lane's word has, from the top: the generation, the port, the group, and five low bits.
_GENERATION_SHIFT, _PORT_SHIFT, _GROUP_SHIFT = 30, 20, 5
_LOW_BITS = (1 << _GROUP_SHIFT) - 1
_PORT_BITS = (1 << _GENERATION_SHIFT) - (1 << _PORT_SHIFT)
_PLACE_BITS = (1 << _GENERATION_SHIFT) - 1
_ROOM_BITS = 16
"""An `Ingress` leaves this many bits below each number, for the copies that segments make."""
_NUMBERS = 1 << 64
NO_GROUP = -1
_MET = struct.Struct("<QQ")


class Mark(NamedTuple):
    """The low bits of `lane` are the bit length of `step`, by which the next packet's number is higher."""

    lane: int
    number: int

    @property
    def step(self) -> int:
        return 1 << (self.lane & _LOW_BITS) >> 1

    @property
    def port(self) -> int:
        return (self.lane & _PORT_BITS) >> _PORT_SHIFT

    @property
    def following(self) -> "Mark":
        return Mark(self.lane, (self.number + self.step) % _NUMBERS)

    @property
    def seniority(self) -> tuple[int, int]:
        """Sorts the packets of each flow into the order in which they entered."""
        return self.lane >> _GROUP_SHIFT, self.number


NO_MARK = Mark(0, 0)


@dataclass(frozen=True, slots=True)
class Lanes:
    """The lanes of one `Ingress`. `first` is the word of group 0, and `numbers` has each group's next number.

    `numbers` is changed in place, by either packet loop, so that it outlasts the rules that name it.
    """

    first: int
    numbers: memoryview

    @classmethod
    def of(cls, generation: int, port: int, groups: int) -> "Lanes":
        first = generation << _GENERATION_SHIFT | port << _PORT_SHIFT | _ROOM_BITS + 1
        return cls(first, memoryview(bytearray(8 * groups)).cast("Q"))

    def next_mark(self, group: int) -> Mark:
        mark = Mark(self.first | group << _GROUP_SHIFT, self.numbers[group])
        self.numbers[group] = mark.following.number
        return mark


@dataclass(frozen=True, slots=True)
class Ordering:
    """What a rule that runs a segment does with marks.

    It checks them against the `tables` of its registers, separately for each pass. Only packets that take
    `group` have a further register ahead, and keep a mark. A segment that makes copies uses `copy_bits` of
    the room between two numbers for them. A segment that `sees_flows` gets frames just as their hosts sent
    them: see `flow_order.py`.
    """

    tables: tuple[int, ...] = ()
    earlier_passes: int = 0
    group: int = NO_GROUP
    copy_bits: int = 0
    sees_flows: bool = False


def copy_bits(copying_steps: int) -> int:
    """Divides the room among the times that a packet may be copied on its way to its last register."""
    return max(_ROOM_BITS // max(copying_steps, 1), 1)


class MarkRenumbering:
    """Gives one rule's output consecutive numbers, for as long as its input has them.

    Such a *streak* of input owns a range of numbers, which no other packet of its lane has, on any switch.
    The output stays in that range, and keeps its order. So all marks compare as they did before.
    """

    def __init__(self, copy_bits: int) -> None:
        self._copy_bits = copy_bits
        self._input, self._next_number = NO_MARK, 0

    def take(self, mark: Mark) -> None:
        """Notes the packet that is about to run."""
        if mark != self._input.following or not mark.step:
            self._next_number = mark.number
        self._input = mark

    def give(self) -> Mark:
        """Returns the mark of the next packet that it has become."""
        lane, end = self._input.lane, self._input.following.number
        output = Mark(lane - min(self._copy_bits, lane & _LOW_BITS), self._next_number)
        if not output.step:
            return Mark(output.lane, self._input.number)
        if output.number + output.step * (2 if self._copy_bits else 1) > end:
            # The range's last number is kept for any copies that find no other. They all share it.
            self._next_number = end
            return Mark(lane & ~_LOW_BITS, (end - output.step) % _NUMBERS)
        self._next_number = output.following.number
        return output


class MarkTable:
    """The highest marks that one register has met: for each pass and port, those of its newest generation."""

    def __init__(self) -> None:
        # By pass and port, a generation and the last number of each of its groups.
        self._ports: dict[tuple[int, int], tuple[int, dict[int, int]]] = {}

    def is_late(self, mark: Mark, earlier_passes: int) -> bool:
        """Says whether the register has met a later packet of this lane, or a later generation of this port.

        A packet with no mark was stuck in routes that had no register, and nothing is known of its place.
        """
        generation, place = mark.lane >> _GENERATION_SHIFT, mark.lane & _PLACE_BITS & ~_LOW_BITS
        newest, numbers = self._ports.get((earlier_passes, mark.port), (0, {}))
        if generation != newest:
            return generation < newest
        return not generation or mark.number < numbers.get(place, 0)

    def admit(self, mark: Mark, earlier_passes: int) -> bool:
        """Notes a packet's mark, unless it is late. Says whether it was noted."""
        if self.is_late(mark, earlier_passes):
            return False
        generation, place = mark.lane >> _GENERATION_SHIFT, mark.lane & _PLACE_BITS & ~_LOW_BITS
        newest, numbers = self._ports.get(key := (earlier_passes, mark.port), (0, {}))
        if generation > newest:
            _, numbers = self._ports[key] = generation, {}
        numbers[place] = mark.number
        return True

    def snapshot(self) -> bytes:
        """Returns 16 bytes for each lane and pass. The low bits of the lane's word are the pass."""
        return b"".join(
            _MET.pack(generation << _GENERATION_SHIFT | place | earlier_passes, number)
            for (earlier_passes, _), (generation, numbers) in sorted(self._ports.items())
            for place, number in sorted(numbers.items())
        )

    def merge(self, snapshot: bytes) -> None:
        """Keeps the higher of each pair. A mark that is too high can cost a packet, but never its order."""
        for word, number in _MET.iter_unpack(snapshot[: len(snapshot) - len(snapshot) % _MET.size]):
            self.admit(Mark(word, number), word & _LOW_BITS)
