"""Tells a deployment's controllers of the rows that have been idle for too long.

The leader reads the rows' counts, and only while some controller would be told. So the leader sets the pace,
and no tenant's table can take more than its share of the leader's time. A role whose stream has no room is
told at a later sweep, so it loses no notification and delays no other role.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import TypeVar

from finsy.proto import p4r

from tasuki.control.p4runtime.outbox import StreamOutbox
from tasuki.control.p4runtime.switch import PASSING_ERRORS, TenantSwitch
from tasuki.control.pacing import SLICE_S
from tasuki.entries import ContentsView, ItemKind, Space, TableEntry, items
from tasuki.errors import UnavailableError
from tasuki.forwarding.epochs import in_epoch
from tasuki.p4.rekeying import decode_key_changes, remembered_keys
from tasuki.p4runtime import tables
from tasuki.p4runtime.hits import Hits
from tasuki.p4runtime.idle import HitCounter, IdleWatch, WatchedRow
from tasuki.p4runtime.pipeline import PipelineInfo, TableInfo
from tasuki.wire.p4runtime.externs import HitsQuery

MOST_ROWS_READ_PER_S = 20_000
_ROWS_IN_A_READ = 1000
_BYTES_IN_A_NOTIFICATION, _NOTIFIED_BYTES_PER_S = 256 << 10, 8 << 20
_KEYS_OF_A_USUAL_ROW = 4
"""A row with more keys than this is charged as several rows."""
_LOOK_AGAIN_S = 0.1

Found = TypeVar("Found")
Outboxes = Callable[[], Mapping[str, StreamOutbox]]
"""Gives the outboxes of the primaries that get notifications now, by role."""


async def watch_idle_rows(switch: TenantSwitch, outboxes: Outboxes) -> None:
    """Run until cancelled."""
    watches = switch.leader.idle_watches.setdefault(switch.found.id, {})
    while True:
        await asyncio.sleep(_LOOK_AGAIN_S)
        try:
            await _sweep_for_primaries(switch, watches, outboxes)
        finally:
            for watch in watches.values():
                watch.interrupt()


async def _sweep_for_primaries(
    switch: TenantSwitch, watches: dict[str, IdleWatch], outboxes: Outboxes
) -> None:
    """Sweep all tables again and again, and return once nobody would be told."""
    while outboxes():
        is_behind = False
        pipeline = await switch.serving_pipeline()
        timed = {table.name: table for table in pipeline.tables.values() if table.hits}
        for name in watches.keys() - timed.keys():
            del watches[name]
        for name, table in timed.items():
            old, new = watches[name].table if name in watches else None, table.signature
            if old is None or (old.keys, old.key_changes) != (new.keys, new.key_changes):
                watches[name] = IdleWatch(table.signature)
            with contextlib.suppress(*PASSING_ERRORS):
                is_behind |= await _sweep(switch, pipeline, table, watches[name], outboxes)
        await asyncio.sleep(SLICE_S if is_behind else _LOOK_AGAIN_S)


async def _sweep(
    switch: TenantSwitch, pipeline: PipelineInfo, table: TableInfo, watch: IdleWatch, outboxes: Outboxes
) -> bool:
    """Read the counts of each cohort's next rows, and say whether more wait. A silent host ends this."""

    async def look(pick: Callable[..., Found], **keys: int) -> Found:
        return await switch.look(lambda view: pick(_of_table(table, view), now_s=time.monotonic(), **keys))

    await look(watch.find_rows)
    if watch.follow({each.number for each in switch.leader.state.generations_of(switch.found.id)}):
        # A switch does not keep a stopped replica's hits for long.
        await _find_idle(switch, table, watch, ())
    keys = len(table.signature.keys) + remembered_keys(decode_key_changes(table.signature.key_changes))
    weight, is_behind = min(max(1, keys // _KEYS_OF_A_USUAL_ROW), _ROWS_IN_A_READ), watch.has_rows_to_sort
    for number in watch.due_cohorts(time.monotonic()):
        rows = await look(watch.next_rows, cohort_number=number, most=_ROWS_IN_A_READ // weight)
        is_behind |= watch.is_sweeping(number)
        idle, roles = await _find_idle(switch, table, watch, rows), frozenset(outboxes())
        for row in idle:
            row.untold = roles
        await _tell(switch, pipeline, table, rows, outboxes)
        await asyncio.sleep(weight * len(rows) / MOST_ROWS_READ_PER_S)
    return is_behind


async def _tell(
    switch: TenantSwitch,
    pipeline: PipelineInfo,
    table: TableInfo,
    rows: Sequence[WatchedRow],
    outboxes: Outboxes,
) -> None:
    """Notify the roles that are yet to hear of these rows, as far as their streams have room."""

    def with_room(roles: frozenset[str]) -> dict[str, StreamOutbox]:
        return {r: each for r, each in outboxes().items() if r in roles and each.has_room_for_notifications}

    by_untold = defaultdict[frozenset[str], list[WatchedRow]](list)
    for row in rows:
        if row.untold:
            by_untold[row.untold].append(row)
    for untold, owed in by_untold.items():
        for idle, size_bytes in _in_notifications(owed):
            if not with_room(untold):
                break
            response = await switch.look(partial(_notification, table, idle))
            switch.translator(pipeline).to_strings(response)
            told = with_room(untold)
            for outbox in told.values() if response.idle_timeout_notification.table_entry else ():
                outbox.notify(response)
            still_untold = untold.difference(told)
            for row in idle:
                row.untold = still_untold
            await asyncio.sleep(size_bytes / _NOTIFIED_BYTES_PER_S)


def _in_notifications(idle: Sequence[WatchedRow]) -> Iterator[tuple[list[WatchedRow], int]]:
    """Divide rows by their size, since a notification has their metadata. Yield each part with its size."""
    part, size_bytes = list[WatchedRow](), 0
    for row in idle:
        part.append(row)
        size_bytes += len(row.key) + len(row.written.value)
        if size_bytes >= _BYTES_IN_A_NOTIFICATION or row is idle[-1]:
            yield part, size_bytes
            part, size_bytes = [], 0


def _of_table(table: TableInfo, view: ContentsView) -> ContentsView:
    if table.name not in view.schema.tables or view.schema.tables[table.name].keys != table.signature.keys:
        raise UnavailableError("The program has just been replaced.")
    return view


async def _find_idle(
    switch: TenantSwitch, table: TableInfo, watch: IdleWatch, rows: Sequence[WatchedRow]
) -> list[WatchedRow]:
    state, fleet = switch.leader.state, switch.leader.fleet

    async def read(counter: HitCounter, cells: tuple[int, ...]) -> Hits:
        return await fleet.read_hits(counter.switch, HitsQuery(counter.segment, counter.name, cells))

    async def read_last(counter: HitCounter, replica: int) -> Mapping[int, int] | None:
        with contextlib.suppress(*PASSING_ERRORS):
            query = HitsQuery(counter.segment, counter.name, only_replica=replica)
            return (await fleet.read_hits(counter.switch, query)).packets.get(replica)
        return None

    generations = state.generations_of(switch.found.id)
    counters = {
        HitCounter(*host, in_epoch(table.hits or "", release.build.counter_epoch))
        for each in generations
        if (release := state.release(each.release))
        for host in switch.hosts_in(each, lambda name: name == table.name)
    }
    numbers = {each.number for each in generations}
    return await watch.find_idle(
        rows, numbers, list(counters), read=read, read_last=read_last, clock=time.monotonic
    )


def _notification(
    table: TableInfo, idle: Sequence[WatchedRow], view: ContentsView
) -> p4r.StreamMessageResponse:
    """Build a notification of the idle rows that were not written or deleted while their counts were read."""
    notification = p4r.IdleTimeoutNotification(timestamp=time.time_ns())
    for watched in idle:
        if view.timed_row(table.name, watched.key) == watched.written:
            row = items.unpack(
                Space(ItemKind.ROW, table.name),
                watched.key,
                items.body_in(watched.written.value),
                {table.name: table.signature},
            )
            if isinstance(row, TableEntry):
                notification.table_entry.append(tables.write_without_action(table, row))
    return p4r.StreamMessageResponse(idle_timeout_notification=notification)
