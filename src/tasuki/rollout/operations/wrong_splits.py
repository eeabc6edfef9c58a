"""Finds, before an upgrade, the deployments that it would take out of service.

A split that is known to be wrong stops serving if no new split fits. This tries each such deployment in turn,
in the room that the ones before it leave. It moves no other deployment, so a leader may yet do better.
"""

from collections.abc import Callable

from tasuki.fabric import Refusal
from tasuki.place import Attempt, first_limits, next_limits, refusal_of
from tasuki.rollout import intent
from tasuki.rollout.admitting.place_jobs import ReleaseMove, place_job
from tasuki.rollout.admitting.submissions import subject_of
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.rollout.model.state import State
from tasuki.rollout.view.jobs import Compiled, CompileJob
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.situation import Situation

Compiler = Callable[[CompileJob], Compiled | Refusal]


def without_a_replacement(situation: Situation, compiler: Compiler) -> dict[str, Refusal]:
    """Say, by deployment's name, why no new split can replace a wrong one that is to serve."""
    refusals = {}
    for deployment in list(situation.state.deployments.values()):
        old = situation.state.next_release(deployment)
        if old is None or not old.build.is_wrong:
            continue
        if isinstance(outcome := _replaced(situation, deployment, old, compiler), Refusal):
            refusals[deployment.name] = outcome
        else:
            situation = Situation(situation.network, outcome, situation.observed, situation.now_s)
    return refusals


def _replaced(
    situation: Situation, deployment: Deployment, old: Release, compiler: Compiler
) -> State | Refusal:
    state, network, avoid = situation.state, situation.network, situation.switches_to_avoid()
    subject, service = subject_of(state, deployment, old), old.chain.service
    move = ReleaseMove(old, avoid, None if old.serial == deployment.target else state.target(deployment))
    attempts: list[Attempt] = []
    limits = first_limits(network, service, avoid)
    while len(attempts) < situation.policy.most_splits:
        job = CompileJob(
            deployment.id,
            deployment.name,
            old.version,
            subject.document,
            limits,
            tuple(each.build for each in state.releases_of(deployment)),
            situation.policy.edit_search_s,
            may_keep_split=not attempts,
            inheritance=Inheritance.of(old.build),
            own_build=old.build,
        )
        if isinstance(new := compiler(job), Refusal):
            attempts.append(Attempt(limits, new))
        else:
            chain = new.build.chain
            placed = place_job(situation, deployment.id, chain, move).run(network)
            outcome = (
                placed
                if isinstance(placed, Refusal)
                else intent.rearrange(situation, old, new.build, placed, "")
            )
            if not isinstance(outcome, Refusal):
                return outcome
            attempts.append(Attempt(limits, outcome, len(chain.segments), bool(chain.forks)))
        room = occupancy(situation, besides=deployment.id)
        if (following := next_limits(network, service, room, attempts, avoid)) is None:
            break
        limits = following
    return refusal_of(network, service, attempts)
