"""One deployment out of a backup, in the form in which a leader takes it."""

from collections.abc import Generator, Mapping
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.leading.deleting import remains_of
from tasuki.control.recovery import state_of
from tasuki.entries import Catalog
from tasuki.entries.edits import SetAside
from tasuki.entries.items import encode
from tasuki.entries.large_files import texts_named_in
from tasuki.entries.merging import writes_in
from tasuki.errors import InputError, NotFoundError
from tasuki.rollout.model.deployment_records import Remains
from tasuki.store import Backup, BackupBlobs
from tasuki.values.digests import digest
from tasuki.writes import log
from tasuki.writes.replaying import replay

_Result = TypeVar("_Result")


@dataclass(frozen=True, slots=True)
class Parcel:
    """A deployment's remains, with the blobs that they name."""

    remains: Remains
    blobs: Mapping[str, bytes]

    @classmethod
    def decode(cls, body: bytes) -> "Parcel":
        try:
            parcel = msgspec.json.decode(body, type=cls)
            if parcel.remains.blobs != parcel.blobs.keys() or any(
                digest(b) != n for n, b in parcel.blobs.items()
            ):
                raise InputError("The body's blobs are not those that it names.")
            if parcel.remains.written_rows:
                SetAside.decode(parcel.blobs[parcel.remains.written_rows])
        except msgspec.DecodeError as error:
            raise InputError(f"The body is no deployment from a backup: {str(error)[:200]}.") from None
        return parcel


async def parcel_of(copy: Backup, name: str) -> Parcel:
    """Take a deployment's latest version and its written rows from a backup of the present schema."""
    state, blobs = state_of(copy), BackupBlobs(copy)
    if (deployment := state.named(name)) is None:
        names = sorted(each.name for each in state.deployments.values() if each.target is not None)
        raise NotFoundError(
            f"The backup has no deployment named {name}. It has: {', '.join(names) or 'none'}."
        )
    build, remains = state.target(deployment).build, remains_of(state, deployment, b"")
    found = {each: await blobs.get_blob(each) for each in remains.blobs}
    document, base = found[remains.document], Catalog.decode(await blobs.get_blob(build.catalog))
    file = Catalog.decode(catalog_of(name, document, found.get(texts_named_in(document) or "", b"")))
    records = log.load(copy.values).get(deployment.id, log.StoredWrites()).logs[build.lineage].records
    rows = encode(_finished(writes_in(_finished(replay(base, records)), base.schema, file)))
    return Parcel(remains_of(state, deployment, rows), found | {digest(rows): rows})


def _finished(steps: Generator[None, None, _Result]) -> _Result:
    while True:
        try:
            next(steps)
        except StopIteration as end:
            result: _Result = end.value
            return result
