"""Assigns nodes to controllers, builds the messages for them, and filters stale reports. No I/O.

Each time a node is assigned to a controller, its *assignment* number rises, and the controller bids for the
node with (epoch, assignment). So the node obeys only its latest controller, and the leader accepts only
reports that carry the node's current assignment. Every such report was made after all reports accepted
earlier, which keeps a node's reports in order across takeovers.

A node that one controller cannot reach may still be reachable from another. So the node is *offered* to each
controller in turn, and goes to the first that reaches it. It is then offered to its home controller until the
home controller reaches it again.

An offer costs the node a handshake, and a second one if it changes hands. A machine that returns must spend
its cores on its own controllers. So a *silent machine*, of which no node is in reach, has one node offered at
a time. Its other nodes are offered only once they have stopped returning by themselves.
"""

import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Mapping, Sequence
from dataclasses import dataclass, field, fields
from operator import attrgetter

from tasuki.control.domain import messages
from tasuki.control.domain.messages import FromLeader, PackedRoutes
from tasuki.fabric import Fabric
from tasuki.forwarding import NodeConfig, NodeRoutes
from tasuki.forwarding.patches import patch_between

_OFFER_EVERY_S = 0.5
# For a node that is dead, or that works and is only away from home.
_OFFER_RARELY_S = 5.0
_REMINDERS_AT_ONCE, _ROUNDS_OF_REMINDERS = 64, 12
_NO_CONFIG = NodeConfig(boot="", revision=0)
_all_but_the_routes = attrgetter(
    *(each.name for each in fields(NodeConfig) if each.name not in ("revision", "routes", "commits"))
)


@dataclass(slots=True)
class _Offers:
    """The offers of one node: how often they are made, how many there have been, and when the last was."""

    every_s: float
    is_silent: bool
    made: int = 0
    last_s: float = -math.inf


@dataclass(slots=True)
class _SilentMachine:
    """The fewest of its nodes that have been silent since all were, and when one was last offered or back."""

    fewest_silent: int
    turn: int = 0
    last_s: float = -math.inf


@dataclass(slots=True)
class _Assignment:
    """Where a node is now, and what its controller was last sent."""

    controller: str
    number: int
    sent: NodeConfig = _NO_CONFIG
    routes: Mapping[int, NodeRoutes] = field(default_factory=dict)


