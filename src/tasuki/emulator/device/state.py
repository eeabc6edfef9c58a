"""What a node holds, and the two ways to change it: a write, and reprogramming.

A change is loaded and checked first, off the event loop and touching nothing. It is then applied in one
turn of the node, by steps that cannot fail. So it is all or nothing, and no packet sees half of it.
"""

import asyncio
import contextlib
import functools
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path

import msgspec
import structlog

from tasuki.emulator import engine
from tasuki.emulator.device.compiling import BackgroundCompiler
from tasuki.emulator.device.digests import DigestCollector
from tasuki.emulator.device.heap import shrink_soon
from tasuki.emulator.device.last_counts import LastingCounts
from tasuki.emulator.device.left_file import LeftFile
from tasuki.emulator.device.link_rates import LinkRates
from tasuki.emulator.device.prepared_banks import PreparedBanks
from tasuki.emulator.device.replicas import Replicas
from tasuki.emulator.device.reporter import Reporter
from tasuki.emulator.device.routes import (
    apply_routes,
    check_room,
    kept_sram_blocks,
    require_current,
    returnable,
    routes_after,
)
from tasuki.emulator.device.sharing import PageSharing
from tasuki.emulator.device.tables import DeviceTables, FittingPipeline, check_pipeline, compile_pipeline
from tasuki.emulator.device.worker import OneAtATime, in_worker
from tasuki.emulator.engine import set_clock_origin
from tasuki.emulator.engine.kept_counters import CounterMemory
from tasuki.emulator.loader import Loader
from tasuki.emulator.node import CATCH_UP_S, EXACT_CATCH_UP_S, Node
from tasuki.emulator.node.cpu_ports import Bequest, SavedSenders
from tasuki.emulator.node.queue_log import Boots
from tasuki.errors import InputError, TasukiError
from tasuki.fabric import Cabling, Fabric
from tasuki.forwarding import Binding, NodeReport, NodeRoutes, Phase, Progress
from tasuki.forwarding.epochs import of_epoch
from tasuki.forwarding.reports import ReportPatch, is_awaited
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tasuki.wire.p4runtime.externs import BankKey, Counters, DeviceConfig, Inventory, NodeChange
from tasuki.wire.socket_keeper import leave_content, share_file, take_content

_LARGE_ROUTES_BYTES = 32 << 10
"""More take a turn's time to read and prepare, so a thread does that."""
_LOOK_FOR_CODE_EVERY_S = 0.05

log = structlog.get_logger()


