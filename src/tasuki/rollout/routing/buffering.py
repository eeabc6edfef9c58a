"""Packets that failures have left with no route, and how the next generation picks them up.

Backups cover one failure. After several, a next-hop group may have no live hop, and its node buffers the
packets. The next generation gets a `Resume` entry for each such group, which takes them on.

Sometimes the only route left leads through a switch that is being reprogrammed, or a link in hold-down. The
generation goes ahead all the same, so that no other flow waits, and the groups that lack a route get a
`BufferingGroup`: they go on buffering.

Groups that would have a route if silent switches woke, or dead links healed, wait too, since the leader may
be slow or gone when they do. But the switches and links may also never return. So such a wait holds nothing
else back, and the leader *sweeps* the packets that have waited for 14 s: see `sweeps.py`. Nor does it
hold back a drain, since the packets go to wait on another switch: see `relocations.py`.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from functools import cache, partial
from itertools import compress
from operator import not_
from typing import NamedTuple

from msgspec.structs import replace

from tasuki.forwarding import TO_STANDBY, UNRUN, Deliver, Forward, Ingress, NextHop, Phase, Resume, Run
from tasuki.forwarding.cpu_port import fit_packet_outs
from tasuki.p4 import PASS_PORT
from tasuki.place import FAR, Outage, PickUp, Routing
from tasuki.place.network import NetworkView
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import BufferingGroup, Generation, Stage
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.registers import quorums
from tasuki.rollout.routing.relocations import relocations
from tasuki.rollout.routing.turns import turns
from tasuki.rollout.view.giving_up import in_service_on_return, is_gone
from tasuki.rollout.view.situation import Situation


class _NextHopGroup(NamedTuple):
    """One next-hop group of one entry of one node."""

    node: str
    entry: int
    number: int


# Where packets are, or will be, buffered


def is_dropping(situation: Situation, current: Generation) -> bool:
    """Say whether packets that enter now can come to a group with no live hop."""
    groups = _groups_without_route(situation, current)
    return not all(may_wait_in_vain(situation, current, group) for group in groups)


def needs_pickup(situation: Situation, deployment: str) -> bool:
    """Say whether packets are buffered that no generation resumes, and that a new one could."""
    for generation in situation.state.generations_of(deployment):
        groups = _not_resumed(situation, generation, buffering_groups(situation, generation))
        if groups and not _must_all_wait(situation, generation, groups):
            return True
    return False


def would_overtake(situation: Situation, pending: Generation) -> bool:
    """Say whether switches buffer packets, and a generation was laid before that was known.

    Its packets would pass them. They would be dropped as `overtaken` at a register, or reach their port late.
    """
    for generation in situation.state.generations_of(pending.deployment):
        release = situation.state.release(generation.release)
        for group in _not_resumed(situation, generation, buffering_groups(situation, generation)):
            if release is None or group.node not in situation.fabric.switches:
                continue
            if _goal(generation, group) and not _resumes(pending, generation, group):
                return True
    return False


def would_drop(situation: Situation, pending: Generation) -> bool:
    """Say whether a generation would resume buffered packets only to drop them."""
    for generation in situation.state.generations_of(pending.deployment):
        for group in buffering_groups(situation, generation):
            if (group.node, Resume(generation.number, group.entry, group.number)) in _dead_ends(pending):
                return True
    return False


@cached_while_alive
def _dead_ends(generation: Generation) -> set[tuple[str, Resume]]:
    """Return each `Resume` whose packets a generation drops, with its node."""
    sources = (
        _only_source(generation.routing, NextHop(node, index))
        for node, entries in generation.routing.entries.items()
        for index, entry in enumerate(entries)
        if not any(entry.groups.values()) and not _wait_at(generation, _NextHopGroup(node, index, 0))
    )
    return set(filter(None, sources))


def has_register_ahead(release: Release, goal: Run | Deliver) -> bool:
    """Say whether packets that are headed for an entry have yet to meet a register of the tenant's."""
    chain = release.chain
    if not (isinstance(goal, Run) and chain.stateful_segments):
        return False
    return (goal.earlier_passes, goal.segment) <= (chain.passes - 1, max(chain.stateful_segments))