class Assignments:
    """One leader's assignments of nodes to controllers.

    `send` takes a controller and a message, which it delivers in order or not at all.

    If the fabric has ever changed, `cabled` is the fabric that the nodes are to be told of.
    """

    def __init__(
        self,
        fabric: Fabric,
        controllers: Collection[str],
        send: Callable[[str, FromLeader], None],
        cabled: Fabric | None = None,
        *,
        absent: Collection[str] = (),
    ) -> None:
        self.latest = 0
        self._send = send
        self._cabled = cabled
        self._homes = homes(fabric, controllers)
        self._starting = set(controllers).difference(absent)
        self._absent = frozenset(absent)
        self._heard_s: dict[str, float] = {}
        self._configs: dict[str, NodeConfig] = {}
        self._to_remind: dict[str, None] = {}
        self._assigned: dict[str, _Assignment] = {}
        self._offers: dict[str, _Offers] = {}
        self._machines = fabric.machines
        self._machine_sizes = Counter(fabric.machines.values())
        self._silent_machines: dict[str, _SilentMachine] = {}
        self._unreported_since_s = dict.fromkeys(self._homes, -math.inf)

    # Controllers

    def join(self, controller: str, now_s: float) -> None:
        self._heard_s[controller] = now_s
        self._starting.discard(controller)
        self._share_out()

    def heard(self, controller: str, now_s: float) -> None:
        if controller in self._heard_s:
            self._heard_s[controller] = now_s

    def lose(self, controller: str) -> None:
        heard_s = self._heard_s.pop(controller)
        for node, assignment in list(self._assigned.items()):
            if assignment.controller == controller:
                del self._assigned[node]
                self._offers.pop(node, None)
                self._unreported_since_s.setdefault(node, heard_s)
        self._share_out()

    def end_grace(self) -> None:
        """Stop keeping their own shares for the controllers that have not joined yet."""
        self._starting.clear()
        self._share_out()

    def controller_of(self, node: str) -> str | None:
        return self._assigned[node].controller if node in self._assigned else None

    def is_dialling(self, controller: str) -> bool:
        """Say whether a controller has been given nodes of which it has not yet reported."""
        return any(self.controller_of(node) == controller for node in self._unreported_since_s)

    def heard_until_s(self) -> float:
        """Return the time up to which no news can be stuck in a silent controller, or between two."""
        return min([*self._heard_s.values(), *self._unreported_since_s.values()], default=-math.inf)

    # Nodes

    def configure(
        self, configs: Mapping[str, NodeConfig], *, is_urgent: bool = True, at_rest: Container[str] = ()
    ) -> None:
        """Unless it `is_urgent`, a controller may put off a config that `_is_routine`.

        A node that is `at_rest` probably has its config from an earlier leader. It is only *reminded* of
        that, by and by, since a write to every node would keep the controllers from all else for a second.
        """
        for node, config in configs.items():
            earlier, self._configs[node] = self._configs.get(node), config
            if earlier is None and node in at_rest:
                self._to_remind[node] = None
            elif config != earlier or node in self._to_remind:
                self._send_config(node, is_urgent=is_urgent)

    def send_reminders(self) -> None:
        """Send some of the configs that were put off. Call this a few times a second."""
        count = max(_REMINDERS_AT_ONCE, math.ceil(len(self._homes) / _ROUNDS_OF_REMINDERS))
        for node in list(itertools.islice(self._to_remind, count)):
            self._send_config(node, is_urgent=False)

    def heeds(self, report: messages.ReportPatch) -> bool:
        """Say whether a report is from the node's present controller. An earlier one's may be older news."""
        assignment = self._assigned.get(report.node)
        if assignment is None or assignment.number != report.assignment:
            return False
        self._unreported_since_s.pop(report.node, None)
        return True

    def note_reach(self, report: messages.ReportPatch) -> None:
        """Begin or end a node's offers, after a report that is heeded."""
        node, earlier = report.node, self._offers.get(report.node)
        if report.encoded is None:
            self._offers[node] = _Offers(
                _OFFER_RARELY_S if report.is_dead else _OFFER_EVERY_S, is_silent=True
            )
        elif earlier and self.controller_of(node) == self._homes[node]:
            del self._offers[node]
        elif earlier:
            earlier.every_s, earlier.is_silent = _OFFER_RARELY_S, False

    def make_offers(self, now_s: float) -> None:
        """Offer nodes to other controllers, where an offer is due. Call this a few times a second."""
        put_off = self._put_off_by_their_machines(now_s)
        for node, offers in self._offers.items():
            if node in put_off:
                continue
            assignment = self._assigned[node]
            wanted = self._heard_s.keys() if offers.is_silent else self._heard_s.keys() & {self._homes[node]}
            others = sorted(wanted - {assignment.controller})
            if others and now_s >= offers.last_s + offers.every_s:
                turn = zlib.crc32(node.encode()) + offers.made
                self._send(others[turn % len(others)], messages.OfferNode(node, assignment.number))
                offers.made, offers.last_s = offers.made + 1, now_s

    def _put_off_by_their_machines(self, now_s: float) -> set[str]:
        """Return the nodes of silent machines that have no turn now."""
        silent, put_off = defaultdict[str, list[str]](list), set[str]()
        for node, offers in self._offers.items():
            if offers.is_silent and node in self._machines:
                silent[self._machines[node]].append(node)
        earlier, self._silent_machines = self._silent_machines, {}
        for name, nodes in silent.items():
            is_silent = len(nodes) == self._machine_sizes[name]
            machine = earlier.get(name) or _SilentMachine(len(nodes))
            is_due = now_s >= machine.last_s + _OFFER_EVERY_S
            if is_silent and is_due:
                machine = _SilentMachine(len(nodes), machine.turn + 1, now_s)
                del nodes[machine.turn % len(nodes)]
            elif len(nodes) < machine.fewest_silent:
                machine.fewest_silent, machine.last_s = len(nodes), now_s
            elif is_due:
                continue
            self._silent_machines[name] = machine
            put_off.update(nodes)
        return put_off

    def hand_over(self, node: str, assignment: int, controller: str) -> None:
        """Give a node to a controller that has reached it, unless the offer no longer stands."""
        offers, present = self._offers.get(node), self._assigned.get(node)
        if (
            offers is None
            or present is None
            or present.number != assignment
            or controller not in self._heard_s
        ):
            return
        if offers.is_silent or controller == self._homes[node]:
            self._send(present.controller, messages.ReleaseNodes((node,)))
            self._unreported_since_s.setdefault(node, self._heard_s[present.controller])
            self._assign(controller, [node])

    def _share_out(self) -> None:
        """Send nodes home where they can go. Any other stays where it is, or gets a stand-in."""
        alive, expected = sorted(self._heard_s), sorted(self._starting.union(self._heard_s))
        moves: dict[str, list[str]] = defaultdict(list)
        releases: dict[str, list[str]] = defaultdict(list)
        for node, home in self._homes.items():
            present = self.controller_of(node)
            if present is None and alive and home not in self._starting:
                # Controllers that are about to join count too, or the first to join would dial every absent
                # controller's nodes.
                takers = expected if home in self._absent else alive
                if (taker := home if home in alive else stand_in(node, takers)) in alive:
                    moves[taker].append(node)
            elif present is not None and present != home and home in alive and node not in self._offers:
                releases[present].append(node)
                moves[home].append(node)
                self._unreported_since_s.setdefault(node, self._heard_s[present])
        for controller, nodes in releases.items():
            self._send(controller, messages.ReleaseNodes(tuple(nodes)))
        for controller, nodes in moves.items():
            self._assign(controller, nodes)

    def _assign(self, controller: str, nodes: list[str]) -> None:
        self.latest += 1
        cabling = {node: self._cabled.cabling(node) for node in nodes} if self._cabled else {}
        self._send(controller, messages.AssignNode(self.latest, tuple(nodes), cabling))
        for node in nodes:
            self._assigned[node] = _Assignment(controller, self.latest)
            self._send_config(node)

    def _send_config(self, node: str, *, is_urgent: bool = True) -> None:
        self._to_remind.pop(node, None)
        config, assignment = self._configs.get(node), self._assigned.get(node)
        if config is None or assignment is None:
            return
        sent, earlier = assignment.sent, assignment.routes
        wanted = {each.generation: each for each in config.routes}
        assignment.sent, assignment.routes = config, wanted
        added, removed = sorted(wanted.keys() - earlier.keys()), sorted(earlier.keys() - wanted.keys())
        routes = dict.fromkeys(removed) | {number: PackedRoutes.of(wanted[number]) for number in added}
        message = messages.Configure(
            node=node,
            boot=config.boot,
            revision=config.revision,
            routes=routes,
            commits=patch_between(sent.commits, config.commits),
            reprogram=config.reprogram,
            forget=config.forget,
            senders=config.senders,
            invited=config.invited,
            sweeps=config.sweeps,
            probes=config.probes,
            kept_registers=config.kept_registers,
            ports=config.ports,
            transfers=config.transfers,
            closed=config.closed,
            leaving=config.leaving,
            is_urgent=is_urgent,
            can_wait=not (is_urgent or added) and _is_routine(sent, config, [earlier[n] for n in removed]),
        )
        self._send(assignment.controller, message)


