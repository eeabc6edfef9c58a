"""An orchestrator: it always serves HTTP, and leads whenever it wins the election."""

import asyncio
import contextlib
import gc
import sys

import structlog
import uvloop

from tasuki.control import ledger, schema
from tasuki.control.admission import Admission, Solvers, Upkeep
from tasuki.control.http import serve
from tasuki.control.leader import Leader
from tasuki.control.office import Office, OrchestratorSettings, Seat
from tasuki.control.routers import routers_for
from tasuki.errors import DeposedError
from tasuki.place import Network
from tasuki.rollout import Router
from tasuki.store import Term, campaign, open_store

REPORTS_DUE_S = 5.0

log = structlog.get_logger()


def run_orchestrator(settings: OrchestratorSettings) -> None:
    sys.setswitchinterval(0.001)  # The planner's thread must not keep the event loop waiting.
    gc.set_threshold(50_000, 20, 100)  # The state is large and long-lived, and has no cycles to find.
    uvloop.run(_run(settings))


async def _run(settings: OrchestratorSettings) -> None:
    network = Network(settings.fabric)
    solvers = Solvers(settings.fabric, settings.target_compiler, settings.solver_processes)
    address = str(settings.directory.orchestrators[settings.name])
    try:
        async with (
            open_store(settings.store_url, tls=settings.directory.tls) as store,
            asyncio.TaskGroup() as tasks,
        ):
            seat = Seat(settings, store)
            tasks.create_task(serve(seat))
            while True:
                term = await campaign(store, settings.name, address)
                log.info("leading", epoch=term.epoch)
                try:
                    with routers_for(settings.fabric) as router:
                        await _lead(seat, term, network, solvers, router)
                except* DeposedError as errors:
                    log.warning("deposed", epoch=term.epoch, why=str(errors.exceptions[0]))
                except* Exception:
                    # All that matters is stored, so the next term, here or elsewhere, starts clean.
                    log.exception("the leader failed", epoch=term.epoch)
                    await asyncio.sleep(1)
                finally:
                    seat.office = None
                    await term.resign()
                gc.collect()  # A term's parts refer to each other, and hold a whole state.
    finally:
        solvers.close()


async def _lead(seat: Seat, term: Term, network: Network, solvers: Solvers, router: Router | None) -> None:
    if changes := await asyncio.to_thread(schema.migration, await term.load()):
        await term.commit(changes)
    state = await asyncio.to_thread(ledger.load_state, await term.load())
    leader = Leader(term, network, seat.settings.directory, state, router)
    admission = Admission(leader, solvers, seat.settings.directory, seat.settings.deliver_to_networks)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(leader.run())
        tasks.create_task(Upkeep(leader, admission, solvers).run())
        # It answers once the nodes have reported, unless no controller is left.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(leader.informed.wait(), REPORTS_DUE_S)
        seat.office = Office(leader, admission, solvers)
        await term.lost()
        raise DeposedError("Another orchestrator leads.")
