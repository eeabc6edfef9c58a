"""A switch leaves a generation for a planned outage and returns to it, and each broken rule is noticed."""

from itertools import permutations

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Phase, Purpose, Run
from tasuki.forwarding.machine import barriers, leaving
from tasuki.forwarding.machine.core import NodeMachine
from tasuki.forwarding.machine.generation import NodeGeneration, Recovery
from tasuki.forwarding.machine.next_hops import NextHopGroup
from tasuki.forwarding.machine.outages import Outages as OutagesOfANode
from tasuki.forwarding.machine.rebinding import Rebinding
from tasuki.forwarding.machine.registers import NodeRegisters, switchover
from tasuki.forwarding.machine.registers.relays import Station
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.machine.waits import PATIENCE_TICKS
from tasuki.forwarding.messages import Rebind, Unbind
from tests.forwarding import outages
from tests.forwarding.outages import Outages
from tests.support.graphs import COUNT, Graph
from tests.support.known_issues import expect_once_mended, known_issue

BYPASS = "i>a,b a>o b>o"
LONG_BACKUP = "i>a,b a>o b>s s>o"
TWO_IN_A_ROW = "i>a,b a>s,c s>o c>o b>o"
TWO_COPIES = "i>x1 x1>H,C H>x2 C>x2 x2>o"
CROSSED_TWICE = "i>x1,y1 x1>H,C y1>H H>x2,y2 C>y2 x2>o y2>o"
TWO_GROUPS = "i>a,b|b,c a>s1,H b>H,s1 c>s2 s1>C s2>C H>t,u C>u,t t>o u>o"
ROUND_A_REGISTER = "i>a,b|b,a a>c,P b>c,d c>P d>P P>e,f|Q Q>e e>o f>o"
TO_EITHER_HOLDER = "i>a|b a>P,Q b>c,d c>P d>Q P>e|g g>Q Q>f e>o f>o"
STREAMS = "prq", "ptwq"

# The routes, the switches that have outages, and the streams.
CASES = {
    "a bypass": (BYPASS, "ab", ()),
    "a long backup": (LONG_BACKUP, "asb", ()),
    "a long first hop": ("i>a,b a>s s>o b>o", "s", ()),
    "two in a row": (TWO_IN_A_ROW, "asbc", ()),
    "two copies": (TWO_COPIES, "hc", ()),
    "crossed twice": (CROSSED_TWICE, "xhyc", ()),
    "two groups": (TWO_GROUPS, "abcshtu", ()),
    "round a register": (ROUND_A_REGISTER, "abcdef", ("pq", "pwq")),
    "members and streams": (TO_EITHER_HOLDER, "pqwrt", STREAMS),
    "the holders": (TO_EITHER_HOLDER, "pq", STREAMS),
    "the holders' ways out": (TO_EITHER_HOLDER, "pefg", STREAMS),
}
BESIDES = {
    "nothing": (),
    "a commit": ("commit",),
    "cuts": ("cut", "cut", "pause"),
    "cuts and a commit": ("cut", "cut", "commit"),
    "a crash": ("crash", "cut"),
}


def play(case, besides, seed):
    routes, switches, streams = CASES[case]
    scene = Outages(routes, seed, streams)
    scene.stir(switches, 1000 if streams else 600, BESIDES[besides])
    scene.finish()
    return scene


@pytest.mark.parametrize("besides", BESIDES)
@pytest.mark.parametrize("case", CASES)
def test_outages_under_a_random_schedule_keep_the_promises(case, besides):
    scenes = [play(case, besides, seed) for seed in range(15)]
    assert not {seed: scene.broken for seed, scene in enumerate(scenes) if scene.broken}
    assert sum(scene.outages for scene in scenes) >= 10


def emptied(routes, switch, streams=()):
    scene = Outages(routes, streams=streams)
    scene.traffic(8)
    scene.order(switch)
    scene.rest()
    assert not scene.broken
    return scene


def test_a_switch_that_is_out_is_neither_dialled_nor_probed_nor_reported_as_cut():
    scene = emptied(BYPASS, "a")
    scene.reprogram("a")
    scene.traffic(8)
    scene.rest()
    assert not scene.broken
    assert not any(node.awaited or node.needs_tick for node in scene.nodes.values())
    assert not any(scene.nodes[name].needs_retry for name in ("west", "east"))
    progress = scene.progress(1)
    assert (progress["west"].away, progress["east"].away) == ({"a": 8}, {"a": -8})
    assert (progress["a"].left_for, progress["a"].is_unloaded) == (1, True)


