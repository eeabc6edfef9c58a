"""The supervisor's client of the leader: it reports its machine, and carries out the leader's orders.

Orders say what should run, and not what to do. So an order that is lost or repeated does no harm, and a
machine that was away, or has started from an old cluster file, catches up with its first report.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import asdict, replace
from functools import partial

import httpx
import msgspec
import structlog

from tasuki import api
from tasuki.api.hardware import ROTATION_PATIENCE_S
from tasuki.cluster import ended_token
from tasuki.cluster.layout import rotation
from tasuki.cluster.layout.blueprint import PORTS_OF, Blueprint, Process
from tasuki.cluster.processes.starting import SURVIVES_FOR_S, Starting
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import ConflictError
from tasuki.fabric import Fabric, dump_fabric, load_fabric
from tasuki.net.addresses import host_and_port
from tasuki.software import NO_COMMON_PROTOCOL, THIS_SOFTWARE

_IDLE_S, _BUSY_S = 1.0, 0.1
_ANSWER_WITHIN_S = 3.0
_LEADERLESS_AFTER_S = 5.0
_BY_A_PLANNED_STOP = (
    "If there is none, make a planned stop: run the old version's `tasuki cluster stop`, end `tasuki up` on "
    "every machine, and start this version on the same state folders."
)
_SOFTWARE = api.Software(**asdict(THIS_SOFTWARE))

log = structlog.get_logger()

NewClient = Callable[[Blueprint], httpx.AsyncClient]
TakePort = Callable[[], int]
"""Gives a port on this machine that nothing else has."""


class RemovedError(ConflictError):
    """The leader's cluster file no longer has this machine."""


async def ask_leader(
    client: httpx.AsyncClient, blueprint: Blueprint, method: str, path: str, body: api.Document
) -> httpx.Response | None:
    """Try each orchestrator once, and return the answer of the one that leads.

    A machine that returns from before a rotation still shows the old token, and must then try the new one.
    One with an old cluster file learns from the others of a leader that has moved.
    """
    known = tuple(f"{url}/" for url in blueprint.api_urls())

    async def ask(url: str, *, may_follow: bool = True) -> httpx.Response | None:
        with suppress(httpx.HTTPError):
            for token in blueprint.keys().operator_tokens:
                content, headers = body.model_dump_json(), {"Authorization": f"Bearer {token}"}
                answer = await client.request(
                    method, url, content=content, headers=headers, timeout=_ANSWER_WITHIN_S
                )
                if answer.is_success or answer.status_code == httpx.codes.PRECONDITION_FAILED:
                    return answer
                if answer.next_request and may_follow and not str(answer.next_request.url).startswith(known):
                    return await ask(str(answer.next_request.url), may_follow=False)
                if answer.status_code != httpx.codes.UNAUTHORIZED:
                    break
        return None

    asking = [asyncio.create_task(ask(url + path)) for url in blueprint.api_urls()]
    try:
        for first in asyncio.as_completed(asking):
            if answer := await first:
                return answer
        return None
    finally:
        for task in asking:
            task.cancel()


async def check_software(client: httpx.AsyncClient, blueprint: Blueprint, machine: str) -> bool:
    """Raise if this version cannot work in the cluster. Say whether there was a leader to ask."""
    answer = await ask_leader(client, blueprint, "POST", f"/v1/machines/{machine}/plan", _SOFTWARE)
    if answer is not None and not answer.is_success:
        why = api.Problem.model_validate_json(answer.content).detail
        raise ConflictError(f"{why} {_BY_A_PLANNED_STOP}" if why.endswith(NO_COMMON_PROTOCOL) else why)
    return answer is not None


