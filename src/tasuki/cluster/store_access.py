"""Opens a cluster's store for a command, whether the cluster is up or stopped.

etcd's members stop with `tasuki up`. If all three belong to a state folder in which nothing runs, they are
started for the length of the command, by the usual rules of admission, and nothing else is.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from dataclasses import replace

from tasuki.cluster.layout.blueprint import LOCAL_MACHINE, Blueprint
from tasuki.cluster.layout.ports import PortClaims
from tasuki.cluster.processes.children import open_fork_servers
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.cluster.service import members_of
from tasuki.cluster.state import Role, StateFolder
from tasuki.cluster.up import with_free_ports
from tasuki.errors import ConflictError, UnavailableError
from tasuki.store import Store, open_store
from tasuki.store.fence import HEAD_KEY

_POLL_S = 0.1
_QUORUM_WITHIN_S = 120.0
"""Members replay their logs first."""


@asynccontextmanager
async def reach_store(blueprint: Blueprint, state: StateFolder) -> AsyncIterator[Store]:
    """Give the store, with a quorum. No `tasuki up` can start in a stopped cluster's folder meanwhile."""
    async with AsyncExitStack() as stack:
        is_alone = list(blueprint.machines) == [LOCAL_MACHINE]
        if blueprint.store == "etcd" and is_alone and _take_folder(stack, state):
            members = {name: blueprint.processes[name] for name in blueprint.names(Role.STORE)}
            ports = stack.enter_context(closing(PortClaims()))
            blueprint = with_free_ports(replace(blueprint, processes=members), ports)
            await stack.enter_async_context(_running_members(blueprint, state))
            store = await stack.enter_async_context(open_store(blueprint.store_url(state)))
            await _until_it_answers(store, state)
        else:
            store = await stack.enter_async_context(open_store(blueprint.store_url(state)))
            if blueprint.store == "etcd" and not is_alone:
                await _require_members(store)
        yield store


def _take_folder(stack: AsyncExitStack, state: StateFolder) -> bool:
    """Hold the folder as a supervisor does, unless one does already."""
    try:
        stack.enter_context(state.held())
    except ConflictError:
        return False
    return True


@asynccontextmanager
async def _running_members(blueprint: Blueprint, state: StateFolder) -> AsyncIterator[None]:
    members = members_of(blueprint, LOCAL_MACHINE, state)

    async def supervise() -> None:
        async with open_fork_servers(state, ()) as servers, AsyncExitStack() as stack:
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            for member in members.values():
                stack.callback(member.bear_witness().close)
            supervisor = Supervisor(
                blueprint,
                LOCAL_MACHINE,
                state,
                fork_servers=servers,
                members=members,
                tasks=tasks,
                restart=True,
            )
            await supervisor.start_all()
            await asyncio.Event().wait()  # Until it is cancelled, which ends the members.

    supervising = asyncio.create_task(supervise())
    try:
        yield
    finally:
        supervising.cancel()
        with suppress(asyncio.CancelledError):
            await supervising


async def _until_it_answers(store: Store, state: StateFolder) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(_QUORUM_WITHIN_S):
            while True:
                with suppress(UnavailableError):
                    await store.get(HEAD_KEY)
                    return
                await asyncio.sleep(_POLL_S)
    raise UnavailableError(
        f"The store's members have formed no quorum. See {state.log_file('store-0').parent}."
    )


async def _require_members(store: Store) -> None:
    try:
        await store.get(HEAD_KEY)
    except UnavailableError as error:
        remedy = "Run `tasuki up` on the machines of its members. No orchestrator need lead."
        raise UnavailableError(f"The store has no quorum. {remedy} {error}") from error