def test_a_host_that_has_left_runs_no_segment_until_it_returns():
    scene = emptied(TWO_COPIES, "h")
    assert not scene.nodes["h"].open_segments()
    scene.reprogram("h")
    assert scene.nodes["h"].runner(1, 0) is None
    scene.load("h")
    assert scene.nodes["h"].runner(1, 0)
    assert not scene.nodes["h"].open_segments()
    assert not scene.finish()
    assert scene.nodes["h"].open_segments()


def test_a_switch_that_is_the_only_way_is_never_empty_and_stops_no_flow():
    scene = Outages("i>a a>s s>o")
    scene.order("s")
    scene.traffic(8)
    scene.run()
    assert len(scene.delivered) == 8
    assert not scene.is_empty("s")


def test_a_flow_stays_on_a_leaving_switch_while_its_backup_refuses():
    scene = Outages(LONG_BACKUP)
    scene.traffic(4)
    scene.sever("b", "s")
    scene.run()
    scene.order("a")
    scene.traffic(4)
    scene.run()
    assert len(scene.delivered) == 8
    assert not scene.finish()


@pytest.mark.parametrize(("routes", "streams"), [(BYPASS, ()), (ROUND_A_REGISTER, ("pq", "pwq"))])
def test_a_planned_barrier_outlasts_a_slow_link_and_has_it_probed(routes, streams):
    scene = Outages(routes, streams=streams)
    scene.traffic(8)
    scene.run()
    scene.order("a")
    scene.step("a", "west")
    scene.paused.add("a")
    scene.traffic(8)
    for _ in range(2 * PATIENCE_TICKS):
        scene.tick_all()
    assert "a" in scene.nodes["west"].awaited
    assert scene.nodes["west"].waiting_packets()
    scene.resume("a")
    assert not scene.finish()


def test_a_generation_closes_without_a_switch_that_is_out_and_does_not_take_it_back():
    scene = emptied(BYPASS, "a")
    scene.reprogram("a")
    scene.committed = (1, 2)
    for name in ("west", "east"):
        scene.commit(name, "tenant", scene.committed)
    scene.run()
    assert {name for name, each in scene.progress(1).items() if each.phase is not Phase.CLOSED} == {"a"}
    scene.release("a")
    scene.run()
    assert scene.phases(1) == {Phase.CLOSED}
    assert not any(each.cut for each in scene.progress(1).values())


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("out", "crashed"), list(permutations("pqw", 2)))
def test_a_crash_while_another_member_is_out_loses_no_shown_write(out, crashed, seed):
    scene = Outages(TO_EITHER_HOLDER, seed, STREAMS)
    scene.order(out)
    for _ in range(2):
        scene.traffic(8)
        scene.rest()
    scene.reprogram(out)
    scene.traffic(8)
    scene.run(scene.rng, steps=scene.rng.randrange(60))
    scene.crash(crashed)
    scene.release(out)
    scene.rest()
    scene.traffic(8)
    assert not scene.finish()
    cells = (scene.nodes[name].cells(COUNT.id) for name in {*"pqw"} - {crashed})
    assert max(sum(each.values.values()) for each in cells) >= len(scene.delivered) >= 16


def test_an_owner_that_is_out_is_stood_in_for_and_takes_its_place_back_with_no_traffic():
    scene = emptied(TO_EITHER_HOLDER, "p", STREAMS)
    scene.reprogram("p")
    scene.rest()
    assert scene.nodes["q"].owns(COUNT.id, 1)
    assert scene.progress_at("q").took_over == scene.progress_at("q").stands_in == {COUNT.id}
    scene.release("p")
    assert scene.progress_at("p").is_mending
    scene.rest()
    assert scene.nodes["p"].owns(COUNT.id, 1)
    assert not scene.progress_at("p").is_mending


@pytest.mark.parametrize("switch", "pqwr")
def test_no_switch_seals_while_its_register_has_a_broken_stream(switch):
    scene = Outages(TO_EITHER_HOLDER, streams=STREAMS)
    scene.sever(*("rq" if switch == "w" else "tw"))
    scene.run()
    scene.order(switch)
    scene.run()
    assert not scene.is_empty(switch)
    scene.rest()
    assert scene.is_empty(switch)


def test_an_owner_that_tires_of_turns_passes_its_packets_on_in_order(monkeypatch):
    monkeypatch.setattr(switchover, "MOST_TURNS", 1)
    broken = set().union(*(play("the holders", "nothing", seed).broken for seed in range(20)))
    assert (
        {outages.FALSE_ALARM} <= broken <= {outages.FALSE_ALARM, outages.NEVER_EMPTY, outages.NEVER_RETURNS}
    )


# Broken rules


def wrap(patch, owner, name, around):
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *arguments: around(original, *arguments))


def has_no_barrier(patch):
    patch.setattr(NextHopGroup, "has_sent_to", lambda *_: False)


def keeps_a_backup_to_a_register(patch):
    patch.setattr(barriers, "_is_back", lambda group: not group.generation.leaves)


