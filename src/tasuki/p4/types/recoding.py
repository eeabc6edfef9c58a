"""Compares the types that one holder has in two versions. Rows, counts, value sets and cells all ask here.

**A stored number follows an edit only as the number that has the same meaning afterwards.**

| the holder is | a number |
|---|---|
| an enum in both versions | follows its member's name, and is lost if that member is gone |
| perhaps an enum | is lost if it would have to change, or be lost, under any enum that it may be |
| perhaps given members that have no names | is lost if it is one of them, and the same code now has others |
| given its meaning by `const`s | is lost if it was written, and is the old or new value of one that changes |
| an enum without values in only one version | is lost |
| signed in either version | keeps its value, and is lost if the new type lacks that value |
| perhaps signed, and of another width | is lost if it has the narrower type's top bit, or a higher one |

Names show nothing where a member is renamed, or where it is unknown whether a holder is an enum. The numbers
are then kept if the two programs treat each of them alike: they have the same code, and the holder meets the
same constants in it.
"""

from collections.abc import Iterator, Mapping
from functools import cached_property

from msgspec.structs import replace

from tasuki.p4.types.description import ERROR, Enum, NamedConstants, Types, UnnamedMembers, ValueType
from tasuki.p4.types.sites import changed_numbers
from tasuki.values.digests import digest
from tasuki.values.records import Record

_ASK_FOR_THE_SOURCE = (
    "p4c's JSON does not give the type. To settle it, apply the present program from its .p4 source, and "
    "then this edit from its own"
)


class Recoding(Record, frozen=True, omit_defaults=True, dict=True):
    """What becomes of one holder's numbers.

    `moved` has a member's old number, its new number and its name. `lost` has the numbers that cannot follow,
    each with its member's name, if it has one. They are lost only `for_doubt` if the holder may be no enum.
    `retyped` says why no number can follow. `signs` says whether the old and the new type are signed, with
    None for a sign that is unknown, and is given with `bits` only if the signs matter.
    A recoding must differ from its reverse, or a table's keys would look unchanged. Where no member's name
    sees to that, `origin` has a digest of the old members.
    """

    moved: tuple[tuple[int, int, str], ...] = ()
    lost: tuple[tuple[int, str], ...] = ()
    for_doubt: bool = False
    retyped: str = ""
    bits: tuple[int, int] = (0, 0)
    signs: tuple[bool | None, bool | None] = (False, False)
    origin: str = ""

    @cached_property
    def changed_members(self) -> dict[int, str]:
        """Name the member of each number that moves or is lost."""
        return {number: name for number, _, name in self.moved} | dict(self.lost)

    @cached_property
    def _new_numbers(self) -> dict[int, int]:
        return {number: new_number for number, new_number, _ in self.moved}

    @property
    def changes_sign(self) -> bool:
        return self.signs in ((True, False), (False, True))

    def why_lost(self, number: int) -> str | None:
        if self.retyped:
            return self.retyped
        if number in self._new_numbers:
            return None
        if (member := self.changed_members.get(number)) is None:
            return self._why_out_of_range(number)
        if self.for_doubt:
            named = f"the member {member}" if member else "a value"
            return f"{number} may be {named} of an enum that has changed. {_ASK_FOR_THE_SOURCE}"
        return f"the member {member} is gone" if member else f"{number} becomes another member's number"

    def new_number(self, number: int) -> int:
        """Convert a number that is not lost."""
        if number in self._new_numbers:
            return self._new_numbers[number]
        return self._value(number) % (1 << self.bits[1]) if self.signs[0] else number

    def _why_out_of_range(self, number: int) -> str | None:
        if self.signs == (False, False):
            return None
        if None in self.signs:
            return (
                f"{number} may be negative. {_ASK_FOR_THE_SOURCE}" if number >> min(self.bits) - 1 else None
            )
        bits, is_signed, value = self.bits[1], self.signs[1], self._value(number)
        lowest = -(1 << bits - 1) if is_signed else 0
        if lowest <= value < lowest + (1 << bits):
            return None
        return f"{'int' if is_signed else 'bit'}<{bits}> has no value {value}"

    def _value(self, number: int) -> int:
        return number - (1 << self.bits[0]) if self.signs[0] and number >> self.bits[0] - 1 else number


_UNCHANGED = Recoding()


def recoding_between(
    old: Types,
    new: Types,
    holders: tuple[str, str],
    bits: tuple[int, int],
    *,
    keeps_unknown_members: bool = False,
    is_written: bool = False,
) -> Recoding | None:
    """Return None if every number that fits both widths stays as it is.

    A version that serves beside a later one `keeps_unknown_members` of the later one, under their numbers,
    unless it uses those for other members. A number `is_written` unless it comes from a file, which the edit
    brings along with its `const`s.
    """
    if not (old.is_described and new.is_described):
        return None
    before, after = old.of(holders[0]), new.of(holders[1])
    members = _UNCHANGED
    if before.enums or after.enums:
        members = _of_members(old, new, before, after, keeps_unknown_members)
    if members == _UNCHANGED and before.unnamed and after.unnamed:
        members = _of_unnamed_members(before.unnamed, after.unnamed)
    if members == _UNCHANGED and is_written and before.named_constants and after.named_constants:
        members = _of_named_constants(before.named_constants, after.named_constants)
    if (signs := _signs(before, after, bits)) is None:
        return None if members == _UNCHANGED else members
    return replace(members, bits=bits, signs=signs)


def why_rates_are_lost(old: Types, new: Types, meter: str, new_meter: str) -> str | None:
    before, after = old.units.get(meter), new.units.get(new_meter)
    if before is None or after is None or before == after:
        return None
    return f"meter {new_meter} would take rates in {before} for rates in {after}"


