"""Which links new routes may cross, and which links the nodes are to probe.

The leader believes only a link's own ends. An idle link has no heartbeat, so they are told to probe it
wherever the leader has a doubt:

- A link that broke between two live nodes is in *hold-down*. It stays there until both ends have reached each
  other again, and a little longer, in case it flaps. While their probes fail it is *dead*.
- A switch with several dead links may have lost more. It probes all of them at once, since routes would find
  them out one by one, and take seconds over each. Likewise a domain that has lost several of its links to
  others probes the rest of those links, since its machine may be cut off.
- A node that is out of the leader's reach may or may not be forwarding. Its neighbours probe the links that
  routes cross, so that the links fail if it is not forwarding, whether or not there is any traffic.
- While packets wait for silent switches, all their neighbours probe them. A cut may heal seconds before the
  controllers are back, and packets that have a path again must not be swept.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from tasuki.rollout.counts import losses
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.state import link_ends, link_name
from tasuki.rollout.routing import buffering
from tasuki.rollout.view.giving_up import is_given_up
from tasuki.rollout.view.situation import Situation


def advance(situation: Situation) -> None:
    """Bring the hold-downs and the nodes' probes up to date with the reports."""
    _end_hold_downs(situation)
    _hold_down_broken_links(situation)
    suspects = sorted(_suspect_links(situation))
    for node, neighbour in suspects:
        if situation.observed.reports[node].probed.get(neighbour) is False:
            situation.state.hold_downs.setdefault(link_name(node, neighbour), situation.now_s)
    _order_probes(situation, suspects)


# Hold-downs


def _end_hold_downs(situation: Situation) -> None:
    state, policy = situation.state, situation.policy
    may_end = [link for link in state.hold_downs if _may_end(situation, link)]
    needed = _needed_links(situation) if may_end else ()
    for link in may_end:
        hold_down_s = policy.urgent_hold_down_s if link in needed else policy.hold_down_s
        if situation.now_s >= state.hold_downs[link] + hold_down_s:
            del state.hold_downs[link]


def _may_end(situation: Situation, link: str) -> bool:
    """Say whether both ends have reached each other, or else the fault seems to be a node's after all."""
    a, b = link_ends(link)
    if not (situation.up(a) and situation.up(b)):
        return True
    reports = situation.observed.reports
    return reports[a].probed.get(b, False) and reports[b].probed.get(a, False)


def _hold_down_broken_links(situation: Situation) -> None:
    """Keep new routes off a link that broke between two live nodes, unless its ends have restored it."""
    state = situation.state
    broken: set[str] = set()
    restored: set[str] = set()
    for number in sorted(situation.observed.troubled & state.generations.keys()):
        generation = state.generations[number]
        if generation.stage is Stage.PENDING or generation is state.current(generation.deployment):
            broken.update(_broken_links(situation, generation))
            restored.update(_restored_links(situation, generation))
    for link in sorted(broken - restored):
        state.hold_downs.setdefault(link, situation.now_s)
    for link in restored:
        state.hold_downs.pop(link, None)


def _restored_links(situation: Situation, generation: Generation) -> Iterator[str]:
    """Yield the links that broke, and by the word of both ends carry packets again."""
    for node in generation.routing.entries:
        progress = situation.heard(node, generation)
        for neighbour in progress.restored if progress else ():
            far_end = situation.heard(neighbour, generation)
            if far_end and node in far_end.restored:
                yield link_name(node, neighbour)


def _broken_links(situation: Situation, generation: Generation) -> Iterator[str]:
    for node in generation.routing.entries:
        progress = situation.progress(node, generation)
        for neighbour in sorted(progress.down) if progress and progress.cut else ():
            has_restarted = generation.stage is Stage.COMMITTED and not situation.holds(neighbour, generation)
            if situation.up(neighbour) and not has_restarted:
                yield link_name(node, neighbour)


def _needed_links(situation: Situation) -> set[str]:
    """Return the links in hold-down that may be all that keeps a flow stranded, or packets buffered."""
    state, needed = situation.state, set[str]()
    if any(generation.waits for generation in state.generations.values()):
        return set(state.hold_downs)
    for deployment in state.deployments:
        with situation.containing_faults(deployment):
            if buffering.needs_pickup(situation, deployment):
                return set(state.hold_downs)
        current = state.current(deployment)
        if current and current.routing.stranded:
            needed |= current.missing
    return needed


# Probes


