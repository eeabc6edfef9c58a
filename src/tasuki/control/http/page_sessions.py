"""How the web page signs in without ever holding a token.

A browser cannot ask who listens at a port, and keeps every address that it opens. So the address has a *code*
that works once, and the page trades the code for a *session*. A session only reads, and ends with its token.
On one machine it also ends when the cluster stops, which is when a stranger can take the port and be sent it.

A session is a keyed hash, so every leader can check it and nothing is stored. Codes are in the memory of the
orchestrator that made them.
"""

import hmac
import re
import secrets
from collections import defaultdict

from cachetools import TTLCache

from tasuki.control.http import named_tokens, operator_tokens
from tasuki.rollout import Requester, State
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.wire.keyring import Keyring

CODE_LASTS_S = 600
_CODES_FOR_EACH_CALLER = 16
_PREFIX = "page-"
_TRACE = re.compile(r"/v1/deployments/[^/]+/trace")


def is_session(token: str) -> bool:
    return token.startswith(_PREFIX)


def may_ask(method: str, path: str) -> bool:
    """A trace has a body, and changes nothing."""
    return method == "GET" or (method == "POST" and bool(_TRACE.fullmatch(path)))


def caller_with(session: str, state: State, keyring: Keyring) -> Requester | None:
    """Return whose session this is, unless it has ended."""
    name = session.removeprefix(_PREFIX).partition(".")[0]
    if name == OPERATOR:
        caller, digests = Requester(name), operator_tokens.good_digests(state, keyring.keys)
    elif tenant := state.tenants.get(name):
        caller, digests = Requester(name, name, tenant), [tenant.token_sha256]
    elif token := named_tokens.good(state, name, keyring.keys):
        caller, digests = named_tokens.caller_of(state, name, token), [token.sha256]
    else:
        return None
    good = (each for sha256 in digests for each in _sessions(name, sha256, keyring))
    return caller if any(hmac.compare_digest(each.encode(), session.encode()) for each in good) else None


def _sessions(name: str, token_sha256: str, keyring: Keyring) -> list[str]:
    """Derive a token's session under each of the cluster's secrets, first under the one in use."""
    proofs = keyring.all_proofs(b"page", keyring.keys.start.encode(), name.encode(), token_sha256.encode())
    return [f"{_PREFIX}{name}.{proof.hex()}" for proof in proofs]


class SignInCodes:
    """The codes that have not been used. Each caller has a few, so none can push out another's."""

    def __init__(self) -> None:
        self._sessions: dict[str, TTLCache[str, str]] = defaultdict(
            lambda: TTLCache(_CODES_FOR_EACH_CALLER, CODE_LASTS_S)
        )

    def issue(self, name: str, token_sha256: str, keyring: Keyring) -> str:
        code = f"{name}.{secrets.token_urlsafe(16)}"
        self._sessions[name][code] = _sessions(name, token_sha256, keyring)[0]
        return code

    def redeem(self, code: str) -> str | None:
        """Return the code's session, the first time."""
        name = code.partition(".")[0]
        return self._sessions[name].pop(code, None) if name in self._sessions else None
