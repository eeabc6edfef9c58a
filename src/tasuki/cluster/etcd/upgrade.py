"""Moves the members of an old state folder from plain HTTP between them to mutual TLS.

etcd keeps its members' addresses in its own log, so no setting can change them, and only a running quorum
can. Each member therefore gets a new peer port for TLS, and listens on both until all have heard of the
move. The blueprint keeps the old port until then, so an upgrade that is cut short is simply done again.
"""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any

from tasuki.cluster.layout.blueprint import PLAIN_PEER_PORT, Blueprint
from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages

_CALL_TIMEOUT_S = 3.0
_RETRY_PAUSE_S = 0.1


def begin(blueprint: Blueprint, take_port: Callable[[], int]) -> Blueprint:
    """Gives each member a port for TLS beside its plain one. A new cluster has no members yet."""
    processes = dict(blueprint.processes)
    for name in blueprint.names(Role.STORE):
        ports = processes[name].ports
        moved = {**ports, PLAIN_PEER_PORT: ports["peer"], "peer": take_port()}
        processes[name] = replace(processes[name], ports=moved)
    return replace(blueprint, processes=processes, local_store_tls=True)


async def finish(blueprint: Blueprint, state: StateFolder) -> Blueprint:
    """Tells the running members their new addresses, and gives the blueprint without the plain ports."""
    names = blueprint.names(Role.STORE)

    async def call(name: str, method: str, request: Any) -> Any:
        address = str(blueprint.address(name, "client"))
        with closing(EtcdConnection(address, blueprint.store_tls(state))) as member:
            while True:
                with suppress(UnavailableError):
                    return await member.call(method, request, timeout_s=_CALL_TIMEOUT_S)
                await asyncio.sleep(_RETRY_PAUSE_S)

    async def wait_until_all_have_caught_up() -> None:
        for name in names:
            await call(name, "KV/Range", messages.RangeRequest(key=b"any"))

    # A member with an empty disk can join only under the old addresses.
    await wait_until_all_have_caught_up()
    listed = await call(names[0], "Cluster/MemberList", messages.MemberListRequest())
    for member in listed.members:
        moved = messages.MemberUpdateRequest(
            ID=member.ID, peerURLs=[blueprint.store_member_url(member.name, "peer")]
        )
        await call(names[0], "Cluster/MemberUpdate", moved)
    await wait_until_all_have_caught_up()

    processes = dict(blueprint.processes)
    for name in names:
        ports = {kind: port for kind, port in processes[name].ports.items() if kind != PLAIN_PEER_PORT}
        processes[name] = replace(processes[name], ports=ports)
    return replace(blueprint, processes=processes)
