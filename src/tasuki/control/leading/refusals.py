"""Gives every copy of a request that was turned down the same answer, over HTTP and P4Runtime alike.

Copies of one request take turns, and a refusal is durable before anyone hears of it. So once a caller has
been told no, a copy that the network delivers later finds that answer, at this leader or any later one.

An answer that decides a request (no such thing, a conflict, a refusal) uses its key up, as a success does.
Any other final answer, such as to bad input, holds only for exact copies: a corrected request may reuse
the key.
"""

import contextlib
import itertools
from collections.abc import AsyncIterator
from functools import partial

import msgspec
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, errors
from tasuki.control.leading.leader import Leader
from tasuki.rollout.intent import repeats, spent_keys
from tasuki.rollout.model.refusal_records import TurnedDown
from tasuki.values.digests import digest

_LONGEST_MESSAGE = 2000
_MOST_REASONS_BYTES = 64 << 10
_REFUSED = "refused"
_DECIDING = {"not found": errors.NotFoundError, "conflict": errors.ConflictError}
_FINAL = {
    **_DECIDING,
    "input": errors.InputError,
    "forbidden": errors.ForbiddenError,
    "quota": errors.QuotaError,
}
"""By the `kind` under which each is stored. A gRPC status is stored under its own name."""
_FINAL_STATUSES = (
    Status.INVALID_ARGUMENT,
    Status.NOT_FOUND,
    Status.PERMISSION_DENIED,
    Status.RESOURCE_EXHAUSTED,
    Status.FAILED_PRECONDITION,
    Status.UNIMPLEMENTED,
)


@contextlib.asynccontextmanager
async def binding(leader: Leader, keyed: repeats.Keyed | None, *, variant: str = "") -> AsyncIterator[None]:
    """Serve a request that may change something, unless a copy of it has been turned down.

    `variant` is whatever a repeat may change and still be the same request, such as its election id.
    """
    if keyed is None:
        yield
        return
    key_of_copies = digest(f"{keyed.key} {keyed.request} {variant}".encode())
    async with leader.turn_of_key(keyed.key):
        records = leader.state.turned_down
        if earlier := records.get(key_of_copies) or records.get(keyed.key):
            raise (
                _error_in(earlier)
                if earlier.request == keyed.request
                else errors.InputError(repeats.KEY_IS_USED)
            )
        for key in (keyed.key, key_of_copies):
            spent_keys.require_unspent(leader.state, "turned_down", keyed.author, key)
        if keyed.age_s and keyed.key not in leader.state.carried_out:
            spent_keys.require_traceable(leader.state, keyed.author, keyed.arrived_s - keyed.age_s)
        try:
            yield
        except (errors.TasukiError, GRPCError) as error:
            if kind := _kind_of(error):
                key = keyed.key if kind == _REFUSED or kind in _DECIDING else key_of_copies
                await leader.change(partial(repeats.remember_refusal, key, _record_of(keyed, kind, error)))
            raise


def _kind_of(error: Exception) -> str | None:
    """Return None for an error that leaves the outcome open, or that needs no record."""
    match error:
        case errors.EndedTokenError() | errors.TooFastError():
            return None
        case api.RefusedError():
            return _REFUSED
        case GRPCError():
            return error.status.name if error.status in _FINAL_STATUSES else None
    return next((kind for kind, final in _FINAL.items() if isinstance(error, final)), None)


def _record_of(keyed: repeats.Keyed, kind: str, error: Exception) -> TurnedDown:
    message = (error.message or "") if isinstance(error, GRPCError) else str(error)
    # A message may quote the request, which need not have been short, or valid Unicode.
    message = message[:_LONGEST_MESSAGE].encode(errors="replace").decode()
    if not isinstance(error, api.RefusedError):
        return TurnedDown(keyed.author, keyed.request, kind, message)
    reasons = [reason.model_dump_json() for reason in error.reasons]
    fitting = sum(size <= _MOST_REASONS_BYTES for size in itertools.accumulate(map(len, reasons)))
    kept = reasons[:fitting] or [
        api.Reason(code=each.code, message=message).model_dump_json() for each in error.reasons[:1]
    ]
    return TurnedDown(keyed.author, keyed.request, kind, message, f"[{','.join(kept)}]")


def _error_in(record: TurnedDown) -> Exception:
    if record.kind == _REFUSED:
        reasons = map(api.Reason.model_validate, msgspec.json.decode(record.reasons))
        return api.RefusedError(record.message, list(reasons))
    if record.kind in _FINAL:
        return _FINAL[record.kind](record.message)
    return GRPCError(Status[record.kind], record.message)