class Device:
    """A switch or an endpoint. An endpoint has no model: no tables, and no limit on routes."""

    def __init__(
        self,
        name: str,
        fabric: Fabric,
        directory: Directory,
        *,
        fence_s: float,
        exact_timing: bool,
        loader: Loader,
        boot: str | None = None,
        disk: Path | None = None,
        new_node: Callable[..., Node] = Node,
    ) -> None:
        self.name = name
        self.reporter = Reporter(lambda: self.node.count_drops(), self._is_a_source)
        self.readers = OneAtATime()
        self.tables = DeviceTables()
        self.routes: dict[int, NodeRoutes] = {}
        self._boot = boot or secrets.token_hex(8)
        machine = directory.nodes[name].process_probe
        self._left_queues = LeftFile(disk, "queues")
        self.counts = LastingCounts(name, self._boot, machine, disk)
        self.node = new_node(
            name,
            fabric,
            directory,
            segments=self._runner,
            digests=lambda binding: self.tables.segments[binding.segment].engine.digests.values(),
            on_change=self.reporter.progressed,
            on_traffic=self.reporter.counts_changed,
            on_passing=self.reporter.packets_passed,
            fence_s=fence_s,
            catch_up_s=EXACT_CATCH_UP_S if exact_timing else CATCH_UP_S,
            may_batch=not exact_timing,
            kept_counts=self.counts,
            disk=disk,
        )
        self.replicas = Replicas(self.node)
        self._link_rates = LinkRates(self.node.sent_bytes, self.reporter.packets_passed)
        self._digests = DigestCollector(self.node, self.replicas.merges_digests)
        self._model = fabric.switches[name].model if name in fabric.switches else None
        self._loader = loader
        self._compiler = BackgroundCompiler(loader)
        self._neighbours = fabric.neighbours[name]
        self._sequence, self._booted_s = 0, time.monotonic()
        self._keeper = None if self._model else machine
        left_by = self._inherit_queues()
        recovered_from = self._log_queues(machine, left_by) if machine else ()
        self._inherited_queues_of = left_by + recovered_from
        self._revision = 0
        self._rejected: str | None = None
        self._rejected_revision = 0
        self._changing = asyncio.Lock()
        self.counters_turn = asyncio.Lock()
        self._outage: asyncio.Task[None] | None = None
        self._compiling: asyncio.Task[DeviceTables] | None = None
        self._prepared_banks = PreparedBanks()
        self._page_sharing = PageSharing(lambda: bool(self.routes))
        self._next_look: asyncio.TimerHandle | None = None
        self._reprogram_count = 0
        self._idle_counters: dict[str, Counters] = {}

    def _inherit_queues(self) -> Boots:
        """Take over the queues that this rack's last process has left, and return that process's boot."""
        if not (self._keeper and (content := take_content(self._keeper, f"{self.name}'s queues"))):
            return ()
        boot, bequests, senders = msgspec.msgpack.decode(
            content, type=tuple[str, list[Bequest], dict[str, SavedSenders]]
        )
        self.node.cpu_ports.inherit_senders(senders)
        self.node.cpu_ports.inherit(bequests)
        return (boot,)

    def _log_queues(self, machine: Address, left_by: Boots) -> Boots:
        """Let the queues outlive a crash. Return the boots of the crashed processes that have had them."""
        name = f"{self.name}'s log of queues"
        keep = functools.partial(share_file, machine, name)
        earlier = take_content(machine, name) or self._left_queues.read()
        return self.node.cpu_ports.start_log((self._boot, *left_by), keep, earlier)

    def leave_on_disk(self) -> None:
        """Leave the counts and the queues. The caller ends the process within the node's present turn."""
        self._digests.collect_the_last(running=())
        self.counts.leave_on_disk()
        if self.node.cpu_ports.queued() or self.node.cpu_ports.sealed():
            self._left_queues.write(self.node.cpu_ports.log_content())

    def bequeath_queues(self) -> None:
        """Leave a rack's queues to its next process. If that fails, the leader counts them as lost."""
        if self._keeper:
            ports = self.node.cpu_ports
            content = msgspec.msgpack.encode((self._boot, ports.bequeath(), ports.bequeath_senders()))
            with contextlib.suppress(OSError):
                leave_content(self._keeper, f"{self.name}'s queues", content)

    def _is_a_source(self) -> bool:
        has_entrance = any(routes.ports or self.name in routes.copiers for routes in self.routes.values())
        return has_entrance or (not self._model and bool(self.node.strays()))

    def recable(self, cabling: Cabling, added: Mapping[str, NodeAddresses]) -> None:
        self._neighbours = tuple(cabling.mbps)
        self.node.recable(cabling, added)

    async def inventory(self) -> Inventory:
        async with self._changing:
            await self._in_service()
            number, banks = self.tables.pipeline.number, frozenset(self.tables.banks)
            unloaded = returnable(self.node, self.tables.pipeline)
            return Inventory(self._boot, self._revision, number, frozenset(self.routes), banks, unloaded)

    def report(self) -> NodeReport:
        """Packets stand still meanwhile, so that its counts and balances agree."""
        # A switch reports when its routes are ready, and with traffic every few seconds.
        heavy = (routes.bindings.values() for routes in self.routes.values() if routes.awaits_machine_code)
        self._compiler.compile_busy_segments({each.segment for bindings in heavy for each in bindings})
        with self.node.exclusive():
            return self._report()

    def is_to_report(self, last: NodeReport, patch: ReportPatch, *, is_due: bool) -> bool:
        """Decide on a report that has just been made. A source reports even with nothing new to say."""
        if is_due:
            return not patch.keys() <= {"sequence", "clock_s", "uptime_s"} or self._is_a_source()
        if not is_awaited(last, patch, self.routes):
            return False
        self.reporter.note_report(have_counts_moved=self.node.has_announced_traffic)
        return True

    def is_reported_idle(self, segment: str) -> bool:
        """Say whether each report stands for a segment's counts."""
        return segment in self._idle_counters

    def _report(self) -> NodeReport:
        running = self.node.open_segments()
        self._digests.collect_the_last(running)
        self.node.cpu_ports.offer_log_again()
        self.counts.offer()
        self._idle_counters = {
            name: self._idle_counters[name] if name in self._idle_counters else held.engine.counters()
            for name, held in self.tables.segments.items()
            if name not in running
        }
        self._sequence += 1
        return NodeReport(
            boot=self._boot,
            sequence=self._sequence,
            clock_s=time.monotonic(),
            uptime_s=time.monotonic() - self._booted_s,
            revision=self._revision,
            pipeline=self.tables.pipeline.number,
            reprogramming=self._outage is not None,
            reprogram_count=self._reprogram_count,
            stages=self.tables.stages,
            route_entries=sum(len(routes.entries) for routes in self.routes.values()),
            kept_sram_blocks=kept_sram_blocks(self.routes.values()),
            generations=self._progress(),
            counts=self.node.counts(),
            idle_counters={name: held for name, held in self._idle_counters.items() if any(held.values())},
            counting=tuple(
                sorted(name for name in running if self.tables.segments[name].engine.has_counters)
            ),
            rejected=self._rejected,
            rejected_revision=self._rejected_revision,
            once_admitted=self.node.once_admitted(),
            probed=self.node.probed(),
            has_left=self.node.has_left,
            waiting=self.node.waiting_packets(),
            slow_path_packets=self.node.slow_path_packets(),
            slow_path_turns=self.node.turns,
            link_mbps=self._link_rates.measure(time.monotonic()),
            strays=self.node.strays(),
            last_transfer=self.node.last_transfer(),
            registers=self.node.holdings(),
            queued_packet_ins={} if self._model else self._queued(running),
            queued_digests=self._queued(running) if self._model else {},
            last_counts=self.counts.inherited,
            sealed_queues=self.node.cpu_ports.sealed(),
            inherited_queues_of=self._inherited_queues_of,
        )

    def _queued(self, running: set[str]) -> dict[str, int]:
        """List each queue that may fill before the next report, even if it is empty now."""
        with_a_cpu_port = {
            routes.deployment
            for routes in self.routes.values()
            for port in routes.ports
            if port.is_cpu and port.endpoint == self.name
        }
        fed = () if self.node.has_left else with_a_cpu_port | self._digests.deployments(running)
        return dict.fromkeys(fed, 0) | self.node.cpu_ports.queued()

    def _progress(self) -> dict[int, Progress]:
        """A generation is not ready for traffic while it awaits machine code."""
        progress = self.node.progress()
        waiting = {n for n in self._awaiting_code() if n in progress and progress[n].phase is Phase.READY}
        for number in waiting:
            progress[number] = replace(progress[number], phase=Phase.INSTALLED)
        if self._next_look:
            self._next_look.cancel()
        if waiting:
            self._look_for_code(waiting)
        return progress

    def _awaiting_code(self) -> set[int]:
        numbers = set()
        for number, routes in self.routes.items():
            if routes.awaits_machine_code:
                segments = (binding.segment for binding in routes.bindings.values())
                if any(map(self._compiler.is_worth_awaiting, segments)):
                    numbers.add(number)
        return numbers

    def _look_for_code(self, waiting: set[int]) -> None:
        def look() -> None:
            if waiting <= self._awaiting_code():
                self._look_for_code(waiting)
            else:
                self.reporter.state_changed()

        self._next_look = asyncio.get_running_loop().call_later(_LOOK_FOR_CODE_EVERY_S, look)

    def newest_entries(self, segment: str) -> bytes | None:
        """The bank of the latest generation that runs the segment."""
        for _, routes in sorted(self.routes.items(), reverse=True):
            for binding in routes.bindings.values():
                if binding.segment == segment:
                    return self.tables.banks[BankKey(segment, binding.bank)].entries
        return None

    async def apply(self, change: NodeChange, authorise: Callable[[], None]) -> None:
        """`authorise` raises if the caller may no longer change this node."""
        async with self._changing:
            await self._in_service()
            require_current(self.name, self._boot, self._revision, change)
            with self._reporting_rejection(change.revision, authorise):
                tables = await self._tables_after(change)
                returning = returnable(self.node, tables.pipeline)
                prepare = functools.partial(self._prepare_routes, change, returning)
                is_large = sum(map(len, change.add_routes)) > _LARGE_ROUTES_BYTES
                routes = await in_worker(prepare) if is_large else prepare()
                await self.node.prepare_log(routes[number] for number in routes.keys() - self.routes.keys())
                self._check_routes(routes, tables)
                authorise()
                self.node.restrict_senders(change.senders)
            before, self.tables, self.routes = self.routes, tables, routes
            self.replicas.keep_only(each for number, each in before.items() if routes.get(number) is each)
            with self.node.reconfiguring():
                apply_routes(self.node, change, before, routes)
            for segment in self.node.open_segments() if self._idle_counters else ():
                self._idle_counters.pop(segment, None)  # A switch that returns runs it again.
            self._digests.follow(routes, tables)
            self._drop_cleared_counts(change.commits)
            self.counts.forget_inherited()
            self._left_queues.remove()
            self._revision, self._rejected = change.revision, None
            self._page_sharing.note_change()
            if change.add_banks or change.remove_banks:
                shrink_soon()
            if change.is_urgent or change.sweeps:  # Only the revision shows that a sweep is done.
                self.reporter.state_changed()
            else:
                self.reporter.progressed()

    def _prepare_routes(self, change: NodeChange, returning: frozenset[int]) -> dict[int, NodeRoutes]:
        routes = routes_after(change, self.routes, self.name, self._neighbours, returning)
        self.node.prepare(routes[number] for number in routes.keys() - self.routes.keys() - returning)
        return routes

    async def _tables_after(self, change: NodeChange) -> DeviceTables:
        if not (change.add_banks or change.remove_banks):
            return self.tables
        tables, change = self._prepared_banks.put_into(self.tables, change)
        load = functools.partial(tables.after, change, self._loader)
        return await in_worker(load) if change.add_banks else load()

    async def prepare_banks(self, pipeline: int, banks: Mapping[BankKey, bytes]) -> bool:
        """Carry out a `PrepareBanksOrder`. What is wrong with a bank is left for its change to report."""
        prepared, change = self._prepared_banks, NodeChange(self._boot, self._revision, add_banks=banks)
        try:
            tables = await asyncio.shield(self._compiling) if self._compiling else self.tables
            if tables.pipeline.number != pipeline:
                return False
            checked = await in_worker(tables.after, change, self._loader)
        except TasukiError:
            return False
        prepared.keep(frozenset(banks), checked)
        return prepared is self._prepared_banks

    def _drop_cleared_counts(self, commits: Mapping[str, tuple[int, ...]]) -> None:
        """Drops a segment's counts of epochs older than its generations', once one of them is committed."""
        epochs: dict[str, list[int]] = defaultdict(list)
        committed = set()
        for number, routes in self.routes.items():
            for binding in routes.bindings.values():
                epochs[binding.segment].append(binding.counter_epoch)
                if binding.counter_epoch and number in commits.get(routes.deployment, ()):
                    committed.add(binding.segment)
        for segment in committed:
            self.tables.segments[segment].engine.drop_counts_before(min(epochs[segment]))

    def counting(self, segment: str) -> engine.RunningSegment:
        """Return a segment whose counters are up to date. Raises `NotFoundError` if it is not held."""
        return self.tables.segment(segment).engine

    def newest_counters(self, segment: str) -> Counters:
        """The counts of the latest epoch that runs the segment."""
        bindings = (binding for routes in self.routes.values() for binding in routes.bindings.values())
        epoch = max((each.counter_epoch for each in bindings if each.segment == segment), default=0)
        return of_epoch(self.counting(segment).counters(), epoch)

    async def reprogram(self, config: DeviceConfig, authorise: Callable[[], None]) -> None:
        """Does nothing if the switch has this pipeline. Like hardware, it never insists on being drained.

        A switch with open routes checks the pipeline first, and keeps running if the pipeline does not fit. A
        switch with no open routes goes down at once. It then sits out the whole outage even for a pipeline
        that it rejects.
        """
        async with self._changing:
            await self._in_service()
            require_current(self.name, self._boot, self._revision, config)
            if config.pipeline.number == self.tables.pipeline.number:
                return
            with self._reporting_rejection(config.revision, authorise):
                if self._model is None:
                    raise InputError(f"{self.name} is an endpoint, and has no pipeline.")
                check = functools.cache(
                    functools.partial(check_pipeline, config, self._model, self.tables, self._loader)
                )
                if any(p.phase < Phase.CLOSED and not p.left_for for p in self.node.progress().values()):
                    await in_worker(check)
                authorise()
                log.info("reprogramming", pipeline=config.pipeline.number)
                self._empty()
                set_clock_origin(config.pipeline.clock_origin_us)
                self._outage = asyncio.create_task(self._sit_out(check, self._model.reprogram_ms / 1000))
                # A task of its own, since the outage goes on even if the controller dies.
                await asyncio.shield(self._outage)

    def close(self) -> None:
        for pending in (self._outage, self._next_look):
            if pending is not None:
                pending.cancel()
        self._digests.close()
        self._link_rates.close()
        self._page_sharing.close()
        self.node.cpu_ports.discard_log()
        self.node.close()

    def _empty(self) -> None:
        self.node.take_down()
        self.counts.end_pipeline()
        self._digests.follow({}, self.tables)
        self.replicas.keep_only(())
        self.tables, self.routes, self._idle_counters, self._rejected = DeviceTables(), {}, {}, None
        self._prepared_banks = PreparedBanks()
        self.reporter.state_changed()

    async def _sit_out(self, check: Callable[[], FittingPipeline], outage_s: float) -> None:
        self._compiling = asyncio.create_task(in_worker(lambda: self._compile(check())))
        await asyncio.sleep(outage_s)
        try:
            self.tables = await self._compiling
        finally:
            self._outage = self._compiling = None
            self._reprogram_count += 1
            shrink_soon()
            self.node.bring_up()
            self.reporter.state_changed()

    def _compile(self, fitting: FittingPipeline) -> DeviceTables:
        tables = compile_pipeline(fitting, self._loader)
        self._compiler.start({name: held.engine for name, held in tables.segments.items()})
        return tables

    async def _in_service(self) -> None:
        if self._outage is not None:
            await asyncio.wait([self._outage])

    @contextlib.contextmanager
    def _reporting_rejection(self, revision: int, authorise: Callable[[], None]) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            authorise()
            self._rejected, self._rejected_revision = f"Revision {revision}: {error}", revision
            self.reporter.state_changed()
            raise

    def _check_routes(self, held: Mapping[int, NodeRoutes], tables: DeviceTables) -> None:
        for routes in held.values():
            for binding in routes.bindings.values():
                tables.check_binding(binding)
        check_room(self.name, self._model, held.values(), tables.stages)

    def _counter_memory(self, segment: str) -> Callable[[str], CounterMemory]:
        return functools.partial(self.counts.counter, self.tables.pipeline.number, segment)

    def _runner(self, binding: Binding, cells: Mapping[str, engine.Cells]) -> engine.Runner:
        self._idle_counters.pop(binding.segment, None)
        bank = self.tables.banks[BankKey(binding.segment, binding.bank)]
        segment = self.tables.segments[binding.segment].engine
        segment.counter_memory = self._counter_memory(binding.segment)
        signed = {register.name for register in binding.registers if register.is_signed}
        replica = self.replicas.of(binding, segment, bank.engine)
        return segment.bind(replica, cells, binding.counter_epoch, signed)
