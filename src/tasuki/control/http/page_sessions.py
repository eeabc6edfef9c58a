"""How the web page signs in without ever holding a token.

A browser cannot ask who listens at a port, and keeps every address that it opens. So the address has a *code*
that works once, and the page trades the code for a *session*. A session only reads, and ends with its token.
On one machine it also ends when the cluster stops, which is when a stranger can take the port and be sent it.

A session is a keyed hash, so every leader can check it. Only a sign-out is stored. Codes are in the memory of
the orchestrator that made them.
"""

import hmac
import re
import secrets
from collections import defaultdict

from cachetools import TTLCache

from tasuki.control.http import named_tokens, operator_tokens
from tasuki.rollout import Requester, Situation, State
from tasuki.rollout.intent.tenancy import OPERATOR
from tasuki.rollout.model.sign_outs import SessionId, SignOuts
from tasuki.wire.keyring import Keyring

CODE_LASTS_S = 600
_CODES_FOR_EACH_CALLER = 16
_PREFIX = "page-"
_SESSION = re.compile(rf"{_PREFIX}(?P<name>[^.]+)\.(?P<serial>[0-9]{{1,20}})\.(?P<salt>[0-9a-f]+)\.[0-9a-f]+")
_TRACE = re.compile(r"/v1/deployments/[^/]+/trace")


def is_session(token: str) -> bool:
    return token.startswith(_PREFIX)


def may_ask(method: str, path: str) -> bool:
    """A trace has a body, and changes nothing."""
    return method == "GET" or (method == "POST" and bool(_TRACE.fullmatch(path)))


def caller_with(session: str, state: State, keyring: Keyring, now_s: float) -> Requester | None:
    """Return whose session this is, unless it has ended."""
    if not (parts := _SESSION.fullmatch(session)):
        return None
    name, session_id = parts["name"], (int(parts["serial"]), parts["salt"])
    if state.sign_outs.get(name, SignOuts()).has_ended(session_id):
        return None
    if name == OPERATOR:
        caller, digests = Requester(name), operator_tokens.good_digests(state, keyring.keys)
    elif tenant := state.tenants.get(name):
        caller, digests = Requester(name, name, tenant), [tenant.token_sha256]
    elif token := named_tokens.good(state, name, keyring.keys, now_s):
        caller, digests = named_tokens.caller_of(state, name, token), [token.sha256]
    else:
        return None
    good = (each for sha256 in digests for each in _sessions(name, session_id, sha256, keyring))
    return caller if any(hmac.compare_digest(each.encode(), session.encode()) for each in good) else None


def sign_out(session: str, situation: Situation) -> State:
    """End one session, which has been checked. Forget the sign-outs of callers that are gone."""
    state = situation.state.draft()
    if parts := _SESSION.fullmatch(session):
        name, session_id = parts["name"], (int(parts["serial"]), parts["salt"])
        state.sign_outs[name] = state.sign_outs.get(name, SignOuts()).joined(SignOuts((session_id,)))
        state.next_serial()  # A session that begins after this one has ended counts as younger.
    for name in state.sign_outs.keys() - {OPERATOR, *state.tenants, *state.named_tokens}:
        del state.sign_outs[name]
    return state


def _sessions(name: str, session_id: SessionId, token_sha256: str, keyring: Keyring) -> list[str]:
    """Derive a token's session under each of the cluster's secrets, first under the one in use."""
    subject = "{}.{}.{}".format(name, *session_id)
    proofs = keyring.all_proofs(b"page", keyring.keys.start.encode(), subject.encode(), token_sha256.encode())
    return [f"{_PREFIX}{subject}.{proof.hex()}" for proof in proofs]


class SignInCodes:
    """The codes that have not been used. Each caller has a few, so none can push out another's."""

    def __init__(self) -> None:
        self._sessions: dict[str, TTLCache[str, str]] = defaultdict(
            lambda: TTLCache(_CODES_FOR_EACH_CALLER, CODE_LASTS_S)
        )

    def issue(self, name: str, token_sha256: str, state: State, keyring: Keyring) -> str:
        serial = max(state.serial, state.sign_outs.get(name, SignOuts()).ended_through + 1)
        session_id = serial, secrets.token_hex(8)
        code = f"{name}.{secrets.token_urlsafe(16)}"
        self._sessions[name][code] = _sessions(name, session_id, token_sha256, keyring)[0]
        return code

    def redeem(self, code: str) -> str | None:
        """Return the code's session, the first time."""
        name = code.partition(".")[0]
        return self._sessions[name].pop(code, None) if name in self._sessions else None
