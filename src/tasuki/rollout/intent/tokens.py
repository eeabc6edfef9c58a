"""Named tokens, which let a tenant or the operator give each person and program a token of its own.

The invariant: **a named token is good only while the token that its owner had when it was made is good.** So
replacing a token that has leaked also ends every token that the thief may have made with it, and a tenant's
tokens never pass to a later tenant of that name. A tenant that a restore has left with no token has none.

Expiry is judged by the leader's clock, and then stored, since the next leader's clock may be behind.
"""

from collections.abc import Collection
from dataclasses import replace

from tasuki.errors import ConflictError, NotFoundError, QuotaError
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.records import NamedToken
from tasuki.rollout.model.retention import owner_of_author
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

MOST_TOKENS = 100
"""For each owner."""


def good(state: State, name: str, operators_digests: Collection[str], now_s: float) -> NamedToken | None:
    """Return the token `OWNER/NAME`, unless it has ended."""
    token, owner = state.named_tokens.get(name), owner_of_author(name)
    if token is None or (token.expires_s is not None and now_s >= token.expires_s):
        return None
    if owner == OPERATOR:
        return token if token.owners_sha256 in operators_digests else None
    tenant = state.tenants.get(owner)
    return token if tenant and tenant.token_sha256 and tenant.token_sha256 == token.owners_sha256 else None


def outdated(state: State, now_s: float) -> list[str]:
    """Name the tokens that have expired, or whose lifetime a leader with a later clock has dated."""
    return [
        name
        for name, token in state.named_tokens.items()
        if token.expires_s is not None and not token.created_s <= now_s < token.expires_s
    ]


def expire(given: Situation) -> State:
    """Delete the tokens that have expired. Let no other have more than its whole lifetime left."""
    state, now_s = given.state.draft(), given.now_s
    for name in outdated(state, now_s):
        token = state.named_tokens[name]
        if token.expires_s is not None and now_s < token.created_s:
            expires_s = now_s + token.expires_s - token.created_s
            state.named_tokens[name] = replace(token, created_s=now_s, expires_s=expires_s)
        else:
            del state.named_tokens[name]
    return state


def add(given: Situation, name: str, token: NamedToken, operators_digests: Collection[str]) -> State:
    situation, owner = given.draft(), owner_of_author(name)
    if not token.owners_sha256:
        raise ConflictError(
            f"{owner} has no token since a restore. First run `tasuki tenant rotate {owner}`."
        )
    tokens = situation.state.named_tokens
    for ended in [each for each in tokens if not good(given.state, each, operators_digests, given.now_s)]:
        del tokens[ended]
    if name in tokens:
        raise ConflictError(f"There is a token named {name}. Remove it first, or take another name.")
    if sum(owner_of_author(each) == owner for each in tokens) >= MOST_TOKENS:
        raise QuotaError(f"{owner} may have {MOST_TOKENS} named tokens. Remove one first.")
    tokens[name] = token
    lasting = "" if token.expires_s is None else f", for {token.expires_s - token.created_s:,.0f} s"
    message = f"Token {name} is added, with the role {token.role}{lasting}."
    situation.record("token_added", message, author=token.author)
    return situation.state


def remove(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    if name not in situation.state.named_tokens:
        raise NotFoundError(f"There is no token named {name}.")
    del situation.state.named_tokens[name]
    situation.record("token_removed", f"Token {name} is removed.", author=author)
    return situation.state
