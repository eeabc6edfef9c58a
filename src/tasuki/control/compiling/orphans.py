"""Finds the written rows that an edit discards because their table, profile, meter or value set is gone,
or because they would mean something else.
"""

from collections import Counter

from tasuki import p4
from tasuki.entries import ItemKind, Schema
from tasuki.entries.edits import Merged
from tasuki.entries.items import WorkSlice
from tasuki.entries.rows import ITEMS_IN_A_STEP, Steps, is_a_meter, rates_table, spaces_of
from tasuki.entries.written import WrittenRows
from tasuki.fabric import Reason
from tasuki.fabric.refusal import DATA_LOSS


def orphaned_rows(merged: Merged) -> Steps[tuple[Reason, ...]]:
    """Return a reason for each owner of such rows. A row that a write has deleted is no loss."""
    counts = Counter[tuple[str, str]]()
    for set_aside in merged.set_aside.rows:
        counts += yield from _orphans_in(set_aside, merged.catalog.schema)
    gone = tuple(
        Reason(DATA_LOSS, f"{kind} {name} is gone, with its written rows: {count:,}.", subjects=(name,))
        for (kind, name), count in sorted(counts.items())
    )
    lost = ((name.removeprefix(p4.RATES_PREFIX), why) for name, why in sorted(merged.lost_meanings.items()))
    return *gone, *(meaning_lost("What is written to", name, why) for name, why in lost)


def meaning_lost(what: str, name: str, why: str) -> Reason:
    return Reason(DATA_LOSS, f"{what} {name} would mean something else: {why}.", subjects=(name,))


def orphaned_value_set(name: str) -> Reason:
    return Reason(DATA_LOSS, f"Value set {name} is gone, with its written members.", subjects=(name,))


def _orphans_in(set_aside: WrittenRows, schema: Schema) -> Steps[Counter[tuple[str, str]]]:
    """Count the rows by the kind and the name of their owner."""
    origin = set_aside.schema
    remaining, counts, step = set(spaces_of(schema)), Counter[tuple[str, str]](), WorkSlice(ITEMS_IN_A_STEP)
    for space, writes in set_aside.by_space():
        is_gone, rates = space not in remaining, rates_table(origin, space)
        if is_gone and is_a_meter(space):
            owner = "Meter", space.name.removeprefix(p4.RATES_PREFIX)
        elif is_gone and not p4.is_added(space.name):
            owner = (
                "Table" if space.kind in (ItemKind.ROW, ItemKind.DEFAULT) else "Action profile",
                space.name,
            )
        elif rates and not rates_table(schema, space):
            owner = "Meter", rates.name.removeprefix(p4.RATES_PREFIX)
        else:
            continue
        for row in writes.values():
            if step.is_full_after(None):
                yield
            if row and (is_gone or row.rates):
                counts[owner] += 1
    return counts
