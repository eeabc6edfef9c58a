"""A ride-out keeps its promises in every state of small cases, and the search finds each planted fault."""

import graphlib

import pytest

from tests.model.promises import FORK
from tests.model.rideout import world
from tests.model.rideout.members import ForgetfulMember
from tests.model.rideout.state import Planted
from tests.model.rideout.world import RideOut
from tests.model.search import advance, search, walk

BYPASS = "i>a,b a>o b>o"
LONG_BACKUP = "i>a,b a>o b>s s>o"
TWO_IN_A_ROW = "i>a,b a>s s>o b>o"
TWO_COPIES = "i>x1 x1>h,c h>x2 c>x2 x2>o"
CROSSED_TWICE = "i>x1,y1 x1>h,c y1>h h>x2,y2 c>y2 x2>o y2>o"
ONE_CUT = {"failures": 1, "kinds": ("cut",), "packets": 1}

EMPTIED = (
    *("a is told to leave", "i hears from a leave", "a hears from i vacated"),
    *(
        "i hears from a suspend",
        "o hears from a suspend",
        "a hears from i suspended",
        "a hears from o suspended",
    ),
)
S_SEALED = (
    "s is told to leave",
    "a hears from s",
    "i hears from a",
    "a hears from i",
    "s hears from a vacated",
)
BACK = (*EMPTIED, "a is reprogrammed", "a takes its tags back")
REBOUND_TO_I = (
    *BACK,
    "a recalls i",
    "i hears from a recall",
    "a hears from i rebind",
    "i hears from a rebind",
)


@pytest.mark.parametrize(
    ("routes", "outages", "options"),
    [
        pytest.param(LONG_BACKUP, "s", {}, id="an idle backup"),
        pytest.param(BYPASS, "a", {"packets": 3}, id="a relay with a bypass"),
        pytest.param(TWO_COPIES, "h", {"packets": 3}, id="a host with another copy"),
        pytest.param("i>r j>r r>a,b a>o b>o", "a", {"packets": 1}, id="two flows"),
        pytest.param(TWO_IN_A_ROW, "as", {"packets": 1}, id="two adjacent switches"),
        pytest.param(BYPASS, "ab", {"checks_paths": False}, id="a hop and its backup at once"),
        pytest.param(LONG_BACKUP, "as", {}, id="a backup, before its flows have returned"),
        pytest.param(BYPASS, "a", {"packets": 1, "withdrawals": 1}, id="an order that is withdrawn"),
        pytest.param(BYPASS, "a", {"packets": 1, "commit": True}, id="a commit at every step"),
        pytest.param(BYPASS, "a", ONE_CUT, id="a cut at every step"),
        pytest.param(BYPASS, "a", ONE_CUT | {"kinds": ("crash", "time-out")}, id="a crash at every step"),
    ],
)
def test_every_state_keeps_the_promises(routes, outages, options):
    outcome = search(RideOut(routes, outages, **options))
    assert not outcome.violation, outcome


@pytest.mark.parametrize(("routes", "outages"), [(LONG_BACKUP, "asb"), (CROSSED_TWICE, "xhy")])
@pytest.mark.parametrize("failures", [0, 3])
def test_walks_through_outages_commits_and_failures_keep_the_promises(routes, outages, failures):
    model = RideOut(routes, outages, packets=4, withdrawals=2, commit=True, failures=failures)
    outcome = walk(model, range(30), length=400)
    assert not outcome.violation, outcome


def test_a_flow_stays_on_its_backup_if_a_cut_hides_that_a_switch_has_sealed():
    outcome = search(advance(RideOut(TWO_IN_A_ROW, "s", **ONE_CUT), *S_SEALED, "a cut s"))
    assert not outcome.violation, outcome


def test_no_steps_go_round_in_a_circle():
    """The other tests judge the states at rest, and so rely on the nodes' coming to rest."""
    model = RideOut(BYPASS, "a", packets=1, withdrawals=1)
    successors, frontier = {}, [model.start]
    while frontier:
        if (state := frontier.pop()) not in successors:
            successors[state] = [model.after(state, step) for step in model.steps(state)]
            frontier += successors[state]
    assert len(list(graphlib.TopologicalSorter(successors).static_order())) == len(successors) > 1


