"""Programs, banks, splits and requests by digest: cached in memory, and swept when nothing names them."""

import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Set
from operator import attrgetter

from cachetools import LRUCache

from tasuki.entries.large_files import StoredDocument, texts_named_in
from tasuki.rollout import AdminState, Release, State, Version, version_key
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.indexed import differences, inverted
from tasuki.store import LeaderTerm

CACHE_BYTES = 512 << 20


class Blobs:
    def __init__(self, term: LeaderTerm) -> None:
        self._term = term
        self._cache: LRUCache[str, bytes] = LRUCache(CACHE_BYTES, getsizeof=len)
        self._held: Counter[str] = Counter()
        self._being_read: dict[object, State] = {}
        self._needed_at_last_sweep: set[str] | None = None

    async def get(self, digest: str) -> bytes:
        content = self._cache.get(digest)
        if content is None:
            with self._keeping({digest}):
                content = await self._term.get_blob(digest)
        self._remember(digest, content)
        return content

    async def get_with_texts(self, digest: str) -> StoredDocument:
        """Get a version's document, and the texts of its rows if they are in chunks."""
        document = await self.get(digest)
        return StoredDocument(document, await self.get(name) if (name := texts_named_in(document)) else b"")

    def cached(self, digest: str) -> bytes | None:
        return self._cache.get(digest)

    @contextlib.contextmanager
    def reading(self, state: State) -> Iterator[None]:
        """Keeps what `state` names, for a reader who gets one blob after another while the state moves on."""
        self._being_read[reader := object()] = state
        try:
            yield
        finally:
            del self._being_read[reader]

    @contextlib.asynccontextmanager
    async def holding(self, blobs: Mapping[str, bytes]) -> AsyncIterator[None]:
        """Stores them, and keeps them from being swept until a manifest can name them."""
        with self._keeping(blobs.keys()):
            await self._term.put_blobs(blobs.values())
            for digest, content in blobs.items():
                self._remember(digest, content)
            yield

    async def sweep(self, state: Callable[[], State]) -> None:
        """What was needed at the last sweep stays for one more, since someone may yet be reading it."""
        if (earlier := self._needed_at_last_sweep) is not None:
            await self._term.sweep_blobs(lambda: earlier | self._needed(state()))
        self._needed_at_last_sweep = self._needed(state())
        await self._term.shrink_blobs(_successive_requests(state()))
        self._forget_all_but_releases(state())

    @contextlib.contextmanager
    def _keeping(self, digests: Set[str]) -> Iterator[None]:
        self._held.update(digests)
        try:
            yield
        finally:
            self._held -= Counter(digests)

    def _needed(self, state: State) -> set[str]:
        """A switch must get the pipeline that it was ordered to load, even if a release has gone since."""
        loading = (
            node.pipeline
            for node in state.nodes.out_of_service.values()
            if node.admin_state is AdminState.REPROGRAMMING
        )
        ordered = {segment.program for pipeline in loading for segment in pipeline.segments}
        needed = _named_by(state) | ordered | self._held.keys()
        for read in self._being_read.values():
            needed |= _named_by_builds(filter(None, differences(state.releases, read.releases).values()))
            needed.update(
                *(each.blobs for each in differences(state.versions, read.versions).values() if each)
            )
        return needed

    def _forget_all_but_releases(self, state: State) -> None:
        """The requests of past versions are the bulk of the rest, and are seldom read again."""
        latest = (
            state.versions.get(version_key(each.id, each.version)) for each in state.deployments.values()
        )
        wanted = _named_by_releases(state).union(*(version.row_texts for version in latest if version))
        for digest in self._cache.keys() - wanted:
            del self._cache[digest]

    def _remember(self, digest: str, content: bytes) -> None:
        if len(content) <= CACHE_BYTES:
            self._cache[digest] = content


def _successive_requests(state: State) -> Iterator[tuple[str, str]]:
    for version in sorted(state.versions.values(), key=attrgetter("number")):
        if earlier := state.versions.get(version_key(version.deployment, version.number - 1)):
            yield earlier.document, version.document


def _named_by(state: State) -> set[str]:
    of_deleted = (each.remains.blobs for each in state.trash.values())
    return _named_by_releases(state).union(_versions_by_blob(state.versions), *of_deleted)


@inverted
def _versions_by_blob(version: Version) -> Mapping[str, bool]:
    return dict.fromkeys(version.blobs, True)


@inverted
def _releases_by_blob(release: Release) -> Mapping[str, bool]:
    return dict.fromkeys(_named_by_builds([release]), True)


def named_by_tenant(state: State, tenant: str) -> set[str]:
    """Return the blobs of a tenant's kept versions and releases. Its deleted deployments do not count."""
    own = {deployment.id: deployment for deployment in tenancy.deployments_of(state, tenant)}
    documents: set[str] = set()
    for deployment in own:
        documents.update(*(state.versions[key].blobs for key in state.versions.of(deployment)))
    return documents.union(*(_named_by_builds(state.releases_of(each)) for each in own.values()))


def _named_by_releases(state: State) -> set[str]:
    return set(_releases_by_blob(state.releases))


def _named_by_builds(releases: Iterable[Release]) -> set[str]:
    named: set[str] = set()
    for release in releases:
        named.update((release.build.split, *release.build.programs, *release.build.banks))
        named.update(
            filter(None, (release.build.catalog, release.build.unused_presets, release.build.given_presets))
        )
    return named