class Agent:
    """`has_reported` is set once the leader has taken a report."""

    def __init__(
        self,
        machine: str,
        state: StateFolder,
        supervisor: Supervisor,
        new_client: NewClient,
        take_port: TakePort,
    ) -> None:
        self.has_reported = asyncio.Event()
        self._machine = machine
        self._state = state
        self._supervisor = supervisor
        self._new_client = new_client
        self._take_port = take_port
        self._edition = 0
        self._answered_s = time.monotonic()
        self._added, self._replacements = Starting(supervisor), Starting(supervisor)
        self._replaced_boots: dict[str, str] = {}
        self._chosen: dict[int, dict[str, str]] = {}
        self._rotation_progress: object = None
        self._rotation_progressed_s = 0.0

    async def run(self, *, is_checked: bool) -> None:
        """Runs until cancelled, or until the leader says that this version or this machine has no place."""
        while not is_checked:
            async with self._new_client(self._supervisor.blueprint) as client:
                is_checked = await check_software(client, self._supervisor.blueprint, self._machine)
            await asyncio.sleep(0 if is_checked else _BUSY_S)
        while True:
            blueprint = self._supervisor.blueprint
            async with self._new_client(blueprint) as client:
                while self._supervisor.blueprint is blueprint:
                    try:
                        is_busy = await self._exchange(client)
                    except RemovedError:
                        raise
                    except Exception:  # The machine's processes must not end for it.
                        log.exception("an order failed, and will be tried again")
                        is_busy = False
                    await asyncio.sleep(_BUSY_S if is_busy else _IDLE_S)

    async def _exchange(self, client: httpx.AsyncClient) -> bool:
        """Report once, and obey. Say whether to report again soon."""
        supervisor = self._supervisor
        await ended_token.renew(supervisor, self._state)
        report = api.MachineReport(
            software=_SOFTWARE,
            edition=self._edition,
            outdated=await self._outdated(),
            is_upgrading=supervisor.is_upgrading,
            secrets=list(supervisor.secret_labels()),
            known_secrets=list(supervisor.blueprint.labels()),
            layout=supervisor.blueprint.layout,
            homes=[
                api.Home(machine=self._machine, device_id=n, addresses=at) for n, at in self._chosen.items()
            ],
        )
        answer = await ask_leader(
            client, supervisor.blueprint, "PUT", f"/v1/machines/{self._machine}", report
        )
        if answer is not None and not answer.is_success and api.REMOVED_MACHINE in answer.text:
            raise RemovedError(api.Problem.model_validate_json(answer.content).detail)
        if answer is not None:
            self._answered_s = time.monotonic()
        elif time.monotonic() > self._answered_s + _LEADERLESS_AFTER_S:
            await self._restart_orchestrators_of_an_old_layout()
        if answer is None or not answer.is_success:
            return True
        orders = api.MachineOrders.model_validate_json(answer.content)
        if orders.fabric is not None:
            await self._follow_fabric(await asyncio.to_thread(load_fabric, orders.fabric.encode()), orders)
        await self._restart(orders.restart, orders.off)
        if supervisor.blueprint.also_accepted:
            await self._rotate(orders)
        if orders.fabric is None:
            self.has_reported.set()
        return orders.is_busy or orders.fabric is not None or bool(self._replacements.names)

    async def _rotate(self, orders: api.MachineOrders) -> None:
        await self._supervisor.adopt(partial(rotation.follow_stored_token, oldest_token=orders.oldest_token))
        await self._supervisor.adopt(partial(rotation.advance, reported=orders.secrets, off=orders.off))
        if (progress := (orders.secrets, orders.known_secrets)) != self._rotation_progress:
            self._rotation_progress, self._rotation_progressed_s = progress, time.monotonic()
        elif time.monotonic() > self._rotation_progressed_s + ROTATION_PATIENCE_S:
            await self._supervisor.adopt(partial(rotation.end_old_token, known_to_all=orders.known_secrets))

    # The fabric

    async def _follow_fabric(self, fabric: Fabric, orders: api.MachineOrders) -> None:
        """Run a fabric once every node of it has its addresses. Until then, choose those of this machine."""
        homeless = {name: home for name, home in orders.homes.items() if not home.addresses}
        self._chosen = {
            home.device_id: self._chosen.get(home.device_id)
            or self._choose_addresses(_role(name, fabric), orders.homes.values())
            for name, home in homeless.items()
            if home.machine == self._machine
        }
        if homeless:
            self.has_reported.set()
            return
        self._added.add(
            await self._supervisor.adopt(partial(_with_fabric, fabric=fabric, homes=orders.homes))
        )
        await self._added.look()
        if self._added.names:
            self.has_reported.set()
        else:
            self._edition = orders.edition

    def _choose_addresses(self, role: Role, homes: Iterable[api.Home]) -> dict[str, str]:
        """Keep off the ports of all `homes`. They seem free until this machine has started their nodes."""
        blueprint = self._supervisor.blueprint
        host = blueprint.machines[self._machine].host
        neighbours = {name for name, machine in blueprint.machines.items() if machine.host == host}
        here = (home for home in homes if home.machine in neighbours)
        given = {host_and_port(address)[1] for home in here for address in home.addresses.values()}
        free = (port for port in iter(self._take_port, None) if port not in given)
        process = Process(role, 0, self._machine, {port: next(free) for port in PORTS_OF[role]})
        alone = replace(blueprint, processes={"": process})
        addresses = {port: str(alone.address("", port)) for port in process.ports}
        return addresses | {"process_probe": str(blueprint.process_probe(self._machine))}

    # Restarts

    async def _outdated(self) -> dict[str, str]:
        """Return the outdated boots. A replaced one counts until its successor works, to keep the turn."""
        await self._replacements.look()
        self._replaced_boots = {name: self._replaced_boots[name] for name in self._replacements.names}
        return self._replaced_boots | self._supervisor.outdated()

    async def _restart(self, boots: Mapping[str, str], off: Collection[str]) -> None:
        """Restart nodes together, or else one process of the control plane, if all earlier ones are back."""
        supervisor = self._supervisor
        due = [name for name, boot in boots.items() if supervisor.boot_of(name) == boot]
        if awaited := self._replacements.names:
            due = [name for name in due if name in awaited]  # To replace those once more does no harm.
        roles = {name: supervisor.blueprint.processes[name].role for name in due}
        if nodes := [name for name in due if roles[name].is_node]:
            await self._replace({name: boots[name] for name in nodes}, must_last_s=0)
            return
        for role, name in itertools.product((Role.CONTROLLER, Role.ORCHESTRATOR, Role.STORE), due):
            if roles[name] is role and (role is not Role.STORE or await self._may_restart_member(name, off)):
                await self._replace({name: boots[name]}, must_last_s=SURVIVES_FOR_S)
                return

    async def _may_restart_member(self, name: str, off: Collection[str]) -> bool:
        """A restart waits for a member that is down, unless that member's return waits for the restart.

        One on a machine that is `off` can be replaced only after a rotation. One on a new machine is refused
        until this member has restarted. The store then stands still for the length of the restart.
        """
        blueprint, hopeless = self._supervisor.blueprint, {*off, *self._supervisor.machines_unknown_to(name)}
        absent = [each for each in blueprint.names(Role.STORE) if blueprint.seat(each).machine in hopeless]
        return await can_spare(name, blueprint, self._state, besides=absent[:1])

    async def _restart_orchestrators_of_an_old_layout(self) -> None:
        """Wait for no order: the leader may be missing just because they know a member's old address."""
        supervisor = self._supervisor
        for name in supervisor.blueprint.names(Role.ORCHESTRATOR):
            if supervisor.boot_of(name) and supervisor.has_old_layout(name):
                await supervisor.restart(name)

    async def _replace(self, boots: Mapping[str, str], *, must_last_s: float) -> None:
        self._replaced_boots.update(boots)
        self._replacements.add(boots, must_last_s=must_last_s)
        await asyncio.gather(*map(self._supervisor.restart, boots))


