"""What lacks room only while others roll out is neither refused nor starved, and keeps what it was given."""

from dataclasses import replace

from tasuki.errors import UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import Occupancy
from tasuki.rollout import AdminState, Receipt, intent, maintenance_progress, reconciler
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.admitting.submissions import Proposal, Requester, Submission
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.simulator.tenants import MODEL


def three_hosts() -> Scenario:
    """`a` fills one of three switches, and a second while an edit of it rolls out."""
    cluster = Scenario(fabric("wf99 fe99 wg99 ge99 wh99 he99", "fgh", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, copies=1)
    return cluster


def keep_editing(cluster: Scenario, name: str, **options) -> None:
    """Sends a new program as soon as the last one is answered."""
    letters = iter("bcdefghijklmnopqrstuvw" * 100)

    def send(_answer: object = None) -> None:
        build = cluster.build(name, next(letters), **options)
        cluster.after(0.1, lambda: cluster.send_version(name, build, send))

    send()


def test_a_version_that_fits_at_rest_is_acknowledged_although_another_tenant_never_stops_editing():
    cluster = three_hosts()
    keep_editing(cluster, "a", blocks=9, copies=1)
    cluster.wait(1)
    build, answers = cluster.build("b", "x", blocks=9), []
    cluster.send_version("b", build, answers.append)
    cluster.until(lambda: answers)
    assert isinstance(answers[0], Receipt)


def test_a_version_that_does_not_fit_at_rest_is_refused_without_waiting():
    cluster = three_hosts()
    cluster.submit("a", "y", blocks=9, copies=1)
    asked_s = cluster.now_s
    assert isinstance(cluster.submit("b", "xy", blocks=9), Refusal)
    assert cluster.now_s == asked_s


def test_a_dry_run_answers_for_the_fabric_at_rest():
    cluster = three_hosts()
    cluster.submit("a", "y", blocks=9, copies=1)
    build = cluster.build("b", "x", blocks=9)
    submission = Submission(
        "b", build.chain.service, cluster.new_document("b", build), Requester("tenant"), "b"
    )
    assert isinstance(cluster.answer(cluster.leader.ask(reconciler.DryRun(submission))), Proposal)


def test_a_switch_that_is_down_for_a_moment_delays_a_version_that_needs_it():
    cluster = three_hosts()
    cluster.fail_node(
        min({*"fgh"} - cluster.leader.state.target(cluster.deployment("a")).switches), "kill", 3
    )
    cluster.wait(1)
    assert cluster.submit("b", "x", blocks=9) is None


def test_a_version_whose_switch_is_not_back_in_time_is_told_to_try_again_and_is_then_refused():
    cluster = three_hosts()
    spare = min({*"fgh"} - cluster.leader.state.target(cluster.deployment("a")).switches)
    cluster.fail_node(spare, "kill", 60)
    cluster.wait(2)
    answer = cluster.answer(cluster.send_version("b", cluster.build("b", "x", blocks=9)))
    assert isinstance(answer, UnavailableError)
    assert cluster.submit("b", "x", blocks=9).reasons


def test_a_version_whose_room_is_not_released_in_time_is_told_to_try_again():
    cluster = three_hosts()
    cluster.submit("a", "y", blocks=9, copies=1)
    cluster.leader.drive_nodes = lambda: None
    answer = cluster.answer(cluster.send_version("b", cluster.build("b", "x", blocks=9)))
    assert isinstance(answer, UnavailableError)


def sharing_a_detour() -> Scenario:
    """The traffic of `a` crosses p and that of `b` crosses q. Only one at a time has room through t."""
    links = "gp3 pe3 hq3 qe3 gt9 ht9 te3"
    cluster = Scenario(fabric(links, "gh", a_rack="g", b_rack="h", to_rack="e"))
    cluster.deploy("a", "x", copies=1, racks=(0, 2))
    cluster.deploy("b", "x", copies=1, racks=(1, 2))
    return cluster


def test_a_drain_is_not_called_blocked_for_a_detour_that_can_end():
    cluster = sharing_a_detour()
    crossed = {name: cluster.leader.state.target(cluster.deployment(name)).carrying for name in "ab"}
    first, second = (min(crossed[name] - {*"ghe"}) for name in "ab")
    assert drain(cluster, [first]).state == "ready"
    cluster.change(intent.request_maintenance, "m", (second,), "operator", allow_drops=False)
    asked_s = cluster.now_s
    while cluster.situation.admin_state(second) is not AdminState.DRAINED:
        assert (
            maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"]).state != "blocked"
        )
        assert cluster.now_s < asked_s + cluster.policy.detour_lasts_s / 2
        cluster.tick(cluster.send_packets)
    cluster.expect_nothing_lost()


def test_a_switch_that_restarts_gets_the_copies_of_a_paused_version_back():
    cluster = three_hosts()
    cluster.submit("a", "y", blocks=9, copies=1)
    [host] = cluster.leader.state.target(cluster.deployment("a")).switches
    cluster.until(lambda: cluster.situation.admin_state(host) is AdminState.REPROGRAMMING)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    cluster.wait(1)
    cluster.fail_node(host, "kill", 1)
    cluster.wait(3)
    assert cluster.deployment("a").live_version == 1
    assert cluster.situation.loaded(host) == {"a:y0"}


def test_the_room_of_a_way_round_a_drained_switch_is_kept_while_a_failure_strands_its_flows():
    cluster = Scenario(fabric("wg9 gp3 pe3 gt3 te3 wh9 hg9", "gh", from_rack="w", to_rack="e"))
    build = cluster.build("a", "x", copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("h")))
    cluster.settle()
    [crossed] = cluster.leader.state.target(cluster.deployment("a")).carrying & {*"pt"}
    assert drain(cluster, [crossed]).state == "ready"
    cluster.fail_node("g", "kill", 4)
    cluster.until(lambda: cluster.leader.state.current("a").routing.stranded)
    assert cluster.leader.state.target(cluster.deployment("a")).detour_load
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    assert not cluster.leader.state.target(cluster.deployment("a")).detour_load


