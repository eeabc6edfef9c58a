"""Buffered packets go on a turn at a time, and no later packet of their flow gets in between."""

from dataclasses import replace

import pytest

from tasuki.forwarding import TICK_S, Deliver, Forward, Ingress, Phase, Resume, Run
from tasuki.forwarding.entries import Purpose
from tasuki.forwarding.packets import record
from tasuki.forwarding.room import TURN_BYTES
from tasuki.forwarding.terms import ReplicaSet
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_rebinding import retry
from tests.support.graphs import COUNT, TENANT_MTU_BYTES, VNI, Graph, square, stateless
from tests.support.network import Network, Step, datagram, frame, unsent_packet_bytes

PADDING = [Step("x" * (TENANT_MTU_BYTES - 200), "", {})]
TURN_PACKETS = TURN_BYTES // (TENANT_MTU_BYTES - 200)


def enter(scene, packets):
    """Nothing else happens at the endpoint meanwhile."""
    for _ in range(packets):
        scene.nodes["west"].enter(record(0, datagram(VNI, frame(0, scene.sent, steps=PADDING))))
        scene.nodes["west"].advance()
        scene.sent += 1


def cut_off_and_buffer(scene, packets):
    for switch in scene.fabric.neighbours["west"]:
        scene.cut("west", switch)
    enter(scene, packets)


def let_them_go_while_more_come(scene):
    for _ in range(4):
        enter(scene, 3)
        scene.nodes["west"].next_turn()
        scene.nodes["west"].advance()
    scene.pump("west")
    scene.run()
    scene.tick_all()


def test_a_hop_that_returns_gets_the_buffered_packets_first():
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.retry("west")
    while scene.busy_links():
        sender, receiver = scene.busy_links()[0]
        if receiver != "west":
            scene.step(sender, receiver)
            continue
        for message in scene.queues.pop((sender, receiver)):
            scene.nodes["west"].receive(sender, message)
    let_them_go_while_more_come(scene)
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))


@pytest.mark.parametrize("turns", [0.1, 3])
def test_a_new_ingress_takes_the_buffered_packets_of_its_port_first(turns):
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, int(turns * TURN_PACKETS))
    scene.prepare(stateless(2))
    scene.nodes["west"].commit("tenant", (1, 2))
    scene.nodes["west"].advance()
    let_them_go_while_more_come(scene)
    for _ in range(4):
        scene.tick_all()
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))
    assert scene.counts("tenant") == {"entered": scene.sent, "delivered": scene.sent}


def test_buffered_packets_go_first_though_a_packet_comes_in_the_turn_of_the_commit():
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, 3)
    scene.prepare(stateless(2))
    scene.nodes["west"].commit("tenant", (1, 2))
    let_them_go_while_more_come(scene)
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))


def resume_along(graph: Graph, resume: Resume, switches: str, *, turn=(1,), is_passed: bool = False) -> None:
    """Lays the entries that the placer gives to packets which have only their port ahead."""
    hop = graph.add("east", Deliver(2), turn=turn)
    for switch in switches[:0:-1]:
        hop = graph.add(switch, Forward(), {0: (hop,)}, turn=turn)
    graph.add(switches[0], resume, {0: (hop,)}, turn=turn, is_passed=is_passed)


def arrivals_after_a_switch_resumes(seed: int) -> list[int]:
    """a has lost its ways on. Its packets go round by c, where the endpoint's later ones go too."""
    scene, graph = Scene(stateless(1), seed), Graph(2)
    scene.kill("d")
    scene.cut("a", "b")
    for _ in range(2):
        for _ in range(4):
            scene.send("west", VNI, frame(0, scene.sent))
            scene.sent += 1
        scene.run()
    out = graph.add("b", Forward(), {0: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("c", Run(0, 1), {2: (out,)}),)})
    resume_along(graph, Resume(1, 0, 2), "acb")
    routes = graph.routes()
    scene.prepare(routes)
    scene.flip(routes)
    scene.run(scene.rng)
    for _ in range(4):
        scene.tick_all()
    return [packet.number for _, packet in scene.delivered]


