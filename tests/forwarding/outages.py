"""Real machines that ride out planned outages under a random schedule, and what they promise meanwhile.

Routes are written as in `tests/model/rideout`: each entry with its hops, the best first, on the node that its
first letter names. `i` is the ingress and `o` the port. `|` divides an ingress's groups. An entry in capitals
runs the segment. With registers, `P` is their owner, `Q` their standby and `w` their arbiter.
"""

import graphlib
import random
from itertools import combinations, permutations

from tasuki.fabric import Endpoint, Fabric, Link, Switch
from tasuki.forwarding import (
    NO_DEPLOYMENT,
    TO_STANDBY,
    Deliver,
    Forward,
    Ingress,
    PacketBatch,
    Phase,
    Progress,
    Purpose,
    Run,
)
from tasuki.forwarding.messages import Barrier, Leave, Rebind, Refuse, Suspend, Suspended, Vacated
from tasuki.forwarding.terms import ReplicaSet
from tasuki.workload import RMT
from tests.forwarding.test_machine import Scene
from tests.support.graphs import COUNT, VNI, Graph
from tests.support.network import Network, frame

NOT_EMPTY = "a packet has come to a switch that has sealed"
STALE = "a packet has come to a tag that was given up"
MISCOUNTED = "the ends of the links disagree with what those have lost"
LOST = "a packet was lost or late with no failure"
REORDERED = "a flow was reordered with no failure"
FALSE_ALARM = "a node reports trouble with no failure"
STALLED = "packets wait, although nothing is cut"
NEVER_EMPTY = "no leaving switch becomes empty"
NEVER_CLOSES = "the generation does not close"
NEVER_RETURNS = "the flows do not return to their first hops"
FORK = "a write that was shown has been lost"

RACKS = {"i": "west", "o": "east"}
FLOWS = (0, 1, 256, 1024)
"""Two for an ingress's second group, and two for its first."""


def node_of(entry):
    return RACKS.get(entry, entry[0].lower())


def parse(text):
    """Returns each entry's groups."""
    pairs = (each.split(">") for each in text.split())
    return {"o": []} | {name: [group.split(",") for group in hops.split("|")] for name, hops in pairs}


def routes_of(text, generation, streams=(), **options):
    """`streams` are the routes of the writes and of the witness, if there are registers."""
    graph = Graph(generation, registers=(COUNT,) if streams else (), **options)
    groups, hops = parse(text), {}
    later = {name: [hop for group in of_entry for hop in group] for name, of_entry in groups.items()}
    for name in graphlib.TopologicalSorter(later).static_order():
        onward = [tuple(map(hops.get, group)) for group in groups[name]]
        if name in RACKS:
            action = Ingress(1, (1 / len(onward),) * len(onward)) if onward else Deliver(2)
            hops[name] = graph.add(RACKS[name], action, dict(enumerate(onward)))
        elif name.islower():
            hops[name] = graph.add(node_of(name), Forward(), {0: onward[0]})
        else:
            by_port = dict(zip((2, TO_STANDBY), onward, strict=False))
            hops[name] = graph.add(node_of(name), Run(0, 1, standby=name == "Q"), by_port)
    for path, purpose in zip(streams, (Purpose.WRITES, Purpose.WITNESS), strict=False):
        graph.stream(path, purpose, arbiter="w")
    graph.earlier_holders = tuple(ReplicaSet(("p", "q"), number, "w") for number in range(1, generation))
    return graph.routes()


def full_mesh(names):
    switches = {name: Switch(name, RMT, "all") for name in sorted(names - {*RACKS.values()})}
    links = tuple(Link(a, b, 1000.0) for a, b in combinations(switches, 2))
    return Fabric(
        "mesh", 48, 1514, switches, links, {r: Endpoint(r, tuple(switches)) for r in RACKS.values()}
    )


