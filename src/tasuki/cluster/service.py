"""The supervisor's process: it starts a machine's share, answers the operator, and stops when told."""

import asyncio
import itertools
import math
import os
import signal
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterable
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any

import httpx
import msgspec
import structlog

from tasuki.cluster.agent import Agent, TakePort, can_spare, check_software
from tasuki.cluster.former_seats import FormerSeats
from tasuki.cluster.layout import membership, rotation
from tasuki.cluster.layout.blueprint import PLAIN_PEER_PORT, Blueprint
from tasuki.cluster.processes.children import open_fork_servers
from tasuki.cluster.processes.messages import InheritedProcesses
from tasuki.cluster.processes.supervisor import Supervisor
from tasuki.cluster.requests import ChangeLayout, Reply, Request, Rotate, StartProcess, StopProcess, Upgrade
from tasuki.cluster.state import Role, StateFolder
from tasuki.errors import ConflictError, TasukiError
from tasuki.software import THIS_SOFTWARE, SoftwareVersion
from tasuki.system import priorities, shared_files
from tasuki.system.private_files import replace_file
from tasuki.system.timeouts import within
from tasuki.wire.directory import Directory
from tasuki.wire.keyring import Keyring
from tasuki.wire.listener import Listener
from tasuki.wire.overload import OverloadRelay
from tasuki.wire.plain_http import checking_listeners_async
from tasuki.wire.process_probe import ProcessProbe
from tasuki.wire.socket_keeper import SocketKeeper
from tasuki.wire.trains import TrainGuard

if TYPE_CHECKING:
    from tasuki.cluster.etcd import EtcdMember

_POLL_S = 0.1
_FIRST_REPORT_S = 3.0
_LATE_ORCHESTRATOR_S = 30.0
"""How long to wait for an orchestrator, once another one leads."""
_GIVE_UP_SEAT_WITHIN_S = 15.0
_CHECK_WITHIN_S = 120.0
_TRIM_LOGS_EVERY_S = 60.0
_LOG_TAIL_LINES = 12
_PLANNED_STOP_S = 15.0
"""A planned stop is given up after this long with no leader at work on it. That is enough to elect one."""
_ASK_IF_LEADING_EVERY_S = 1.0
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_SAME_SIGNAL_S = 0.5
"""A wrapper such as `timeout` passes on a Ctrl-C that this process has had from the terminal already."""
_NO_ORCHESTRATOR = "Every orchestrator is kept down, so none could save the registers and the latest counts."
_CUT_SHORT = "The planned stop was cut short, so the latest counts may not be saved."
_LEFT_ON_DISK = "The switches were told to leave their registers in the state folder, for the next start."

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Conduct:
    """`on_waiting` is called once this machine's share has started, if there are other machines.

    `on_ready` is called once a leader has heard of every node.
    """

    restart: bool
    stop_with_stdin: bool
    on_waiting: Callable[[Blueprint], None]
    on_ready: Callable[[Blueprint], None]


