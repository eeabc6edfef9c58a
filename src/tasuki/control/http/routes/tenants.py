"""Tenants and their tokens."""

import secrets
from dataclasses import replace
from typing import Annotated, Any

from fastapi import APIRouter, Path, Request

from tasuki import api
from tasuki.control import views
from tasuki.control.http.access import Context, OperatorRoute, derived_tokens
from tasuki.errors import ConflictError, InputError, NotFoundError
from tasuki.rollout import Situation, State, Tenant
from tasuki.rollout.intent import repeats, tenancy
from tasuki.values.digests import digest

router = APIRouter(prefix="/v1/tenants", tags=["tenants"], route_class=OperatorRoute)

Name = Annotated[str, Path(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,30}$")]


@router.get("")
async def list_tenants(context: Context) -> list[api.Tenant]:
    """All tenants, by name."""
    return [_shown(context, context.state, name) for name in sorted(context.state.tenants)]


@router.put("/{name}")
async def put_tenant(
    name: Name, wanted: api.TenantRequest, context: Context, request: Request
) -> api.NewTenant:
    """Add a tenant, or give one a new token and end its old one. Rights left out stay as they are."""
    # A copy of this request gets the same token, so a late one does not end the token that is in use.
    earlier = repeats.earlier(context.leader.state, context.keyed)
    salt = earlier.token_salt if earlier and earlier.token_salt else secrets.token_hex(32)
    tokens = derived_tokens(context.directory.keyring, request.headers.get("Idempotency-Key", ""), salt)
    given_before = (each for each in tokens if earlier and digest(each.encode()) == earlier.token_sha256)
    token = next(given_before, tokens[0])
    hashed = digest(token.encode())

    def decide(now: Situation) -> State:
        known = now.state.tenants.get(name)
        if earlier:  # Its token differs from the first one only if a rotation has ended since.
            if known is None or known.token_sha256 != earlier.token_sha256:
                raise ConflictError(
                    f"This took effect, but {name} has since got another token, or is removed."
                )
            if hashed == known.token_sha256:
                return now.state
            tenant = replace(known, token_sha256=hashed)
        elif known:
            tenant = replace(known, token_sha256=hashed, **_rights_named(wanted))
        elif wanted.vnis:
            tenant = Tenant(token_sha256=hashed, created_s=now.now_s, **_rights(wanted))
        else:
            raise InputError(f"There is no tenant named {name}, and a new one needs `vnis`.")
        state = tenancy.put_tenant(now, name, tenant, context.caller.name)
        if context.directory.default_senders.hosts:
            tenancy.require_named_senders(now.state, state)
        return repeats.remember(state, context.keyed, token_sha256=hashed, token_salt=salt)

    state = await context.leader.change(decide)
    context.server.open_calls.end_those_of_ended_tokens()
    return api.NewTenant(**dict(_shown(context, state, name)), token=token)


@router.patch("/{name}")
async def change_tenant(name: Name, wanted: api.TenantRequest, context: Context) -> api.Tenant:
    """Change the rights that are named. The other rights, and the token, stay as they are."""

    def decide(now: Situation) -> State:
        if name not in now.state.tenants:
            raise NotFoundError(f"There is no tenant named {name}.")
        tenant = replace(now.state.tenants[name], **_rights_named(wanted))
        return tenancy.put_tenant(now, name, tenant, context.caller.name)

    state = await context.change_once(decide)
    if name not in state.tenants:
        raise NotFoundError(f"This took effect, but {name} has since been removed.")
    return _shown(context, state, name)


@router.delete("/{name}", status_code=204)
async def remove_tenant(name: str, context: Context) -> None:
    """Remove a tenant, whose deployments must have been deleted. Its token stops working."""
    await context.change_once(lambda now: tenancy.remove_tenant(now, name, context.caller.name))
    context.server.open_calls.end_those_of_ended_tokens()


def _shown(context: Context, state: State, name: str) -> api.Tenant:
    tenant, hosts = views.tenant(state, name), context.directory.default_senders.hosts
    if tenant.senders is not None or not (hosts and state.has_several_tenants):
        return tenant
    warning = (
        f"No host in {', '.join(hosts)} can send on the VNIs of {name}, since it might be another tenant's. "
        f"Name its hosts with `tasuki tenant set {name} --sender NETWORK`."
    )
    return tenant.model_copy(update={"warnings": (warning,)})


def _rights(wanted: api.TenantRequest) -> dict[str, Any]:
    """Return every right as `Tenant` holds it, with the default for each that is left out."""
    return {
        "endpoints": None if wanted.endpoints is None else frozenset(wanted.endpoints),
        "vni_ranges": tuple((each.first, each.last) for each in wanted.vnis),
        "most_deployments": wanted.most_deployments,
        "most_port_pairs": wanted.most_port_pairs,
        "link_share": wanted.link_share,
        "room_share": wanted.room_share,
        "senders": None if wanted.senders is None else tuple(wanted.senders),
        "receivers": None if wanted.receivers is None else tuple(wanted.receivers),
    }


def _rights_named(wanted: api.TenantRequest) -> dict[str, Any]:
    """Return only the rights that the request names, so that no default widens what was narrowed."""
    named = {"vni_ranges" if key == "vnis" else key for key in wanted.model_fields_set}
    return {key: right for key, right in _rights(wanted).items() if key in named}
