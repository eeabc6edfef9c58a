"""A packet changes machines no more often than its ports make it, and spares busy machines."""

import pytest

from tasuki.fabric.changes import share_out
from tasuki.place import Network, Occupancy, place
from tasuki.workload import clos
from tests.place.chains import chain_of, placed, segment


@pytest.mark.parametrize("pods", [(0, 1), (1, 3), (2, 6), (5, 0), (7, 3)])
def test_a_chain_changes_machines_only_between_its_racks_and_keeps_its_copies_apart(pods):
    fabric = clos(pods=8, planes=4)
    fabric = fabric.on_machines(share_out(fabric, {}, "abcd"))
    racks, network = [f"pod{pod}-rack0" for pod in pods], Network(fabric)
    placement = placed(fabric, chain_of([segment(name) for name in "stuvw"], racks))
    changes = {network.machine_changes(route.path) for route in placement.routes if route.share}
    assert changes == {network.machine_changes(racks)}
    assert all(len({fabric.machines[copy.switch] for copy in copies}) == 2 for copies in placement.copies)


@pytest.mark.parametrize("busy_pod", [0, 1])
def test_a_chain_between_two_machines_runs_on_the_one_that_forwards_less(busy_pod):
    fabric = clos(pods=8, planes=4)
    fabric = fabric.on_machines(share_out(fabric, {}, "abcd"))
    racks = ["pod0-rack0", "pod1-rack0"]
    busy, quiet = (fabric.machines[racks[pod]] for pod in (busy_pod, 1 - busy_pod))
    assert busy != quiet
    other_rack = fabric.endpoints[f"pod{busy_pod}-rack1"]
    others = Occupancy(load={(other_rack.switches[0], other_rack.name): 1.0})
    placement = place(Network(fabric), chain_of([segment(name) for name in "stu"], racks), others)
    assert {fabric.machines[copies[0].switch] for copies in placement.copies} == {quiet}
