"""Fills, churns and empties SQLite's store on a small disk. Its one leader must last through all of it.

It mounts a file system, so give it a namespace:
unshare -rm python -m tests.store.small_disk FOLDER SEED STEPS
"""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

from tasuki.control.persistence.cell_room import CellRoom
from tasuki.control.persistence.store_room import require_room
from tasuki.errors import QuotaError
from tasuki.forwarding import Page, Snapshot
from tasuki.rollout import CellsRead, State
from tasuki.store import LeaderTerm, Store, campaign, open_store

MIB = 1 << 20
DISK_BYTES = 64 * MIB


class Exercise:
    def __init__(self, store: Store, term: LeaderTerm, seed: int) -> None:
        self.store, self.term, self.random = store, term, Random(seed)
        self.blobs, self.rows = set[str](), dict[str, bytes]()

    async def add_a_blob(self) -> None:
        blob = self.random.randbytes(self.random.randrange(1, 5 * MIB))
        require_room(self.term, None, len(blob))
        self.blobs.update(await self.term.put_blobs([blob]))

    async def write_rows(self) -> None:
        changes = {
            f"row{self.random.randrange(40)}": self.random.randbytes(self.random.randrange(1, 2 * MIB))
        }
        require_room(self.term, None, sum(map(len, changes.values())), in_the_ledger=True)
        await self.term.commit(changes)
        self.rows |= changes

    async def delete(self, share: float = 0.3) -> None:
        self.blobs = {name for name in sorted(self.blobs) if self.random.random() > share}
        doomed = [key for key in self.rows if self.random.random() < share]
        await self.term.commit(dict.fromkeys(doomed))
        self.rows = {key: value for key, value in self.rows.items() if key not in doomed}
        for _ in range(2):
            await self.term.sweep_blobs(lambda: self.blobs)
        await self.store.compact()

    async def fill(self, add) -> None:
        with contextlib.suppress(QuotaError):
            while True:
                await add()


async def exercise(disk: Path, seed: int, steps: int) -> None:
    async with open_store(f"sqlite:{disk / 'store.db'}") as store:
        term = await campaign(store, "a", "")
        run = Exercise(store, term, seed)
        await store.compact()
        for _ in range(steps):
            with contextlib.suppress(QuotaError):
                await run.random.choices([run.add_a_blob, run.write_rows, run.delete], [3, 10, 1])[0]()
        await run.fill(run.add_a_blob)
        await run.delete(1)
        await asyncio.gather(*(run.fill(run.add_a_blob) for _ in range(12)))

        # Other files take all that is left. A small register must still be saved, and a deletion be made.
        with contextlib.suppress(OSError):
            (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free))
        term.usage = await store.usage()
        cells = CellsRead(Snapshot(pages=(Page(0, 1, run.random.randbytes(MIB // 2)),)))
        assert not CellRoom(term).admit_for_a_stop(State(), {"cells": cells})["cells"].lacks_room
        run.rows["cells"] = cells.snapshot.pages[0].packed
        await term.commit({"cells": run.rows["cells"]})
        await run.delete(0.5)
        await term.resign()
        successor = await campaign(store, "b", "")
        assert await successor.load() == run.rows
        for name in run.blobs:
            await successor.get_blob(name)
        await successor.resign()


if __name__ == "__main__":
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", sys.argv[1]], check=True)
    asyncio.run(exercise(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
