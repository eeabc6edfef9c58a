"""Tenants and their tokens."""

from typing import Annotated

from fastapi import APIRouter, Path

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import OperatorRoute, Visiting, new_tenant_token
from tasuki.digests import digest
from tasuki.rollout import Situation, State, Tenant, tenancy

router = APIRouter(prefix="/v1/tenants", tags=["tenants"], route_class=OperatorRoute)

Name = Annotated[str, Path(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,30}$")]


@router.get("")
async def list_tenants(visit: Visiting) -> list[api.Tenant]:
    """All tenants, by name."""
    return [views.tenant(visit.state, name) for name in sorted(visit.state.tenants)]


@router.put("/{name}")
async def put_tenant(name: Name, wanted: api.TenantRequest, visit: Visiting) -> api.NewTenant:
    """Add a tenant, or change its rights. Either way it gets a new token, and any old one stops working."""
    token = new_tenant_token()

    def decide(now: Situation) -> State:
        known = now.state.tenants.get(name)
        tenant = Tenant(
            token_sha256=digest(token.encode()),
            endpoints=None if wanted.endpoints is None else frozenset(wanted.endpoints),
            vni_ranges=tuple((each.first, each.last) for each in wanted.vnis),
            most_deployments=wanted.most_deployments,
            created_s=known.created_s if known else now.now_s,
            senders=None if wanted.senders is None else tuple(wanted.senders),
            receivers=None if wanted.receivers is None else tuple(wanted.receivers),
        )
        return tenancy.put_tenant(now, name, tenant, visit.caller.name)

    return api.NewTenant(**dict(views.tenant(await visit.office.leader.change(decide), name)), token=token)


@router.delete("/{name}", status_code=204)
async def remove_tenant(name: str, visit: Visiting) -> None:
    """Its token stops working. Its deployments must have been deleted."""
    await visit.office.leader.change(lambda now: tenancy.remove_tenant(now, name, visit.caller.name))