@pytest.mark.parametrize("seed", range(20))
def test_a_port_waits_for_the_packets_that_a_switch_resumes(seed):
    assert arrivals_after_a_switch_resumes(seed) == list(range(8))


@pytest.mark.parametrize("asker", ["west", "a"])
def test_a_hop_that_returns_with_no_way_on_is_sent_no_buffered_packet(asker):
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, 5)
    scene.kill("b")
    scene.kill("d")
    scene.take_down("c")
    scene.retry(asker)
    scene.run()
    assert "a" in scene.progress(1)["west"].restored
    assert scene.progress(1)["west"].buffered
    assert not scene.progress(1)["a"].buffered


def stalled_in_a_flip(*, has_left_its_rack: bool) -> Scene:
    """Packet 0 is stuck on the old routes, and packet 1 waits for it in the new."""
    scene, second = Scene(stateless(1)), Graph(2)
    out = second.add("d", Forward(), {0: (second.add("east", Deliver(2)),)})
    second.add("west", Ingress(1, (1.0,)), {0: (second.add("c", Run(0, 1), {2: (out,)}),)})
    scene.prepare(second.routes())
    if not has_left_its_rack:
        scene.paused.add("a")
    scene.send("west", VNI, frame(0, 0))
    scene.paused.add("a")
    scene.flip(second.routes())
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    return scene


def test_a_rack_that_keeps_old_routes_open_neither_reorders_nor_stops_another_racks_flow():
    """West lacks generation 2. East sends to itself, at first by way of b, which is short of a core."""
    first, second = Graph(1), Graph(2)
    delivery = first.add("east", Deliver(2))
    first.add("east", Ingress(2, (1.0,)), {0: (first.add("b", Run(0, 2), {2: (delivery,)}),)})
    out = first.add("d", Forward(), {0: (delivery,)})
    first.add("west", Ingress(1, (1.0,)), {0: (first.add("a", Run(0, 1), {2: (out,)}),)})
    run = second.add("d", Run(0, 2), {2: (second.add("east", Deliver(2)),)})
    second.add("east", Ingress(2, (1.0,)), {0: (run,)})
    scene = Scene(first.routes())
    scene.prepare(second.routes())
    scene.paused.add("b")
    scene.send("east", VNI + 1, frame(0, 0))
    scene.nodes["east"].commit("tenant", (1, 2), frozenset(["west"]))
    scene.send("east", VNI + 1, frame(0, 1))
    for _ in range(2):
        for _ in range(round(5 / TICK_S)):
            scene.tick_all()
        scene.paused.clear()
    assert scene.progress(1)["west"].phase is Phase.AWAKE
    assert [packet.number for _, packet in scene.delivered] == [0, 1]


def test_a_rack_that_leaves_delivers_what_it_held_back_for_order():
    scene = stalled_in_a_flip(has_left_its_rack=True)
    scene.run()
    assert not scene.nodes["east"].deliver_all()
    scene.tick_all()
    assert scene.nodes["east"].deliver_all()
    assert [packet.number for _, packet in scene.delivered] == [1]


@pytest.mark.parametrize("has_left_its_rack", [False, True])
@pytest.mark.parametrize("stall_s", [1, 3, 30])
def test_a_switch_that_is_short_of_a_core_reorders_no_flow_in_a_flip(stall_s, has_left_its_rack):
    scene = stalled_in_a_flip(has_left_its_rack=has_left_its_rack)
    for _ in range(round(stall_s / TICK_S)):
        scene.tick_all()
    scene.resume("a")
    scene.run()
    assert [packet.number for _, packet in scene.delivered] == [0, 1]


def test_a_hop_that_is_recalled_just_as_it_finds_its_links_dead_is_sent_no_packet():
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, 5)
    scene.down.update("bcd")
    scene.retry("west")
    [recall] = scene.queues.pop(("west", "a"))
    scene.nodes["a"].end_session("b")
    scene.nodes["a"].end_session("d")
    scene.nodes["a"].receive("west", recall)
    scene.pump("a")
    scene.run()
    assert scene.progress(1)["west"].buffered


def without_backups(generation: int, leaf: str, host: str) -> Graph:
    graph = Graph(generation)
    run = graph.add(host, Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add(leaf, Forward(), {0: (run,)}),)})
    return graph


