"""An orchestrator: it always serves HTTP and P4Runtime, and leads whenever it wins the election."""

import asyncio
import contextlib
import errno
import gc
import socket
import sys
import time
from collections.abc import Callable, Collection

import structlog
import uvloop

from tasuki.control import given_versions
from tasuki.control.collecting import collect_garbage
from tasuki.control.compiling.builds import compile_version
from tasuki.control.domain.fleet import RollCall, reaches_a_controller
from tasuki.control.hangs import die_if_hung
from tasuki.control.health import HealthChecks, record_silent_machines
from tasuki.control.http import serve
from tasuki.control.http.context import ServerContext
from tasuki.control.http.guarding import carry_out_guards
from tasuki.control.leading.deleting import empty_the_trash
from tasuki.control.leading.forgetting import forget_counts
from tasuki.control.leading.last_arrays import save_last_arrays
from tasuki.control.leading.leader import FabricChangedError, Leader
from tasuki.control.p4runtime import P4RuntimeServer, expire_unheard_packet_ins
from tasuki.control.persistence import ledger, lineage, opening
from tasuki.control.pool.workers import Workers
from tasuki.control.settings import OrchestratorSettings
from tasuki.errors import DamagedError, DeposedError, IncompatibleError
from tasuki.fabric import Fabric
from tasuki.net.addresses import host_and_port
from tasuki.place import Network
from tasuki.rollout import State
from tasuki.rollout.hardware.machines import may_be_removed
from tasuki.rollout.model.records import HomeRecord
from tasuki.software import INCOMPATIBLE_EXIT_CODE
from tasuki.store import LeaderTerm, campaign, open_store
from tasuki.store.election import DEFAULT_TIMING
from tasuki.store.pulse import keep_a_pulse
from tasuki.system.program_clock import PROGRAM_CLOCK
from tasuki.system.timeouts import within
from tasuki.wire.directory import Address, NodeAddresses

REPORTS_DUE_S = 5.0
LOST_MACHINE_AFTER_S = 0.45
_SHARES_OF_EACH_TRY = (1 / 9, 2 / 9, 6 / 9)
"""The kernel would resend a lost SYN only after 1 s. So each try is a new connection, with more patience."""
_STAND_BACK_S = 5.0
CUT_OFF_AFTER_S = 0.3
LOOK_FOR_CONTROLLERS_S = 1.0

log = structlog.get_logger()


def run_orchestrator(settings: OrchestratorSettings) -> None:
    # While a thread computes, the event loop waits this long at each of a write's forty events.
    sys.setswitchinterval(0.0002)
    gc.set_threshold(50_000, 0, 1 << 30)  # `collect_garbage` comes first, and alone makes full collections.
    try:
        uvloop.run(_run(settings))
    except* (IncompatibleError, DamagedError) as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        log.error("this orchestrator cannot lead, and stops", why=str(error))
        sys.exit(INCOMPATIBLE_EXIT_CODE if isinstance(error, IncompatibleError) else 1)


class _Solvers:
    """A network and its workers, which outlast a term unless the fabric changes."""

    def __init__(self, settings: OrchestratorSettings) -> None:
        self._settings = settings
        self._begin(settings.fabric.on_machines(settings.directory.machines()))

    def follow(self, fabric: Fabric) -> None:
        if fabric != self.network.fabric or fabric.machines != self.network.fabric.machines:
            self.workers.close()
            self._begin(fabric)

    def _begin(self, fabric: Fabric) -> None:
        compiler = self._settings.target_compiler
        preload = [compile_version.__module__, compiler.__module__, "ortools.sat.python.cp_model"]
        self.network = Network(fabric)
        self.workers = Workers(fabric, preload=preload, splitters=self._settings.solver_processes)


