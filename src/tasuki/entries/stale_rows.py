"""Finds the rows that a new file leaves as they were, although their numbers now mean something else.

A file is read in its own version's types. So where an edit retypes a row's numbers, the file must change too.
"""

from dataclasses import replace

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, Row, Rows, Steps, are_alike, rows_in, spaces_of
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError
from tasuki.p4.types.description import Types


def stale_rows(last_file: Catalog, file: Catalog) -> Steps[dict[str, str]]:
    """Say, by table or meter, why the first such row would mean something else."""
    old, new, found, step = last_file.schema, file.schema, dict[str, str](), items.WorkSlice(ITEMS_IN_A_STEP)
    typed, untyped = Follower(old, new, drops_arguments=True), Follower(old, replace(new, types=Types()))
    for space in filter(new.is_writable, spaces_of(old)):
        if not (last_file.base.get(space) and old.is_writable(space) and typed.is_retyped(space)):
            continue
        given = yield from rows_in(file.base, new, space)
        for key, row in (yield from rows_in(last_file.base, old, space)).items():
            if step.is_full_after(row.body):
                yield
            if why := _why_stale(typed, untyped, space, key, row, given):
                found.setdefault(space.name, why)
                break
    return found


def _why_stale(
    typed: Follower, untyped: Follower, space: Space, key: bytes, row: Row, given: Rows
) -> str | None:
    def is_given_after(follower: Follower) -> bool:
        new_key = follower.key(space, key, given)
        converted = Row(0, follower.body(space, new_key, row.body), follower.rates(space, row.rates))
        return are_alike(converted, given.get(new_key))

    try:
        if not is_given_after(untyped) or is_given_after(typed):
            return None
    except MeaningLostError as error:
        return str(error)
    except CannotFollowError:
        return None
    return (row.rates and typed.why_rates_are_lost(space)) or "they have the numbers of the earlier types"
