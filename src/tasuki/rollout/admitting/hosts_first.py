"""Begins an edit's outage as soon as its hosts are chosen. Routing takes most of a placement's time.

The choice is not binding. It only loads idle switches, which no tenant can notice: see `loading_first.py`.
The placement that follows finds the segments on those switches, and so prefers them.
"""

from functools import partial

from tasuki.errors import TasukiError
from tasuki.place import Chain, Placement, likely_copies
from tasuki.place.transit import backbone
from tasuki.rollout.admitting import loading_first
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.admitting.submissions import Subject
from tasuki.rollout.intent.fairness import quota_of
from tasuki.rollout.intent.growth import reserve_faults
from tasuki.rollout.model.deployment_records import Build, Release
from tasuki.rollout.view.jobs import Procedure, commit, in_worker
from tasuki.rollout.view.situation import Situation


def begin_outage(situation: Situation, subject: Subject, build: Build) -> Procedure[None]:
    """Have the new segments of an edit loaded, if it changes only segments and their hosts are idle."""
    name = subject.deployment
    deployment = situation.state.deployments.get(name)
    if deployment is None or not (
        backbone(situation.network) and loading_first.is_allowed(situation, deployment)
    ):
        return
    serving, chain = situation.state.release(deployment.serving), build.chain
    if serving is None or serving.chain.service != chain.service or serving.build.programs == build.programs:
        return
    if unrouted := (yield from in_worker(situation, partial(_choose_hosts, name, chain, subject.tenant))):
        release = Release(0, subject.version, build, unrouted, situation.now_s)
        yield from commit(partial(loading_first.give_orders, deployment, release))


def _choose_hosts(name: str, chain: Chain, tenant: str | None, situation: Situation) -> Placement | None:
    """Return a placement with no routes, unless the edit wants more room than it may have."""
    job = place_job(situation, name, chain, None)
    copies = likely_copies(situation.network, chain, job.occupancy, serving=job.serving, avoid=job.avoid)
    if copies is None or reserve_faults(situation, name, chain):
        return None
    unrouted = Placement(copies, (), {}, {})
    try:
        if quota := quota_of(situation, tenant, name):
            quota.check(chain, unrouted)
    except TasukiError:
        return None
    return unrouted