class ClusterService:
    _supervisor: Supervisor
    _former_seats: FormerSeats

    def __init__(self, machine: str, state: StateFolder, conduct: Conduct, take_port: TakePort) -> None:
        self._machine = machine
        self._state = state
        self._conduct = conduct
        self._take_port = take_port
        self._members: dict[str, EtcdMember] = {}
        self._witnesses: dict[str, Listener] = {}
        self._first_niceness = os.nice(0)
        self._is_ready = False
        self._has_leader = False
        self._may_carry_traffic = False
        self._last_directory: tuple[Blueprint, Directory] | None = None
        self._told_to_stop = asyncio.Event()
        self._unsaved: str | None = None

    def run(self, blueprint: Blueprint, inheritance: InheritedProcesses | None = None) -> None:
        """With an `inheritance`, the machine's processes are running already."""
        self._members = members_of(blueprint, self._machine, self._state)
        # A folder that resumes has deployments, and they do not wait until the cluster counts as up.
        resumes_alone = len(blueprint.machines) == 1 and self._state.blueprint_file.exists()
        self._may_carry_traffic = inheritance is not None or resumes_alone
        try:
            blueprint.install(self._state, self._machine)
        except OSError as error:
            if inheritance is None:
                raise
            log.error("the state folder cannot be written, and stays as it is", error=str(error))
        try:
            with suppress(asyncio.CancelledError):
                asyncio.run(self._serve(blueprint, inheritance))
        except* (TasukiError, OSError) as errors:
            raise errors.exceptions[0] from None
        if self._unsaved:
            raise TasukiError(f"{self._unsaved} {_LEFT_ON_DISK}")

    async def _serve(self, blueprint: Blueprint, inheritance: InheritedProcesses | None) -> None:
        self._listen_for_stop(is_to_save=len(blueprint.machines) == 1)
        is_checked = inheritance is not None or len(blueprint.machines) == 1
        if not is_checked:  # If the others are up, a version that cannot work with them starts nothing.
            async with http_client(blueprint, self._state) as client:
                is_checked = await check_software(client, blueprint, self._machine)
        async with AsyncExitStack() as stack:
            tasks = await self._start_processes(stack, blueprint, inheritance or InheritedProcesses())
            if address := blueprint.process_probe(self._machine):
                stack.callback(
                    ProcessProbe(address, Keyring(self._state.keys_file), self._supervisor.state_of).close
                )
                stack.callback(OverloadRelay(address, self._directory).close)
                stack.callback(TrainGuard(address).close)
                stack.callback(SocketKeeper(address).close)
                # They are needed most when cores are short. The fork server has started, so inherits none.
                priorities.go_before_nodes()
            with self._state.socket_path() as path:
                stack.callback((await asyncio.start_unix_server(self._answer, path)).close)
            self._state.inheritance_file.unlink(missing_ok=True)  # Requests have waited for this.
            new_client = partial(http_client, state=self._state)
            agent = Agent(self._machine, self._state, self._supervisor, new_client, self._take_port)
            tasks.create_task(agent.run(is_checked=is_checked))
            if inheritance:
                self._supervisor.announce()
                self._is_ready = True
            else:
                await self._announce(blueprint, tasks, tasks.create_task(self._get_ready(blueprint, agent)))
            tasks.create_task(self._trim_logs())
            await self._told_to_stop.wait()
            is_alone = len(self._supervisor.blueprint.machines) == 1
            self._unsaved = await self._save_what_switches_hold() if is_alone else None
            raise asyncio.CancelledError  # This ends every task and process, as a second signal does.

    async def _save_what_switches_hold(self) -> str | None:
        """Say what could not be saved. A rotation may end meanwhile, and the operator's token with it."""
        supervisor = self._supervisor
        for role in (Role.ORCHESTRATOR, Role.CONTROLLER):
            if started := await supervisor.start_if_all_are_stopped(role):
                log.warning("stopped processes are started, since a planned stop needs them", names=started)
        if not supervisor.keeps_running(Role.ORCHESTRATOR):
            return _NO_ORCHESTRATOR
        async with http_client(supervisor.blueprint, self._state) as client:
            urls, token = supervisor.blueprint.api_urls(), lambda: supervisor.blueprint.operator_token
            self._wake_paused()
            unsaved = await ask_for_a_stop(client, urls, token, patience_s=_PLANNED_STOP_S)
            if unsaved and self._wake_paused():
                unsaved = await ask_for_a_stop(client, urls, token, patience_s=_PLANNED_STOP_S)
            return unsaved

    def _wake_paused(self) -> bool:
        """Say whether any process was paused. A stop would give up its packets and its registers."""
        if woken := self._supervisor.wake_paused():
            log.warning("paused processes are woken, to save what they hold", names=woken)
        return bool(woken)

    def _directory(self) -> Directory:
        """Returns that of the present blueprint, which changes as the fabric does."""
        blueprint = self._supervisor.blueprint
        if not self._last_directory or self._last_directory[0] is not blueprint:
            self._last_directory = blueprint, blueprint.directory(self._state)
        return self._last_directory[1]

    async def _start_processes(
        self, stack: AsyncExitStack, blueprint: Blueprint, inheritance: InheritedProcesses
    ) -> asyncio.TaskGroup:
        """Start this machine's share, for as long as the stack lasts. Return the tasks that look after it."""
        shared_files.sweep()
        fork_servers = await stack.enter_async_context(
            open_fork_servers(self._state, inheritance.fork_servers)
        )
        tasks = asyncio.TaskGroup()
        self._supervisor = Supervisor(
            blueprint,
            self._machine,
            self._state,
            fork_servers=fork_servers,
            members=self._members,
            tasks=tasks,
            restart=self._conduct.restart,
        )
        await stack.enter_async_context(tasks)
        self._supervisor.inherit(inheritance)  # Before any wait, during which one of them might end.
        for fork_server in fork_servers:
            tasks.create_task(fork_server.follow())
        stack.callback(self._close_witnesses)
        self._former_seats = FormerSeats(self._machine, self._state, fork_servers[-1], tasks)
        self._follow_members(blueprint)
        await self._supervisor.start_all()
        return tasks

    def _follow_members(self, blueprint: Blueprint) -> None:
        """Look after just the store members that a blueprint gives this machine."""
        wanted = members_of(blueprint, self._machine, self._state)
        for name in self._members.keys() - wanted.keys():
            del self._members[name]
            self._witnesses.pop(name).close()
        self._former_seats.follow(blueprint)
        for name, fresh in wanted.items():
            self._members.setdefault(name, fresh).blueprint = blueprint
        for name in self._members.keys() - self._witnesses.keys():
            self._witnesses[name] = self._members[name].bear_witness()

    def _close_witnesses(self) -> None:
        for witness in self._witnesses.values():
            witness.close()

    async def _change_layout(self, from_file: Blueprint) -> None:
        """Take on a later layout, or stop if it no longer has this machine."""
        supervisor, change = self._supervisor, partial(membership.with_later_layout, other=from_file)
        staying = change(supervisor.blueprint).share(self._machine)
        leaving = [name for name, each in self._members.items() if each.is_running and name not in staying]
        for name in leaving:
            if not await can_spare(name, supervisor.blueprint, self._state):
                raise ConflictError(
                    f"Another store member is down, so the store cannot do without {name} yet."
                )
        if self._machine in from_file.machines:
            await supervisor.adopt(change, self._follow_members)
        else:
            self._former_seats.require_idle()
            for name in leaving:
                await self._give_up_seat(name)
            log.info("this machine has been removed from the cluster, and stops")
            replace_file(self._state.removal_file, from_file.layout.encode())
            self._told_to_stop.set()

    async def _give_up_seat(self, name: str) -> None:
        """A removed machine bears no witness, so the other members must first know that they need none."""
        await self._supervisor.stop(name)
        try:
            async with asyncio.timeout(_GIVE_UP_SEAT_WITHIN_S):
                while not await self._members[name].give_up_seat():  # noqa: ASYNC110
                    await asyncio.sleep(_POLL_S)
        except TimeoutError:
            await self._supervisor.start(name)
            raise ConflictError(f"The other store members have not taken over from {name} yet.") from None

    def _listen_for_stop(self, *, is_to_save: bool) -> None:
        """Handle signals.

        The first begins a planned stop. A second signal, or a signal before any traffic can flow, ends
        everything at once.

        An earlier version that has handed over has blocked the signals.
        """
        loop, serving = asyncio.get_running_loop(), asyncio.current_task()
        told_s = -math.inf

        def stop() -> None:
            nonlocal told_s
            if self._conduct.stop_with_stdin:
                loop.remove_reader(sys.stdin)
            if (self._is_ready or self._may_carry_traffic) and not self._told_to_stop.is_set():
                self._told_to_stop.set()
                told_s, self._unsaved = loop.time(), _CUT_SHORT if is_to_save else None
            elif serving and not serving.cancelling() and loop.time() > told_s + _SAME_SIGNAL_S:
                serving.cancel()

        for number in _STOP_SIGNALS:
            loop.add_signal_handler(number, stop)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
        if self._conduct.stop_with_stdin:
            loop.add_reader(sys.stdin, stop)

    async def _trim_logs(self) -> None:
        while True:
            await asyncio.to_thread(self._state.trim_logs)
            await asyncio.sleep(_TRIM_LOGS_EVERY_S)

    async def _get_ready(self, blueprint: Blueprint, agent: Agent) -> None:
        if any(PLAIN_PEER_PORT in process.ports for process in blueprint.processes.values()):
            from tasuki.cluster.etcd import upgrade

            await self._supervisor.restart_store(await upgrade.finish(blueprint, self._state))
        await _wait_for(any, "readyz", blueprint, self._state)
        self._has_leader = True
        with suppress(TimeoutError):
            await within(_wait_for(all, "healthz", blueprint, self._state), _LATE_ORCHESTRATOR_S)
        with suppress(TimeoutError):  # A leader that is frozen takes no report, and must still be reached.
            await within(agent.has_reported.wait(), _FIRST_REPORT_S)

    async def _announce(
        self, blueprint: Blueprint, tasks: asyncio.TaskGroup, ready: asyncio.Task[None]
    ) -> None:
        """Return once the cluster is up, or is to stop. Raise if a process ends that it cannot start without.

        Among several machines, the others may start much later, so `cluster.json` does not wait.
        """
        fatal = self._supervisor.first_death
        if len(blueprint.machines) > 1:
            fatal = self._supervisor.unfit
            self._conduct.on_waiting(blueprint)
            self._supervisor.announce()
        outcomes: list[asyncio.Future[Any]] = [ready, tasks.create_task(self._told_to_stop.wait())]
        await asyncio.wait([*outcomes, fatal], return_when=asyncio.FIRST_COMPLETED)
        if self._may_carry_traffic and self._has_leader:  # What has died is restarted, as it would be later.
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if ready.done():
            self._supervisor.announce()
            self._is_ready = True
            self._conduct.on_ready(blueprint)
        elif not self._told_to_stop.is_set():
            obituary = _obituary(self._state, fatal.result())
            if self._may_carry_traffic and not self._supervisor.unfit.done():
                await self._save_what_switches_hold()
            raise TasukiError(obituary)

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        reply = Reply()
        with closing(writer):
            try:
                match msgspec.json.decode(await reader.read(), type=Request):
                    case StartProcess(name, wipe, trust_disk):
                        await self._supervisor.start(name, wipe=wipe, trust_disk=trust_disk)
                    case StopProcess(name):
                        await self._supervisor.stop(name)
                    case Rotate(document):
                        rotated = msgspec.json.decode(document, type=Blueprint)
                        await self._supervisor.adopt(partial(rotation.begin, rotated=rotated))
                    case ChangeLayout(document):
                        await self._change_layout(msgspec.json.decode(document, type=Blueprint))
                    case Upgrade() as upgrade:
                        await self._become(upgrade, writer)
            except (TasukiError, OSError, msgspec.DecodeError) as error:
                reply = Reply(str(error))
            writer.write(msgspec.json.encode(reply))

    async def _become(self, upgrade: Upgrade, asker: asyncio.StreamWriter) -> None:
        """Turn this process into another version's supervisor, and leave it every child."""
        upgrade.software.require_fit({"this machine": THIS_SOFTWARE})
        command = [
            upgrade.python,
            "-P",
            "-m",
            "tasuki",
            "up",
            "--take-over",
            "--state",
            str(self._state.path),
        ]
        command += [] if self._conduct.restart else ["--no-restart"]
        command += ["--stop-with-stdin"] if self._conduct.stop_with_stdin else []
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        environment |= {"PYTHONPATH": upgrade.python_path} if upgrade.python_path else {}
        await _require_that_it_runs(command, environment, upgrade.software)
        if not self._is_ready or self._told_to_stop.is_set():
            raise ConflictError("This machine is starting or stopping. Upgrade it once the cluster is up.")
        inheritance = await self._supervisor.bequeath()
        for name, member in self._members.items():
            if self._supervisor.boot_of(name) and not member.is_running:
                raise ConflictError(f"{name} is waiting to join the store. Upgrade once it has.")
        self._former_seats.require_idle()
        if (lock := self._state.lock) is not None:
            os.set_inheritable(lock, True)
            inheritance = msgspec.structs.replace(inheritance, lock=lock)
        replace_file(self._state.inheritance_file, msgspec.json.encode(inheritance), durable=False)
        log.info("becoming another version", version=upgrade.software.version, python=upgrade.python)
        # Stop signals wait until the next version listens.
        signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
        try:
            if self._told_to_stop.is_set():
                signal.raise_signal(signal.SIGTERM)
            asker.write(msgspec.json.encode(Reply()))
            os.setpriority(os.PRIO_PROCESS, 0, self._first_niceness)  # Its fork server counts from there.
            os.execve(upgrade.python, command, environment)
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)


