"""Which version of a deployment can come back, and what else the commit that brings it back changes."""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.forwarding import Snapshot
from tasuki.forwarding.epochs import of_epoch
from tasuki.p4 import is_added
from tasuki.rollout.counts.counters import last_known
from tasuki.rollout.intent import trash
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.deletion_records import Comeback, Remains, SavedArrays
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.rollout.model.state import State, version_key
from tasuki.rollout.model.totals import add_cells
from tasuki.rollout.view.situation import Situation
from tasuki.shards import Sharding


def release_to_keep(state: State, deployment: Deployment) -> Release:
    """Return the latest release, or the one that serves if a pause holds a later version back."""
    serving = state.release(deployment.serving)
    return serving if serving and deployment.paused else state.target(deployment)


def on_its_way_back(state: State, deployment: Deployment) -> int | None:
    """Return the number of a version that brings data back, and would lose it if it were overtaken now.

    A version that a pause or a stop holds back does not count, since somebody has chosen to hold it.
    """
    if deployment.target in (None, deployment.serving) or deployment.paused or state.stop:
        return None
    serving = state.release(deployment.serving)
    for number in range(deployment.version, serving.version if serving else 0, -1):
        version = state.versions.get(version_key(deployment.id, number))
        if version is None or version.brings_back or not version.amends:
            return number if version and version.brings_back else None
    return None


def remains_of(state: State, deployment: Deployment, log: str) -> Remains | None:
    """Return None if the version's record is gone. Tasuki 0.3.0 forgot even one that still served."""
    release = release_to_keep(state, deployment)
    if (version := state.versions.get(version_key(deployment.id, release.version))) is None:
        return None
    strings, types = state.strings.get(deployment.id, {}), state.string_types.get(deployment.id, {})
    build = release.build
    registers = tuple(each for each in build.registers if not is_added(each.name))
    has_arrays = registers or build.counter_sizes or build.has_row_state
    return Remains(
        deployment,
        replace(version, counter_epoch=build.counter_epoch),
        build.catalog,
        log,
        strings,
        types,
        registers=registers,
        sharding=Sharding(arrays=build.sharding.arrays),
        arrays=None if has_arrays else "",
    )


def arrays_in(state: State, remains: Remains, has_all_cells: bool, has_all_counts: bool) -> SavedArrays:
    """Return the cells and the counts that a state has of a deployment."""
    deployment, stored = remains.deployment.id, state.saved_cells
    totals = state.totals.get(deployment, Totals())
    parts = [
        of_epoch(each, remains.version.counter_epoch)
        for each in (totals.counters, *dict(last_known(state, deployment)).values())
    ]
    names = sorted({name for part in parts for name in part if not is_added(name)})
    return SavedArrays(
        {each.name: stored[each.id].pages for each in remains.registers if each.id in stored},
        {name: add_cells(part.get(name, {}) for part in parts) for name in names},
        totals.register_losses + bool(remains.registers and not has_all_cells),
        totals.counter_losses + (not has_all_counts),
    )


def inheritance_of_first(remains: Remains, deployment: str) -> Inheritance:
    """Have a new deployment's first version declare the saved registers, in the same slices."""
    registers = (replace(each, id=f"{deployment}:{each.name}.1") for each in remains.registers)
    return Inheritance(frozenset(registers), sharding=remains.sharding)


def complete(draft: Situation, deployment: Deployment, comeback: Comeback, author: str) -> None:
    """Add all but the version and its entries to the draft that acknowledges that version."""
    state, remains, name = draft.state, comeback.remains, deployment.name
    if comeback.deleted_s is not None:
        if trash.find(draft, None, name).deleted_s != comeback.deleted_s:
            raise ConflictError(f"{name} was deployed and deleted again meanwhile.")
        trash.forget(state, name)
    _add_strings(state, deployment, remains)
    _add_arrays(draft, deployment, comeback.arrays)
    draft.update_deployment(
        deployment,
        kept_versions=max(deployment.kept_versions, remains.deployment.kept_versions),
        kept_names=remains.deployment.kept_names,
    )
    if deployment.is_paused_by_an_edit:  # It replaces the saved config that the pause came with.
        draft.update_deployment(deployment, paused=False, is_paused_by_an_edit=False)
    message = f"{name} is brought back {comeback.source}, as it was in version {remains.version.number}."
    draft.record("brought_back", message, deployment=deployment.id, version=deployment.version, author=author)


def _add_arrays(draft: Situation, deployment: Deployment, arrays: SavedArrays) -> None:
    state = draft.state
    for register in state.target(deployment).build.registers:
        if pages := arrays.cells.get(register.name):
            state.saved_cells[register.id] = Snapshot(pages=pages)
    if arrays.counters or arrays.register_losses or arrays.counter_losses:
        state.totals[deployment.id] = Totals(
            counters=arrays.counters,
            register_losses=arrays.register_losses,
            counter_losses=arrays.counter_losses,
        )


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
