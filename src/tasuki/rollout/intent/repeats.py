"""Makes a change take effect once, however often its request is sent.

A client that gets no answer sends its request again, and others may have acted in between: a deleted name is
taken anew, or a drain that was ended is asked for afresh. The request's idempotency key is stored in the very
commit that makes the change. So either both are there or neither is, and a repeat that finds it does nothing.

A request that is turned down is stored too, or a copy of it that comes late would be judged afresh. Those
records have a table of their own, in which each author has a fixed share, so they displace nobody's keys.

A record that has to go leaves a trace: see `spent_keys.py`.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import TypeVar

from tasuki.errors import InputError
from tasuki.fabric import Refusal
from tasuki.rollout.intent import spent_keys
from tasuki.rollout.model.deployment_records import CarriedOut
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.refusal_records import TurnedDown
from tasuki.rollout.model.retention import to_forget
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation

KEPT_KEYS = 4096
TURNED_DOWN_BYTES = 1 << 20
"""For each author. That is some 4,000 short refusals."""
KEY_IS_USED = "This Idempotency-Key was already used, for a different request."

Decision = TypeVar("Decision", bound=State | Refusal)


@dataclass(frozen=True, slots=True)
class Keyed:
    """A request with an idempotency key. `key` differs between authors, and `request` is a digest.

    A repeat may tell its `age_s`: how long before it arrived it was first sent.
    """

    author: str
    key: str
    request: str
    arrived_s: float = 0.0
    age_s: float = 0.0


def earlier(state: State, keyed: Keyed | None) -> CarriedOut | None:
    """Find the record of this request, if it has been carried out."""
    if keyed is None:
        return None
    if (found := state.carried_out.get(keyed.key)) is None:
        spent_keys.require_unspent(state, "carried_out", keyed.author, keyed.key)
    elif found.request != keyed.request:
        raise InputError(KEY_IS_USED)
    return found


def remember(given: State, keyed: Keyed | None, *, token_sha256: str = "", token_salt: str = "") -> State:
    """Return the state with a record that this request has been carried out."""
    if keyed is None:
        return given
    state = given.draft()
    records = state.carried_out
    records[keyed.key] = CarriedOut(
        keyed.author, keyed.request, state.next_serial(), token_sha256, token_salt
    )
    if len(records) > KEPT_KEYS:
        oldest_first = sorted(records, key=lambda key: records[key].serial)
        forgotten = to_forget((key, records[key].author) for key in oldest_first)
        owners_and_keys = [(records[key].author, key) for key in forgotten]
        spent_keys.add(state, "carried_out", owners_and_keys, keyed.arrived_s)
        for key in forgotten:
            del records[key]
    return state


def once(keyed: Keyed | None, decide: Callable[[Situation], Decision], now: Situation) -> State | Decision:
    """Decide a request, unless it has been carried out already."""
    if earlier(now.state, keyed):
        return now.state
    decision = decide(now)
    return remember(decision, keyed) if isinstance(decision, State) else decision


@inverted
def _refusal_bytes_by_author(record: TurnedDown) -> dict[str, int]:
    return {record.author: record.size_bytes}


def remember_refusal(key: str, record: TurnedDown, now: Situation) -> State:
    """Return the state with this record, less its author's oldest ones if they have used up their share."""
    state = now.state.draft()
    records, sizes = state.turned_down, _refusal_bytes_by_author(now.state.turned_down).get(record.author, {})
    excess_bytes = sum(sizes.values()) + record.size_bytes - TURNED_DOWN_BYTES
    forgotten = []
    for oldest in sorted(sizes, key=lambda each: records[each].serial) if excess_bytes > 0 else ():
        del records[oldest]
        forgotten.append((record.author, oldest))
        excess_bytes -= sizes[oldest]
        if excess_bytes < -TURNED_DOWN_BYTES // 64:  # Spare the next few refusals the sorting.
            break
    spent_keys.add(state, "turned_down", forgotten, now.now_s)
    records[key] = replace(record, serial=state.next_serial())
    return state


def forget_refusals(draft: State, author: str) -> None:
    for key in [key for key, record in draft.turned_down.items() if record.author == author]:
        del draft.turned_down[key]
    spent_keys.forget_owner(draft, author)
