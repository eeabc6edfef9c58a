"""Routes made side by side are those that the planner would have made, or are made again."""

import contextlib
import multiprocessing

from structlog.testing import capture_logs

from tasuki.control.routers import Routers
from tasuki.place import Network, Occupancy, Outage, Route
from tasuki.rollout import RouteJob, route_here
from tasuki.rollout.facts.jobs import Routed
from tests.place.chains import chain_of, graph_fabric, segment
from tests.support.waiting import until


def detours(mbps):
    """Two deployments whose home through x is dead. The short way round takes 100 Mbit/s."""
    fabric = graph_fabric("a-x x-b a-y y-b a-p p-q q-b", {"west": "a", "east": "b"})
    home, outage = (Route(1, 2, 1.0, ("a", "x", "b"), (0,)),), Outage(frozenset("x"))
    chains = (chain_of([segment("s")], ["west", "east"], name=n, mbps=mbps, pairs=[(1, 2)]) for n in "12")
    return Network(fabric), [RouteJob(c.name, c, (("a",),), home, outage, {}, ()) for c in chains]


def second_in_its_turn(mbps):
    network, jobs = detours(mbps)
    first, second = route_here(network, {}, jobs)
    charges = {"1": Occupancy(load=first.load, spare_load=first.spare_load)}
    fits = Routed(jobs[1], {}, second).still_fits(network.fabric.capacity_mbps, charges)
    return fits, jobs[1].run(network, charges)


def test_two_detours_share_a_link_that_has_room_for_both():
    fits, _ = second_in_its_turn(30)
    assert fits


def test_a_detour_is_made_again_if_another_took_its_room():
    fits, again = second_in_its_turn(70)
    assert not fits
    assert ("p", "q") in again.load
    assert not [warning for warning in again.warnings if warning.code == "link_capacity"]


async def test_workers_give_the_planners_own_routes_even_when_they_are_killed():
    network, jobs = detours(30)
    charges = {"3": Occupancy(load={("a", "y"): 90.0})}
    expected, others = route_here(network, charges, jobs), set(multiprocessing.active_children())
    with contextlib.closing(Routers(network.fabric, 2)) as routers:
        await until(lambda: routers.are_ready)
        assert routers(network, charges, jobs) == expected
        for worker in set(multiprocessing.active_children()) - others:
            worker.kill()
        assert routers(network, charges, jobs) == expected
        await until(lambda: routers.are_ready)
        assert routers(network, charges, jobs) == expected


async def test_workers_that_cannot_start_are_logged_and_the_planner_routes_by_itself():
    network, jobs = detours(30)
    with capture_logs() as logs, contextlib.closing(Routers(network.fabric, 0)) as routers:
        await until(lambda: any(line["event"] == "routers did not start" for line in logs))
        assert routers(network, {}, jobs) == route_here(network, {}, jobs)