def _is_routine(sent: NodeConfig, config: NodeConfig, removed: Sequence[NodeRoutes]) -> bool:
    """Say whether a config only commits, or removes once closed, routes that merely cross the switch.

    Such a switch hears of a commit from its neighbours, as it spreads from the racks and the hosts. The room
    of closed routes is needed only by new routes, and the removal is then sent with them.
    """
    if _all_but_the_routes(config) != _all_but_the_routes(sent):
        return False
    if any(each.generation not in sent.commits.get(each.deployment, ()) for each in removed):
        return False
    committing = patch_between(sent.commits, config.commits)
    changed = [*removed, *(each for each in config.routes if each.deployment in committing)]
    return all(each.only_forwards for each in changed)


def homes(fabric: Fabric, controllers: Collection[str]) -> dict[str, str]:
    """Give equal shares, each domain in one if possible. An endpoint goes with its first switch."""
    domains = {name: switch.domain for name, switch in fabric.switches.items()}
    domains |= {name: domains[endpoint.switches[0]] for name, endpoint in fabric.endpoints.items()}
    nodes = sorted(domains, key=lambda node: (domains[node], node))
    names = sorted(controllers)
    return {node: names[index * len(names) // len(nodes)] for index, node in enumerate(nodes)}


def stand_in(node: str, alive: Sequence[str]) -> str:
    """Pick a live controller for a lost controller's node, so that the nodes spread evenly."""
    return alive[zlib.crc32(node.encode()) % len(alive)]
