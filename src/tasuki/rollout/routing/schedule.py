"""The schedule: the routes by which a rehearsal got every unfinished rollout through, stored for the planner.

Routes are found by a greedy search, whose result depends on the loads of the moment. That a rehearsal found
routes therefore says nothing of what the planner will find. So the rehearsal's routes are stored, and three
rules make them a proof that, unless something fails, each acknowledged rollout finishes.

1. **It is saved with every grant.** No edit, move or drain is granted without the schedule of a rehearsal in
   which it has taken place. That rehearsal tries the stored routes first, so it never fails for want of luck,
   and whatever would take their room is granted only together with others that serve as well.
2. **A deployment that cannot use its primary paths stays on the schedule's routes.** Those are the
   deployments beside a drain, and those that replace their copies in turns. All other routes are temporary:
   they end with the reprogramming or the failure that they go round. So the fabric comes to rest as it was
   rehearsed.
3. **The planner falls back on it.** It may drain switches in any order and in waves, on routes of its own.
   If that fails for a switch, it lays the stored step as it is, with no search.

The oldest rollout is rehearsed beside every state that later rollouts can be in, and later ones beside the
first and the last state of earlier ones. So no two wait for each other. Where links have ample room nothing
is stored, since any search succeeds.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import TypeVar

import msgspec

from tasuki.fabric import Fabric
from tasuki.place import TOLERANCE_MBPS, Chain, Outage, Routing
from tasuki.rollout.model.deployment_records import ExplicitRoutes, Release, Step
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.room import charge_for
from tasuki.rollout.model.state import State
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation
from tasuki.values.digests import digest

Record = TypeVar("Record")


@dataclass(frozen=True, slots=True)
class Schedule:
    """By switch, the `steps` that can drain it. By deployment, the routes that it is `resting` on meanwhile.

    Where there are several of either, the first that can be used is.
    """

    steps: Mapping[str, tuple[Step, ...]] = field(default_factory=dict)
    resting: Mapping[str, tuple[ExplicitRoutes, ...]] = field(default_factory=dict)

    def put_into(self, draft: State) -> None:
        """Replace the stored schedule. A record that has not changed is left, and so is not saved again."""
        draft.steps = {name: _the_same(draft.steps.get(name), new) for name, new in self.steps.items()}
        draft.resting = {name: _the_same(draft.resting.get(name), new) for name, new in self.resting.items()}


def _the_same(old: Record | None, new: Record) -> Record:
    return old if old is not None and old == new else new


def merged(schedules: Iterable[Schedule]) -> Schedule:
    """Join the schedules of several fabrics that may come about, the likeliest first."""
    steps: dict[str, tuple[Step, ...]] = {}
    resting: dict[str, tuple[ExplicitRoutes, ...]] = {}
    for schedule in schedules:
        for switch, more_steps in schedule.steps.items():
            steps[switch] = _joined(steps.get(switch, ()), more_steps)
        for deployment, more_routes in schedule.resting.items():
            resting[deployment] = _joined(resting.get(deployment, ()), more_routes)
    return Schedule(steps, resting)


def _joined(known: tuple[Record, ...], more: Iterable[Record]) -> tuple[Record, ...]:
    for record in more:
        if record not in known:
            known += (record,)
    return known


# Explicit routes


@cached_while_alive
def explicit_routes(chain: Chain, routing: Routing) -> ExplicitRoutes:
    """Return the paths of a routing that load a link."""
    routes = tuple(route for route in routing.routes if route.share)
    hosts = []
    for index, segment in enumerate(chain.segments):
        if segment.registers:
            register = segment.registers[0].id
            holders = routing.holders.get(register, ())
            hosts.append(holders[:1] if register in routing.cells_only else holders)
        else:
            own = (route for route in routes if chain.forks.is_on(route.way, index))
            hosts.append(tuple(sorted({route.path[route.runs[index]] for route in own})))
    return ExplicitRoutes(_shape_of(chain), tuple(hosts), routes, routing.side_paths, routing.load)


@cached_while_alive
def _shape_of(chain: Chain) -> str:
    """Name all of a chain that its routes and their load depend on. An edit of entries leaves that alone."""
    segments = [(segment.id, segment.registers) for segment in chain.segments]
    ports = [(port.port, port.endpoint) for port in chain.service.ports]
    # The store gives back 1000.0 for 1000, and a new leader must come to the same name.
    demand = [
        replace(each, pps=float(each.pps), fan_out=float(each.fan_out)) for each in chain.service.demand
    ]
    return digest(msgspec.msgpack.encode((segments, ports, demand, chain.metadata_bytes, chain.passes)))


def usable(known: Iterable[ExplicitRoutes], job: RouteJob, fabric: Fabric) -> list[ExplicitRoutes]:
    """List the known routes that are for a job's chain, and need no copy or switch that the job lacks."""
    found = []
    for routes in known:
        if routes.shape != _shape_of(job.chain) or not _are_in_service(routes, job.outage, fabric):
            continue
        if all(set(needed) <= set(there) for needed, there in zip(routes.hosts, job.hosts, strict=True)):
            found.append(routes)
    return found


