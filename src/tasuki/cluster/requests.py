"""What an operator can ask of the supervisor on this machine, through the socket in its state folder."""

import os
import socket

import msgspec

from tasuki.cluster.state import StateFolder
from tasuki.errors import ForbiddenError, NotFoundError, TasukiError
from tasuki.software import Software
from tasuki.wire.peers import origin_of


class StartProcess(msgspec.Struct, frozen=True, tag=True):
    """With `trust_disk`, a store member votes without the others' word that its disk is current."""

    name: str
    wipe: bool = False
    trust_disk: bool = False


class StopProcess(msgspec.Struct, frozen=True, tag=True):
    name: str


class Upgrade(msgspec.Struct, frozen=True, tag=True):
    """Become the Tasuki that this interpreter finds."""

    software: Software
    python: str
    python_path: str | None = None


class Rotate(msgspec.Struct, frozen=True, tag=True):
    """Begin to change to the secrets in this cluster file."""

    document: bytes


Request = StartProcess | StopProcess | Upgrade | Rotate


class Reply(msgspec.Struct, frozen=True):
    error: str | None = None


def ask(state: StateFolder, request: Request) -> None:
    """Returns once it is done, and `cluster.json` shows it."""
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
        connection.sendall(msgspec.json.encode(request))
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile("rb") as stream:
            answer = stream.read()
    if not answer:
        raise TasukiError("The cluster stopped before it answered.")
    if error := msgspec.json.decode(answer, type=Reply).error:
        raise TasukiError(error)
