"""Nodes that were only paused or cut off carry their generations again, with no controller."""

import pytest

from tasuki.forwarding import NO_DEPLOYMENT, Deliver, Forward, Ingress, Phase, Run
from tests.forwarding.test_machine import SEEDS, Scene
from tests.support.graphs import COUNT, VNI, Graph, stateful, stateless
from tests.support.network import frame


def fence(scene, name):
    """Pauses a node for so long that all its sessions end."""
    scene.paused.add(name)
    for neighbour in scene.fabric.neighbours[name]:
        scene.cut(neighbour, name)
    scene.run(scene.rng)


def retry(scene, **options):
    for name in scene.rng.sample(sorted(scene.nodes), len(scene.nodes)):
        scene.retry(name)
    scene.run(scene.rng, **options)


def wake(scene, name):
    scene.resume(name)
    retry(scene)


def send(scene, packets):
    scene.traffic(packets)
    scene.run(scene.rng)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("names", [("a", "c"), ("b", "d"), ("east",), ("a", "c", "a", "b", "d")])
def test_nodes_that_pause_in_turn_carry_traffic_again(names, seed):
    scene = Scene(stateless(1), seed)
    for name in names:
        fence(scene, name)
        send(scene, 5)
        wake(scene, name)
    send(scene, 5)
    assert scene.counts("tenant") == {"entered": scene.sent, "delivered": scene.sent}
    assert scene.phases(1) == {Phase.AWAKE}
    assert not any(progress.down or progress.buffered for progress in scene.progress(1).values())


@pytest.mark.parametrize("seed", SEEDS)
def test_an_owner_that_returns_leaves_the_registers_to_the_standby_that_took_over(seed):
    scene = Scene(stateful(1, "b"), seed)
    send(scene, 10)
    scene.tick_all()
    fence(scene, "b")
    send(scene, 10)
    wake(scene, "b")
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert scene.counts_are_exact()
    assert [scene.nodes[name].owns(COUNT.id, 1) for name in "bd"] == [False, True]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("between", "paused"), [("", "d"), ("a", "d"), ("c", "c"), ("ac", "c"), ("ca", "d")])
def test_a_standby_follows_its_owner_again_after_each_break_of_their_route(between, paused, seed):
    scene = Scene(stateful(1, "b", between=between), seed)
    for _ in range(2):
        fence(scene, paused)
        send(scene, 10)
        scene.tick_all()
        wake(scene, paused)
        send(scene, 1)
        scene.tick_all()
        for _ in range(2):
            retry(scene)
    send(scene, 10)
    scene.tick_all()
    scene.kill("b")
    send(scene, 10)
    assert len(scene.delivered) == scene.sent
    assert scene.counts_are_exact()


def test_a_standby_takes_no_changes_while_it_lacks_earlier_ones():
    scene = Scene(stateful(1, "b"))
    fence(scene, "d")
    send(scene, 10)
    scene.tick_all()
    before = dict(scene.nodes["d"].cells(COUNT.id).values)
    scene.resume("d")
    for name in "bd":
        scene.retry(name)
    while scene.busy_links():
        scene.send("west", VNI, frame(0, 0))
        for _ in range(12):
            scene.run(scene.rng, steps=1)
            values = scene.nodes["d"].cells(COUNT.id).values
            assert values == before or sum(values.values()) >= 10
        if values != before:
            break
    scene.run()
    assert scene.nodes["d"].cells(COUNT.id).values == scene.nodes["b"].cells(COUNT.id).values


def test_an_owner_that_returns_keeps_the_registers_if_its_standby_is_dead():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.kill("d")
    fence(scene, "b")
    send(scene, 10)
    wake(scene, "b")
    send(scene, 10)
    assert len(scene.delivered) == 30
    assert not any(progress.took_over for progress in scene.progress(1).values())


def test_packets_that_reach_the_standby_of_a_live_owner_have_it_hand_over():
    scene = Scene(stateful(1, "b"))
    send(scene, 10)
    scene.cut("a", "b")
    scene.cut("c", "b")
    send(scene, 10)
    assert len(scene.delivered) == 20
    assert scene.counts_are_exact()
    assert not scene.progress(1)["d"].lacking


@pytest.mark.parametrize("name", ["a", "west"])
def test_a_node_paused_across_a_flip_returns_to_the_new_generation_only(name):
    scene, second = Scene(stateless(1)), stateless(2)
    scene.prepare(second)
    fence(scene, name)
    scene.commit("east", "tenant", (1, 2))
    scene.run()
    scene.resume(name)
    send(scene, 5)
    retry(scene)
    scene.kill("c")
    send(scene, 5)
    assert [packet.steps[0].bank for _, packet in scene.delivered] == ["bank2"] * 10
    assert scene.counts("tenant") == {"entered": 10, "delivered": 10}
    assert scene.phases(1) == {Phase.CLOSED}


def test_a_neighbour_that_has_restarted_is_asked_once_and_never_used():
    scene = Scene(stateless(1))
    scene.kill("a")
    scene.bring_up("a")
    retry(scene)
    send(scene, 5)
    assert len(scene.delivered) == 5
    assert scene.progress(1)["west"].down == {"a"}
    assert not any(node.needs_retry or node.awaited for node in scene.nodes.values())


@pytest.mark.parametrize("seed", range(200))
def test_links_that_flap_through_a_flip_mix_nothing_and_account_for_every_packet(seed):
    scene, second = Scene(stateless(1, shares=(0.5, 0.5)), seed), stateless(2)
    scene.prepare(second)
    flip_at = scene.rng.randrange(30)
    for turn in range(30):
        name = scene.rng.choice(sorted(scene.nodes))
        scene.cut(name, scene.rng.choice(scene.fabric.neighbours[name]))
        scene.traffic(2)
        if turn == flip_at:
            scene.flip(second)
        retry(scene, steps=scene.rng.randrange(12))
    retry(scene)
    while any(node.needs_tick for node in scene.nodes.values()):
        scene.tick_all()  # The port holds its packets for those that the old routes have left on a switch.
    assert not scene.counts(NO_DEPLOYMENT)
    assert len({packet.number for _, packet in scene.delivered}) == len(scene.delivered)
    assert all(p.phase is Phase.CLOSED or p.buffered for p in scene.progress(1).values())
    newest = scene.progress(2).values()
    assert not any(progress.down or progress.buffered for progress in newest)
    # Both ends of a link report what it lost.
    assert sum(sum(p.restored.values()) for p in newest) == 2 * sum(p.balance for p in newest)


def test_the_restart_of_one_rack_holds_up_no_flow_to_another():
    graph = Graph(1)
    out = graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)})
    run = graph.add("a", Run(0, 1), {1: (graph.add("west", Deliver(1)),), 2: (out,)})
    graph.add("west", Ingress(1, (1.0,)), {0: (run,)})
    scene = Scene(graph.routes())
    send(scene, 1)
    scene.kill("east")
    scene.bring_up("east")
    retry(scene)
    scene.send("west", VNI, frame(0, 1, out_port=1))
    scene.run()
    assert len(scene.delivered) == 2
