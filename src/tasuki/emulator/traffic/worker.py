"""One process of the generator: it sends and checks for some of the tenants, and obeys its parent."""

import select
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from multiprocessing.connection import Connection

from tasuki.emulator.engine import listening_socket, overflow_count, receive_datagrams
from tasuki.emulator.traffic.checker import Checker
from tasuki.emulator.traffic.flows import Flow
from tasuki.emulator.traffic.packets import Rows
from tasuki.emulator.traffic.sender import Sender
from tasuki.emulator.traffic.tally import TrafficReport, TrafficTally
from tasuki.emulator.traffic.tenants import TrafficTenant, Vectors
from tasuki.system import priorities

TICK_S = 0.01
# Checking goes first, since what overflows a socket cannot be counted. A late tick only sends more.
_LATEST_TICK_S = 0.1
# Few enough that a batch stays in the processor's cache while it is checked.
_DATAGRAMS_PER_CHECK = 512
# Up to this rate a packet is checked as soon as it is back. Beyond it, waking for each would cost too much.
_MOST_PROMPT_PPS = 30_000


@dataclass(frozen=True, slots=True)
class WorkerShare:
    """A process sends from the ports in `vnis` to the endpoints in `vxlan`, and listens at `sinks`."""

    tenants: tuple[TrafficTenant, ...]
    vnis: frozenset[int]
    sent: tuple[Flow, ...]
    checked: tuple[Flow, ...]
    vxlan: Mapping[str, str]
    sinks: tuple[tuple[str, int], ...]


class TrafficWorker:
    def __init__(self, share: WorkerShare) -> None:
        self._sender = Sender(share.sent, share.vxlan)
        self._checker = Checker(share.tenants, share.checked)
        self._share = share
        self._checked_pps = sum(flow.pps for flow in share.checked)
        self._sinks = {sock.fileno(): sock for sock in (listening_socket(*sink) for sink in share.sinks)}
        self._readable = select.poll()
        for number in self._sinks:
            self._readable.register(number, select.POLLIN)
        self._scale = self._seconds = self._scaled_seconds = 0.0
        self._ticked_at = time.monotonic()

    def set_scale(self, scale: float) -> None:
        self._send()
        self._scale = scale

    def allow(self, tenant: str, version: int, vectors: Vectors) -> None:
        self._checker.allow(tenant, version, vectors)

    def withdraw(self, tenant: str, version: int) -> None:
        self._checker.withdraw(tenant, version)

    def require(self, tenant: str, version: int) -> None:
        self._sender.require(tenant, version)

    def start_stopwatch(self, from_us: int, for_us: int) -> None:
        self._checker.stopwatch[0] = from_us, for_us, 0

    def read_stopwatch(self) -> int:
        return int(self._checker.stopwatch[0]["longest_delay_us"])

    def right_by_flow(self) -> Rows:
        return self._checker.sinks["right"].astype("int64")

    def serve(self, parent: Connection) -> None:
        """Sends once a tick, and checks in between. A command is a function of this worker."""
        self._readable.register(parent, select.POLLIN)
        while True:
            self._send()
            while ready := self._wait_for_work():
                for number, _ in ready:
                    if number in self._sinks:
                        self._checker.check(receive_datagrams(self._sinks[number], _DATAGRAMS_PER_CHECK)[0])
                    else:
                        command: Callable[[TrafficWorker], object] = parent.recv()
                        parent.send(command(self))
                if time.monotonic() > self._ticked_at + _LATEST_TICK_S:
                    break

    def _wait_for_work(self) -> list[tuple[int, int]]:
        """Returns what can be read, or nothing once the next tick is due."""
        while not (ready := self._readable.poll(0)):
            if (left_s := self._ticked_at + TICK_S - time.monotonic()) <= 0:
                break
            if self._scale * self._checked_pps < _MOST_PROMPT_PPS:
                return self._readable.poll(left_s * 1000)
            time.sleep(min(left_s, TICK_S / 4))
        return ready

    def report(self) -> TrafficReport:
        sender, checker = self._sender, self._checker
        counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for tenant in self._share.tenants:
            pps = sum(tenant.pps_from(port) for port in tenant.service.ports if port.vni in self._share.vnis)
            counts[tenant.name] = sender.counts(tenant.name, checker.droppable(tenant.name))
            counts[tenant.name]["offered"] = round(pps * self._scaled_seconds)
            counts[tenant.name]["right"] = checker.right(tenant.name)
            counts[tenant.name]["miscounted"] = checker.slips(tenant.name)
        for (name, kind), count in checker.faults.items():
            counts[name][kind] += count
        return TrafficReport(
            self._seconds,
            {name: TrafficTally(**counted) for name, counted in counts.items()},
            sender.failed + sum(map(overflow_count, self._sinks.values())),
            {bucket: count for bucket, count in enumerate(checker.latency.tolist()) if count},
            tuple(checker.examples),
        )

    def _send(self) -> None:
        now = time.monotonic()
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        if self._scale:
            self._seconds += elapsed_s
            self._scaled_seconds += elapsed_s * self._scale
            self._sender.send(elapsed_s, self._scale)


def work(share: WorkerShare, parent: Connection) -> None:
    """Answers first with None once it listens, or with the error that stopped it."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    priorities.become_host()
    try:
        worker = TrafficWorker(share)
    except OSError as error:
        parent.send(error)
        return
    parent.send(None)
    try:
        worker.serve(parent)
    except (EOFError, ConnectionError):
        return
