"""A switch's way to its machine's loader."""

import pickle
import socket
from collections.abc import Callable
from io import FileIO
from typing import TypeVar, TypeVarTuple, cast

from tasuki.emulator.loader import parcels
from tasuki.errors import UnavailableError
from tasuki.values.digests import digest

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Loader:
    """Any number of processes and threads may share it, since each request brings a socket for its answer."""

    def __init__(self, requests: socket.socket) -> None:
        self._requests = requests

    def run(self, segment: str, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Return or raise what `work` does, which must depend on its arguments only. Blocks: use a thread.

        A result is shared only among requests for the same `segment`, whose id names its deployment. So no
        tenant can learn from a load's speed what another runs.
        """
        try:
            with self._ask(segment, pickle.dumps((work, arguments))) as answers:
                _, [descriptor] = parcels.receive(answers, 1)
            with FileIO(descriptor) as parcel:
                outcome = parcels.unpack(parcel)
        except (EOFError, OSError) as error:
            raise UnavailableError(f"The machine's loader failed: {error!r}.") from error
        if isinstance(outcome, Exception):
            raise outcome
        return cast(T, outcome)

    def _ask(self, segment: str, request: bytes) -> socket.socket:
        note = f"{digest(segment.encode())} {digest(request)}".encode()
        with parcels.of_pickle(request) as parcel:
            ours, theirs = parcels.socket_pair()
            with theirs:
                try:
                    parcels.send(self._requests, note, (parcel, theirs))
                except OSError:
                    ours.close()
                    raise
        return ours
