"""What one step of a deployment's conversion works on. `opening.py` lists the steps, and runs them."""

import asyncio
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Protocol

from tasuki.control.compiling.request import ParsedRequest, read_request
from tasuki.rollout import Build, Deployment, Release, Stage, State, version_key
from tasuki.rollout.model.deployment_records import Version
from tasuki.writes import log


class BlobStore(Protocol):
    """A leader's term, or the blobs of a backup that is about to be restored."""

    async def get_blob(self, digest: str) -> bytes: ...

    async def put_blobs(self, blobs: Iterable[bytes]) -> list[str]: ...


@dataclass(frozen=True, slots=True)
class Conversion:
    """One deployment of an earlier release's store. `stored` is the ledger as that release left it.

    A step changes records in `state`, and puts the ledger's other keys in `changes`. Both are dropped if the
    step raises. A step that changes a record of the log also changes it in `written`, for the later steps.
    """

    blobs: BlobStore
    stored: Mapping[str, bytes]
    state: State
    deployment: Deployment
    written: log.StoredWrites
    changes: dict[str, bytes | None] = field(default_factory=dict)

    def version(self, number: int) -> Version | None:
        """Tasuki 0.3.0 kept only the last ten versions, even if an earlier one still served."""
        return self.state.versions.get(version_key(self.deployment.id, number))

    def versions(self) -> list[Version]:
        """List the versions that are kept, oldest first."""
        own = (each for each in self.state.versions.values() if each.deployment == self.deployment.id)
        return sorted(own, key=lambda each: each.number)

    def waiting_edit(self) -> tuple[Release, Release] | None:
        """Return the release that serves and that of a later version, if no packet has met the later one."""
        state, deployment = self.state, self.deployment
        serving, target = state.release(deployment.serving), state.release(deployment.target)
        generations = state.generations_of(deployment.id)
        served = {each.release for each in generations if each.stage is not Stage.PENDING}
        if serving and target and serving.version != target.version and target.serial not in served:
            return serving, target
        return None

    def replace_build(self, release: Release, build: Build) -> None:
        self.state.releases[release.serial] = replace(release, build=build)

    def replace_version(self, version: Version) -> None:
        self.state.versions[version_key(version.deployment, version.number)] = version

    async def request_of(self, version: Version) -> ParsedRequest:
        body = await self.blobs.get_blob(version.document)
        return await asyncio.to_thread(read_request, self.deployment.name, body)
