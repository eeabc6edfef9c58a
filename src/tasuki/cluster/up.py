"""`tasuki up`: from a fabric or a cluster file to running processes, until told to stop."""

import asyncio
import signal
import ssl
import sys
from collections.abc import Callable
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any

import httpx
import msgspec

from tasuki.cluster import drafting
from tasuki.cluster.blueprint import LOCAL_MACHINE, Blueprint, Machine
from tasuki.cluster.ports import LOOPBACK, PortClaims
from tasuki.cluster.processes.children import open_nursery
from tasuki.cluster.requests import Reply, Request, StartProcess, StopProcess
from tasuki.cluster.state import Role, StateFolder
from tasuki.cluster.supervisor import Supervisor
from tasuki.errors import ConflictError, InputError, TasukiError
from tasuki.fabric import Fabric, load_fabric

if TYPE_CHECKING:
    from tasuki.cluster.etcd import Member

_POLL_S = 0.1
_LOG_TAIL_LINES = 12


@dataclass(frozen=True, slots=True)
class Conduct:
    """`on_ready` is called once a leader has heard of every node."""

    restart: bool
    stop_with_stdin: bool
    on_ready: Callable[[Blueprint], None]


def up_alone(
    fabric: Fabric, state: StateFolder, conduct: Conduct, *, store: str | None, orchestrators: int | None
) -> None:
    """Run a whole cluster on loopback. What is None stays as it was in an old state folder."""
    with state.held(), closing(PortClaims()) as ports:
        if state.blueprint_file.exists():
            blueprint = _resume(state, fabric, store)
            ports.reclaim(port for process in blueprint.processes.values() for port in process.ports.values())
        else:
            blueprint = drafting.blank({LOCAL_MACHINE: Machine(LOOPBACK)}, store or "sqlite")
        orchestrators = orchestrators or len(blueprint.names(Role.ORCHESTRATOR)) or 1
        here = [LOCAL_MACHINE]
        blueprint = drafting.with_control(blueprint, fabric, here, ports.take, orchestrators=orchestrators)
        _run(drafting.with_nodes(blueprint, fabric, here, ports.take), LOCAL_MACHINE, state, conduct)


def up_as(machine: str, blueprint: Blueprint, state: StateFolder, conduct: Conduct) -> None:
    """Run one machine's share of a cluster file."""
    if machine not in blueprint.machines:
        raise InputError(f"The cluster file has no machine {machine}, only {', '.join(blueprint.machines)}.")
    with state.held():
        if state.blueprint_file.exists() and Blueprint.read(state.blueprint_file).secret != blueprint.secret:
            raise ConflictError(f"{state.path} holds the state of another cluster.")
        _run(blueprint, machine, state, conduct)


def _resume(state: StateFolder, fabric: Fabric, store: str | None) -> Blueprint:
    blueprint = Blueprint.read(state.blueprint_file)
    if list(blueprint.machines) != [LOCAL_MACHINE]:
        raise ConflictError(f"{state.path} belongs to a cluster of several machines: use --cluster.")
    if store not in (None, blueprint.store):
        raise ConflictError(
            f"The cluster in {state.path} uses {blueprint.store}, and cannot change to {store}."
        )
    if load_fabric(blueprint.fabric) != fabric:
        raise ConflictError(f"The cluster in {state.path} has another fabric.")
    return blueprint


def _run(blueprint: Blueprint, machine: str, state: StateFolder, conduct: Conduct) -> None:
    members = _members(blueprint, machine, state)
    blueprint.install(state, machine)
    try:
        with suppress(asyncio.CancelledError):
            asyncio.run(_supervise(blueprint, machine, state, conduct, members))
    except* (TasukiError, OSError) as errors:
        raise errors.exceptions[0] from None


def _members(blueprint: Blueprint, machine: str, state: StateFolder) -> dict[str, "Member"]:
    names = [name for name, process in blueprint.share(machine).items() if process.role is Role.STORE]
    if not names:
        return {}
    from tasuki.cluster.etcd import Member

    return {name: Member(name, blueprint, state) for name in names}


async def _supervise(
    blueprint: Blueprint, machine: str, state: StateFolder, conduct: Conduct, members: dict[str, "Member"]
) -> None:
    _stop_when_told(conduct)
    async with AsyncExitStack() as stack:
        children = await stack.enter_async_context(open_nursery(state))
        for member in members.values():
            stack.callback((await member.bear_witness()).close)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        tasks.create_task(children.follow())
        supervisor = Supervisor(
            blueprint,
            machine,
            state,
            children=children,
            members=members,
            tasks=tasks,
            restart=conduct.restart,
        )
        await supervisor.start_all()
        with state.socket_path() as path:
            stack.callback((await asyncio.start_unix_server(partial(_answer, supervisor), path)).close)
        ready = tasks.create_task(_wait_until_ready(blueprint, state))
        if len(blueprint.machines) == 1:  # among several, the others may start much later
            outcomes: list[asyncio.Future[Any]] = [ready, supervisor.first_death]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
            if not ready.done():
                raise TasukiError(_obituary(state, supervisor.first_death.result()))
        supervisor.announce()
        await ready
        conduct.on_ready(blueprint)
        await asyncio.Future()


def _stop_when_told(conduct: Conduct) -> None:
    loop, task = asyncio.get_running_loop(), asyncio.current_task()

    def stop() -> None:
        if conduct.stop_with_stdin:
            loop.remove_reader(sys.stdin)
        if task and not task.cancelling():
            task.cancel()

    for number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(number, stop)
    if conduct.stop_with_stdin:
        loop.add_reader(sys.stdin, stop)


async def _answer(supervisor: Supervisor, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    reply = Reply()
    with closing(writer):
        try:
            match msgspec.json.decode(await reader.read(), type=Request):
                case StartProcess(name, wipe, trust_disk):
                    await supervisor.start(name, wipe=wipe, trust_disk=trust_disk)
                case StopProcess(name):
                    await supervisor.stop(name)
        except (TasukiError, OSError, msgspec.DecodeError) as error:
            reply = Reply(str(error))
        writer.write(msgspec.json.encode(reply))


async def _wait_until_ready(blueprint: Blueprint, state: StateFolder) -> None:
    """Until every orchestrator serves, and one of them leads and has heard of every node."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if tls := blueprint.tls(state):
        context.load_verify_locations(tls.authority)
        context.load_cert_chain(tls.certificate, tls.key)
    async with httpx.AsyncClient(verify=context, trust_env=False) as client:

        async def answers(url: str) -> bool:
            try:
                return (await client.get(url)).is_success
            except httpx.HTTPError:
                return False

        for path, enough in (("healthz", all), ("readyz", any)):
            while not enough([await answers(f"{url}/{path}") for url in blueprint.api_urls()]):  # noqa: ASYNC110
                await asyncio.sleep(_POLL_S)


def _obituary(state: StateFolder, name: str) -> str:
    log = state.log_file(name)
    tail = log.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINES:] if log.exists() else []
    return "\n".join([f"{name} ended while the cluster was starting. The end of {log}:", *tail])
