"""A switch that makes copies fails, or does not, while the leader can reach none of its neighbours."""

from itertools import pairwise

import pytest

from tasuki.rollout import intent, packet_counts
from tasuki.rollout.counts.accounts import inside
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.operations.freshness import counts_age_s
from tasuki.rollout.view import backups
from tests.rollout.scenario import small_clos
from tests.simulator import tenants
from tests.simulator.copies import CopyingWorld
from tests.simulator.world import Weather
from tests.support.known_issues import expect_once_mended, known_issue


def run(world: CopyingWorld, seconds: float, *, is_idle: bool = False) -> None:
    for _ in range(round(seconds / world.tick_s)):
        world.tick((lambda: None) if is_idle else world.send_packets)


def world_with_a_copier(
    seed: int, copies: int = 1, *, is_a_holder: bool = False
) -> tuple[CopyingWorld, str, str]:
    """Returns it with its one deployment, and a copier that carries that one's packets."""
    setting = tenants.Setting(names="a", copies=(copies,))
    world = CopyingWorld(seed, Weather(edits=0, maintenance=0), fabric=small_clos(), setting=setting)
    world.puts_off_routine = False  # These cases count on their timing.
    world.wiring.kept_counts_percent = 0
    world.settle()
    while True:
        world.tick(world._edit)
        world.settle()
        for generation in world.leader.state.generations.values():
            routing = generation.routing
            wanted = set().union(*routing.holders.values()) if is_a_holder else routing.carrying
            if copiers := sorted(routing.copiers & routing.carrying & wanted):
                return world, generation.deployment, copiers[0]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("is_heard", [True, False], ids=["its restart is heard", "it is out of reach too"])
def test_a_crashed_copiers_unreported_copies_do_not_offset_its_losses(seed, is_heard):
    world, _, copier = world_with_a_copier(seed)
    world.out_of_reach |= world.fabric.neighbours.keys()
    run(world, 6)
    world.wiring.processes[copier].paused = True
    run(world, 0.3)
    world.fail_node(copier, "kill", 1)
    if is_heard:
        world.out_of_reach.remove(copier)
    run(world, 10, is_idle=True)
    world.out_of_reach.clear()
    world.settle()
    world.promises.check_accounts(world.leader.state, nodes_failed=True, endpoints_died=False)


@pytest.mark.parametrize("seed", range(6))
def test_the_copies_of_a_silent_copier_count_once_though_another_has_crashed(seed):
    world, name, silent = world_with_a_copier(seed, copies=2)
    crashing = min(world.leader.state.current(name).routing.copiers - {silent})
    world.out_of_reach.add(silent)
    run(world, 0.8)
    world.fail_node(silent, "pause", 10)
    world.fail_node(crashing, "kill", 0.2)
    run(world, 11, is_idle=True)
    world.out_of_reach.clear()
    world.settle()
    world.promises.check_accounts(world.leader.state, nodes_failed=True, endpoints_died=False)


def totals(world: CopyingWorld, name: str) -> Totals:
    return world.leader.state.totals.get(name, Totals())


def heal(world: CopyingWorld) -> None:
    world.out_of_reach.clear()
    world.wiring.cut.clear()
    world._return()
    world.settle()


def send_bursts(world: CopyingWorld, seconds: float) -> None:
    for _ in range(round(seconds / world.tick_s)):
        world.tick(lambda: [world.send_packets() for _ in range(20)])


def cut_a_busy_link(world: CopyingWorld, copier: str, neighbour: str) -> None:
    """The copier makes many copies. Then its link to a neighbour is cut, with a few packets on it."""
    send_bursts(world, 0.6)
    world.fail_node(copier, "pause", 0.3)
    send_bursts(world, 0.1)
    world.wiring.cut.add(frozenset((copier, neighbour)))
    run(world, 10, is_idle=True)


def busy_neighbour(world: CopyingWorld, name: str, copier: str) -> str:
    """Returns a node that sends the deployment's packets to its copier."""
    paths = (route.path for route in world.leader.state.current(name).routing.routes if route.share)
    return max(sender for path in paths for sender, receiver in pairwise(path) if receiver == copier)


