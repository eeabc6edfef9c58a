"""Named tokens, which let a tenant or the operator give each person and program a token of its own.

The invariant: **a named token is good only while the token that its owner had when it was made is good.** So
replacing a token that has leaked also ends every token that the thief may have made with it, and a tenant's
tokens never pass to a later tenant of that name. A tenant that a restore has left with no token has none.

Expiry is judged by the leader's clock, and then stored, since the next leader's clock may be behind. A leader
that finds a token dated in its future cannot tell which clock is wrong. So it counts the lifetime by its own
clock as well, and forgets that second count if its clock is then stepped forward into the token's own dates.
"""

from collections.abc import Collection
from dataclasses import replace

from tasuki.errors import ConflictError, NotFoundError, QuotaError
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.records import NamedToken, RedatedLifetime
from tasuki.rollout.model.retention import owner_of_author
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

MOST_TOKENS = 100
"""For each owner."""
_READ_EVERY_S, _STEPPED_S = 20.0, 60.0
"""A clock that has gained `_STEPPED_S` between two readings is taken to have been stepped."""


def good(state: State, name: str, operators_digests: Collection[str], now_s: float) -> NamedToken | None:
    """Return the token `OWNER/NAME`, unless it has ended."""
    token, owner = state.named_tokens.get(name), owner_of_author(name)
    if token is None or _as_of(token, now_s) is None:
        return None
    if owner == OPERATOR:
        return token if token.owners_sha256 in operators_digests else None
    tenant = state.tenants.get(owner)
    return token if tenant and tenant.token_sha256 and tenant.token_sha256 == token.owners_sha256 else None


def end_s(token: NamedToken, now_s: float) -> float | None:
    """Return when a token expires, by a clock that now reads `now_s`."""
    if token.expires_s is None or token.redated is None or _has_caught_up(token, now_s):
        return token.expires_s
    return min(token.expires_s, token.redated.expires_s)


def _has_caught_up(token: NamedToken, now_s: float) -> bool:
    """Say whether the clock has been stepped forward, to agree with the one that dated the token."""
    return token.redated is not None and now_s >= max(token.created_s, token.redated.read_s + _STEPPED_S)


def _as_of(token: NamedToken, now_s: float) -> NamedToken | None:
    """Return what to store of a token at this time, which is nothing once it has expired."""
    if (expires_s := end_s(token, now_s)) is None:
        return token
    if now_s >= expires_s:
        return None
    if _has_caught_up(token, now_s):
        return replace(token, redated=None)
    read_s = token.redated.read_s if token.redated else token.created_s
    if now_s < read_s:
        return replace(token, redated=RedatedLifetime(now_s, now_s + expires_s - read_s))
    if token.redated and now_s >= read_s + _READ_EVERY_S:
        return replace(token, redated=RedatedLifetime(now_s, expires_s))
    return token


def outdated(state: State, now_s: float) -> list[str]:
    """Name the tokens whose records `expire` would change."""
    return [name for name, token in state.named_tokens.items() if _as_of(token, now_s) is not token]


def expire(given: Situation) -> State:
    """Delete the tokens that have expired. Let no other have more than its whole lifetime left."""
    state = given.state.draft()
    for name in outdated(state, given.now_s):
        if token := _as_of(state.named_tokens[name], given.now_s):
            state.named_tokens[name] = token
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
