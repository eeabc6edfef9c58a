"""The protocol, on machines joined in memory, under random interleavings."""

import dataclasses
import math
import random
from collections import defaultdict, deque

import pytest

from tasuki.errors import InputError
from tasuki.forwarding import (
    NO_DEPLOYMENT,
    TICK_S,
    Deliver,
    Forward,
    Ingress,
    Page,
    Phase,
    Resume,
    Run,
    Snapshot,
)
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S
from tasuki.forwarding.machine.waits import PATIENCE_TICKS
from tasuki.forwarding.packets import PIECE_BYTES, record
from tasuki.forwarding.room import TURN_BYTES
from tasuki.forwarding.terms import ReplicaSet
from tests.support.graphs import COUNT, TENANT_MTU_BYTES, VNI, Graph, alone, square, stateful, stateless
from tests.support.network import DictCells, Network, Step, datagram, frame

SEEDS = range(40)
FROM_B_TO_D = {"after": [ReplicaSet(("b",), 1)], "hand_overs": ["bcd"]}


class Scene(Network):
    def __init__(self, first, seed=0):
        super().__init__(square())
        self.rng, self.sent, self.committed = random.Random(seed), 0, ()
        self.prepare(first)
        self.flip(first)
        self.run(self.rng)

    def prepare(self, routes):
        for name in self.rng.sample(sorted(routes), len(routes)):
            self.install(name, routes[name])
            self.run(self.rng, steps=self.rng.randrange(4))
        self.run(self.rng)

    def flip(self, routes):
        """One write, to any one node."""
        self.committed += (routes["west"].generation,)
        self.commit(self.rng.choice(sorted(routes.keys() - self.down)), "tenant", self.committed)

    def traffic(self, packets):
        for _ in range(packets):
            self.send("west", VNI, frame(self.rng.randrange(4), self.sent))
            self.sent += 1
            self.run(self.rng, steps=self.rng.randrange(6))

    def tick_all(self):
        for name in self.nodes:
            self.tick(name)
        self.run(self.rng)

    def progress(self, generation):
        return {n: p[generation] for n, node in self.nodes.items() if generation in (p := node.progress())}

    def phases(self, generation):
        return {progress.phase for progress in self.progress(generation).values()}

    def flows(self):
        flows = defaultdict(list)
        for _, packet in self.delivered:
            flows[packet.flow].append(packet)
        return flows.values()

    def counts_are_exact(self):
        return all(p.steps[0].counts["count"] == i for flow in self.flows() for i, p in enumerate(flow, 1))


def test_a_generation_is_dormant_until_it_is_committed():
    scene = Scene(stateless(1))
    scene.prepare(stateless(2))
    scene.traffic(5)
    scene.run()
    assert scene.phases(2) == {Phase.READY}
    assert {packet.steps[0].bank for _, packet in scene.delivered} == {"bank1"}


@pytest.mark.parametrize("seed", SEEDS)
def test_one_write_flips_everything_with_no_loss_and_no_reordering(seed):
    scene, second = Scene(stateless(1), seed), stateless(2, shares=(0.3, 0.7))
    scene.prepare(second)
    scene.traffic(20)
    scene.flip(second)
    scene.traffic(40)
    scene.run(scene.rng)
    assert scene.counts("tenant") == {"entered": 60, "delivered": 60}
    assert all([p.number for p in flow] == sorted(p.number for p in flow) for flow in scene.flows())
    assert (scene.phases(1), scene.phases(2)) == ({Phase.CLOSED}, {Phase.AWAKE})
    assert sum(progress.balance for progress in scene.progress(1).values()) == 0


def moving_with_no_standby():
    """The cells go from b to d and back, by routes of their own."""
    owners = [ReplicaSet((owner,), number) for number, owner in enumerate("bdd", 1)]
    return [
        alone(1, "b"),
        alone(2, "d", after=owners[:1], hand_overs=["bad"]),
        alone(3, "d", after=owners[:2], hand_overs=["bad"]),
        alone(4, "b", after=owners, hand_overs=["dab"]),
    ]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_standby", [True, False])
def test_counts_have_no_gap_or_repeat_across_overlapping_hand_overs(has_standby, seed):
    paired = [stateful(number, owner) for number, owner in enumerate("bddb", 1)]
    first, *later = paired if has_standby else moving_with_no_standby()
    scene = Scene(first, seed)
    for routes in later:
        scene.prepare(routes)
    for routes in later:
        scene.traffic(scene.rng.randrange(15))
        scene.flip(routes)
    scene.traffic(30)
    scene.run(scene.rng)
    assert len(scene.delivered) == scene.sent
    assert scene.counts_are_exact()
    assert scene.phases(1) | scene.phases(2) | scene.phases(3) == {Phase.CLOSED}
    assert not any(p.lacking or p.took_over for g in range(1, 5) for p in scene.progress(g).values())


