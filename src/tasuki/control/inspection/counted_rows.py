"""Finds the rows that direct counters' cells belong to. A cell's index is only a hash of its row's key."""

import heapq
from collections.abc import Collection, Mapping
from functools import partial
from typing import NamedTuple

from tasuki.api.wording import show_match
from tasuki.control.inspection.arrays import Arrays, serving_counts
from tasuki.control.inspection.rows import summary_of
from tasuki.control.leading.leader import Leader
from tasuki.control.pacing import Pace
from tasuki.entries import ContentsView, ItemKind, Schema, Space, TableEntry, items
from tasuki.entries.documents import dump_row
from tasuki.rollout import Deployment
from tasuki.writes.rates import MOST_CHARGED_FOR_A_LISTING, ROWS_OF_A_RUN_FOR_AN_UPDATE

MOST_CELLS = 10_000
_LONGEST_WORDS = 1000


class Cell(NamedTuple):
    counter: str
    number: int
    row: str
    """Empty unless it is a direct counter's, and its row is still there."""
    packets: int
    size_bytes: int


async def busiest_cells(leader: Leader, deployment: Deployment, tenant: str | None) -> list[Cell]:
    counts = await serving_counts(leader, deployment)
    counts.require_whole()  # Prometheus would take a sum that falls for a reset.
    busiest = await _busiest(counts.arrays)
    rows = await rows_of(leader, deployment, tenant, busiest)
    return [
        Cell(counter, number, rows.get(counter, {}).get(number, ""), *count)
        for counter, cells in sorted(busiest.items())
        for number, count in sorted(cells.items())
    ]


async def rows_of(
    leader: Leader, deployment: Deployment, tenant: str | None, arrays: Arrays
) -> dict[str, dict[int, str]]:
    """Word the matches of the rows that have counted, by counter and index."""

    def pick(view: ContentsView) -> tuple[Schema, dict[str, list[bytes]]]:
        counting = [table for table, counter in view.schema.direct_counters.items() if arrays.get(counter)]
        if counting:
            view.begin_listing()
        keys = {table: list(view.items_in(Space(ItemKind.ROW, table))) for table in counting}
        view.listed = min(
            sum(map(len, keys.values())) // ROWS_OF_A_RUN_FOR_AN_UPDATE, MOST_CHARGED_FOR_A_LISTING
        )
        return view.schema, keys

    schema, keys = (await leader.entries.read(deployment.name, pick)).found
    if not keys:
        return {}
    direct = {schema.direct_counters[table]: arrays[schema.direct_counters[table]] for table in keys}
    wanted = {counter: set(cells) for counter, cells in (await _busiest(direct)).items()}
    return await leader.workers.run(partial(_worded, schema.encoded, keys, wanted), tenant)


async def _busiest(arrays: Arrays) -> dict[str, dict[int, tuple[int, int]]]:
    least: list[tuple[tuple[int, int], str, int]] = []
    pace = Pace()
    for counter, cells in arrays.items():
        for number, count in cells.items():
            if any(count):
                (heapq.heappush if len(least) < MOST_CELLS else heapq.heappushpop)(
                    least, (count, counter, number)
                )
            await pace.step()
    found: dict[str, dict[int, tuple[int, int]]] = {}
    for count, counter, number in least:
        found.setdefault(counter, {})[number] = count
    return found


def _worded(
    encoded_schema: bytes, keys: Mapping[str, list[bytes]], wanted: Mapping[str, Collection[int]]
) -> dict[str, dict[int, str]]:
    schema, found = Schema.decode(encoded_schema), {}
    for name, own in keys.items():
        table, counter = schema.tables[name], schema.direct_counters[name]
        summary, cells = summary_of(table), wanted.get(counter, ())
        found[counter] = {
            number: show_match(
                dump_row(TableEntry(name, *items.unpack_row_key(key, table)), schema), summary
            )[:_LONGEST_WORDS]
            for key, number in zip(own, items.state_ids(own, table), strict=True)
            if number in cells
        }
    return found
