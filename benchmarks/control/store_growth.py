"""The size of etcd's files over a soak's edits and changes of term, with an hour played in a few minutes.

python -m benchmarks.control.store_growth WORKLOAD EDITS [SEED]

The store, the sweeping and the requests are real. Builds and commits are noise, of the sizes that a soak on
kestrel left in etcd and its log. Chores are called by a simulated clock.
"""

import asyncio
import itertools
import json
import random
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.promises.workload import read_json
from tasuki.control.leading.leader import SWEEP_EVERY_S
from tasuki.control.persistence.blobs import Blobs
from tasuki.rollout import Build, Release, State, Version, version_key
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tasuki.store import LeaderTerm, Store
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tasuki.store.backends.urls import open_store
from tasuki.store.blobs import StoredBlobs
from tasuki.store.fence import HEAD_KEY, Fence, Head
from tasuki.store.ledger import Ledger
from tasuki.store.term import COMPACT_PERIOD_S
from tasuki.values.digests import digest
from tests.cluster.store_members import members_file, once_available, running_members

SOAK_S = 3840
MEAN_TERM_S = 42
SEGMENTS, SPLIT_BYTES, PROGRAM_BYTES, BANK_BYTES = 7, 47_000, 7_000, 6_000
LEDGER_KEYS, LEDGER_VALUE_BYTES, MEAN_KEYS_A_COMMIT, COMMITS_A_SECOND = 1000, 1000, 20, 4


def read_requests(workload: Path) -> dict[str, list[bytes]]:
    requests = defaultdict(list)
    for file in [*sorted(workload.glob("deployments/*.json")), *sorted(workload.glob("edits/*.json"))]:
        document = read_json(file)
        inline = {key: read_json(file.parent / document[key]) for key in ("program", "entries")}
        requests[document["name"]].append(json.dumps(document | inline).encode())
    return requests


class Soak:
    def __init__(self, store: Store, requests: dict[str, list[bytes]], seed: int) -> None:
        self.store, self.requests, self.rng = store, requests, random.Random(seed)
        self.state, self.numbers = State(), dict.fromkeys(requests, 0)

    async def begin_term(self, epoch: int) -> None:
        """As `LeaderTerm.begin`, but with no timers."""
        head = Head(epoch, "bench", "", "")
        await self.store.swap(HEAD_KEY, await self.store.get(HEAD_KEY), head.encode(), StoreWrite())
        fence = Fence(self.store, head, give_up_s=60)
        self.term = LeaderTerm(self.store, fence)
        self.term._ledger, self.term._blobs = await Ledger.read(fence), await StoredBlobs.read(fence)
        self.blobs = Blobs(self.term)

    async def commit(self, keys: int) -> None:
        chosen = self.rng.sample(range(LEDGER_KEYS), min(keys, LEDGER_KEYS))
        await self.term.commit({str(key): self.rng.randbytes(LEDGER_VALUE_BYTES) for key in chosen})

    async def edit(self, name: str) -> None:
        number = self.numbers[name] = self.numbers[name] + 1
        request = self.requests[name][(number - 1) % len(self.requests[name])]
        sizes = [SPLIT_BYTES, *[PROGRAM_BYTES, BANK_BYTES] * SEGMENTS]
        built = [self.rng.randbytes(round(size * self.rng.uniform(0.5, 1.5))) for size in sizes]
        async with self.blobs.holding({digest(blob): blob for blob in (*built, request)}, self.state):
            build = Build(None, "", digest(built[0]), tuple(map(digest, built[1:])), ())
            self.state.releases[name] = Release(0, number, build, None, 0)
            self.state.versions[version_key(name, number)] = Version(name, number, digest(request), "", 0, 0)
            self.state.versions.pop(version_key(name, number - KEPT_VERSIONS), None)

    async def second(self, of_term: int, edit_chance: float) -> None:
        if self.rng.random() < edit_chance:
            await self.edit(self.rng.choice(list(self.requests)))
        for _ in range(COMMITS_A_SECOND):
            await self.commit(1 + int(self.rng.expovariate(1 / MEAN_KEYS_A_COMMIT)))
        await self.term._ledger.checkpoint_if_due()
        if of_term % SWEEP_EVERY_S == 0:
            await self.blobs.sweep(lambda: self.state)
        if of_term % COMPACT_PERIOD_S == 0:
            await self.term._compact()


def files_mb(disks: Path) -> float:
    return sum(file.stat().st_size for file in disks.glob("*/member/snap/db")) / 2**20


async def play(url: str, folder: Path, requests: dict[str, list[bytes]], edits: int, seed: int) -> None:
    sizes_mb: list[float] = []
    async with open_store(url) as store:
        await once_available(lambda: store.get(HEAD_KEY))
        soak = Soak(store, requests, seed)
        await soak.begin_term(1)
        await soak.commit(LEDGER_KEYS)
        for name in requests:
            await soak.edit(name)
        for epoch in itertools.takewhile(lambda _: len(sizes_mb) < SOAK_S, itertools.count(2)):
            await soak.begin_term(epoch)
            store._revision_to_compact = 0  # The next leader is another process.
            for second in range(1 + int(soak.rng.expovariate(1 / MEAN_TERM_S))):
                await soak.second(second + 1, edits / SOAK_S)
                sizes_mb.append(files_mb(folder))
        live_mb = 3 * sum(map(len, (await store.scan(KeyRange.under(""))).values())) / 2**20
    fifths = [statistics.median(sizes_mb[n * SOAK_S // 5 : (n + 1) * SOAK_S // 5]) for n in range(5)]
    print("three files by fifths, MB:", *(f"{size:.1f}" for size in fifths))
    print(f"middle to last: {fifths[4] / fifths[2] - 1:+.1%}; live at the end: {live_mb:.1f} MB")


def main(workload: str, edits: str, seed: str = "1") -> None:
    requests = read_requests(Path(workload))
    with (
        tempfile.TemporaryDirectory() as name,
        members_file(Path(name)) as file,
        running_members(file) as cluster,
    ):
        disks = Path(name) / "state" / "disks"
        asyncio.run(play(cluster.store_url(), disks, requests, int(edits), int(seed)))


if __name__ == "__main__":
    main(*sys.argv[1:])
