"""Within one set of routes, no packet meets a register after a later one of its flow."""

import math

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Purpose, Resume, Run
from tasuki.forwarding.messages import Recall
from tests.forwarding.test_machine import Scene
from tests.forwarding.test_order import TURN_PACKETS, cut_off_and_buffer, ticks
from tests.forwarding.test_rebinding import retry
from tests.forwarding.test_standbys import with_a_standby_that_has_missed_writes
from tests.support.graphs import COUNT, VNI, Graph, stateful, stateless
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.network import frame, unsent_packet_bytes

A_WHILE_TICKS = 30


def send(scene: Scene) -> None:
    scene.send("west", VNI, frame(0, scene.sent))
    scene.sent += 1


def delivered(scene: Scene) -> list[int]:
    return [packet.number for _, packet in scene.delivered]


def overtaken(scene: Scene) -> int:
    return scene.counts("tenant").get("overtaken", 0)


def run_without(scene: Scene, *slow: tuple[str, str]) -> None:
    while links := [link for link in scene.busy_links() if link not in slow]:
        scene.step(*links[0])


def passed_on_a_switch_that_is_cut_off(routes) -> Scene:
    scene = Scene(routes)
    for neighbour in "bcd":
        scene.cut("a", neighbour)
    send(scene)
    scene.step("west", "a")
    scene.cut("west", "a")
    send(scene)
    scene.run()
    scene.retry("a")
    ticks(scene, 4)
    return scene


def test_a_packet_that_was_overtaken_by_way_of_a_backup_is_counted_and_reaches_no_register():
    scene = passed_on_a_switch_that_is_cut_off(stateful(1, "b"))
    assert (delivered(scene), overtaken(scene)) == ([1], 1)
    assert scene.counts_are_exact()


def test_an_overtaken_packet_with_no_register_ahead_of_it_is_delivered():
    assert sorted(delivered(passed_on_a_switch_that_is_cut_off(stateless(1)))) == [0, 1]


def with_a_long_backup(generation: int = 1) -> Graph:
    """The owner is b. Packets go there by a, or else by c and d."""
    graph = Graph(generation, registers=(COUNT,))
    run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    backup = graph.add("c", Forward(), {0: (graph.add("d", Forward(), {0: (run,)}),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("a", Forward(), {0: (run,)}), backup)})
    return graph


def test_what_a_switch_has_yet_to_send_for_its_source_does_not_come_out_behind_a_backup():
    scene = Scene(with_a_long_backup().routes())
    send(scene)
    for batch in scene.queues.pop(("west", "a")):
        scene.nodes["a"].receive_packets("west", batch.records)
    scene.nodes["a"].end_session("west")
    scene.nodes["west"].end_session("a")
    send(scene)
    for _ in range(2 * A_WHILE_TICKS):  # Meanwhile a's link to b takes nothing.
        scene.tick("west")
        run_without(scene, ("b", "a"))
    scene.pump("a")
    ticks(scene, 2)
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_a_switch_keeps_the_queue_of_a_rack_that_has_died():
    scene = Scene(with_a_long_backup().routes())
    send(scene)
    for batch in scene.queues.pop(("west", "a")):
        scene.nodes["a"].receive_packets("west", batch.records)
    scene.kill("west")
    scene.run()
    assert delivered(scene) == [0]


def on_the_backup() -> Scene:
    scene = Scene(with_a_long_backup().routes())
    scene.cut("west", "a")
    return scene


def bring_the_first_hop_back(scene: Scene, *slow: tuple[str, str]) -> None:
    scene.retry("west")
    run_without(scene, *slow)
    send(scene)
    run_without(scene, *slow)


def test_a_hop_that_returns_overtakes_no_packet_on_the_backup_and_is_used_if_the_backup_fails():
    scene = on_the_backup()
    send(scene)
    bring_the_first_hop_back(scene, ("c", "d"))
    scene.run()
    assert delivered(scene) == [0, 1]
    scene.paused.add("c")
    send(scene)
    scene.cut("west", "c")
    scene.run()
    assert delivered(scene) == [0, 1, 2]