@pytest.mark.parametrize("seed", SEEDS)
def test_the_standby_takes_over_from_a_dead_owner_and_says_so(seed):
    scene = Scene(stateful(1, "b"), seed)
    scene.traffic(20)
    scene.run()
    scene.tick_all()
    scene.kill("b")
    scene.traffic(20)
    scene.run(scene.rng)
    assert len(scene.delivered) == 40
    assert scene.counts_are_exact()
    assert scene.progress(1)["d"].took_over == {COUNT.id}


@pytest.mark.parametrize("neighbour", "ad")
def test_one_dead_link_does_not_unseat_the_owner(neighbour):
    scene = Scene(stateful(1, "b"))
    scene.traffic(10)
    scene.run()
    scene.cut(neighbour, "b")
    scene.traffic(10)
    scene.run()
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()
    assert scene.progress(1)[neighbour].cut == {"b"}
    assert not scene.progress(1)["d"].took_over


def test_a_new_owner_whose_hand_over_dies_runs_nothing_and_says_so():
    scene, second = Scene(alone(1, "b")), alone(2, "d", **FROM_B_TO_D)
    scene.prepare(second)
    scene.traffic(5)
    scene.run()
    scene.sever("c", "b")
    scene.flip(second)
    scene.run()
    scene.traffic(5)
    scene.run()
    progress = scene.progress(2)["d"]
    assert progress.lacking == {COUNT.id}
    assert not progress.confirmed
    assert any(each.buffered for each in scene.progress(2).values())
    assert len(scene.delivered) == 5


@pytest.mark.parametrize("seed", SEEDS)
def test_balances_account_for_what_a_killed_switch_took_with_it(seed):
    scene, second = Scene(stateless(1, shares=(0.5, 0.5)), seed), stateless(2)
    scene.prepare(second)
    scene.traffic(20)
    scene.flip(second)
    scene.traffic(scene.rng.randrange(5))
    scene.kill(scene.rng.choice("abcd"))
    scene.commit("east", "tenant", scene.committed)
    scene.traffic(20)
    scene.run(scene.rng)
    assert scene.phases(1) == {Phase.CLOSED}
    balance = sum(progress.balance for g in (1, 2) for progress in scene.progress(g).values())
    assert balance == scene.sent - len(scene.delivered)
    assert len({packet.number for _, packet in scene.delivered}) == len(scene.delivered)


def test_packets_held_for_a_silent_neighbour_take_the_backup_even_after_a_flip():
    scene, second = Scene(stateless(1)), stateless(2)
    scene.prepare(second)
    scene.paused.add("b")
    scene.traffic(10)
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    assert not scene.delivered
    assert "b" in scene.nodes["a"].awaited
    for neighbour in scene.fabric.neighbours["b"]:
        scene.cut(neighbour, "b")
    scene.resume("b")
    scene.run()
    assert len(scene.delivered) == 10


@pytest.mark.parametrize("invited", [(), ("north",)])
def test_a_new_generation_waits_for_a_stuck_one_until_it_is_fenced(invited):
    scene, second = Scene(stateless(1)), stateless(2)
    scene.prepare(second)
    scene.paused.add("d")
    scene.nodes["west"].commit("tenant", (1, 2), frozenset(invited))
    scene.traffic(3)
    scene.run()
    for _ in range(2 * PATIENCE_TICKS):
        scene.tick("east")
    assert not scene.delivered
    scene.cut("d", "east")
    assert len(scene.delivered) == 3


def with_no_route(packets):
    """The packets have run on a, which has lost both its ways on. Only c can still reach b, and the port."""
    scene = Scene(stateless(1))
    scene.kill("d")
    scene.cut("a", "b")
    for number in range(packets):  # All have left before the endpoint hears that a refuses them.
        scene.send("west", VNI, frame(scene.rng.randrange(4), number))
    scene.run()
    return scene


def test_packets_with_no_route_are_buffered_until_a_sweep_finds_them_stale():
    scene = with_no_route(4)
    assert scene.progress(1)["a"].buffered == {(0, 2)}
    assert scene.counts("tenant") == {"entered": 4}
    for _ in range(round(60 / TICK_S)):
        scene.tick("a")
    scene.nodes["a"].sweep("tenant", 1)
    assert scene.counts("tenant") == {"entered": 4}
    scene.nodes["a"].retry(STALE_AFTER_S)
    assert scene.counts("tenant") == {"entered": 4}
    scene.nodes["a"].sweep("tenant", 2)
    assert scene.counts("tenant") == {"entered": 4, "no_path": 4}
    assert not scene.progress(1)["a"].buffered
    assert not scene.nodes["a"].needs_tick


