"""Makes a change take effect once, however often its request is sent.

A client that gets no answer sends its request again, and others may have acted in between: a deleted name is
taken anew, or a drain that was ended is asked for afresh. The request's idempotency key is stored in the very
commit that makes the change. So either both are there or neither is, and a repeat that finds it does nothing.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from tasuki.errors import InputError
from tasuki.fabric import Refusal
from tasuki.rollout.model.deployment_records import CarriedOut
from tasuki.rollout.model.retention import to_forget
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

KEPT_KEYS = 4096

Decision = TypeVar("Decision", bound=State | Refusal)


@dataclass(frozen=True, slots=True)
class Keyed:
    """A request with an idempotency key. `key` differs between authors, and `request` is a digest."""

    author: str
    key: str
    request: str


def earlier(state: State, keyed: Keyed | None) -> CarriedOut | None:
    """Find the record of this request, if it has been carried out."""
    found = state.carried_out.get(keyed.key) if keyed else None
    if keyed and found and found.request != keyed.request:
        raise InputError("This Idempotency-Key was already used, for a different request.")
    return found


def remember(given: State, keyed: Keyed | None, *, token_sha256: str = "") -> State:
    """Return the state with a record that this request has been carried out."""
    if keyed is None:
        return given
    state = given.draft()
    records = state.carried_out
    records[keyed.key] = CarriedOut(keyed.author, keyed.request, state.next_serial(), token_sha256)
    if len(records) > KEPT_KEYS:
        oldest_first = sorted(records, key=lambda key: records[key].serial)
        for key in to_forget((key, records[key].author) for key in oldest_first):
            del records[key]
    return state


def once(keyed: Keyed | None, decide: Callable[[Situation], Decision], now: Situation) -> State | Decision:
    """Decide a request, unless it has been carried out already."""
    if earlier(now.state, keyed):
        return now.state
    decision = decide(now)
    return remember(decision, keyed) if isinstance(decision, State) else decision