def test_an_edit_waits_only_briefly_behind_one_whose_room_is_slow_to_come():
    cluster = three_hosts()
    spare = min({*"fgh"} - cluster.leader.state.target(cluster.deployment("a")).switches)
    cluster.fail_node(spare, "kill", 7)
    cluster.wait(1)
    waiting = cluster.send_version("b", cluster.build("b", "x", blocks=9))
    cluster.wait(0.5)
    assert cluster.submit("a", "x", entries="new", blocks=9, copies=1) is None
    assert waiting not in cluster.leader.answers


def test_a_detour_borrows_the_room_of_the_version_that_it_is_made_for():
    """Only the link from h to t can take the traffic of `a` round m, and `b` reserves that."""
    cluster = Scenario(fabric("hm3 me9 ht3 te9 tm9", "hm", a_rack="h", b_rack="h", to_rack="e"))
    first = cluster.build("a", "x", blocks=9, copies=1, racks=(0, 2))
    job = place_job(cluster.situation, "a", first.chain, None)
    on_h = replace(job, occupancy=Occupancy(pinned=frozenset("m")), avoid=frozenset("t"))
    cluster.acknowledge("a", first, on_h.run(cluster.network))
    cluster.settle()
    cluster.deploy("b", "x", blocks=9, copies=1, racks=(1, 2))
    assert not any(generation.borrows_from for generation in cluster.leader.state.generations.values())
    cluster.expect_nothing_lost()


def test_a_flip_that_only_other_rollouts_waves_obstruct_goes_before_the_next_wave_unchanged():
    """Version 2 of a is on m, and has room only by way of t and u. Each takes 3 s to load, for b and c."""
    made = fabric("he9 ne9 mt9 tu9 ue9 me1", "hmntu", from_rack="hmn", to_rack="e")
    slow = {name: replace(made.switches[name], model=replace(MODEL, reprogram_ms=3000)) for name in "tu"}
    cluster = Scenario(replace(made, switches={**made.switches, **slow}))

    def put_on(switch: str, name: str, segments: str, **options) -> None:
        build = cluster.build(name, segments, blocks=9, copies=1, **options)
        cluster.acknowledge(name, build, cluster.propose(name, build, frozenset("hmntu") - {switch}))

    put_on("h", "a", "x")
    cluster.settle()
    put_on("m", "a", "y")
    put_on("t", "b", "x", pps=1)
    cluster.wait(2)
    put_on("u", "c", "x", pps=1)
    cluster.until(lambda: cluster.deployment("a").live_version == 2, within_s=2.5)
    assert "rearranged" not in {event.kind for event in cluster.leader.state.events.values()}