def give_up_the_silent_switches(world: CopyingWorld) -> None:
    run(world, 3, is_idle=True)
    for _ in range(round(world.policy.give_up_a_holder_after_s)):
        world.now_s += 1
        run(world, world.tick_s, is_idle=True)
    switches = tuple(sorted(world.out_of_reach & world.fabric.switches.keys()))
    for switch in switches:
        world.give_up(switch)
    world.change(intent.request_maintenance, "m", switches, "operator", allow_drops=True)
    run(world, 3, is_idle=True)


def check_that_all_losses_are_counted(world: CopyingWorld, name: str, *, gaps: int = 0) -> None:
    world.check_accounts()
    assert not all(packet.delivered for packet in world.promises.packets)
    assert totals(world, name).count_gaps == gaps


@pytest.mark.parametrize("seed", [0, 2, 3])  # With seed 1 no packet is on the link when it is cut.
def test_a_copiers_late_report_shows_what_was_lost_on_a_link_with_both_ends_out_of_reach(seed):
    world, name, copier = world_with_a_copier(seed, copies=2)
    neighbour = busy_neighbour(world, name, copier)
    world.out_of_reach |= {copier, neighbour}
    cut_a_busy_link(world, copier, neighbour)
    heal(world)
    check_that_all_losses_are_counted(world, name)


def test_a_copier_that_was_given_up_and_returns_shows_what_was_lost_meanwhile(monkeypatch):
    """The copier holds a register, so it must drop its routes on its return, before they can close.

    Copies are placed as on a full fabric. Two members of the register must not be given up together.
    """
    monkeypatch.setattr(backups, "last_backups", lambda _: (frozenset(), frozenset()))
    world, name, copier = world_with_a_copier(14, copies=2, is_a_holder=True)
    assert any(copier in holders for holders in world.leader.state.current(name).routing.holders.values())
    neighbour = busy_neighbour(world, name, copier)
    carrying = world.leader.state.current(name).routing.carrying
    side = carrying - {max(carrying & world.fabric.endpoints.keys())}  # New routes need a rack in reach.
    world.out_of_reach |= side
    world.note_failure()
    world.wiring.cut |= {frozenset((a, b)) for a in side for b in world.fabric.neighbours[a] if b not in side}
    give_up_the_silent_switches(world)
    cut_a_busy_link(world, copier, neighbour)
    heal(world)
    packets, counts = world.promises.packets, packet_counts(world.leader.state)[name]
    assert counts["replicated"] == sum(packet.is_copy for packet in packets)
    assert counts["delivered"] == sum(packet.delivered for packet in packets)
    check_that_all_losses_are_counted(world, name, gaps=1)


@pytest.mark.parametrize("does_crash", [False, True], ids=["it returns", "it crashes"])
def test_counts_are_stale_while_a_copier_has_not_reported_on_a_removed_generation(does_crash):
    world, name, copier = world_with_a_copier(0, copies=2)
    old = world.leader.state.current(name).number
    world.out_of_reach.add(copier)
    send_bursts(world, 0.8)
    run(world, 12)
    assert old not in world.leader.state.generations
    assert counts_age_s(world.leader.situation(world.now_s).counted, name, world.now_s) > 12
    if does_crash:
        world.fail_node(copier, "kill", 1)
    heal(world)
    world.check_accounts()
    assert totals(world, name).count_gaps == does_crash
    assert counts_age_s(world.leader.situation(world.now_s).counted, name, world.now_s) < 5


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("victims", ["a rack", "a copier", "a rack and a copier"])
def test_a_crash_leaves_one_gap_and_counts_that_add_up_with_none_too_high(seed, victims):
    world, name, copier = world_with_a_copier(seed)
    state = world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    crashing = [node for kind, node in (("rack", source.endpoint), ("copier", copier)) if kind in victims]
    world.out_of_reach.update(crashing)
    for _ in range(100):
        world.wiring.processes[source.endpoint].datagrams.append(
            world.promises.datagram(name, source, sink.port)
        )
    run(world, 3, is_idle=True)
    for node in crashing:
        world.fail_node(node, "kill", 1)
    heal(world)
    world.check_accounts()
    counts = packet_counts(world.leader.state)[name]
    assert 0 <= -inside(counts) <= counts["switch_failure"]
    assert totals(world, name).count_gaps == 1
    assert len(crashing) == 2 or not counts["entered_or_replicated"]


