"""Turns each entry, as it is at present, into a rule of the packet loop."""

from collections.abc import Mapping
from operator import attrgetter

from tasuki.fabric import Port
from tasuki.forwarding.entries import TO_STANDBY, Arbiter, Deliver, Export, Import, Ingress, Run
from tasuki.forwarding.flows import share_bounds
from tasuki.forwarding.machine.next_hops import NextHopGroup
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.marks import NO_GROUP, Ordering, copy_bits
from tasuki.forwarding.packets import (
    GATE_OUTLETS,
    LARGEST_PACKET_BYTES,
    MOST_EXCESS_S,
    NO_ROUTE_OUTLET,
    RELEASED,
    TAGS,
    GroupExit,
    IngressRule,
    Loop,
    Rule,
    SharedExit,
)
from tasuki.p4 import PASS_PORT, is_added

OWN_OUTLETS = TAGS
"""Outlets below this are links. The one at `OWN_OUTLETS + tag` keeps an entry's packets on this node."""
HOST_OUTLETS = OWN_OUTLETS + TAGS
"""The one at `HOST_OUTLETS + tag` takes a `Deliver` entry's packets out of the fabric."""
BACKLOG_OUTLET = HOST_OUTLETS + TAGS
_shared_exit = attrgetter("exit")


class Rules:
    """`deliveries` has the port of each outlet that leads to a host.

    `entrances` has the `Ingress` that takes each VNI's packets. A CPU port, which has no VNI, is listed
    under its deployment. `announced_users` has the deployment that the last config named for each VNI.
    """

    def __init__(self, loop: Loop, links: LinkStates, marks: Marks) -> None:
        self.deliveries: dict[int, Port] = {}
        self.entrances: dict[int | str, Vertex] = {}
        self.announced_users: Mapping[int, str] = {}
        self._loop, self._links, self._marks = loop, links, marks

    def open(self, vertex: Vertex) -> None:
        """Sets an entry's rule for its present sources, hops and hold."""
        action = vertex.entry.action
        senders = vertex.sources.keys() - vertex.generation.dead
        sources = frozenset([RELEASED, *(self._links.numbers[sender] for sender in senders)])
        if isinstance(action, Ingress):
            self._set_entrance(vertex)
        elif vertex.holding or vertex.duty is not Duty.RUN:
            self._loop.set_rule(
                vertex.tag, Rule(sources, {0: GroupExit(OWN_OUTLETS + vertex.tag, vertex.tag)})
            )
        elif isinstance(action, Deliver):
            self.deliveries[HOST_OUTLETS + vertex.tag] = vertex.port
            self._loop.set_rule(
                vertex.tag, Rule(sources, {0: GroupExit(HOST_OUTLETS + vertex.tag, vertex.tag)})
            )
        elif isinstance(action, Run):
            self._loop.set_rule(vertex.tag, self._running_rule(vertex, action, sources))
        elif not isinstance(action, Export | Import | Arbiter):
            self._loop.set_rule(vertex.tag, Rule(sources, self._exits(vertex)))

    def open_to_its_backlog(self, entrance: Vertex) -> None:
        """Has a port's packets take the groups of this `Ingress`, until the port's entrance is opened."""
        self._set_ingress(entrance, self._exits(entrance))

    def forget(self, vertex: Vertex) -> None:
        self._loop.set_rule(vertex.tag, None)
        self.deliveries.pop(HOST_OUTLETS + vertex.tag, None)
        if isinstance(vertex.entry.action, Ingress):
            self.release_port(vertex)

    def release_port(self, entrance: Vertex) -> None:
        """Takes an `Ingress` off its port, if it has it. What comes on its VNI is then a stray."""
        if self.entrances.get(entrance.entrance_key) is entrance:
            del self.entrances[entrance.entrance_key]
            if entrance.vni is not None:
                self._loop.set_ingress(entrance.vni, None)

    def has_lost_its_vni(self, entrance: Vertex) -> bool:
        """Whether an `Ingress` is superseded, and its VNI has been announced for another deployment."""
        if entrance.has_input or entrance.vni is None:
            return False
        return self.announced_users.get(entrance.vni) not in (None, entrance.generation.routes.deployment)

    def exit(self, group: NextHopGroup) -> GroupExit:
        """Chains a group's live hops, so that the loop can turn to the next as soon as a link dies."""
        exit_, hops = None, group.ways()
        first = hops.index(chosen) if (chosen := group.next_hop()) else 0
        if chosen:
            group.use(chosen)
        for hop in reversed(hops[first:]):
            tag = group.generation.tag_of(hop)
            exit_ = GroupExit(
                self._links.numbers[hop.node], tag, self._links.most_bytes[hop.node], backup=exit_
            )
        return exit_ or _to_buffer(group)

    def _running_rule(self, vertex: Vertex, run: Run, sources: frozenset[int]) -> Rule:
        routes = vertex.generation.routes
        ordering = Ordering(
            tuple(self._marks.table(each.id) for each in vertex.registers if not is_added(each.name)),
            run.earlier_passes,
            next(iter(vertex.ordered_groups), NO_GROUP),
            copy_bits(routes.copying_steps) if run.segment in routes.allowances else 0,
            sees_flows=not (run.segment or run.earlier_passes or run.in_port == routes.cpu_port),
        )
        return Rule(
            sources,
            self._exits(vertex),
            vertex.runner,
            run.in_port,
            vertex.generation.allowances.get(run.segment),
            may_defer=True,
            sheds_excess=vertex.deferred_s > MOST_EXCESS_S or bool(vertex.gate and vertex.gate.is_slow),
            large_bytes=_large_bytes(vertex, run),
            ordering=ordering,
            holder=vertex.holder,
            ways_out=self._ways_out(vertex) if vertex.is_last_segment else None,
            shared_exits=self._exits_to_ports(vertex),
        )

    def _ways_out(self, last: Vertex) -> tuple[GroupExit, ...]:
        endpoints = self._links.endpoints
        hops = last.ways_to_switches(endpoints) if any(each in endpoints for each in last.sources) else ()
        return tuple(GroupExit(self._links.numbers[hop.node], last.generation.tag_of(hop)) for hop in hops)

    def _exits(self, vertex: Vertex) -> dict[int, GroupExit | None]:
        """A group's new packets queue behind any that it has buffered."""
        return {
            group.number: self._exit_of(vertex, group, is_behind=group.number in vertex.buffered)
            for group in vertex.own_groups
            if group.number != TO_STANDBY
        }

    def _exits_to_ports(self, vertex: Vertex) -> list[SharedExit]:
        table = vertex.generation.groups
        for group in table.unrouted_of(vertex):
            table.set_exit(group, SharedExit.of(group.number, self._exit_of(vertex, group)))
        exits = list(map(_shared_exit, vertex.port_groups))
        if not vertex.buffered:
            return exits
        return [
            SharedExit.of(each.group, self._exit_of(vertex, vertex.groups[each.group], is_behind=True))
            if each.group in vertex.buffered
            else each
            for each in exits
        ]

    def _exit_of(self, vertex: Vertex, group: NextHopGroup, *, is_behind: bool = False) -> GroupExit | None:
        if vertex.drops(group.number):
            return None
        leads_on = not is_behind and _leads_on(vertex, group.number)
        return _through_gate(vertex, self.exit(group) if leads_on else _to_buffer(group))

    def _set_entrance(self, vertex: Vertex) -> None:
        """Gives a port to an entry, unless a newer one has it.

        A superseded entry keeps its port, so as to count its tenant's drops, until another entry takes it or
        its VNI changes hands.
        """
        if self.has_lost_its_vni(vertex):
            self.release_port(vertex)
            return
        holder = self.entrances.get(vertex.entrance_key, vertex)
        if holder.has_input and (not vertex.has_input or holder.generation.number > vertex.generation.number):
            return
        self.entrances[vertex.entrance_key] = vertex
        if not vertex.has_input:
            self._set_ingress(vertex, {})
        elif vertex.has_backlog:
            self._set_ingress(
                vertex, dict.fromkeys(vertex.entry.groups, GroupExit(BACKLOG_OUTLET, vertex.tag))
            )
        else:
            self._set_ingress(vertex, self._exits(vertex))

    def _set_ingress(self, vertex: Vertex, exits: dict[int, GroupExit | None]) -> None:
        action, routes = vertex.entry.action, vertex.generation.routes
        if vertex.vni is None:
            self._loop.set_rule(vertex.tag, Rule(frozenset([RELEASED]), exits))
        elif isinstance(action, Ingress):
            leases = vertex.leases if vertex.has_input else None
            rule = IngressRule(
                vertex.tag,
                share_bounds(action.shares),
                exits,
                routes.tenant_mtu_bytes,
                too_big=OWN_OUTLETS + vertex.tag,
                growth_bytes=routes.growth_bytes,
                lanes=vertex.lanes,
                lease_ends=leases.ends if leases else None,
                renewals=leases.renewals if leases else None,
                tenant=routes.tenant,
            )
            self._loop.set_ingress(vertex.vni, rule)


