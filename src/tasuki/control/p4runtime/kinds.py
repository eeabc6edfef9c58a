"""How each kind of P4Runtime entity is updated and read.

To add a kind, write its two functions and name them in `KINDS`. An update is only planned here, and
`batches.py` carries the plans out. Any change that packets must see consistently on all switches is an
`Update`.
"""

import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.control.inspection import arrays as cells
from tasuki.control.inspection import registers
from tasuki.control.p4runtime.entity_reader import EntityReader
from tasuki.entries import (
    ContentsView,
    DefaultAction,
    Entity,
    ItemKind,
    Keeps,
    ProfileMember,
    SelectorGroup,
    Space,
    TableEntry,
    Update,
    Verb,
)
from tasuki.entries.items import row_key
from tasuki.errors import ConflictError
from tasuki.p4 import state_id
from tasuki.p4runtime import arrays, digests, meters, profiles, replication, tables, value_sets
from tasuki.p4runtime.pipeline import PipelineInfo, TableInfo, by_id, chosen
from tasuki.p4runtime.values import invalid


@dataclass(frozen=True, slots=True)
class MeterFill:
    """The updates that give some of a meter's cells the same rates. Each is made only when it is needed."""

    rates_table: str
    indexes: range
    config: p4.MeterConfig | None

    def __len__(self) -> int:
        return len(self.indexes)

    def __iter__(self) -> Iterator[Update]:
        for index in self.indexes:
            row = p4.rate_row(index, self.config)
            yield Update(Verb.MODIFY, TableEntry(self.rates_table, row.match, calls=row.calls))


@dataclass(frozen=True, slots=True)
class UpdatePlan:
    """What one update is to do, in this order.

    `before` and `after` look at the entries on either side of the batch's write, and raise to reject it.
    `alike` are made unless `update` is rejected: to a second table that always has the same rows, or to
    a meter's other cells. With `settings`, the program must first be given the settings, and the whole batch
    be planned again. Until then its `update` is only tried, and lacks the parts that need the settings.
    """

    before: Callable[[ContentsView], None] | None = None
    update: Update | None = None
    after: Callable[[ContentsView], None] | None = None
    counter: cells.CounterWrite | None = None
    register: registers.RegisterWrite | None = None
    alike: tuple[Update, ...] | MeterFill = ()
    settings: p4.Settings | None = None

    @property
    def sets_value_set(self) -> bool:
        return bool(self.settings and self.settings.value_sets)


# Table entries and their direct counters


def _plan_table_entry(pipeline: PipelineInfo, verb: Verb, message: p4r.TableEntry) -> UpdatePlan:
    table = by_id(pipeline.tables, message.table_id, "table")
    sets_count = verb is not Verb.DELETE and message.HasField("counter_data")
    keeps = tables.parts_kept(verb, message)
    if keeps and tables.names_a_const_row(table, message):
        message.is_const = False  # A read has set it, and only the row's count or rates can change.
    row, before, counter = tables.read_row(pipeline, table, verb, message), None, None
    if sets_count and (not table.counter or any(arrays.read_count(message.counter_data))):
        _require_counter(table, message)  # A default entry counts nothing, so its count may be set to 0.
    settings = None
    if isinstance(row, TableEntry):
        if row.meter_config and table.meter and not table.signature.rates_table:
            row, settings = replace(row, meter_config=None), _naming_meter(table.meter)
        if table.counter and (sets_count or verb is Verb.INSERT):  # An earlier entry may have had its cell.
            counter = _counter_write(table, table.counter, row, message.counter_data)
        if table.profile_id and row.calls:
            profile = pipeline.profiles[table.profile_id]
            if profile.has_selector:
                before = partial(profiles.require_one_style, profile, is_one_shot=True)
            else:
                before = partial(profiles.require_own_action, profile, row)
        elif table.signature.has_priorities and not row.priority:
            before = partial(_require_row, table, row)
    return UpdatePlan(before, Update(verb, row, keeps), counter=counter, settings=settings)


