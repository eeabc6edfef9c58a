"""Opens a cluster's store for a command, whether the cluster is up or stopped.

etcd's members stop with `tasuki up`. If all three belong to a state folder in which nothing runs, they are
started for the length of the command, by the usual rules of admission, and nothing else is. On several
machines one disk may lack acknowledged writes, and nothing is left that could start the other members. So
the operator runs `serve_members` beside each.
"""

import asyncio
import signal
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from dataclasses import replace

from tasuki.cluster.former_seats import FormerSeats
from tasuki.cluster.layout.blueprint import Blueprint, install_certificate
from tasuki.cluster.layout.machines import certified_machine
from tasuki.cluster.layout.ports import PortClaims
from tasuki.cluster.processes.children import open_fork_servers
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.cluster.service import members_of
from tasuki.cluster.state import Role, StateFolder
from tasuki.cluster.up import with_free_ports, with_store_tls
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.store import Store, open_store
from tasuki.store.fence import HEAD_KEY

_POLL_S = 0.1
_ELECTION_WITHIN_S = 10.0
_QUORUM_WITHIN_S = 120.0
"""Members replay their logs first."""


@asynccontextmanager
async def reach_store(blueprint: Blueprint, state: StateFolder) -> AsyncIterator[Store]:
    """Give the store, with a quorum. No `tasuki up` can start in a stopped cluster's folder meanwhile."""
    async with AsyncExitStack() as stack:
        machine, *other_machines = blueprint.machines
        if blueprint.store == "etcd" and not other_machines and _take_folder(stack, state):
            members = {name: blueprint.processes[name] for name in blueprint.names(Role.STORE)}
            blueprint = replace(blueprint, processes=members)
            if not blueprint.authority:  # A cluster file's ports are the operator's choice, and never move.
                ports = stack.enter_context(closing(PortClaims()))
                blueprint = with_free_ports(blueprint, ports)
                if not blueprint.local_store_tls:  # The members keep their plain addresses until `tasuki up`.
                    blueprint = with_store_tls(blueprint, ports)
            await stack.enter_async_context(_running_members(blueprint, machine, state))
            store = await stack.enter_async_context(open_store(blueprint.store_url(state)))
            await _until_it_answers(store, state)
        else:
            store = await stack.enter_async_context(open_store(blueprint.store_url(state)))
            if blueprint.store == "etcd" and other_machines:
                await _require_members(store)
        yield store


async def serve_members(blueprint: Blueprint, state: StateFolder, on_start: Callable[[], object]) -> None:
    """Run this machine's members of a stopped cluster's store, and nothing else, until a signal comes."""
    if blueprint.store != "etcd" or len(blueprint.machines) == 1 or not (tls := blueprint.tls(state)):
        raise ConflictError("The other commands reach this cluster's store by themselves.")
    machine = certified_machine(tls.certificate.read_bytes())
    members = {name: blueprint.processes[name] for name in blueprint.names(Role.STORE)}
    seats = (seat for name in members for seat in blueprint.seats_of(name))
    if not any(seat.machine == machine and state.disk(seat.name).exists() for seat in seats):
        raise NotFoundError(f"No store member has a disk in {state.path}. If that was lost, run `tasuki up`.")
    told_to_stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, told_to_stop.set)
    with state.held():
        async with _running_members(replace(blueprint, processes=members), machine, state):
            on_start()
            await told_to_stop.wait()


def _take_folder(stack: AsyncExitStack, state: StateFolder) -> bool:
    """Hold the folder as a supervisor does, unless one does already."""
    try:
        stack.enter_context(state.held())
    except ConflictError:
        return False
    return True


@asynccontextmanager
async def _running_members(blueprint: Blueprint, machine: str, state: StateFolder) -> AsyncIterator[None]:
    if blueprint.authority or blueprint.store_authority:  # A crash may have left the files half replaced.
        install_certificate(state, blueprint.authorities(), blueprint.machines[machine])
    members = members_of(blueprint, machine, state)

    async def supervise() -> None:
        async with open_fork_servers(state, ()) as servers, AsyncExitStack() as stack:
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            for member in members.values():
                stack.callback(member.bear_witness().close)
            supervisor = Supervisor(
                blueprint,
                machine,
                state,
                fork_servers=servers,
                members=members,
                tasks=tasks,
                restart=True,
            )
            await supervisor.start_all()
            FormerSeats(machine, state, servers[-1], tasks).follow(blueprint)
            await asyncio.Event().wait()  # Until it is cancelled, which ends the members.

    supervising = asyncio.create_task(supervise())
    try:
        yield
    finally:
        supervising.cancel()
        with suppress(asyncio.CancelledError):
            await supervising


async def _until_it_answers(store: Store, state: StateFolder) -> None:
    try:
        await _first_answer(store, within_s=_QUORUM_WITHIN_S)
    except UnavailableError as error:
        logs = state.log_file("store-0").parent
        raise UnavailableError(f"The store's members have formed no quorum. See {logs}.") from error


async def _first_answer(store: Store, *, within_s: float) -> bytes | None:
    deadline_s = time.monotonic() + within_s
    while time.monotonic() < deadline_s:
        with suppress(UnavailableError):
            return await store.get(HEAD_KEY)
        await asyncio.sleep(_POLL_S)
    return await store.get(HEAD_KEY)


async def _require_members(store: Store) -> None:
    """Members that were started a moment ago have yet to elect a leader."""
    try:
        await _first_answer(store, within_s=_ELECTION_WITHIN_S)
    except UnavailableError as error:
        remedy = "If the cluster is stopped, run `tasuki store serve` on the machines of its members."
        raise UnavailableError(f"The store has no quorum. {remedy} {error}") from error