# The violation, the case, and the first steps towards a fault that lies too deep for a short search.
PLANTED = {
    Planted.NO_BARRIER: (world.REORDERED, BYPASS, "a", {}, ()),
    Planted.BARRIER_TIMES_OUT: (world.REORDERED, BYPASS, "a", {}, ()),
    Planted.EARLY_GRANT: (world.NOT_EMPTY, BYPASS, "a", {}, ()),
    Planted.NO_SUSPEND: (world.FALSE_CUT, BYPASS, "a", {}, ()),
    Planted.REBINDS_WITHOUT_THE_CHECK: (
        *(world.STALE, BYPASS, "a", ONE_CUT | {"commit": True}),
        (*REBOUND_TO_I, "the leader commits", "o hears the commit", "b cut o", "o hears from b"),
    ),
    Planted.FORGETS_THE_COMMIT: (
        *(world.STALE, BYPASS, "a", ONE_CUT | {"commit": True}),
        (
            *("a is told to leave", "the leader commits", "a cut i", "a hears from i", "i hears from a"),
            *("a hears the commit", "o hears from a close", "o hears from a suspend", "a hears from o"),
            *("a is reprogrammed", "a takes its tags back"),
        ),
    ),
    Planted.LEAVE_IS_NOT_PASSED_ON: (world.STALLED, LONG_BACKUP, "as", {}, ()),
    Planted.NO_SERIAL: (world.NOT_EMPTY, BYPASS, "a", {"withdrawals": 1}, ()),
    Planted.RETURNS_BEFORE_ITS_HOPS: (world.STALLED, BYPASS, "a", {}, ()),
    Planted.LAST_RESORT_ON_RETURN: (world.STALLED, LONG_BACKUP, "as", {}, BACK),
    Planted.FORGETS_ITS_COUNTS: (world.MISCOUNTED, BYPASS, "a", {}, ()),
    Planted.DEAF_WHILE_LEAVING: (world.NEVER_EMPTY, BYPASS, "a", ONE_CUT, ()),
    Planted.A_CUT_ENDS_A_LEAVE: (world.NEEDS_A_LEADER, TWO_IN_A_ROW, "s", ONE_CUT, S_SEALED),
    Planted.A_CUT_VACATES: (
        *(world.NEEDS_A_LEADER, LONG_BACKUP, "as", ONE_CUT),
        (*BACK, "i admits", "s is told to leave", "b cut s", "s hears from b"),
    ),
    Planted.VACATED_OUTLASTS_A_PROMISE: (
        *(world.NOT_EMPTY, BYPASS, "aa", ONE_CUT),
        (
            *EMPTIED[:3],
            "a cut i",
            "a hears from i",
            "i hears from a",
            "o hears from a",
            "a hears from o",
            *BACK[-2:],
        ),
    ),
    Planted.IGNORES_A_LATE_REBIND: (world.NEVER_CLOSES, BYPASS, "aa", {"packets": 0, "commit": True}, BACK),
    Planted.UNBINDS_IN_THE_OUTAGE: (world.NEVER_RETURNS, TWO_IN_A_ROW, "as", {"packets": 0}, ()),
    Planted.NO_CHECK_OF_PATHS: (world.NEVER_EMPTY, "i>a,b j>a,b a>o b>o", "ab", {"packets": 0}, ()),
}


@pytest.mark.parametrize("planted", Planted)
def test_each_broken_rule_is_found(planted):
    violation, routes, outages, options, first_steps = PLANTED[planted]
    model = advance(RideOut(routes, outages, planted=planted, **options), *first_steps)
    assert search(model).violation == violation


@pytest.mark.parametrize(
    ("member", "forgets", "first_steps"),
    [
        ("a", "cells", ("begin", "run")),
        ("b", "cells", ("begin", "run")),
        ("x", "vote", ("vote: r in generation 1, a", "win", "begin", "run")),
    ],
)
def test_a_member_that_forgets_its_cells_or_its_vote_in_an_outage_forks_a_register(
    member, forgets, first_steps
):
    assert search(advance(ForgetfulMember(member, forgets), *first_steps)).violation == FORK
