"""Runs two versions on a sample of real packets, and says what share would change, and why.

A switch's own engine runs every packet through both versions, in the order of the sample, so the number that
change is exact. Only the reference interpreter can say why, and it is a thousand times slower. So changed
packets are sorted by how they change, and a few of each kind are traced. The traced packets represent the
rest of their kind.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice, zip_longest
from typing import Any, NamedTuple, Protocol

from tasuki import api, p4
from tasuki.net.checksums import has_wrong_checksum
from tasuki.trial.parting import Comparison, Parting
from tasuki.trial.unsplit import MOST_COPIES, Passes, Unsplit, changed_fields, few, fields_in

MOST_CAUSES = 20
_NODES_TO_TRACE = 20_000
"""The most nodes to trace, over all packets and both versions. That takes about a third of a second."""
_FEWEST_TRACED, _MOST_TRACED = 8, 200

_Ending = list[tuple[int, bytes]]
"""The port and the frame of each copy that is delivered."""

_OUTSIDE_THE_PIPELINES = Parting(
    "", "the ports, `max_passes`, the deparser or a checksum differ", "the tables and conditions do the same"
)
_BY_CHANCE = Parting("", "a random number decides", "it decides otherwise")


class SampledPacket(NamedTuple):
    port: int
    frame: bytes


@dataclass(frozen=True, slots=True)
class Sample:
    """Packets as they entered. Their times are not known, so they are spread evenly over the sampling."""

    packets: Sequence[SampledPacket]
    began_us: int
    duration_s: float

    def time_us(self, index: int) -> int:
        return self.began_us + round(1e6 * self.duration_s * index / len(self.packets))


class VersionSandbox(Protocol):
    """A version in a switch's engine, with registers of its own."""

    def process_copies(self, port: int, frame: bytes, now_us: int) -> Sequence[tuple[int, bytes]]:
        """Run one pass, and return the port and the frame of each copy that the program does not drop."""

    def cell(self, register: str, index: int) -> int: ...


@dataclass(frozen=True, slots=True)
class Side:
    """One of the two versions. Each new sandbox starts from the deployment's present registers."""

    version: Unsplit
    new_sandbox: Callable[[], VersionSandbox]


def replay(sample: Sample, old: Side, new: Side, live_version: int) -> api.Replay:
    kinds, broken_checksums = _changed_by_kind(sample, old, new)
    traced = dict(_trace(sample, old, new, _choose(sample, kinds, old, new)))
    counts: Counter[Parting | None] = Counter()
    estimated, examples = set[Parting | None](), dict[Parting | None, api.ReplayedPacket]()
    for indexes in kinds:
        shares, is_exact = _apportion(sample, indexes, {at: traced[at][0] for at in indexes if at in traced})
        counts += shares
        estimated.update(() if is_exact else shares)
    for parting, example in traced.values():
        examples.setdefault(parting, example)
    causes = [
        api.ReplayCause(
            packets=count,
            is_estimate=parting in estimated,
            source=parting.source,
            now=parting.now,
            before=parting.before,
            example=examples[parting],
        )
        for parting, count in counts.most_common()
        if parting
    ]
    return api.Replay(
        live_version=live_version,
        duration_s=round(sample.duration_s, 2),
        packets=len(sample.packets),
        changed=sum(map(len, kinds)),
        broken_checksums=broken_checksums,
        causes=tuple(causes[:MOST_CAUSES]),
    )


def _changed_by_kind(sample: Sample, old: Side, new: Side) -> tuple[list[list[int]], int]:
    """List the indexes of the packets that change in each way, the commonest way first.

    Also count those that only the new version gives a wrong checksum.
    """
    kinds: dict[Hashable, list[int]] = defaultdict(list)
    old_run, new_run, broken = _Run(old, sample), _Run(new, sample), 0
    for index, packet in enumerate(sample.packets):
        before, after = old_run.send(index), new_run.send(index)
        if before != after:
            kinds[packet.port, _kind_of_change(before, after)].append(index)
            was_wrong, is_wrong = (
                any(has_wrong_checksum(f) for _, f in each) for each in ([packet, *before], after)
            )
            broken += is_wrong and not was_wrong
    return sorted(kinds.values(), key=len, reverse=True), broken


def _kind_of_change(before: _Ending, after: _Ending) -> Hashable:
    ports = tuple(port for port, _ in before), tuple(port for port, _ in after)
    if ports[0] != ports[1]:
        return ports
    was, now = next((was, now) for (_, was), (_, now) in zip(before, after, strict=True) if was != now)
    if len(was) != len(now):
        return "length", len(now) - len(was)
    differing_bits = (int.from_bytes(was) ^ int.from_bytes(now)).bit_length()
    return "first byte", len(was) - (differing_bits + 7) // 8


