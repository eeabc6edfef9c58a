"""A controller's cache of programs and banks."""

import asyncio
from collections.abc import Callable, Iterable

from cachetools import LRUCache

from tasuki.control.domain.messages import BlobPiece
from tasuki.errors import NotFoundError
from tasuki.values.digests import digest

# Content is wanted again within a rollout, and hardly ever after it.
_MOST_BYTES = 8 << 20


class FetchedBlobs:
    """Fetches each digest once, however many nodes wait for it, and caches the most recently used."""

    def __init__(self, ask: Callable[[str], None]) -> None:
        self._ask = ask
        self._held: LRUCache[str, bytes] = LRUCache(_MOST_BYTES, getsizeof=len)
        self._awaited: dict[str, asyncio.Future[bytes | None]] = {}
        self._pieces: dict[str, list[bytes]] = {}

    async def get(self, digests: Iterable[str]) -> dict[str, bytes]:
        futures = {name: self._future(name) for name in digests}
        contents = {}
        for name, future in futures.items():
            content = await asyncio.shield(future)
            if content is None:
                raise NotFoundError(f"The leader could not give the content of {name}.")
            contents[name] = content
        return contents

    def arrived(self, name: str, content: bytes | None) -> None:
        """Take in content that was asked for, or that the leader has sent ahead."""
        if content is not None and digest(content) != name:
            content = None
        if awaited := self._awaited.pop(name, None):
            awaited.set_result(content)
        if content is not None and len(content) <= _MOST_BYTES:
            self._held[name] = content

    def piece_arrived(self, piece: BlobPiece) -> None:
        """Pieces that do not add up to their digest count as missing content, which is asked for again."""
        if piece.start == 0:
            self._pieces[piece.digest] = []
        self._pieces.setdefault(piece.digest, []).append(piece.content)
        if piece.is_last:
            self.arrived(piece.digest, b"".join(self._pieces.pop(piece.digest)))

    def _future(self, name: str) -> asyncio.Future[bytes | None]:
        if name in self._awaited:
            return self._awaited[name]
        future: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        if name in self._held:
            future.set_result(self._held[name])
        else:
            self._awaited[name] = future
            self._ask(name)
        return future
