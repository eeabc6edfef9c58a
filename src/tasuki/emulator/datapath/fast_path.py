"""Adapts the native datapath to the forwarding machine's `FastPath`, and paces a holder's exports."""

from array import array
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from tasuki.emulator.datapath import frames
from tasuki.emulator.engine import NativeDatapath
from tasuki.forwarding import TICK_S
from tasuki.forwarding.fast_path import AwaitedExport, Reclaimed, SteadyHolder, SyncingLot
from tasuki.forwarding.machine.registers.gates import LONGEST_BACKLOG_S, OVERDUE_TICKS, STALLED_TICKS
from tasuki.forwarding.messages import CellsUpdate

# Finding a register's changes takes time in proportion to its size. This is ten times the time for one cell.
_REST_S_PER_CELL = 5e-10


class Pacing(NamedTuple):
    """A holder exports when packets wait and no receipt does, but rests between two exports.

    It rests for longer, up to `longest_rest_s`, to keep stamps and marks within `overhead_share` of its
    slowest link. The machine gets the holder back in time to shed excess, or to find its receipts overdue.
    """

    tick_s: float = TICK_S
    least_rest_s: float = 0.0005
    longest_rest_s: float = 0.01
    overhead_share: float = 0.02
    longest_backlog_s: float = LONGEST_BACKLOG_S
    most_ticks: int = OVERDUE_TICKS - 1
    most_sync_ticks: int = STALLED_TICKS - 1


class NativeFastPath:
    """`python_rest_s` gives the time between exports that will wake Python at their receivers."""

    def __init__(
        self, datapath: NativeDatapath, pacing: Pacing, python_rest_s: Callable[[], float] = float
    ) -> None:
        self._datapath, self._pacing, self._python_rest_s = datapath, pacing, python_rest_s
        # By holder, the exports that awaited receipts at its offloading. The datapath has only their packets.
        self._earlier: dict[int, list[Sequence[CellsUpdate]]] = {}
        self.add_relay, self.remove_relays = datapath.add_relay, datapath.remove_relays

    def offload(self, holder: SteadyHolder, /) -> None:
        copies = [
            (msgspec.msgpack.encode(each.register), each.cells.for_the_datapath(), *each[2:])
            for each in holder.copies
        ]
        search_s = sum(each.cells.size for each in holder.copies) * _REST_S_PER_CELL
        rest_s = max(self._pacing.least_rest_s, search_s, self._python_rest_s() if holder.is_shared else 0)
        self._datapath.offload_holder(
            holder.number,
            holder.way or (0, 0),
            holder.way is None,
            holder.goes_back,
            holder.is_running,
            holder.stamp,
            copies,
            list(holder.subscribers),
            list(holder.digest_counts),
            holder.records,
            holder.origins,
            holder.bytes_per_s,
            self._pacing._replace(least_rest_s=rest_s),
            holder.log_ring,
            [(each.records, each.origins, each.cell_bytes, 0, each.ticks) for each in holder.exports],
            holder.lag_ticks,
            holder.log_syncs,
            [(each.records, each.origins, 0, each.position, each.ticks) for each in holder.syncing],
        )
        self._earlier[holder.number] = [each.updates for each in holder.exports]

    def reclaim(self, number: int, /) -> Reclaimed:
        state = self._datapath.reclaim_holder(number)
        serial, has_run, lots, lag_ticks, bytes_per_s, receipted, syncing_lots = state
        syncing = [SyncingLot(*lot[:-1], array("Q", lot[-1])) for lot in syncing_lots]
        earlier, logged = self._earlier.pop(number), sum(not updates for updates, *_ in lots)
        decoded = [frames.decode_updates(updates) for updates, *_ in lots[logged:]]
        exports = [
            AwaitedExport(updates, records, origins, ticks, array("Q", digests), is_logged=not encoded)
            for updates, (encoded, records, origins, ticks, digests) in zip(
                [*earlier[len(earlier) - logged :], *decoded], lots, strict=True
            )
        ]
        return Reclaimed(serial, has_run, exports, lag_ticks, bytes_per_s, array("Q", receipted), syncing)
