"""Finds, deletes, pauses and resumes a deployment, and limits its history."""

from tasuki.errors import NotFoundError
from tasuki.rollout.intent.releases import is_leaving
from tasuki.rollout.intent.tenancy import note_deleted
from tasuki.rollout.model.deployment_records import (
    Deployment,
)
from tasuki.rollout.model.history import forget_versions
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def find(state: State, name: str) -> Deployment:
    deployment = state.named(name)
    if deployment is None:
        raise NotFoundError(f"There is no deployment named {name}.")
    return deployment


def delete(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    deployment = find(situation.state, name)
    situation.update_deployment(deployment, target=None, interim=None, paused=False)
    note_deleted(situation.state, deployment)
    situation.record("deleted", f"{name} is deleted.", deployment=deployment.id, author=author)
    return situation.state


def keep_versions(given: Situation, name: str, author: str, *, count: int) -> State:
    situation = given.draft()
    deployment = find(situation.state, name)
    situation.update_deployment(deployment, kept_versions=count)
    forget_versions(situation.state, situation.state.deployments[deployment.id])
    situation.record(
        "history_changed", f"{name} keeps {count} versions.", deployment=deployment.id, author=author
    )
    return situation.state


def pause(given: Situation, name: str, author: str, *, paused: bool, by_an_edit: bool = False) -> State:
    """Keep a deployment on the version that serves, or let it go on. Repairs and drains are not paused."""
    situation = given.draft()
    deployment, kind = find(situation.state, name), "paused" if paused else "resumed"
    if paused != deployment.paused:
        interim = deployment.interim if is_leaving(situation, name) else None
        situation.update_deployment(deployment, paused=paused, interim=interim, stuck=(), stuck_release=None)
        if not paused:  # To resume commits a saved config.
            epoch = situation.state.target(deployment).build.counter_epoch
            situation.update_deployment(deployment, committed_epoch=epoch)
    if by_an_edit != deployment.is_paused_by_an_edit:
        situation.update_deployment(deployment, is_paused_by_an_edit=by_an_edit)
    situation.record(kind, f"The rollout of {name} is {kind}.", deployment=deployment.id, author=author)
    return situation.state
