"""Finds the stored numbers that would stand for other names after an edit. It runs in a worker.

Cells and rows hold an enum's member, or a translated string, as a number that no edit changes.
"""

from collections.abc import Callable, Iterator, Mapping
from operator import attrgetter

from tasuki import p4
from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.compiling.request import Request, read_request
from tasuki.entries import Kind, Schema, Space, items
from tasuki.entries.edits import SetAside
from tasuki.entries.rows import ITEMS_IN_A_STEP, Row, Steps
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.p4.bmv2.enums import Holder, holders_of_enums
from tasuki.p4runtime.p4info import Members
from tasuki.p4runtime.strings import FieldTypes, Numbers, carried_over, fields_set_aside

Moved = Mapping[Holder, Mapping[int, str]]
"""For each place that holds an enum, the members that get other numbers, by their present numbers."""
_REMEDY = "since that gets another number. Add members at the end, or give them values."


def moved_members(name: str, serving: bytes, latest: bytes, body: bytes) -> Moved:
    """Compare a document's enums with those that serve.

    Controllers can already write the members that the `latest` document appends.
    """
    served, writable, new = (read_request(name, each) for each in (serving, latest, body))

    def moved_in(members_of: Callable[[Request], Members], enum: str) -> dict[int, str]:
        old, longer = members_of(served).get(enum, ()), members_of(writable).get(enum, ())
        old = longer if longer[: len(old)] == old else old
        numbers = {member: number for number, member in enumerate(members_of(new).get(enum, ()))}
        moves = {number: numbers.get(member, number) for number, member in enumerate(old)}
        # A removed member counts as moved if another takes its number. A renamed one does not.
        return {
            each: old[each]
            for move in moves.items()
            if move[0] != move[1]
            for each in move
            if each < len(old)
        }

    by_enum = {enum: moved_in(attrgetter("enums"), enum) for enum in {*served.enums, *writable.enums}}
    moved: dict[Holder, dict[int, str]] = {}
    for each in (writable, served) if any(by_enum.values()) else ():
        moved |= {holder: by_enum[enum] for holder, enum in holders_of_enums(each.program).items()}
    for register in served.enum_members.keys() & new.enum_members.keys():
        moved["register", register] = moved_in(attrgetter("enum_members"), register)
    return {holder: members for holder, members in moved.items() if members and holder[0] != "field"}


def renumbered_cells(moved: Moved) -> tuple[Reason, ...]:
    """Give a reason for each register of which a member gets another number."""
    message = f"Cells of register {{}} that hold {{}} would hold another member, {_REMEDY}"
    return tuple(
        Reason(DATA_LOSS, message.format(name, members[min(members)]), subjects=(name,))
        for (kind, name, *_), members in sorted(moved.items())
        if kind == "register"
    )


def renumbered_rows(moved: Moved, kept: SetAside) -> Steps[tuple[Reason, ...]]:
    """Give a reason for each table or profile in which a write that is `kept` has a moved member."""
    reasons, step = {}, items.Step(ITEMS_IN_A_STEP)
    for space, rows in kept.writes.items():
        for key, row in () if p4.is_added(space.name) else rows.items():
            if step.is_full_after(None):
                yield
            if member := next(_moved_in_a_row(moved, kept.schema, space, key, row), None):
                message = f"Written rows of {space} that have {member} would have another member, {_REMEDY}"
                reasons[space.name] = Reason(DATA_LOSS, message, subjects=(space.name,))
                break
    return tuple(reasons.values())


def _moved_in_a_row(moved: Moved, schema: Schema, space: Space, key: bytes, row: Row | None) -> Iterator[str]:
    if space.kind is Kind.ROW:
        table = schema.tables[space.name]
        for declared, part in zip(table.keys, items.unpack_row_key(key, table)[0], strict=True):
            members = {} if part == p4.Masked(0, 0) else moved.get(("key", table.name, declared.name), {})
            yield from (member for number, member in members.items() if part.matches(number))
    for call in items.unpack_calls(items.decode_body(row.body).calls) if row else ():
        for parameter, number in zip(schema.actions_of(space)[call.action], call.arguments, strict=True):
            if member := moved.get(("parameter", call.action, parameter.name), {}).get(number):
                yield member


def exchanged_strings(
    name: str, latest: bytes, body: bytes, numbers: Numbers, types: FieldTypes
) -> tuple[Reason, ...] | None:
    """Give a reason for each field that gets a type whose numbers stand for other strings.

    Return None if the edit moves no field to a type that another had, so that no strings could disagree.
    The stored `numbers` follow the `latest` document only once a controller has written a string.
    """
    numbers, types = carried_over(numbers, types, load_config(name, latest).pipeline.strings.types)
    merged, new_types = carried_over(numbers, types, load_config(name, body).pipeline.strings.types)
    moves = {(before, new_types[field]) for field, before in types.items()}
    if len(moves) == len({after for _, after in moves}) and not any(
        map(fields_set_aside, merged.keys() - numbers.keys())
    ):
        return None
    fields = sorted(field for each in merged.keys() - numbers.keys() for field in fields_set_aside(each))
    message = "The {} gets a type that has given its strings' numbers to other strings."
    return tuple(Reason(DATA_LOSS, message.format(field), subjects=(field.split()[1],)) for field in fields)
