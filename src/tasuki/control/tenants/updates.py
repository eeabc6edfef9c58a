"""Checks the updates of one write against a schema, and says what they cost their tenant."""

from collections.abc import Iterable

from tasuki.control.pacing import BulkPace
from tasuki.entries import CheckedUpdate, Rejection, Schema, Update, read_write
from tasuki.entries.contents import MOST_BYTES_IN_A_WRITE
from tasuki.entries.documents import read_runs
from tasuki.entries.items import encode
from tasuki.entries.runs import Checked, UpdateRun
from tasuki.errors import QuotaError
from tasuki.writes.rates import ROWS_OF_A_RUN_FOR_AN_UPDATE


async def check_each(updates: Iterable[Update], schema: Schema) -> Checked:
    checked, size_bytes, pace = [], 0, BulkPace()
    for update in updates:
        checked.append(each := schema.check(update))
        size_bytes += len(each.body or b"") if isinstance(each, CheckedUpdate) else 0
        if size_bytes > MOST_BYTES_IN_A_WRITE:
            raise QuotaError(f"A write may have {MOST_BYTES_IN_A_WRITE >> 20} MiB, with its groups' weights.")
        await pace.step()
    return checked


def takes_room(part: CheckedUpdate | UpdateRun | Rejection) -> bool:
    return bool(part.bodies if isinstance(part, UpdateRun) else isinstance(part, CheckedUpdate) and part.body)


def weight(part: CheckedUpdate | UpdateRun | Rejection) -> int:
    """Say how many updates it counts as, against its tenant's rate."""
    return 1 + (len(part.keys) // ROWS_OF_A_RUN_FOR_AN_UPDATE if isinstance(part, UpdateRun) else 0)


def read_packed(document: bytes, schema: bytes) -> bytes:
    """Parse a write in a worker.

    Input and output are MessagePack, which the leader reads ten times faster.
    """
    decoded = Schema.decode(schema)
    runs = read_runs(document, decoded)
    return encode((runs, []) if runs else ([], read_write(document, decoded)))
