"""The rules of terms keep their promises in small cases, and the search finds each planted fault."""

import pytest

from tests.model.promises import FORK, LOSS, STUCK, UNFENCED, UNREPORTED, LiveTerms, SafeTerms
from tests.model.search import advance, search, walk
from tests.model.terms import Fault

SEVERAL_GENERATIONS = [
    "abx > cdy",
    "abx > bax > acb",
    "rs:abx > r:bcy s:aby > rs:cax",
    "r:abx s:bay > rs:abx",
]


@pytest.mark.parametrize(
    "model",
    [
        pytest.param(LiveTerms("abx", rounds=1), id="pauses, votes and a return"),
        pytest.param(SafeTerms("abx", restarts=1), id="a restart"),
        pytest.param(SafeTerms("abx", turns=1), id="holders that take turns"),
        pytest.param(SafeTerms("ab", restarts=1), id="no arbiter"),
        pytest.param(SafeTerms("a > b", restarts=1, give_ups=1), id="a recovery, and a holder that returns"),
        pytest.param(SafeTerms("abx > a", packets=1, failing="b"), id="a flip"),
    ],
)
def test_every_state_keeps_the_promises(model):
    outcome = search(model)
    assert not outcome.violation, outcome


@pytest.mark.parametrize("generations", [*SEVERAL_GENERATIONS, "abx > b > bax"])
@pytest.mark.parametrize("failures", [{}, {"restarts": 2, "give_ups": 1}], ids=["pauses", "recoveries"])
def test_a_write_is_lost_only_in_a_reported_recovery(generations, failures):
    outcome = walk(SafeTerms(generations, packets=6, rounds=2, **failures), range(100))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("generations", [*SEVERAL_GENERATIONS, "abx > bxa", "abx > ax > cd"])
@pytest.mark.parametrize("loss", ["restarts", "give_ups"])
def test_one_crash_beside_any_pauses_and_cuts_costs_no_shown_write(generations, loss):
    outcome = walk(SafeTerms(generations, packets=6, rounds=2, **{loss: 1}), range(100))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("generations", ["abx", *SEVERAL_GENERATIONS])
def test_holders_that_take_turns_lose_no_shown_write_to_one_crash(generations):
    outcome = walk(SafeTerms(generations, packets=6, rounds=2, turns=4, restarts=1), range(100))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("generations", SEVERAL_GENERATIONS)
@pytest.mark.parametrize(
    "failures", [{"crashes": 6}, {"crashes": 3, "restarts": 1}, {"power_losses": 4}], ids=str
)
def test_crashes_that_keep_the_disks_cost_no_write_and_losses_of_power_are_reported(generations, failures):
    outcome = walk(SafeTerms(generations, packets=6, rounds=2, **failures), range(100))
    assert not outcome.violation, outcome


@pytest.mark.parametrize("generations", SEVERAL_GENERATIONS)
@pytest.mark.parametrize("failing", [None, "a", "b", "x"])
def test_no_one_node_costs_a_write_or_needs_a_leader(generations, failing):
    options = {"packets": 4, "rounds": 2, "failing": failing, "restarts": int(bool(failing))}
    for outcome in (
        walk(LiveTerms(generations, **options), range(6)),
        walk(SafeTerms(generations, **options), range(20)),
    ):
        assert not outcome.violation, outcome


@pytest.mark.parametrize(
    ("generations", "failing"),
    [
        pytest.param("abx", "ax", id="an owner with its arbiter"),
        pytest.param("ab", "b", id="a standby, with no room for an arbiter"),
        pytest.param("abx > b", "b", id="an owner that has no standby"),
    ],
)
def test_the_limits_of_the_design_stop_a_register(generations, failing):
    assert search(LiveTerms(generations, failing=failing)).violation == STUCK


