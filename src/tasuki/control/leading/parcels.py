"""One deployment out of a backup, in the form in which a leader takes it."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import msgspec

from tasuki.control.recovery import state_of
from tasuki.entries import Catalog
from tasuki.entries.items import encode
from tasuki.errors import InputError, NotFoundError
from tasuki.rollout.intent.comebacks import arrays_in, release_to_keep, remains_of
from tasuki.rollout.model.deletion_records import Remains, SavedArrays
from tasuki.rollout.model.run_states import RunState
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
            if parcel.remains.arrays:
                msgspec.msgpack.decode(parcel.blobs[parcel.remains.arrays], type=SavedArrays)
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
    made = {remains.log: saved}
    if remains.arrays is None:  # Only a stopped cluster's backup is known to have the last packet's writes.
        is_final = deployment.run_state is RunState.STOPPED
        arrays = encode(arrays_in(state, remains, has_all_cells=is_final, has_all_counts=is_final))
        remains, made[digest(arrays)] = replace(remains, arrays=digest(arrays)), arrays
    return Parcel(remains, {each: await blobs.get_blob(each) for each in remains.blobs - made.keys()} | made)
