"""Which versions of a deployment are kept, and what an undo needs of those that are not.

The latest `kept_versions` are kept, as many that are not cosmetic, and any that packets may still meet. So
comments, or a long pause, leave gaps. **What a version has set aside is kept for as long as an earlier
version is**, since an undo to the earlier one must bring it back. The version before a gap holds it.
"""

from dataclasses import replace
from itertools import pairwise

from tasuki.rollout.model.deployment_records import Deployment, Version
from tasuki.rollout.model.message_forms import versions_for_waiting_messages
from tasuki.rollout.model.state import State, version_key

MOST_FORGOTTEN_SET_ASIDES = 100
"""Bounds what an endless pause can store. An undo across a gap with more is refused."""


def forget_versions(state: State, deployment: Deployment) -> None:
    """Delete from a draft the versions that are neither recent nor running."""
    generations = state.generations_of(deployment.id)
    running = [*state.releases_of(deployment), *(state.release(each.release) for each in generations)]
    in_use = {release.version for release in running if release}
    if serving := state.release(deployment.serving):  # The next edit is to have those writes.
        in_use.update(each.number for each in amendments_after(state, deployment.id, serving.version))
    earlier, kept = None, _kept(state, deployment.id)
    most, substantial = deployment.kept_versions, [each for each in kept if not each.is_cosmetic]
    staying = in_use.union(version.number for version in (*kept[-most:], *substantial[-most:]))
    staying |= versions_for_waiting_messages(state, deployment.id)
    for version in kept:
        if version.number in staying:
            earlier = version
            continue
        del state.versions[version_key(deployment.id, version.number)]
        if earlier:
            earlier = _with_account_of(earlier, version)
            state.versions[version_key(deployment.id, earlier.number)] = earlier


def _with_account_of(earlier: Version, forgotten: Version) -> Version:
    handed_on = list(earlier.forgotten_set_aside)
    for number, blob in forgotten.set_aside_by_number.items():
        if not handed_on or handed_on[-1][1] != blob:  # The same rows come back only once anyway.
            handed_on.append((number, blob))
    if not _adjoin(earlier, forgotten) or len(handed_on) > MOST_FORGOTTEN_SET_ASIDES:
        return earlier
    through = max(forgotten.number, forgotten.forgotten_through)
    return replace(earlier, forgotten_through=through, forgotten_set_aside=tuple(handed_on))


def skip_numbers(state: State, deployment: Deployment, *, through: int) -> None:
    """Record in a draft that a restore has taken these numbers back, so the next version follows a gap."""
    state.deployments[deployment.id] = replace(deployment, reverted_version=through)
    latest = version_key(deployment.id, deployment.version)
    state.versions[latest] = replace(state.versions[latest], forgotten_through=through)


def pass_over(state: State, deployment: str, origin: int) -> list[Version]:
    """Record in a draft that the latest version starts from `origin`, and return those that it passes over.

    Those have discarded no row after all, so an undo must bring none back.
    """
    since = [each for each in _kept(state, deployment) if each.number >= origin]
    for version, following in pairwise(since):
        if version.number > origin:
            version = replace(version, set_aside="", is_passed_over=True)
        state.versions[version_key(deployment, version.number)] = replace(
            version, forgotten_through=following.number - 1, forgotten_set_aside=()
        )
    return [each for each in since[:-1] if each.number > origin]


def set_aside_after(state: State, deployment: str, number: int, *, through: int) -> list[tuple[int, str]]:
    """List what the versions after `number` have set aside, each with its number, the latest first."""
    found = (each for version in _kept(state, deployment) for each in version.set_aside_by_number.items())
    return [(later, blob) for later, blob in sorted(found, reverse=True) if number < later <= through]


def amendments_after(state: State, deployment: str, number: int) -> list[Version]:
    """List the later versions whose settings a controller has written, oldest first."""
    return [
        each
        for each in _kept(state, deployment)
        if each.number > number and (each.amends or each.amended_sets)
    ]


def accounts_for_all_after(state: State, deployment: str, number: int, *, through: int) -> bool:
    """Say whether `set_aside_after` leaves nothing out."""
    kept = (each for each in _kept(state, deployment) if number <= each.number <= through)
    return all(_adjoin(*pair) for pair in pairwise(kept))


def _adjoin(earlier: Version, later: Version) -> bool:
    return max(earlier.number, earlier.forgotten_through) + 1 == later.number


def _kept(state: State, deployment: str) -> list[Version]:
    return sorted(state.versions.of(deployment).values(), key=lambda version: version.number)