@pytest.mark.parametrize("slow", "cd")
def test_a_hop_that_returns_overtakes_no_queue_on_the_backup_however_long(slow):
    scene = on_the_backup()
    scene.paused.add(slow)
    send(scene)
    bring_the_first_hop_back(scene)
    for _ in range(2 * A_WHILE_TICKS):
        scene.tick("west")
        scene.run()
    scene.resume(slow)
    scene.run()
    assert delivered(scene) == [0, 1]


def test_a_hop_that_returns_does_not_divide_a_ports_backlog():
    scene = Scene(with_a_long_backup().routes())
    cut_off_and_buffer(scene, 3 * TURN_PACKETS)
    scene.prepare(with_a_long_backup(2).routes())
    scene.cut("west", "a")
    west = scene.nodes["west"]
    west.commit("tenant", (1, 2))
    for _ in range(3):
        west.tick()
        west.advance()
        if unsent_packet_bytes(west, "c"):
            break
    assert unsent_packet_bytes(west, "c")
    assert west.needs_turn
    scene.nodes["a"].receive("west", Recall(2))
    for message in scene.nodes["a"].take("west", math.inf):
        west.receive("a", message)
    scene.pump("west")
    run_without(scene, ("c", "d"))
    ticks(scene, 8)
    assert delivered(scene) == list(range(scene.sent))


def stuck_on_the_backup() -> Scene:
    """Packet 0 is on d, which has lost the owner. Packet 1 could go by a."""
    scene = on_the_backup()
    scene.cut("d", "b")
    send(scene)
    run_without(scene, ("d", "c"))
    bring_the_first_hop_back(scene)
    return scene


