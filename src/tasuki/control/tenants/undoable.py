"""Reads what an undo of a deployment could bring back: its kept versions' files, and what they set aside."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import partial

from cachetools import LRUCache

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.blobs import Blobs
from tasuki.control.pool.workers import Workers
from tasuki.entries import Catalog, Space
from tasuki.entries.comparing import keys_beside
from tasuki.entries.edits import OwnRows, SetAside
from tasuki.entries.written import WrittenRows
from tasuki.errors import InputError, NotFoundError, UnsupportedError
from tasuki.rollout import State, Version
from tasuki.writes import writer

_Keys = Mapping[Space, set[bytes]]
_MOST_CACHED_KEYS = 2_000_000


class UndoableKeys:
    """Finds the keys to which an undo could give a row, and which a lineage's base lacks.

    Compaction must keep the deletion of such a key. It forgets that of any other key which the log has
    inserted, and so the log of a table whose rows come and go stays bounded.
    """

    def __init__(self, blobs: Blobs, workers: Workers) -> None:
        self._blobs, self._workers = blobs, workers
        self._found: LRUCache[tuple[str, str], _Keys] = LRUCache(_MOST_CACHED_KEYS, _size_of)
        """By the digests of a catalog and of a file, or of a blob with rows."""

    async def of(self, state: State, job: writer.Compact) -> _Keys:
        deployment, keys = state.deployments.get(job.deployment), defaultdict[Space, set[bytes]](set)
        releases = state.releases_of(deployment) if deployment else []
        release = next((each for each in reversed(releases) if each.build.lineage == job.lineage), None)
        if deployment is None or release is None:
            return {}
        versions, base = list(state.versions.of(deployment.id).values()), release.build.catalog
        files = {each.file for each in versions if not each.number == job.lineage == release.version}
        sources = {file: partial(self._in_file, deployment.name, deployment.id, file) for file in files}
        for version in (each for each in versions if each.set_aside_by_number or each.own_rows):
            sources[f"{version.set_aside_by_number} {version.own_rows}"] = partial(self._in_blobs, version)
        catalog = None
        for name, read in sources.items():
            if (found := self._found.get((base, name))) is None:
                catalog = catalog or Catalog.decode(await self._blobs.get(base))
                found = await in_steps(keys_beside(catalog, await read()))
                if _size_of(found) <= _MOST_CACHED_KEYS:
                    self._found[base, name] = found
            for space, each in found.items():
                keys[space] |= each
        return dict(keys)

    async def _in_file(self, name: str, deployment: str, file: str) -> list[Catalog]:
        with contextlib.suppress(NotFoundError, InputError, UnsupportedError):  # No undo can read it either.
            reading = partial(catalog_of, name, *await self._blobs.get_with_texts(file))
            return [Catalog.decode(await self._workers.run(reading, None, deployment=deployment))]
        return []

    async def _in_blobs(self, version: Version) -> list[Catalog]:
        return [each.as_keys() for each in await rows_an_undo_may_write(self._blobs, [version])]


def _size_of(keys: _Keys) -> int:
    return 100 + sum(map(len, keys.values()))


async def rows_an_undo_may_write(blobs: Blobs, versions: Iterable[Version]) -> list[WrittenRows]:
    """A blob that is damaged in the store is left out, since no undo can read it either."""
    found = []
    for version in versions:
        for name in version.set_aside_by_number.values():
            with contextlib.suppress(NotFoundError):
                found += SetAside.decode(await blobs.get(name)).rows
        with contextlib.suppress(NotFoundError):
            found += [OwnRows.decode(await blobs.get(version.own_rows)).rows] if version.own_rows else []
    return found
