"""Keeps room in the store, so that a deletion, a drain or an election can always be saved.

Only new versions and written entries are large. Tenants may add them until the store is half full, and the
operator until it is three quarters full. The rest is for the ledger's checkpoints, the history that awaits
compaction, and the registers of a planned stop. So that one tenant cannot take the tenants' half, its
versions may have an eighth of the store.
"""

from collections.abc import Mapping

from tasuki.control.persistence.blobs import named_by_tenant
from tasuki.errors import QuotaError
from tasuki.rollout import State
from tasuki.store import LeaderTerm

_TENANTS_SHARE, _OPERATORS_SHARE = 1 / 2, 3 / 4
_SHARE_FOR_CELLS = 1 / 16
"""Versions and entries leave this much free even during a checkpoint, which is a second copy of entries."""
_ONE_TENANTS_SHARE = 1 / 8
_DELETED_SHARE = 1 / 32
_SMALL_SHARE = 1 / 8192
"""A tenant that has its share may still make an edit that adds so little, such as an undo."""


def require_room(
    term: LeaderTerm, tenant: str | None, added_bytes: int = 0, *, in_the_ledger: bool = False
) -> None:
    """Raise if the store is too full for this caller to add to it. None is the operator.

    What is added `in_the_ledger` needs as much again at each checkpoint.
    """
    usage, share = term.usage, _TENANTS_SHARE if tenant else _OPERATORS_SHARE
    peak_bytes = term.peak_bytes + (1 + in_the_ledger) * added_bytes
    most_bytes = usage.fillable_bytes - _SHARE_FOR_CELLS * usage.capacity_bytes
    if term.used_bytes + added_bytes > share * usage.capacity_bytes or peak_bytes > most_bytes:
        remedy = "Ask the operator to make room." if tenant else "Delete deployments to make room."
        raise QuotaError(f"The store is too full for new versions or entries. {remedy}")


def require_room_for_version(
    term: LeaderTerm, state: State, tenant: str | None, blobs: Mapping[str, bytes]
) -> None:
    """Raise if a version with these blobs, by their digests, would take more than its author may have."""
    added_bytes = sum(len(blob) for digest, blob in blobs.items() if not term.holds_blob(digest))
    if added_bytes:
        require_room(term, tenant, added_bytes)
    if not tenant or added_bytes <= _SMALL_SHARE * term.usage.capacity_bytes:
        return
    held_bytes = term.stored_bytes(named_by_tenant(state, tenant))
    most_bytes = int(_ONE_TENANTS_SHARE * term.usage.capacity_bytes)
    if held_bytes >= most_bytes:
        raise QuotaError(
            f"The kept versions of {tenant} take {held_bytes >> 20} MiB of the store, and a tenant may have "
            f"{most_bytes >> 20} MiB. Delete a deployment to make room."
        )


def room_for_deleted_bytes(term: LeaderTerm) -> int:
    """Return how much one owner's deleted deployments may take. Its latest deletion may take more."""
    return int(_DELETED_SHARE * term.usage.capacity_bytes)