def ticks(scene, count):
    for _ in range(count):
        scene.tick_all()


@pytest.mark.parametrize("is_fenced_from_behind_first", [False, True])
def test_a_packet_that_a_fence_in_a_flip_leaves_behind_is_delivered_and_late(is_fenced_from_behind_first):
    """The second routes were laid before b fell silent, and its silence hides the packet from their port."""
    scene, second = Scene(without_backups(1, "a", "b").routes()), without_backups(2, "c", "d").routes()
    scene.prepare(second)
    scene.paused.add("b")
    scene.send("west", VNI, frame(0, 0))
    scene.flip(second)
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    scene.run()
    ticks(scene, 18)
    for neighbour in sorted(scene.fabric.neighbours["b"], reverse=is_fenced_from_behind_first):
        scene.cut("b", neighbour)
        scene.run()
    ticks(scene, 30)
    third = without_backups(3, "c", "d")
    run = third.add("d", Run(0, 1), {2: (third.add("east", Deliver(2), turn=(1,)),)}, turn=(1,))
    third.add("a", Resume(1, 0, 0), {0: (run,)}, turn=(1,), is_passed=True)
    routes = third.routes()
    scene.prepare(routes)
    scene.flip(routes)
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [1, 0]
    assert scene.counts("tenant") == {"entered": 2, "delivered": 2, "late": 1}


def test_a_racks_only_uplink_that_is_fenced_in_a_flip_reorders_no_flow():
    scene, second = Scene(without_backups(1, "a", "b").routes()), without_backups(2, "c", "d").routes()
    scene.prepare(second)
    scene.paused.add("a")
    scene.send("west", VNI, frame(0, 0))
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 18)
    for neighbour in scene.fabric.neighbours["a"]:
        scene.cut("a", neighbour)
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [0, 1]


def test_two_uplinks_that_are_fenced_in_a_flip_the_newer_first_reorder_no_flow():
    scene, second = Scene(without_backups(1, "a", "b").routes()), without_backups(2, "c", "d").routes()
    scene.prepare(second)
    scene.paused.update("ac")
    scene.send("west", VNI, frame(0, 0))
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    for uplink in "ca":
        scene.cut("west", uplink)
    for uplink in "ca":
        scene.resume(uplink)
    third = without_backups(3, "c", "d").routes()
    scene.prepare(third)
    scene.commit("west", "tenant", (1, 2, 3))
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [0, 1]


def test_resumed_packets_are_not_overtaken_on_a_faster_route():
    """They have left a, and are held up at c on their way to the owner."""
    scene, graph = Scene(through("a", 1).routes()), Graph(2, registers=(COUNT,))
    scene.cut("a", "b")
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    late = graph.add("d", Run(0, 1, is_resumed=True), {2: (graph.add("east", Deliver(2)),)})
    graph.add("a", Resume(1, 0, 0), {0: (graph.add("c", Forward(), {0: (late,)}),)})
    run = graph.add("d", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}),)})
    routes = graph.routes()
    scene.prepare(routes)
    scene.commit("a", "tenant", (1, 2))
    while links := [link for link in scene.busy_links() if link != ("c", "d")]:
        scene.step(*links[0])
    scene.send("west", VNI, frame(0, 1))
    while links := [link for link in scene.busy_links() if link != ("c", "d")]:
        scene.step(*links[0])
    scene.run()
    assert [packet.number for _, packet in scene.delivered] == [0, 1]
    assert scene.counts_are_exact()


def test_a_rack_that_has_restarted_waits_for_what_its_switch_had_buffered_for_it():
    scene = Scene(without_backups(1, "a", "b").routes())
    scene.kill("east")
    scene.nodes["b"].receive_packets("a", record(100, frame(0, 0)))
    scene.pump("b")
    scene.bring_up("east")
    second = without_backups(2, "c", "d")
    resume_along(second, Resume(1, 0, 2), "b")
    scene.prepare(second.routes())
    scene.paused.add("b")
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 90)
    scene.resume("b")
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [0, 1]


