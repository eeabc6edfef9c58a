"""Deleted deployments that can still be brought back, by name. Only a name's latest deletion is kept."""

from dataclasses import replace

from tasuki.errors import NotFoundError
from tasuki.rollout.model.deletion_records import Deleted, Remains
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

KEPT_FOR_S = 24 * 3600.0
MOST_FOR_AN_OWNER = 100


def visible(situation: Situation, tenant: str | None) -> dict[str, Deleted]:
    """Return a tenant's deletions, or all for the operator, oldest first."""
    found = sorted(situation.state.trash.items(), key=lambda named: named[1].deleted_s)
    return {
        name: each
        for name, each in found
        if tenant in (None, each.tenant) and not _has_expired(each, situation)
    }


def find(situation: Situation, tenant: str | None, name: str) -> Deleted:
    if (deleted := visible(situation, tenant).get(name)) is None:
        raise NotFoundError(f"No deployment named {name} has been deleted and kept in the last day.")
    return deleted


def put(draft: State, name: str, deleted: Deleted, *, most_bytes: int) -> None:
    """Keep a deletion. Its owner's oldest ones make room for it, and nobody else's."""
    draft.trash[name] = deleted
    own = [(each.deleted_s, other) for other, each in draft.trash.items() if each.tenant == deleted.tenant]
    size_bytes = 0
    for count, (_, other) in enumerate(sorted(own, reverse=True), 1):
        size_bytes += draft.trash[other].stored_bytes
        if other != name and (count > MOST_FOR_AN_OWNER or size_bytes > most_bytes):
            del draft.trash[other]


def forget(draft: State, name: str) -> None:
    if name in draft.trash:
        del draft.trash[name]


@mapped
def awaiting_arrays(deleted: Deleted) -> Remains | None:
    return deleted.remains if deleted.remains.arrays is None else None


def add_arrays(
    draft: State, deployment: Deployment, arrays: str, stored_bytes: int, *, most_bytes: int
) -> None:
    if draft.awaits_arrays_of(deployment):
        deleted = draft.trash[deployment.name]
        whole = replace(deleted, remains=replace(deleted.remains, arrays=arrays), stored_bytes=stored_bytes)
        put(draft, deployment.name, whole, most_bytes=most_bytes)


def purge(given: Situation, tenant: str | None, name: str, author: str) -> State:
    find(given, tenant, name)
    situation = given.draft()
    del situation.state.trash[name]
    situation.record("purged", f"The deletion of {name} can no longer be undone.", author=author)
    return situation.state


def expired(situation: Situation) -> list[str]:
    return [name for name, each in situation.state.trash.items() if _has_expired(each, situation)]


def without_expired(given: Situation) -> State:
    state = given.state.draft()
    for name in expired(given):
        del state.trash[name]
    return state


def _has_expired(deleted: Deleted, situation: Situation) -> bool:
    return situation.now_s >= deleted.deleted_s + KEPT_FOR_S
