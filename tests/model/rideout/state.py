"""What a node holds of one generation, and what it says.

Routes are written as `i>a,b a>o b>o`: each entry with its hops, the best first. An entry is on the node that
its first letter names, so `x1` and `x2` share a switch. An entry with no source is the ingress of one flow,
and an entry with no hop delivers.
"""

import enum
from dataclasses import dataclass, field
from typing import NamedTuple

Routes = dict[str, tuple[str, ...]]


def parse_routes(text: str) -> Routes:
    routes = {name: tuple(hops.split(",")) for name, hops in (each.split(">") for each in text.split())}
    return routes | {hop: () for hops in routes.values() for hop in hops if hop not in routes}


class Planted(enum.Enum):
    """Each breaks one rule, or is a simpler protocol that does not work."""

    NO_BARRIER = enum.auto()
    BARRIER_TIMES_OUT = enum.auto()
    EARLY_GRANT = enum.auto()
    NO_SUSPEND = enum.auto()
    REBINDS_WITHOUT_THE_CHECK = enum.auto()
    LEAVE_IS_NOT_PASSED_ON = enum.auto()
    NO_SERIAL = enum.auto()
    RETURNS_BEFORE_ITS_HOPS = enum.auto()
    LAST_RESORT_ON_RETURN = enum.auto()
    FORGETS_THE_COMMIT = enum.auto()
    FORGETS_ITS_COUNTS = enum.auto()
    DEAF_WHILE_LEAVING = enum.auto()
    A_CUT_ENDS_A_LEAVE = enum.auto()
    A_CUT_VACATES = enum.auto()
    VACATED_OUTLASTS_A_PROMISE = enum.auto()
    IGNORES_A_LATE_REBIND = enum.auto()
    UNBINDS_IN_THE_OUTAGE = enum.auto()
    NO_CHECK_OF_PATHS = enum.auto()


class Stage(enum.IntEnum):
    """A `SEALED` switch makes no new promise. It reports that it is `EMPTY` once its neighbours know."""

    SERVING = enum.auto()
    LEAVING = enum.auto()
    SEALED = enum.auto()
    EMPTY = enum.auto()
    OUT = enum.auto()
    CRASHED = enum.auto()


class Link(enum.Enum):
    """One end's view of a generation's edges on a link. Only `SUSPENDING` and `AWAY` are new."""

    UP = enum.auto()
    DOWN = enum.auto()
    RECALLED = enum.auto()
    PROMISED = enum.auto()
    SUSPENDING = enum.auto()
    AWAY = enum.auto()
    GONE = enum.auto()


class Message(NamedTuple):
    """One that travels on an edge has the entries at both its ends."""

    kind: str
    sender: str = ""
    receiver: str = ""
    value: object = None

    def __repr__(self) -> str:
        return self.kind if self.value is None else f"{self.kind}({self.value})"


END = Message("the end of the session")
SUSPENDED = -1
"""Stands for the serial of a `leave` while the hop's link is suspended."""


@dataclass
class Entry:
    """`used` is the hop that has its earlier packets, and `serial` that of its last `leave`.

    `barriers` has the hop that each barrier was sent to, or "" while it is behind packets. A barrier is named
    by the entries that it has passed, this one included. `asked` has the serial of each hop whose `leave`
    stands, `answered` the hops that this entry has vacated, and `vacated` the sources that have vacated it.
    """

    name: str
    hops: tuple[str, ...]
    sources: tuple[str, ...]
    open_sources: set[str]
    held: list[tuple[str, int]] = field(default_factory=list)
    used: str = ""
    barriers: dict[tuple[str, ...], str] = field(default_factory=dict)
    asked: dict[str, int] = field(default_factory=dict)
    answered: set[str] = field(default_factory=set)
    vacated: set[str] = field(default_factory=set)
    serial: int = 0
    is_leaving: bool = False
    is_closed: bool = False

    @property
    def is_moving(self) -> bool:
        """Whether it awaits the reply to a barrier of its own."""
        return (self.name,) in self.barriers

    @property
    def standing_leave(self) -> int:
        return self.serial if self.is_leaving else 0


def frozen(value):
    """Returns a hashable value that is equal for equal contents."""
    match value:
        case Entry():
            return frozen(vars(value))
        case dict():
            return frozenset((key, frozen(each)) for key, each in value.items())
        case set():
            return frozenset(value)
        case list():
            return tuple(value)
    return value