async def _read_table_entries(reader: EntityReader, wanted: p4r.TableEntry) -> AsyncIterator[p4r.Entity]:
    for table in _tables_to_read(reader.pipeline, wanted):
        if wanted.HasField("time_since_last_hit") and (wanted.is_default_action or not table.hits):
            raise invalid(f"Those entries of table {table.name!r} have no idle time-out.")
        if table.meter:
            meters.refuse_colour_counts(wanted)
        async for row in _rows(reader, table, wanted):
            message = tables.write_row(table, row)
            if not tables.passes_filters(message, wanted):
                continue
            if isinstance(row, TableEntry):
                await _add_resources(reader, table, row, wanted, message)
            yield p4r.Entity(table_entry=message)


async def _add_resources(
    reader: EntityReader, table: TableInfo, row: TableEntry, wanted: p4r.TableEntry, into: p4r.TableEntry
) -> None:
    """Add those parts of an entry that are read only when they are asked for."""
    if table.counter and wanted.HasField("counter_data"):
        arrays.write_count(await reader.count(table.counter, _cell_of(table, row)), into.counter_data)
    if wanted.HasField("meter_config"):
        into.MergeFrom(p4r.TableEntry(meter_config=meters.write_config(row.meter_config)))
    if wanted.HasField("time_since_last_hit"):
        watch = reader.switch.leader.idle_watches.get(reader.switch.found.id, {}).get(table.name)
        idle_ns = watch.idle_ns(row_key(row.match, row.priority), time.monotonic()) if watch else 0
        into.time_since_last_hit.elapsed_ns = idle_ns


def _plan_direct_counter(pipeline: PipelineInfo, verb: Verb, message: p4r.DirectCounterEntry) -> UpdatePlan:
    _require_modify(verb, "counter")
    table = by_id(pipeline.tables, message.table_entry.table_id, "table")
    return _plan_count(table, message.table_entry, message.data if message.HasField("data") else None)


async def _read_direct_counters(
    reader: EntityReader, wanted: p4r.DirectCounterEntry
) -> AsyncIterator[p4r.Entity]:
    entry = wanted.table_entry
    if not wanted.HasField("table_entry"):
        raise invalid("A direct counter is named by a table entry.")
    for table in _tables_to_read(reader.pipeline, entry):
        if not table.counter and not entry.table_id:
            continue
        counter = _require_counter(table, entry)
        async for row in _rows_with_resources(reader, table, entry):
            entity = p4r.Entity()
            tables.write_key(table, row, entity.direct_counter_entry.table_entry)
            arrays.write_count(
                await reader.count(counter, _cell_of(table, row)), entity.direct_counter_entry.data
            )
            yield entity


async def _rows_with_resources(
    reader: EntityReader, table: TableInfo, wanted: p4r.TableEntry
) -> AsyncIterator[TableEntry]:
    """Yield the rows whose direct counters or meters are read. A match that finds no row is an error."""
    is_found = False
    async for row in _rows(reader, table, wanted):
        if isinstance(row, TableEntry) and wanted.priority in (0, row.priority):
            is_found = True
            yield row
    if wanted.match and not is_found:
        raise _no_such_entry(table.name)


def _plan_count(table: TableInfo, entry: p4r.TableEntry, data: p4r.CounterData | None) -> UpdatePlan:
    counter = _require_counter(table, entry)
    row = TableEntry(table.name, tables.read_match(table, entry), tables.read_priority(table, entry))
    write = None if data is None else _counter_write(table, counter, row, data)
    return UpdatePlan(after=partial(_require_row, table, row), counter=write)


def _require_row(table: TableInfo, row: TableEntry, view: ContentsView) -> None:
    if view.find(row) is None:
        tables.require_priority(table, row.priority)
        raise _no_such_entry(table.name)


def _tables_to_read(pipeline: PipelineInfo, wanted: p4r.TableEntry) -> list[TableInfo]:
    if wanted.match and (wanted.is_default_action or not wanted.table_id):
        raise invalid("A read that has a match must name a table, and cannot be of its default entry.")
    return chosen(pipeline.tables, wanted.table_id, "table")


