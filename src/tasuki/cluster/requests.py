"""What an operator can ask of the supervisor on this machine, through the socket in its state folder."""

import os
import socket
import time
from contextlib import suppress

import msgspec

from tasuki.cluster.state import StateFolder
from tasuki.errors import ForbiddenError, NotFoundError, TasukiError, UnavailableError
from tasuki.software import SoftwareVersion
from tasuki.wire.peers import origin_of

_TAKES_OVER_WITHIN_S = 60.0
_POLL_S = 0.05


class StartProcess(msgspec.Struct, frozen=True, tag=True):
    """With `trust_disk`, a store member votes without the others confirming that its disk is current."""

    name: str
    wipe: bool = False
    trust_disk: bool = False


class StopProcess(msgspec.Struct, frozen=True, tag=True):
    name: str


class Upgrade(msgspec.Struct, frozen=True, tag=True):
    """Become the Tasuki that this interpreter finds."""

    software: SoftwareVersion
    python: str
    python_path: str | None = None


class Rotate(msgspec.Struct, frozen=True, tag=True):
    """Begin to change to the secrets in this cluster file."""

    document: bytes


class ChangeLayout(msgspec.Struct, frozen=True, tag=True):
    """Take on the machines and the control plane of this cluster file."""

    document: bytes


Request = StartProcess | StopProcess | Upgrade | Rotate | ChangeLayout


class Reply(msgspec.Struct, frozen=True):
    error: str | None = None


def ask(state: StateFolder, request: Request) -> None:
    """Returns once it is done, and `cluster.json` shows it."""
    while True:
        was_upgrading = _is_becoming_another_version(state)
        try:
            answer = _exchange(state, request)
            break
        except (NotFoundError, UnavailableError):
            if not (was_upgrading or _is_becoming_another_version(state)):
                raise
        time.sleep(_POLL_S)
    if error := msgspec.json.decode(answer, type=Reply).error:
        raise TasukiError(error)


def _is_becoming_another_version(state: StateFolder) -> bool:
    """Meanwhile a supervisor does not listen, and it drops the requests that it has not begun."""
    try:
        return abs(time.time() - state.inheritance_file.stat().st_mtime) < _TAKES_OVER_WITHIN_S
    except OSError:
        return False


def _exchange(state: StateFolder, request: Request) -> bytes:
    with socket.socket(socket.AF_UNIX) as connection:
        try:
            with state.socket_path() as path:
                connection.connect(path)
        except (FileNotFoundError, ConnectionRefusedError):
            raise NotFoundError(
                f"No cluster is running in {state.path}. Start one with `tasuki up`."
            ) from None
        if origin_of(connection) not in (os.geteuid(), state.path.stat().st_uid):
            raise ForbiddenError(f"Another user listens in {state.path}, and is sent nothing.")
        with suppress(ConnectionError), connection.makefile("rb") as stream:
            connection.sendall(msgspec.json.encode(request))
            connection.shutdown(socket.SHUT_WR)
            if answer := stream.read():
                return answer
    raise UnavailableError("The cluster stopped before it answered.")
