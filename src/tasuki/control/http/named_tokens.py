"""Recognises named tokens, and says what each role may ask. A token's text begins with its name."""

import hmac
import re

from tasuki.control.http import operator_tokens
from tasuki.errors import ForbiddenError
from tasuki.rollout import Requester, State
from tasuki.rollout.intent import tokens
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.records import NamedToken
from tasuki.rollout.model.retention import owner_of_author
from tasuki.values.digests import digest
from tasuki.wire.keyring import Keys

_PREFIX = "named-"
OPERATORS_PREFIX = f"{_PREFIX}{OPERATOR}/"
_READS_WITH_A_BODY = re.compile(
    r"/v1/(plans|captures|fabric/plan|caller/sign-in-code|maintenance/[^/]+/plan"
    r"|deployments/[^/]+/(plan|plan/explanation|plan/trace|trace|drop-samples|captures))"
)
_FOR_METRICS = re.compile(r"/v1/caller|(/v1/deployments/[^/]+)?/metrics")


def prefix_of(name: str) -> str:
    return f"{_PREFIX}{name}."


def is_named(token: str) -> bool:
    return token.startswith(_PREFIX)


def good(state: State, name: str, keys: Keys, now_s: float) -> NamedToken | None:
    return tokens.good(state, name, operator_tokens.good_digests(state, keys), now_s)


def caller_of(state: State, name: str, token: NamedToken) -> Requester:
    owner = owner_of_author(name)
    rights = state.tenants.get(owner)
    return Requester(name, owner if rights else None, rights, token.role)


def caller_with(text: str, state: State, keys: Keys, now_s: float) -> Requester | None:
    name = text.removeprefix(_PREFIX).partition(".")[0]
    token = good(state, name, keys, now_s)
    is_it = token and hmac.compare_digest(token.sha256, digest(text.encode()))
    return caller_of(state, name, token) if token and is_it else None


def require_role(caller: Requester, method: str, path: str) -> None:
    """A request is refused unless it is known to change nothing, so a new route is closed to a reader."""
    if caller.role == "metrics" and (method != "GET" or not _FOR_METRICS.fullmatch(path)):
        raise ForbiddenError(f"The token {caller.name} may only read metrics.")
    if (
        caller.role == "read"
        and method != "GET"
        and not (method == "POST" and _READS_WITH_A_BODY.fullmatch(path))
    ):
        raise ForbiddenError(f"The token {caller.name} may only read.")
