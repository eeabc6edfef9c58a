"""Which of a node's P4Runtime clients may change it."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from finsy.proto import p4r
from grpclib.const import Status

from tasuki.errors import ForbiddenError
from tasuki.wire.p4runtime.service import ElectionId


@dataclass(eq=False, slots=True)
class DeviceClient:
    """One open stream, and the messages due to it. `connection` identifies the client's other calls."""

    connection: object
    secrets: tuple[bytes, ...]
    """The secret that its latest credential proved, if any did."""
    bid: ElectionId | None = None
    displaced: bool = False
    owed_standing: bool = False
    owed_report: bool = False
    owed_progress: bool = False
    owed_echo: bool = False
    owed_outcome: bytes | None = None
    has_last_report: bool = False
    owed_answers: deque[bytes] = field(default_factory=lambda: deque(maxlen=256))
    wake: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def knows_secret(self) -> bool:
        return bool(self.secrets)


class DeviceArbitration:
    """P4Runtime's arbitration, with two departures.

    A client without the secret is always a backup, so a stock client can look and not disturb. And a bid
    that equals the primary's displaces it: it is the same controller, which has given up a connection that
    this end may never see close.
    """

    def __init__(self, device_id: int) -> None:
        self.primary: DeviceClient | None = None
        self._device_id = device_id
        self._highest = ElectionId(0, 0)
        self._clients: set[DeviceClient] = set()

    def bid(self, client: DeviceClient, bid: ElectionId) -> None:
        client.bid = bid
        self._clients.add(client)
        if client.knows_secret and bid >= self._highest:
            if self.primary is not None and self.primary is not client and bid == self._highest:
                self.primary.displaced = True
            self.primary, self._highest = client, bid
            client.owed_report = True
            self._notify(*self._clients)
        elif client is self.primary:
            self._vacate()
        else:
            self._notify(client)

    def leave(self, client: DeviceClient) -> None:
        self._clients.discard(client)
        if client is self.primary:
            self._vacate()

    def primary_id(self) -> ElectionId | None:
        return self._highest if self.primary else None

    def require_primary(self, connection: object, election_id: ElectionId) -> None:
        if self.primary is None or (self.primary.connection, self._highest) != (connection, election_id):
            raise ForbiddenError("Only the primary controller may change this node.")

    def standing(self, client: DeviceClient) -> p4r.MasterArbitrationUpdate:
        highest, status = self._highest, Status.ALREADY_EXISTS
        if client is self.primary:
            status = Status.OK
        elif not client.knows_secret and client.bid is not None:
            # Told of a vacancy, or of a primary that it outbids, a stock client would bid for ever.
            highest = max(highest, ElectionId(min(client.bid.epoch + 1, 2**64 - 1), 0))
        elif self.primary is None:
            status = Status.NOT_FOUND
        update = p4r.MasterArbitrationUpdate(device_id=self._device_id, election_id=highest.encode())
        update.status.code = status.value
        update.status.message = status.name
        return update

    def _vacate(self) -> None:
        self.primary = None
        self._notify(*self._clients)

    @staticmethod
    def _notify(*clients: DeviceClient) -> None:
        for client in clients:
            client.owed_standing = True
            client.wake.set()