def test_a_hop_that_returns_waits_for_the_packets_that_are_stuck_on_the_backup():
    scene = stuck_on_the_backup()
    ticks(scene, A_WHILE_TICKS // 2)
    scene.retry("d")
    ticks(scene, 2)
    assert delivered(scene) == [0, 1]


def test_a_backup_that_keeps_refusing_is_abandoned_and_its_packets_are_overtaken():
    scene = stuck_on_the_backup()
    ticks(scene, A_WHILE_TICKS)
    assert delivered(scene) == [1]
    scene.retry("d")
    ticks(scene, 2)
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_what_the_backups_link_never_took_stays_ahead_of_the_packets_that_wait():
    scene = on_the_backup()
    scene.paused.add("c")
    send(scene)
    bring_the_first_hop_back(scene)
    scene.cut("west", "c")
    ticks(scene, 2)
    assert delivered(scene) == [0, 1]


def test_packets_that_wait_do_not_pass_those_that_a_later_generation_resumes():
    """The packets wait on a, whose backup is by d."""
    first = Graph(1, registers=(COUNT,))
    run = first.add("b", Run(0, 1), {2: (first.add("east", Deliver(2)),)})
    backup = first.add("d", Forward(), {0: (run,)})
    first.add("west", Ingress(1, (1.0,)), {0: (first.add("a", Forward(), {0: (run, backup)}),)})
    scene = Scene(first.routes())
    scene.cut("a", "b")
    scene.cut("d", "b")
    send(scene)
    scene.run()
    scene.retry("a")
    scene.run()
    send(scene)
    scene.run()
    for number, node in ((2, "d"), (3, "a")):
        graph = with_a_long_backup(number)
        late = graph.add("b", Run(0, 1, is_resumed=True), {2: (graph.add("east", Deliver(2)),)})
        graph.add(node, Resume(1, 0, 0), {0: (late,)})
        routes = graph.routes()
        scene.prepare(routes)
        scene.flip(routes)
        ticks(scene, 4)
    assert delivered(scene) == [0, 1]
    assert scene.counts_are_exact()


def with_a_packet_inside_a_silent_link() -> Scene:
    """The rack has given a up, which has not noticed. Packet 0 is between a and the owner."""
    scene = Scene(with_a_long_backup().routes())
    send(scene)
    run_without(scene, ("a", "b"))
    scene.nodes["west"].end_session("a")
    send(scene)
    run_without(scene, ("a", "b"))
    return scene


def test_a_packet_that_is_inside_a_cut_link_does_not_come_out_behind_later_ones():
    scene = with_a_packet_inside_a_silent_link()
    scene.run()
    scene.nodes["a"].end_session("west")
    ticks(scene, 2)
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_a_backup_is_taken_at_once():
    scene = with_a_packet_inside_a_silent_link()
    assert delivered(scene) == [1]
    scene.cut("a", "b")
    ticks(scene, 2)
    assert delivered(scene) == [1]


def by_a_and_d() -> Graph:
    """The owner is b, and the backup is by c."""
    graph = Graph(1, registers=(COUNT,))
    run = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    first = graph.add("a", Forward(), {0: (graph.add("d", Forward(), {0: (run,)}),)})
    graph.add("west", Ingress(1, (1.0,)), {0: (first, graph.add("c", Forward(), {0: (run,)}))})
    return graph


def test_what_a_dead_switch_had_sent_on_does_not_come_out_behind_a_backup():
    scene = Scene(by_a_and_d().routes())
    send(scene)
    run_without(scene, ("d", "b"))
    scene.kill("a")
    send(scene)
    run_without(scene, ("d", "b"))
    ticks(scene, 2)
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_a_switch_that_returns_before_it_has_missed_its_source_sends_no_stuck_packet_on():
    scene = Scene(with_a_long_backup().routes())
    scene.cut("a", "b")
    send(scene)
    scene.step("west", "a")
    scene.queues.pop(("a", "west"))
    scene.nodes["west"].end_session("a")
    send(scene)
    run_without(scene, ("a", "west"))
    scene.retry("a")
    run_without(scene, ("a", "west"))
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_a_packet_that_is_inside_a_cut_link_is_not_run_late_if_nothing_answers():
    scene = with_a_packet_inside_a_silent_link()
    scene.paused.add("d")
    scene.run()
    for _ in range(A_WHILE_TICKS):
        scene.tick("west")
        scene.run()
    scene.resume("d")
    scene.run()
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_an_owner_that_returns_runs_no_packet_before_those_that_its_standby_could_not_run():
    scene = with_a_standby_that_has_missed_writes(0)
    send(scene)
    scene.run()
    scene.resume("b")
    scene.retry("a")
    scene.run()
    send(scene)
    scene.run()
    for _ in range(3):
        retry(scene)
        scene.tick_all()
    counts = {packet.number: packet.steps[0].counts["count"] for _, packet in scene.delivered}
    assert counts[scene.sent - 2] + 1 == counts[scene.sent - 1]


def test_a_deposed_owner_first_forwards_the_packets_that_it_could_not_run():
    """It has lost both routes to its standby, and the standby has the arbiter's vote."""
    scene = Scene(stateful(1, "b"))
    for neighbour in "cd":
        scene.sever("b", neighbour)
    for _ in range(2):
        send(scene)
        run_without(scene, ("b", "a"))
    assert scene.progress(1)["b"].buffered
    scene.severed.clear()
    send(scene)
    scene.run()
    for _ in range(3):
        retry(scene)
        scene.tick_all()
    assert delivered(scene) == [0, 1, 2]


def test_a_packet_on_a_switch_that_is_short_of_a_core_for_long_is_not_run_late():
    scene = Scene(by_a_and_d().routes())
    scene.paused.add("d")
    send(scene)
    scene.run()
    scene.cut("west", "a")
    send(scene)
    ticks(scene, A_WHILE_TICKS + 1)
    scene.resume("d")
    scene.run()
    assert (delivered(scene), overtaken(scene)) == ([1], 1)


def test_losing_one_upstream_switch_drops_none_of_the_stuck_packets_that_came_by_another():
    """Packet 0 came to d by a. Packet 1 came by c, which is then lost."""
    graph = Graph(1, registers=(COUNT,))
    shared = graph.add(
        "d", Forward(), {0: (graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)}),)}
    )
    graph.add(
        "west", Ingress(1, (1.0,)), {0: tuple(graph.add(leaf, Forward(), {0: (shared,)}) for leaf in "ac")}
    )
    scene = Scene(graph.routes())
    scene.cut("d", "b")
    for source in "ac":
        send(scene)
        run_without(scene, ("d", "a"), ("d", "c"))
        scene.cut("west", source)
    scene.cut("c", "d")
    scene.retry("d")
    ticks(scene, 2)
    assert delivered(scene) == [0, 1]


