"""Records which arguments a write gave that the version which serves has no parameter for.

A version that has yet to serve may have arguments that nobody wrote: its `added_params`, or those that an
undo gave back. The next version may replace such an argument, but never a written one, and a write of the
very same value changes no row. So the write itself leaves a note, beside the row's copy in the older version.

A note is an item in that version's lineage, so it is durable with its write, and compacted like any other.
No switch is sent one, and no later version inherits one.
"""

from collections.abc import Container

import msgspec

from tasuki.entries import items
from tasuki.entries.filling import parameter_name
from tasuki.entries.items import Body, ItemKind, Space
from tasuki.entries.schema import Schema

Arguments = dict[str, list[int | bytes]]
"""By `parameter_name`, the value in each of a row's calls that has the parameter."""


def notes_of(space: Space) -> Space:
    return Space(ItemKind.NOTE, f"{space.kind.value} {space.name}")


def arguments_in(schema: Schema, space: Space, value: bytes, names: Container[str]) -> Arguments:
    """Pick an item's arguments for some parameters. Those of its members are not its own."""
    body, actions, found = items.decode_body(items.body_in(value)), schema.actions_of(space), Arguments()
    for action, arguments in () if body.sources else body.calls:
        for parameter, argument in zip(actions.get(action, ()), arguments, strict=False):
            if (name := parameter_name(action, parameter.name)) in names:
                found.setdefault(name, []).append(argument)
    return found


def note_of(arguments: Arguments) -> bytes | None:
    return items.value_of(0, items.encode_body(Body((), (), items.encode(arguments)))) if arguments else None


def read_note(note: bytes) -> Arguments:
    return msgspec.msgpack.decode(items.decode_body(items.body_in(note)).metadata)  # type: ignore[no-any-return]
