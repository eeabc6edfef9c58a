"""Replaces a store member in etcd's membership after the member has moved to another machine.

The former member may still be running, out of reach. Were the new one only to take its id, both could vote
under it. So the old id is removed, which etcd never takes back, and the new member joins under a new one.
In between there are two members, and every write needs both.

Each step looks only at etcd's list of members, so a step that is interrupted is simply done again. A machine
with an old cluster file can remove no later member, since a peer's address is never used twice.
"""

from typing import Any

from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import Role
from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages

_CALL_TIMEOUT_S = 3.0


async def take_seat(name: str, blueprint: Blueprint, other: EtcdConnection) -> bool:
    """Make a member one of etcd's, by way of another. Say whether it has yet to run under its id.

    Both other members must be known to hold every write. Raises `UnavailableError` if it must be tried again.
    """
    members = await listed_members(other, timeout_s=_CALL_TIMEOUT_S)
    own_url = blueprint.store_member_url(name, "peer")
    for member in members:
        if own_url in member.peerURLs:
            return not member.name
    others = set(blueprint.names(Role.STORE)) - {name}
    seats = [member for member in members if member.name not in others]
    for member in seats:
        if set(member.peerURLs).isdisjoint(blueprint.former_peers):
            raise UnavailableError(f"{name} has moved on to {member.peerURLs[0]}.")
        await remove_seat(member.peerURLs[0], other)
    await other.call(
        "Cluster/MemberAdd", messages.MemberAddRequest(peerURLs=[own_url]), timeout_s=_CALL_TIMEOUT_S
    )
    return True


async def remove_seat(peer_url: str, other: EtcdConnection) -> None:
    """Take a seat out of etcd's membership, if it is there. Both other members must hold every write."""
    for member in await listed_members(other, timeout_s=_CALL_TIMEOUT_S):
        if peer_url in member.peerURLs:
            removal = messages.MemberRemoveRequest(ID=member.ID)
            await other.call("Cluster/MemberRemove", removal, timeout_s=_CALL_TIMEOUT_S)


async def listed_members(member: EtcdConnection, *, timeout_s: float) -> list[Any]:
    """Return the membership that one member has applied."""
    listed = await member.call("Cluster/MemberList", messages.MemberListRequest(), timeout_s=timeout_s)
    return list(listed.members)
