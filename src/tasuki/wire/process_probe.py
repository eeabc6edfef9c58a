"""Distinguishes a slow node from a stopped one, by asking the kernel that runs it.

On the wire both are silent. So each machine's supervisor keeps a *process probe*, which answers with the
state of a node's process. A peer that finds a node silent asks the probe, and keeps waiting for as long as
the node's process is only waiting for a core. Without an answer, silence is judged by time alone.

The probe is also the only proof that a node is dead. A connection that is refused or reset proves nothing,
since a firewall does the same while the node behind it runs on. The leader writes a dead node's cells off,
unless the probe says that they are on the node's disk.
"""

import asyncio
import contextlib
import enum
import math
import signal
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from tasuki.wire.directory import Address, Directory
from tasuki.wire.keyring import PROOF_BYTES, Keyring
from tasuki.wire.overload import LARGEST_NOTICE_BYTES, NoticeForwarder

LEAVE_SIGNAL = signal.SIGUSR2
"""From a supervisor to a node, which then says goodbye to its neighbours and ends."""
LONGEST_STAY_S = 10.0
"""How long a rack serves on after that signal while it buffers packets. That leaves time for a repair."""
CELLS_FILE, RING_FILE = "cells", "cells.ring"
"""A node's log of registers. A process that is terminated removes the ring."""
SWITCH_PID_FILE = "switch.pid"
"""The file on an agent's disk that names the process of its stock switch."""

# A node's device id, when it was asked about by the asker's clock, and a `ProcessState`.
_REPORT = struct.Struct("!QdB")
_DATAGRAM_BYTES = _REPORT.size + PROOF_BYTES
# A probe on a full machine is slow too, so its word is good for a while, and is not asked for too often.
_GOOD_FOR_S, _ASK_AGAIN_S = 3.0, 0.4
_IN_REACH_FOR_S = 1.2
# A question with no answer after that time shows, for this long, that the way to its machine is strained.
_PROMPT_S, _STRAINED_FOR_S = 0.1, 10.0
_QUESTIONS_IN_A_SAMPLE = 4
DISK_PATIENCE_S = 4.0
"""With `_GOOD_FOR_S`, a node that waits for its disk gets as long as one on a busy machine."""
_MOST_AT_ONCE = 1024


class ProcessState(enum.IntEnum):
    UNKNOWN = 0
    WORKING = 1
    STOPPED = 2
    GONE = 3
    GONE_WITH_CELLS = 4
    """It has no process, but its next one will bring its registers back from its disk."""


# By the letters of proc(5). A process that sleeps with a probe unanswered may be hung, and one that waits for
# its disk may do so for ever. Neither is reported as working, but see `DiskWaits`.
_STATES = {"R": ProcessState.WORKING} | dict.fromkeys("TtZX", ProcessState.STOPPED)


class ProcessProbe:
    """Answers on the running event loop until it is closed. `state_of` is given a device id."""

    def __init__(self, address: Address, keyring: Keyring, state_of: Callable[[int], ProcessState]) -> None:
        self._keyring, self._state_of = keyring, state_of
        self._socket = socket.socket(address.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.bind((address.host, address.port))
        self._notices = NoticeForwarder(address)
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._answer)

    def close(self) -> None:
        self._notices.close()
        self._loop.remove_reader(self._socket)
        self._socket.close()

    def _answer(self) -> None:
        seen: dict[int, ProcessState] = {}
        # All are read before any process is looked at, so that no answer is older than its question.
        questions = list(_receive(self._socket, self._keyring, b"asks", self._notices.forward))
        for (device_id, asked_at, _), asker in questions:
            if device_id not in seen:
                seen[device_id] = self._state_of(device_id)
            report = _REPORT.pack(device_id, asked_at, seen[device_id])
            _send(self._socket, self._keyring, b"answers", report, asker)