PLANTED = {
    Fault.NO_GATE: (FORK, "abx", {}),
    Fault.A_VOTE_OPENS_THE_GATE: (FORK, "abx > bxy", {"restarts": 1}),
    Fault.A_LATER_ROUNDS_RECEIPT_OPENS_THE_GATE: (FORK, "abx", {}),
    Fault.NO_ARBITER: (FORK, "abx", {}),
    Fault.RECEIPTS_FROM_AN_ARBITER_THAT_HAS_LEFT: (FORK, "abx > c", {}),
    Fault.RECOVERY_DOES_NOT_ASK_THE_ARBITER: (LOSS, "abx > bcy", {"restarts": 1}),
    Fault.ARBITER_VOTES_AGAIN: (FORK, "abx", {}),
    Fault.ARBITER_GRANTS_THE_FIRST_TO_ASK: (STUCK, "abx", {"failing": "a"}),
    Fault.GRANT_NAMES_NO_ROUND: (FORK, "abx", {"rounds": 1}),
    Fault.RESTARTED_NODE_TAKES_PART: (FORK, "abx", {"restarts": 1}),
    Fault.RECEIPTS_WHEN_OVER: (FORK, "abx > c", {}),
    Fault.RETURN_WHEN_OVER: (FORK, "abx > c", {"rounds": 1}),
    Fault.NO_ASKING_WHEN_OVER: (STUCK, "abx > cdy", {"failing": "a"}),
    Fault.YIELD_AT_ANY_STAMP: (FORK, "abx", {}),
    Fault.A_TURN_KEEPS_THE_STAMP: (FORK, "abx", {"turns": 2}),
    Fault.ANY_OFFER_CONCLUDES: (FORK, "abx > c", {}),
    Fault.OFFER_COUNTS_WITHOUT_ITS_CELLS: (FORK, "abx > c", {}),
    Fault.FINAL_VOTE_IS_NOT_READ: (FORK, "abx > c", {}),
    Fault.ONLY_THE_LAST_GENERATION_IS_ASKED: (FORK, "a > b > c", {}),
    Fault.ONE_REGISTER_SETS_THE_ROUND: (FORK, "rs:abx", {"rounds": 1}),
    Fault.RECOVERY_WAITS_FOR_NO_SURVIVOR: (LOSS, "abx > cdy", {"failing": "a", "restarts": 1}),
    Fault.ONLY_ITS_MAKER_KNOWS_OF_A_RECOVERY: (UNREPORTED, "a > cdy", {"restarts": 2}),
    Fault.PARTNER_IS_NOT_TOLD_OF_A_RECOVERY: (UNREPORTED, "a > cdy", {"restarts": 2}),
    Fault.THE_LIST_SHRINKS: (FORK, "a > bcx > d", {}),
    Fault.A_CUT_LOG_COUNTS: (FORK, "a > b", {"power_losses": 1}),
    Fault.NO_FENCE: (UNFENCED, "a > b", {"give_ups": 1}),
}


# The first steps towards the faults that lie too deep for a short search.
VOTED_FOR = ("begin", "vote: r in generation 1, a", "win", "begin")
RECOVERING = ("begin", "run", "restart: a", "commit")
FIRST_STEPS = {
    Fault.RECOVERY_DOES_NOT_ASK_THE_ARBITER: (
        *(*VOTED_FOR, "run", "take_cells: x, r, 1.1.1", "restart: a", "commit"),
        *("close: r in generation 1, b", "become_over"),
    ),
    Fault.RECEIPTS_FROM_AN_ARBITER_THAT_HAS_LEFT: (
        *VOTED_FOR,
        "take_cells: x",
        "commit",
        "remove_from_arbiter",
    ),
    Fault.ONE_REGISTER_SETS_THE_ROUND: (
        *("begin", "vote: rs in generation 1, a", "win", "begin"),
        *("take_cells: b, r, 1.1.0", "take_cells: b, s, 1.1.0", "run: rs in generation 1, a, s"),
        *("take_cells: x, s, 1.1.1", "pair_again", "take_cells: b, r, 1.2.0"),
    ),
    Fault.RETURN_WHEN_OVER: (*VOTED_FOR, "take_cells: b, r, 1.1.0", "commit", "close: r in generation 1, a"),
    Fault.THE_LIST_SHRINKS: (
        *("begin", "run", "commit", "close", "become_over", "commit"),
        *("vote: r in generation 2, c", "win", "close: r in generation 2, c", "become_over"),
    ),
    Fault.ONLY_ITS_MAKER_KNOWS_OF_A_RECOVERY: (*RECOVERING, "find_base: r in generation 2, c", "begin"),
    Fault.PARTNER_IS_NOT_TOLD_OF_A_RECOVERY: (*RECOVERING, "find_base: r in generation 2, d"),
}


@pytest.mark.parametrize("planted", Fault)
def test_each_broken_rule_is_found(planted):
    violation, generations, options = PLANTED[planted]
    model_type = LiveTerms if violation == STUCK else SafeTerms
    model = model_type(generations, packets=6, planted=planted, **options)
    assert walk(advance(model, *FIRST_STEPS.get(planted, ())), range(3000)).violation == violation


@pytest.mark.parametrize("planted", FIRST_STEPS)
def test_the_correct_rules_hold_on_the_steps_where_a_broken_rule_has_a_deep_fault(planted):
    _, generations, options = PLANTED[planted]
    model = advance(SafeTerms(generations, packets=6, **options), *FIRST_STEPS[planted])
    outcome = walk(model, range(300))
    assert not outcome.violation, outcome
