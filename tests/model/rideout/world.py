"""Joins the nodes by ordered links, lets a leader and failures act on them, and judges each state.

Any step may be put off for any time, so slow nodes and short pauses need no step of their own. Nor does the
leader's death: every state in which the nodes have come to rest is judged, whatever the leader has yet to do.
"""

import copy
from collections.abc import Iterator
from typing import NamedTuple

from tests.model.rideout.node import Node
from tests.model.rideout.state import END, Link, Message, Planted, Stage, parse_routes

NOT_EMPTY = "a packet has come to a switch that was said to be empty"
STALE = "a packet has come to a tag that was given up, and may be another generation's"
MISCOUNTED = "the ends of a link disagree with what it has lost"
LOST = "a packet was lost with no failure"
REORDERED = "a flow was reordered with no failure"
FALSE_CUT = "a node reports a cut with no failure"
STALLED = "a packet has no hop, with no failure"
NEEDS_A_LEADER = "packets wait for a leader, although every cut has healed"
NEVER_EMPTY = "no leaving switch becomes empty"
NEVER_CLOSES = "the generation does not close"
NEVER_RETURNS = "the flows do not return to their first hops"

FAILURES = ("cut", "pause", "crash", "time-out")
"""A pause outlasts the fence time, and so ends all of a node's sessions. A time-out ends a barrier early."""


class State(NamedTuple):
    """`nodes` has the number of each node's state, and `wires` what is in flight each way on each link.

    `entered` and `delivered` have each flow's last number, and `lost` one link for each lost packet.
    """

    nodes: tuple[int, ...]
    wires: tuple[tuple[Message, ...], ...]
    entered: tuple[int, ...]
    delivered: tuple[int, ...]
    outages_left: str
    withdrawals_left: int
    failures: int = 0
    lost: tuple[str, ...] = ()
    is_committed: bool = False
    violation: str | None = None


class Step(NamedTuple):
    kind: str
    node: str = ""
    detail: object = ""
    message: object = ""

    def __repr__(self) -> str:
        return " ".join(str(each) for each in (self.node, self.kind, self.detail, self.message) if each != "")


