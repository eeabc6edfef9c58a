"""Each deployment's own part of the state, as one record that stays the same object until that part changes.

Whatever is summed or indexed over all deployments is derived from this table (see `indexed.py`). So its cost
grows with the deployments that have changed, and not with all deployments.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import (
    IndexedTable,
    cached_while_alive,
    differences,
    inverted,
    keys_where,
    mapped,
)
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import State


class ReleasePlan(NamedTuple):
    """`coming` is as `State.next_release`, and `releases` as `State.releases_of`."""

    deployment: Deployment
    serving: Release | None
    coming: Release | None
    releases: tuple[Release, ...]
    generations: tuple[Generation, ...]
    is_held: bool

    @property
    def is_settled(self) -> bool:
        """Whether it `is_steady`, and on its usual routes."""
        return self.is_steady and not self.generations[0].missing

    @property
    def is_steady(self) -> bool:
        """Whether it is live on all its copies, with a path for every flow and nothing under way."""
        deployment, serving = self.deployment, self.serving
        if serving is None or self.releases != (serving,) or len(self.generations) != 1:
            return False
        [only] = self.generations
        is_live = deployment.target == only.release and deployment.live_version == deployment.version
        is_running = deployment.run_state is RunState.RUNNING and not deployment.stuck
        has_all_copies = sum(map(len, only.hosts)) == sum(map(len, serving.placement.copies))
        return is_live and is_running and has_all_copies and only.is_usual


@inverted
def users_of_releases(plan: ReleasePlan) -> Mapping[int, bool]:
    """A generation's release is in use too, though its deployment may have moved on."""
    serials = (*(each.serial for each in plan.releases), *(each.release for each in plan.generations))
    return dict.fromkeys(filter(None, serials), True)


@mapped
def _unsettled(plan: ReleasePlan) -> ReleasePlan | None:
    return None if plan.is_settled else plan


_last = State(), IndexedTable[str, ReleasePlan]()


def plans_of(state: State) -> IndexedTable[str, ReleasePlan]:
    """Return them by the ids of their deployments."""
    global _last
    old, plans = _last
    if _stamps(old) == _stamps(state):
        return plans
    changed = set(differences(old.deployments, state.deployments))
    changed.update(differences(old.generations.by_deployment, state.generations.by_deployment))
    for serial in differences(old.releases, state.releases):
        changed.update(users_of_releases(plans).get(serial, ()))
    plans = plans.copy()
    for name in changed:
        deployment = state.deployments.get(name)
        plans.put(name, _plan_of(state, deployment) if deployment else None)
    deployments, releases = state.deployments.snapshot, state.releases.snapshot
    _last = (
        State(deployments=deployments, releases=releases, generations=state.generations.snapshot),
        plans.sealed(),
    )
    return plans


def unsettled(state: State) -> Sequence[ReleasePlan]:
    """List the plans that are not `is_settled`, by the ids of their deployments."""
    return _in_order(_unsettled(plans_of(state)))


@cached_while_alive
def _in_order(plans: IndexedTable[str, ReleasePlan]) -> Sequence[ReleasePlan]:
    return [plans[name] for name in sorted(plans)]


def unsettled_deployments(state: State) -> Sequence[Deployment]:
    return _deployments_in_order(_unsettled(plans_of(state)))


@cached_while_alive
def _deployments_in_order(plans: IndexedTable[str, ReleasePlan]) -> Sequence[Deployment]:
    return [plan.deployment for plan in _in_order(plans)]


def awaiting_flips(state: State) -> Mapping[str, ReleasePlan]:
    """Return the plans of the deployments for which `State.awaits_flip` holds."""
    return _awaiting_flips(plans_of(state))


@mapped
def _awaiting_flips(plan: ReleasePlan) -> ReleasePlan | None:
    is_behind = plan.coming and (plan.serving is None or plan.serving.version != plan.coming.version)
    return plan if is_behind else None


def unused_releases(state: State) -> frozenset[int]:
    return _unused(state.releases, users_of_releases(plans_of(state)))


@keys_where
def _unused(release: Release | None, users: Mapping[str, bool] | None) -> bool:
    return release is not None and users is None


def _stamps(state: State) -> tuple[object, ...]:
    return state.deployments.stamp, state.releases.stamp, state.generations.stamp


def _plan_of(state: State, deployment: Deployment) -> ReleasePlan:
    return ReleasePlan(
        deployment,
        serving=state.release(deployment.serving),
        coming=state.next_release(deployment),
        releases=tuple(state.releases_of(deployment)),
        generations=tuple(state.generations_of(deployment.id)),
        is_held=state.is_held(deployment),
    )