def arrivals_after_a_slow_flip_with_a_resume() -> list[int]:
    """The old routes stay open for long, since their switch is short of a core."""
    scene, graph = Scene(stateless(1)), without_backups(2, "c", "d")
    resume_along(graph, Resume(1, 0, 0), "d")
    scene.cut("d", "east")
    scene.nodes["d"].receive_packets("a", record(100, frame(0, 0)))
    scene.pump("d")
    scene.prepare(graph.routes())
    scene.paused.add("b")
    scene.commit("west", "tenant", (1, 2))
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 90)
    scene.resume("b")
    scene.run()
    return [packet.number for _, packet in scene.delivered]


def test_deliveries_whose_waits_end_together_keep_their_order():
    assert arrivals_after_a_slow_flip_with_a_resume() == [0, 1]


def test_packets_that_a_flip_leaves_on_a_switch_are_counted_as_overtaken():
    def with_a_register(generation, leaf):
        graph = Graph(generation, registers=(COUNT,))
        run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
        graph.add("west", Ingress(1, (1.0,)), {0: (graph.add(leaf, Forward(), {0: (run,)}),)})
        return graph

    scene, second = Scene(with_a_register(1, "a").routes()), with_a_register(2, "c").routes()
    scene.prepare(second)
    scene.cut("a", "b")
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    scene.flip(second)
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 4)
    third = with_a_register(3, "c")
    late = third.add("b", Run(0, 1, is_resumed=True), {2: (third.add("east", Deliver(2)),)})
    third.add("a", Resume(1, 0, 0), {0: (third.add("d", Forward(), {0: (late,)}),)})
    scene.prepare(third.routes())
    scene.flip(third.routes())
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [1]
    assert scene.counts("tenant") == {"entered": 2, "delivered": 1, "overtaken": 1}


@pytest.mark.parametrize("would_wait", [False, True])
def test_a_backlog_of_several_turns_is_not_divided_by_an_ingress_that_has_no_hop_yet(would_wait):
    scene, second = Scene(stateless(1)), stateless(2)
    if would_wait:
        graph = Graph(2)
        graph.add("west", Ingress(1, (1.0,)), {0: ()})
        second = {"west": replace(graph.routes()["west"], waits=((0, 0),))}
    scene.prepare(second)
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.nodes["west"].commit("tenant", (1, 2))
    scene.nodes["west"].advance()
    let_them_go_while_more_come(scene)
    scene.prepare(stateless(3))
    scene.commit("west", "tenant", (1, 2, 3))
    ticks(scene, 8)
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))


@pytest.mark.parametrize("dying", ["a", "ac"])
def test_a_turn_of_a_backlog_that_comes_back_from_a_dead_link_stays_ahead_of_the_rest(dying):
    scene = Scene(stateless(1))
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.prepare(stateless(2))
    west = scene.nodes["west"]
    west.commit("tenant", (1, 2))
    while not any(unsent_packet_bytes(west, neighbour) for neighbour in west.waiting):
        west.tick()
        west.advance()
    for switch in dying:
        west.end_session(switch)
        scene.nodes[switch].end_session("west")
    scene.pump("west")
    for _ in range(3):
        retry(scene)
    let_them_go_while_more_come(scene)
    ticks(scene, 8)
    assert [packet.number for _, packet in scene.delivered] == list(range(scene.sent))


def by(generation: int, *groups: str):
    """Each group of the port lists its leaves. The owner is b."""
    graph = Graph(generation, registers=(COUNT,))
    run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    hops = {leaf: graph.add(leaf, Forward(), {0: (run,)}) for leaf in dict.fromkeys("".join(groups))}
    of_groups = {index: tuple(hops[leaf] for leaf in leaves) for index, leaves in enumerate(groups)}
    graph.add("west", Ingress(1, (1.0, 0.0)[: len(groups)]), of_groups)
    return graph.routes()


def commit_in_one_turn(scene: Scene, *generations: int) -> None:
    scene.nodes["west"].commit("tenant", generations)
    scene.nodes["west"].advance()


def with_a_backlog_and_new_routes(second) -> Scene:
    """The new `Ingress` has taken the first turn of the backlog, which waits for its link."""
    scene = Scene(by(1, "ac"))
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.prepare(second)
    commit_in_one_turn(scene, 1, 2)
    return scene


