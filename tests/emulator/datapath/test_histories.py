"""Random histories of one register, on native datapaths."""

import contextlib
import os
from itertools import combinations, product

import pytest

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Ingress, Phase, Purpose, Run
from tasuki.forwarding.terms import ReplicaSet
from tests.emulator.datapath.wired import ALWAYS_TICKING, FLOWS, UNTIMED, WiredScene
from tests.support.graphs import COUNT, Graph, stateful

SEEDS = range(12 * int(os.environ.get("TASUKI_FUZZ", "1")))
CONTROLLERS_CELL = FLOWS
with_each_pacing = pytest.mark.parametrize(
    "pacing", [None, UNTIMED, ALWAYS_TICKING], ids=["python", "native", "ticking"]
)


def moved(generation, owner, standby, earlier):
    """Routes whose holders take the register over from the `earlier` two."""
    graph = Graph(generation, registers=(COUNT,))
    relay, arbiter = (name for name in "abcd" if name not in (owner, standby))
    deliver = graph.add("east", Deliver(2))

    def out_of(name):
        return (deliver if name in "bd" else graph.add("b", Forward(), {0: (deliver,)}),)

    def towards(run):
        return run if run.node in "ac" else graph.add("a", Forward(), {0: (run,)})

    spare = graph.add(standby, Run(0, 1, standby=True), {2: out_of(standby)})
    run = graph.add(owner, Run(0, 1), {2: out_of(owner), TO_STANDBY: (spare,)})
    graph.add("west", Ingress(1, (1.0,)), {0: (towards(run), towards(spare))})
    graph.stream([owner, relay, standby], Purpose.WRITES)
    graph.stream([owner, arbiter, standby], Purpose.WITNESS, arbiter=arbiter)
    for old, new in product(earlier, (owner, standby)):
        if old != new:
            graph.stream([old, new], Purpose.HAND_OVER)
    graph.earlier_holders = (ReplicaSet(tuple(earlier), generation - 1),)
    return graph.routes()


class History(WiredScene):
    """`confirmed` has the values of a controller's cell that it was told are safe."""

    def __init__(self, seed, pacing, logs=None):
        self.confirmed, self.holders = [], "bd"
        routes = stateful(1, "b", between="a")
        super().__init__(routes, seed, laziness=seed % 3 * 0.45, pacing=pacing, logs=logs)

    def edit(self):
        number = self.committed[-1] + 1
        earlier, self.holders = self.holders, self.rng.sample("abcd", 2)
        routes = moved(number, *self.holders, earlier)
        for name in self.rng.sample(sorted(routes), len(routes)):
            self.install(name, routes[name])
            self.traffic(2)
        self.run(self.rng)
        self.traffic(12)
        self.flip(routes)
        self.traffic(10)
        self.heal()
        assert self.phases(number - 1) == {Phase.CLOSED}
        for name in routes:
            self.remove(name, number - 1)

    def raise_a_cell(self):
        for name in self.holders:
            if (node := self.nodes[name]).owns(COUNT.id, self.committed[-1]):
                cells = node.cells(COUNT.id)
                cells.apply(cells.records_for([CONTROLLERS_CELL], value := cells[CONTROLLERS_CELL] + 1))
                node.when_safe(
                    COUNT.id,
                    self.committed[-1],
                    lambda is_safe, v=value: self.confirmed.extend([v] * is_safe),
                )
                self.pump(name)

    def take_a_turn(self):
        self.rng.choice([self.tick, self.retry, self.poll])(self.rng.choice("abcd"))

    def cut_a_link(self):
        self.cut(*self.rng.choice(list(combinations("abcd", 2))))

    def cut_off_a_switch(self):
        name = self.rng.choice("abd")
        for neighbour in self.fabric.neighbours[name]:
            self.sever(name, neighbour)
            self.traffic(1)
        self.traffic(self.rng.randrange(10))
        self.heal()

    def heal(self):
        self.severed.clear()
        for _ in range(3):
            for name in self.nodes:
                self.retry(name)
            self.tick_all()

    def live_through(self, *events):
        for _ in range(12):
            self.traffic(self.rng.randrange(25))
            self.rng.choice(events)()
        self.heal()

    def cells_on(self, name):
        return self.nodes[name].cells(COUNT.id).nonzero()


@with_each_pacing
@pytest.mark.parametrize("seed", SEEDS)
def test_with_no_fault_every_count_is_delivered_in_order_and_both_holders_have_it(seed, pacing):
    with contextlib.closing(History(seed, pacing)) as history:
        history.live_through(history.edit, *[history.raise_a_cell, history.take_a_turn] * 2)
        assert history.counts("tenant") == {"entered": history.sent, "delivered": history.sent}
        assert all(each.count == n for flow in history.flows() for n, each in enumerate(flow, 1))
        assert all(flow == sorted(flow) for flow in history.flows())
        assert history.confirmed == list(range(1, len(history.confirmed) + 1))
        owners, standbys = map(history.cells_on, history.holders)
        assert owners == standbys
        assert sum(owners.values()) == history.sent + len(history.confirmed)


@with_each_pacing
@pytest.mark.parametrize("seed", SEEDS)
def test_no_cut_or_crash_repeats_a_count_or_undoes_a_confirmed_write(seed, pacing):
    with contextlib.closing(History(seed, pacing)) as history:
        history.live_through(
            history.cut_a_link,
            history.cut_off_a_switch,
            history.raise_a_cell,
            history.take_a_turn,
            history.heal,
        )
        history.traffic(20)
        history.kill(history.rng.choice("bbd"))
        history.traffic(10)
        history.heal()
        history.raise_a_cell()
        history.traffic(20)
        history.heal()
        assert len([packet for _, packet in history.delivered if packet.number >= history.sent - 20]) == 20
        for flow in history.flows():
            counts = [packet.count for packet in sorted(flow)]
            assert counts == sorted(set(counts))
        assert history.confirmed == sorted(set(history.confirmed))
