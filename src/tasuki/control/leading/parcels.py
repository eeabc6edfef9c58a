"""One deployment out of a backup, in the form in which a leader takes it."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from tasuki.control.recovery import state_of
from tasuki.entries import Catalog
from tasuki.entries.items import encode
from tasuki.errors import InputError, NotFoundError
from tasuki.rollout.intent.comebacks import release_to_keep, remains_of
from tasuki.rollout.model.deletion_records import Remains
from tasuki.store import Backup, BackupBlobs
from tasuki.values.digests import digest
from tasuki.writes import log
from tasuki.writes.saved_logs import SavedLog, compacted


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
            Catalog.schema_in(parcel.blobs.get(parcel.remains.catalog, b""))
            SavedLog.decode(parcel.blobs.get(parcel.remains.log, b""))
        except msgspec.DecodeError as error:
            raise InputError(f"The body is no deployment from a backup: {str(error)[:200]}.") from None
        return parcel


async def parcel_of(copy: Backup, name: str) -> Parcel:
    """Take a deployment's records and its entries from a backup of the present schema."""
    state, blobs = state_of(copy), BackupBlobs(copy)
    if (deployment := state.named(name)) is None:
        names = sorted(each.name for each in state.deployments.values() if each.target is not None)
        raise NotFoundError(
            f"The backup has no deployment named {name}. It has: {', '.join(names) or 'none'}."
        )
    written = log.load(copy.values).get(deployment.id, log.StoredWrites())
    saved = compacted(encode(SavedLog.of(written, release_to_keep(state, deployment).build.lineage)))
    if (remains := remains_of(state, deployment, digest(saved))) is None:
        raise NotFoundError(f"The backup lacks the document of the version of {name} that served.")
    found = {each: await blobs.get_blob(each) for each in remains.blobs - {remains.log}}
    return Parcel(remains, found | {remains.log: saved})
