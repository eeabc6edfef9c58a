"""The commands for multicast and mirroring. Each is implemented by the method of the same name."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from tasuki.errors import InputError
from tasuki.inputs.commands.handles import Handles, decimal
from tasuki.p4.replication.groups import GROUP_BITS, INSTANCE, PORT
from tasuki.p4.replication.requests import SESSION_BITS


@dataclass(eq=False, slots=True)
class _Node:
    """One copy for each port, which the program sees with this `instance`."""

    instance: int
    ports: list[int]


class ReplicationCommands:
    def __init__(self) -> None:
        self._nodes: Handles[_Node] = Handles("node")
        self._groups: dict[int, list[_Node]] = {}
        self._sessions: dict[int, _Node | int] = {}
        """Each session has one port, or the number of a group."""

    def written(self) -> dict[str, Any]:
        """Group 0 means no multicast to a program, so only a session can use it."""
        groups = [
            {"multicast_group_id": n, "replicas": _replicas(each)} for n, each in self._groups.items() if n
        ]
        sessions = []
        for number, target in self._sessions.items():
            nodes = [target] if isinstance(target, _Node) else self._groups.get(target, [])
            sessions.append({"clone_session_id": number, "replicas": _replicas(nodes)})
        return {"multicast_group_entries": groups, "clone_session_entries": sessions}

    def _group(self, word: str) -> list[_Node]:
        if (number := decimal(word)) not in self._groups:
            raise InputError(f"no mc_mgrp_create has made group {number}")
        return self._groups[number]

    def mc_mgrp_create(self, group: str) -> None:
        self._groups.setdefault(decimal(group, bits=GROUP_BITS), [])

    def mc_mgrp_destroy(self, group: str) -> None:
        self._group(group)
        del self._groups[int(group)]

    def mc_node_create(self, rid: str, *ports: str) -> None:
        self._nodes.add(_Node(decimal(rid, bits=INSTANCE.bits), _ports(ports)))

    def mc_node_update(self, node: str, *ports: str) -> None:
        self._nodes[node].ports = _ports(ports)

    def mc_node_associate(self, group: str, node: str) -> None:
        found = self._nodes[node]
        if any(found in nodes for nodes in self._groups.values()):
            raise InputError("the node is in a group already")
        self._group(group).append(found)

    def mc_node_dissociate(self, group: str, node: str) -> None:
        if self._nodes[node] not in self._group(group):
            raise InputError("the node is not in the group")
        self._group(group).remove(self._nodes[node])

    def mc_node_destroy(self, node: str) -> None:
        removed = self._nodes.remove(node)
        for nodes in self._groups.values():
            nodes[:] = [each for each in nodes if each is not removed]

    def mirroring_add(self, session: str, port: str) -> None:
        self._sessions[decimal(session, bits=SESSION_BITS)] = _Node(0, _ports([port]))

    def mirroring_add_mc(self, session: str, group: str) -> None:
        self._sessions[decimal(session, bits=SESSION_BITS)] = decimal(group, bits=GROUP_BITS)

    def mirroring_delete(self, session: str) -> None:
        self._sessions.pop(decimal(session), None)


def _ports(words: Sequence[str]) -> list[int]:
    """After a bar come link aggregation groups."""
    if "|" in words[:-1]:
        raise InputError("link aggregation groups are not supported, so name their ports instead")
    return sorted({decimal(word, bits=PORT.bits) for word in words if word != "|"})


def _replicas(nodes: Sequence[_Node]) -> list[dict[str, int]]:
    return [{"egress_port": port, "instance": node.instance} for node in nodes for port in node.ports]
