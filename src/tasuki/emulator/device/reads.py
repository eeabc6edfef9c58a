"""Answers to P4Runtime reads. Only an order changes anything."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from typing import TypeVar

import msgspec
from finsy.proto import p4r

from tasuki import p4
from tasuki.emulator.device.state import Device
from tasuki.emulator.device.tables import DeviceTables
from tasuki.emulator.engine import Cells
from tasuki.entries.banks import load_bank
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.forwarding.pages import CellSpan
from tasuki.forwarding.sampling import SegmentRun
from tasuki.system.program_clock import PROGRAM_CLOCK
from tasuki.system.timeouts import within
from tasuki.wire.p4runtime import externs
from tasuki.wire.p4runtime.externs import Counters, Extern, LinkPacket, Query
from tasuki.wire.p4runtime.schema import NodeSchema

View = TypeVar("View")

_MOST_CAPTURED_PACKETS = 50_000


async def schema(device: Device) -> NodeSchema:
    """Made afresh for each reader, since readers are rare and a switch's memory is scarce."""
    return NodeSchema(device.name, await device.readers.in_worker(_programs, device.tables))


async def entities(device: Device, wanted: p4r.Entity) -> Iterator[p4r.Entity]:
    match wanted.WhichOneof("entity"):
        case "table_entry":
            banks = {segment: device.newest_entries(segment) for segment in device.tables.segments}
            programs = await device.readers.in_worker(_programs, device.tables)
            entries = await device.readers.in_worker(_entries, programs, banks)
            rows = _table_entries(NodeSchema(device.name, programs), entries, wanted.table_entry)
            return (p4r.Entity(table_entry=entry) for entry in rows)
        case "counter_entry":
            counters = {segment: device.newest_counters(segment) for segment in device.tables.segments}
            cells = _counter_cells(await schema(device), counters, wanted.counter_entry)
            return (p4r.Entity(counter_entry=cell) for cell in cells)
        case "extern_entry" if wanted.extern_entry.extern_type_id == Extern.ROUTES:
            return (Extern.ROUTES.entity(externs.pack(routes)) for routes in list(device.routes.values()))
        case other:
            raise InputError(f"Table entries, counters and routes can be read, and this {other} cannot.")


async def answer(device: Device, query: Query) -> bytes:
    if isinstance(query, externs.AboutCounters):
        return await _counters(device, query)
    match query:
        case externs.InventoryQuery():
            return msgspec.json.encode(await device.inventory())
        case externs.RegisterQuery() | externs.OwnerQuery():
            return externs.pack(await _next_page(device, query))
        case externs.CaptureQuery():
            return msgspec.json.encode(await _capture(device, query))
        case externs.RestoreOrder(register, generation, part):
            device.node.restore_cells(register, generation, part)
            return b""
        case externs.FillOrder(register_id, generation, fills, order, settled):
            await device.node.write_once(register_id, generation, order, partial(_fill, fills), settled)
            return b""
        case externs.NumberedPacketsOrder():
            return msgspec.json.encode(device.node.enter_numbered(query))
        case externs.PacketOutOrder(deployment, frames, vni):
            device.node.enter(deployment, frames, vni)
            return b""
        case externs.RecableOrder(cabling, added):
            device.recable(cabling, added)
            return b""
        case externs.PrepareBanksOrder(pipeline, banks):
            return msgspec.json.encode(await device.prepare_banks(pipeline, banks))
        case externs.PacketCountsQuery(deployment):
            return msgspec.json.encode(device.node.counts_of(deployment))
        case externs.SampleOrder():
            return msgspec.json.encode(_sample(device, query))
        case externs.QueueOrder() | externs.HandOverOrder():
            return await _queues(device, query)


async def _queues(device: Device, order: externs.QueueOrder | externs.HandOverOrder) -> bytes:
    if isinstance(order, externs.QueueOrder):
        return externs.pack(await device.node.cpu_ports.carry_out(order))
    saved = device.node.cpu_ports.hand_over(order.steps)
    device.reporter.state_changed()
    return externs.pack(saved)


