"""What a node's machine does when a neighbour falls silent, or its session ends."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.inspection import Inspection
from tasuki.forwarding.machine.probes import Probes
from tasuki.forwarding.machine.rebinding import Rebinding
from tasuki.forwarding.machine.registers import NodeRegisters, RegisterCopies
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.messages import (
    Commit,
    StreamMessage,
)
from tasuki.forwarding.node import RETRY_S


@dataclass(frozen=True, slots=True)
class HangUp:
    """The machine has ended this session, and the link must be closed."""

    neighbour: str


@dataclass(frozen=True, slots=True)
class Invited:
    """An endpoint has taken a generation from a switch, so its ports and their senders may have changed."""

    generation: int


class Sessions(Inspection):
    """The part of `NodeMachine` that the links drive."""

    def __init__(
        self,
        name: str,
        traffic: NodeTraffic,
        copies: RegisterCopies,
        registers: NodeRegisters,
        is_out_of_time: Callable[[], bool],
    ) -> None:
        super().__init__(name, traffic, copies, registers)
        self._committed: dict[str, Commit] = {}
        # By neighbour, the generations that it has bound before this node, with their messages since.
        self._offered: defaultdict[str, dict[int, list[StreamMessage]]] = defaultdict(dict)
        self._closing = Closing(self._traffic, self._registers, is_out_of_time)
        self._rebinding = Rebinding(self._traffic, self._closing, self._committed)
        self._probes = Probes(self._traffic)
        self._notices: list[HangUp | Invited] = []
        self._awaited: frozenset[str] | None = None
        self._needs_retry = False

    def probe(self, neighbours: frozenset[str]) -> None:
        """Probes these neighbours from now on, and no others."""
        if neighbours != self._probes.neighbours:
            self._probes.follow(neighbours)
            self._note_change()

    def probed(self) -> dict[str, bool]:
        return dict(self._probes.outcomes)

    def suspect(self, neighbour: str, *, is_suspect: bool) -> None:
        """A neighbour has been silent for a good part of the fence time, or has been heard again."""
        suspects = self._traffic.links.suspects
        if is_suspect != (neighbour in suspects):
            suspects ^= {neighbour}
            for generation in self._generations.values():
                self._closing.examine(generation.vertices if neighbour in generation.neighbours else ())

    def end_session(self, neighbour: str) -> None:
        """The session has died, or could not be opened."""
        self.suspect(neighbour, is_suspect=False)
        self._traffic.sort_output()
        self._traffic.loop.forget_markers(self._traffic.links.numbers[neighbour])
        self._offered.pop(neighbour, None)
        self._rebinding.void_promises.pop(neighbour, None)
        for generation in self._generations.values():
            self._rebinding.lose(generation, neighbour)
            self._needs_retry |= neighbour in generation.recovering
        self._closing.changed |= self._probes.end_session(neighbour)
        self._needs_retry |= neighbour in self._probes.neighbours
        self._awaited = None
        self._traffic.groups.take_backups(neighbour, self._traffic.vertices)
        self._closing.examine(self._closing.behind_packets)
        self._registers.end_session(neighbour)

    def retry(self, elapsed_s: float = RETRY_S) -> None:
        """Asks lost neighbours to come back. To be called a few times a second while `needs_retry`."""
        for generation in self._generations.values():
            self._rebinding.recall(generation)
        self._registers.retry()
        self._probes.ping()
        self._traffic.buffer.age(elapsed_s)
        if self._traffic.ports.strays.are_ageing:
            self._traffic.ports.age_strays()
        self._awaited, self._needs_retry = None, False

    @property
    def needs_retry(self) -> bool:
        has_ageing_packets = self._traffic.ports.strays.are_ageing or self._traffic.buffer.has_packets
        return self._needs_retry or has_ageing_packets or self._registers.needs_retry

    @property
    def awaited(self) -> frozenset[str]:
        """The neighbours to probe even while idle."""
        if self._awaited is None:
            self._awaited = self._probes.neighbours.union(
                self._closing.deliveries.awaited(),
                self._closing.barriers.awaited(),
                *[g.awaited() for g in self._generations.values()],
            )
        return self._awaited

    def _hang_up(self, neighbour: str) -> None:
        self.end_session(neighbour)
        self._notices.append(HangUp(neighbour))

    def _note_change(self) -> None:
        self._awaited = None
        self._closing.changed = True
