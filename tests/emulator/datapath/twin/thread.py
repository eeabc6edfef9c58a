"""A datapath in Python: the twin of engine/native/datapath.c. `Datapath` describes its methods.

Nodes run the native one. The tests run both through the same scenarios.
"""

import contextlib
import math
import os
import select
import threading
import weakref

from tasuki.emulator.datapath.interface import DROPPED, GATED, BatchBudget, Rate, Upcall
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import COPIED_BYTES, GATE_OUTLETS, MAY_GROW_OUTLET
from tasuki.p4 import OutputQueue
from tests.emulator.datapath.twin.hosts import Intake, Policer, deliver
from tests.emulator.datapath.twin.links import WATCH, Link
from tests.emulator.datapath.twin.shared import Bucket, Shared

_FULLEST_SOCKET_DATAGRAMS = 1 << 18


class PythonDatapath:
    def __init__(self, loop: PacketLoop, fence_s: float) -> None:
        self._shared = Shared(loop, fence_s)
        self.outboxes = self._shared.outboxes
        self._links: dict[int, Link] = {}
        loop.queue_between = self._queue_between
        self._intakes: dict[int, Intake] = {}
        self._policers: dict[int, Policer] = {}
        self._deliveries: dict[int, tuple[tuple[int, ...], int]] = {}
        self._woke_at = 0.0
        self._watch_at = math.inf
        self._wake_on = 0
        self._stopping = self._is_releasing = False
        # Whoever waits for the lock holds the gate, so the other thread cannot take it twice running.
        self._gate, self._lock = threading.Lock(), threading.Lock()
        # One wakes Python, and the other the thread, whose next deadline Python may have moved.
        self._doorbell, self._nudge = (os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK) for _ in range(2))
        for descriptor in (self._doorbell, self._nudge):
            weakref.finalize(self, os.close, descriptor)
        self._thread = threading.Thread(target=self._run, name="datapath", daemon=True)
        self._thread.start()

    # The thread and the lock

    def doorbell(self) -> int:
        return self._doorbell

    def stop(self) -> None:
        self._stopping = True
        os.eventfd_write(self._nudge, 1)
        self._thread.join()

    def lock(self) -> None:
        with self._gate:
            self._lock.acquire()
        self._wake()

    def unlock(self, wake_on: int, /) -> None:
        self._wake_on = wake_on
        self._give_lock()
        os.eventfd_write(self._nudge, 1)

    def _give_lock(self) -> None:
        shared = self._shared
        activity = (Upcall.MOVED | DROPPED) * shared.moved | Upcall.SEGMENT_RAN * shared.loop.ran
        activity |= GATED * any(number >= GATE_OUTLETS for number in shared.loop.outlets)
        if shared.wants_python or activity & self._wake_on:
            os.eventfd_write(self._doorbell, 1)
        self._lock.release()

    def _run(self) -> None:
        waiter = select.poll()
        for descriptor in (self._shared.epoll.fileno(), self._nudge):
            waiter.register(descriptor, select.POLLIN)
        while not self._stopping:
            self.lock()
            self.poll()
            wait_s = max(self._next_deadline() - self._shared.now, 0)
            self._give_lock()
            waiter.poll(None if wait_s == math.inf else wait_s * 1000)
            with contextlib.suppress(BlockingIOError):
                os.eventfd_read(self._nudge)

    def _next_deadline(self) -> float:
        silences = [link.silence_at for link in self._links.values()]
        batches = [intake.due_at for intake in self._intakes.values()]
        outboxes = [min(link.due_at, link.look_at) for link in self._links.values()]
        return min([0 if self._is_releasing else self._watch_at, *silences, *batches, *outboxes])

    def take_upcalls(self) -> list[tuple[int, int, bytes]]:
        for link in self._links.values():
            link.resume()
        return self._shared.take_upcalls()

    # One round

    def poll(self) -> None:
        shared = self._shared
        self._wake()
        if not shared.loop.is_behind:
            shared.loop.excess_s = 0
        shared.loop.begin_turn()
        shared.loop.is_behind = False
        for socket, events in shared.epoll.poll(0):
            shared.handlers[socket](events)
        for intake in self._intakes.values():
            if intake.due_at <= shared.now:
                intake.serve()
        self._watch_links()
        self._is_releasing = shared.loop.release_held()
        shared.read_clock()  # Segments take time, and a neighbour is trusted only if it was heard lately.
        self._empty_outlets()
        for link in self._links.values():
            link.send_outbox()
            link.show_outbox_to_python()
        shared.wants_python |= bool(self.outboxes.awaited_and_sent())

    def is_behind(self) -> bool:
        return self._shared.loop.is_behind

    def _wake(self) -> None:
        """Reads the clock. Ends every session if this node has stood still, and a neighbour has fenced it.

        The others may have begun to probe it later, for packets that the first sent round it. An answer would
        bring those packets to a node that is being left out of the routes. This way they take their backups.
        """
        shared = self._shared
        before, long_s = self._woke_at, WATCH * shared.fence_s
        shared.read_clock()
        self._woke_at = shared.now
        if shared.now - before <= long_s:
            return
        # With no timer set, only what has long lain unread tells a pause from idleness.
        unread_for_s = 0 if shared.now > self._watch_at + long_s else long_s
        was_fenced = any(each.has_fenced_us(unread_for_s) for each in self._links.values())
        for link in self._links.values():
            if was_fenced:
                link.end_session()
            link.distrust_unread()

    def _watch_links(self) -> None:
        """Probes the idle links whose silence matters, and reports the probes that have had no answer."""
        if self._watch_at <= self._shared.now:
            self._watch_at = math.inf
            for link in self._links.values():
                link.probe_if_idle()
                self._watch_later(link)
        for link in self._links.values():
            link.report_silence()

    def _watch_later(self, link: Link) -> None:
        if link.watched:
            self._watch_at = min(self._watch_at, self._shared.now + WATCH * self._shared.fence_s)

    def _empty_outlets(self) -> None:
        self._shared.loop.fail_over(self._shared.dead_links)
        outlets = self._shared.loop.outlets
        for number, (records, origins) in list(outlets.items()):
            if number in self._deliveries:
                deliver(self._shared, *self._deliveries[number], records)
                del outlets[number]
            elif number not in self._links:
                may_wait = number >= GATE_OUTLETS or (
                    number == MAY_GROW_OUTLET and len(records) <= COPIED_BYTES
                )
                self._shared.wants_python |= not may_wait
            else:
                self._links[number].send_outlet(records, origins)
                del outlets[number]

    # Links

    def _queue_between(self, in_link: int, out_link: int) -> OutputQueue:
        """Returns the longer queue: the one that a packet has just left, or the one that it will join."""
        behind = self._links[in_link].queue_behind() if in_link in self._links else OutputQueue()
        ahead = self._links[out_link].queue_ahead() if out_link in self._links else OutputQueue()
        return behind if behind.delay_us > ahead.delay_us else ahead

    def add_link(self, link: int, bytes_per_s: float, depth_bytes: float, reserve_bytes: float, /) -> None:
        credit = Bucket(bytes_per_s, depth_bytes, depth_bytes, self._shared.now)
        if link in self._links:
            self._links[link].set_speed(credit, reserve_bytes)
        else:
            self._links[link] = Link(self._shared, link, credit, reserve_bytes)

    def set_session(self, link: int, socket: int, /) -> None:
        if socket >= 0:
            self._links[link].open_session(socket)
        else:
            self._links[link].close_session()

    def set_attention(self, link: int, watched: bool, tapped: bool, /) -> None:
        self._links[link].watched, self._links[link].tapped = watched, tapped
        self._watch_later(self._links[link])

    def flush(self) -> bool:
        self._shared.read_clock()
        for link in self._links.values():
            link.send_outbox()
        self.outboxes.awaited -= (sent := self.outboxes.awaited_and_sent())
        return bool(sent)

    def stop_sending(self, link: int, /) -> None:
        self._links[link].has_stopped_sending = True

    def spare_bytes(self, link: int, /) -> float:
        self._shared.read_clock()
        self._links[link].usable_credit()
        return self._links[link].spare_bytes()

    def link_state(self, link: int, /) -> tuple[int, float, bool, float]:
        state = self._links[link]
        return state.sent_bytes, max(-state.credit.level, 0), bool(state.unsent), state.waiting_since

    def write(self, link: int, frames: bytes, charged_bytes: float, /) -> None:
        self._links[link].credit.level -= charged_bytes
        self._links[link].write(frames)

    def backlog(self, link: int, /) -> tuple[int, int]:
        return self._links[link].unread_bytes(), self._links[link].read_bytes

    def share_rings(self) -> None:
        """The twin takes no ring, so its neighbours go on using their sockets."""

    def probe(self, link: int, /) -> None:
        self._links[link].probe()

    # Hosts

    def set_intake(self, socket: int, interval_s: float, phase_s: float, trains: int, /) -> None:
        if socket not in self._intakes:
            self._intakes[socket] = Intake(self._shared, socket, self._policers, self._intakes)
        intake = self._intakes[socket]
        intake.interval_s, intake.phase_s = interval_s, phase_s
        intake.trains = trains

    def set_batch_budget(self, budget: BatchBudget, /) -> None:
        self._shared.batch_budget = budget

    def stop_intake(self, socket: int, /) -> None:
        if self._intakes.pop(socket, None):
            self._shared.epoll.unregister(socket)

    def empty_intake(self, socket: int, /) -> None:
        self._intakes[socket].read(_FULLEST_SOCKET_DATAGRAMS)

    def set_policer(self, vni: int, packets: Rate, bytes_: Rate, within: Rate, beyond: Rate, /) -> None:
        rates = (packets, bytes_, within, beyond)
        if vni not in self._policers:
            self._policers[vni] = Policer([Bucket(*rate, rate.depth, self._shared.now) for rate in rates])
        for bucket, rate in zip(self._policers[vni].buckets, rates, strict=True):
            bucket.per_s, bucket.depth = rate

    def remove_policer(self, vni: int, /) -> None:
        self._policers.pop(vni, None)

    def take_policed(self) -> list[tuple[int, tuple[int, int], tuple[int, int]]]:
        taken = []
        for vni, policer in self._policers.items():
            admitted, shed = policer.admitted, policer.shed
            if any(admitted) or any(shed):
                taken.append((vni, (admitted[0], admitted[1]), (shed[0], shed[1])))
                policer.admitted, policer.shed = [0, 0], [0, 0]
        return taken

    def lane_backlogs(self) -> list[tuple[int, int, int, int]]:
        """The twin has no windows, as it has no probes of its own."""
        return []

    def shed_lane(self, vni: int, group: int, /) -> None:
        raise KeyError((vni, group))

    def clear_deliveries(self) -> None:
        self._deliveries.clear()

    def add_delivery(self, outlet: int, sockets: tuple[int, ...], vni: int, /) -> None:
        self._deliveries[outlet] = sockets, vni
