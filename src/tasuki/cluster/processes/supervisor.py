"""Keeps one machine's share of a cluster running, and `cluster.json` current."""

import asyncio
import difflib
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING

import structlog

from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.processes.children import Child, Children
from tasuki.cluster.processes.messages import GROWN_SIGNAL, RELEASE_SIGNAL, Spawn
from tasuki.cluster.processes.roles import control_command
from tasuki.cluster.state import ClusterInfo, ProcessInfo, Role, StateFolder
from tasuki.errors import ConflictError, NotFoundError, UnavailableError

if TYPE_CHECKING:
    from tasuki.cluster.etcd import Member

_FIRST_RESTART_DELAY_S = 0.05
_LONGEST_RESTART_DELAY_S = 5.0
_STEADY_AFTER_S = 10.0
_DYING_TAKES_S = 3.0

log = structlog.get_logger()


class Supervisor:
    """Whoever starts or stops a process holds that name's turn."""

    def __init__(
        self,
        blueprint: Blueprint,
        machine: str,
        state: StateFolder,
        *,
        children: Children,
        members: Mapping[str, "Member"],
        tasks: asyncio.TaskGroup,
        restart: bool,
    ) -> None:
        self.first_death: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self.blueprint = blueprint
        self._machine = machine
        self._share = blueprint.share(machine)
        self._state = state
        self._children = children
        self._members = members
        self._tasks = tasks
        self._restart = restart
        self._latest: dict[str, Child] = {}
        self._nodes: dict[int, Child] = {}
        self._stopped: set[str] = set()
        self._turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._announced = False

    async def start_all(self) -> None:
        """Those that have never run."""
        missing = [name for name in self._share if name not in self._latest]
        order = sorted(missing, key=lambda name: list(Role).index(self._share[name].role))
        await asyncio.gather(*map(self.start, order))

    async def start(self, name: str, *, wipe: bool = False, trust_disk: bool = False) -> None:
        self._check_name(name)
        async with self._turns[name]:
            if child := self._latest.get(name):
                try:  # it may have been killed a moment ago
                    await asyncio.wait_for(child.wait(), _DYING_TAKES_S)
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
        """Like pulling its plug. It stays down until it is started."""
        self._check_name(name)
        async with self._turns[name]:
            self._stopped.add(name)
            if child := self._latest.get(name):
                child.signal(signal.SIGKILL)
                await child.wait()

    async def adopt(self, blueprint: Blueprint, rewired: Iterable[str]) -> None:
        """Take on a larger blueprint, in which the `rewired` nodes have gained links.

        The control plane learns of it by a restart, which it must survive at any moment anyway.
        """
        blueprint.install(self._state, self._machine)
        self.blueprint, self._share = blueprint, blueprint.share(self._machine)
        control = [*blueprint.names(Role.ORCHESTRATOR), *blueprint.names(Role.CONTROLLER)]
        control = [name for name in control if name in self._latest and self._latest[name].running]
        for name in rewired:
            async with self._turns[name]:
                self._latest[name].signal(GROWN_SIGNAL)
        await asyncio.gather(*map(self.stop, control))
        await asyncio.gather(self.start_all(), *map(self.start, control))

    async def restart_store(self, blueprint: Blueprint) -> None:
        """Take on a blueprint in which the store's members have other ports."""
        blueprint.install(self._state, self._machine)
        self.blueprint, self._share = blueprint, blueprint.share(self._machine)
        for name, member in self._members.items():
            member.blueprint = blueprint
            await self.stop(name)
            await self.start(name)

    def pid_of(self, device_id: int) -> int | None:
        """None unless that node has a process here."""
        child = self._nodes.get(device_id)
        return child.pid if child and child.running else None

    def runs(self, role: Role) -> bool:
        """Say whether any process of this role is alive here."""
        return any(child.running and self._share[name].role is role for name, child in self._latest.items())

    def announce(self) -> None:
        """Write `cluster.json`, now and after every change."""
        self._announced = True
        self._write_info()

    async def _launch(self, name: str, restart_delay_s: float) -> None:
        if member := self._members.get(name):
            request = Spawn(name, member.command, held=True)
        else:
            request = Spawn(
                name, () if self._share[name].role.is_node else control_command(self._state, name)
            )
        child = self._latest[name] = await self._children.spawn(request)
        if self._share[name].role.is_node:
            self._nodes[self._share[name].number] = child
        if member:
            admission = self._tasks.create_task(member.admit(lambda: child.signal(RELEASE_SIGNAL)))
            child.exit_code.add_done_callback(lambda _: admission.cancel())
            child.exit_code.add_done_callback(lambda code: member.note_exit(crashed=code.result() > 0))
        self._tasks.create_task(self._watch(name, child, restart_delay_s))
        self._write_info()

    async def _watch(self, name: str, child: Child, delay_s: float) -> None:
        started_at = time.monotonic()
        code = await child.wait()
        self._write_info()
        if name in self._stopped:
            return
        log.warning("a process ended", name=name, pid=child.pid, code=code, log=self._state.log_file(name))
        if not self.first_death.done():
            self.first_death.set_result(name)
        if time.monotonic() - started_at > _STEADY_AFTER_S:
            delay_s = _FIRST_RESTART_DELAY_S
        while self._restart and self._latest[name] is child and name not in self._stopped:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _LONGEST_RESTART_DELAY_S)
            await self._relaunch(name, child, delay_s)

    async def _relaunch(self, name: str, dead: Child, next_delay_s: float) -> None:
        async with self._turns[name]:
            if self._latest[name] is dead and name not in self._stopped:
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
                ClusterInfo(self.blueprint.api_urls(), self.blueprint.operator_token, processes, authority)
            )
        except OSError as error:
            log.error("cluster.json is out of date", error=str(error))

    def _check_name(self, name: str) -> None:
        if name in self._share:
            return
        if process := self.blueprint.processes.get(name):
            raise NotFoundError(f"{name} runs on machine {process.machine}: ask there.")
        nearest = difflib.get_close_matches(name, self._share, n=1)
        raise NotFoundError(f"No process is named {name}." + "".join(f" Did you mean {n}?" for n in nearest))
