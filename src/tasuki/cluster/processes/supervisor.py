"""Keeps one machine's share of a cluster running, and `cluster.json` current."""

import asyncio
import difflib
import os
import secrets
import shutil
import signal
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

import structlog

from tasuki.cluster.layout.blueprint import PORTS_OF, Blueprint
from tasuki.cluster.layout.ports import keep_from_other_users
from tasuki.cluster.processes.children import Child, Children
from tasuki.cluster.processes.messages import RELEASE_SIGNAL, InheritedProcesses, Life, Spawn
from tasuki.cluster.processes.roles import control_command
from tasuki.cluster.state import ClusterInfo, ProcessInfo, Role, StateFolder
from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.fabric import load_fabric
from tasuki.fabric.changes import limits_of
from tasuki.software import INCOMPATIBLE_EXIT_CODE
from tasuki.system.timeouts import within
from tasuki.wire.peers import is_listening
from tasuki.wire.process_probe import (
    CELLS_FILE,
    LEAVE_SIGNAL,
    LONGEST_STAY_S,
    RING_FILE,
    DiskWaits,
    ProcessState,
    state_of_process,
    state_of_stock_node,
)

if TYPE_CHECKING:
    from tasuki.cluster.etcd import EtcdMember

_FIRST_RESTART_DELAY_S = 0.05
_LONGEST_RESTART_DELAY_S = 5.0
_STEADY_AFTER_S = 10.0
_DYING_TAKES_S = 3.0
_WRITE_AGAIN_AFTER_S = 0.5

log = structlog.get_logger()


