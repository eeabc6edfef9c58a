"""What requests with an idempotency key were answered, for whoever sends one again."""

from tasuki.errors import InputError
from tasuki.rollout.intent import spent_keys
from tasuki.rollout.model.deployment_records import (
    Receipt,
)
from tasuki.rollout.model.retention import name_prefix, to_forget
from tasuki.rollout.model.state import State

KEPT_RECEIPTS = 4096


def forget_receipts(state: State, now_s: float) -> None:
    oldest_first = sorted(state.receipts, key=lambda key: state.receipts[key].serial)
    forgotten = to_forget((key, _owner_of(key)) for key in oldest_first)
    for key in forgotten:
        del state.receipts[key]
    spent_keys.add(state, "receipts", ((_owner_of(key), key) for key in forgotten), now_s)


def _owner_of(key: str) -> str:
    return name_prefix(key.partition("/")[0])


def receipt_key(name: str, idempotency_key: str) -> str:
    return f"{name}/{idempotency_key}"


def earlier_answer(
    state: State, name: str, idempotency_key: str | None, *, document: str | None, restores: int | None
) -> Receipt | None:
    """Find what a request with this key was answered before.

    A request is known by its document, or by the version that it restores if that is no longer kept.
    """
    if idempotency_key is None:
        return None
    if (receipt := state.receipts.get(key := receipt_key(name, idempotency_key))) is None:
        spent_keys.require_unspent(state, "receipts", _owner_of(key), key)
    elif receipt.document != document if document else receipt.restores != restores:
        raise InputError("This Idempotency-Key was already used, for a different request.")
    return receipt
