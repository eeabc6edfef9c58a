"""Finds the ids that mean one thing in one P4Info and another in the next.

Without `@id`, p4c numbers keys and parameters by their places, so an edit that reorders them swaps their ids.
"""

from collections.abc import Iterator

from google.protobuf.message import Message

from tasuki.p4runtime.pipeline import PipelineInfo

Id = tuple[str, int]
"""The name of the field that has an id in a message, such as `table_id`, and the id."""


def renumbered_ids(old: PipelineInfo, new: PipelineInfo) -> set[Id]:
    """Return the ids that name something else now, or one of whose keys' or parameters' ids does."""
    if old is new:
        return set()
    before = dict(_names_in(old))
    return {whole for (whole, part), name in _names_in(new) if before.get((whole, part), name) != name}


def ids_in(message: Message) -> Iterator[Id]:
    for field, value in message.ListFields():
        if field.message_type:
            for each in [value] if isinstance(value, Message) else value:
                yield from ids_in(each)
        elif field.name.endswith("_id"):
            yield field.name, value


def _names_in(pipeline: PipelineInfo) -> Iterator[tuple[tuple[Id, int | None], str]]:
    """Yield each thing's name by its id, and each key's or parameter's by its own id as well."""
    for table in pipeline.tables.values():
        yield (("table_id", table.id), None), table.name
        for field, key in zip(table.fields, table.signature.keys, strict=True):
            yield (("table_id", table.id), field.id), key.name
    actions = {number: each for table in pipeline.tables.values() for number, each in table.actions.items()}
    for action in actions.values():
        yield (("action_id", action.id), None), action.name
        for number, parameter in action.parameters.items():
            yield (("action_id", action.id), number), parameter.name
    names = {
        "action_profile_id": {number: each.name for number, each in pipeline.profiles.items()},
        "counter_id": {number: each.name for number, each in pipeline.counters.items()},
        "register_id": {number: each.name for number, each in pipeline.registers.items()},
        "meter_id": {number: each.cells.name for number, each in pipeline.meters.items()},
        "digest_id": {number: each.name for number, each in pipeline.digests.items()},
        "value_set_id": {number: each.name for number, each in pipeline.value_sets.items()},
    }
    for kind, by_id in names.items():
        yield from ((((kind, number), None), name) for number, name in by_id.items())
