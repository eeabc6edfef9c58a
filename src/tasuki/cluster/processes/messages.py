"""What the supervisor and the fork server say to each other, one JSON object to a line."""

import signal

import msgspec

RELEASE_SIGNAL = signal.SIGUSR1
GROWN_SIGNAL = signal.SIGHUP


class Spawn(msgspec.Struct, frozen=True):
    """Without a `command`, it is the switch or endpoint of this name.

    A `held` process has its pid at once, but runs its command only after RELEASE_SIGNAL.
    """

    name: str
    command: tuple[str, ...] = ()
    held: bool = False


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