async def _rows(reader: EntityReader, table: TableInfo, wanted: p4r.TableEntry) -> AsyncIterator[tables.Row]:
    """Find the rows that have the match which a read asks for, if it asks for one."""
    match = tables.read_match(table, wanted) if wanted.match else None

    def pick(view: ContentsView) -> Iterable[Entity | None]:
        if wanted.is_default_action:
            return [view.default_of(table.name)]
        if match and (wanted.priority or not table.signature.has_priorities):
            return [view.find(TableEntry(table.name, match, tables.read_priority(table, wanted)))]
        return view.all_in(Space(ItemKind.ROW, table.name))

    def is_wanted(row: tables.Row) -> bool:
        return match is None or (isinstance(row, TableEntry) and row.match == match)

    for row in await reader.pick(pick):
        if isinstance(row, TableEntry | DefaultAction) and is_wanted(row):
            yield row
        await reader.pace.step()  # A million rows may be skipped.


def _require_counter(table: TableInfo, entry: p4r.TableEntry) -> str:
    if table.counter is None:
        raise invalid(f"Table {table.name!r} has no direct counter.")
    if entry.is_default_action:
        raise GRPCError(Status.UNIMPLEMENTED, "A direct counter does not count misses.")
    return table.counter


def _counter_write(
    table: TableInfo, counter: str, row: TableEntry, data: p4r.CounterData
) -> cells.CounterWrite:
    return cells.CounterWrite(counter, [_cell_of(table, row)], arrays.read_count(data))


def _cell_of(table: TableInfo, row: TableEntry) -> int:
    return state_id(row.match, row.priority, table.signature.key_changes)


def _no_such_entry(table: str) -> GRPCError:
    return GRPCError(Status.NOT_FOUND, f"Table {table!r} has no such entry.")


# Action profiles


def _plan_member(pipeline: PipelineInfo, verb: Verb, message: p4r.ActionProfileMember) -> UpdatePlan:
    profile = by_id(pipeline.profiles, message.action_profile_id, "action profile")
    before = partial(profiles.require_one_style, profile, is_one_shot=False) if verb is Verb.INSERT else None
    return UpdatePlan(before, Update(verb, profiles.read_member(profile, verb, message)))


async def _read_members(reader: EntityReader, wanted: p4r.ActionProfileMember) -> AsyncIterator[p4r.Entity]:
    for profile in chosen(reader.pipeline.profiles, wanted.action_profile_id, "action profile"):
        like = ProfileMember(profile.name, wanted.member_id)
        for member in await reader.pick(partial(_one_or_all, ItemKind.MEMBER, like)):
            if isinstance(member, ProfileMember):
                yield p4r.Entity(action_profile_member=profiles.write_member(profile, member))


def _plan_group(pipeline: PipelineInfo, verb: Verb, message: p4r.ActionProfileGroup) -> UpdatePlan:
    profile = by_id(pipeline.profiles, message.action_profile_id, "action profile")
    size = p4r.ActionProfileGroup(group_id=message.group_id, max_size=message.max_size)  # not to keep it all
    checks: Mapping[Verb, Callable[[ContentsView], None]] = {
        Verb.INSERT: partial(profiles.require_one_style, profile, is_one_shot=False),
        Verb.MODIFY: partial(profiles.require_same_max_size, profile, size),
    }
    return UpdatePlan(checks.get(verb), Update(verb, profiles.read_group(profile, verb, message)))


async def _read_groups(reader: EntityReader, wanted: p4r.ActionProfileGroup) -> AsyncIterator[p4r.Entity]:
    for profile in chosen(reader.pipeline.profiles, wanted.action_profile_id, "action profile"):
        like = SelectorGroup(profile.name, wanted.group_id)
        for group in await reader.pick(partial(_one_or_all, ItemKind.GROUP, like)):
            if isinstance(group, SelectorGroup):
                yield p4r.Entity(action_profile_group=profiles.write_group(profile, group))


def _one_or_all(
    kind: ItemKind, like: ProfileMember | SelectorGroup, view: ContentsView
) -> Iterable[Entity | None]:
    return [view.find(like)] if like.id else view.all_in(Space(kind, like.profile))


