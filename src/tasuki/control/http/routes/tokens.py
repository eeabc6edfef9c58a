"""Named tokens. Only an owner's own token, or the operator's, may make or end one."""

import secrets
from typing import Annotated

from fastapi import APIRouter, Path, Query, Request

from tasuki import api
from tasuki.control.http import named_tokens, operator_tokens
from tasuki.control.http.access import Context, GuardedRoute, RequestContext, derived_tokens
from tasuki.errors import ConflictError, ForbiddenError, NotFoundError
from tasuki.rollout import Situation, State
from tasuki.rollout.intent import repeats, tokens
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.records import NamedToken
from tasuki.rollout.model.retention import owner_of_author
from tasuki.values.digests import digest

router = APIRouter(prefix="/v1/tokens", tags=["tenants"], route_class=GuardedRoute)

_NAME = r"^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$"
Name = Annotated[str, Path(pattern=_NAME)]
OfTenant = Annotated[
    str | None, Query(pattern=_NAME, description="For the operator: this tenant's, and not its own.")
]


@router.get("")
async def list_tokens(context: Context) -> list[api.Token]:
    """The named tokens that are good: a tenant's own, or all for the operator."""
    state, keys, now_s = context.state, context.directory.keyring.keys, context.leader.now_s
    names = (name for name in sorted(state.named_tokens) if context.tenant in (None, owner_of_author(name)))
    return [_shown(name, token) for name in names if (token := named_tokens.good(state, name, keys, now_s))]


@router.put("/{name}")
async def add_token(
    name: Name, wanted: api.TokenRequest, context: Context, request: Request, tenant: OfTenant = None
) -> api.NewToken:
    """Make a token. It ends when it expires or is removed, or when its owner's own token is replaced."""
    name, keyring = _full_name(context, tenant, name), context.directory.keyring
    earlier = repeats.earlier(context.leader.state, context.keyed)
    salt = earlier.token_salt if earlier else secrets.token_hex(32)
    key = request.headers.get("Idempotency-Key", "")
    texts = {
        digest(each.encode()): each
        for each in derived_tokens(keyring, key, salt, named_tokens.prefix_of(name))
    }
    hashed = earlier.token_sha256 if earlier else next(iter(texts))

    def decide(now: Situation) -> State:
        owner = now.state.tenants.get(owner_of_author(name))
        if owner is None and tenant not in (None, OPERATOR):
            raise NotFoundError(f"There is no tenant named {tenant}.")
        owners_sha256 = owner.token_sha256 if owner else digest(context.token.encode())
        expires_s = wanted.lifetime_s and now.now_s + wanted.lifetime_s
        token = NamedToken(hashed, owners_sha256, wanted.role, context.caller.name, now.now_s, expires_s)
        state = tokens.add(now, name, token, operator_tokens.good_digests(now.state, keyring.keys))
        return repeats.remember(state, context.keyed, token_sha256=hashed, token_salt=salt)

    state = context.leader.state if earlier else await context.leader.change(decide)
    token = state.named_tokens.get(name)
    if token is None or token.sha256 != hashed or hashed not in texts:
        raise ConflictError(f"This took effect, but the token {name} has since ended.")
    return api.NewToken(**dict(_shown(name, token)), token=texts[hashed])


@router.delete("/{name}", status_code=204)
async def remove_token(name: Name, context: Context, tenant: OfTenant = None) -> None:
    """End a token, with the requests and streams that it has open."""
    full_name = _full_name(context, tenant, name)
    await context.change_once(lambda now: tokens.remove(now, full_name, context.caller.name))
    context.server.open_calls.end_those_of_ended_tokens()


def _full_name(context: RequestContext, tenant: str | None, name: str) -> str:
    caller = context.caller
    if caller.name != caller.owner:
        raise ForbiddenError(f"A named token may not make or end tokens. Use the token of {caller.owner}.")
    if caller.tenant and tenant not in (None, caller.tenant):
        raise ForbiddenError("Only the operator may name another tenant.")
    return f"{tenant or caller.owner}/{name}"


def _shown(name: str, token: NamedToken) -> api.Token:
    return api.Token(
        name=name, role=token.role, author=token.author, created_s=token.created_s, expires_s=token.expires_s
    )