def counters_of_other_tables(old: Types, new: Types) -> Iterator[tuple[str, str, str]]:
    """Yield each direct counter that goes to another table, with both tables' names.

    A table that is gone and one that is new count as one table that is renamed.
    """
    for counter, table in sorted(old.counted_tables.items()):
        new_table = new.counted_tables.get(counter, table)
        if new_table != table and (table in new.tables or new_table in old.tables):
            yield counter, table, new_table


def _signs(
    before: ValueType, after: ValueType, bits: tuple[int, int]
) -> tuple[bool | None, bool | None] | None:
    """Return None if the signs leave every number as it is."""
    signs = before.sign, after.sign
    if min(bits) < 1 or {*signs} <= {"unsigned", "unseen"}:
        return None
    if not {*signs} <= {"unsigned", "signed"}:
        return None if bits[0] == bits[1] else (None, None)
    if (signs[0] == signs[1] and bits[0] == bits[1]) or (signs[0] == "unsigned" and bits[0] < bits[1]):
        return None
    return signs[0] == "signed", signs[1] == "signed"


def _of_members(old: Types, new: Types, before: ValueType, after: ValueType, keeps_unknown: bool) -> Recoding:
    is_used_alike = (old.code, before.constants) == (new.code, after.constants)
    if before.is_proven and after.is_proven:
        one, other = old.enums[before.enums[0]], new.enums[after.enums[0]]
        return _by_name(one, other, may_rename=is_used_alike, keeps_unknown=keeps_unknown or one.has_values)
    pairs = list(_possible_pairs(old.enums, new.enums, before, after))
    lost: dict[int, str] = {}
    for one, other in pairs:
        keeps = keeps_unknown or one.has_values or not before.is_proven
        lost = _by_name(one, other, may_rename=is_used_alike, keeps_unknown=keeps).changed_members | lost
    if is_used_alike and before.constants:
        return _UNCHANGED
    if not pairs and _is_numbered_by_p4c(before, old):
        return Recoding(retyped=f"it is no longer of the enum {before.enums[0]}")
    if not pairs and _is_numbered_by_p4c(after, new):
        return Recoding(retyped=f"its numbers would become members of the enum {after.enums[0]}")
    for name in before.enums if before.constants and after.constants not in ("", before.constants) else ():
        if name not in new.enums and not old.enums[name].has_values:  # JSON hides an enum that gets values.
            lost = {number: member for member, number in old.enums[name].numbers().items()} | lost
    return Recoding(lost=tuple(sorted(lost.items())), for_doubt=True) if lost else _UNCHANGED


def _of_unnamed_members(before: UnnamedMembers, after: UnnamedMembers) -> Recoding:
    """Assignments may be added or removed, and reordered under an enum whose quotes are the same."""
    old, new = dict(before.by_action), dict(after.by_action)

    def agrees(action: str) -> bool:
        shorter, longer = sorted((old[action], new[action]), key=len)
        rest = iter(longer)
        is_reordered = before.declaration == after.declaration and sorted(shorter) == sorted(longer)
        return is_reordered or all(number in rest for number in shorter)

    if before.is_listed and after.is_listed:
        return _UNCHANGED
    changed = set(changed_numbers(before.by_site, after.by_site))
    if not all(map(agrees, old.keys() & new.keys())):
        changed.update(*old.values(), *new.values())
    return _in_doubt(changed, (before.by_action, before.by_site))


def _of_named_constants(before: NamedConstants, after: NamedConstants) -> Recoding:
    if before.are_listed and after.are_listed:
        return _UNCHANGED
    return _in_doubt(set(changed_numbers(before.by_site, after.by_site)), before.by_site)


def _in_doubt(numbers: set[str], old_members: object) -> Recoding:
    if not numbers:
        return _UNCHANGED
    lost = tuple((number, "") for number in sorted(int(digits, 16) for digits in numbers))
    return Recoding(lost=lost, for_doubt=True, origin=digest(repr(old_members).encode())[:16])


def _is_numbered_by_p4c(value: ValueType, types: Types) -> bool:
    return value.is_proven and value.enums != (ERROR,) and not types.enums[value.enums[0]].has_values


def _possible_pairs(
    old: Mapping[str, Enum], new: Mapping[str, Enum], before: ValueType, after: ValueType
) -> Iterator[tuple[Enum, Enum]]:
    """Pair each enum that a holder may be with itself, or if it is gone, with those it may be renamed to."""
    added = [name for name in after.enums if name not in old]
    for name in before.enums:
        if name in after.enums:
            yield old[name], new[name]
        elif name not in new:
            yield from ((old[name], new[each]) for each in added)


def _by_name(old: Enum, new: Enum, *, may_rename: bool, keeps_unknown: bool) -> Recoding:
    """A number that is no member's stays, unless a member moves to it."""
    if old.members == new.members:
        return _UNCHANGED
    before, after = old.numbers(), new.numbers()
    taken, renamed = set(after.values()), {after[name] for name in after.keys() - before.keys()}
    successors: dict[int, dict[int, str]] = {}  # With values, several members may have one number.
    for name in sorted(before.keys() & after.keys()):
        successors.setdefault(before[name], {}).setdefault(after[name], name)
    moved, lost = set[tuple[int, int, str]](), dict[int, str]()
    for name, number in before.items():
        found = successors.get(number, {})
        if len(found) == 1:
            moved |= {(number, each, own) for each, own in found.items() if each != number}
        elif found or not ((may_rename and number in renamed) or (keeps_unknown and number not in taken)):
            lost[number] = name
    lost |= dict.fromkeys({after[name] for name in before.keys() & after.keys()} - set(before.values()), "")
    return Recoding(tuple(sorted(moved)), tuple(sorted(lost.items())))