def test_buffered_packets_that_no_generation_can_finish_are_counted_against_the_failure():
    scene, graph = with_no_route(4), Graph(2)
    graph.add("west", Ingress(1, (1.0,)), {0: ()})
    graph.add("a", Resume(1, 0, 2))
    scene.prepare(graph.routes())
    scene.flip(graph.routes())
    scene.run()
    assert scene.counts("tenant") == {"entered": 4, "switch_failure": 4}


def test_what_finds_no_room_to_buffer_is_counted():
    scene, room = Scene(stateless(1)), (128 << 20) // TENANT_MTU_BYTES
    scene.kill("a")
    scene.kill("c")
    packets = record(0, datagram(VNI, bytes(TENANT_MTU_BYTES))) * 1000
    for _ in range(room // 1000 + 2):
        scene.nodes["west"].enter(packets)
        scene.pump("west")
    counts = scene.counts("tenant")
    assert 0 <= room - (counts["entered"] - counts["no_path"]) <= PIECE_BYTES // TENANT_MTU_BYTES


def test_the_next_generation_resumes_buffered_packets_and_takes_over_their_accounting():
    scene, graph = with_no_route(4), Graph(2)
    out = graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("c", Run(0, 1), {2: (out,)}),)})
    graph.add("a", Resume(1, 0, 2), {0: (graph.add("c", Forward(), {0: (out,)}),)})
    scene.prepare(graph.routes())
    scene.flip(graph.routes())
    scene.run()
    assert [(p.number, p.steps[0].bank) for _, p in scene.delivered] == [(n, "bank1") for n in range(4)]
    assert scene.phases(1) == {Phase.CLOSED}
    assert scene.progress(2)["a"].phase == Phase.CLOSED
    assert [sum(p.balance for p in scene.progress(number).values()) for number in (1, 2)] == [0, 0]


@pytest.mark.parametrize("seed", range(20))
def test_packets_that_come_while_a_refusal_travels_are_all_buffered_until_they_are_stale(seed):
    scene = Scene(stateless(1), seed)
    scene.kill("d")
    scene.cut("a", "b")
    scene.traffic(4)
    scene.run()
    for number, counts in [(1, {"entered": 4}), (2, {"entered": 4, "no_path": 4})]:
        for node in ("west", "a"):
            scene.nodes[node].sweep("tenant", number)
            scene.nodes[node].retry(STALE_AFTER_S)
        assert scene.counts("tenant") == counts


def test_a_restarted_switch_cannot_revive_the_edges_of_its_last_boot():
    first = stateless(1)
    scene = Scene(first)
    scene.kill("a")
    scene.bring_up("a")
    scene.prepare({"a": first["a"]})
    assert scene.progress(1)["a"].phase == Phase.INSTALLED
    assert scene.progress(1)["a"].cut == {"west", "b", "d"}


def test_a_tag_is_good_only_from_its_own_sources():
    scene = Scene(stateless(1))
    scene.nodes["b"].receive_packets("d", record(100, frame(0, 0)))
    assert scene.counts(NO_DEPLOYMENT) == {"unknown_tag": 1}


def test_removing_a_generation_with_open_edges_ends_their_sessions():
    scene = Scene(stateless(1))
    scene.remove("a", 1)
    scene.traffic(3)
    scene.run()
    assert scene.progress(1)["west"].cut == {"a"}
    assert len(scene.delivered) == 3


def test_a_deletion_closes_everything_and_frees_the_cells():
    scene = Scene(stateful(1, "b"))
    scene.commit("c", "tenant", (1, 2))
    scene.run()
    scene.traffic(1)
    assert scene.phases(1) == {Phase.CLOSED}
    assert scene.counts("tenant") == {"entered": 1, "no_path": 1}
    assert all(node.awaited <= set("bcd") for node in scene.nodes.values())
    scene.remove("west", 1)
    scene.traffic(1)
    assert scene.counts(NO_DEPLOYMENT) == {"unknown_vni": 1}
    scene.remove("b", 1)
    assert scene.nodes["b"].cells(COUNT.id) is None
    for name in "acd":
        scene.remove(name, 1)
    assert not any(node.awaited for node in scene.nodes.values())


def test_only_the_links_of_register_routes_are_probed_while_idle():
    assert not any(node.awaited for node in Scene(stateless(1)).nodes.values())
    assert Scene(stateful(1, "b")).nodes["d"].awaited == {"b", "c"}


