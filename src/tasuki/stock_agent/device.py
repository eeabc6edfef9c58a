"""An agent's process: a `Device` and a `Node` that keep a stock switch in step."""

import asyncio
import itertools
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from functools import partial
from typing import Any, NoReturn, cast

import structlog

from tasuki import p4, stock
from tasuki.emulator import engine, run_switch
from tasuki.emulator.datapath import Datapath
from tasuki.emulator.device import Device
from tasuki.emulator.device.tables import DeviceTables, FittingPipeline
from tasuki.emulator.device.worker import in_worker
from tasuki.emulator.engine.kept_counters import CounterMemory
from tasuki.emulator.node import Node
from tasuki.entries.banks import load_bank
from tasuki.errors import UnsupportedError
from tasuki.fabric import Fabric, StockSwitch
from tasuki.forwarding import Binding, NodeRoutes
from tasuki.forwarding.sampling import SegmentRun
from tasuki.stock_agent.datapath import StockDatapath
from tasuki.stock_agent.loop import StockLoop
from tasuki.stock_agent.replicas import StockReplica, StockRunner
from tasuki.stock_agent.segments import StockSegment
from tasuki.stock_agent.switch import DrivenSwitch
from tasuki.wire.directory import Directory
from tasuki.wire.p4runtime.externs import BankKey, NodeChange, unpack
from tasuki.wire.process_probe import SWITCH_PID_FILE

log = structlog.get_logger()


def run_agent(name: str, fabric: Fabric, directory: Directory, **options: Any) -> None:
    """Run an agent, with the options of `run_switch`. It waits for its switch, and empties it."""
    where, bell = cast(StockSwitch, fabric.switches[name].stock), os.eventfd(0, os.EFD_NONBLOCK)
    switch = DrivenSwitch(where, partial(os.eventfd_write, bell, 1), _give_up)
    if disk := options.get("disk"):
        with suppress(OSError):  # Without the file, a late switch is only given less time.
            disk.mkdir(parents=True, exist_ok=True)
            (disk / SWITCH_PID_FILE).write_text(str(switch.pid))
    run_switch(name, fabric, directory, new_device=partial(AgentDevice, switch, bell), **options)


def _give_up(reason: str) -> NoReturn:
    log.error("the stock switch is lost", reason=reason)
    os._exit(1)


def _in_the_background(steps: Iterator[None]) -> None:
    """Take one step in each round of the event loop."""
    for _ in itertools.islice(steps, 1):
        asyncio.get_running_loop().call_soon(_in_the_background, steps)