async def can_spare(
    member: str, blueprint: Blueprint, state: StateFolder, *, besides: Collection[str] = ()
) -> bool:
    """Say whether the store's other members all answer, `besides` these, so that it keeps its quorum."""
    return await silent_members(blueprint, state) <= {member, *besides}


async def silent_members(blueprint: Blueprint, state: StateFolder) -> set[str]:
    """Name the store's members that do not answer, of those that Tasuki runs."""
    from tasuki.store import open_store

    async with open_store(blueprint.store_url(state)) as store:
        silent = await store.silent_members(_ANSWER_WITHIN_S)
    return {name for name in blueprint.names(Role.STORE) if str(blueprint.address(name, "client")) in silent}


def _role(node: str, fabric: Fabric) -> Role:
    return Role.SWITCH if node in fabric.switches else Role.ENDPOINT


def _with_fabric(blueprint: Blueprint, fabric: Fabric, homes: Mapping[str, api.Home]) -> Blueprint:
    """Return a blueprint with just the nodes of a fabric. A node that it has already keeps its ports."""
    processes = {
        name: process
        for name, process in blueprint.processes.items()
        if not process.role.is_node or name in fabric.neighbours
    }
    for name, home in homes.items():
        if home.machine not in blueprint.machines:
            raise ConflictError(f"Machine {home.machine} is unknown here: use the latest cluster file.")
        if name not in processes or processes[name].number != home.device_id:
            role = _role(name, fabric)
            ports = {port: host_and_port(home.addresses[port])[1] for port in PORTS_OF[role]}
            processes[name] = Process(role, home.device_id, home.machine, ports)
    return replace(
        blueprint,
        processes=processes,
        fabric=msgspec.json.decode(dump_fabric(fabric)),
        probe_ports=blueprint.all_probe_ports(),
    )