def _to_buffer(group: NextHopGroup) -> GroupExit:
    """A packet that stays on this node goes by its origin, so any entry's tag will do."""
    return GroupExit(NO_ROUTE_OUTLET, group.users[0].tag)


def _through_gate(vertex: Vertex, exit_: GroupExit) -> GroupExit:
    if vertex.gate is None:
        return exit_
    return GroupExit(GATE_OUTLETS + vertex.holder, vertex.holder, exit_.most_bytes, backup=exit_)


def _leads_on(vertex: Vertex, group: int) -> bool:
    """The loop itself holds a VNI's packets for as long as their lease has merely run out."""
    if vertex.vni is None:
        return vertex.may_send(group)
    return bool(vertex.next_hop(group)) and not vertex.is_denied(group)


def _large_bytes(vertex: Vertex, run: Run) -> int:
    """Returns the size above which a frame that leaves this entry may yet outgrow a link.

    It may in a later step. After the last it may too, if it gets its link only once it has waited.
    """
    routes = vertex.generation.routes
    if not routes.segment_hosts:
        return LARGEST_PACKET_BYTES
    is_last = (
        routes.step_in_a_pass(run) + 1 == len(routes.segment_hosts) and PASS_PORT not in vertex.entry.groups
    )
    return routes.tenant_mtu_bytes - (0 if is_last else routes.growth_bytes)
