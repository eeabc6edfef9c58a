"""Forgets the counts of rows that no version has any more.

Otherwise a table's direct counter would grow for ever.

A cell's value is the sum of the stored totals, which may include a negative correction, and of the counts in
the copies. The count stored for a copy must never exceed the count that the copy holds. So a sweep takes
three steps, and may safely stop after any of them:

1. Each copy *offers* the cells that have counted packets.
2. One commit removes the offered cells that have no row, from the copy's stored counts and from the totals.
3. The copy drops those cells too, except any that was read since the offer and so may be stored again.

No count is being read or set meanwhile. A row that a controller inserts later starts from 0 as usual.
"""

import asyncio
import contextlib
import itertools
import secrets
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import partial

from tasuki import p4
from tasuki.control.leading.leader import Leader
from tasuki.control.pacing import Pace
from tasuki.entries import ContentsView, ItemKind, Space, items
from tasuki.errors import TasukiError
from tasuki.forwarding.epochs import epoch_and_counter
from tasuki.p4.limits import MAX_SIZE
from tasuki.rollout import Deployment, State, Totals, owner_of
from tasuki.rollout.counts.counters import CopyId, Doomed, counting_copies, forget_cells

SPARE_CELLS = 4096
"""A sweep goes through all rows. So it waits until a counter has this many cells, and two for each row."""
_LOOK_EVERY_S = 2.0


async def forget_counts(leader: Leader) -> None:
    """Run until cancelled. A sweep waits for its own deployment's writes, and no other waits with it."""
    sweeps: dict[str, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            sweeps = {name: task for name, task in sweeps.items() if not task.done()}
            for name, cell_count in _largest_direct_counters(leader.state).items():
                if name not in sweeps and (deployment := leader.state.deployments.get(name)):
                    sweeps[name] = tasks.create_task(_sweep_while_it_pays(leader, deployment, cell_count))


def _largest_direct_counters(state: State) -> dict[str, int]:
    """Count the cells of each deployment's largest, as it is stored, if they are more than are spare."""
    parts = [(deployment, totals.counters) for deployment, totals in state.totals.items()]
    for copy in counting_copies(state):
        if checkpoint := state.checkpoints.get(copy.switch):
            parts.append((owner_of(copy.segment), checkpoint.counters.get(copy.segment, {})))
    largest: dict[str, int] = {}
    for deployment, arrays in parts:
        for cells in arrays.values():
            if len(cells) > largest.get(deployment, SPARE_CELLS) and _names_a_row(next(iter(cells))):
                largest[deployment] = len(cells)
    return largest


def _names_a_row(cell: int) -> bool:
    """Tell a row's id from an index. A counter may be direct in one version and indexed in another."""
    return cell > MAX_SIZE


async def _sweep_while_it_pays(leader: Leader, deployment: Deployment, cell_count: int) -> None:
    """Go on while rows come and go, so that their cells are forgotten before they are stored."""
    with contextlib.suppress(TasukiError):
        row_count = sum(await leader.entries.read_each(deployment, _count_rows))
        if cell_count > SPARE_CELLS + 2 * row_count:
            while await sweep(leader, deployment) > SPARE_CELLS + row_count:
                await asyncio.sleep(_LOOK_EVERY_S)
                row_count = sum(await leader.entries.read_each(deployment, _count_rows))


def _count_rows(view: ContentsView) -> int:
    return sum(view.count(Space(ItemKind.ROW, table)) for table in view.schema.direct_counters)


async def sweep(leader: Leader, deployment: Deployment) -> int:
    """Forget the cells of a deployment's rows that are gone. Return how many went from any one place."""
    checkpoints, rows, name = leader.checkpoints, _Rows(), secrets.token_hex(8)
    await rows.catch_up(leader, deployment)  # Most of the work is done before anyone has to wait.
    async with checkpoints.setting.alone(deployment.id), checkpoints.reading.alone(deployment.id):
        copies = [copy for copy in counting_copies(leader.state) if owner_of(copy.segment) == deployment.id]
        offers = await asyncio.gather(*(_offer(leader, copy, name) for copy in copies))
        await rows.catch_up(leader, deployment)
        in_totals = await rows.gone_among(leader.state.totals.get(deployment.id, Totals()).counters)
        in_copies = {copy: await rows.gone_among(offer) for copy, offer in zip(copies, offers, strict=True)}
        in_copies = {copy: doomed for copy, doomed in in_copies.items() if doomed}
        if in_totals or in_copies:
            await leader.change(
                partial(forget_cells, deployment=deployment.id, totals=in_totals, copies=in_copies)
            )
            await asyncio.gather(*(_forget(leader, copy, name, doomed) for copy, doomed in in_copies.items()))
    return max(sum(map(len, doomed.values())) for doomed in (in_totals, *in_copies.values()))


async def _offer(leader: Leader, copy: CopyId, name: str) -> Mapping[str, Iterable[int]]:
    with contextlib.suppress(TasukiError):
        if leader.situation().up(copy.switch):
            return await leader.fleet.offer_cells(copy.switch, copy.segment, name)
    return {}


async def _forget(leader: Leader, copy: CopyId, name: str, doomed: Doomed) -> None:
    with contextlib.suppress(TasukiError):
        await leader.fleet.forget_cells(copy.switch, copy.segment, name, doomed)


class _Rows:
    """The cells of all rows that any of a deployment's versions has had, at any `catch_up`."""

    def __init__(self) -> None:
        self._keys: dict[tuple[object, ...], set[bytes]] = defaultdict(set)
        self._cells: dict[str, set[int]] = defaultdict(set)
        self._pace = Pace()

    async def catch_up(self, leader: Leader, deployment: Deployment) -> None:
        for new in await leader.entries.read_each(deployment, self._new_keys):
            for counter, table, keys in new:
                for key in keys:
                    self._cells[counter].add(items.state_id(key, table))
                    await self._pace.step()

    def _new_keys(self, view: ContentsView) -> list[tuple[str, p4.TableSignature, set[bytes]]]:
        found = []
        for name, counter in view.schema.direct_counters.items():
            table = view.schema.tables[name]
            known = self._keys[counter, table.keys, table.key_changes]
            new = set(itertools.filterfalse(known.__contains__, view.items_in(Space(ItemKind.ROW, name))))
            known.update(new)
            found.append((counter, table, new))
        return found

    async def gone_among(self, arrays: Mapping[str, Iterable[int]]) -> Doomed:
        gone: dict[str, set[int]] = defaultdict(set)
        for name, cells in arrays.items():
            _, counter = epoch_and_counter(name)
            for cell in cells:
                if _names_a_row(cell) and cell not in self._cells[counter]:
                    gone[name].add(cell)
                await self._pace.step()
        return dict(gone)