def may_be_buffering(situation: Situation, deployment: str) -> bool:
    """Say whether packets are buffered, or are on backups, where a second failure may not have shown yet."""
    for generation in situation.state.generations_of(deployment):
        groups = _not_resumed(situation, generation, buffering_groups(situation, generation))
        if not all(may_wait_in_vain(situation, generation, group) for group in groups):
            return True
        if generation.stage is Stage.COMMITTED and generation.number in situation.observed.troubled:
            heard = (situation.heard(node, generation) for node in generation.routing.lasting)
            if any(progress and progress.cut for progress in heard):
                return True
    return False


def may_await_cells(situation: Situation, deployment: str) -> bool:
    """Say whether a register's owner has yet to get its cells, and holds the packets that come meanwhile."""
    for generation in situation.state.generations_of(deployment):
        release = situation.state.release(generation.release)
        if release and any(_owners_without_cells(situation, generation, release)):
            return True
    return False


def buffers_begun_packets(situation: Situation, generations: Iterable[Generation]) -> bool:
    """Say whether switches buffer packets that may have met some entries, other than for silent switches."""
    for generation in generations:
        for group in buffering_groups(situation, generation):
            is_swept_soon = _wait_at(generation, group) in generation.silent_waits
            is_swept_soon |= _awaits_a_silent_rack(situation, generation, group)
            if group.node in situation.fabric.switches and not is_swept_soon:
                return True
    return False


def buffering_groups(situation: Situation, generation: Generation) -> Iterator[_NextHopGroup]:
    """Yield the groups at which nodes report packets."""
    if generation.number not in situation.observed.troubled:
        return
    for node in generation.routing.entries:
        if progress := situation.progress(node, generation):
            for entry, number in sorted(progress.buffered):
                yield _NextHopGroup(node, entry, number)


def _groups_without_route(
    situation: Situation, current: Generation, silent: Container[str] = ()
) -> Iterator[_NextHopGroup]:
    """Follow the packets from every ingress, as the nodes would, to the groups that would buffer them.

    The `silent` switches are taken for dead, although their neighbours may not have fenced them yet.
    """
    entries, lasting = current.routing.entries, current.routing.lasting
    may_wait = current.waits or current.silent_waits or any(node in silent for node in lasting)
    if not may_wait and lasting - current.granted <= situation.observed.faultless_on(current.number):
        return
    ahead = []
    for endpoint in situation.endpoints_of(current):
        for index, entry in enumerate(entries[endpoint]):
            if isinstance(entry.action, Ingress):
                ahead.append(NextHop(endpoint, index))
    seen: set[NextHop] = set()
    is_dead = cache(partial(_is_link_dead, situation, current))
    # By node, the lists of hops that have been followed, and have a live one. A last segment's entries have
    # theirs in common, and there are as many groups as pairs of ports.
    sound: defaultdict[str, set[tuple[NextHop, ...]]] = defaultdict(set)
    while ahead:
        at = ahead.pop()
        groups = entries[at.node][at.entry].groups
        if sound[at.node].issuperset(groups.values()):
            continue
        for number, hops in groups.items():
            if number == TO_STANDBY or hops in sound[at.node]:
                continue
            group = _NextHopGroup(at.node, at.entry, number)
            live = [hop for hop in hops if not is_dead(at.node, hop.node) and hop.node not in silent]
            if live:
                sound[at.node].add(hops)
            elif hops or _wait_at(current, group):
                yield group
            if not live and _has_restarted(situation, current, at.node):
                live = list(hops)  # What the rack sent before may still be on its way.
            if live and live[0] not in seen:
                seen.add(live[0])
                ahead.append(live[0])


def _has_restarted(situation: Situation, current: Generation, node: str) -> bool:
    is_a_rack = node in situation.fabric.endpoints and node not in current.invited
    return is_a_rack and situation.up(node) and not situation.holds(node, current)


def _is_link_dead(situation: Situation, current: Generation, a: str, b: str) -> bool:
    """Ask only the link's own ends. That the control plane cannot reach a node says nothing of its links."""
    for node, other in ((a, b), (b, a)):
        progress = situation.progress(node, current)
        is_dead = other in progress.down.union(progress.away) if progress else node not in current.invited
        if is_dead and situation.up(node):
            return True
    return False