# Multicast groups and clone sessions


def _plan_replicas(
    pipeline: PipelineInfo, verb: Verb, message: p4r.PacketReplicationEngineEntry
) -> UpdatePlan:
    rows = replication.read_rows(message, pipeline.fan_out_tables, has_string_ports=pipeline.has_string_ports)
    if not rows and verb is not Verb.DELETE:
        why = "The program's clones did not fit and are left out, so a session would do nothing."
        raise GRPCError(Status.FAILED_PRECONDITION, why)
    before = None
    if message.HasField("clone_session_entry") and not message.clone_session_entry.session_id:
        before = partial(_require_session_0, rows)
    updates = (Update(verb, row) for row in rows)
    return UpdatePlan(before, next(updates, None), alike=tuple(updates))


def _require_session_0(rows: list[TableEntry], view: ContentsView) -> None:
    """P4Runtime has no session 0. An entries file has, and such a session can be changed but not made."""
    if not any(map(view.find, rows)):
        raise invalid("A clone session's id cannot be 0.")


async def _read_replicas(
    reader: EntityReader, wanted: p4r.PacketReplicationEngineEntry
) -> AsyncIterator[p4r.Entity]:
    held, kind = reader.pipeline.fan_out_tables, wanted.WhichOneof("type")
    numbers = {}
    if kind != "clone_session_entry" and p4.MULTICAST_GROUPS in held:
        numbers[p4.MULTICAST_GROUPS] = wanted.multicast_group_entry.multicast_group_id
    sessions = [name for name in held if name != p4.MULTICAST_GROUPS]
    if kind != "multicast_group_entry" and sessions:
        numbers[sessions[0]] = wanted.clone_session_entry.session_id
    for table, number in numbers.items():
        for row in await reader.pick(partial(ContentsView.all_in, space=Space(ItemKind.ROW, table))):
            if isinstance(row, TableEntry) and (not number or row.match[0].matches(number)):
                yield p4r.Entity(packet_replication_engine_entry=replication.write_row(row))
            await reader.pace.step()


# Meters


def _plan_meter(pipeline: PipelineInfo, verb: Verb, message: p4r.MeterEntry) -> UpdatePlan:
    _require_modify(verb, "meter")
    meter = by_id(pipeline.meters, message.meter_id, "meter")
    # The last cell goes first, since a version that still serves may have a smaller meter.
    indexes = arrays.cells_to_read(meter.cells, message)[::-1]
    meters.refuse_colour_counts(message)
    config = meters.read_config(message.config) if message.HasField("config") else None
    if meter.rates_table is None:
        return UpdatePlan(settings=_naming_meter(meter.cells.name)) if config else UpdatePlan()
    fill = MeterFill(meter.rates_table, indexes, config)
    return UpdatePlan(update=next(iter(fill), None), alike=replace(fill, indexes=indexes[1:]))


async def _read_meters(reader: EntityReader, wanted: p4r.MeterEntry) -> AsyncIterator[p4r.Entity]:
    meters.refuse_colour_counts(wanted)
    for meter in chosen(reader.pipeline.meters, wanted.meter_id, "meter"):
        configs: Iterable[tuple[int, p4.MeterConfig | None]]
        if meter.rates_table is None:
            configs = ((index, None) for index in arrays.cells_to_read(meter.cells, wanted))
        else:
            rows = await reader.pick(
                partial(_rates, meter.rates_table, arrays.read_index(meter.cells, wanted))
            )
            configs = (p4.rates_in(row.match, row.calls) for row in rows if isinstance(row, TableEntry))
        for index, config in configs:
            message = p4r.MeterEntry(
                meter_id=meter.cells.id, index=p4r.Index(index=index), config=meters.write_config(config)
            )
            yield p4r.Entity(meter_entry=message)