async def _require_that_it_runs(
    command: list[str], environment: dict[str, str], expected: SoftwareVersion
) -> None:
    """Rehearse a take-over as this user, with this environment. The operator's own may well be another."""
    try:
        rehearsal = await asyncio.to_thread(
            subprocess.run,
            [*command, "--rehearse"],
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=_CHECK_WITHIN_S,
        )
    except subprocess.TimeoutExpired:
        why = f"It was not ready within {_CHECK_WITHIN_S:.0f} s."
    else:
        if rehearsal.returncode == 0 and rehearsal.stdout.strip().endswith(msgspec.json.encode(expected)):
            return
        last_line = rehearsal.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        why = last_line if rehearsal.returncode else "Another version is found there."
    raise ConflictError(
        f"Tasuki {expected.version} cannot run in the supervisor's environment, so nothing has changed. {why}"
    )


def members_of(blueprint: Blueprint, machine: str, state: StateFolder) -> dict[str, "EtcdMember"]:
    names = [name for name, process in blueprint.share(machine).items() if process.role is Role.STORE]
    if not names:
        return {}
    from tasuki.cluster.etcd import EtcdMember

    return {name: EtcdMember(name, blueprint, state) for name in names}


async def ask_for_a_stop(
    client: httpx.AsyncClient, urls: Iterable[str], token: Callable[[], str], *, patience_s: float
) -> str | None:
    """Ask the leader for a planned stop, and wait for as long as one works at it. Say what it did not save.

    After `patience_s` with no leader, the stop is as a crash of every switch.
    """
    with suppress(TimeoutError):
        async with asyncio.timeout(patience_s) as patience:
            for url in itertools.cycle(urls):
                client.headers["Authorization"] = f"Bearer {token()}"
                stop = asyncio.create_task(client.post(f"{url}/v1/cluster/stop", timeout=None))
                try:
                    while not (await asyncio.wait([stop], timeout=_ASK_IF_LEADING_EVERY_S))[0]:
                        if (await client.get(f"{url}/readyz")).is_success:
                            patience.reschedule(asyncio.get_running_loop().time() + patience_s)
                    if stop.result().is_success:
                        return None
                    if stop.result().status_code == httpx.codes.PRECONDITION_FAILED:
                        return str(stop.result().json()["detail"])
                except httpx.HTTPError:
                    pass
                finally:
                    stop.cancel()
                await asyncio.sleep(_POLL_S)
    return f"No leader saved the registers and the latest counts within {patience_s:.0f} s."


def http_client(blueprint: Blueprint, state: StateFolder) -> httpx.AsyncClient:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if tls := blueprint.tls(state):
        context.load_verify_locations(tls.authority)
        context.load_cert_chain(tls.certificate, tls.key)
    return httpx.AsyncClient(verify=context, trust_env=False, event_hooks=checking_listeners_async())


async def _wait_for(
    enough: Callable[[list[bool]], bool], path: str, blueprint: Blueprint, state: StateFolder
) -> None:
    async with http_client(blueprint, state) as client:

        async def answers(url: str) -> bool:
            try:
                return (await client.get(f"{url}/{path}")).is_success
            except httpx.HTTPError:
                return False

        while not enough(await asyncio.gather(*map(answers, blueprint.api_urls()))):  # noqa: ASYNC110
            await asyncio.sleep(_POLL_S)


def _obituary(state: StateFolder, name: str) -> str:
    file = state.log_file(name)
    tail = file.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINES:] if file.exists() else []
    return "\n".join([f"{name} ended while the cluster was starting. The end of {file}:", *tail])
