"""Finds the cells, counts and strings that would mean something else after an edit. It runs in a worker.

Switches hand a register's cells on as numbers, and cast them at most. So an edit under which any cell would
need another conversion is a loss, whatever the cells hold at present. Rows are converted by `following.py`.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import msgspec

from tasuki.control.compiling.orphans import meaning_lost
from tasuki.control.compiling.pipeline_configs import load_config
from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.control.compiling.value_sets import DeclaredValueSets, follow_value_sets, lost_value_sets
from tasuki.errors import InputError, UnsupportedError
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS
from tasuki.p4 import read_settings
from tasuki.p4.bmv2.unnamed import KeptNames
from tasuki.p4.types.description import INDEX_PREFIX, register_holder
from tasuki.p4.types.recoding import Recoding, counters_of_other_tables, recoding_between
from tasuki.p4runtime.declared_types import shown_register_holder
from tasuki.p4runtime.strings import FieldTypes, Numbers, carried_over, fields_set_aside
from tasuki.rollout.model.deployment_records import DisputedNumbers


@dataclass(frozen=True, slots=True)
class LostMeanings:
    """The reasons to refuse an edit, and the numbers that it and the version that serves read differently."""

    reasons: tuple[Reason, ...] = ()
    disputed: DisputedNumbers = ()
    may_retype_rows: bool = False


def lost_meanings(name: str, serving: bytes, latest: bytes, body: bytes) -> LostMeanings:
    """Compare a document's arrays and value sets with those of the version that serves.

    Cells may also have been written under the `latest` version's members, unless those were disputed.
    """
    try:
        served, new = read_request(name, serving), read_request(name, body)
        last = served if latest == serving else read_request(name, latest)
        return LostMeanings() if _are_alike(served, new) and last is served else _compared(served, last, new)
    except (InputError, UnsupportedError):
        # The compiler reports an invalid new document. An unreadable old one must not block its own repair.
        return LostMeanings()


def _compared(served: ParsedRequest, last: ParsedRequest, new: ParsedRequest) -> LostMeanings:
    reasons = dict(_lost_cells(served, new, {}))
    if last is not served:
        reasons = dict(_lost_cells(last, new, _disputed(served, last), only_members=True)) | reasons
    for counter, table, new_table in _moved_counters(served, new):
        why = f"it would count for table {new_table}, and has the counts of {table}. Give it a new name"
        reasons[counter] = meaning_lost("The counts of direct counter", counter, why)
    may_retype = served.types().outline() != new.types().outline()
    if may_retype:
        reasons |= dict((*_moved_indexes(served, new), *_stale_value_sets(served, new)))
    disputed = sorted(_disputed(served, new).items())
    return LostMeanings(
        tuple(reasons.values()),
        tuple((("register", each), tuple(sorted(n))) for each, n in disputed),
        may_retype,
    )


def _lost_cells(
    old: ParsedRequest, new: ParsedRequest, unwritable: Mapping[str, set[int]], *, only_members: bool = False
) -> Iterator[tuple[str, Reason]]:
    for register, recoding in _recodings(old, new):
        numbers = sorted(recoding.changed_members.keys() - unwritable.get(register, set()))
        if numbers:
            member = recoding.changed_members[numbers[0]]
            moves = f"the member {member} gets another number. Add members at the end, or give them values"
            why = recoding.why_lost(numbers[0]) or moves
        elif recoding.changes_sign and not only_members:
            why = "it becomes signed" if recoding.signs[1] else "it becomes unsigned"
        else:
            why = "" if only_members else recoding.retyped
        if why:
            yield register, meaning_lost("The cells of register", register, why)


def _disputed(one: ParsedRequest, other: ParsedRequest) -> dict[str, set[int]]:
    found: dict[str, set[int]] = {}
    for register, recoding in (*_recodings(one, other), *_recodings(other, one, keeps_unknown_members=True)):
        if recoding.changed_members:
            found.setdefault(register, set()).update(recoding.changed_members)
    return found


def _recodings(
    old: ParsedRequest, new: ParsedRequest, *, keeps_unknown_members: bool = False
) -> Iterator[tuple[str, Recoding]]:
    if _are_alike(old, new) or not (old.register_bits and new.register_bits):
        return
    before, after = old.types(), new.types()
    for name in sorted(old.register_bits.keys() & new.register_bits.keys()):
        shown, bits = shown_register_holder(name), (old.register_bits[name], new.register_bits[name])
        for holder in (*[shown] * (shown in before.values and shown in after.values), register_holder(name)):
            if recoding := recoding_between(
                before,
                after,
                (holder, holder),
                bits,
                keeps_unknown_members=keeps_unknown_members,
                is_written=True,
            ):
                yield name, recoding


def _moved_counters(old: ParsedRequest, new: ParsedRequest) -> Iterator[tuple[str, str, str]]:
    if not _are_alike(old, new) and old.has_row_state and new.has_direct_arrays:
        yield from counters_of_other_tables(old.types(), new.types())
        for counter, table in sorted(old.removed_counters.items()):
            if (new_table := new.types().counted_tables.get(counter, table)) != table:
                yield counter, table, new_table


def _moved_indexes(old: ParsedRequest, new: ParsedRequest) -> Iterator[tuple[str, Reason]]:
    before, after = old.types(), new.types()
    for holder in sorted(
        each for each in before.values.keys() & after.values.keys() if each.startswith(INDEX_PREFIX)
    ):
        recoding = recoding_between(before, after, (holder, holder), (0, 0))
        if recoding and (members := recoding.changed_members):
            array, member = holder.removeprefix(INDEX_PREFIX), next(filter(None, members.values()), None)
            why = f"its index is an enum, whose member {member} is gone or gets another number"
            if recoding.for_doubt or not member:
                why = f"the index {recoding.why_lost(min(members))}"
            yield array, meaning_lost("The cells of", array, why)


def _stale_value_sets(old: ParsedRequest, new: ParsedRequest) -> Iterator[tuple[str, Reason]]:
    """Find the sets that a document gives as the last one did, although their numbers must change."""
    before, after = (read_settings(each.entries).value_sets for each in (old, new))
    if unchanged := {name: members for name, members in before.items() if after.get(name) == members}:
        declared = [DeclaredValueSets(each.program, each.p4info) for each in (old, new)]
        followed, lost = follow_value_sets(unchanged, *declared), lost_value_sets(unchanged, *declared)
        for name, members in unchanged.items():
            if sorted(map(repr, followed.get(name, ()))) != sorted(map(repr, members)):
                why = lost.get(name, "they have the numbers of the earlier types")
                yield (
                    name,
                    meaning_lost("The members that the file leaves as they were in value set", name, why),
                )


def _are_alike(old: ParsedRequest, new: ParsedRequest) -> bool:
    return (old.program, old.p4info) == (new.program, new.p4info)


def keep_names(body: bytes, kept_names: KeptNames) -> bytes:
    """Return a document whose unnamed externs have the names that its deployment's state is stored under."""
    keys = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    return msgspec.json.encode({**keys, "kept_names": kept_names})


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
