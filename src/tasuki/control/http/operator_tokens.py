"""Which operator's tokens are good.

The invariant: **a token that a leader has refused as ended is refused by every later leader.** A machine's
files cannot say that, since the machine may have missed a rotation. So before a leader answers a request, it
stores its own oldest token, and thereby ends all of lower numbers. That record only ever moves forward, also
in a restore. It has the token's digest, so a leader that missed the rotation takes the new token too.
"""

import asyncio
import hmac
import ssl
from contextlib import suppress
from functools import partial

import httpx

from tasuki.control.leading.leader import Leader
from tasuki.errors import UnavailableError
from tasuki.rollout import Situation, State
from tasuki.rollout.model.records import OperatorToken
from tasuki.store import Store, current_leader
from tasuki.values.digests import digest
from tasuki.wire.directory import Directory
from tasuki.wire.keyring import Keys
from tasuki.wire.plain_http import checking_listeners_async

_BEFORE_ANY_ROTATION = OperatorToken(number=1, sha256="")
_ASK_LEADER_WITHIN_S = 1.0


def stored_oldest(state: State, keys: Keys) -> OperatorToken:
    return state.operator_tokens.get(keys.cluster, _BEFORE_ANY_ROTATION)


def is_good(token: str, state: State, keys: Keys) -> bool:
    """Say whether the store or this machine knows the token, and neither knows that it has ended."""
    hashed = digest(token.encode())
    return any(hmac.compare_digest(each, hashed) for each in good_digests(state, keys))


def good_digests(state: State, keys: Keys) -> list[str]:
    stored, own = stored_oldest(state, keys), _own_tokens(keys)
    least_number = max(each.number for each in (stored, *own[:1]))
    return [each.sha256 for each in (stored, *own) if each.number >= least_number and each.sha256]


async def is_refused_by_leader(token: str, store: Store, directory: Directory) -> bool | None:
    """For a follower, which has no state. Return None if no leader gives a verdict."""
    tls = directory.tls
    verify = ssl.create_default_context(cafile=tls.authority) if tls else False
    with suppress(TimeoutError, UnavailableError, httpx.HTTPError):
        async with (
            asyncio.timeout(_ASK_LEADER_WITHIN_S),
            httpx.AsyncClient(
                verify=verify, trust_env=False, event_hooks=checking_listeners_async()
            ) as client,
        ):
            if leader := await current_leader(store):
                url = f"{'https' if tls else 'http'}://{leader}/v1/caller"
                answer = await client.get(url, headers={"Authorization": f"Bearer {token}"})
                if answer.status_code in (httpx.codes.OK, httpx.codes.UNAUTHORIZED):
                    return not answer.is_success
    return None


async def store_ends(leader: Leader, keys: Keys) -> None:
    """Store the end of any token that only this machine knows to have ended. A frozen leader cannot."""
    if _is_ahead(keys, leader.state) and not leader.frozen:
        await leader.change(partial(_with_ends, keys))


def _with_ends(keys: Keys, situation: Situation) -> State:
    state = situation.state.draft()
    if _is_ahead(keys, state):
        state.operator_tokens[keys.cluster] = _own_tokens(keys)[0]
    return state


def _is_ahead(keys: Keys, state: State) -> bool:
    return min(keys.token_numbers) > stored_oldest(state, keys).number


def _own_tokens(keys: Keys) -> list[OperatorToken]:
    """List this machine's tokens, oldest first."""
    numbered = sorted(zip(keys.token_numbers, keys.operator_tokens, strict=False))
    return [OperatorToken(number, digest(token.encode())) for number, token in numbered]
