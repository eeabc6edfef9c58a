"""Brings the store of any earlier release up to date: for a new leader, and for a restore before it commits.

`schema.py` first migrates the ledger's records. The steps here need blobs too, and convert one deployment at
a time. A step that fails changes nothing, and holds back only its own deployment.
"""

import asyncio
import traceback
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import replace

import structlog

from tasuki.control.persistence import (
    ledger,
    old_cells,
    old_entries,
    old_key_changes,
    old_presets,
    old_splits,
    old_strings,
    old_types,
    old_writes,
    schema,
)
from tasuki.control.persistence.conversion import BlobStore, Conversion
from tasuki.errors import UnavailableError
from tasuki.rollout.model.state import TimelineEvent
from tasuki.writes import log as write_log

Step = Callable[[Conversion], Awaitable[None]]

_STEPS_TO_5: list[Step] = [
    old_entries.name_files,
    old_entries.complete_catalogs,
    old_entries.set_replaced_entries_aside,
    old_cells.note_presets,
    old_cells.hand_on_cells_of_forgotten_release,
    old_key_changes.follow_waiting_keys,
    old_entries.mend_keys,
]
"""These are due if a version has no `file`. A restore by 0.5.0 raised the schema, and did not run them."""

_STEPS_TO_6: list[Step] = [
    old_entries.note_source_rows,
    old_cells.clear_for_waiting_config,
    old_cells.note_signs,
    old_cells.inherit_in_waiting_edit,
    old_presets.note_given_presets,
    old_strings.note_string_types,
]

_STEPS_TO_7: list[Step] = [
    old_types.describe_types,
    old_splits.note_wrong_splits,
]

_STEPS_TO_8: list[Step] = [
    old_types.describe_constants,
    old_writes.record_writes,
    old_writes.record_value_sets,
]

FAULT = "conversion_failed"
"""The kind of the event that says that a step has failed."""

log = structlog.get_logger()


async def changes_to_open(
    blobs: BlobStore, stored: Mapping[str, bytes], *, now_s: float
) -> dict[str, bytes | None]:
    """Return the changes for one commit. The blobs that they name are stored by then."""
    changes = await asyncio.to_thread(schema.migration, stored)
    stored_schema = schema.version_of(stored)
    if stored_schema == schema.VERSION:
        return changes
    migrated = schema.applied(stored, changes)
    state = before = await asyncio.to_thread(ledger.load_state, migrated)
    logs = await asyncio.to_thread(write_log.load, migrated)
    without_files = {version.deployment for version in before.versions.values() if not version.file}
    for name in before.deployments:
        written = logs.get(name, write_log.StoredWrites())
        for step in _steps_from(stored_schema, lacks_files=name in without_files):
            conversion = Conversion(blobs, stored, state.draft(), state.deployments[name], written)
            try:
                await step(conversion)
            except UnavailableError:  # The store is at fault, and the next leader starts over.
                raise
            except Exception as error:
                log.error("a step of a conversion failed", deployment=name, fault=traceback.format_exc())
                conversion = replace(conversion, state=state.draft(), changes={})
                _hold_back(conversion, f"{step.__name__}: {error!r}", now_s)
            state = conversion.state
            changes |= conversion.changes
            await asyncio.sleep(0)  # The leader's heartbeat shares this thread.
    return changes | (ledger.changes(before, state) if before.deployments else {})


def _steps_from(stored_schema: int, *, lacks_files: bool) -> list[Step]:
    """The names come first, since other steps load documents, and must find what is stored by name."""
    if stored_schema == 7:
        return _STEPS_TO_8
    earlier = [*(_STEPS_TO_5 if lacks_files else ()), *_STEPS_TO_6] if stored_schema < 6 else []
    return [old_types.keep_unnamed_externs, *earlier, *_STEPS_TO_7, *_STEPS_TO_8]


def _hold_back(conversion: Conversion, fault: str, now_s: float) -> None:
    """Report a fault, and pause any waiting edit, which might no longer inherit all that it should."""
    deployment = conversion.deployment
    message = f"What an earlier release stored of {deployment.name} was not wholly converted ({fault})."
    if conversion.waiting_edit():
        conversion.state.deployments[deployment.id] = replace(deployment, paused=True)
        message += " Its rollout is paused. Run `tasuki apply --force` on its file, and then resume it."
    conversion.state.record(TimelineEvent(now_s, FAULT, message, deployment=deployment.id))
