"""A deployment with many ports keeps the promises, and a node's work grows only as its ports do."""

import sys

import pytest

from tasuki.forwarding import Phase
from tasuki.forwarding.machine import closing
from tests.forwarding.test_outages import BESIDES, CASES, STREAMS
from tests.forwarding.wide import WideOutages, wide_routes

WITH_A_SEGMENT = [name for name, (routes, _, _) in CASES.items() if not routes.islower()]
WITH_A_REGISTER = "i>a,b a>P,Q b>P,Q P>e,f|g g>Q Q>e,f e>o f>o"


@pytest.mark.parametrize("besides", BESIDES)
@pytest.mark.parametrize("case", WITH_A_SEGMENT)
def test_entries_that_share_groups_keep_the_promises_however_turns_are_cut_short(monkeypatch, case, besides):
    monkeypatch.setattr(closing, "_LEAST_EXAMINED", 1)
    routes, switches, streams = CASES[case]
    for seed, hurry in enumerate((0, 0.1, 0.7)):
        scene = WideOutages(routes, 3, seed, streams, hurry=hurry)
        scene.stir(switches, 800, BESIDES[besides])
        assert not scene.finish(), seed


def ride_out(switch):
    def ride(scene):
        scene.order(switch)
        scene.rest()
        assert scene.is_empty(switch)
        scene.reprogram(switch)
        scene.release(switch)

    return ride


def lose(switch):
    return lambda scene: scene.crash(switch)


def cut_off_the_owner(scene):
    scene.sever("p", "e")
    scene.sever("p", "f")
    scene.run()


def edit(scene):
    scene.prepare(routes := wide_routes(scene.text, scene.ports, scene.streams, generation=2))
    scene.flip(routes)
    scene.rest()
    assert scene.phases(1) == {Phase.CLOSED}


def calls_in_the_machines(ports, change):
    """Counts calls of the machine's own functions. Installing and queueing go by the size of the routes."""
    scene, calls = WideOutages(WITH_A_REGISTER, ports, streams=STREAMS), 0
    for port in range(ports):
        scene.send_between(port, (port + 1) % ports)
    scene.rest()

    def count(frame, event, _):
        nonlocal calls
        file = frame.f_code.co_filename
        calls += event == "call" and "forwarding/machine" in file and "outbox" not in file

    sys.setprofile(count)
    try:
        change(scene)
        scene.rest()
    finally:
        sys.setprofile(None)
    assert not scene.broken
    return calls


@pytest.mark.parametrize(
    "change",
    [ride_out("a"), ride_out("e"), ride_out("p"), lose("a"), lose("e"), lose("p"), cut_off_the_owner, edit],
    ids=["ride-before", "ride-after", "ride-owner", "lose-before", "lose-after", "lose-owner", "cut", "edit"],
)
def test_four_times_the_ports_take_four_times_the_work(change):
    assert calls_in_the_machines(48, change) < 4.2 * calls_in_the_machines(12, change)


def test_a_turn_that_is_out_of_time_leaves_entries_to_the_next_and_packets_move_meanwhile():
    scene = WideOutages("i>a,b a>H b>H H>o", 100, hurry=1)
    leaving = scene.nodes["a"]
    leaving.leave_generations({1: 1})
    leaving.advance()
    assert 0 < len(leaving.take("west", 0)) < 100
    assert leaving.needs_turn and leaving.settled
    scene.send_between(99, 0)
    scene.run()
    assert len(scene.delivered) == 1
