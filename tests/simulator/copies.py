"""A world in which programs make copies of packets, and send them round for further passes.

Each copy is a packet of its own to the checker, so every promise is held for each. Tenants also write
entries, and all the copies and passes of one packet must meet the same writes.
"""

import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from tasuki import p4
from tasuki.forwarding import Binding
from tasuki.rollout import Build, State, packet_counts
from tests.simulator.promises import NO_DROPS, ONE_VERSION, Packet, Sighting, expect
from tests.simulator.writes import Runner, WritePromises, WritingWorld


def _chance(*names: object, among: int) -> int:
    """A draw that is the same whenever it is made."""
    return zlib.crc32(repr(names).encode()) % among


def with_copies(deployment: str, build: Build) -> Build:
    """Gives a deployment up to three passes, and has about half its segments make copies."""
    segments = []
    for segment in build.chain.segments:
        first, *others = segment.needs.tables
        if _chance(segment.id, among=2):
            first = replace(first, name=p4.MULTICAST_GROUPS)
        segments.append(replace(segment, needs=replace(segment.needs, tables=(first, *others))))
    passes = 1 + _chance(deployment, among=3)
    return replace(build, chain=replace(build.chain, segments=tuple(segments), passes=passes))


@dataclass
class Life:
    """What the checker knows of a packet beyond `Packet`. `original` is the frame that entered."""

    original: bytes
    earlier_trails: list[list[tuple[str, str]]] = field(default_factory=list)
    maker: str = ""
    made_at: Sighting | None = None


@dataclass(eq=False)
class CopyingRunner(Runner):
    process_of_node: object = None
    waiting: list[tuple[int, bytes, int]] = field(default_factory=list)

    @property
    def waiting_copies(self) -> int:
        return len(self.waiting)

    def process(self, port: int, frame: bytes) -> tuple[int, bytes, int]:
        promises = self.promises
        life = promises.life_of(frame)
        is_later_pass = bool(life.earlier_trails) and not promises.trail_of(frame)
        expect(is_later_pass == (port == p4.PASS_PORT), ONE_VERSION, f"a packet came in by port {port}")
        rows = self.replica.rows(self.revision)
        promises.looked_up(life.original, self.binding.lineage, self.replica.tables, rows)
        out_port, _, _ = promises.run(self.binding, self.cells, frame)
        copies = promises.copy(
            self.binding, frame, self.process_of_node.name, self.process_of_node.sighting()
        )
        first, *self.waiting = [(promises.port_for(each, out_port), each, 0) for each in (frame, *copies)]
        return first

    def next_copy(self, _frame: bytes) -> tuple[int, bytes, int]:
        return self.waiting.pop(0)


class CopyingPromises(WritePromises):
    def __init__(self) -> None:
        super().__init__()
        self.lives: dict[int, Life] = {}
        self._passes: dict[str, int] = {}
        self._copying: set[str] = set()

    def propose(self, build: Build) -> None:
        super().propose(build)
        self._copying.update(segment.id for segment in build.chain.segments if segment.makes_copies)
        self._passes[build.chain.segments[0].id.partition(":")[0]] = build.chain.passes

    def runner(self, process, binding, cells) -> Runner:
        plain = super().runner(process, binding, cells)
        return CopyingRunner(self, binding, cells, plain.replica, process_of_node=process)

    def life_of(self, frame: bytes) -> Life:
        return self.lives.setdefault(id(self._packet(frame)), Life(frame))

    def trail_of(self, frame: bytes) -> list[tuple[str, str]]:
        return self._packet(frame).trail

    def copy(self, binding: Binding, frame: bytes, maker: str, sighting: Sighting) -> list[bytes]:
        """Now and then a packet becomes two or three."""
        packet, life, frames = self._packet(frame), self.life_of(frame), []
        draw = _chance(frame, binding.segment, len(life.earlier_trails), among=6)
        for _ in range(draw if draw < 3 and binding.segment in self._copying else 0):
            twin = replace(packet, trail=list(packet.trail), to_port=1 + len(self.packets) % 2, is_copy=True)
            self.lives[id(twin)] = Life(life.original, list(life.earlier_trails), maker, sighting)
            frames.append(frame[:-4] + len(self.packets).to_bytes(4))
            self.packets.append(twin)
        return frames

    def port_for(self, frame: bytes, out_port: int) -> int:
        """Half the packets that have ended a pass ask for another, if they may."""
        packet, trails = self._packet(frame), self.life_of(frame).earlier_trails
        if not out_port:
            return 0
        if len(trails) + 1 == self._passes[packet.deployment] or _chance(frame, len(trails), among=2):
            return packet.to_port
        trails.append(packet.trail)
        packet.trail, packet.passes = [], packet.passes + 1
        return p4.PASS_PORT

    def delivered(self, port, frame: bytes) -> None:
        packet, original = self._packet(frame), self._packet(self.life_of(frame).original)
        self._oldest[id(packet)], self._possible[id(packet)] = (
            self._oldest[id(original)],
            self._possible[id(original)],
        )
        super().delivered(port, frame)
        trail = self.trail_of(frame)
        same = all(earlier == trail for earlier in self.life_of(frame).earlier_trails)
        expect(same, ONE_VERSION, f"the passes of {self._packet(frame)} met different versions")

    def check_accounts(self, state: State, *, nodes_failed: bool, endpoints_died: bool) -> None:
        made = Counter(packet.deployment for packet in self.packets if packet.is_copy)
        for name, counts in packet_counts(state).items():
            is_exact = nodes_failed or self.taken_for_dead or counts["replicated"] == made[name]
            expect(
                is_exact and counts["replicated"] <= made[name], NO_DROPS, f"{made[name]} copies: {counts}"
            )
            expect(not counts["too_many_passes"], NO_DROPS, f"{name} was denied a pass")
        super().check_accounts(state, nodes_failed=nodes_failed, endpoints_died=endpoints_died)

    def _countable_packets(self) -> Iterator[Packet]:
        """Lost copies whose maker was killed before it reported them count as one loss for each packet."""
        unknown, with_a_loss = {}, set()
        for packet in self.packets:
            life = self.lives.get(id(packet))
            if packet.is_copy and not packet.delivered and self._may_be_unreported(life):
                unknown[life.original] = packet
                continue
            if life and not packet.delivered:
                with_a_loss.add(life.original)
            yield packet
        yield from (packet for original, packet in unknown.items() if original not in with_a_loss)

    def _may_be_unreported(self, copy: Life) -> bool:
        is_unstored = self._stored_sequences[copy.made_at.boot] <= copy.made_at.sequence
        return is_unstored and copy.made_at.boot in self.boots_without_counts


class CopyingWorld(WritingWorld):
    promises_type = CopyingPromises

    def send_version(self, deployment: str, build: Build) -> int:
        return super().send_version(deployment, with_copies(deployment, build))
