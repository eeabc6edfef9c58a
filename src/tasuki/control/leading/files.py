"""Loads the entries that a deployment's documents give, and compares them with the present ones."""

from collections import Counter
from dataclasses import dataclass
from functools import partial

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.compiling.kept_settings import sets_unlike_the_files
from tasuki.control.compiling.orphans import meaning_lost
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.leader import Leader
from tasuki.control.pacing import in_steps
from tasuki.entries import Catalog
from tasuki.entries.drift import Drift
from tasuki.entries.stale_rows import stale_rows
from tasuki.errors import InputError, NotFoundError, UnsupportedError
from tasuki.fabric import Reason
from tasuki.p4 import RATES_PREFIX
from tasuki.rollout import Deployment, version_key
from tasuki.rollout.model.deployment_records import Version


@dataclass(frozen=True, slots=True)
class Files:
    """One deployment's documents, which workers read at the expense of a `tenant`."""

    leader: Leader
    deployment: Deployment
    tenant: str | None

    async def given_by(self, body: bytes, row_texts: bytes = b"") -> Catalog:
        reading = partial(catalog_of, self.deployment.name, body, row_texts)
        encoded = await self.leader.workers.run(reading, self.tenant, deployment=self.deployment.id)
        return Catalog.decode(encoded)

    async def stored(self, document: str, version: int) -> Catalog:
        """Load an earlier file's entries. The base of `version` replaces a damaged or unreadable file."""
        try:
            return await self.given_by(*await self.leader.blobs.get_with_texts(document))
        except (NotFoundError, InputError, UnsupportedError):
            return await self.leader.entries.base(self.deployment, version)

    async def stale_rows(self, version: Version, document: EditDocument) -> tuple[Reason, ...]:
        """Give a reason for each table whose rows a document leaves as a version's file had them, retyped."""
        last_file = await self.stored(version.file, version.number)
        file = await self.given_by(document.body, *document.request.row_texts.values())
        found = await in_steps(stale_rows(last_file, file))
        what = "What the file leaves as it was in"
        return tuple(meaning_lost(what, name.removeprefix(RATES_PREFIX), why) for name, why in found.items())

    async def drift(self) -> Drift:
        """Say how the latest version's entries differ from the last file that was applied."""
        deployment, entries = self.deployment, self.leader.entries
        latest = self.leader.state.versions[version_key(deployment.id, deployment.version)]
        drift, blobs = Drift(), self.leader.blobs
        if latest.file != latest.submitted or not entries.has_only_its_file(deployment, latest.number):
            drift = await entries.drift(deployment, await self.stored(latest.file, latest.number))
        if latest.written_sets:
            drift |= await self.drift_of_sets(await blobs.get(latest.document), await blobs.get(latest.file))
        return drift

    async def drift_of_sets(self, document: bytes, file: bytes) -> Drift:
        """Count each value set with other members than a file's as one changed row."""
        names = await self.leader.workers.run(partial(sets_unlike_the_files, document, file), self.tenant)
        return {name: Counter(changed=1) for name in names}
