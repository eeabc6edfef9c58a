"""Gives a batch's new strings their numbers, durably, before it is written. See `p4runtime/strings.py`.

Entries have only the numbers. So a string keeps its number for as long as any entry that has the number can
be matched or read: in the latest version, in an older one that serves, or after an undo has brought it back.
"""

import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator
from functools import partial
from itertools import chain

from finsy.proto import p4r

from tasuki import p4
from tasuki.control.p4runtime.switch import Switch
from tasuki.control.pacing import Pace
from tasuki.entries import DefaultAction, Kind, Member, Schema, Space, TableEntry, View, items
from tasuki.entries.merging import SetAside
from tasuki.entries.updates import Entity
from tasuki.errors import NotFoundError
from tasuki.p4runtime.pipeline import Pipeline
from tasuki.p4runtime.strings import Numbers, with_numbers_for
from tasuki.rollout import Situation, State

_Entries = tuple[Schema, Iterable[Entity]]


@contextlib.asynccontextmanager
async def numbered(switch: Switch, updates: Iterable[p4r.Update]) -> AsyncIterator[None]:
    """Give a batch's strings their numbers, and reserve the numbers while the context writes the batch.

    Once a type's numbers run out, the numbers that no entry has any more are freed.
    """
    pipeline = (await switch.config()).pipeline
    if not pipeline.strings:
        yield
        return
    wanted, pace = [], Pace()
    for update in updates:
        if update.type != p4r.Update.DELETE:
            wanted += [(place.type, place.value) for place in pipeline.strings.places(update.entity)]
        await pace.step()
    async with switch.controllers.strings_turn:
        before = switch.translator(pipeline).numbers
        after, has_all = with_numbers_for(wanted, before)
        if not has_all:
            after, _ = with_numbers_for(wanted, before, await _numbers_in_use(switch))
        if after != before:
            await switch.leader.change(partial(_store, deployment=switch.found.id, numbers=after))
        yield


async def _numbers_in_use(switch: Switch) -> dict[str, set[int]]:
    """Return, by type, the numbers in all entries that are present or that an undo can bring back.

    An edit moves entries between the two, so the search starts again if one was acknowledged meanwhile.
    """
    while True:
        deployment, types = switch.deployment, _StringTypes()
        kept = list(switch.leader.state.versions.of(deployment.id).values())
        found = await switch.leader.entries.read_each(deployment, _present_entries)
        for version in kept:
            # A version that is damaged in the store cannot be brought back by an undo.
            with contextlib.suppress(NotFoundError):
                if version.set_aside:
                    found.append(_discarded_entries(await switch.leader.blobs.get(version.set_aside)))
            with contextlib.suppress(NotFoundError, KeyError):
                types.add((await switch.config(version.number)).pipeline)
        if switch.deployment.version == deployment.version:
            break
    in_use, pace = defaultdict[str, set[int]](set), Pace()
    for schema, entities in found:
        for entity in entities:
            for name, number in types.numbers_in(entity, schema):
                in_use[name].add(number)
            await pace.step()
    return in_use


def _present_entries(view: View) -> _Entries:
    schema = view.schema
    spaces = [Space(Kind.ROW, name) for name in schema.tables]
    spaces += [Space(Kind.MEMBER, name) for name in schema.profiles]
    return schema, chain(*map(view.all_in, spaces), [view.default_of(name) for name in schema.tables])


def _discarded_entries(blob: bytes) -> _Entries:
    aside = SetAside.decode(blob)
    rows = ((space, key, row) for space, writes in aside.writes.items() for key, row in writes.items())
    tables = aside.schema.tables
    return aside.schema, (items.unpack(space, key, row.body, tables) for space, key, row in rows if row)


class _StringTypes:
    """The string types that some versions give to keys and parameters, which are matched by name."""

    def __init__(self) -> None:
        self._of_keys = defaultdict[tuple[str, str], set[str]](set)
        self._of_parameters = defaultdict[tuple[str, str], set[str]](set)

    def add(self, pipeline: Pipeline) -> None:
        for table in pipeline.tables.values():
            for field, key in zip(table.fields, table.signature.keys, strict=True):
                if of := pipeline.strings.keys.get((table.id, field.id)):
                    self._of_keys[table.name, key.name].add(of.name)
            for action in table.actions.values():
                for number, parameter in action.parameters.items():
                    if of := pipeline.strings.parameters.get((action.id, number)):
                        self._of_parameters[action.name, parameter.name].add(of.name)

    def numbers_in(self, entity: Entity, schema: Schema) -> Iterator[tuple[str, int]]:
        """Yield the name of a type, and a number of that type, for each string in an entity."""
        match entity:
            case TableEntry():
                table, calls = schema.tables[entity.table], entity.calls
                for key, part in zip(table.keys, entity.match, strict=True):
                    if isinstance(part, p4.Masked):
                        yield from ((name, part.value) for name in self._of_keys[table.name, key.name])
            case DefaultAction(call=p4.Call() as call):
                table, calls = schema.tables[entity.table], (call,)
            case Member(call=p4.Call() as call):
                table, calls = schema.tables[schema.profiles[entity.profile].tables[0]], (call,)
            case _:
                return
        for call in calls:
            for parameter, number in zip(table.actions.get(call.action, ()), call.arguments, strict=False):
                yield from ((name, number) for name in self._of_parameters[call.action, parameter.name])


def _store(given: Situation, deployment: str, numbers: Numbers) -> State:
    state = given.draft().state
    if deployment in state.deployments:
        state.strings[deployment] = numbers
    return state