def _are_in_service(routes: ExplicitRoutes, outage: Outage, fabric: Fabric) -> bool:
    switches = _switches_of(routes)
    if not (switches.isdisjoint(outage.nodes | outage.draining) and switches <= fabric.switches.keys()):
        return False
    lost = outage.links | fabric.drained_links
    return all(link in fabric.capacity_mbps and frozenset(link) not in lost for link in routes.load)


@cached_while_alive
def _switches_of(routes: ExplicitRoutes) -> frozenset[str]:
    return frozenset[str]().union(*routes.hosts, *routes.load, *(route.path for route in routes.routes))


def along(job: RouteJob, routes: ExplicitRoutes) -> RouteJob:
    """Return a job that lays just these routes. It adds only backups and hand-overs, which load no link."""
    hosts = []
    for segment, holders, copies in zip(job.chain.segments, routes.hosts, job.hosts, strict=True):
        hosts.append(holders if segment.registers and holders else copies)
    return replace(
        job,
        hosts=tuple(hosts),
        primary=routes.routes,
        side_paths=routes.side_paths,
        without_bypasses=job.without_bypasses | routes.without_bypasses,
        is_explicit=True,
    )


# What the planner asks


def routes_to_follow(
    situation: Situation, release: Release, job: RouteJob, step: Sequence[ExplicitRoutes] = ()
) -> ExplicitRoutes | None:
    """Return the routes that the schedule has for a job: in a `step`, or else to rest on."""
    if found := usable(step, job, situation.fabric):
        return found[0]
    if not is_displaced(situation, release, job):
        return None
    return next(iter(usable(situation.state.resting.get(job.deployment, ()), job, situation.fabric)), None)


def is_displaced(situation: Situation, release: Release, job: RouteJob) -> bool:
    """Say whether the schedule has routes to rest on for a release that cannot be on its primary paths.

    The routes are not for a release that has lost a host, which had better use all the copies that it has
    left.
    """
    if job.deployment not in situation.state.resting:
        return False
    if not (release.switches - situation.state.requested()).isdisjoint(situation.observed.down):
        return False
    has_all_copies = sum(map(len, job.hosts)) == sum(map(len, release.placement.copies))
    return not (has_all_copies and release.carrying.isdisjoint(job.outage.nodes | job.outage.draining))


def switches_to_rest_on(state: State, deployment: str) -> set[str]:
    """Return the switches that a deployment's routes in the schedule cross.

    A detour round such a switch is temporary.
    """
    return set[str]().union(*map(_switches_of, state.resting.get(deployment, ())))


def holds_unscheduled_room(state: State, deployment: str, release: Release, routing: Routing) -> bool:
    """Say whether routes put more on a link than is reserved, or was rehearsed for them to rest on."""
    allowed = [charge_for(release).load, *(routes.load for routes in state.resting.get(deployment, ()))]
    for link, mbps in routing.load.items():
        if all(mbps > load.get(link, 0.0) + TOLERANCE_MBPS for load in allowed):
            return True
    return False