def grants_early(patch):
    patch.setattr(OutagesOfANode, "_is_vacated", lambda *_: True)


def does_not_suspend(patch):
    patch.setattr(Rebinding, "suspend", lambda *_: None)


def does_not_pass_leaves_on(patch):
    patch.setattr(leaving, "_has_no_way", lambda _: False)


def has_no_serials(patch):
    def hear(original, leaves, neighbour, vertex, word):
        original(leaves, neighbour, vertex, type(word)(word.generation, word.entry, vertex.leave_serial))

    wrap(patch, leaving.Leaves, "hear_vacated", hear)


def takes_packets_before_its_hops_are_back(patch):
    def return_to(original, outages_, generation):
        generation.leaves.clear()
        original(outages_, generation)

    wrap(patch, OutagesOfANode, "_return_to", return_to)


def forgets_its_counts(patch):
    def load(original, machine, generation):
        generation.net_sent.clear()
        original(machine, generation)

    wrap(patch, NodeMachine, "_load", load)


def is_deaf_while_leaving(patch):
    def receive(original, rebinding, neighbour, generation, message):
        if generation.is_sealed or not generation.order:
            original(rebinding, neighbour, generation, message)

    wrap(patch, Rebinding, "receive", receive)


def lets_a_cut_end_a_leave(patch):
    def take_down(original, generation, neighbour):
        for hop in generation.hops_on(neighbour):
            generation.note_leave(hop, 0)
        original(generation, neighbour)

    wrap(patch, NodeGeneration, "take_down", take_down)


def takes_a_cut_for_an_answer(patch):
    def take_down(original, generation, neighbour):
        for vertex in generation.vertices:
            vertex.vacated_by |= {neighbour}
        original(generation, neighbour)

    wrap(patch, NodeGeneration, "take_down", take_down)


def ignores_a_late_rebind(patch):
    def receive(original, rebinding, neighbour, generation, message):
        if not (generation.is_sealed and isinstance(message, Rebind)):
            original(rebinding, neighbour, generation, message)

    wrap(patch, Rebinding, "receive", receive)


def unbinds_while_sealed(patch):
    def receive(original, rebinding, neighbour, generation, message):
        if generation.is_sealed:
            rebinding._traffic.send(neighbour, Unbind(generation.number))
        original(rebinding, neighbour, generation, message)

    wrap(patch, Rebinding, "receive", receive)


def takes_back_a_neighbour_that_it_has_given_up(patch):
    def give_up(original, generation, neighbour):
        original(generation, neighbour)
        if neighbour in generation.away:
            generation.recovering[neighbour] = Recovery.AWAY

    wrap(patch, NodeGeneration, "give_up", give_up)


def refuses_after_it_was_vacated(patch):
    patch.setattr(Vertex, "was_vacated", property(lambda _: False, lambda *_: None))


def lets_barriers_pass_the_gate(patch):
    patch.setattr(NodeRegisters, "when_let_out", lambda _, run, then: then())


def passes_packets_on_as_after_a_failure(patch):
    patch.setattr(switchover, "MOST_TURNS", 0)


def tires_without_quiescing(patch):
    patch.setattr(switchover, "MOST_TURNS", 1)
    patch.setattr(barriers.Barriers, "quiesce", lambda _, run, on_reply: on_reply())


def does_not_break_its_streams(patch):
    patch.setattr(Station, "mute", lambda station: setattr(station, "is_muted", True))


def seals_whatever_the_holders_say(patch):
    patch.setattr(NodeRegisters, "may_seal", lambda *_: True)
    patch.setattr(NodeRegisters, "has_mended", lambda *_: True)
    patch.setattr(Outages, "may_do_without", lambda _, switches: not {*"pq"} <= switches)


MUTANTS = [
    (lets_barriers_pass_the_gate, "the holders", "nothing", outages.REORDERED),
    (does_not_break_its_streams, "members and streams", "nothing", outages.LOST),
    (seals_whatever_the_holders_say, "members and streams", "nothing", outages.LOST),
    (has_no_barrier, "a bypass", "nothing", outages.REORDERED),
    (keeps_a_backup_to_a_register, "round a register", "nothing", outages.NEVER_RETURNS),
    (grants_early, "a bypass", "nothing", outages.NOT_EMPTY),
    (does_not_suspend, "a bypass", "nothing", outages.FALSE_ALARM),
    (does_not_pass_leaves_on, "a long backup", "nothing", outages.NEVER_EMPTY),
    (has_no_serials, "a bypass", "nothing", outages.NOT_EMPTY),
    (takes_packets_before_its_hops_are_back, "a bypass", "nothing", outages.STALLED),
    (forgets_its_counts, "a bypass", "nothing", outages.MISCOUNTED),
    (is_deaf_while_leaving, "a bypass", "cuts", outages.NEVER_EMPTY),
    (lets_a_cut_end_a_leave, "a long first hop", "cuts", outages.STALLED),
    (takes_a_cut_for_an_answer, "a long backup", "cuts", outages.STALLED),
    (ignores_a_late_rebind, "a bypass", "a commit", outages.NEVER_CLOSES),
    (unbinds_while_sealed, "two in a row", "nothing", outages.NEVER_RETURNS),
    (takes_back_a_neighbour_that_it_has_given_up, "a bypass", "a commit", outages.NEVER_CLOSES),
    (refuses_after_it_was_vacated, "a long backup", "nothing", outages.FALSE_ALARM),
]