class AgentNode(Node):
    """It logs no register on its disk, since the log would lack the last writes and nobody could tell."""

    def __init__(
        self, switch: DrivenSwitch, bell: int, name: str, fabric: Fabric, *more: Any, **options: Any
    ) -> None:
        self.packet_loop = loop = StockLoop(fabric.metadata_budget_bytes, switch, self._count_lost)
        datapath = StockDatapath(switch, loop, bell, options["fence_s"])
        parts = cast(Datapath, datapath), loop, datapath.outboxes, None
        del options["disk"]
        super().__init__(name, fabric, *more, **options, new_datapath=lambda *_: parts)
        ports = cast(StockSwitch, fabric.switches[name].stock).ports
        loop.ports = {self._machine.link_numbers[neighbour]: port for neighbour, port in ports}

    def _count_lost(self, tag: int, reason: str, packets: int) -> None:
        self._machine.count_lost(tag, reason, packets)

    def open_segments(self) -> set[str]:
        """Callers take any other segment's counts and digests for final, so those are fetched first."""
        with self.exclusive():
            self.packet_loop.follow_rules()
            return super().open_segments()

    def install(self, routes: NodeRoutes) -> None:
        self.packet_loop.expect(self.name, routes)
        super().install(routes)

    def remove(self, generation: int) -> None:
        with self.exclusive():
            self.packet_loop.retire(generation)
            super().remove(generation)

    def take_down(self) -> None:
        with self.exclusive():
            self.packet_loop.retire(None)
            super().take_down()

    def cells(self, register_id: str) -> engine.Cells | None:
        """What the caller writes in its present turn reaches the switch."""
        with self.exclusive():
            if (cells := super().cells(register_id)) is not None:
                self.packet_loop.lend(cells)
            return cells

    def sample(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        raise UnsupportedError(f"{self.name} is a stock switch, whose packets cannot be sampled.")

    def tap(self, neighbour: str, callback: Callable[[bool, bytes], None]) -> AbstractContextManager[None]:  # type: ignore[override]
        raise UnsupportedError(f"{self.name} is a stock switch. Capture its packets on its interfaces.")


class AgentDevice(Device):
    """The emulator's checks of every pipeline and bank stay, so the model's limits hold here too."""

    node: AgentNode

    def __init__(self, switch: DrivenSwitch, bell: int, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options, new_node=partial(AgentNode, switch, bell))
        self._switch = switch
        self._segments: dict[str, StockSegment] = {}
        self._numbers = itertools.count(1)
        self._coming: dict[Binding, StockReplica] = {}
        self._twins: dict[engine.Replica, StockReplica] = {}

    def counting(self, segment: str) -> engine.RunningSegment:
        running = super().counting(segment)
        if self._segments[segment] in self.node.packet_loop.running_segments:
            self._segments[segment].fetch_counts()
        return running

    def _empty(self) -> None:
        super()._empty()
        for segment in self._segments.values():
            segment.unload()
        self._segments, self._coming, self._twins = {}, {}, {}

    def _compile(self, fitting: FittingPipeline) -> DeviceTables:
        tables = super()._compile(fitting)
        linked = stock.link({name: p4.load_segment(program) for name, program in fitting.programs.items()})
        try:
            self._switch.load(linked)
        finally:
            self.node.packet_loop.begin_pipeline()
        slots = linked.segments.items()
        self._segments = {
            name: StockSegment(self._switch, slot, tables.segments[name].engine) for name, slot in slots
        }
        return tables

    async def _tables_after(self, change: NodeChange) -> DeviceTables:
        """Also write the rows of the change's new replicas, and delete those of earlier changes' old ones."""
        tables = await super()._tables_after(change)
        self._unload_unused()
        staying = (
            routes for number, routes in self.routes.items() if number not in change.remove_generations
        )
        present = {binding for routes in staying for binding in routes.bindings.values()}
        added = (cast(NodeRoutes, unpack(encoded, NodeRoutes)) for encoded in change.add_routes)
        for binding in {each for routes in added for each in routes.bindings.values()} - present:
            tables.check_binding(binding)
            segment, bank = (
                self._segments[binding.segment],
                tables.banks[BankKey(binding.segment, binding.bank)],
            )
            entries = await in_worker(load_bank, bank.entries, segment.slot.names.segment)
            self._coming[binding] = StockReplica(
                self._switch, segment, next(self._numbers), entries, self._publish
            )
            for _ in self._coming[binding].load():
                await asyncio.sleep(0)
        return tables

    def _unload_unused(self) -> None:
        runners = (
            self.node.runner(number, each)
            for number, routes in self.routes.items()
            for each in routes.bindings
        )
        in_use = {cast(StockRunner, runner).replica for runner in runners if runner}
        unused = [*self._coming.values(), *(each for each in self._twins.values() if each not in in_use)]
        self._coming, self._twins = {}, {twin: each for twin, each in self._twins.items() if each in in_use}
        for replica in unused:
            replica.unload()
            _in_the_background(replica.segment.write_queued())

    def _counter_memory(self, segment: str) -> Callable[[str], CounterMemory]:
        """The counts lag the switch's. So they end with the process, and the leader reports their loss."""
        return lambda _: CounterMemory()

    def _runner(self, binding: Binding, cells: Mapping[str, engine.Cells]) -> Any:
        twin = super()._runner(binding, cells)
        if twin.replica not in self._twins:
            self._twins[twin.replica] = replica = self._coming.pop(binding)
            replica.attach(twin.replica, self.tables.segments[binding.segment].engine.image.formats)
        return StockRunner(self._twins[twin.replica], twin, binding.counter_epoch)

    def _publish(self, replica: StockReplica) -> None:
        with self.node.exclusive():
            self.node.packet_loop.publish(replica)
