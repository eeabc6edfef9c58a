"""Tenants, and what is theirs.

A deployment named `TENANT.NAME` belongs to that tenant, and no two tenants share a VNI. So nothing that one
tenant may ask for can collide with what another may, and no answer need reveal another tenant.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki.errors import ConflictError, ForbiddenError, InputError, NotFoundError, QuotaError
from tasuki.fabric import Service
from tasuki.rollout.intent.repeats import forget_refusals
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.state import State, Tenant, TenantToken
from tasuki.rollout.view.situation import Situation

OPERATOR = "operator"
MOST_SENDER_TERMS = 512
"""The most VNI ranges and networks of all tenants that have `senders`.

They must fit one filter in the kernel.
"""


def full_name(tenant: str | None, name: str) -> str:
    """A tenant may leave its own prefix out, and cannot name anything without it."""
    return name if tenant is None or name.startswith(f"{tenant}.") else f"{tenant}.{name}"


def tenant_of(state: State, name: str) -> str:
    """Empty for a deployment of the operator's own."""
    prefix, dot, _ = name.partition(".")
    return prefix if dot and prefix in state.tenants else ""


def deployments_of(state: State, tenant: str | None) -> list[Deployment]:
    """List a tenant's deployments by name, without deleted ones.

    A tenant of None is the operator, who sees all.
    """
    found = (d for d in state.deployments.values() if d.target is not None and tenant in (None, d.tenant))
    return sorted(found, key=lambda deployment: deployment.name)


def note_deleted(draft: State, deployment: Deployment) -> None:
    """Record how far a deployment's version numbers went, in case a restore brings it back."""
    owner = deployment.tenant or OPERATOR
    draft.deleted_versions[owner] = max(deployment.highest_version, draft.deleted_versions.get(owner, 0))


def _note_token(draft: Situation, name: str, tenant: Tenant, sha256: str) -> None:
    """Record a tenant's token as later than the one before it, even if this leader's clock is behind."""
    tokens, key = draft.state.tenant_tokens, tenant.identity(name)
    if (last := tokens.get(key)) is None:
        tokens[key] = TenantToken(draft.now_s, sha256)
    elif last.sha256 != sha256:
        tokens[key] = TenantToken(max(draft.now_s, math.nextafter(last.changed_s, math.inf)), sha256)


def check_rights(tenant: Tenant, service: Service) -> None:
    for port in service.host_ports:
        if tenant.endpoints is not None and port.endpoint not in tenant.endpoints:
            raise ForbiddenError(
                f"Port {port.port} is at {port.endpoint}, which is not one of your endpoints."
            )
        if not any(first <= port.vni <= last for first, last in tenant.vni_ranges):
            allowed = ", ".join(f"{first}-{last}" for first, last in tenant.vni_ranges)
            raise ForbiddenError(f"Port {port.port} has VNI {port.vni}, and yours are {allowed}.")


def require_no_tenants_vnis(state: State, service: Service) -> None:
    """Raise if a removed tenant's service has a port on a VNI that has since been given to another."""
    for port in service.host_ports:
        for name, tenant in state.tenants.items():
            if any(first <= port.vni <= last for first, last in tenant.vni_ranges):
                raise ConflictError(f"Port {port.port} has VNI {port.vni}, which belongs to {name} by now.")


def check_quota(state: State, tenant: str, rights: Tenant, name: str, coming: set[str]) -> None:
    held, most = coming.union(d.name for d in deployments_of(state, tenant)), rights.most_deployments
    if name not in held and len(held) >= most:
        raise QuotaError(
            f"{tenant} may have {most} deployments. Try again once you have deleted one, or ask the operator."
        )


