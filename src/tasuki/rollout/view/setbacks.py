"""When a search that has failed is worth repeating.

A failed search is repeated at once only if something has changed that it *named*: its own deployment or
switch, the subjects of its reasons, or a failure or a drain anywhere. Other deployments' rollouts may help
it too, but on a busy fabric they never pause. So they only shorten a delay that grows with each failure.
A search also depends on timers, so no failure is final, even if nothing changes at all.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from tasuki.fabric import Reason
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.room import charges_of
from tasuki.rollout.model.sums import total_of
from tasuki.rollout.view.memory import Facts, Setback
from tasuki.rollout.view.situation import Situation

_SHARE_OF_THE_WAIT_SO_FAR = 0.25
"""If only others have changed, a search is put off for this share of the time since its first failure."""


class SearchScope(NamedTuple):
    """What a search is about. `inputs` are any further values that it starts from."""

    deployments: Iterable[str] = ()
    nodes: Iterable[str] = ()
    inputs: object = None


def note_failure(
    situation: Situation, earlier: Setback | None, scope: SearchScope, reasons: tuple[Reason, ...]
) -> Setback:
    now_s = situation.now_s
    return Setback(_facts(situation, scope, reasons), reasons, earlier.first_s if earlier else now_s, now_s)


def may_retry(
    situation: Situation,
    earlier: Setback | None,
    scope: SearchScope,
    *,
    after_s: float,
    back_off_s: float = math.inf,
) -> bool:
    """Say whether a search is due again. It is never due within `after_s` of its failure.

    `back_off_s` is its first delay while nothing changes. That doubles with each failure.
    """
    if earlier is None or situation.now_s < earlier.last_s:
        return True
    rested_s, failing_s = situation.now_s - earlier.last_s, earlier.last_s - earlier.first_s
    if rested_s < max(after_s, earlier.rest_s):
        return False
    longest_s = min(max(back_off_s, failing_s), situation.policy.longest_back_off_s)
    if rested_s >= longest_s or earlier.facts is None:
        return True
    facts = _facts(situation, scope, earlier.reasons)
    has_rested = rested_s >= _SHARE_OF_THE_WAIT_SO_FAR * failing_s
    return facts.named != earlier.facts.named or (has_rested and facts.others != earlier.facts.others)


def facts_of_all(situation: Situation) -> object:
    """Summarise the rollouts of all deployments."""
    state = situation.state
    return (
        situation.observed.news,
        _stages(state.generations),
        _courses(state.deployments),
        situation.outage(),
    )


def _facts(situation: Situation, scope: SearchScope, reasons: tuple[Reason, ...]) -> Facts:
    state, observed = situation.state, situation.observed
    failures = frozenset(observed.down), observed.dead, observed.with_cells, frozenset(state.hold_downs)
    drains = state.under_maintenance(), state.may_drop(), state.given_up(), situation.switches_to_avoid()
    subjects = {subject for reason in reasons for subject in reason.subjects}
    blamed = (each.id for each in filter(None, map(state.named, subjects)))
    named = (
        scope.inputs,
        {name: _of_deployment(situation, name) for name in (*scope.deployments, *blamed)},
        {name: _of_node(situation, name) for name in (*scope.nodes, *subjects & state.nodes.keys())},
        [_room_taken(situation, reason) for reason in reasons if reason.available is not None],
        failures,
        drains,
        state.topology and state.topology.edition,
    )
    return Facts(named, facts_of_all(situation))


def _of_deployment(situation: Situation, name: str) -> object:
    state = situation.state
    if (deployment := state.deployments.get(name)) is None:
        return None
    moved_on = situation.observed.moved_on
    generations = [
        (each.number, each.stage, moved_on.get(each.number)) for each in state.generations_of(name)
    ]
    return _course(deployment), generations, list(map(situation.hosts, state.releases_of(deployment)))


def _of_node(situation: Situation, name: str) -> object:
    node, report = situation.state.node(name), situation.observed.reports.get(name)
    return node.admin_state, node.boot, report and (report.pipeline, report.reprogramming, report.probed)


def _room_taken(situation: Situation, reason: Reason) -> object:
    """Return what all deployments hold of the link or the node that a reason finds full."""
    total, subjects = total_of(charges_of(situation.state)), reason.subjects
    if reason.code == "link_capacity":
        return total.load.get((subjects[0], subjects[1])) if len(subjects) == 2 else None
    return [len(situation.state.generations.entries_by_node.get(node, ())) for node in subjects]


def _course(deployment: Deployment) -> object:
    return (
        deployment.serving,
        deployment.interim,
        deployment.target,
        deployment.paused,
        deployment.stuck_release,
    )


_courses = mapped(_course)


@mapped
def _stages(generation: Generation) -> Stage:
    return generation.stage