class Supervisor:
    """Keeps processes running.

    Starting or stopping a process takes that name's lock. New processes come from the last fork server.

    `first_death` names the first process to end unasked, and `unfit` one that cannot work with the store. The
    store survives the loss of any one member, so the first member to end does not count.
    """

    def __init__(
        self,
        blueprint: Blueprint,
        machine: str,
        state: StateFolder,
        *,
        fork_servers: Sequence[Children],
        members: Mapping[str, "EtcdMember"],
        tasks: asyncio.TaskGroup,
        restart: bool,
    ) -> None:
        self.first_death: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self.unfit: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._machine = machine
        self._take_on(blueprint)
        self._state = state
        self._fork_servers = fork_servers
        self._members = members
        self._tasks = tasks
        self._restart = restart
        self._latest: dict[str, Child] = {}
        self._lives: dict[str, Life] = {}
        self._node_names: dict[int, str] = {}
        self._disk_waits = DiskWaits()
        self._stopped: set[str] = set()
        self._members_that_died: set[str] = set()
        self._turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._adopting = asyncio.Lock()
        self._api_ports: dict[str, socket.socket] = {}
        self._announced = False
        self._is_info_stale = False

    def _take_on(self, blueprint: Blueprint) -> None:
        self.blueprint, self._share = blueprint, blueprint.share(self._machine)
        switches = load_fabric(blueprint.fabric).switches if blueprint.fabric else {}
        limits = {model: limits_of(model) for model in {switch.model for switch in switches.values()}}
        self._limits = {name: limits[switch.model] for name, switch in switches.items()}
        self._agents = {name for name, switch in switches.items() if switch.stock}

    async def start_all(self) -> list[str]:
        """Start the processes that have never run, and return their names."""
        missing = [name for name in self._share if name not in self._latest]
        order = sorted(missing, key=lambda name: list(Role).index(self._share[name].role))
        await asyncio.gather(*map(self.start, order))
        return order

    async def start(self, name: str, *, wipe: bool = False, trust_disk: bool = False) -> None:
        self._check_name(name)
        async with self._turns[name]:
            if child := self._latest.get(name):
                try:  # it may have been killed a moment ago
                    await within(child.wait(), _DYING_TAKES_S)
                except TimeoutError:
                    raise ConflictError(f"{name} is running as pid {child.pid}. Stop it first.") from None
            if wipe:
                with suppress(FileNotFoundError):
                    shutil.rmtree(self._state.disk(name))
            if trust_disk and name in self._members:
                self._members[name].vouch_for_disk()
            self._stopped.discard(name)
            await self._launch(name, _FIRST_RESTART_DELAY_S)

    async def stop(self, name: str) -> None:
        """Kill a process. It stays down until it is started."""
        self._check_name(name)
        async with self._turns[name]:
            self._stopped.add(name)
            if child := self._latest.get(name):
                child.signal(signal.SIGKILL)
                await child.wait()

    async def restart(self, name: str) -> None:
        """Replace a process that is running. An endpoint cannot be drained, and first says goodbye."""
        async with self._turns[name]:
            if (child := self._latest.get(name)) and child.running:
                self._stopped.add(name)
                if self._share[name].role is Role.ENDPOINT:
                    child.signal(LEAVE_SIGNAL)
                    with suppress(TimeoutError):
                        await within(child.wait(), LONGEST_STAY_S + _DYING_TAKES_S)
                child.signal(signal.SIGKILL)
                await child.wait()
                await self._launch(name, _FIRST_RESTART_DELAY_S)
                self._stopped.discard(name)

    async def adopt(
        self,
        change: Callable[[Blueprint], Blueprint],
        before_starting: Callable[[Blueprint], None] = lambda _: None,
    ) -> list[str]:
        """Give the blueprint other nodes, machines or secrets, and return what it has started."""
        async with self._adopting:
            share = change(self.blueprint).share(self._machine)
            for name in [name for name in self._latest if share.get(name) != self._share[name]]:
                await self.stop(name)
                del self._latest[name]
            if (blueprint := change(self.blueprint)) != self.blueprint:
                blueprint.install(self._state, self._machine)
                self._take_on(blueprint)
                before_starting(blueprint)
                self._write_info()
            return await self.start_all()

    # Upgrades

    @property
    def is_upgrading(self) -> bool:
        return any(server.inherited and server.running for server in self._fork_servers)

    def outdated(self) -> dict[str, str]:
        """Return the boot of each process that has an earlier version, model, layout or certificate."""
        boots = {}
        for name, child in self._latest.items():
            is_inherited = self._fork_servers[-1].running.get(name) is not child
            has_old_model = self._lives[name].limits != self._limits.get(name, ())
            if child.running and (
                is_inherited or has_old_model or self.has_old_layout(name) or self._has_old_certificates(name)
            ):
                boots[name] = self._lives[name].boot
        return boots

    def has_old_layout(self, name: str) -> bool:
        knows_its_peers = self._share[name].role in (Role.STORE, Role.ORCHESTRATOR)
        return knows_its_peers and self._lives[name].layout != self.blueprint.layout

    def machines_unknown_to(self, name: str) -> set[str]:
        """Name the machines that were added after a process started, and whose certificates it refuses."""
        known = self._lives[name].known_hosts
        return set() if known is None else {machine for machine, _ in self._hosts() - known}

    def _hosts(self) -> frozenset[tuple[str, str]]:
        return frozenset((name, machine.host) for name, machine in self.blueprint.machines.items())

    def secret_labels(self) -> tuple[str, ...]:
        """Return the labels of the secrets in use here, by the process that is furthest behind."""
        for name, child in self._latest.items():
            if child.running and self._has_old_certificates(name):
                return self._lives[name].secret_labels
        return self.blueprint.labels()

    def _has_old_certificates(self, name: str) -> bool:
        """Say whether a process has old certificates.

        Only etcd and the API's server read theirs just once.
        """
        role, blueprint = self._share[name].role, self.blueprint
        is_store = role is Role.STORE and (blueprint.authority or blueprint.store_authority)
        is_api = role is Role.ORCHESTRATOR and blueprint.authority
        return bool(is_store or is_api) and self._lives[name].secret_labels != self.blueprint.labels()

    def boot_of(self, name: str) -> str | None:
        """Return a process's boot, or None unless it is running here."""
        return self._lives[name].boot if name in self._latest and self._latest[name].running else None

    def is_wanted(self, name: str) -> bool:
        """Say whether a process belongs on this machine, and the operator has not stopped it."""
        return name in self._share and name not in self._stopped

    async def is_listening(self, name: str) -> bool:
        """Say whether a process has got so far as to open its port. Another's listener does not count."""
        if name not in self._latest or not (child := self._latest[name]).running:
            return False
        address = self.blueprint.address(name, PORTS_OF[self._share[name].role][0])
        return await asyncio.to_thread(is_listening, child.pid, address.host, address.port)

    async def bequeath(self) -> InheritedProcesses:
        """Describe all that runs, at a moment when nothing is starting or stopping. Do not wait after it."""
        while any(turn.locked() for turn in self._turns.values()):  # noqa: ASYNC110
            await asyncio.sleep(_FIRST_RESTART_DELAY_S)
        stopped = {}
        for name, child in self._latest.items():
            if not child.running and (name in self._stopped or not self._restart):
                stopped[name] = child.pid
        pipes = filter(None, (server.bequeath() for server in self._fork_servers))
        return InheritedProcesses(self._machine, tuple(pipes), self._lives, stopped)

    def inherit(self, inheritance: InheritedProcesses) -> None:
        """Look after the processes that an earlier version of this supervisor has left running."""
        self._lives.update(inheritance.lives)
        for name in self._share:
            self._keep_api_port(name)
        for name, pid in inheritance.stopped.items():
            self._latest[name] = Child(pid, asyncio.get_running_loop().create_future())
            self._latest[name].exit_code.set_result(-signal.SIGKILL)
            self._stopped.add(name)
        for server in self._fork_servers:
            for name, child in server.running.items():
                self._look_after(name, child, _FIRST_RESTART_DELAY_S)
                if member := self._members.get(name):
                    member.note_running()

    # Other changes and questions

    async def restart_store(self, blueprint: Blueprint) -> None:
        """Take on a blueprint in which the store's members have other ports."""
        blueprint.install(self._state, self._machine)
        self._take_on(blueprint)
        for name, member in self._members.items():
            member.blueprint = blueprint
            await self.stop(name)
            await self.start(name)

    def state_of(self, device_id: int) -> ProcessState:
        """Return the state of a node's process."""
        name = self._node_names.get(device_id)
        if name is None or (child := self._latest.get(name)) is None:
            return ProcessState.GONE
        if not child.running:
            return ProcessState.GONE_WITH_CELLS if self._are_cells_awaited(name) else ProcessState.GONE
        is_stock, disk = name in self._agents, self._state.disk(name)
        state = state_of_stock_node(child.pid, disk) if is_stock else state_of_process(child.pid)
        if state is ProcessState.UNKNOWN and self._disk_waits.is_brief(child.pid, time.monotonic()):
            return ProcessState.WORKING
        return state

    def _are_cells_awaited(self, name: str) -> bool:
        """A killed node that stays down stands for a switch that has failed, and its disk with it."""
        has_log, has_crashed = (
            os.access(self._state.disk(name) / each, os.F_OK) for each in (CELLS_FILE, RING_FILE)
        )
        return has_log and (self._is_due_back(name) or not has_crashed)

    def _is_due_back(self, name: str) -> bool:
        return self._turns[name].locked() or (self._restart and name not in self._stopped)

    def keeps_running(self, role: Role) -> bool:
        """Say whether any process of this role is alive here, or is about to be started again."""
        for name, child in self._latest.items():
            if self._share[name].role is role and (child.running or self._is_due_back(name)):
                return True
        return False

    async def start_if_all_are_stopped(self, role: Role) -> list[str]:
        """Start the processes of a role that are all kept down, unless nothing is restarted. Name them."""
        if not self._restart or self.keeps_running(role):
            return []
        names = [name for name in self._latest if self._share[name].role is role]
        for name in names:
            await self.start(name)
        return names

    def wake_paused(self) -> list[str]:
        """Let each process go on that a signal has paused, and return their names."""
        running = {name: child for name, child in self._latest.items() if child.running}
        paused = [name for name in running if state_of_process(running[name].pid) is ProcessState.STOPPED]
        for name in paused:
            running[name].signal(signal.SIGCONT)
        return paused

    def announce(self) -> None:
        """Write `cluster.json`, now and after every change."""
        self._announced = True
        self._write_info()

    async def _launch(self, name: str, restart_delay_s: float) -> None:
        life = Life(
            secrets.token_hex(8),
            self._limits.get(name, ()),
            self.blueprint.labels(),
            self.blueprint.layout,
            self._hosts(),
        )
        self._keep_api_port(name)
        member = self._members.get(name)
        if member:
            request = Spawn(name, member.command, held=True)
        elif self._share[name].role.is_node:
            request = Spawn(name, boot=life.boot)
        else:
            request = Spawn(name, control_command(self._state, name))
        child = await self._fork_servers[-1].spawn(request)
        self._lives[name] = life
        if member:
            admission = self._tasks.create_task(member.admit(lambda: child.signal(RELEASE_SIGNAL)))
            child.exit_code.add_done_callback(lambda _: admission.cancel())
        self._look_after(name, child, restart_delay_s)

    def _keep_api_port(self, name: str) -> None:
        """Reserve the API's port. Without TLS, a browser or Prometheus sends its token to whoever listens."""
        is_plain_api = self._share[name].role is Role.ORCHESTRATOR and not self.blueprint.authority
        if is_plain_api and name not in self._api_ports:
            address = self.blueprint.address(name, "api")
            with suppress(OSError):  # An earlier version's orchestrator shares its port with nobody.
                self._api_ports[name] = keep_from_other_users(address.host, address.port)

    def _look_after(self, name: str, child: Child, restart_delay_s: float) -> None:
        self._latest[name] = child
        if self._share[name].role.is_node:
            self._node_names[self._share[name].number] = name
        if member := self._members.get(name):
            child.exit_code.add_done_callback(lambda code: member.note_exit(crashed=code.result() > 0))
            audit = self._tasks.create_task(member.audit(lambda: child.signal(signal.SIGKILL)))
            child.exit_code.add_done_callback(lambda _: audit.cancel())
        self._tasks.create_task(self._watch(name, child, restart_delay_s))
        self._write_info()

    async def _watch(self, name: str, child: Child, delay_s: float) -> None:
        started_at = time.monotonic()
        code = await child.wait()
        self._write_info()
        if name in self._stopped or self._latest.get(name) is not child:
            return
        log.warning("a process ended", name=name, pid=child.pid, code=code, log=self._state.log_file(name))
        if name in self._members:
            self._members_that_died.add(name)
        if not self.first_death.done() and self._members_that_died != {name}:
            self.first_death.set_result(name)
        if code == INCOMPATIBLE_EXIT_CODE:
            if not self.unfit.done():
                self.unfit.set_result(name)
            return
        if time.monotonic() - started_at > _STEADY_AFTER_S:
            delay_s = _FIRST_RESTART_DELAY_S
        while self._restart and self._latest.get(name) is child and name not in self._stopped:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _LONGEST_RESTART_DELAY_S)
            await self._relaunch(name, child, delay_s)

    async def _relaunch(self, name: str, dead: Child, next_delay_s: float) -> None:
        async with self._turns[name]:
            if self._latest.get(name) is dead and name not in self._stopped:
                try:
                    await self._launch(name, next_delay_s)
                except UnavailableError as error:
                    log.error("a restart failed", name=name, error=str(error))

    def _write_info(self) -> None:
        if not self._announced:
            return
        processes = tuple(
            ProcessInfo(self._share[name].role, name, child.pid, child.running)
            for name, child in self._latest.items()
        )
        tls = self.blueprint.tls(self._state)
        authority = str(tls.authority) if tls else None
        try:
            self._state.write_info(
                ClusterInfo(
                    self.blueprint.api_urls(),
                    self.blueprint.operator_token,
                    processes,
                    authority,
                    self._machine,
                )
            )
        except OSError as error:
            if not self._is_info_stale:
                log.error("cluster.json is out of date, and will be written again", error=str(error))
                self._is_info_stale = True
                self._tasks.create_task(self._write_info_again())
        else:
            self._is_info_stale = False

    async def _write_info_again(self) -> None:
        while self._is_info_stale:
            await asyncio.sleep(_WRITE_AGAIN_AFTER_S)
            self._write_info()

    def _check_name(self, name: str) -> None:
        if name in self._share:
            return
        if process := self.blueprint.processes.get(name):
            raise NotFoundError(f"{name} runs on machine {process.machine}: ask there.")
        nearest = difflib.get_close_matches(name, self._share, n=1)
        raise NotFoundError(f"No process is named {name}." + "".join(f" Did you mean {n}?" for n in nearest))
