"""Gives a batch's new strings their numbers, durably, before it is written. See `p4runtime/strings.py`.

Entries have only the numbers. So a string keeps its number for as long as any entry that has the number can
be matched or read: in the latest version, in an older one that serves, or after an undo has brought it back.
And no new string gets a number that such an entry has, even if the entry came from a file or over HTTP.
"""

import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain

from finsy.proto import p4r

from tasuki import p4
from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.control.pacing import Pace
from tasuki.control.tenants.undoable import rows_an_undo_may_write
from tasuki.entries import (
    ContentsView,
    DefaultAction,
    ItemKind,
    ProfileMember,
    Schema,
    Space,
    TableEntry,
    items,
)
from tasuki.entries.updates import Entity
from tasuki.entries.written import WrittenRows
from tasuki.errors import NotFoundError, OvertakenError
from tasuki.p4runtime.strings import (
    FieldTypes,
    Numbers,
    StringType,
    carried_over,
    field_name,
    fields_set_aside,
    with_numbers_for,
    with_strings_written,
)
from tasuki.rollout import Situation, State

_Entries = tuple[Schema, Iterable[Entity]]


@contextlib.asynccontextmanager
async def numbered(switch: TenantSwitch, updates: Iterable[p4r.Update]) -> AsyncIterator[None]:
    """Give a batch's strings their numbers, and reserve the numbers while the context writes the batch.

    Once a type's numbers run out, the numbers that no entry has any more are freed.
    """
    if not (await switch.config()).pipeline.strings:
        yield
        return
    async with switch.controllers.strings_turn:
        while True:
            with contextlib.suppress(OvertakenError):
                await _store_numbers(switch, updates)
                break
        yield


async def _store_numbers(switch: TenantSwitch, updates: Iterable[p4r.Update]) -> None:
    """Raise `OvertakenError` if an edit comes in between, which was checked against the earlier strings."""
    version = switch.deployment.version
    pipeline, wanted, pace = (await switch.config(version)).pipeline, [], Pace()
    for update in updates:
        if update.type != p4r.Update.DELETE:
            wanted += [(place.type, place.value) for place in pipeline.strings.places(update.entity)]
        await pace.step()
    state, deployment = switch.leader.state, switch.found.id
    numbers, types = stored = state.strings.get(deployment, {}), state.string_types.get(deployment, {})
    if not pipeline.strings.types.items() <= types.items():
        kept = await _types_in_kept_versions(switch, numbers, types)
        numbers, types = carried_over(numbers, kept, pipeline.strings.types)
        switch.controllers.numbers_in_use.clear()
    if any(text not in numbers.get(of.name, {}) or numbers[of.name][text] >> of.bits for of, text in wanted):
        numbers = await _with_new_strings(switch, wanted, numbers, types)
    numbers = with_strings_written(wanted, numbers)
    if (numbers, types) != stored:
        await switch.leader.change(partial(_store, deployment, version, numbers, types))


async def _types_in_kept_versions(switch: TenantSwitch, numbers: Numbers, stored: FieldTypes) -> FieldTypes:
    """Return the stored types of the fields that any kept version has.

    A field with no stored type has that of the latest version in which its type has strings.
    """
    types: dict[str, str] = {}
    for number in sorted(each.number for each in switch.leader.state.versions.of(switch.found.id).values()):
        # A version that is damaged in the store cannot be brought back by an undo.
        with contextlib.suppress(NotFoundError, KeyError):
            for field, name in (await switch.config(number)).pipeline.strings.types.items():
                if name in numbers or field in stored:
                    types[field] = stored.get(field, name)
    return types


async def _with_new_strings(
    switch: TenantSwitch, wanted: Sequence[tuple[StringType, bytes]], numbers: Numbers, types: FieldTypes
) -> Numbers:
    """Only edits and HTTP writes add numbers that no string has, so a search holds until one is made."""
    moment = switch.deployment.version, switch.leader.entries.documents_written[switch.found.id]
    if (in_use := switch.controllers.numbers_in_use.get(moment)) is not None:
        after, has_all = with_numbers_for(wanted, numbers, in_use)
        if has_all:
            return after
    in_use = await _numbers_in_use(switch, numbers, types)
    switch.controllers.numbers_in_use = {moment: in_use}
    after, has_all = with_numbers_for(wanted, numbers, in_use)
    return after if has_all else with_numbers_for(wanted, numbers, in_use, frees=True)[0]


async def _numbers_in_use(switch: TenantSwitch, numbers: Numbers, types: FieldTypes) -> dict[str, set[int]]:
    """Return, by type, the numbers in all entries that are present or that an undo can bring back.

    An edit moves entries between the two, so the search starts again if one was acknowledged meanwhile.
    """
    while True:
        deployment = switch.deployment
        kept = list(switch.leader.state.versions.of(deployment.id).values())
        found = await switch.leader.entries.read_each(deployment, partial(_present_entries, types))
        found += map(_entries_in, await rows_an_undo_may_write(switch.leader.blobs, kept))
        if switch.deployment.version == deployment.version:
            break
    in_use, pace = defaultdict[str, set[int]](set), Pace()
    names = defaultdict(list, {field: [name] for field, name in types.items()})
    for name in numbers:
        for field in fields_set_aside(name):
            names[field].append(name)
    for schema, entities in found:
        for entity in entities:
            for field, number in _numbers_in(entity, schema):
                for name in names[field]:
                    in_use[name].add(number)
            await pace.step()
    return in_use


def _present_entries(types: FieldTypes, view: ContentsView) -> _Entries:
    schema = view.schema
    spaces = [
        Space(ItemKind.ROW, name) for name, table in schema.tables.items() if _has_strings(table, types)
    ]
    spaces += [Space(ItemKind.MEMBER, name) for name in schema.profiles]
    return schema, chain(*map(view.all_in, spaces), [view.default_of(name) for name in schema.tables])


def _has_strings(table: p4.TableSignature, types: FieldTypes) -> bool:
    fields = [field_name("key", table.name, key.name) for key in table.keys]
    for action, parameters in table.actions.items():
        fields += [field_name("parameter", action, each.name) for each in parameters]
    return not types.keys().isdisjoint(fields)


def _entries_in(written: WrittenRows) -> _Entries:
    rows = ((space, key, row) for space, writes in written.by_space() for key, row in writes.items() if row)
    return written.schema, (
        items.unpack(space, key, row.body, written.schema.tables) for space, key, row in rows
    )


def _numbers_in(entity: Entity, schema: Schema) -> Iterator[tuple[str, int]]:
    """Yield the `field_name` and the value of each key and parameter of an entity."""
    match entity:
        case TableEntry():
            table, calls = schema.tables[entity.table], entity.calls
            for key, part in zip(table.keys, entity.match, strict=True):
                if isinstance(part, p4.Masked):
                    yield field_name("key", table.name, key.name), part.value
        case DefaultAction():
            table, calls = schema.tables[entity.table], entity.calls
        case ProfileMember(call=p4.Call() as call):
            table, calls = schema.tables[schema.profiles[entity.profile].tables[0]], (call,)
        case _:
            return
    for call in calls:
        for parameter, number in zip(table.actions.get(call.action, ()), call.arguments, strict=False):
            yield field_name("parameter", call.action, parameter.name), number


def _store(deployment: str, version: int, numbers: Numbers, types: FieldTypes, given: Situation) -> State:
    state = given.draft().state
    if deployment in state.deployments:
        if state.deployments[deployment].version != version:
            raise OvertakenError("An edit has changed the program.")
        state.strings[deployment], state.string_types[deployment] = numbers, types
    return state
