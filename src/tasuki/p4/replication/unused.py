"""The tables of multicast groups and clone sessions for a program that does not use them.

A single switch keeps groups and sessions whatever program it runs, so a controller may write them ahead of
the program that uses them. Here they are kept in tables that only the schema has. No segment holds such a
table, so it takes no room.
"""

from collections.abc import Container, Iterable

import msgspec

from tasuki.p4.entries import Entry, TableEntries
from tasuki.p4.faults import Document, decode
from tasuki.p4.limits import MAX_DEPLOYMENT_BYTES
from tasuki.p4.program import EGRESS_SESSIONS, INGRESS_SESSIONS, MULTICAST_GROUPS, Table
from tasuki.p4.replication import groups
from tasuki.p4.replication.groups import CloneSession, MulticastGroup
from tasuki.p4.replication.requests import SESSION, SESSION_BITS
from tasuki.p4.signatures import KeySignature, TableSignature


class _ReplicationFile(msgspec.Struct):
    multicast_group_entries: list[MulticastGroup] = []
    clone_session_entries: list[CloneSession] = []


def unused_tables(wanted: Container[str]) -> dict[str, TableSignature]:
    """Return what a program lacks to hold any group and session, given the tables that it has or left out."""
    found = []
    if MULTICAST_GROUPS not in wanted:
        found.append(_signature(groups.groups_table(SESSION, (), None), groups.GROUP_BITS))
    if INGRESS_SESSIONS not in wanted and EGRESS_SESSIONS not in wanted:
        sessions = groups.sessions_table(INGRESS_SESSIONS, (), clone=None, original=None)
        found.append(_signature(sessions, SESSION_BITS))
    return {table.name: table for table in found}


def unused_rows(document: Document | None, tables: Iterable[str]) -> dict[str, TableEntries]:
    """Return the rows that an entries file has for the given unused tables."""
    rows: dict[str, list[Entry]] = {name: [] for name in tables}
    file = (
        decode(document, _ReplicationFile, MAX_DEPLOYMENT_BYTES)
        if rows and document is not None
        else _ReplicationFile()
    )
    entities: list[MulticastGroup | CloneSession] = [
        *file.multicast_group_entries,
        *file.clone_session_entries,
    ]
    for entity in entities:
        for name, row in groups.rows_for(entity, rows).items():
            rows[name].append(row)
    return {name: TableEntries(tuple(each)) for name, each in rows.items() if each}


def _signature(table: Table, key_bits: int) -> TableSignature:
    return TableSignature(
        name=table.name,
        keys=tuple(KeySignature(key.name, key.kind, key_bits) for key in table.keys),
        actions={action.name: action.parameters for action in table.actions},
        max_size=table.max_size,
        has_priorities=False,
        has_selector=True,
        has_const_entries=False,
        has_const_default=table.const_default,
    )