async def _run(settings: OrchestratorSettings) -> None:
    solvers = _Solvers(settings)
    address = str(settings.directory.orchestrators[settings.name])

    roll_call = RollCall(settings.directory)

    async def is_gone(leader: str) -> bool:
        """Say whether a silent leader is dead or cut off, and prepare to take over.

        The leader's machine may have run a controller too, so the controllers are checked as well.
        """
        roll_call.begin()
        solvers.workers.start_routers()
        return await is_dead_or_cut_off(leader)

    async def can_relieve() -> bool:
        return await solvers.workers.can_be_started() and await reaches_a_controller(settings.directory)

    try:
        async with (
            open_store(settings.store_url, proxy_name=settings.name) as store,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(die_if_hung())
            if len(settings.directory.orchestrators) > 1:
                tasks.create_task(keep_a_pulse(settings.store_url, address))
            server = ServerContext(settings, store)
            tasks.create_task(collect_garbage(lambda: not (server.leader and server.leader.is_busy)))
            tasks.create_task(serve(server, P4RuntimeServer(server).new_connection))
            while True:
                term = await campaign(
                    store,
                    settings.name,
                    address,
                    is_gone=is_gone,
                    can_relieve=can_relieve,
                    cluster=settings.claim_on_store,
                )
                await _serve_term(server, term, solvers, roll_call.absent())
                gc.collect()  # A term's parts refer to each other, and hold a whole state.
    finally:
        solvers.workers.close()


async def _serve_term(
    server: ServerContext, term: LeaderTerm, solvers: _Solvers, absent: Collection[str]
) -> None:
    log.info("leading", epoch=term.epoch)
    server.takeover.begin()
    try:
        await _lead(server, term, solvers, absent)
    except* FabricChangedError:
        log.info("the fabric has changed, so a new term begins", epoch=term.epoch)
    except* DeposedError as errors:
        log.warning("deposed", epoch=term.epoch, why=str(errors.exceptions[0]))
    except* _NoPlaceError:
        log.warning("this machine may have been removed, so another is left to lead", epoch=term.epoch)
        await term.resign()
        await asyncio.sleep(_STAND_BACK_S)
    except* IncompatibleError:
        raise
    except* Exception:
        # All durable state is in the store, so the next term, here or elsewhere, starts clean.
        log.exception("the leader failed", epoch=term.epoch)
        await asyncio.sleep(1)
    finally:
        server.leader = None
        server.takeover.end()
        await term.resign()


async def is_dead_or_cut_off(address: str) -> bool:
    """Say whether no connection can be made. A kernel takes one even for a paused or busy process."""
    for share in _SHARES_OF_EACH_TRY:
        error = await _failure_to_connect(address, share * LOST_MACHINE_AFTER_S)
        if not isinstance(error, TimeoutError):
            break
    is_unreachable = error is not None and error.errno in (errno.EHOSTUNREACH, errno.ENETUNREACH)
    return is_unreachable or isinstance(error, ConnectionRefusedError | TimeoutError)


async def is_out_of_reach(address: str) -> bool:
    """Say whether a machine neither takes nor refuses a connection."""
    error = await _failure_to_connect(address, CUT_OFF_AFTER_S)
    return error is not None and not isinstance(error, ConnectionRefusedError)


async def _failure_to_connect(address: str, timeout_s: float) -> OSError | None:
    """The kernel does the waiting. A timer of this event loop would run out if this process were starved."""
    try:
        connection = await asyncio.to_thread(socket.create_connection, host_and_port(address), timeout_s)
    except OSError as error:
        return error
    connection.close()
    return None


async def _lead(server: ServerContext, term: LeaderTerm, solvers: _Solvers, absent: Collection[str]) -> None:
    began_s = time.monotonic()
    stored = await term.load()
    migration = await opening.changes_to_open(term, stored, now_s=time.time())
    migration |= ledger.first_clock_origin(stored, server.settings.clock_origin_us)
    await term.commit(migration | lineage.new_stretch(stored, after_commit=term.last_commit))
    stored = await term.load()
    state = await asyncio.to_thread(ledger.load_state, stored)
    _require_a_place(server.settings, state)
    PROGRAM_CLOCK.origin_us = state.clock_origin_us
    if topology := state.topology:
        directory, homes = server.settings.directory, topology.homes.items()
        directory.learn({name: _addresses(home) for name, home in homes if home.addresses})
        solvers.follow(await asyncio.to_thread(topology.planned, directory.machines()))
    leader = Leader(
        term,
        solvers.network,
        server.settings,
        solvers.workers,
        state,
        stored,
        absent_controllers=absent,
        reports_due_s=REPORTS_DUE_S,
    )
    del stored  # This reference would keep records in memory after they are compacted.
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(leader.run())
        tasks.create_task(_ask_for_relief_while_of_no_use(leader, solvers.workers))
        tasks.create_task(
            _give_way_when_cut_off(term, server.settings, lambda: leader.fleet.ahead is not None)
        )
        server.takeover.note_loaded(leader)
        log.info("has loaded the store", took_s=round(time.monotonic() - began_s, 3), absent=sorted(absent))
        # The rest of the API answers once the nodes have reported, unless no controller is left.
        with contextlib.suppress(TimeoutError):
            await within(leader.informed.wait(), REPORTS_DUE_S)
        server.leader, server.health = leader, HealthChecks(leader, server.store, server.settings)
        server.takeover.end()
        log.info("has taken over", took_s=round(time.monotonic() - began_s, 3))
        tasks.create_task(server.health.run())
        tasks.create_task(record_silent_machines(leader, server.settings, server.machines_heard_s))
        tasks.create_task(forget_counts(leader))
        tasks.create_task(empty_the_trash(leader))
        tasks.create_task(save_last_arrays(leader))
        tasks.create_task(carry_out_guards(server, leader))
        tasks.create_task(expire_unheard_packet_ins(leader))
        if file := server.settings.versions_file:
            tasks.create_task(given_versions.keep_noting(file, lambda: leader.state))
        await term.lost()
        raise DeposedError("Another orchestrator leads.")


class _NoPlaceError(Exception):
    """This orchestrator's machine may have been removed, which only a later cluster file would tell it."""


def _require_a_place(settings: OrchestratorSettings, state: State) -> None:
    for machine, control in settings.machines.items():
        if settings.name in control and may_be_removed(state, machine, settings.layout):
            raise _NoPlaceError


async def _ask_for_relief_while_of_no_use(leader: Leader, workers: Workers) -> None:
    """With no controller it can change nothing on the fabric, and with no workers it can place nothing."""
    while True:
        await asyncio.sleep(LOOK_FOR_CONTROLLERS_S)
        has_controller = any(each.alive for each in leader.fleet.controllers())
        leader.term.ask_for_relief(is_needed=not (has_controller and await workers.can_be_started()))


async def _give_way_when_cut_off(
    term: LeaderTerm, settings: OrchestratorSettings, is_outranked: Callable[[], bool] = lambda: False
) -> None:
    """End a term that has lost both the store and another orchestrator, so that its callers go elsewhere.

    The unreachable orchestrator may lead by now. While all orchestrators answer, the store has probably
    stalled for them too. The term then waits for the store, unless the controllers say that it `is_outranked`
    by a later leader.
    """
    others = [str(at) for name, at in settings.directory.orchestrators.items() if name != settings.name]
    while True:
        await asyncio.sleep(DEFAULT_TIMING.heartbeat_s)
        if term.is_out_of_touch(for_s=DEFAULT_TIMING.silence_s):
            if is_outranked():
                term.abandon("it is cut off from the store, and the controllers follow a later leader")
                return
            is_any_silent = any(await asyncio.gather(*map(is_out_of_reach, others)))
            if is_any_silent and term.is_out_of_touch(for_s=DEFAULT_TIMING.silence_s):
                term.abandon("it is cut off from the store and from another orchestrator")


def _addresses(home: HomeRecord) -> NodeAddresses:
    addresses = {kind: Address(*host_and_port(written)) for kind, written in home.addresses.items()}
    return NodeAddresses(home.device_id, machine=home.machine, **addresses)