def kept_its_order(scene: Scene) -> bool:
    for _ in range(8):
        retry(scene)
        scene.tick_all()
    return [packet.number for _, packet in scene.delivered] == list(range(scene.sent))


def test_new_packets_do_not_overtake_a_backlog_when_a_third_ingress_has_no_hop_yet():
    scene, waiting = with_a_backlog_and_new_routes(by(2, "ac")), Graph(3)
    waiting.add("west", Ingress(1, (1.0,)), {0: ()})
    scene.nodes["west"].install(replace(waiting.routes()["west"], waits=((0, 0),)))
    enter(scene, 40)
    commit_in_one_turn(scene, 1, 2, 3)
    let_them_go_while_more_come(scene)
    scene.prepare(by(4, "ac"))
    scene.commit("west", "tenant", (1, 2, 3, 4))
    assert kept_its_order(scene)


def test_new_packets_do_not_overtake_a_backlog_when_only_some_groups_have_a_hop():
    scene = Scene(by(1, "ac"))
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.prepare(by(2, "a", "c"))
    scene.cut("west", "c")
    commit_in_one_turn(scene, 1, 2)
    let_them_go_while_more_come(scene)
    assert kept_its_order(scene)


def test_a_turn_that_has_come_back_stays_ahead_of_the_rest_in_a_third_generation():
    scene = with_a_backlog_and_new_routes(by(2, "a"))
    scene.nodes["west"].end_session("a")
    scene.nodes["a"].end_session("west")
    scene.prepare(by(3, "c"))
    scene.commit("west", "tenant", (1, 2, 3))
    assert kept_its_order(scene)


def queued_for_a_silent_leaf_in_a_flip(first, second, *, other_is_down: bool = False) -> Scene:
    scene = Scene(first)
    scene.prepare(second)
    scene.paused.add("a")
    if other_is_down:
        scene.cut("west", "c")
    scene.send("west", VNI, frame(0, 0))
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    scene.sent = 2
    return scene


def test_a_port_that_has_a_path_sheds_as_an_overload_what_its_backlog_has_no_room_for(monkeypatch):
    scene = queued_for_a_silent_leaf_in_a_flip(stateless(1), stateless(2))
    monkeypatch.setattr("tasuki.forwarding.machine.traffic.buffering.MOST_BUFFERED_BYTES", 0)
    scene.send("west", VNI, frame(0, 2))
    monkeypatch.undo()
    scene.resume("a")
    assert kept_its_order(scene)
    assert scene.counts("tenant") == {"entered": 2, "delivered": 2, "fabric_overload": 1}


@pytest.mark.parametrize("other_returns", [False, True])
def test_what_a_dead_link_gives_back_to_two_generations_keeps_its_order(other_returns):
    scene = queued_for_a_silent_leaf_in_a_flip(by(1, "ac"), by(2, "ac"), other_is_down=True)
    if other_returns:
        scene.retry("west")
        scene.run()
    scene.cut("west", "a")
    scene.resume("a")
    assert kept_its_order(scene)


def test_returned_packets_keep_their_order_if_the_leaf_of_the_new_routes_dies_first():
    scene = queued_for_a_silent_leaf_in_a_flip(by(1, "ac"), by(2, "ca"))
    scene.run()
    for leaf in "ca":
        scene.cut("west", leaf)
    scene.resume("a")
    assert kept_its_order(scene)


def through(leaf: str, generation: int, owner: str = "b") -> Graph:
    graph = Graph(generation, registers=(COUNT,))
    run = graph.add(owner, Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add(leaf, Forward(), {0: (run,)}),)})
    return graph


def taking_over_from_d(graph: Graph) -> Graph:
    graph.stream("db", Purpose.HAND_OVER)
    graph.earlier_holders = (ReplicaSet(("d",), 1),)
    return graph


def with_a_packet_stuck_on_a(owner: str = "b") -> Scene:
    scene = Scene(through("a", 1, owner).routes())
    scene.cut("a", owner)
    scene.send("west", VNI, frame(0, 0))
    scene.run()
    return scene


