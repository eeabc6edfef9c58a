"""Answers packets that their program has made too large for a link.

Whether a packet grows depends on the program and its entries, so every packet that fits on arrival is let in.
The switch that has to drop a grown packet cannot send the ICMP answer: earlier segments have rewritten the
frame that ICMP must quote, and the packet carries no id. So the packet is traced back by fingerprints of its
bytes.

- An endpoint remembers its latest large frames.
- A switch remembers the fingerprints of each large frame as it left a segment, and as it came in.
- The switch that drops a frame reports the frame's incoming fingerprint to the hosts of the previous segment.
  The host that produced that frame reports its own input in turn, and so on back to the endpoints.

So the frame that is answered is one from which the program made the very bytes that went on to be dropped.
Each is answered once, however many of its copies have grown.

A packet that is buffered gets its link later, and only then is found too large. It cannot have left the
switch that made it, so that switch looks it up in its own memory. An endpoint that is asked to restart leaves
its latest frames to its successor, with the socket to which the reports come.
"""

import asyncio
import contextlib
import itertools
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

import msgspec
import structlog

from tasuki.emulator.engine import fingerprint
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.fabric import Port
from tasuki.forwarding import Grown, MayGrow, NodeMachine, NodeRoutes, Outgrown, Rewritten
from tasuki.forwarding.packets import TRACE_BODY, CopyAllowance, split_records
from tasuki.wire.directory import Directory
from tasuki.wire.overload import GrownPacket, notice_socket, send_grown, take_notices

MOST_REMEMBERED_FRAMES, MOST_REMEMBERED_BYTES = 8192, 12 << 20
_MOST_BYTES_OF_A_DEPLOYMENT = 4 * MOST_REMEMBERED_BYTES  # At one rack.
# A host sends again what it has heard nothing of, so some may go unanswered when there are very many.
_REPORTS_PER_S = 250
# One memory's searches get a twentieth of the time, of which they can save up a few seconds' worth.
_SEARCH_SHARE, _SAVED_FOR_S = 0.05, 4.0
# No search takes longer by itself. The rest was a collection of the whole process's garbage.
_LONGEST_SEARCH_S = 0.04
# This many frames fit in a note for a successor, with enough of each to quote its headers.
_MOST_BEQUEATHED_FRAMES, _BEQUEATHED_BYTES = 512, 160

_Original = TypeVar("_Original")

_log = structlog.get_logger()


@dataclass(slots=True)
class _FrameLot(Generic[_Original]):
    """Most lots are never looked at, so each is indexed only when it first is."""

    records: bytes
    packets: int
    originals: dict[int, list[_Original]] | None = None


class GrownFrames(Generic[_Original]):
    """What the latest large frames at one place were made from. `read` gives a record's fingerprint too."""

    def __init__(self, read: Callable[[bytes], tuple[int, _Original]]) -> None:
        self._read = read
        self._lots: deque[_FrameLot[_Original]] = deque()
        self._packets = self.size_bytes = 0
        self._searched_until = 0.0

    def remember(self, records: bytes, packets: int) -> None:
        self._lots.append(_FrameLot(records, packets))
        self._packets += packets
        self.size_bytes += len(records)
        self.keep_latest(MOST_REMEMBERED_BYTES)

    def keep_latest(self, most_bytes: int) -> None:
        while self._packets > MOST_REMEMBERED_FRAMES or self.size_bytes > most_bytes:
            oldest = self._lots.popleft()
            self._packets -= oldest.packets
            self.size_bytes -= len(oldest.records)

    def take(self, wanted: int) -> _Original | None:
        """Returns and forgets the latest with this fingerprint, unless searches have used up their time."""
        if self._searched_until > (now := time.monotonic()):
            return None
        started_s = time.thread_time()
        found = next(filter(None, (originals.get(wanted) for originals in self._newest_first())), None)
        spent_s = min(time.thread_time() - started_s, _LONGEST_SEARCH_S)
        self._searched_until = max(self._searched_until, now - _SAVED_FOR_S) + spent_s / _SEARCH_SHARE
        return found.pop() if found else None

    def latest(self) -> Iterator[bytes]:
        """Yields its records' bodies, the newest first."""
        for lot in reversed(self._lots):
            yield from reversed([body for _, body in split_records(lot.records)])

    def _newest_first(self) -> Iterator[Mapping[int, list[_Original]]]:
        for lot in reversed(self._lots):
            if lot.originals is None:
                lot.originals = {}
                for _, body in split_records(lot.records):
                    key, original = self._read(body)
                    lot.originals.setdefault(key, []).append(original)
            yield lot.originals