def _still_filling(situation: Situation, current: Generation) -> Iterator[_NextHopGroup]:
    """Yield the waits of resumed packets to which an older generation may yet pass more."""
    for wait in (*current.waits, *current.silent_waits):
        source = _only_source(current.routing, NextHop(wait.node, wait.entry))
        if source and _may_get_more(situation, *source):
            yield _NextHopGroup(wait.node, wait.entry, wait.group)


def _only_source(routing: Routing, at: NextHop) -> tuple[str, Resume] | None:
    """Return the `Resume` that all of an entry's packets come from, if there is one, with its node."""
    if isinstance(action := routing.entries[at.node][at.entry].action, Resume):
        return at.node, action
    ending_here = (each for each in relocations(routing) if each.entries[-1] == at)
    return next(((each.entries[0].node, each.resume) for each in ending_here), None)


def _may_get_more(situation: Situation, node: str, resume: Resume) -> bool:
    older = situation.state.generations.get(resume.generation)
    return older is not None and not situation.reached(node, older, Phase.CLOSED)


def _before_unjoined_racks(situation: Situation, current: Generation) -> Iterator[_NextHopGroup]:
    """Yield the groups that may yet get packets, and whose only hop is a rack that has yet to join."""
    for rack in sorted(situation.yet_to_join(current) - current.gone_endpoints):
        for switch in situation.fabric.neighbours.get(rack, ()):
            if (progress := situation.progress(switch, current)) is None or rack in progress.admitted:
                continue
            for index, entry in enumerate(current.routing.entries[switch]):
                source = _only_source(current.routing, NextHop(switch, index))
                if source and not _may_get_more(situation, *source):
                    continue
                for number, hops in entry.groups.items():
                    if {hop.node for hop in hops} == {rack} and number != TO_STANDBY and not entry.watched:
                        yield _NextHopGroup(switch, index, number)


def _not_resumed(
    situation: Situation, generation: Generation, groups: Iterable[_NextHopGroup]
) -> list[_NextHopGroup]:
    """Keep the groups on nodes in reach that no committed generation resumes already."""
    return [
        group
        for group in groups
        if situation.holds(group.node, generation) and not is_resumed(situation, generation, group)
    ]


def is_resumed(situation: Situation, generation: Generation, group: _NextHopGroup) -> bool:
    committed = (
        later
        for later in situation.state.generations_of(generation.deployment)
        if later.stage is Stage.COMMITTED and situation.holds(group.node, later)
    )
    return any(_resumes(later, generation, group) for later in committed)


def _resumes(later: Generation, generation: Generation, group: _NextHopGroup) -> bool:
    resume = Resume(generation.number, group.entry, group.number)
    return any(entry.action == resume for entry in later.routing.entries.get(group.node, ()))


# Picking them up


def pickups(situation: Situation, deployment: str, release: Release) -> tuple[PickUp, ...]:
    """List what a new generation should resume. Groups that are empty for now count too."""
    state = situation.state
    found: list[PickUp] = []
    silent_racks = {rack for rack in situation.silent_endpoints() if not is_gone(situation, rack)}
    silent_ports = {port.port for port in release.chain.service.ports if port.endpoint in silent_racks}
    is_troubled = any(each.number in situation.observed.troubled for each in state.generations_of(deployment))
    for generation in state.generations_of(deployment):
        groups = list(buffering_groups(situation, generation))
        if generation is state.current(deployment):
            groups += _groups_without_route(situation, generation)
            # A later generation would resume the packets for silent hops too late.
            silent = situation.observed.down.keys() - generation.gone_endpoints
            groups += _groups_without_route(situation, generation, silent)
            groups += _still_filling(situation, generation)
            groups += _before_unjoined_racks(situation, generation)
        begun = state.release(generation.release)
        if is_troubled and begun and begun.build == release.build:
            groups += _owners_without_cells(situation, generation, begun)
        groups = _not_resumed(situation, generation, dict.fromkeys(groups))
        ranked, is_passed = turns(generation, groups), generation is not state.current(deployment)
        for group in groups:
            goal = _goal(generation, group)
            can_finish = begun is not None and goal is not None and _can_finish(release, begun, goal)
            resume = Resume(generation.number, group.entry, group.number)
            awaits_a_rack = isinstance(goal, Deliver) and goal.port in silent_ports
            goal = goal if can_finish else None
            found.append(PickUp(group.node, resume, goal, awaits_a_rack, ranked[group], is_passed))
    return tuple(found)


