"""Programs, banks, splits and requests by digest: cached in memory, and swept when nothing names them."""

import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Mapping

from cachetools import LRUCache

from tasuki.rollout import State
from tasuki.store import Term

CACHE_BYTES = 512 << 20


class Blobs:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._cache: LRUCache[str, bytes] = LRUCache(CACHE_BYTES, getsizeof=len)
        self._held: Counter[str] = Counter()

    async def get(self, digest: str) -> bytes:
        content = self._cache.get(digest)
        if content is None:
            content = await self._term.get_blob(digest)
        self._remember(digest, content)
        return content

    @contextlib.asynccontextmanager
    async def holding(self, blobs: Mapping[str, bytes], state: State) -> AsyncIterator[None]:
        """Stores those that `state` lacks, and keeps all from being swept until a manifest can name them."""
        stored = _named_by(state) if blobs else set()
        self._held.update(blobs.keys())
        try:
            await self._term.put_blobs([content for digest, content in blobs.items() if digest not in stored])
            for digest, content in blobs.items():
                self._remember(digest, content)
            yield
        finally:
            self._held -= Counter(blobs.keys())

    def needed(self, state: State) -> set[str]:
        return _named_by(state) | self._held.keys()

    def forget_all_but_releases(self, state: State) -> None:
        """The requests of past versions are the bulk of the rest, and are seldom read again."""
        for digest in self._cache.keys() - _named_by_releases(state):
            del self._cache[digest]

    def _remember(self, digest: str, content: bytes) -> None:
        if len(content) <= CACHE_BYTES:
            self._cache[digest] = content


def _named_by(state: State) -> set[str]:
    return {version.document for version in state.versions.values()} | _named_by_releases(state)


def _named_by_releases(state: State) -> set[str]:
    named: set[str] = set()
    for release in state.releases.values():
        named.update((release.build.split, *release.build.programs, *release.build.banks))
    return named
