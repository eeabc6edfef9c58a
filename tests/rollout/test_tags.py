"""A generation gets the lowest block of tags that no other has on its node."""

from dataclasses import replace
from itertools import count
from random import Random

from tasuki.forwarding import Forward, RouteEntry
from tasuki.rollout import Deployment, Generation, Stage, State
from tasuki.rollout.routing.harms import NO_ROUTES
from tasuki.rollout.routing.routes import install
from tasuki.rollout.routing.tags import allocate_tags
from tests.rollout.scenario import small_clos


def test_blocks_fill_the_lowest_gap_as_generations_come_are_replaced_and_go():
    random, fabric, state = Random(1), small_clos(), State()
    node = min(fabric.switches)
    for number in range(1, 300):
        name, size = random.choice("abcdefgh"), random.randint(1, 9)
        others = [each for each in state.generations.values() if each is not state.pending(name)]
        taken = {each.first_tags[node] + i for each in others for i in range(len(each.routing.entries[node]))}
        lowest = next(tag for tag in count() if taken.isdisjoint(range(tag, tag + size)))
        routing = replace(NO_ROUTES, entries={node: (RouteEntry(Forward(), {}, ()),) * size})
        tags = allocate_tags(fabric, state, Deployment(name, name, "", 1, None, None), routing)
        assert tags == {node: lowest}

        stage = random.choice(list(Stage))
        install(state, Generation(number, name, None, routing, tags, (), frozenset(), 0, stage))
        if len(state.generations) > 6:
            del state.generations[random.choice(list(state.generations))]