def _owners_without_cells(
    situation: Situation, generation: Generation, release: Release
) -> Iterator[_NextHopGroup]:
    """Yield where owners that have yet to get their cells would buffer their packets, if no cells came.

    They find that out only once the next generation is committed, which must then resume the packets.
    """
    for segment in sorted(release.chain.stateful_segments) if generation.stage is Stage.COMMITTED else ():
        register = release.chain.segments[segment].registers[0].id
        for owner in generation.routing.holders.get(register, ())[:1]:
            progress = situation.progress(owner, generation)
            if progress and register not in progress.confirmed and progress.phase < Phase.CLOSED:
                for index, entry in enumerate(generation.routing.entries[owner]):
                    if isinstance(entry.action, Run) and entry.action.segment == segment and entry.sources:
                        yield _NextHopGroup(owner, index, UNRUN)


def _goal(generation: Generation, group: _NextHopGroup) -> Run | Deliver | None:
    """Find what was to happen next to the packets of a group, unless all its ways cross retired nodes."""
    if wait := _wait_at(generation, group):
        return wait.goal
    entries = generation.routing.entries
    own = entries[group.node][group.entry]
    if isinstance(own.action, Ingress) and own.groups.get(group.number) == ():  # Its rack was out of reach.
        return Run(0, own.action.port)
    ahead = [NextHop(group.node, group.entry)]
    if group.number != UNRUN:
        ahead = list(reversed(entries[group.node][group.entry].groups[group.number]))
    while ahead:
        if (hop := ahead.pop()).node not in entries:
            continue
        entry = entries[hop.node][hop.entry]
        if isinstance(entry.action, Run):
            return replace(entry.action, standby=False, is_resumed=False)
        if isinstance(entry.action, Deliver):
            return entry.action
        if wait := _wait_at(generation, _NextHopGroup(hop.node, hop.entry, 0)):
            return wait.goal
        ahead += reversed(entry.groups[0])
    return None


def _can_finish(release: Release, begun: Release, goal: Run | Deliver) -> bool:
    """Say whether a release may go on with packets that another has begun.

    Another build may take only packets on which no segment has run yet, or on which all segments have run,
    and only if their port stays.
    """
    if begun.build == release.build:
        return True
    if isinstance(goal, Run) and not _is_new(goal):
        return False
    cpu_port = begun.chain.service.cpu_port
    is_a_packet_out = isinstance(goal, Run) and cpu_port is not None and goal.in_port == cpu_port.port
    if is_a_packet_out and not fit_packet_outs(
        begun.build.packet_out_fields, release.build.packet_out_fields
    ):
        return False
    number = goal.in_port if isinstance(goal, Run) else goal.port
    return any(
        port.port == number and port in release.chain.service.ports for port in begun.chain.service.ports
    )


def _is_new(goal: Run) -> bool:
    """Say whether no segment has run yet on the packets that are headed there."""
    return goal.segment == 0 and not goal.earlier_passes


# Waiting for a switch that is being reprogrammed or is silent, or for a link in hold-down


def find_waits(
    situation: Situation, release: Release, routing: Routing, resumed: Sequence[PickUp]
) -> tuple[tuple[BufferingGroup, ...], tuple[BufferingGroup, ...]]:
    """Choose which of a new generation's groups with no hops are to buffer packets, not drop them.

    Returns the groups that will have a route soon, and the groups that wait for silent switches.
    """
    candidates = list(_groups_without_hops(release, routing, resumed))
    dead_links = situation.dead_links()
    is_any_returning = bool(situation.returning() or _rebuilt_hosts(situation, release))
    is_any_returning |= len(situation.state.hold_downs) > len(dead_links)
    is_any_silent = bool(dead_links or _silent_switches(situation))
    if not candidates or not (is_any_returning or is_any_silent):
        return (), ()
    outlook, waits, silent_waits = _Outlook(situation, release, routing), [], []
    for wait in candidates:
        if outlook.has_route_now(wait):
            # A backup may have no route only because it avoids a failure. If that failure happens, the backup
            # needs a route.
            is_a_run = isinstance(routing.entries[wait.node][wait.entry].action, Run)
            if is_any_returning and is_a_run:
                waits.append(wait)
            elif is_any_silent and not is_a_run:
                silent_waits.append(dataclasses.replace(wait, is_unexplained=True))
        elif outlook.has_route_soon(wait):
            waits.append(wait)
        elif outlook.has_route_if_silent_wake(wait):
            silent_waits.append(wait)
    return tuple(waits), tuple(silent_waits)


