"""A machine that returns spends its cores on its own controllers, and not on the offers of others."""

import pytest

from tasuki.control.domain import messages
from tasuki.control.domain.assignments import Assignments
from tasuki.fabric.changes import share_out
from tasuki.workload.fabrics import clos

CLOS = clos(pods=8, racks=5, planes=4, spines=4)
FABRIC = CLOS.on_machines(share_out(CLOS, {}, "wxyz"))
ON_Z = sorted(node for node, machine in FABRIC.machines.items() if machine == "z")
TICK_S = 0.25


class Leader:
    def __init__(self) -> None:
        self._sent: list[messages.FromLeader] = []
        self._now_s = 0.0
        self.assignments = Assignments(FABRIC, "abc", lambda _, message: self._sent.append(message))
        for controller in "abc":
            self.assignments.join(controller, self._now_s)

    def hear(self, nodes: list[str], *, are_in_reach: bool) -> None:
        for node in nodes:
            self.assignments.note_reach(messages.ReportPatch(node, 0, b"" if are_in_reach else None))

    def offered_within(self, seconds: float) -> list[str]:
        self._sent.clear()
        for _ in range(round(seconds / TICK_S)):
            self._now_s += TICK_S
            self.assignments.make_offers(self._now_s)
        return [each.node for each in self._sent if isinstance(each, messages.OfferNode)]


@pytest.fixture
def leader():
    leader = Leader()
    leader.hear(ON_Z, are_in_reach=False)
    leader.offered_within(1)
    return leader


def test_a_silent_machine_has_one_node_offered_at_a_time_and_each_in_turn(leader):
    assert sorted(leader.offered_within(len(ON_Z) / 2)) == ON_Z


def test_no_node_is_offered_while_the_nodes_of_its_machine_keep_returning(leader):
    for node in ON_Z:
        leader.hear([node], are_in_reach=True)
        assert not leader.offered_within(TICK_S)


def test_all_nodes_that_stay_silent_are_offered_once_the_others_have_returned(leader):
    leader.hear(ON_Z[:1], are_in_reach=True)
    assert set(leader.offered_within(1)) == set(ON_Z[1:])


def test_a_node_that_comes_and_goes_puts_off_no_offer_of_another(leader):
    offered = set()
    for _ in range(3):
        leader.hear(ON_Z[:2], are_in_reach=True)
        offered.update(leader.offered_within(TICK_S))
        leader.hear(ON_Z[:1], are_in_reach=False)
        offered.update(leader.offered_within(TICK_S))
    assert offered >= set(ON_Z[2:])


def test_silent_nodes_are_all_offered_at_once_while_their_machine_has_a_node_in_reach():
    leader = Leader()
    leader.hear(ON_Z[1:], are_in_reach=False)
    assert set(leader.offered_within(TICK_S)) == set(ON_Z[1:])