def put_tenant(given: Situation, name: str, tenant: Tenant, author: str) -> State:
    """Adds a tenant, or replaces its rights and its token. What it has deployed stays."""
    situation = given.draft()
    state = situation.state
    if name == OPERATOR:
        raise InputError(f"A tenant cannot be named {OPERATOR}.")
    if unknown := sorted((tenant.endpoints or set()) - situation.fabric.endpoints.keys()):
        raise InputError(f"The fabric has no endpoint named {unknown[0]}.")
    _check_ranges(state, name, tenant)
    _check_sender_terms((state.tenants | {name: tenant}).values())
    for deployment in state.deployments.values():
        if deployment.name.startswith(f"{name}.") and deployment.tenant != name:
            raise ConflictError(f"{deployment.name} is the operator's, and has a name that {name} would own.")
    _check_ports_stay_guarded(state, state.tenants | {name: tenant})
    message = _describe_change(name, state.tenants.get(name), tenant)
    state.tenants[name] = tenant
    if tenant.token_sha256:  # A restore may have left it none. That ends no token which is only in doubt.
        _note_token(situation, name, tenant, tenant.token_sha256)
    situation.record("tenant_changed", message, author=author)
    return state


def _describe_change(name: str, old: Tenant | None, new: Tenant) -> str:
    if old is None:
        return f"Tenant {name} is added."
    rights = "the same rights" if replace(new, token_sha256=old.token_sha256) == old else "new rights"
    token = "the same token" if new.token_sha256 == old.token_sha256 else "a new token"
    return f"Tenant {name} has {rights} and {token}."


def _check_ranges(state: State, name: str, tenant: Tenant) -> None:
    for first, last in tenant.vni_ranges:
        if first > last:
            raise InputError(f"The VNIs {first}-{last} are no range.")
        for other, held in state.tenants.items():
            if other != name and any(first <= high and low <= last for low, high in held.vni_ranges):
                raise ConflictError(f"Some of the VNIs {first}-{last} belong to {other}.")


def _check_ports_stay_guarded(state: State, tenants: Mapping[str, Tenant]) -> None:
    """Endpoints choose a VNI's senders by its range. Raise if a tenant's port would get the wrong ones."""
    for deployment in deployments_of(state, None):
        if deployment.tenant not in state.tenants:
            continue
        own_before, own = state.tenants[deployment.tenant].senders, tenants[deployment.tenant].senders
        for release in state.releases_of(deployment):
            for port in release.chain.service.host_ports:
                outcome = _senders_of(port.vni, tenants), own
                if outcome[0] != own and outcome != (_senders_of(port.vni, state.tenants), own_before):
                    raise ConflictError(
                        f"{deployment.name} has a port on VNI {port.vni}, which the senders of "
                        f"{deployment.tenant} would not hold for. Give {deployment.tenant} that VNI, "
                        "or first move the port or delete the deployment."
                    )


def require_named_senders(before: State, after: State) -> None:
    """Raise if a second tenant would shut a deployed port's hosts out, since no `senders` name them."""
    if before.has_several_tenants or not after.has_several_tenants:
        return
    for deployment in deployments_of(after, None):
        for vni in sorted(
            port.vni for release in after.releases_of(deployment) for port in release.chain.service.host_ports
        ):
            if _senders_of(vni, after.tenants) is None:
                owner = deployment.tenant or f"a tenant that has VNI {vni}"
                raise ConflictError(
                    f"With two tenants, a host may send on a VNI only if `senders` name it, and none do for "
                    f"VNI {vni} of {deployment.name}. First give `senders` to {owner}."
                )


def _senders_of(vni: int, tenants: Mapping[str, Tenant]) -> tuple[str, ...] | None:
    for tenant in tenants.values():
        if any(first <= vni <= last for first, last in tenant.vni_ranges):
            return tenant.senders
    return None


def _check_sender_terms(tenants: Iterable[Tenant]) -> None:
    terms = sum(len(each.vni_ranges) + len(each.senders) for each in tenants if each.senders is not None)
    if terms > MOST_SENDER_TERMS:
        raise InputError(
            f"The tenants that have senders would have {terms} networks and VNI ranges together, "
            f"and an endpoint can check {MOST_SENDER_TERMS}."
        )


def remove_tenant(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    if name not in situation.state.tenants:
        raise NotFoundError(f"There is no tenant named {name}.")
    if remaining := deployments_of(situation.state, name):
        raise ConflictError(f"{name} still has deployments: {', '.join(d.name for d in remaining)}.")
    _note_token(situation, name, situation.state.tenants.pop(name), "")
    forget_refusals(situation.state, name)
    for deleted in [key for key, each in situation.state.trash.items() if each.tenant == name]:
        del situation.state.trash[deleted]
    situation.record("tenant_removed", f"Tenant {name} is removed.", author=author)
    return situation.state
