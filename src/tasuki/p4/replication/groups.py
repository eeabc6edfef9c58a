"""The tables that fan out, and how multicast groups and clone sessions are written as their rows."""

from collections.abc import Container, Iterable
from typing import Annotated

import msgspec

from tasuki.p4.entries import Call, Entry, Masked
from tasuki.p4.expressions import Field
from tasuki.p4.program import (
    EGRESS_SESSIONS,
    INGRESS_SESSIONS,
    MULTICAST_GROUPS,
    Action,
    ByAction,
    Key,
    Parameter,
    Table,
)
from tasuki.p4.replication.requests import SESSION, SESSION_BITS
from tasuki.p4.statements import Calculation, Statement

GROUP_BITS = 16
PORT, INSTANCE, LENGTH = Parameter("port", 9), Parameter("instance", 16), Parameter("length_bytes", 16)
MOST_REPLICAS = 1024

# Either table then takes one block of SRAM.
_MOST_GROUPS = 2048
_MOST_SESSIONS = 1024

_COPY = "copy"
# A session's row begins with this action, so that the original packet goes first. An empty group has only
# this action.
_UNCHANGED = "unchanged"


class GroupReplica(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One copy. The program sees `instance` as egress_rid."""

    egress_port: Annotated[int, msgspec.Meta(ge=0, lt=1 << PORT.bits)]
    instance: Annotated[int, msgspec.Meta(ge=0, lt=1 << INSTANCE.bits)] = 0


_Replicas = Annotated[tuple[GroupReplica, ...], msgspec.Meta(max_length=MOST_REPLICAS)]


class MulticastGroup(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    multicast_group_id: Annotated[int, msgspec.Meta(ge=1, lt=1 << GROUP_BITS)]
    replicas: _Replicas = ()


class CloneSession(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Clones leave with at most `packet_length_bytes`, unless that is 0. A port has one class of service."""

    clone_session_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << SESSION_BITS)]
    replicas: _Replicas = ()
    packet_length_bytes: Annotated[int, msgspec.Meta(ge=0, lt=1 << LENGTH.bits)] = 0
    class_of_service: Annotated[int, msgspec.Meta(ge=0, le=0)] = 0


def groups_table(group: Field, body: Iterable[Statement], following: str | None) -> Table:
    """`body` makes a copy what it is, from its port and its instance."""
    actions = Action(_UNCHANGED), Action(_COPY, (PORT, INSTANCE), tuple(body))
    key = Key("group", group, "exact")
    return Table(MULTICAST_GROUPS, (key,), actions, None, following, _MOST_GROUPS, selector=_selector(key))


def sessions_table(name: str, body: Iterable[Statement], *, clone: str | None, original: str | None) -> Table:
    """`body` gets a clone's port, instance and length. Clones and the original go on to different nodes."""
    actions = Action(_UNCHANGED), Action(_COPY, (PORT, INSTANCE, LENGTH), tuple(body))
    following = ByAction(((_UNCHANGED, original), (_COPY, clone)), no_action=original)
    key = Key("session", SESSION, "exact")
    return Table(name, (key,), actions, None, following, _MOST_SESSIONS, selector=_selector(key))


def _selector(key: Key) -> Calculation:
    """Only a table with a selector has several actions in a row. What it hashes here does not matter."""
    return Calculation("identity", (key.field,))


def rows_for(entity: MulticastGroup | CloneSession, tables: Container[str]) -> dict[str, Entry]:
    """Return the rows that stand for a group or a session, by table. None if the program has no use for it.

    A program that clones in both pipelines has each session twice, since a table lies in only one.
    """
    if isinstance(entity, MulticastGroup):
        calls = [Call(_COPY, (replica.egress_port, replica.instance)) for replica in entity.replicas]
        match = Masked(entity.multicast_group_id, (1 << GROUP_BITS) - 1)
        row = Entry((match,), tuple(calls or [Call(_UNCHANGED)]))
        return {MULTICAST_GROUPS: row} if MULTICAST_GROUPS in tables else {}
    calls = [Call(_UNCHANGED)]
    for replica in entity.replicas:
        calls.append(Call(_COPY, (replica.egress_port, replica.instance, entity.packet_length_bytes)))
    row = Entry((Masked(entity.clone_session_id, (1 << SESSION_BITS) - 1),), tuple(calls))
    return {name: row for name in (INGRESS_SESSIONS, EGRESS_SESSIONS) if name in tables}


def entity_in(table: str, row: Entry) -> MulticastGroup | CloneSession:
    """The inverse of `rows_for`."""
    (number,) = (match.value for match in row.match if isinstance(match, Masked))
    copies = [call.arguments for call in row.calls if call.action == _COPY]
    replicas = tuple(GroupReplica(*arguments[:2]) for arguments in copies)
    if table == MULTICAST_GROUPS:
        return MulticastGroup(number, replicas)
    return CloneSession(number, replicas, packet_length_bytes=copies[0][2] if copies else 0)