class GrownTracer:
    """A switch's side. `turn` takes the datapath's lock, and so brings the newest records out of the loop."""

    def __init__(
        self,
        node: str,
        directory: Directory,
        machine: NodeMachine,
        turn: Callable[[], AbstractContextManager[None]],
    ) -> None:
        self._node, self._directory, self._machine, self._turn = node, directory, machine, turn
        self._allowances: dict[str, CopyAllowance] = {}
        self._memories: dict[tuple[str, int], GrownFrames[tuple[int, int]]] = {}  # By deployment and step.
        self._socket: socket.socket | None = None

    def close(self) -> None:
        if self._socket:
            asyncio.get_running_loop().remove_reader(self._socket)
            self._socket.close()

    def expect(self, routes: NodeRoutes) -> None:
        """Starts to listen for reports, if these routes can bring any."""
        if self._socket or not routes.segment_hosts:
            return
        try:
            self._socket = notice_socket(self._directory, self._node)
        except OSError as error:
            _log.warning("packets that grow too large will get no ICMP", reason=str(error))
        else:
            asyncio.get_running_loop().add_reader(self._socket, self._trace_back, self._socket)

    def forget_unrouted(self) -> None:
        """Gives up what it has of the deployments that have left this switch."""
        is_routed = self._machine.routes_of
        self._allowances = {name: each for name, each in self._allowances.items() if is_routed(name)}
        self._memories = {key: each for key, each in self._memories.items() if is_routed(key[0])}

    def remember(self, rewritten: Rewritten) -> None:
        key = rewritten.deployment, rewritten.step
        if key not in self._memories:
            self._memories[key] = GrownFrames(_read_rewritten)
        self._memories[key].remember(rewritten.records, rewritten.packets)

    def report(self, grown: Grown, now: float) -> None:
        routes = grown.routes
        allowance = self._allowances.setdefault(routes.deployment, CopyAllowance(_REPORTS_PER_S, 0))
        for _, body in split_records(grown.records):
            if not allowance.spend(0, now):
                return
            size_bytes, came_as, port = TRACE_BODY.unpack(body)
            # It must pass every later link too, with however many bytes are carried there.
            surplus_bytes = size_bytes - routes.tenant_mtu_bytes
            self._send([routes], GrownPacket(routes.deployment, grown.step, came_as, port, surplus_bytes))

    def report_outgrown(self, outgrown: Outgrown) -> None:
        routes, now = outgrown.routes, time.monotonic()
        allowance = self._allowances.setdefault(routes.deployment, CopyAllowance(_REPORTS_PER_S, 0))
        steps = sorted((step for name, step in self._memories if name == routes.deployment), reverse=True)
        for _, frame in split_records(outgrown.records):
            if len(frame) <= outgrown.most_bytes:
                continue
            if not allowance.spend(0, now):
                return
            surplus_bytes = len(frame) - routes.tenant_mtu_bytes
            for step in steps:
                if self._pass_back(
                    GrownPacket(routes.deployment, step + 1, fingerprint(frame), 0, surplus_bytes)
                ):
                    break

    def _trace_back(self, sock: socket.socket) -> None:
        if not (packets := take_notices(self._directory, sock).grown):
            return
        with self._turn():
            pass  # No packet need wait for the search.
        for packet in packets:
            self._pass_back(packet)

    def _pass_back(self, packet: GrownPacket) -> bool:
        """Reports what a packet was made from, if it was made here. Says whether it was."""
        memory = self._memories.get((packet.deployment, packet.step - 1))
        if not (memory and (original := memory.take(packet.fingerprint))):
            return False
        came_as, port = original
        earlier = packet._replace(step=packet.step - 1, fingerprint=came_as, port=port)
        self._send(self._machine.routes_of(packet.deployment), earlier)
        return True

    def _send(self, generations: Iterable[NodeRoutes], packet: GrownPacket) -> None:
        nodes: set[str] = set()
        for routes in generations:
            nodes.update(routes.nodes_before(packet.step))
        send_grown(self._directory, nodes, packet)


