"""What a tenant's controller can write, in P4Runtime's terms, and why an update may be rejected."""

import enum
from dataclasses import dataclass

from tasuki.p4 import Call, Match, MeterConfig


@dataclass(frozen=True, slots=True)
class TableEntry:
    """A row, known by its table, match and priority. The priority is 0 unless a key is ternary or a range.

    It has exactly one of `calls`, `member` and `group`, unless it is being deleted. Several calls need a
    selector. `metadata` is kept for the controller, and means nothing to a switch. Nor does
    `idle_timeout_ns`, which is 0 for none. `meter_config` has the rates of the row's direct meter.
    """

    table: str
    match: tuple[Match, ...]
    priority: int = 0
    calls: tuple[Call, ...] = ()
    member: int | None = None
    group: int | None = None
    metadata: bytes = b""
    idle_timeout_ns: int = 0
    meter_config: MeterConfig | None = None


@dataclass(frozen=True, slots=True)
class DefaultAction:
    """A table's default action, which can only be modified.

    With no `call` it reverts to the program's own.
    """

    table: str
    call: Call | None = None
    metadata: bytes = b""
    further_calls: tuple[Call, ...] = ()
    """If it is a group, the members after `call`."""

    @classmethod
    def of(cls, table: str, calls: tuple[Call, ...], metadata: bytes = b"") -> "DefaultAction":
        return cls(table, calls[0] if calls else None, metadata, calls[1:])

    @property
    def calls(self) -> tuple[Call, ...]:
        return (self.call, *self.further_calls) if self.call else ()


@dataclass(frozen=True, slots=True)
class ProfileMember:
    """A member of an action profile. To delete one needs no `call`."""

    profile: str
    id: int
    call: Call | None = None


@dataclass(frozen=True, slots=True)
class SelectorGroup:
    """A group of an action selector: pairs of a member's id and its weight. An empty one makes a miss."""

    profile: str
    id: int
    members: tuple[tuple[int, int], ...] = ()
    metadata: bytes = b""


Entity = TableEntry | DefaultAction | ProfileMember | SelectorGroup


class Verb(enum.Enum):
    INSERT = "insert"
    MODIFY = "modify"
    DELETE = "delete"


class Keeps(enum.Flag):
    """The parts of a row that a modification does not give, and that stay as they are."""

    NOTHING = 0
    ACTION = 1
    TIMEOUT = 2
    METADATA = 4
    RATES = 8
    ALL_BUT_RATES = ACTION | TIMEOUT | METADATA


@dataclass(frozen=True, slots=True)
class Update:
    verb: Verb
    entity: Entity
    keeps: Keeps = Keeps.NOTHING


class Code(enum.IntEnum):
    """The status codes of gRPC that an update can end with."""

    INVALID_ARGUMENT = 3
    NOT_FOUND = 5
    ALREADY_EXISTS = 6
    PERMISSION_DENIED = 7
    RESOURCE_EXHAUSTED = 8
    FAILED_PRECONDITION = 9
    OUT_OF_RANGE = 11


@dataclass(frozen=True, slots=True)
class Rejection:
    """Why one update changed nothing."""

    code: Code
    message: str
