"""A new leader that knows some controllers to be gone shares their nodes out among all the others."""

from collections import Counter

import pytest

from tasuki.control.domain.assignments import Assignments
from tasuki.workload.fabrics import clos

FABRIC = clos(pods=8, racks=5, planes=4, spines=4)


def shares(assignments):
    return Counter(map(assignments.controller_of, FABRIC.neighbours))


@pytest.fixture
def assignments():
    return Assignments(FABRIC, "abcdef", lambda *_: None, absent="ef")


def test_the_first_controller_to_join_does_not_get_all_the_absent_controllers_nodes(assignments):
    for controller in "abcd":
        assignments.join(controller, 0)
    assert shares(assignments).keys() == set("abcd")
    assert max(shares(assignments).values()) < 1.5 * min(shares(assignments).values())


def test_no_node_waits_beyond_the_grace_for_a_stand_in_that_never_joins(assignments):
    assignments.join("a", 0)
    assignments.end_grace()
    assert shares(assignments).keys() == {"a"}
