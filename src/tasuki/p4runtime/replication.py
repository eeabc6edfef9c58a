"""Multicast groups and clone sessions, to and from the rows that stand for them."""

from collections.abc import Container
from typing import Any

import msgspec
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.entries import TableEntry
from tasuki.p4.replication.groups import MOST_REPLICAS
from tasuki.p4runtime.values import invalid, to_number

_PORT_BITS, _PORT_DIGITS = 32, 10


def read_rows(
    message: p4r.PacketReplicationEngineEntry, tables: Container[str], *, has_string_ports: bool
) -> list[TableEntry]:
    """Return a row for each table that holds such things. Each keeps the message, for a read to give back."""
    match message.WhichOneof("type"):
        case "multicast_group_entry":
            group = message.multicast_group_entry
            replicas = _replicas(group.replicas, has_string_ports)
            keys = {"multicast_group_id": group.multicast_group_id, "replicas": replicas}
            entity = _checked(keys, p4.MulticastGroup)
        case "clone_session_entry":
            session = message.clone_session_entry
            replicas = _replicas(session.replicas, has_string_ports)
            keys = {"clone_session_id": session.session_id, "replicas": replicas}
            keys |= {name: getattr(session, name) for name in ("packet_length_bytes", "class_of_service")}
            entity = _checked(keys, p4.CloneSession)
        case _:
            raise invalid("The entry is neither a multicast group nor a clone session.")
    rows = p4.rows_for(entity, tables)
    kept = message.SerializeToString()
    return [TableEntry(name, row.match, calls=row.calls, metadata=kept) for name, row in rows.items()]


def write_row(row: TableEntry) -> p4r.PacketReplicationEngineEntry:
    """Build a row's message. A row that came from the entries file has no stored message."""
    if row.metadata:
        return p4r.PacketReplicationEngineEntry.FromString(row.metadata)
    entity = p4.entity_in(row.table, p4.Entry(row.match, row.calls))
    replicas = [p4r.Replica(egress_port=each.egress_port, instance=each.instance) for each in entity.replicas]
    if isinstance(entity, p4.MulticastGroup):
        group = p4r.MulticastGroupEntry(multicast_group_id=entity.multicast_group_id, replicas=replicas)
        return p4r.PacketReplicationEngineEntry(multicast_group_entry=group)
    session = p4r.CloneSessionEntry(
        session_id=entity.clone_session_id, replicas=replicas, packet_length_bytes=entity.packet_length_bytes
    )
    return p4r.PacketReplicationEngineEntry(clone_session_entry=session)


def read_port(port: bytes, what: str, *, has_string_ports: bool) -> int:
    """Where ports are strings, bytes that are not text are still a number."""
    if not (has_string_ports and port.isascii() and port.decode().isprintable()):
        return to_number(port, _PORT_BITS, what.capitalize())
    if not port.isdigit() or len(port) > _PORT_DIGITS:
        raise invalid(f"This program's ports are strings, so {what} is its number in decimal.")
    return int(port)


def _port_of(replica: p4r.Replica, has_string_ports: bool) -> int:
    if replica.WhichOneof("port_kind") != "port":
        return replica.egress_port
    return read_port(replica.port, "a replica's port", has_string_ports=has_string_ports)


def _replicas(messages: Any, has_string_ports: bool) -> list[dict[str, int]]:
    if len(messages) > MOST_REPLICAS:
        raise invalid(f"A group or a session may have {MOST_REPLICAS} replicas.")
    pairs = []
    for replica in messages:
        if replica.backup_replicas:
            raise GRPCError(Status.UNIMPLEMENTED, "A port is never down, so a replica can have no backups.")
        pairs.append((_port_of(replica, has_string_ports), replica.instance))
    if len(set(pairs)) < len(pairs):
        raise invalid("Two replicas have the same port and instance.")
    return [{"egress_port": port, "instance": instance} for port, instance in pairs]


def _checked(
    keys: dict[str, Any], kind: type[p4.MulticastGroup | p4.CloneSession]
) -> p4.MulticastGroup | p4.CloneSession:
    try:
        return msgspec.convert(keys, kind)
    except msgspec.ValidationError as error:
        raise invalid(f"{error}.") from None
