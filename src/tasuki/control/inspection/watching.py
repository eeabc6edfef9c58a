"""Measures what a deployment does with its packets, before and after a guarded edit.

The counts in a deployment's status come from each node at its own pace, up to 5 s late, so a share of them
over a few seconds can be very inaccurate. A guard has all nodes asked at once, and compares such readings.
"""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncGenerator
from dataclasses import replace

from tasuki import api, trial
from tasuki.control.inspection.traces import snapshot_of
from tasuki.control.inspection.trials import Sampling, read_verdicts, replay_sample, take_sample
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.leader import Leader
from tasuki.errors import ConflictError, UnavailableError, UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Deployment
from tasuki.rollout.model.guards import GuardRecord, WatchedCounts

BASELINE_S = 2.0
_SAMPLING = Sampling(2000, BASELINE_S)
_READ_EVERY_S = 0.25
_LONGEST_BLINDNESS_S = 60.0
"""Readings that cannot be compared, as during a flip or a failure, make a watch longer by at most this."""


async def measure_before(
    leader: Leader, deployment: Deployment, totals: Counter[str], tenant: str | None
) -> tuple[WatchedCounts, trial.Sample]:
    """Watch the version that serves, and sample its packets. If none comes, the `totals` stand in."""

    async def watch_the_latest() -> WatchedCounts:
        async with contextlib.aclosing(_tallies(leader, deployment, BASELINE_S)) as tallies:
            async for _, tally in tallies:
                if tally.watched_s >= BASELINE_S:
                    return tally
        raise UnavailableError(f"The nodes of {deployment.name} do not all answer, so nothing was sent.")

    watching = asyncio.create_task(watch_the_latest())
    try:
        sample = trial.Sample((), 0, 0.0)
        if not leader.state.target(deployment).chain.service.stock:  # Stock switches give no samples.
            sample = await take_sample(leader, deployment, _SAMPLING, tenant)
        tally = await watching
    finally:
        watching.cancel()
    if not tally.packets:
        dropped = sum(totals[reason] for reason in api.OWN_DROPS)
        tally = WatchedCounts(0.0, totals["entered"] + totals["replicated"], dropped)
    return tally, sample


async def refusal_for_checksums(
    leader: Leader,
    known: Deployment,
    guard: GuardRecord,
    sample: trial.Sample,
    tenant: str | None,
    document: EditDocument,
) -> Refusal | None:
    """A host discards a packet with a wrong checksum, and no count shows that. So it is found beforehand."""
    if not sample.packets:
        return None
    try:
        replay = await replay_sample(leader, await snapshot_of(leader, known), sample, tenant, document)
    except UnsupportedError:  # The compiler refuses it, with the reason.
        return None
    if 100 * replay.broken_checksums <= guard.most_rise * replay.packets:
        return None
    message = (
        f"Of {replay.packets:,} sampled packets, {replay.broken_checksums:,} entered with valid checksums,"
        " and would leave with a wrong one."
    )
    remedy = "`tasuki plan FILE --replay` shows such a packet, and where the versions part."
    return Refusal((Reason("broken_checksums", message, remedy=remedy),))


async def watch(leader: Leader, deployment: Deployment, number: int, guard: GuardRecord) -> GuardRecord:
    """Watch a version that is live, and return its guard with the verdict."""
    async with contextlib.aclosing(_tallies(leader, deployment, guard.watch_s)) as tallies:
        async for version, tally in tallies:
            if version == number:
                guard = replace(guard, after=tally)
            if version > number or guard.has_seen_enough:
                break
        else:
            outcome = f"{deployment.name} could not be watched: its nodes did not all answer."
            return replace(guard, state="blind", outcome=f"{outcome} Version {number} stays live.")
    if fault := guard.fault_in(deployment.name):
        return replace(guard, state="undoing", outcome=fault)
    if version > number:
        outcome = (
            f"A later version replaced version {number} of {deployment.name} before its watch had ended."
        )
        return replace(guard, state="overtaken", outcome=outcome)
    return replace(guard, state="passed")


async def _tallies(
    leader: Leader, deployment: Deployment, for_s: float
) -> AsyncGenerator[tuple[int, WatchedCounts], None]:
    """Yield the version that serves, and what it has done so far, until it has been blind for too long."""
    tallies: dict[int, WatchedCounts] = {}
    last, last_s, deadline_s = None, 0.0, time.monotonic() + for_s + _LONGEST_BLINDNESS_S
    while time.monotonic() < deadline_s and leader.state.named(deployment.name):
        try:
            now, now_s = await read_verdicts(leader, deployment), time.monotonic()
        except ConflictError:  # The cluster is stopped.
            now, now_s = None, 0.0
        if now and now.version:
            tally = tallies.get(now.version, WatchedCounts())
            if last and _are_comparable(last, now):
                tally = tallies[now.version] = WatchedCounts(
                    tally.watched_s + now_s - last_s,
                    tally.packets + now.packets - last.packets,
                    tally.dropped + now.dropped - last.dropped,
                    tally.delivered + now.delivered - last.delivered,
                )
            yield now.version, tally
        last, last_s = now, now_s
        await asyncio.sleep(_READ_EVERY_S)


def _are_comparable(earlier: api.Verdicts, later: api.Verdicts) -> bool:
    """Counts fall only when a node has restarted."""
    scopes = {(each.version, each.generation, each.nodes) for each in (earlier, later)}
    counts = ("packets", "dropped", "delivered")
    return len(scopes) == 1 and all(getattr(later, each) >= getattr(earlier, each) for each in counts)