def _groups_without_hops(
    release: Release, routing: Routing, resumed: Sequence[PickUp]
) -> Iterator[BufferingGroup]:
    goals = {(pickup.node, pickup.resume): pickup.goal for pickup in resumed}
    last_segment = len(release.chain.segments) - 1
    for node, entries in routing.entries.items():
        for index, entry in enumerate(entries):
            for group in compress(entry.groups, map(not_, entry.groups.values())):
                match entry.action:
                    case Ingress(port=port):
                        yield BufferingGroup(node, index, group, Run(0, port))
                    case Run(earlier_passes=earlier) if group == PASS_PORT:
                        yield BufferingGroup(node, index, group, Run(0, PASS_PORT, False, earlier + 1))
                    case Run(segment=segment) if segment == last_segment:
                        yield BufferingGroup(node, index, group, Deliver(group))
                    case Run(segment=segment, earlier_passes=earlier):
                        following = release.chain.forks.following(segment)[group]
                        yield BufferingGroup(node, index, group, Run(following, earlier_passes=earlier))
                    case Resume() | Forward():
                        source = _only_source(routing, NextHop(node, index))
                        if source and (goal := goals[source]):
                            yield BufferingGroup(node, index, group, goal)


def _wait_at(generation: Generation, group: _NextHopGroup) -> BufferingGroup | None:
    for wait in (*generation.waits, *generation.silent_waits):
        if (wait.node, wait.entry, wait.group) == group:
            return wait
    return None


def _must_all_wait(situation: Situation, generation: Generation, groups: Iterable[_NextHopGroup]) -> bool:
    """Say whether these groups can only go on waiting.

    An older generation's groups cannot, since it must close.
    """
    state = situation.state
    release = state.release(generation.release)
    has_waits = generation.waits or generation.silent_waits or generation.invited
    if not has_waits or not release or generation is not state.last_routed(generation.deployment):
        return False
    outlook = _Outlook(situation, release, generation.routing)
    for group in groups:
        wait = _wait_at(generation, group)
        if _awaits_a_silent_rack(situation, generation, group) or (wait and wait.is_unexplained):
            continue
        if wait is None or outlook.has_route_now(wait):
            return False
        is_for_silent = wait in generation.silent_waits
        if not (outlook.has_route_if_silent_wake(wait) if is_for_silent else outlook.has_route_soon(wait)):
            return False
    return True


def may_wait_in_vain(situation: Situation, generation: Generation, group: _NextHopGroup) -> bool:
    """Say whether a group waits for nodes that are still silent."""
    if _awaits_a_silent_rack(situation, generation, group):
        return True
    wait, release = _wait_at(generation, group), situation.state.release(generation.release)
    if wait is None or release is None or wait not in generation.silent_waits:
        return False
    return wait.is_unexplained or not _Outlook(situation, release, generation.routing).has_route_soon(wait)


def _awaits_a_silent_rack(situation: Situation, generation: Generation, group: _NextHopGroup) -> bool:
    """Say whether a group's next hop is an invited rack that is still silent. No other route would help."""
    hops = generation.routing.entries[group.node][group.entry].groups.get(group.number, ())
    return any(hop.node in generation.invited and not situation.up(hop.node) for hop in hops)


def _silent_switches(situation: Situation) -> frozenset[str]:
    """Return the switches that are silent, and would carry traffic if they woke."""
    silent = (situation.observed.down.keys() & situation.fabric.switches.keys()) - situation.observed.dead
    if leaving := silent & situation.state.may_drop().union(situation.switches_in(AdminState.DRAINED)):
        silent -= leaving - in_service_on_return(situation)
    return frozenset(silent)