def _choose(sample: Sample, kinds: Sequence[Sequence[int]], old: Side, new: Side) -> set[int]:
    """Take different packets from each kind in turn. The earliest need least of the sample run again."""
    nodes = len(old.version.nodes) + len(new.version.nodes)
    most = min(max(_NODES_TO_TRACE // max(nodes, 1), _FEWEST_TRACED), _MOST_TRACED)
    queues = []
    for indexes in kinds[:most]:
        distinct: dict[SampledPacket, int] = {}
        for index in indexes:
            distinct.setdefault(sample.packets[index], index)
        queues.append(distinct.values())
    in_turn = (index for turn in zip_longest(*queues) for index in turn if index is not None)
    return set(islice(in_turn, most))


def _apportion(
    sample: Sample, indexes: Sequence[int], partings: Mapping[int, Parting]
) -> tuple[Counter[Parting | None], bool]:
    """Divide one kind's packets among the partings of its traced packets, and say whether that is exact.

    A packet with the same bytes as a traced packet gets the same parting. The rest are shared out evenly.
    """
    by_packet = {sample.packets[index]: parting for index, parting in partings.items()}
    shares = Counter(by_packet.get(sample.packets[index]) for index in indexes)
    untraced = shares.pop(None, 0)
    for turn, parting in enumerate(partings.values()):
        shares[parting] += len(range(turn, untraced, len(partings)))
    return shares, not untraced


def _trace(
    sample: Sample, old: Side, new: Side, chosen: set[int]
) -> Iterator[tuple[int, tuple[Parting, api.ReplayedPacket]]]:
    """Run the sample again, so that each chosen packet is traced with the registers that it met."""
    if not chosen:
        return
    comparison, old_run, new_run = Comparison(old.version, new.version), _Run(old, sample), _Run(new, sample)
    for index in sorted(chosen):
        before, after = old_run.trace(index), new_run.trace(index)
        packet = sample.packets[index]
        effect = _effect(old.version, before, new.version, after, packet.port)
        parting = (comparison.parting(before, after) or _OUTSIDE_THE_PIPELINES) if effect else _BY_CHANCE
        example = api.ReplayedPacket(
            port=packet.port,
            frame=packet.frame.hex(),
            headers=p4.Interpreter(old.version.program).parsed_headers(*packet),
            effect=effect or "may be treated otherwise",
        )
        yield index, (parting, example)


def _effect(
    old: Unsplit, before: Sequence[Passes], new: Unsplit, after: Sequence[Passes], port: int
) -> str | None:
    """Say what the new version does differently with a packet, if anything."""
    if port not in new.ports:
        return f"cannot enter, since port {port} is gone"
    if (fate := new.fate(after)) != (earlier := old.fate(before)):
        return f"{fate}, and in {old.label} it {earlier}"
    in_order = (
        sorted(each, key=lambda one: one.port or 0) for each in (old.delivered(before), new.delivered(after))
    )
    for was, now in zip(*in_order, strict=False):
        if len(was.frame) != len(now.frame):
            return f"leaves with {len(now.frame)} bytes instead of {len(was.frame)}"
        if was.frame != now.frame:
            fields = list(changed_fields(new.program, fields_in(old.program, was), now))
            return f"leaves with another {few(fields, 4)}" if fields else "leaves with other bytes"
    return None


class _Run:
    """One version on its way through a sample."""

    def __init__(self, side: Side, sample: Sample) -> None:
        self._version, self._sandbox, self._sample = side.version, side.new_sandbox(), sample
        arrays = side.version.program.arrays.values()
        self._registers = [array.name for array in arrays if array.kind == "register"]
        self._next_index = 0

    def send(self, index: int) -> _Ending:
        """Run the sample's next packet."""
        self._next_index = index + 1
        version, now_us = self._version, self._sample.time_us(index)
        packet = self._sample.packets[index]
        waiting: _Ending = [packet] if packet.port in version.ports else []
        delivered = []
        for _ in range(version.max_passes):
            copies = [each for one in waiting for each in self._sandbox.process_copies(*one, now_us)]
            delivered += [each for each in copies if each[0] in version.ports]
            waiting = [each for each in copies if each[0] == p4.PASS_PORT and each[1]][:MOST_COPIES]
        return sorted(delivered)

    def trace(self, index: int) -> list[Passes]:
        """Trace a packet that has not been sent yet, with the registers as earlier packets leave them."""
        for earlier in range(self._next_index, index) if self._registers else ():
            self.send(earlier)
        state = p4.ArrayState({name: _SandboxCells(self._sandbox, name) for name in self._registers})
        now_us = self._sample.time_us(index)
        return self._version.run(*self._sample.packets[index], state, now_us=now_us, trace=True)


class _SandboxCells(dict[int, int]):
    """A register for the interpreter.

    It keeps the interpreter's writes, and reads other cells from a sandbox.
    """

    def __init__(self, sandbox: VersionSandbox, register: str) -> None:
        super().__init__()
        self._sandbox, self._register = sandbox, register

    def get(self, index: int, _default: Any = None, /) -> Any:
        return self[index] if index in self else self._sandbox.cell(self._register, index)