@pytest.mark.parametrize("is_heard_again", [False, True])
def test_packets_wait_at_their_rack_while_the_only_way_to_their_register_is_silent(is_heard_again):
    scene = Scene(by_a_and_d().routes())
    scene.paused.add("d")
    scene.nodes["a"].suspect("d", is_suspect=True)
    scene.pump("a")
    scene.run()
    send(scene)
    scene.run()
    assert scene.progress(1)["west"].buffered
    if is_heard_again:
        scene.nodes["a"].suspect("d", is_suspect=False)
        scene.resume("d")
    else:
        scene.cut("west", "a")
    scene.run()
    assert delivered(scene) == [0]


def with_a_standby_behind_a_relay() -> Scene:
    """The owner b has no arbiter. Its standby d hears from it directly, and by way of c."""
    graph = Graph(1, registers=(COUNT,))
    deliver = graph.add("east", Deliver(2))
    spare = graph.add("d", Run(0, 1, standby=True), {2: (deliver,)})
    run = graph.add("b", Run(0, 1), {2: (deliver,), TO_STANDBY: (spare,)})
    graph.add("west", Ingress(1, (1.0,)), {0: (graph.add("c", Forward(), {0: (run, spare)}),)})
    graph.stream("bd", Purpose.WRITES)
    graph.stream("bcd", Purpose.WITNESS)
    return Scene(graph.routes())


def suspect(scene: Scene, silent: str, *, by: str, is_suspect: bool = True) -> None:
    for node in by:
        scene.nodes[node].suspect(silent, is_suspect=is_suspect)
        scene.pump(node)
    scene.run()


def test_packets_wait_at_their_rack_while_a_standby_is_cut_off_from_every_other_voter():
    scene = with_a_standby_behind_a_relay()
    scene.paused.add("b")
    suspect(scene, "b", by="cd")
    send(scene)
    scene.run()
    assert scene.progress(1)["west"].buffered
    scene.resume("b")
    suspect(scene, "b", by="cd", is_suspect=False)
    scene.tick_all()
    assert delivered(scene) == [0]


def test_a_standby_that_can_reach_its_arbiter_refuses_no_packet():
    scene = Scene(stateful(1, "b"))
    scene.paused.add("b")
    suspect(scene, "b", by="acd")
    send(scene)
    scene.run()
    assert not scene.progress(1)["west"].buffered


@pytest.mark.parametrize("seed", range(5))
def test_a_flip_strands_no_packet_behind_an_owner_whose_receipt_is_late(seed):
    scene, second = Scene(stateful(1, "b"), seed), stateful(2, "b")
    scene.prepare(second)
    scene.paused.add("d")
    send(scene)
    scene.run()
    for _ in range(A_WHILE_TICKS):
        scene.tick("b")
    scene.nodes["b"].suspect("d", is_suspect=True)
    scene.pump("b")
    while ("b", "a") in scene.busy_links():
        scene.step("b", "a")
    send(scene)
    scene.run()
    assert scene.progress(1)["a"].buffered
    scene.commit("west", "tenant", (1, 2))
    send(scene)
    scene.run(scene.rng)
    scene.resume("d")
    suspect(scene, "d", by="b", is_suspect=False)
    ticks(scene, 4)
    assert delivered(scene) == [0, 1, 2]


def by_two_relays(generation: int):
    """The owner is b. Packets go there by a and then c, and have no backup."""
    graph = Graph(generation, registers=(COUNT,))
    hop = graph.add("b", Run(0, 1), {2: (graph.add("east", Deliver(2)),)})
    for relay in "ca":
        hop = graph.add(relay, Forward(), {0: (hop,)})
    graph.add("west", Ingress(1, (1.0,)), {0: (hop,)})
    return graph.routes()


@pytest.mark.parametrize(
    "has_flip",
    [False, pytest.param(True, marks=known_issue("A superseded entry never takes its refusal back."))],
)
def test_packets_go_on_once_a_wrong_suspicion_has_ended(has_flip):
    scene = Scene(by_two_relays(1))
    send(scene)
    scene.nodes["c"].suspect("b", is_suspect=True)
    scene.pump("c")
    run_without(scene, ("west", "a"))
    scene.run()
    assert scene.progress(1)["a"].buffered
    if has_flip:
        scene.commit("west", "tenant", (1, 2))
        scene.run()
    suspect(scene, "b", by="c", is_suspect=False)
    ticks(scene, 2 * A_WHILE_TICKS)
    expect_once_mended(delivered(scene) == [0])