def test_counts_have_a_gap_and_are_fresh_again_once_a_silent_copier_is_given_up():
    world, name, copier = world_with_a_copier(0, copies=2)
    world.out_of_reach.add(copier)
    give_up_the_silent_switches(world)
    run(world, 3)  # Idle racks have not reported since the clock was moved on.
    assert counts_age_s(world.leader.situation(world.now_s).counted, name, world.now_s) < 5
    assert totals(world, name).count_gaps == 1


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("down_s", [1, 8])
@pytest.mark.parametrize("victims", ["a rack", "a copier", "a rack and a copier"])
def test_counts_are_exact_after_processes_have_crashed_unheard(seed, victims, down_s):
    world, name, copier = world_with_a_copier(seed)
    world.wiring.kept_counts_percent, state = 100, world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    crashing = [node for kind, node in (("rack", source.endpoint), ("copier", copier)) if kind in victims]
    world.out_of_reach.update(crashing)
    datagrams = world.wiring.processes[source.endpoint].datagrams
    datagrams.extend(world.promises.datagram(name, source, sink.port) for _ in range(100))
    run(world, 3, is_idle=True)
    for node in crashing:
        world.fail_node(node, "kill", down_s)
    world.out_of_reach.clear()
    run(world, down_s + 1, is_idle=True)
    heal(world)
    counts, packets = packet_counts(world.leader.state)[name], world.promises.packets
    copies, delivered = sum(each.is_copy for each in packets), sum(each.delivered for each in packets)
    shown = [counts[each] for each in ("entered", "replicated", "delivered", "unknown_fate")]
    assert (shown, inside(counts)) == ([len(packets) - copies, copies, delivered, 0], 0)
    if victims == "a copier" and down_s < world.policy.await_successor_s:
        assert not totals(world, name).count_gaps
    world.check_accounts()


@known_issue("Nobody can tell a dead rack's unreported packets from a dead switch's unreported copies.")
def test_each_packet_counts_as_entered_or_as_replicated_after_a_rack_and_a_copier_lose_their_counts():
    world, name, copier = world_with_a_copier(0)
    state = world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    world.out_of_reach.update((source.endpoint, copier))
    datagrams = world.wiring.processes[source.endpoint].datagrams
    datagrams.extend(world.promises.datagram(name, source, sink.port) for _ in range(100))
    run(world, 3, is_idle=True)
    for node in (source.endpoint, copier):
        world.fail_node(node, "kill", 1)
    heal(world)
    expect_once_mended(not packet_counts(world.leader.state)[name]["entered_or_replicated"])


@known_issue("Only the rack and its supervisor had counted what entered since its last report.")
def test_what_a_rack_has_passed_on_counts_as_entered_after_it_has_lost_its_counts():
    world, name, _ = world_with_a_copier(0)
    state = world.leader.state
    source, sink = state.target(state.deployments[name]).chain.service.ports[:2]
    world.out_of_reach.add(source.endpoint)
    datagrams = world.wiring.processes[source.endpoint].datagrams
    datagrams.extend(world.promises.datagram(name, source, sink.port) for _ in range(100))
    run(world, 3, is_idle=True)
    world.fail_node(source.endpoint, "kill", 1)
    heal(world)
    counts, packets = packet_counts(world.leader.state)[name], world.promises.packets
    assert totals(world, name).count_gaps
    shown = counts["entered"], counts["delivered"]
    expect_once_mended(shown == (sum(not p.is_copy for p in packets), sum(p.delivered for p in packets)))