def _suspect_links(situation: Situation) -> set[tuple[str, str]]:
    """Return the links that may have failed along with others, each with the end that is to probe it."""
    fabric, suspects = situation.fabric, set[tuple[str, str]]()
    dead_links = Counter(end for ends in situation.dead_links() for end in ends)
    for node, count in dead_links.items():
        if count > 1:
            suspects.update((node, neighbour) for neighbour in fabric.neighbours[node])
    domains = _with_several_broken_links(situation)
    for link in fabric.links if domains else ():
        ends = {fabric.switches[link.a].domain, fabric.switches[link.b].domain}
        if len(ends) > 1 and not ends.isdisjoint(domains):
            suspects.add((link.a, link.b))
    return {ends for ends in suspects if all(map(situation.in_service, ends))}


def _with_several_broken_links(situation: Situation) -> set[str]:
    """Return the domains with several links to others in hold-down, for which no silent node is to blame."""
    switches, broken = situation.fabric.switches, Counter[str]()
    long_ago_s = situation.now_s - situation.policy.suspect_a_cut_after_s
    for link, since_s in situation.state.hold_downs.items():
        ends = link_ends(link)
        domains = {switches[end].domain for end in ends if end in switches and situation.up(end)}
        if len(domains) > 1 and since_s <= long_ago_s:
            broken.update(domains)
    return {domain for domain, count in broken.items() if count > 1}


def _order_probes(situation: Situation, suspects: list[tuple[str, str]]) -> None:
    state = situation.state
    probes: dict[str, set[str]] = defaultdict(set)
    for a, b in map(link_ends, state.hold_downs):
        probes[a].add(b)
        probes[b].add(a)
    for node, neighbour in suspects:
        probes[node].add(neighbour)
    for neighbour, silent in _links_to_silent_nodes(situation):
        probes[neighbour].add(silent)
    for node in sorted(probes.keys() | state.nodes.probing):
        if probes[node] != state.node(node).probes:
            situation.update_node(node, probes=frozenset(probes[node]))


def _links_to_silent_nodes(situation: Situation) -> Iterator[tuple[str, str]]:
    """Yield each node in reach with each silent neighbour that its present routes lead to, or come from.

    The ways to a silent rack that new routes may have to do without are all probed: see `is_severed`.
    """
    observed, long_ago_s = situation.observed, situation.now_s - situation.policy.probe_after_s
    silent = {name for name, since_s in observed.down.items() if since_s <= long_ago_s} - observed.dead
    for generation in situation.state.generations.values() if silent else ():
        if generation.stage is not Stage.COMMITTED:
            continue
        for node in generation.routing.entries.keys() & (silent - generation.invited):
            for neighbour in filter(situation.up, losses.neighbours_in(generation).get(node, ())):
                yield neighbour, node
    restarted_by_s = situation.now_s - situation.policy.short_absence_s
    long_dead = {name for name in observed.dead if observed.down.get(name, situation.now_s) < restarted_by_s}
    if silent_racks := (silent | long_dead) & situation.fabric.endpoints.keys():
        yield from _links_into_silence(situation, silent_racks.intersection(_racks_in_doubt(situation)))


def _racks_in_doubt(situation: Situation) -> Iterator[str]:
    """Yield the racks with no switch in reach that routes rely on, or that a flip would add."""
    state, neighbours = situation.state, situation.fabric.neighbours
    for deployment in state.deployments.values():
        current, coming = state.current(deployment.id), state.next_release(deployment)
        racks = {port.endpoint for port in coming.chain.service.ports} if coming else set()
        if current:
            racks = racks.union(situation.endpoints_of(current)) - current.invited
        yield from (rack for rack in racks if not any(map(situation.up, neighbours.get(rack, ()))))


def _links_into_silence(situation: Situation, silent: Iterable[str]) -> Iterator[tuple[str, str]]:
    """Yield each link, its end in reach first, that leads to these nodes through only silent ones."""
    seen = set(silent)
    ahead = sorted(seen)
    while ahead:
        node = ahead.pop()
        for neighbour in situation.fabric.neighbours[node]:
            if situation.up(neighbour):
                yield neighbour, node
            elif neighbour not in seen:
                seen.add(neighbour)
                ahead.append(neighbour)


def is_severed(situation: Situation, node: str) -> bool:
    """Say whether a node is given up, or probes have shown that no node in reach can get through to it.

    Otherwise it may be only the control plane that misses it.
    """
    if situation.up(node) or is_given_up(situation, node):
        return not situation.up(node)
    links = _links_into_silence(situation, [node])
    return {situation.observed.reports[near].probed.get(far) for near, far in links} == {False}
