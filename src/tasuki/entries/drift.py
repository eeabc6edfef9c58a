"""Counts the rows in which a version's entries differ from a file's, for `plan` and `apply` to report."""

from collections import Counter
from collections.abc import Container, Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import file_rows, has_ranks, unconverted_items
from tasuki.entries.contents import Contents
from tasuki.entries.items import Space
from tasuki.entries.packed import PackedItems
from tasuki.entries.rows import SESSIONS, Items, Row, Rows, Steps, is_a_meter, item_spaces, rows_in, spaces_of

Drift = dict[str, Counter[str]]
"""By table or action profile, how many rows are `missing`, `changed` and `added`, beside the file's."""

_COMPARED_IN_A_STEP = 2000


def drift_from(file: Catalog, own: Catalog, contents: Contents, written: Container[Space]) -> Steps[Drift]:
    """Compare the `contents` of a version, which equal its `own` base outside the `written` spaces.

    Writes may go on between the steps. A large table is never copied.
    """
    schema, drift = own.schema, Drift()
    for space in spaces_of(schema):
        yield
        parts, given = item_spaces(schema, space), unconverted_items(file, schema, space)
        if given is not None and all(
            each not in written and given.get(each, {}) == own.base.get(each, {}) for each in parts
        ):
            continue
        if given is None or parts[1:] or space == SESSIONS or is_a_meter(space) or has_ranks(schema, space):
            copy = {each: dict(contents.spaces.get(each, {})) for each in parts}
            present = yield from rows_in(copy, schema, space)
            rows = yield from file_rows(file, schema, space)
            counts = yield from _of_rows(rows, present)
            if has_ranks(schema, space):
                counts["changed"] += yield from _count_overtaken(rows, present)
        else:
            counts = yield from _of_items(given.get(space, {}), contents.spaces.get(space, {}))
        if +counts and (schema.is_writable(space) or parts[1:]):
            drift[space.name] = drift.get(space.name, Counter()) + counts
    return drift


def _of_items(file: Items, present: Items) -> Steps[Counter[str]]:
    counts = Counter[str]()
    for keys, values in _in_pieces(file):
        if (found := list(map(present.get, keys))) != values:
            unlike = (pair for pair in zip(values, found, strict=True) if pair[0] != pair[1])
            counts += _tally((_row_in(value), _row_in(own) if own else None) for value, own in unlike)
        yield
    return counts + Counter(added=len(present) - len(file) + counts["missing"])


def _in_pieces(held: Items) -> Iterator[tuple[list[bytes], list[bytes]]]:
    if isinstance(held, PackedItems):
        yield from (chunk.open() for chunk in held.chunks)
        return
    keys, values = iter(held), iter(held.values())
    while some := list(islice(keys, _COMPARED_IN_A_STEP)):
        yield some, list(islice(values, len(some)))


def _of_rows(file: Rows, present: Rows) -> Steps[Counter[str]]:
    counts, keys = Counter[str](), iter(file)
    while some := list(islice(keys, _COMPARED_IN_A_STEP)):
        counts += _tally((file[key], present.get(key)) for key in some)
        yield
    return counts + Counter(added=len(present) - len(file) + counts["missing"])


def _count_overtaken(file: Rows, present: Rows) -> Steps[int]:
    """Count the rows that are as the file has them, but rank behind an equal that it puts later."""
    count, last_orders, step = 0, dict[int, int](), items.WorkSlice(_COMPARED_IN_A_STEP)
    for key in sorted(filter(file.__contains__, present), key=lambda key: present[key].order):
        priority, given = items.numbers_in(key)[0], file[key]
        last_orders[priority] = max(given.order, last_orders.get(priority, 0))
        count += given.order < last_orders[priority] and _do_the_same(given, present[key])
        if step.is_full_after(None):
            yield
    return count


def _row_in(value: bytes) -> Row:
    return Row(0, items.body_in(value))


def _tally(pairs: Iterable[tuple[Row, Row | None]]) -> Counter[str]:
    return Counter(
        "changed" if own else "missing" for given, own in pairs if not (own and _do_the_same(given, own))
    )


def _do_the_same(one: Row, other: Row) -> bool:
    """A controller's metadata means nothing to a packet, and no file can give any."""
    if one.body == other.body or one.rates != other.rates:
        return one.rates == other.rates
    first, second = (replace(items.decode_shallow(each.body), metadata=b"") for each in (one, other))
    return first == second