def _rebuilt_hosts(situation: Situation, release: Release) -> frozenset[str]:
    """Return the switches with a new copy of a segment that a release has lost, and a move is to use."""
    rows = zip(release.chain.segments, situation.hosts(release), strict=True)
    if not (lost := {segment.id for segment, hosts in rows if not hosts}):
        return frozenset()
    deployment = situation.state.deployments.get(owner_of(min(lost)))
    coming = situation.state.next_release(deployment) if deployment else None
    if coming is None or coming.version != release.version:
        return frozenset()
    rows = zip(coming.chain.segments, situation.hosts(coming), strict=True)
    return frozenset(switch for segment, hosts in rows if segment.id in lost for switch in hosts)


class _Outlook:
    """Whether a generation's packets could go on now, and once switches and held-down links are back."""

    def __init__(self, situation: Situation, release: Release, routing: Routing) -> None:
        self._network = situation.network
        self._chain = release.chain
        self._holders = routing.holders
        self._keepers: list[tuple[str, ...]] = [routing.awaited_standbys] if routing.awaited_standbys else []
        for segment in release.chain.segments:
            for register in (each.id for each in segment.registers if each.id not in routing.holders):
                current = situation.state.current(owner_of(segment.id))
                self._keepers += quorums.needed(situation, current, register)
        self._outage = situation.outage()
        self._invited = situation.silent_endpoints()
        self._silent = _silent_switches(situation)
        self._dead_links = situation.dead_links()
        self._hosts = situation.hosts(release)
        # A switch that is being drained is recalled only once the others are back, and it completes a route.
        self._returning = situation.returning().union(filter(situation.up, situation.recallable()))
        self._returning |= _rebuilt_hosts(situation, release)
        self._wanted = wanted_segments(situation.state)
        self._state = situation.state

    def has_route_now(self, wait: BufferingGroup) -> bool:
        return self._has_route(wait, frozenset(), self._outage.links)

    def has_route_soon(self, wait: BufferingGroup) -> bool:
        return self._has_route(wait, self._returning_for(wait), self._dead_links)

    def has_route_if_silent_wake(self, wait: BufferingGroup) -> bool:
        return self._has_route(wait, self._returning_for(wait) | self._silent)

    def _returning_for(self, wait: BufferingGroup) -> frozenset[str]:
        """A switch cannot empty while it holds packets, so no draining switch waits for another."""
        draining = self._outage.draining
        return self._returning - draining if wait.node in draining else self._returning

    def _has_route(
        self,
        wait: BufferingGroup,
        returning: frozenset[str],
        held_down: frozenset[frozenset[str]] = frozenset(),
    ) -> bool:
        absent = (self._outage.nodes | self._outage.draining) - returning - self._invited - {wait.node}
        view = self._network.without(Outage(absent, held_down))
        needs = list(self._needs(wait.goal, returning))
        # An endpoint's switches may be in different parts of the fabric, and no path leads through it.
        is_endpoint = wait.node in self._network.fabric.endpoints
        for start in view.beside(wait.node) if is_endpoint else [wait.node]:
            if all(any(self._reaches(view, start, node) for node in one_of) for one_of in needs):
                return True
        return False

    def _reaches(self, view: NetworkView, start: str, goal: str) -> bool:
        """A switch with no other beside it can run one segment, but a packet must leave it between two."""
        return view.hops(start, goal) < FAR or (start == goal and len(self._hosts) == 1)

    def _needs(self, goal: Run | Deliver, returning: frozenset[str]) -> Iterator[Sequence[str]]:
        """Yield sets of nodes, of which one each must be in reach. Packets can join only a whole path."""
        endpoints = {port.port: port.endpoint for port in self._chain.service.ports}
        if isinstance(goal, Deliver):
            yield [endpoints[goal.port]]
            return
        yield [endpoints[goal.in_port]] if _is_new(goal) else list(endpoints.values())
        yield from self._keepers
        for segment, hosts in zip(self._chain.segments, self._hosts, strict=True):
            owners = [self._holders[each.id][0] for each in segment.registers if each.id in self._holders]
            coming = [switch for switch in returning if self._will_have(switch, segment.id)]
            yield owners or [*hosts, *coming]

    def _will_have(self, switch: str, segment: str) -> bool:
        """Say whether a switch will have a segment.

        A silent switch wakes with what it has loaded, even if an edit is to evict the segment.
        """
        has_loaded = switch in self._silent and segment in self._state.node(switch).segments
        return has_loaded or segment in self._wanted.get(switch, ())
