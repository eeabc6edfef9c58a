"""Measures what a deployment does with its packets, before and after a guarded edit.

The counts in a deployment's status come from each node at its own pace, up to 5 s late, so a share of them
over a few seconds can be very inaccurate. A guard has all nodes asked at once, and compares such readings.

A verdict compares a reading of the edit with one of the version that it would go back to. A stretch of time
counts for the edit only if nothing failed in the fabric that had not also failed during that other reading.
"""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncGenerator
from dataclasses import replace

from tasuki import api, trial
from tasuki.control.inspection.traces import serving, snapshot_of
from tasuki.control.inspection.trials import Sampling, read_verdicts, replay_sample, take_sample
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.leader import Leader
from tasuki.errors import ConflictError, UnavailableError, UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Deployment, Situation
from tasuki.rollout.model.guards import FEWEST_FOR_A_RATE, GuardRecord, WatchedCounts
from tasuki.rollout.model.predecessors import baseline

BASELINE_S = 2.0
_SAMPLING = Sampling(2000, BASELINE_S)
_READ_EVERY_S = 0.25
_LOSSES = frozenset({"losses"})
"""The outage of a stretch in which the fabric lost most packets, with no rack or path to explain that."""
_LONGEST_BLINDNESS_S = 60.0
"""Readings that cannot be compared, as during a flip or a failure, make a watch longer by at most this."""
_LONGEST_WAIT_FOR_A_ROLLOUT_S = 10.0
"""A version that comes to serve later than this is measured while the guarded edit rolls out."""


async def measure_before(
    leader: Leader, deployment: Deployment, totals: Counter[str], tenant: str | None
) -> tuple[WatchedCounts, trial.Sample]:
    """Watch the version that serves, and sample its packets. If none comes, the `totals` stand in."""

    async def watch_the_latest() -> WatchedCounts:
        patient_until_s = time.monotonic() + _LONGEST_WAIT_FOR_A_ROLLOUT_S
        async with contextlib.aclosing(_steady_tallies(leader, deployment)) as tallies:
            async for tally in tallies:
                latest = leader.state.deployments.get(deployment.id, deployment).version
                is_worth_waiting = tally.version != latest and time.monotonic() < patient_until_s
                if tally.watched_s >= BASELINE_S and not is_worth_waiting:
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
        tally = replace(
            tally, watched_s=0.0, packets=totals["entered"] + totals["replicated"], dropped=dropped
        )
    return tally, sample


async def measure_predecessor(leader: Leader, deployment: Deployment, number: int) -> WatchedCounts | None:
    """Measure a version that has come to serve while the guarded version `number` still rolls out."""
    found = None
    async with contextlib.aclosing(_steady_tallies(leader, deployment)) as tallies:
        async for tally in tallies:
            if (tally.version or 0) >= number:
                break
            if tally.packets >= (1 if tally.watched_s >= BASELINE_S else FEWEST_FOR_A_RATE):
                found = tally
            if tally.watched_s >= BASELINE_S:
                break
    return found


async def replay_edit(
    leader: Leader, known: Deployment, sample: trial.Sample, tenant: str | None, document: EditDocument
) -> api.Replay | None:
    try:
        return await replay_sample(leader, await snapshot_of(leader, known), sample, tenant, document)
    except UnsupportedError:  # The compiler refuses it, with the reason.
        return None


def refusal_for_checksums(replay: api.Replay, guard: GuardRecord) -> Refusal | None:
    """A host discards a packet with a wrong checksum, and no count shows that. So it is found beforehand."""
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

    def blind(why: str) -> GuardRecord:
        outcome = f"{deployment.name} could not be watched: {why}. Version {number} was left alone."
        return replace(guard, state="blind", outcome=outcome)

    if (before := baseline(leader.state.versions.of(deployment.id).values(), number)) is None:
        return blind("the version that served before it had too few packets to be measured")
    is_unseen_by_hosts = guard.is_unseen_by_hosts and before == guard.before
    guard = replace(guard, before=before, is_unseen_by_hosts=is_unseen_by_hosts)
    async with contextlib.aclosing(_stretches(leader, deployment, guard.watch_s)) as stretches:
        async for stretch in stretches:
            if stretch.version == number and stretch.outages <= before.outages:
                guard = replace(guard, after=guard.after.plus(stretch))
            is_overtaken = (stretch.version or 0) > number
            if is_overtaken or guard.has_seen_enough:
                break
        else:
            return blind("its nodes did not all answer, or the fabric failed to carry its packets")
    if fault := guard.fault_in(deployment.name):
        return replace(guard, state="undoing", outcome=fault)
    if is_overtaken:
        outcome = (
            f"A later version replaced version {number} of {deployment.name} before its watch had ended."
        )
        return replace(guard, state="overtaken", outcome=outcome)
    return replace(guard, state="passed")


async def _steady_tallies(leader: Leader, deployment: Deployment) -> AsyncGenerator[WatchedCounts, None]:
    """Yield what the serving version has done so far. Another version or outage begins a new tally.

    Losses do not, since nodes count them in bursts.
    """
    tally = WatchedCounts()
    async with contextlib.aclosing(_stretches(leader, deployment, BASELINE_S)) as stretches:
        async for stretch in stretches:
            is_steady = tally.version == stretch.version and tally.outages ^ stretch.outages <= _LOSSES
            tally = tally.plus(stretch) if is_steady else stretch
            yield tally


async def _stretches(
    leader: Leader, deployment: Deployment, for_s: float
) -> AsyncGenerator[WatchedCounts, None]:
    """Yield what the serving version did between each two readings, until it has been blind for too long."""
    last, last_s, deadline_s = None, 0.0, time.monotonic() + for_s + _LONGEST_BLINDNESS_S
    while time.monotonic() < deadline_s and leader.state.named(deployment.name):
        try:
            now, now_s = await read_verdicts(leader, deployment), time.monotonic()
            outages = _outages(leader.situation(), deployment)
        except ConflictError:  # The cluster is stopped.
            now, now_s = None, 0.0
        if now and now.version and last and _are_comparable(last, now):
            packets, dropped = now.packets - last.packets, now.dropped - last.dropped
            delivered = now.delivered - last.delivered
            if not outages and now.lost - last.lost > delivered + dropped:
                outages = _LOSSES
            yield WatchedCounts(now_s - last_s, packets, dropped, delivered, now.version, outages)
        elif now and now.version:
            yield WatchedCounts(version=now.version, outages=outages)
        last, last_s = now, now_s
        await asyncio.sleep(_READ_EVERY_S)


def _outages(situation: Situation, deployment: Deployment) -> frozenset[str]:
    """Name the racks that are down and the flows that have no path. Either changes what hosts send."""
    generation, release = serving(situation, deployment)
    racks = {port.endpoint for port in release.chain.service.ports if not situation.up(port.endpoint)}
    flows = {" ".join(reason.subjects) for reason in generation.routing.stranded}
    return frozenset(racks | flows | ({"waiting flows"} if generation.waits else set()))


def _are_comparable(earlier: api.Verdicts, later: api.Verdicts) -> bool:
    """Counts fall only when a node has restarted."""
    scopes = {(each.version, each.generation, each.nodes) for each in (earlier, later)}
    counts = ("packets", "dropped", "delivered")
    return len(scopes) == 1 and all(getattr(later, each) >= getattr(earlier, each) for each in counts)
