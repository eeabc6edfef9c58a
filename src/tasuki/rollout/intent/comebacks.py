"""Which version of a deployment can come back, and what else the commit that brings it back changes."""

from collections.abc import Mapping

from tasuki.errors import ConflictError
from tasuki.rollout.intent import trash
from tasuki.rollout.model.deletion_records import Comeback, Remains
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.state import State, version_key
from tasuki.rollout.view.situation import Situation


def release_to_keep(state: State, deployment: Deployment) -> Release:
    """Return the latest release, or the one that serves if a pause holds a later version back."""
    serving = state.release(deployment.serving)
    return serving if serving and deployment.paused else state.target(deployment)


def remains_of(state: State, deployment: Deployment, log: str) -> Remains | None:
    """Return None if the version's record is gone. Tasuki 0.3.0 forgot even one that still served."""
    release = release_to_keep(state, deployment)
    if (version := state.versions.get(version_key(deployment.id, release.version))) is None:
        return None
    strings, types = state.strings.get(deployment.id, {}), state.string_types.get(deployment.id, {})
    return Remains(deployment, version, release.build.catalog, log, strings, types)


def complete(draft: Situation, deployment: Deployment, comeback: Comeback, author: str) -> None:
    """Add all but the version and its entries to the draft that acknowledges that version."""
    state, remains, name = draft.state, comeback.remains, deployment.name
    if comeback.deleted_s is not None:
        if trash.find(draft, None, name).deleted_s != comeback.deleted_s:
            raise ConflictError(f"{name} was deployed and deleted again meanwhile.")
        trash.forget(state, name)
    _add_strings(state, deployment, remains)
    draft.update_deployment(
        deployment,
        kept_versions=max(deployment.kept_versions, remains.deployment.kept_versions),
        kept_names=remains.deployment.kept_names,
    )
    if deployment.is_paused_by_an_edit:  # It replaces the saved config that the pause came with.
        draft.update_deployment(deployment, paused=False, is_paused_by_an_edit=False)
    message = f"{name} is brought back {comeback.source}, as it was in version {remains.version.number}."
    draft.record("brought_back", message, deployment=deployment.id, version=deployment.version, author=author)


def _add_strings(state: State, deployment: Deployment, remains: Remains) -> None:
    """Rows have numbers for a controller's strings. The present rows and the returning ones must agree."""
    if not remains.strings:
        return
    present, types = state.strings.get(deployment.id, {}), state.string_types.get(deployment.id, {})
    renamed = {(kind, types[field]) for field, kind in remains.string_types.items() if field in types}
    for kind, present_kind in renamed.union((kind, kind) for kind in remains.strings):
        if not _agree(remains.strings.get(kind, {}), present.get(present_kind, {})):
            raise ConflictError(
                f"The strings in the rows of {deployment.name} have other numbers now. Delete it first."
            )
    joined = {kind: {**present.get(kind, {}), **numbers} for kind, numbers in remains.strings.items()}
    state.strings[deployment.id] = {**present, **joined}
    state.string_types[deployment.id] = {**remains.string_types, **types}


def _agree(one: Mapping[bytes, int], other: Mapping[bytes, int]) -> bool:
    """Say whether no string has two numbers, and no number two strings."""
    pairs = one.items() | other.items()
    return len(pairs) == len({text for text, _ in pairs}) == len({number for _, number in pairs})
