"""What switches say of their stuck packets holds a port back only while those can still come."""

from tasuki.forwarding.messages import Stuck
from tests.forwarding.test_machine import Scene
from tests.support.graphs import stateless


def test_old_word_of_a_forgotten_generation_holds_no_port_back():
    scene = Scene(stateless(2))
    scene.prepare(third := stateless(3))
    scene.nodes["east"].receive("b", Stuck("tenant", 1, "a", 1, frozenset({2})))
    scene.commit("east", "tenant", (2, 3))
    scene.nodes["east"].receive("d", Stuck("tenant", 1, "a", 1, frozenset({2})))
    scene.run()
    scene.traffic(5)
    scene.run()
    assert [packet.steps[0].bank for _, packet in scene.delivered] == [third["a"].bindings[0].bank] * 5


def test_a_switch_takes_back_an_old_word_of_its_own_that_comes_round_again():
    scene = Scene(stateless(2))
    scene.prepare(stateless(3))
    scene.nodes["east"].receive("b", Stuck("tenant", 2, "a", 1, frozenset({2})))
    scene.commit("east", "tenant", (2, 3))
    scene.run()
    scene.traffic(5)
    scene.run()
    assert len(scene.delivered) == 5