def _plan_direct_meter(pipeline: PipelineInfo, verb: Verb, message: p4r.DirectMeterEntry) -> UpdatePlan:
    _require_modify(verb, "meter")
    entry = message.table_entry
    table = by_id(pipeline.tables, entry.table_id, "table")
    meter = tables.require_meter(table, entry)
    meters.refuse_colour_counts(message)
    config = meters.read_config(message.config) if message.HasField("config") else None
    row = TableEntry(
        table.name, tables.read_match(table, entry), tables.read_priority(table, entry), meter_config=config
    )
    if config and not table.signature.rates_table:
        without_rates = Update(verb, replace(row, meter_config=None), Keeps.ALL_BUT_RATES)
        return UpdatePlan(update=without_rates, settings=_naming_meter(meter))
    return UpdatePlan(update=Update(verb, row, Keeps.ALL_BUT_RATES))


async def _read_direct_meters(
    reader: EntityReader, wanted: p4r.DirectMeterEntry
) -> AsyncIterator[p4r.Entity]:
    meters.refuse_colour_counts(wanted)
    entry = wanted.table_entry
    for table in _tables_to_read(reader.pipeline, entry):
        if table.meter or entry.table_id:
            tables.require_meter(table, entry)
            async for row in _rows_with_resources(reader, table, entry):
                message = p4r.DirectMeterEntry(config=meters.write_config(row.meter_config))
                tables.write_key(table, row, message.table_entry)
                yield p4r.Entity(direct_meter_entry=message)


def _naming_meter(name: str) -> p4.Settings:
    return p4.Settings(rated_meters=frozenset({name}))


def _rates(table: str, index: int | None, view: ContentsView) -> Iterable[Entity | None]:
    if index is None:
        return view.all_in(Space(ItemKind.ROW, table))
    return [view.find(TableEntry(table, p4.rate_row(index, None).match))]


# Digests and value sets


def _plan_digest(pipeline: PipelineInfo, verb: Verb, message: p4r.DigestEntry) -> UpdatePlan:
    digest = by_id(pipeline.digests, message.digest_id, "digest")
    config = p4.DigestConfig() if verb is Verb.DELETE else digests.read_config(message)
    if digest.table is not None:
        return UpdatePlan(update=Update(verb, digest.row(config)))
    if verb is not Verb.INSERT:
        raise GRPCError(Status.NOT_FOUND, f"Digest {digest.name!r} is not turned on.")
    return UpdatePlan(settings=p4.Settings(digests=frozenset({digest.name})))


async def _read_digests(reader: EntityReader, wanted: p4r.DigestEntry) -> AsyncIterator[p4r.Entity]:
    for digest in chosen(reader.pipeline.digests, wanted.digest_id, "digest"):
        if config := await reader.pick(digest.config_in):
            yield p4r.Entity(digest_entry=digests.write_config(digest, config))


def _plan_value_set(pipeline: PipelineInfo, verb: Verb, message: p4r.ValueSetEntry) -> UpdatePlan:
    """Plan a write to a value set. Its members are cases of the parser, so this always edits the program."""
    if verb is not Verb.MODIFY:
        raise invalid("A value set always exists, and can only be modified.")
    value_set = by_id(pipeline.value_sets, message.value_set_id, "value set")
    members = value_sets.read_members(value_set, message)
    return UpdatePlan(settings=p4.Settings(value_sets={value_set.name: members}))


async def _read_value_sets(reader: EntityReader, wanted: p4r.ValueSetEntry) -> AsyncIterator[p4r.Entity]:
    for value_set in chosen(reader.pipeline.value_sets, wanted.value_set_id, "value set"):
        yield p4r.Entity(value_set_entry=value_sets.write_members(value_set))


# Counters and registers


def _plan_counter(pipeline: PipelineInfo, verb: Verb, message: p4r.CounterEntry) -> UpdatePlan:
    _require_modify(verb, "counter")
    counter = by_id(pipeline.counters, message.counter_id, "counter")
    index, count = arrays.read_index(counter, message), arrays.read_count(message.data)
    if not message.HasField("data"):
        return UpdatePlan()
    indexes = arrays.cells_to_write(counter, index, is_zero=not any(count))
    return UpdatePlan(counter=cells.CounterWrite(counter.name, indexes, count))


