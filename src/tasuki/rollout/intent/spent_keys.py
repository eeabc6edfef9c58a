"""Recognises an idempotency key long after its answer has been forgotten.

    **A key's record is never dropped without leaving a trace, so a late repeat is not taken for news.**

The trace is eight bytes of the key's hash. Each *share*, which is one owner's keys of one table, keeps a
megabyte of them. Of keys older than those only the time is known, by which a repeat that tells its age is
still recognised.
"""

import hashlib
from collections.abc import Iterable

from tasuki.errors import UnavailableError
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.refusal_records import SpentKeys
from tasuki.rollout.model.state import State

TRACE_BYTES = 8
KEYS_IN_A_RECORD, RECORDS_IN_A_SHARE = 512, 256
_AGE_MARGIN_S = 5.0
_FORGOTTEN = "its answer is no longer known. It is not made again. Look at its effect, or use a new key."


@inverted
def _by_share(record: SpentKeys) -> dict[tuple[str, str], SpentKeys]:
    return {(record.table, record.owner): record}


def add(draft: State, table: str, owners_and_keys: Iterable[tuple[str, str]], now_s: float) -> None:
    """Note the keys whose records have just been dropped from a table of the state."""
    added: dict[str, bytes] = {}
    for owner, key in owners_and_keys:
        added[owner] = added.get(owner, b"") + trace_of(key)
    for owner, hashes in added.items():
        share = dict(sorted(_by_share(draft.spent_keys).get((table, owner), {}).items()))
        last = max(share, default=0)
        if share and len(share[last].hashes) < KEYS_IN_A_RECORD * TRACE_BYTES:
            draft.spent_keys[last] = SpentKeys(table, owner, share[last].hashes + hashes, now_s)
            continue
        draft.spent_keys[draft.next_serial()] = SpentKeys(table, owner, hashes, now_s)
        if len(share) >= RECORDS_IN_A_SHARE:
            oldest, emptied, *_ = share
            del draft.spent_keys[oldest]
            draft.spent_keys[emptied] = SpentKeys(table, owner, b"", share[emptied].spent_s)


def require_unspent(state: State, table: str, owner: str, key: str) -> None:
    """Raise if a table once had a record under this key."""
    wanted = trace_of(key)
    if any(wanted in each.hashes for each in _by_share(state.spent_keys).get((table, owner), {}).values()):
        raise UnavailableError(f"This Idempotency-Key was used so long ago that {_FORGOTTEN}")


def require_traceable(state: State, owner: str, first_sent_s: float) -> None:
    """Raise if even the trace of a request that was first sent at this time may be gone."""
    emptied = (each for each in state.spent_keys.values() if not each.hashes and each.owner in (owner, ""))
    if any(first_sent_s - _AGE_MARGIN_S <= each.spent_s for each in emptied):
        raise UnavailableError(f"This request was first sent so long ago that {_FORGOTTEN}")


def forget_owner(draft: State, owner: str) -> None:
    for serial in [serial for serial, each in draft.spent_keys.items() if each.owner == owner]:
        del draft.spent_keys[serial]


def trace_of(key: str) -> bytes:
    return hashlib.blake2b(key.encode(errors="replace"), digest_size=TRACE_BYTES).digest()