class Outages(Scene):
    """Plays the leader, and collects the `broken` promises. `orders` has the switches that are to be out."""

    def __init__(self, text, seed=0, streams=(), *, routes=None):
        self.text, self.streams, self.groups = text, streams, parse(text)
        self.shares = routes or routes_of(text, 1, streams)
        Network.__init__(self, full_mesh(self.shares.keys()))
        self.rng, self.sent, self.committed = random.Random(seed), 0, ()
        self.orders, self.carried, self.crashed, self.broken = {}, set(), set(), set()
        self.outages = self._last_order = 0
        self.has_failed = False
        self.prepare(self.shares)
        self.flip(self.shares)
        self.run(self.rng)

    def _require(self, condition, promise):
        if not condition:
            self.broken.add(promise)

    def step(self, sender, receiver):
        self.judge(sender, receiver, self.queues[sender, receiver][0])
        super().step(sender, receiver)

    def judge(self, sender, receiver, item):
        if isinstance(item, PacketBatch):
            self.carried.add((sender, receiver))
            generation = self.nodes[receiver]._generations.get(1)
            self._require(not (generation and generation.is_sealed), NOT_EMPTY)
        self._require(self.has_failed or not isinstance(item, Refuse), FALSE_ALARM)

    def progress_at(self, name):
        progress = self.nodes[name].progress().get(1)
        self.pump(name)
        return progress

    def is_empty(self, switch):
        progress = switch in self.orders and self.progress_at(switch)
        return bool(progress) and progress.left_for == self.orders[switch]

    # The leader

    def may_do_without(self, switches):
        """Says whether each flow has a path, and each register two members that are joined."""

        def has_a_path(entry):
            groups = self.groups[entry][:1] if entry.isupper() else self.groups[entry]
            return node_of(entry) not in switches and all(any(map(has_a_path, hops)) for hops in groups)

        return has_a_path("i") and len(set(switches).intersection("".join(self.streams))) <= 1

    def order(self, switch):
        self._last_order += 1
        self.orders[switch] = self._last_order
        self.nodes[switch].leave_generations({1: self._last_order})
        self.pump(switch)

    def reprogram(self, switch):
        self.outages += 1
        self.take_down(switch)

    def load(self, switch):
        self.bring_up(switch)
        if self.nodes[switch].unloaded():
            self.install(switch, self.shares[switch])

    def release(self, switch):
        """Ends an outage, or withdraws its order."""
        self.load(switch)
        del self.orders[switch]
        self.nodes[switch].leave_generations({})
        self.pump(switch)

    def lead(self, switches):
        switch = self.rng.choice(switches)
        if switch in self.crashed or len(self.committed) > 1:
            return
        if switch not in self.orders:
            if self.may_do_without({*self.orders, switch}) and self._is_whole(switch):
                self.order(switch)
        elif switch in self.down:
            self.rng.choice((self.load, self.release, self.release))(switch)
        elif self.is_empty(switch):
            self.rng.choice((self.reprogram, self.reprogram, self.release))(switch)
        elif self.rng.random() < 0.15:
            self.release(switch)

    def _is_whole(self, switch):
        """A register's switches leave one at a time."""
        others = set("".join(self.streams)) - {switch} if switch in "".join(self.streams) else ()
        return not any((progress := self.progress_at(name)) and progress.is_mending for name in others)

    def supersede(self):
        """Commits a generation that no node has. Each hears of it in its own time."""
        self.committed = (1, 2)
        self.commit(self.rng.choice(sorted(self.nodes.keys() - self.down)), "tenant", self.committed)

    # Failures

    def cut(self, a, b):
        self.has_failed = True
        super().cut(a, b)

    def crash(self, switch):
        self.crashed.add(switch)
        self.orders.pop(switch, None)
        self.kill(switch)
        self.bring_up(switch)

    def fail(self, kind):
        name = self.rng.choice(sorted(self.fabric.switches))
        if kind == "crash":
            self.crash(name)
            return
        neighbours = sorted(self.nodes[name]._generations[1].neighbours) if self.progress_at(name) else []
        for neighbour in neighbours if kind == "pause" else self.rng.sample(neighbours, bool(neighbours)):
            self.rng.choice((self.cut, self.sever))(name, neighbour)

    def _cut_a_link_with(self, kind):
        for link, queue in self.queues.items():
            if any(isinstance(item, kind) for item in queue):
                self.cut(*link)
                return True
        return False

    # Schedules

    def stir(self, switches, turns, failures=()):
        """Some links are far slower than others for a while, so that packets can overtake."""
        due = {self.rng.randrange(turns): kind for kind in failures}
        slow, aimed_at = set(), None
        for turn in range(turns):
            if due.get(turn) == "cut" and self.rng.random() < 0.5:
                aimed_at = self.rng.choice((Leave, Vacated, Barrier, Suspend, Suspended, Rebind))
            elif turn in due:
                self.supersede() if due[turn] == "commit" else self.fail(due[turn])
            if aimed_at and self._cut_a_link_with(aimed_at):
                aimed_at = None
            draw, name = self.rng.random(), self.rng.choice(sorted(self.nodes))
            if draw < 0.03:
                slow = {link for link in permutations(self.nodes, 2) if self.rng.random() < 0.15}
            elif draw < 0.1:
                self.lead(switches)
            elif draw < 0.25 and len(self.committed) == 1:
                self.traffic(1)
            elif draw < 0.3:
                self.retry(name)
            elif draw < 0.32:
                self.tick(name)
            elif draw < 0.325:
                self.severed.clear()
            elif draw < 0.33:
                self.rest()
            elif links := [link for link in self.busy_links() if link not in slow]:
                self.step(*self.rng.choice(links))
            if not (self.has_failed or len(self.committed) > 1):
                self._require_calm(self.progress_at(name) or Progress(Phase.CLOSED))

    def traffic(self, packets):
        for _ in range(packets):
            self.send_of(self.rng.choice(FLOWS))

    def send_of(self, flow):
        self.send("west", VNI, frame(flow, self.sent))
        self.sent += 1

    def _require_calm(self, progress):
        troubles = (
            progress.cut,
            progress.severed,
            progress.restored,
            progress.lacking,
            progress.took_over - progress.stands_in,
        )
        self._require(not any(troubles), FALSE_ALARM)
        self._require(not progress.buffered, STALLED)

    def rest(self):
        """Lets the nodes do all that they can with no leader, and judges the outcome."""
        self.severed.clear()
        for _ in range(4):
            self.run(self.rng)
            for name in self.nodes:
                self.retry(name)
        self.run(self.rng)
        for _ in range(50 if self.has_failed else 1):
            self.tick_all()
        counts = self.counts("tenant")
        self._require(not self.counts(NO_DEPLOYMENT) and "unknown_tag" not in counts, STALE)
        if self.streams:
            self._require_one_history()
        if not self.has_failed:
            self._require(counts.keys() <= {"entered", "delivered"}, LOST)
            numbers = [[packet.number for packet in flow] for flow in self.flows()]
            self._require(all(flow == sorted(flow) for flow in numbers), REORDERED)
        may_await_a_switch = (
            self.has_failed and self.streams and self.orders
        )  # The holders have changed places.
        if not (self.crashed or may_await_a_switch) and len(self.committed) == 1:
            self._require(not any(node.waiting_packets() for node in self.nodes.values()), STALLED)
            self._require(self.has_failed or len(self.delivered) == self.sent, LOST)
            self._require(not self.orders or any(map(self.is_empty, self.orders)), NEVER_EMPTY)

    def _require_one_history(self):
        for flow in self.flows():
            met = sorted((packet.number, packet.steps[0].counts["count"]) for packet in flow)
            counts = [count for _, count in met]
            self._require(counts == sorted(set(counts)), FORK)
            self._require(self.has_failed or counts == list(range(1, len(counts) + 1)), FORK)

    def finish(self):
        self.rest()
        for switch in self.rng.sample(sorted(self.orders), len(self.orders)):
            self.release(switch)
            self.run(self.rng, steps=self.rng.randrange(20))
        self.rest()
        if len(self.committed) > 1:
            for name in self.nodes:
                self.commit(name, "tenant", self.committed)
            self.rest()
            progress = self.progress(1).values()
            is_stuck = self.has_failed and any(each.buffered for each in progress)
            self._require(is_stuck or all(each.phase is Phase.CLOSED for each in progress), NEVER_CLOSES)
        elif not self.crashed:
            self._require_return()
        return self.broken

    def _require_return(self):
        progress = self.progress(1).values()
        self._require(
            not any(each.away or each.down or each.left_for or each.is_mending for each in progress),
            NEVER_RETURNS,
        )
        lost = [packets for each in progress for packets in each.restored.values()]  # At both ends of a link.
        self._require(sum(lost) == 2 * sum(each.balance for each in progress), MISCOUNTED)
        self._require(min(lost, default=0) >= 0, MISCOUNTED)
        if not self.has_failed:
            self.carried.clear()
            self.traffic(16)
            self.rest()
            self._require(self.carried <= self._first_links("i"), NEVER_RETURNS)
            self._require(not any(node.needs_retry for node in self.nodes.values()), NEVER_RETURNS)

    def _first_links(self, entry):
        firsts = [hops[0] for hops in (self.groups[entry][:1] if entry.isupper() else self.groups[entry])]
        return {(node_of(entry), node_of(hop)) for hop in firsts}.union(*map(self._first_links, firsts))