@pytest.mark.parametrize(("mutate", "case", "besides", "promise"), MUTANTS)
def test_each_broken_rule_is_noticed(monkeypatch, mutate, case, besides, promise):
    mutate(monkeypatch)
    assert any(promise in play(case, besides, seed).broken for seed in range(300))


def tires_at_once(patch):
    patch.setattr(switchover, "MOST_TURNS", 1)


@pytest.mark.parametrize(
    ("mutate", "is_in_order"),
    [
        (lambda _: None, True),
        (tires_at_once, True),
        (passes_packets_on_as_after_a_failure, False),
        (tires_without_quiescing, False),
    ],
)
def test_a_flow_that_is_still_at_a_slow_owner_keeps_its_order_when_another_has_left(
    monkeypatch, mutate, is_in_order
):
    mutate(monkeypatch)
    scene, (by_b, _, by_a, _) = Outages(TO_EITHER_HOLDER, streams=STREAMS), outages.FLOWS
    scene.order("p")
    for flows, slow in (((), ()), ((by_b,), ("e",)), ((by_a,), ("e",)), ((by_b,), ("e",))):
        for flow in flows:
            scene.send_of(flow)
        while links := [link for link in scene.busy_links() if link != ("p", "c") and link[0] not in slow]:
            scene.step(*links[0])
    scene.rest()
    assert len(scene.delivered) == 3
    assert (outages.REORDERED not in scene.broken) == is_in_order


@pytest.mark.parametrize("is_out", [False, True])
def test_an_owner_that_has_left_its_way_to_the_standby_takes_turns_after_a_failure(is_out):
    scene = emptied("i>a|b a>P,Q b>P P>e|g g>Q Q>f e>o f>o", "g", STREAMS)
    if is_out:
        scene.reprogram("g")
    scene.sever("a", "p")
    for _ in range(2 * switchover.MOST_TURNS):
        scene.traffic(4)
        scene.run()
    assert len(scene.delivered) == scene.sent
    assert not scene.finish()


def with_passes(passes):
    """Each pass runs on the owner p, or on the standby q. The owner's only way to the standby is by g."""
    graph = Graph(1, registers=(COUNT,))
    deliver = graph.add("east", Deliver(2))
    from_owner, from_standby = (graph.add(node, Forward(), {0: (deliver,)}) for node in "ef")
    for earlier in reversed(range(passes)):
        spare = graph.add("q", Run(0, 1, standby=True, earlier_passes=earlier), {2: (from_standby,)})
        onward = {2: (from_owner,), TO_STANDBY: (graph.add("g", Forward(), {0: (spare,)}),)}
        run = graph.add("p", Run(0, 1, earlier_passes=earlier), onward)
        if earlier:
            from_owner, from_standby = (graph.add(node, Forward(), {0: (run, spare)}) for node in "ef")
    first, second = graph.add("a", Forward(), {0: (run, spare)}), graph.add("b", Forward(), {0: (run,)})
    graph.add("west", Ingress(1, (0.5, 0.5)), {0: (first,), 1: (second,)})
    for path, purpose in zip(STREAMS, (Purpose.WRITES, Purpose.WITNESS), strict=True):
        graph.stream(path, purpose, arbiter="w")
    return graph.routes()


@pytest.mark.parametrize(
    "passes", [1, pytest.param(2, marks=known_issue("An owner with several passes cannot take turns."))]
)
def test_flows_go_on_with_no_leader_if_an_owner_yields_after_leaving_its_way_to_the_standby(passes):
    scene = Outages("", routes=with_passes(passes))
    scene.traffic(8)
    scene.order("g")
    scene.rest()
    assert scene.is_empty("g") and len(scene.delivered) == scene.sent
    scene.sever("a", "p")
    for _ in range(2 * switchover.MOST_TURNS):
        scene.traffic(4)
        scene.run()
    scene.rest()
    have_all_arrived = len(scene.delivered) == scene.sent
    scene.release("g")
    scene.rest()
    assert len(scene.delivered) == scene.sent
    expect_once_mended(have_all_arrived)
