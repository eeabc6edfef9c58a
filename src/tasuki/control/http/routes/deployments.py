"""Reading, pausing and deleting deployments."""

from fastapi import APIRouter

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import GuardedRoute, Visit, Visiting
from tasuki.rollout import Deployment, intent, tenancy

router = APIRouter(prefix="/v1/deployments", tags=["deployments"], route_class=GuardedRoute)


def _view(visit: Visit, deployment: Deployment) -> api.Deployment:
    counts = visit.packet_counts()
    return views.deployment(visit.situation, deployment, counts, visit.tenant)


@router.get("/{name}")
async def get_deployment(name: str, visit: Visiting) -> api.Deployment:
    """How far its latest version has come, and what has become of its packets."""
    visit = await visit.with_fresh_counts()
    return _view(visit, visit.find(name))


@router.get("")
async def list_deployments(visit: Visiting) -> list[api.Deployment]:
    """All that the caller may see, by name."""
    visit = await visit.with_fresh_counts()
    return [_view(visit, deployment) for deployment in tenancy.deployments_of(visit.state, visit.tenant)]


@router.delete("/{name}", status_code=204)
async def delete_deployment(name: str, visit: Visiting) -> None:
    """Answered once it is durable. Packets that are under way still arrive."""
    await visit.office.leader.change(lambda now: intent.delete(now, visit.full_name(name), visit.caller.name))


@router.get("/{name}/versions")
async def list_versions(name: str, visit: Visiting) -> list[api.Version]:
    """The versions that can be restored, oldest first."""
    return views.versions(visit.state, visit.find(name))


@router.get("/{name}/routes")
async def get_routes(name: str, visit: Visiting) -> api.Routes:
    """The routes that its packets take now, and their backups."""
    return views.routes(visit.state, visit.find(name))


@router.post("/{name}/pause", status_code=204)
async def pause_rollout(name: str, visit: Visiting) -> None:
    """Stay on the version that serves. New ones are acknowledged, and wait."""
    await _set_paused(visit, name, paused=True)


@router.post("/{name}/resume", status_code=204)
async def resume_rollout(name: str, visit: Visiting) -> None:
    """Roll out the latest version."""
    await _set_paused(visit, name, paused=False)


async def _set_paused(visit: Visit, name: str, *, paused: bool) -> None:
    author = visit.caller.name
    await visit.office.leader.change(
        lambda now: intent.pause(now, visit.full_name(name), author, paused=paused)
    )