class RideOut:
    """The leader takes out each switch in `outages` once, in any order, and together if it finds paths.

    It may withdraw an order and give it again, and with `commit` it may supersede the generation.
    """

    def __init__(
        self,
        routes: str,
        outages: str,
        *,
        packets: int = 2,
        withdrawals: int = 0,
        commit: bool = False,
        failures: int = 0,
        kinds: tuple[str, ...] = FAILURES,
        checks_paths: bool = True,
        planted: Planted | None = None,
    ) -> None:
        self._routes = parse_routes(routes)
        self._packets, self._commit, self._failures, self._kinds = packets, commit, failures, kinds
        self._planted = planted
        self._checks_paths = checks_paths and planted is not Planted.NO_CHECK_OF_PATHS
        nodes = [Node(name, self._routes, planted) for name in sorted({each[0] for each in self._routes})]
        self._index = {node.name: at for at, node in enumerate(nodes)}
        ends = [(node.name, peer) for node in nodes for peer in node.links]
        self._wire = {each: at for at, each in enumerate(ends)}
        self._flows = [name for node in nodes for name, entry in node.entries.items() if not entry.sources]
        # A node has far fewer states than the world, so its states are numbered and its moves are cached.
        self._nodes: list[Node] = []
        self._numbers: dict[tuple, int] = {}
        self._moves: dict[tuple, tuple] = {}
        self._unrouted: list[list[str]] = []
        zeros = (0,) * len(self._flows)
        numbers = tuple(map(self._number, nodes))
        self.start = State(numbers, ((),) * len(ends), zeros, zeros, outages, withdrawals)

    # Steps

    def steps(self, state: State) -> Iterator[Step]:
        nodes = [self._nodes[number] for number in state.nodes]
        yield from self._steps_of_nodes(state, nodes)
        yield from self._steps_of_the_leader(state, nodes)
        for flow, entered in zip(self._flows, state.entered, strict=True):
            rack = nodes[self._index[flow[0]]]
            if entered < self._packets and rack.entries and not rack.is_superseded:
                yield Step("admits a packet at", rack.name, flow)
        if state.failures < self._failures:
            yield from (step for step in self._failures_of(nodes) if step.kind in self._kinds)
        if self._planted is Planted.BARRIER_TIMES_OUT:
            moving = (step for step in self._failures_of(nodes) if step.kind == "time-out")
            yield from (step._replace(kind="loses patience at") for step in moving)

    def _steps_of_nodes(self, state: State, nodes: list[Node]) -> Iterator[Step]:
        """Lists the steps that need no leader, and are all taken in the end."""
        for (sender, receiver), wire in zip(self._wire, state.wires, strict=True):
            if wire:
                yield Step("hears from", receiver, sender, wire[0])
        for node, number in zip(nodes, state.nodes, strict=True):
            if node.stage is Stage.OUT:
                yield Step("takes its tags back", node.name)
            for peer, link in node.links.items():
                if link is Link.DOWN and node.makes_promises and self._answers(nodes[self._index[peer]]):
                    yield Step("recalls", node.name, peer)
            if state.is_committed and node.entries:
                if node.is_superseded:
                    yield from (Step("resumes", node.name, entry) for entry in self._unrouted[number])
                elif self._unrouted[number] or self._heeds_a_commit(node):
                    yield Step("hears the commit", node.name)

    def _answers(self, node: Node) -> bool:
        return node.stage is not Stage.OUT or self._planted is Planted.UNBINDS_IN_THE_OUTAGE

    def _heeds_a_commit(self, node: Node) -> bool:
        """A commit changes nothing on a switch whose links are all up, so such a switch hears it later."""
        is_an_ingress = not node.entries.keys().isdisjoint(self._flows)
        return is_an_ingress or any(link not in (Link.UP, Link.GONE) for link in node.links.values())

    def _steps_of_the_leader(self, state: State, nodes: list[Node]) -> Iterator[Step]:
        away = {node.name for node in nodes if node.stage is not Stage.SERVING}
        for switch in sorted(set(state.outages_left) - away):
            if not self._checks_paths or all(self._has_a_path(flow, away | {switch}) for flow in self._flows):
                yield Step("is told to leave", switch)
        for node in nodes:
            if node.stage is Stage.EMPTY:
                yield Step("is reprogrammed", node.name)
            if state.withdrawals_left and Stage.LEAVING <= node.stage <= Stage.EMPTY:
                yield Step("is told to stay", node.name)
        if self._commit and not state.is_committed:
            yield Step("the leader commits")

    def _has_a_path(self, entry: str, away: set[str]) -> bool:
        hops = self._routes[entry]
        return entry[0] not in away and (not hops or any(self._has_a_path(hop, away) for hop in hops))

    def _failures_of(self, nodes: list[Node]) -> Iterator[Step]:
        for node in nodes:
            if node.stage is not Stage.CRASHED:
                yield Step("crash", node.name)
            if node.entries:
                yield Step("pause", node.name)
                yield from (Step("cut", node.name, peer) for peer in node.links if node.name < peer)
            yield from (Step("time-out", node.name, name) for name, e in node.entries.items() if e.is_moving)

    # What steps do

    def after(self, state: State, step: Step) -> State:
        kind, node, detail, message = step
        if kind in FAILURES:
            state = state._replace(failures=state.failures + 1)
        match kind:
            case "hears from":
                at = self._wire[detail, node]
                state = state._replace(wires=_with(state.wires, at, state.wires[at][1:]))
                return self._act(state, node, "receive", detail, message)
            case "admits a packet at":
                at = self._flows.index(detail)
                state = state._replace(entered=_with(state.entered, at, state.entered[at] + 1))
                return self._act(state, node, "enter", detail, state.entered[at])
            case "is told to leave":
                return self._act(
                    state._replace(outages_left=state.outages_left.replace(node, "", 1)), node, "leave"
                )
            case "is told to stay":
                again = "".join(sorted(state.outages_left + node))
                state = state._replace(outages_left=again, withdrawals_left=state.withdrawals_left - 1)
                return self._act(state, node, "stay")
            case "the leader commits":
                return state._replace(is_committed=True)
            case "is reprogrammed" | "crash":
                state = self._act(state, node, "lose_routes", Stage.CRASHED if kind == "crash" else Stage.OUT)
                return self._end_sessions(state, node, self._node(state, node).links)
            case "pause" | "cut":
                return self._end_sessions(state, node, detail or self._node(state, node).links)
        return self._act(state, node, _EVENTS[kind], *detail.split())

    def _end_sessions(self, state: State, node: str, peers) -> State:
        """What is in flight is lost. Each end learns of it in its own time, unless that changes nothing."""
        wires, lost = list(state.wires), list(state.lost)
        for peer in peers:
            for sender, receiver in ((node, peer), (peer, node)):
                at = self._wire[sender, receiver]
                lost += [_link(node, peer) for message in wires[at] if message.kind == "packet"]
                is_news = self._node(state, receiver).links[sender] not in (Link.AWAY, Link.GONE)
                wires[at] = (END,) if is_news else ()
        return state._replace(wires=tuple(wires), lost=tuple(sorted(lost)))

    def _act(self, state: State, name: str, *event) -> State:
        at = self._index[name]
        if (move := self._moves.get(key := (state.nodes[at], event))) is None:
            move = self._moves[key] = self._move(*key)
        number, sent, noted = move
        wires, lost = state.wires, state.lost
        for peer, message in sent:
            if END not in wires[self._wire[peer, name]]:
                wires = _with(wires, out := self._wire[name, peer], (*wires[out], message))
            elif message.kind == "packet":
                lost = tuple(sorted((*lost, _link(name, peer))))
        state = state._replace(nodes=_with(state.nodes, at, number), wires=wires, lost=lost)
        for note in noted:
            state = self._judge(state, name, note)
        return state

    def _move(self, number: int, event: tuple) -> tuple:
        node = copy.deepcopy(self._nodes[number], {id(self._routes): self._routes})
        getattr(node, event[0])(*event[1:])
        node.settle()
        sent, noted, node.sent, node.noted = node.sent, node.noted, [], []
        return self._number(node), sent, noted

    def _number(self, node: Node) -> int:
        number = self._numbers.setdefault(node.key(), len(self._nodes))
        if number == len(self._nodes):
            self._nodes.append(node)
            holding = (entry for entry in node.entries.values() if entry.held)
            self._unrouted.append([entry.name for entry in holding if not node.next_hop(entry)])
        return number

    def _node(self, state: State, name: str) -> Node:
        return self._nodes[state.nodes[self._index[name]]]

    # Promises

    def _judge(self, state: State, node: str, note: tuple) -> State:
        violation = None
        match note:
            case ("not empty",):
                violation = NOT_EMPTY
            case ("stale",):
                violation = STALE
            case ("counted", peer, packets) if packets != state.lost.count(_link(node, peer)):
                violation = MISCOUNTED
            case _ if state.failures:
                pass
            case ("lost",):
                violation = LOST
            case ("cut",):
                violation = FALSE_CUT
            case ("delivered", flow, number):
                at = self._flows.index(flow)
                violation = REORDERED if number != state.delivered[at] + 1 else None
                state = state._replace(delivered=_with(state.delivered, at, number))
        return state._replace(violation=violation) if violation else state

    def violation(self, state: State) -> str | None:
        if state.violation:
            return state.violation
        if not state.failures and state.lost:
            return LOST
        if not state.failures and any(self._unrouted[number] for number in state.nodes):
            return STALLED
        nodes = [self._nodes[number] for number in state.nodes]
        return None if any(self._steps_of_nodes(state, nodes)) else self._violation_at_rest(state, nodes)

    def _violation_at_rest(self, state: State, nodes: list[Node]) -> str | None:
        stages = {node.stage for node in nodes}
        entries = [(node, entry) for node in nodes for entry in node.entries.values()]
        if not state.failures and state.delivered != state.entered:
            return LOST
        if state.is_committed and not all(entry.is_closed for _, entry in entries):
            return NEVER_CLOSES
        if Stage.CRASHED in stages and not state.is_committed:
            return None  # A crash needs a repair, which is a commit.
        if any(entry.held for _, entry in entries):
            return NEEDS_A_LEADER
        if Stage.SEALED in stages or (Stage.LEAVING in stages and Stage.EMPTY not in stages):
            return NEVER_EMPTY
        if stages == {Stage.SERVING} and not state.is_committed:
            are_links_up = all(link is Link.UP for node in nodes for link in node.links.values())
            if not are_links_up or any(
                each.asked or each.used not in ("", *each.hops[:1]) for _, each in entries
            ):
                return NEVER_RETURNS
        return None


_EVENTS = {
    "recalls": "recall",
    "resumes": "resume",
    "hears the commit": "hear_commit",
    "takes its tags back": "take_tags_back",
    "time-out": "time_out",
    "loses patience at": "time_out",
}


def _link(one: str, other: str) -> str:
    return min(one, other) + max(one, other)


def _with(things: tuple, at: int, thing) -> tuple:
    return (*things[:at], thing, *things[at + 1 :])
