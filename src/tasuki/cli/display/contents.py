"""A deployment's tables and their entries."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import itemgetter

from tasuki import api
from tasuki.api.wording import show_row
from tasuki.cli.display.words import Lines, counted, few, table


def entries(
    head: api.Entries, found: Iterable[api.Row], signatures: Mapping[str, api.TableSummary]
) -> Iterator[str]:
    """Plain lines and no grid, since a table may have a million rows and is most often searched."""
    count = counted(
        sum(count for name, count in head.counts.items() if name in signatures), "entry", "entries"
    )
    yield f"Version {head.version} has {count} at revision {head.revision}."
    for name, held in itertools.groupby(found, key=itemgetter("table")):
        if name in signatures:
            yield f"\n{name}{'  (const entries)' * signatures[name].has_const_entries}"
            yield from (f"  {show_row(row, signatures[name])}" for row in held)


def tables(found: Sequence[api.TableSummary]) -> Lines:
    lines = []
    for each in found:
        if each.keys:
            keys = few([f"{key.name} ({key.kind})" for key in each.keys], 4)
            lines.append((each.name, each.entries, each.max_size, keys, few(each.actions, 4)))
    yield table(("TABLE", ">ENTRIES", ">SIZE", "KEYS", "ACTIONS"), lines)
    if owned := [each.name for each in found if each.is_owned]:
        yield f"The file owns {', '.join(owned)}."
