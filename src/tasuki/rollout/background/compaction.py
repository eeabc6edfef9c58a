"""Frees whole switches of a crowded fabric, by moving the segments that they hold alone into scraps.

It runs in the background while few switches are idle and nobody edits, and at once for a move that finds no
room. Only for such a move are segments carved: pieces add hops, and take the room that edits grow into.
"""

import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tasuki.errors import ConflictError
from tasuki.fabric import Refusal
from tasuki.place import Placement, lacks_room
from tasuki.place.scraps import fills_a_switch
from tasuki.rollout import intent
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.admitting.place_jobs import ReleaseMove, find_placement
from tasuki.rollout.admitting.submissions import subject_of
from tasuki.rollout.background.shortening import is_less_safe
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.model.state import State
from tasuki.rollout.view import fullness
from tasuki.rollout.view.jobs import Compiled, ForBlobs, Procedure, in_worker
from tasuki.rollout.view.situation import Situation

_WHY = "Copies move closer together, so that idle switches are left for drains."


@dataclass(frozen=True, slots=True)
class Sparse:
    """The switches that hold one segment of a release and nothing else, and that it leaves partly empty."""

    deployment: Deployment
    release: Release
    switches: frozenset[str]


class Compaction:
    """Compacts the fabric, for one leader. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation], admission: Admission) -> None:
        self._now = now
        self._admission = admission
        self._last_s = -math.inf
        self._tried_s: dict[str, float] = {}

    def next_due(self, situation: Situation) -> Sparse | None:
        """Return the switches that the background work should try to free now, if any."""
        state, policy, now_s = situation.state, situation.policy, situation.now_s
        if situation.observed.down or 0 <= now_s - self._last_s < policy.compact_every_s:
            return None
        self._last_s = now_s
        edited_s = max((version.acknowledged_s for version in state.versions.values()), default=-math.inf)
        if 0 <= now_s - edited_s < policy.compact_after_edits_s:
            return None
        return self._take_smallest(situation)

    def until_it_fits(self, fit: Callable[[], Procedure[State | Refusal]]) -> Procedure[State | None]:
        """Free switches for a move, and try it after each. Others' moves may have freed some already."""
        may_fit, most = True, self._now().policy.most_compactions_for_a_move
        for _ in range(most if fullness.is_crowded(self._now()) else 0):
            if may_fit:
                outcome = yield from fit()
                if isinstance(outcome, State):
                    return outcome
                if not lacks_room(outcome):
                    break
            if (sparse := self._take_smallest(self._now())) is None:
                break
            may_fit = (yield from self.vacate(sparse, may_carve=True)) is not None
        return None

    def vacate(self, sparse: Sparse, *, may_carve: bool = False) -> Procedure[State | None]:
        """Begin to move a segment into scraps, whole or else in pieces. Give the state if that is stored."""
        name, old = sparse.deployment.id, sparse.release
        with contextlib.suppress(ConflictError):
            whole, subject = Compiled(old.build, {}), subject_of(self._now().state, sparse.deployment, old)
            carve = partial(self._admission.fitter.carve, spares_idle_switches=True, leaving=sparse.switches)
            new = (may_carve and (yield from carve(subject, whole))) or whole
            if intent.lowers_the_mtu(old, new.build, self._now().fabric.mtu_bytes):
                return None
            outlook, _ = self._admission.candidates.outlook(name)
            move = ReleaseMove(old, outlook.switches_to_avoid() | sparse.switches)
            arguments = name, new.build.chain, move, fullness.idle_switches(outlook), 0, None
            placement = yield from in_worker(outlook, partial(find_placement, *arguments))
            if isinstance(placement, Placement) and not is_less_safe(old, placement):
                if new.blobs:
                    yield ForBlobs(new.blobs)
                decide = partial(intent.rearrange, old=old, build=new.build, placement=placement, why=_WHY)
                outcome = yield from self._admission.candidates.accept(name, decide)
                return outcome if isinstance(outcome, State) else None
        return None

    def _take_smallest(self, situation: Situation) -> Sparse | None:
        """Return the hosts of the smallest segment that has not been tried lately, and note it as tried."""
        state, avoid = situation.state, situation.switches_to_avoid()
        wanted = wanted_segments(state)
        since_s = situation.now_s - situation.policy.compact_again_after_s
        self._tried_s = {name: at_s for name, at_s in self._tried_s.items() if at_s > since_s}
        found = {}
        for deployment in state.deployments.values():
            release = state.release(deployment.target)
            if release is None or deployment.paused or deployment.serving != deployment.target:
                continue
            if not avoid.isdisjoint(release.switches):
                continue  # It has a move of its own to make.
            for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True):
                alone = frozenset(copy.switch for copy in copies if len(wanted.get(copy.switch, ())) == 1)
                alone &= situation.network.census.whole_switches
                if not alone or segment.id in self._tried_s:
                    continue
                if not fills_a_switch(segment, situation.fabric.switches[min(alone)].model):
                    found[segment.needs.totals().sram_blocks, segment.id] = Sparse(deployment, release, alone)
        if not found:
            return None
        _, segment_id = smallest = min(found)
        self._tried_s[segment_id] = situation.now_s
        return found[smallest]
