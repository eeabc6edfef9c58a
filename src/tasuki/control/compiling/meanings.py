"""Finds the stored numbers that would stand for other names after an edit. It runs in a worker.

Cells and rows hold an enum's member, or a translated string, as a number that no edit changes.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.compiling.request import Request, read_request
from tasuki.entries import Catalog, Schema, Space, items
from tasuki.entries.edits import Merged, Serving, SetAside
from tasuki.entries.enum_members import MemberNumbers, members_in_row
from tasuki.entries.following import Follower
from tasuki.entries.merging import writes_in
from tasuki.entries.rows import ITEMS_IN_A_STEP, Row, Steps
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.p4.bmv2.enums import Enums, Holder, holders_of_enums
from tasuki.p4.key_conversion import CannotFollowError
from tasuki.p4runtime.strings import FieldTypes, Numbers, carried_over, fields_set_aside
from tasuki.rollout.model.deployment_records import DisputedNumbers

Moved = Mapping[Holder, Mapping[int, str]]
"""For each place that holds an enum, the members that get other numbers, by their present numbers."""
_REMEDY = "since that gets another number. Add members at the end, or give them values."


@dataclass(frozen=True, slots=True)
class MovedMembers:
    """What an edit moves of the version that serves, and of the latest one."""

    of_serving: Moved = field(default_factory=dict)
    """With the members that the latest version appends, since those can be written already."""
    of_latest: Moved = field(default_factory=dict)
    disputed: DisputedNumbers = ()

    def __bool__(self) -> bool:
        return bool(self.of_serving or self.of_latest)


def moved_members(name: str, serving: bytes, latest: bytes, body: bytes) -> MovedMembers:
    """Compare a document's enums with those of the version that serves, and of the latest one."""
    served, last, new = (read_request(name, each) for each in (serving, latest, body))
    if any(_moved_by_enum(each.enums, new.enums) for each in (served, last)):
        try:
            new.load_program()  # Only a sound program can be searched.
        except UnsupportedError:  # The compiler refuses it, with the reason.
            return MovedMembers()
    of_serving, of_latest, unwritable = _moved(served, new), _moved(last, new), dict(_disputed(served, last))
    for holder, members in of_latest.items():
        for number in members.keys() - set(unwritable.get(holder, ())):
            of_serving.setdefault(holder, {}).setdefault(number, members[number])
    return MovedMembers(of_serving, of_latest, _disputed(served, new))


def _disputed(one: Request, other: Request) -> DisputedNumbers:
    there, back = _moved(one, other), _moved(other, one)
    return tuple(
        (holder, tuple(sorted({*there.get(holder, ()), *back.get(holder, ())})))
        for holder in sorted({*there, *back})
    )


def _moved(old: Request, new: Request) -> dict[Holder, dict[int, str]]:
    by_enum, moved = _moved_by_enum(old.enums, new.enums), dict[Holder, dict[int, str]]()
    for holder, enums in holders_of_enums(old.program, new.program).items() if by_enum else ():
        moved[holder] = {n: member for enum in enums for n, member in by_enum.get(enum, {}).items()}
    for register in old.enum_members.keys() & new.enum_members.keys():
        moved["register", register] = _moved_among(old.enum_members[register], new.enum_members[register])
    return {holder: members for holder, members in moved.items() if members}


def _moved_by_enum(old: Enums, new: Enums) -> dict[str, dict[int, str]]:
    """An enum that is gone counts as renamed to the new one that has most of its members."""
    added, moved = [new[name] for name in new if name not in old], {}
    for name, members in old.items():
        successor = new.get(name) or max(added, key=lambda each: len({*each} & {*members}), default=())
        moved[name] = _moved_among(members, successor)
    return {name: members for name, members in moved.items() if members}


def _moved_among(old: Sequence[str], new: Iterable[str]) -> dict[int, str]:
    """A removed member counts as moved if another takes its number. A renamed one does not."""
    numbers = {member: number for number, member in enumerate(new)}
    moves = ((number, numbers.get(member, number)) for number, member in enumerate(old))
    return {each: old[each] for move in moves if move[0] != move[1] for each in move if each < len(old)}


def renumbered_cells(moved: Moved) -> tuple[Reason, ...]:
    """Give a reason for each register of which a member gets another number."""
    message = f"Cells of register {{}} that hold {{}} would hold another member, {_REMEDY}"
    return tuple(
        Reason(DATA_LOSS, message.format(name, members[min(members)]), subjects=(name,))
        for (kind, name, *_), members in sorted(moved.items())
        if kind == "register"
    )


def renumbered_rows(
    moved: MovedMembers, merged: Merged, file: Catalog, kept_from: Serving | None
) -> Steps[tuple[Reason, ...]]:
    """Give a reason for each table or profile in which a write would be to another member.

    The new `file` speaks for its own rows. An edit that keeps all entries gives those that serve as
    `kept_from`. Any other row that it keeps is a held file's, and has the latest version's numbers.
    """
    schema, step = merged.catalog.schema, items.Step(ITEMS_IN_A_STEP)
    members: dict[Space, str] = {}
    for set_aside in filter(None, (merged.set_aside, merged.stranded)):
        members |= yield from _displaced(moved, set_aside, file)
    back = Follower(schema, (kept_from.catalog if kept_from else file).schema, drops_arguments=True)
    for space, rows in (yield from writes_in(merged.result, schema, file)).writes.items():
        for key, row in rows.items():
            if step.is_full_after(None):
                yield
            own = moved.of_serving
            if kept_from and not (row and _has_row(kept_from, back, space, key, row)):
                own = moved.of_latest if row else {}
            if found := next(members_in_row(own, schema, space, key, row.body if row else None), None):
                members[space] = own[found[0]][found[1]]
                break
    message = f"Written rows of {{}} that have {{}} would have another member, {_REMEDY}"
    reasons = {s.name: Reason(DATA_LOSS, message.format(s, members[s]), subjects=(s.name,)) for s in members}
    return tuple(reasons.values())


def _has_row(serving: Serving, follower: Follower, space: Space, key: bytes, row: Row) -> bool:
    try:
        value = serving.contents.get(space, own_key := follower.key(space, key))
    except CannotFollowError:
        return False
    if value is None or items.sources_in(row.body):
        return value is not None
    try:
        return items.body_in(value) == follower.body(space, own_key, row.body)
    except CannotFollowError:
        return False


def _displaced(moved: MovedMembers, set_aside: SetAside, file: Catalog) -> Steps[dict[Space, str]]:
    """Find the writes that give way to the file, perhaps only because its rows have moved with a member."""
    members, disputed, step = {}, dict(moved.disputed), items.Step(ITEMS_IN_A_STEP)

    def first_in(
        wanted: MemberNumbers, schema: Schema, space: Space, keys: Iterable[bytes]
    ) -> Steps[tuple[Holder, int] | None]:
        for key in keys:
            if step.is_full_after(None):
                yield
            if found := next(members_in_row(wanted, schema, space, key), None):
                return found
        return None

    for space, rows in set_aside.writes.items():
        found = yield from first_in(moved.of_serving, set_aside.schema, space, rows)
        if found and (yield from first_in(disputed, file.schema, space, file.base.get(space, ()))):
            members[space] = moved.of_serving[found[0]][found[1]]
    return members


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