async def _read_counters(reader: EntityReader, wanted: p4r.CounterEntry) -> AsyncIterator[p4r.Entity]:
    for counter in chosen(reader.pipeline.counters, wanted.counter_id, "counter"):
        for index in arrays.cells_to_read(counter, wanted):
            message = p4r.CounterEntry(counter_id=counter.id, index=p4r.Index(index=index))
            arrays.write_count(await reader.count(counter.name, index), message.data)
            yield p4r.Entity(counter_entry=message)


def _plan_register(pipeline: PipelineInfo, verb: Verb, message: p4r.RegisterEntry) -> UpdatePlan:
    _require_modify(verb, "register")
    register = by_id(pipeline.registers, message.register_id, "register")
    index, value = arrays.read_index(register, message), arrays.read_value(register, message.data)
    indexes = arrays.cells_to_write(register, index, is_zero=not value)
    return UpdatePlan(register=registers.RegisterWrite(register.name, indexes, value))


async def _read_registers(reader: EntityReader, wanted: p4r.RegisterEntry) -> AsyncIterator[p4r.Entity]:
    switch = reader.switch
    for register in chosen(reader.pipeline.registers, wanted.register_id, "register"):
        indexes = arrays.cells_to_read(register, wanted)
        try:
            wanted_cells = registers.cells_to_read(
                switch.leader.state, switch.deployment, register.name, indexes
            )
        except ConflictError as error:
            raise GRPCError(Status.FAILED_PRECONDITION, str(error)) from None
        found = registers.each_cell(switch.leader, switch.deployment, wanted_cells, reader.copied_registers)
        served = await reader.served_members(register)
        async for index, value in found:
            data = arrays.write_value(served.get(value, register), value)
            message = p4r.RegisterEntry(register_id=register.id, index=p4r.Index(index=index), data=data)
            yield p4r.Entity(register_entry=message)


def _require_modify(verb: Verb, noun: str) -> None:
    if verb is not Verb.MODIFY:
        raise invalid(f"A {noun}'s cells always exist, and can only be modified.")


# The table of kinds


class EntityKind(NamedTuple):
    plan: Callable[[PipelineInfo, Verb, Any], UpdatePlan]
    read: Callable[[EntityReader, Any], AsyncIterator[p4r.Entity]]


def _unsupported(things: str) -> EntityKind:
    """Build a kind whose writes are rejected and whose reads are empty.

    Reads must succeed, since controllers read every kind when they clear a switch.
    """

    def plan(_pipeline: PipelineInfo, _verb: Verb, _message: object) -> UpdatePlan:
        raise GRPCError(Status.UNIMPLEMENTED, f"{things} are not supported.")

    async def read(_reader: EntityReader, _wanted: object) -> AsyncIterator[p4r.Entity]:
        for entity in list[p4r.Entity]():
            yield entity

    return EntityKind(plan, read)


KINDS: Mapping[str, EntityKind] = {
    "table_entry": EntityKind(_plan_table_entry, _read_table_entries),
    "direct_counter_entry": EntityKind(_plan_direct_counter, _read_direct_counters),
    "action_profile_member": EntityKind(_plan_member, _read_members),
    "action_profile_group": EntityKind(_plan_group, _read_groups),
    "counter_entry": EntityKind(_plan_counter, _read_counters),
    "register_entry": EntityKind(_plan_register, _read_registers),
    "packet_replication_engine_entry": EntityKind(_plan_replicas, _read_replicas),
    "meter_entry": EntityKind(_plan_meter, _read_meters),
    "direct_meter_entry": EntityKind(_plan_direct_meter, _read_direct_meters),
    "digest_entry": EntityKind(_plan_digest, _read_digests),
    "value_set_entry": EntityKind(_plan_value_set, _read_value_sets),
    "extern_entry": _unsupported("Externs"),
}
"""By the name of the case of an `Entity`."""


def kind_of(entity: p4r.Entity) -> tuple[EntityKind, Any]:
    """Return an entity's kind, and the message inside it."""
    name = entity.WhichOneof("entity")
    if name is None:
        raise invalid("The entity is empty.")
    return KINDS[name], getattr(entity, name)
