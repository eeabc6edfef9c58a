"""The background search comes round to every deployment, and rests when there is nothing new to try."""

from dataclasses import replace
from types import SimpleNamespace

from tasuki.rollout import DEFAULT_POLICY, State
from tasuki.rollout.background.searches import Searches
from tasuki.rollout.background.upkeep import Upkeep
from tests.rollout.scenario import Scenario


def at_rest(**metadata_bytes: int) -> tuple[State, float]:
    cluster = Scenario()
    for name in metadata_bytes:
        cluster.deploy(name, "xy")
    state = cluster.leader.state.draft()
    for name, added in metadata_bytes.items():
        chain = state.target(state.deployments[name]).chain
        rebuild(state, name, chain=replace(chain, metadata_bytes=added))
    return state, cluster.now_s + DEFAULT_POLICY.improve_after_s


def rebuild(state: State, name: str, **changes) -> None:
    old = state.target(state.deployments[name])
    state.releases[old.serial] = replace(old, build=replace(old.build, **changes))


def search(searches: Searches, state: State, now_s: float) -> tuple[str, int] | None:
    if due := searches.next_due(state, now_s, under_way=()):
        return due[0].id, searches.begin(due[0].id, due[1].build.split, now_s)
    return None


def test_each_split_is_searched_with_a_few_seeds_and_then_left():
    (state, now_s), searches = at_rest(a=3, b=9), Searches(0, DEFAULT_POLICY)
    done = [
        search(searches, state, now_s + turn) for turn in range(2 * DEFAULT_POLICY.searches_of_a_split + 1)
    ]
    assert done[:2] == [("b", 1), ("a", 1)]
    assert len(set(done[:-1])) == 2 * DEFAULT_POLICY.searches_of_a_split
    assert done[-1] is None


def test_a_split_that_has_had_its_searches_gets_more_once_the_mtu_rises():
    (state, now_s), searches = at_rest(a=3), Searches(0, DEFAULT_POLICY)
    searches.follow_mtu(1514)
    while search(searches, state, now_s):
        searches.follow_mtu(1514)
    searches.follow_mtu(9000)
    assert search(searches, state, now_s)


def test_a_large_deployment_that_is_edited_all_the_time_starves_no_other():
    (state, now_s), searches = at_rest(a=3, b=9), Searches(0, DEFAULT_POLICY)
    names = []
    for turn in range(12):
        for name in "ab":
            rebuild(state, name, split=f"edit {turn}")
        names.append(search(searches, state, now_s + 10 * turn)[0])
    assert 2 <= names.count("a") < names.count("b")


def test_a_repeated_search_waits_for_other_searches_but_an_overtaken_search_does_not():
    (state, now_s), searches = at_rest(a=3, b=9), Searches(0, DEFAULT_POLICY)
    first = search(searches, state, now_s)
    assert searches.next_due(state, now_s + 1, under_way={"a"}) is None
    searches.take_back("b")
    assert searches.next_due(state, now_s + 1, under_way={"a"})[0].id == "b"
    assert searches.begin("b", "", now_s + 1) == first[1]


def test_a_better_split_does_not_slip_into_the_gap_between_two_crowds():
    cluster = Scenario()
    situation = cluster.situation
    admission = SimpleNamespace(
        admitting=DEFAULT_POLICY.fewest_in_a_crowd, fitter=SimpleNamespace(compiling=0)
    )
    upkeep = Upkeep(lambda: situation, admission, splitters=1)
    list(upkeep.due())
    admission.admitting, situation = 0, replace(situation, now_s=cluster.now_s + 1)
    assert upkeep._must_stand_back()
    situation = replace(situation, now_s=cluster.now_s + DEFAULT_POLICY.detour_lasts_s + 1)
    assert not upkeep._must_stand_back()
