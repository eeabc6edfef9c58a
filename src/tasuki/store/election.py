"""Leader election. The leader is the orchestrator that last swapped the head key (see `fence`).

A leader writes the head several times a second. The other orchestrators poll it, and bid once it has been
unchanged for a timeout. A bid is a compare-and-swap on that unchanged value, so it fails if the leader has
written since. The timeout is short if the leader's machine says that its process is gone, or does not answer
at all. The timeout begins again at each pulse of a leader that is busy or lacks a core (see `pulse`).

A leader that can reach no controller, or can start no worker, keeps writing but asks for relief. Another
orchestrator then bids if it can do both. So leadership moves to where it is useful, and stays put while no
other orchestrator could do better.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import structlog

from tasuki.errors import IncompatibleError, UnavailableError
from tasuki.store.backends.interface import Store, StoreWrite
from tasuki.store.fence import HEAD_KEY, Fence, Head
from tasuki.store.suspicion import IsGone, Suspicion
from tasuki.store.term import LeaderTerm

PULSE_KEY = "pulse"

log = structlog.get_logger()


@dataclass(frozen=True, slots=True)
class Timing:
    """The timers that decide how soon a failure is noticed. Safety does not depend on their values."""

    heartbeat_s: float = 0.1
    poll_s: float = 0.05
    silence_s: float = 3.4
    """A leader that writes nothing for this long, while the store answers others, is replaced.

    The bid comes up to two polls later: one to see the last write, and one to see that the silence is over.
    """
    silence_when_gone_s: float = 0.2
    """The shorter time-out for a leader that seems dead or cut off.

    It is not 0, since that diagnosis may be wrong.
    """
    pulse_after_s: float = 1.25
    """Pulses vouch for a working leader once its last heartbeat is this old: see `pulse.py`."""
    work_per_heartbeat_s: float = 15.0
    longest_starvation_s: float = 60.0
    """Pulses end after `work_per_heartbeat_s` of processor time with no heartbeat, or after this long."""
    relief_after_s: float = 2.0
    """A leader that asks for relief gets this long to recover, once another finds that it could take over."""
    give_up_s: float = 10.0
    """A leader that cannot reach the store for this long ends its term."""


DEFAULT_TIMING = Timing()

CanRelieve = Callable[[], Awaitable[bool]]
"""Says whether this process could do the work of a leader that asks for relief."""


async def current_leader(store: Store) -> str | None:
    """Return the last leader's address, unless it resigned. That leader may have died since."""
    value = await store.get(HEAD_KEY)
    return (Head.decode(value).address or None) if value else None


async def belongs_to_another(store: Store, cluster: str) -> bool:
    value = await store.get(HEAD_KEY)
    return value is not None and Head.decode(value).cluster not in ("", cluster)


async def campaign(
    store: Store,
    name: str,
    address: str,
    *,
    timing: Timing = DEFAULT_TIMING,
    is_gone: IsGone | None = None,
    can_relieve: CanRelieve | None = None,
    cluster: str = "",
) -> LeaderTerm:
    """Wait until this process leads. It does not wait for an earlier process at its own `address`.

    Raises `IncompatibleError` if the store is another cluster's.
    """
    last_error = ""
    while True:
        try:
            with contextlib.closing(Suspicion(is_gone, after_s=timing.silence_when_gone_s)) as suspicion:
                vacant = await _wait_for_vacancy(store, address, cluster, timing, suspicion, can_relieve)
            if term := await bid(store, vacant, name, address, cluster=cluster, timing=timing):
                return term
        except UnavailableError as error:
            if str(error) != last_error:
                log.warning("cannot campaign", error=(last_error := str(error)))
        await asyncio.sleep(timing.poll_s)


async def bid(
    store: Store,
    seen: bytes | None,
    name: str,
    address: str,
    *,
    above_epoch: int = 0,
    cluster: str = "",
    timing: Timing = DEFAULT_TIMING,
) -> LeaderTerm | None:
    """Take the lead, if the head is still as it was `seen`. The store becomes that of any `cluster` given."""
    last = Head.decode(seen) if seen else Head(0, "", None, "")
    epoch = max(above_epoch, last.epoch) + 1
    head = Head(epoch, name, address, nonce=secrets.token_hex(8), cluster=cluster or last.cluster)
    if await store.swap(HEAD_KEY, seen, head.encode(), StoreWrite()) != head.encode():
        return None
    term = LeaderTerm(store, Fence(store, head, give_up_s=timing.give_up_s))
    await term.begin(heartbeat_s=timing.heartbeat_s)
    return term


async def _wait_for_vacancy(
    store: Store,
    address: str,
    cluster: str,
    timing: Timing,
    suspicion: Suspicion,
    can_relieve: CanRelieve | None,
) -> bytes | None:
    seen, silent_s = None, 0.0
    pulse: bytes | None = None
    while True:
        asked_at = time.monotonic()
        value = await store.get(HEAD_KEY)
        if value is None:
            return None
        head = Head.decode(value)
        if cluster and head.cluster not in ("", cluster):
            raise IncompatibleError(
                "The store belongs to another cluster. Use that one's state folder or cluster file, or "
                "another etcd. If it is gone for good, move its deployments to this folder: "
                "`tasuki store backup`, and then `tasuki store restore`."
            )
        if head.address in (None, address):  # A process that has moved may have a living namesake.
            return value
        if value != seen:
            seen, pulse, silent_s = value, None, 0.0
            suspicion.note_write(head.address or "")
            if head.needs_relief and can_relieve and await can_relieve():
                await asyncio.sleep(timing.relief_after_s)
                latest = await store.get(HEAD_KEY)
                if latest and (still := Head.decode(latest)).needs_relief and still.nonce == head.nonce:
                    return latest
        if silent_s >= timing.pulse_after_s or pulse is not None:
            earlier, pulse = pulse, await _pulse_of(store, head)
            silent_s = silent_s if earlier in (None, pulse) else 0.0
        if silent_s >= timing.silence_s:
            return value
        if await suspicion.is_confirmed(silent_s=silent_s):
            return value
        await asyncio.sleep(timing.poll_s)
        # Time in which the store or this process was stalled is not the leader's silence.
        silent_s += min(time.monotonic() - asked_at, 2 * timing.poll_s)


async def _pulse_of(store: Store, head: Head) -> bytes:
    """Return the last pulse of a head's term. It is empty if there has been none."""
    pulse = await store.get(PULSE_KEY) or b""
    return pulse if pulse.startswith(f"{head.epoch} ".encode()) else b""