class ProcessStates:
    """The client of the process probes. It never waits: each call reads earlier answers, and asks again."""

    def __init__(self, directory: Directory) -> None:
        self.directory = directory
        self._socket: socket.socket | None = None
        self._latest: dict[int, tuple[float, ProcessState]] = {}
        self._answered_at: dict[int, float] = {}
        # By process probe, the times of the sampling questions with no answer yet, and of the last late one.
        self._unanswered: defaultdict[Address | None, set[float]] = defaultdict(set)
        self._strained_at: dict[Address | None, float] = {}

    def close(self) -> None:
        if self._socket:
            self._socket.close()

    def of(self, node: str) -> ProcessState:
        addresses, now = self.directory.nodes[node], time.monotonic()
        if (process_probe := addresses.process_probe) is None:
            return ProcessState.UNKNOWN
        if self._socket is None:
            self._socket = socket.socket(process_probe.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        for (device_id, asked_at, seen), _ in _receive(self._socket, self.directory.keyring, b"answers"):
            self._answered_at[device_id] = max(asked_at, self._answered_at.get(device_id, -math.inf))
            for questions in self._unanswered.values():
                questions.discard(asked_at)
            if seen and self._latest.get(device_id, (-math.inf,))[0] < asked_at <= now:
                self._latest[device_id] = asked_at, ProcessState(seen)
        asked_at, process_state = self._latest.get(addresses.device_id, (-math.inf, ProcessState.UNKNOWN))
        if now - asked_at > _ASK_AGAIN_S or process_state >= ProcessState.STOPPED:
            self._ask(node, now)
        return process_state if now - asked_at < _GOOD_FOR_S else ProcessState.UNKNOWN

    def is_behind_congestion(self, node: str) -> bool:
        """Say whether a node's machine still answers, and lately some answers were lost or late. Ask again.

        A partition lets no answer through. If all answers come promptly, the network does not explain the
        node's silence.
        """
        self.of(node)
        addresses, now = self.directory.nodes[node], time.monotonic()
        unanswered = self._unanswered[machine := addresses.process_probe]
        if late := {asked_at for asked_at in unanswered if asked_at < now - _PROMPT_S}:
            self._strained_at[machine] = max(late)
            unanswered -= late
        for _ in range(_QUESTIONS_IN_A_SAMPLE):
            unanswered.add(asked_at := time.monotonic())
            self._ask(node, asked_at)
        return self.has_answered(node) and now - self._strained_at.get(machine, -math.inf) < _STRAINED_FOR_S

    def has_answered(self, node: str) -> bool:
        """Say whether the answers read so far include one to a recent question about a node."""
        answered_at = self._answered_at.get(self.directory.nodes[node].device_id, -math.inf)
        return 0 <= time.monotonic() - answered_at < _IN_REACH_FOR_S

    def death_of(self, node: str, *, after_s: float) -> ProcessState | None:
        """Return a node's state if it had no process when asked, after that time on the monotonic clock."""
        self.of(node)
        latest = self._latest.get(self.directory.nodes[node].device_id)
        return latest[1] if latest and latest[0] > after_s and latest[1] >= ProcessState.GONE else None

    def _ask(self, node: str, now: float) -> None:
        addresses = self.directory.nodes[node]
        if self._socket and (to := addresses.process_probe):
            question = _REPORT.pack(addresses.device_id, now, ProcessState.UNKNOWN)
            _send(self._socket, self.directory.keyring, b"asks", question, (to.host, to.port))


def state_of_process(pid: int | None) -> ProcessState:
    """Return a process's state.

    Any thread counts, since the event loop may sleep until a starved thread gives up the GIL.
    """
    if pid is None:
        return ProcessState.GONE
    return next((_STATES[each] for each in _thread_states(pid) if each in _STATES), ProcessState.UNKNOWN)


def _thread_states(pid: int) -> Iterator[str]:
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            yield (thread / "stat").read_bytes().rpartition(b")")[2][1:2].decode()


class DiskWaits:
    """Tells a disk that is slow from one that has stalled, by how long a process has been seen to wait.

    A busy disk or a snapshot holds a process up for seconds. To fence it then would lose the packets that it
    has been sent, and its backup may well wait for the same disk.
    """

    def __init__(self) -> None:
        self._seen: dict[int, tuple[float, float]] = {}  # By pid, when it was first and last seen to wait.

    def is_brief(self, pid: int, now_s: float) -> bool:
        """Say whether a process waits for a disk, and has not for long. Only silent nodes are asked about."""
        self._seen = {each: seen for each, seen in self._seen.items() if now_s - seen[1] < _GOOD_FOR_S}
        since_s, _ = self._seen.pop(pid, (now_s, now_s))
        if "D" not in _thread_states(pid):
            return False
        self._seen[pid] = since_s, now_s
        return now_s - since_s < DISK_PATIENCE_S


def state_of_stock_node(agent_pid: int, disk: Path) -> ProcessState:
    """An agent sleeps while it waits for its switch, so the node's state is then that of the switch."""
    state = state_of_process(agent_pid)
    with contextlib.suppress(OSError, ValueError):
        state = state or state_of_process(int((disk / SWITCH_PID_FILE).read_text()))
    return state


def _send(sock: socket.socket, keyring: Keyring, role: bytes, report: bytes, to: tuple[str, int]) -> None:
    with contextlib.suppress(OSError):
        sock.sendto(report + keyring.prove(b"process_probe", role, report), to)


def _receive(
    sock: socket.socket, keyring: Keyring, role: bytes, on_longer: Callable[[bytes], None] | None = None
) -> Iterator[tuple[tuple[int, float, int], tuple[str, int]]]:
    """The waiting reports that prove the cluster's secret, each with its sender."""
    with contextlib.suppress(OSError):
        for _ in range(_MOST_AT_ONCE):
            datagram, sender = sock.recvfrom(LARGEST_NOTICE_BYTES)
            report = datagram[: _REPORT.size]
            if on_longer and len(datagram) > _DATAGRAM_BYTES:
                on_longer(datagram)
            elif keyring.accepts(datagram[_REPORT.size :], b"process_probe", role, report):
                yield _REPORT.unpack(report), sender
