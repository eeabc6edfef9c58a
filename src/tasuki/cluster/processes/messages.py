"""What the supervisor and the fork server say to each other, one JSON object to a line.

Also what a supervisor leaves to its successor. During an upgrade, two versions of Tasuki share all of this.
"""

import signal

import msgspec

RELEASE_SIGNAL = signal.SIGUSR1


class Spawn(msgspec.Struct, frozen=True):
    """Without a `command`, it is the switch or endpoint of this name, and reports this `boot`.

    A `held` process has its pid at once, but runs its command only after RELEASE_SIGNAL.
    """

    name: str
    command: tuple[str, ...] = ()
    held: bool = False
    boot: str = ""


class Started(msgspec.Struct, frozen=True, tag=True):
    name: str
    pid: int


class NotStarted(msgspec.Struct, frozen=True, tag=True):
    name: str
    error: str


class Exited(msgspec.Struct, frozen=True, tag=True):
    """A negative `code` is the signal that ended it."""

    name: str
    code: int


Event = Started | NotStarted | Exited


class Pipes(msgspec.Struct, frozen=True):
    """A fork server: its pid, the descriptors that lead to it and from it, and its children's pids."""

    pid: int
    requests: int
    events: int
    children: dict[str, int] = {}


class Life(msgspec.Struct, frozen=True):
    """What a process was started as. `limits` are those of a switch's model.

    `known_hosts` are the machines whose certificates it trusts. Tasuki 0.7.0 did not note them.
    """

    boot: str
    limits: tuple[int, ...] = ()
    secret_labels: tuple[str, ...] = ()
    layout: str = "1"
    known_hosts: frozenset[tuple[str, str]] | None = None


class InheritedProcesses(msgspec.Struct, frozen=True):
    """`stopped` has the processes that are to stay down, each with its last pid.

    `lock` is the open descriptor that holds the state folder.
    """

    machine: str = ""
    fork_servers: tuple[Pipes, ...] = ()
    lives: dict[str, Life] = {}
    stopped: dict[str, int] = {}
    lock: int | None = None