async def _counters(device: Device, query: externs.AboutCounters) -> bytes:
    """Answers a query for counters.

    It may take half a second, so only one runs in each round of the event loop.
    """
    async with device.counters_turn:
        await asyncio.sleep(0)
        running = device.counting(query.segment)
        match query:
            case externs.CountersQuery(_, only):
                return msgspec.json.encode(
                    running.counters() if only is None else running.some_counters(only)
                )
            case externs.HitsQuery(_, counter, cells, only_replica):
                return msgspec.json.encode(running.hits(counter, cells, only_replica))
            case externs.ReplacedRowsOrder(_, revision, cells):
                return msgspec.json.encode(running.close_replaced(cells, revision))
            case externs.OfferOrder(segment, sweep):
                return msgspec.json.encode(
                    {} if device.is_reported_idle(segment) else running.offer_cells(sweep)
                )
            case externs.ForgetOrder(_, sweep, cells):
                running.forget_cells(sweep, cells)
                return b""


async def _next_page(device: Device, query: externs.RegisterQuery | externs.OwnerQuery) -> externs.NextPage:
    """Packets stand still only while the page is copied."""

    def copy(cells: Cells) -> tuple[Cells, CellSpan]:
        stop = query.stop if isinstance(query, externs.OwnerQuery) else cells.size
        return cells, cells.copy_of(cells.next_written(query.start, stop))

    node, register = device.node, query.register_id
    if isinstance(query, externs.OwnerQuery):
        cells, span = await node.use_cells(register, query.generation, copy)
        found = externs.NextPage(None, node.stamp(register))
    else:
        with node.exclusive():
            if not (held := node.cells(register)):
                raise NotFoundError(f"{device.name} holds no register {register}.")
            cells, span = copy(held)
            found = externs.NextPage(None, node.stamp(register), may_change=node.may_write(register))
            if not span.marks:
                found = msgspec.structs.replace(
                    found, marks=node.marks(register), orders=node.orders(register)
                )
    page = cells.page_of(span) if span.marks else None
    return msgspec.structs.replace(found, page=page, now_us=PROGRAM_CLOCK.now_us())


def _fill(fills: Iterable[externs.Fill], cells: Cells) -> None:
    """Sets ranges of cells.

    If an index or a value does not fit, an edit has overtaken the write, and no cell is set.
    """
    numbers = [(start, stop, int(written, 16)) for start, stop, written in fills]
    if any(stop > cells.size or value >> cells.width_bits for _, stop, value in numbers):
        raise ConflictError(f"The register has {cells.size} cells of {cells.width_bits} bits by now.")
    for start, stop, value in numbers:
        cells.fill(range(start, stop), value)


def _sample(device: Device, order: externs.SampleOrder) -> list[SegmentRun]:
    runs = device.node.sample(order.deployment, goes_on=order.goes_on)
    for run in () if order.with_outputs else runs:
        run.left.clear()
    return runs


async def _capture(device: Device, query: externs.CaptureQuery) -> list[LinkPacket]:
    packets: list[LinkPacket] = []
    full = asyncio.Event()

    def keep(sent: bool, packet: bytes) -> None:
        if not full.is_set():
            packets.append(LinkPacket(time.time(), sent, packet))
        if len(packets) >= min(query.most_packets, _MOST_CAPTURED_PACKETS):
            full.set()

    with device.node.tap(query.neighbour, keep), contextlib.suppress(TimeoutError):
        await within(full.wait(), query.seconds)
    return packets


def _programs(tables: DeviceTables) -> dict[str, p4.Program]:
    return {segment: p4.load_segment(held.program) for segment, held in tables.segments.items()}


def _entries(programs: Mapping[str, p4.Program], banks: Mapping[str, bytes | None]) -> dict[str, p4.Entries]:
    return {segment: load_bank(bank or b"{}", programs[segment]) for segment, bank in banks.items()}


def _table_entries(
    views: NodeSchema, entries: Mapping[str, p4.Entries], wanted: p4r.TableEntry
) -> Iterator[p4r.TableEntry]:
    for view in _chosen(views.tables, wanted.table_id):
        held = entries[view.segment].of(view.table.name)
        if wanted.is_default_action:
            yield view.default_entry(held)
        else:
            yield from (each for each in view.entries(held) if not wanted.match or each.match == wanted.match)


def _counter_cells(
    views: NodeSchema, counters: Mapping[str, Counters], wanted: p4r.CounterEntry
) -> Iterator[p4r.CounterEntry]:
    only = wanted.index.index if wanted.HasField("index") else None
    for view in _chosen(views.counters, wanted.counter_id):
        yield from view.entries(counters[view.segment].get(view.array.name, {}), only)


def _chosen(views: Mapping[int, View], wanted_id: int) -> list[View]:
    """Id 0 is P4Runtime's wildcard."""
    if wanted_id and wanted_id not in views:
        raise NotFoundError(f"The pipeline has nothing with id {wanted_id}.")
    return [views[wanted_id]] if wanted_id else list(views.values())
