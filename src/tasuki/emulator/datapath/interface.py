"""The interface between a node and its datapath. Links are numbered by the forwarding machine."""

import enum
from typing import NamedTuple, Protocol


class Upcall(enum.IntEnum):
    """An event for Python. Each comes with a subject, which is a link unless said otherwise, and a body."""

    MOVED = 1
    """Packets have moved.

    The subject is 1 if any was dropped. `MOVED` and `SEGMENT_RAN` are also bits of `wake_on`.
    """
    SEGMENT_RAN = 2
    """A holder that is not offloaded has run packets."""
    MESSAGE = 3
    """The body is a neighbour's message."""
    ENDED = 4
    """The session has died, and what had not been read of it is discarded."""
    SILENT = 5
    """A probe has had no answer for a sixth of the fence time."""
    HEARD = 6
    """A link that was `SILENT` has spoken."""
    SENT = 7
    """The body is records that went over a tapped link."""
    RECEIVED = 8
    SHED = 9
    """The body is the origins of packets beyond their demand, for which the link had no capacity to spare."""
    UNREACHABLE = 10
    """The subject is a VNI, and the body a native word: how many packets its host could not be sent."""
    OVERLOADED = 11
    """The subject is for how many milliseconds a socket has had more waiting than one read could take.

    The body is empty for a link, and for an intake is its descriptor, as a native word.
    """
    STREAM = 12
    """The body is writes or a receipt that the datapath could not serve."""
    UNSTEADY = 13
    """The subject is an offloaded holder, which exports nothing more until it has been reclaimed."""
    LEASE = 14
    """The body is a lease's probe or answer that the datapath could not serve."""


GATED = 4
"""The bit of `wake_on` for packets at the gate of a holder that is not offloaded."""
DROPPED = 8
"""The bit of `wake_on` for a dropped packet."""


class TrafficClass(enum.IntEnum):
    WITHIN_DEMAND = 0
    BEYOND_DEMAND = 1


class Rate(NamedTuple):
    """A token bucket: it earns `per_s`, and keeps up to `depth`."""

    per_s: float
    depth: float


class BatchBudget(NamedTuple):
    """A leaky bucket that all endpoints of a machine share. Each batch that one reads adds `batch_s` to it.

    Once it holds more than `burst_s`, ports are read every `surge_interval_s`, for the next `surge_s`.
    `shared` has two doubles: when the bucket will be empty, and when the surge ends.
    """

    shared: "memoryview[float]"
    batch_s: float
    burst_s: float
    surge_s: float
    surge_interval_s: float


class SwitchDatapath(Protocol):
    """All but the first three methods need the lock, and so does the loop. Python owns the sockets."""

    def doorbell(self) -> int:
        """An eventfd that is written when Python should take the lock and look."""

    def stop(self) -> None:
        """Ends the thread. The rest can still be used."""

    def lock(self) -> None: ...

    def unlock(self, wake_on: int, /) -> None:
        """`wake_on` says which of `MOVED`, `SEGMENT_RAN`, `GATED` and `DROPPED` are to ring the doorbell."""

    def take_upcalls(self) -> list[tuple[int, int, bytes]]:
        """Return the pending upcalls. Links leave frames unread so that the list stays short.

        Handle them all and call again, in this turn or soon after. That unblocks their links.
        """

    def poll(self) -> None:
        """Serves the sockets that are ready now, on the caller's thread."""

    def is_behind(self) -> bool:
        """Whether some link had more waiting than the last round read."""

    # Links

    def add_link(self, link: int, bytes_per_s: float, depth_bytes: float, reserve_bytes: float, /) -> None:
        """Adds a link, or resets its speed. Packets beyond demand use only credit above `reserve_bytes`."""

    def set_session(self, link: int, socket: int, /) -> None:
        """Ends the link's session, if it has one, and begins one on `socket` unless that is -1."""

    def set_attention(self, link: int, watched: bool, tapped: bool, /) -> None:
        """A watched link is probed even while it is idle."""

    def flush(self) -> bool:
        """Sends what the outboxes hold, as far as it may go now. The thread sends the rest when it can.

        Returns whether an entry that had packets there when the machine last asked has none any more.
        """

    def stop_sending(self, link: int, /) -> None:
        """Leaves all packets and messages in the link's outbox until its session ends."""

    def spare_bytes(self, link: int, /) -> float:
        """Returns the credit that excess may use."""

    def link_state(self, link: int, /) -> tuple[int, float, bool, float]:
        """Returns the bytes sent, the debt, whether the socket is full, and since when anything waits."""

    def write(self, link: int, frames: bytes, charged_bytes: float, /) -> None:
        """Sends frames ahead of all that is in the outbox. Raises OSError if the session has died."""

    def backlog(self, link: int, /) -> tuple[int, int]:
        """Returns how many bytes of a link's session are unread, and how many have been read."""

    def share_rings(self) -> None:
        """Lets later sessions on this machine carry their packets in shared memory: see shared_rings.h."""

    def probe(self, link: int, /) -> None: ...


class Datapath(SwitchDatapath, Protocol):
    """What an endpoint needs besides, for its hosts."""

    def set_intake(self, socket: int, interval_s: float, phase_s: float, trains: int, /) -> None:
        """Reads VXLAN from a socket, once in each interval, or with 0 as soon as it comes.

        Sockets with one phase are read at the same instants. `trains` is the socket in which the same
        port takes trains, or -1. The two are read as one, in the order in which their datagrams came.
        """

    def set_batch_budget(self, budget: BatchBudget, /) -> None:
        """Lengthens every interval while the endpoints of the machine read more often than this allows."""

    def stop_intake(self, socket: int, /) -> None:
        """Stops reading a socket for good, and leaves its queued datagrams in it."""

    def empty_intake(self, socket: int, /) -> None:
        """Reads at once all that a socket holds, and what came earlier to the other socket of its port."""

    def set_policer(self, vni: int, packets: Rate, bytes_: Rate, within: Rate, beyond: Rate, /) -> None:
        """Sets a port's policer.

        The first two rates are the port's demand, and the rest limit each `TrafficClass`.
        """

    def remove_policer(self, vni: int, /) -> None: ...

    def take_policed(self) -> list[tuple[int, tuple[int, int], tuple[int, int]]]:
        """Returns the admitted and shed counts by class, for each VNI with packets since the last call."""

    def lane_backlogs(self) -> list[tuple[int, int, int, int]]:
        """Returns the VNI, the group, the packets held and all that were sent, of each lane with a backlog.

        Those are the lanes whose window keeps more packets back than it needs: see windows.h.
        """

    def shed_lane(self, vni: int, group: int, /) -> None:
        """Keeps a lane's backlog as short as its window allows, by shedding, until it has caught up."""

    def clear_deliveries(self) -> None: ...

    def add_delivery(self, outlet: int, sockets: tuple[int, ...], vni: int, /) -> None:
        """Sends an outlet's packets to a host, each flow on one connected socket.

        With no sockets, the packets end at this node.
        """