def test_an_owner_whose_waits_end_together_runs_the_earliest_packets_first():
    """Its cells come late, since a switch on their way is short of a core."""
    scene, graph = with_a_packet_stuck_on_a("d"), taking_over_from_d(through("c", 2))
    late = graph.add("b", Run(0, 1, is_resumed=True), {2: (graph.add("east", Deliver(2)),)})
    graph.add("a", Resume(1, 0, 0), {0: (late,)})
    scene.prepare(graph.routes())
    scene.paused.add("d")
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 50)
    scene.resume("d")
    ticks(scene, 4)
    by_number = sorted((packet.number, packet.steps[0].counts["count"]) for _, packet in scene.delivered)
    assert by_number == [(0, 1), (1, 2)]


def resume_and_count(scene: Scene, resume: Resume) -> dict[str, int]:
    """Generation 3 resumes packet 0 on a, after generation 2 has had packet 1."""
    third = through("c", 3)
    late = third.add("b", Run(0, 1, is_resumed=True), {2: (third.add("east", Deliver(2)),)})
    third.add("a", resume, {0: (third.add("d", Forward(), {0: (late,)}),)})
    scene.prepare(third.routes())
    scene.commit("west", "tenant", (1, 2, 3))
    ticks(scene, 4)
    assert [packet.number for _, packet in scene.delivered] == [1]
    return scene.counts("tenant")


ONE_OVERTAKEN = {"entered": 2, "delivered": 1, "overtaken": 1}


def test_an_owner_that_lacked_its_cells_at_first_runs_no_stuck_packet_late():
    scene, second = with_a_packet_stuck_on_a("d"), taking_over_from_d(through("c", 2))
    scene.prepare(second.routes())
    scene.sever("d", "b")
    scene.commit("west", "tenant", (1, 2))
    scene.commit("d", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    scene.run()
    assert scene.progress(2)["b"].lacking
    scene.severed.clear()
    for _ in range(3):
        scene.retry("b")
        scene.tick_all()
    assert not scene.progress(2)["b"].lacking
    assert resume_and_count(scene, Resume(1, 0, 0)) == ONE_OVERTAKEN


def test_an_owner_that_wakes_to_a_flip_runs_no_stuck_packet_late():
    scene = Scene(through("a", 1).routes())
    scene.prepare(through("c", 2).routes())
    for leaf in "ac":
        scene.cut(leaf, "b")
    scene.send("west", VNI, frame(0, 0))
    scene.step("west", "a")
    scene.commit("west", "tenant", (1, 2))
    scene.send("west", VNI, frame(0, 1))
    scene.run()
    scene.retry("b")
    ticks(scene, 2)
    assert resume_and_count(scene, Resume(1, 0, 0)) == ONE_OVERTAKEN


def test_a_packet_that_has_waited_at_a_resume_with_no_way_on_is_not_run_late():
    scene, graph = with_a_packet_stuck_on_a(), through("c", 2)
    graph.add("a", Resume(1, 0, 0), {0: ()})
    second = graph.routes()
    scene.prepare(second | {"a": replace(second["a"], waits=((0, 0),))})
    scene.commit("a", "tenant", (1, 2))
    scene.run()
    scene.send("west", VNI, frame(0, 1))
    ticks(scene, 4)
    assert resume_and_count(scene, Resume(2, 0, 0)) == ONE_OVERTAKEN


def test_packets_that_a_switch_loses_with_its_routes_are_not_said_to_have_had_no_path():
    scene = with_a_packet_stuck_on_a()
    scene.remove("a", 1)
    assert scene.counts("tenant") == {"entered": 1}  # The leader counts them, from the balances.


def test_what_a_rack_has_kept_for_a_port_enters_before_a_packet_that_comes_in_the_turn_of_its_commit():
    scene = Network(square())
    scene.nodes["west"].await_ports({VNI: "tenant"})
    for name, routes in through("a", 1).routes().items():
        scene.install(name, routes)
    scene.run()
    scene.send("west", VNI, frame(0, 0))
    scene.nodes["west"].commit("tenant", (1,))
    scene.send("west", VNI, frame(0, 1))
    scene.run()
    assert [packet.number for _, packet in scene.delivered] == [0, 1]