def _read_rewritten(body: bytes) -> tuple[int, tuple[int, int]]:
    left_as, came_as, port = TRACE_BODY.unpack(body)
    return left_as, (came_as, port)


class _Start(NamedTuple):
    """The first bytes of a frame."""

    fingerprint: int
    size_bytes: int
    content: bytes


_Bequest = list[tuple[str, Port, list[_Start]]]


class GrownAnswerer:
    """An endpoint's side. It begins with what its predecessor's `bequest` returned, if that left any."""

    def __init__(self, inherited: bytes = b"") -> None:
        self._inherited: dict[tuple[str, int, int], tuple[Port, _Start]] = {}
        with contextlib.suppress(msgspec.DecodeError):
            for deployment, port, starts in msgspec.msgpack.decode(inherited, type=_Bequest):
                for start in starts:
                    self._inherited[deployment, port.port, start.fingerprint] = port, start
        self._bytes: Counter[str] = Counter()  # By deployment.
        self._memories: defaultdict[tuple[str, Port], GrownFrames[bytes]] = defaultdict(
            lambda: GrownFrames(lambda frame: (fingerprint(frame), frame))
        )

    def remember(self, deployment: str, batch: MayGrow) -> None:
        """A deployment's ports share their room. Once it is full, the fullest give up their oldest frames."""
        memory = self._memories[deployment, batch.port]
        self._bytes[deployment] -= memory.size_bytes
        memory.remember(batch.records, batch.packets)
        self._bytes[deployment] += memory.size_bytes
        if self._bytes[deployment] > _MOST_BYTES_OF_A_DEPLOYMENT:
            of_ports = [each for (name, _), each in self._memories.items() if name == deployment]
            for each in of_ports:
                each.keep_latest(_MOST_BYTES_OF_A_DEPLOYMENT // 2 // len(of_ports))
            self._bytes[deployment] = sum(each.size_bytes for each in of_ports)

    def keep_only(self, deployments_by_vni: Mapping[int, str]) -> None:
        for deployment, port in list(self._memories):
            if deployments_by_vni.get(port.vni) != deployment:
                self._bytes[deployment] -= self._memories.pop((deployment, port)).size_bytes
        self._bytes = +self._bytes

    def bequest(self) -> bytes:
        """Returns each port's latest frames, for a successor. It is empty if there are none."""
        bequest: _Bequest = []
        for (deployment, port), memory in self._memories.items():
            frames = itertools.islice(memory.latest(), _MOST_BEQUEATHED_FRAMES // len(self._memories))
            starts = [_Start(fingerprint(frame), len(frame), frame[:_BEQUEATHED_BYTES]) for frame in frames]
            bequest.append((deployment, port, starts))
        return msgspec.msgpack.encode(bequest) if bequest else b""

    def answer(self, packet: GrownPacket) -> tuple[Port, bytes] | None:
        """Returns the ICMP and its port, if the packet came in here and is IP."""
        for (deployment, port), memory in self._memories.items():
            is_its_port = deployment == packet.deployment and port.port == packet.port
            if is_its_port and (frame := memory.take(packet.fingerprint)):
                icmp = answer_too_big(frame, len(frame) - packet.surplus_bytes)
                return (port, icmp) if icmp else None
        if inherited := self._inherited.pop((packet.deployment, packet.port, packet.fingerprint), None):
            port, start = inherited
            icmp = answer_too_big(start.content, start.size_bytes - packet.surplus_bytes)
            return (port, icmp) if icmp else None
        return None