def test_routes_whose_tags_clash_are_refused_whole():
    first = stateless(1)
    scene = Scene(first)
    with pytest.raises(InputError, match="cannot have tag 100"):
        scene.install("a", dataclasses.replace(first["a"], generation=2))
    assert scene.nodes["a"].progress().keys() == {1}


def test_a_long_hold_is_released_over_several_turns_and_in_order():
    scene, second = Scene(stateful(1, "b")), stateful(2, "d")
    scene.prepare(second)
    scene.paused.add("b")
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    ballast = [Step("x" * 1000, "", {})]
    for number in range(packets := 3 * TURN_BYTES // 1000):
        scene.send("west", VNI, frame(0, number, steps=ballast))
    scene.run()
    owner = scene.nodes["d"]
    for neighbour in ("a", "c", "east"):
        scene.cut(neighbour, "b")
    scene.run()
    owner.end_session("b")
    while not owner.needs_turn:  # It takes the arbiter's vote to begin.
        for neighbour in list(owner.waiting):
            scene.queues.setdefault(("d", neighbour), deque()).extend(owner.take(neighbour, math.inf))
        while links := [link for link in scene.busy_links() if link[1] != "d"]:
            scene.step(*links[0])
        for link in scene.busy_links():
            owner.receive(link[0], scene.queues[link].popleft())
        scene.queues = {link: queue for link, queue in scene.queues.items() if queue}
        owner.advance()
    assert owner.needs_turn
    scene.send("west", VNI, frame(0, packets))
    scene.run()
    assert [packet.number for _, packet in scene.delivered] == list(range(packets + 1))


@pytest.mark.parametrize("seed", range(10))
def test_a_hand_over_that_died_is_repeated_and_the_waiting_packets_run_in_order(seed):
    scene, second = Scene(alone(1, "b"), seed), alone(2, "d", **FROM_B_TO_D)
    scene.prepare(second)
    scene.traffic(5)
    scene.run()
    scene.sever("c", "b")
    scene.flip(second)
    scene.traffic(10)
    scene.run()
    scene.severed.clear()
    scene.retry("d")
    scene.traffic(10)
    scene.run()
    assert len(scene.delivered) == 25
    assert scene.counts_are_exact()
    assert not scene.progress(2)["d"].lacking


def test_a_standby_that_once_took_over_gets_its_idle_owners_cells_again():
    scene = Scene(stateful(1, "b"))
    scene.traffic(10)
    scene.run()
    scene.paused.add("b")
    for neighbour in scene.nodes["b"].link_numbers:
        scene.cut(neighbour, "b")
    scene.traffic(10)
    scene.run()
    assert scene.progress(1)["d"].took_over
    scene.resume("b")
    alone = Graph(2, registers=(COUNT,))
    run = alone.add("b", Run(0, 1), {2: (alone.add("east", Deliver(2)),)})
    alone.add("west", Ingress(1, (1.0,)), {0: (alone.add("a", Forward(), {0: (run,)}),)})
    for routes in (alone.routes(), stateful(3, "b")):
        scene.prepare(routes)
        scene.flip(routes)
        scene.run()
    assert scene.nodes["d"].cells(COUNT.id).values == scene.nodes["b"].cells(COUNT.id).values


def test_no_write_is_lost_when_the_owner_is_cut_off_from_its_standby_and_then_from_all():
    scene = Scene(stateful(1, "b"))
    scene.cut("b", "d")
    scene.traffic(10)
    scene.run()
    scene.tick_all()
    scene.paused.add("b")
    for neighbour in scene.nodes["b"].link_numbers:
        scene.cut(neighbour, "b")
    scene.traffic(10)
    scene.run()
    assert scene.counts_are_exact()


@pytest.mark.parametrize(("replaced", "expected"), [({COUNT.id}, 100), ((), 10)])
def test_saved_cells_replace_what_a_switch_still_has_only_if_no_holder_is_left(replaced, expected):
    scene, second = Scene(stateful(1, "b")), stateful(2, "b")
    scene.traffic(10)
    scene.run()
    saved = DictCells(COUNT.width_bits, COUNT.size)
    saved.values = {0: 100}
    scene.nodes["b"].restore_cells(COUNT, 2, Snapshot(pages=(Page(0, 0, saved.snapshot()),)))
    second["b"] = dataclasses.replace(second["b"], obsolete_registers=frozenset(replaced))
    scene.prepare(second)
    assert sum(scene.nodes["b"].cells(COUNT.id).values.values()) == expected
