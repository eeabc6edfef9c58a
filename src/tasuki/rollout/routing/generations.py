"""Carries each deployment's generations from pending through committed to closed.

A packet is never mixed, because a generation is committed only when all its switches hold it, and its
tags are freed only when it has closed on every node in reach. Its endpoints hold it too, or are *invited*:
they send nothing into it before they have got it from a switch. See docs/design/forwarding.md for the rest.
"""

from collections.abc import Collection, Iterable, Iterator, Set
from dataclasses import replace

from tasuki.fabric import Port, Reason
from tasuki.forwarding import Phase
from tasuki.place import TOLERANCE_MBPS
from tasuki.rollout.counts import accounts, counters, last_counts, losses
from tasuki.rollout.counts.settlement import note_missing_counts
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.room import charge_for
from tasuki.rollout.model.run_states import RunCause, RunState
from tasuki.rollout.model.state import State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.model.vni_transfers import unheard_transfers
from tasuki.rollout.registers import handovers, keeping
from tasuki.rollout.routing import buffering, early_routes, ended_routes, pace, rest, riding_out
from tasuki.rollout.routing.flips import can_wait_for_an_outage, is_a_repair, would_abandon_packets
from tasuki.rollout.routing.harms import NO_ROUTES
from tasuki.rollout.routing.phases import note_moments
from tasuki.rollout.routing.routes import keep_room_of_detour
from tasuki.rollout.routing.vnis import unreleased_vnis, vnis_of
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Situation


def advance(situation: Situation, deployment: Deployment) -> None:
    """Take the steps that the nodes' reports have made safe."""
    state = situation.state
    for generation in state.generations_of(deployment.id):
        accounts.book_lost_writes(situation, generation)
    if serving := state.current(deployment.id):
        keeping.release_keepers(situation, serving)
    if pending := state.pending(deployment.id):
        if _is_void(situation, deployment, pending):
            del state.generations[pending.number]
        elif (
            _is_ready(situation, pending)
            and not _is_catching_up(situation, deployment, pending)
            and pace.may_flip(situation, deployment, pending)
        ):
            _commit(situation, deployment, pending)
            if deployment.run_state is RunState.CLOSING:
                end_routes(situation, deployment)
    for generation in state.generations_of(deployment.id):
        riding_out.advance(situation, generation)
    committed = [each for each in state.generations_of(deployment.id) if each.stage is not Stage.PENDING]
    if not committed:
        return
    *older, current = committed
    release = state.release(current.release)
    if release:
        counters.begin_epoch(situation, deployment.id, release.build.counter_epoch)
    follows_a_restore = any(each.stands_for_ended_routes for each in state.generations.unusual)
    may_be_behind = older or deployment.unreachable_ports or follows_a_restore
    if release and (may_be_behind or release.version != deployment.live_version):
        _note_how_far_live(situation, deployment, release.version, committed)
    if release and deployment.run_state is RunState.OPENING and _has_reached_its_racks(situation, current):
        situation.change_run_state(deployment, RunCause.OPEN)
    losses.count_losses(situation, current)
    for old in older:
        _retire(situation, old)


def _is_void(situation: Situation, deployment: Deployment, pending: Generation) -> bool:
    """Say whether a pending generation is no longer wanted, or can no longer be installed."""
    state = situation.state
    release = state.release(pending.release)
    if release not in (state.release(deployment.serving), state.next_release(deployment)):
        return True
    if would_abandon_packets(situation, deployment, release):
        return True
    if release and buffering.would_overtake(situation, pending):
        return True
    if buffering.would_drop(situation, pending) and rest.what_is_back(situation, pending):
        return True  # The packets may have a path by now.
    if handovers.is_outdated(situation, state.current(deployment.id), pending):
        return True
    is_awaiting_code = pending.awaits_machine_code and not _is_ready(situation, pending)
    if is_awaiting_code and is_a_repair(situation, deployment, release):  # A failure has come meanwhile.
        return True
    is_overdue = situation.now_s > pending.created_s + situation.policy.install_timeout_s
    if is_overdue and not _is_ready(situation, pending):
        return True
    observed, nodes = situation.observed, pending.routing.entries.keys() - pending.invited
    if not observed.down.keys().isdisjoint(nodes) or not observed.reports.keys() >= nodes:
        return True
    progress = (situation.progress(node, pending) for node in nodes)
    if pending.number in observed.troubled and any(each and each.cut for each in progress):
        return True
    loading = early_routes.still_loading(situation, pending)
    if loading and not can_wait_for_an_outage(situation, deployment):
        return True
    needed = (pending.routing.lasting | pending.loading) - pending.invited - loading
    is_any_away = not state.nodes.out_of_service.keys().isdisjoint(needed)
    is_any_away |= not all(map(situation.up, needed - nodes))
    return is_any_away or early_routes.has_a_rejected_pipeline(situation, pending)


def _is_ready(situation: Situation, pending: Generation) -> bool:
    heard = (situation.progress(node, pending) for node in pending.routing.entries.keys() - pending.invited)
    are_back = all(map(situation.in_service, pending.loading))
    return are_back and all(progress and progress.phase >= Phase.READY for progress in heard)


def _is_catching_up(situation: Situation, deployment: Deployment, pending: Generation) -> bool:
    """Say whether its hosts lack writes to their entries, or cells that they can get while packets flow."""
    if pending.number in situation.observed.lagging:
        return True
    holders = {node for nodes in pending.routing.holders.values() for node in nodes}
    if not any(each and each.is_catching_up for each in (situation.progress(n, pending) for n in holders)):
        return False
    is_overdue = situation.now_s > pending.created_s + situation.policy.install_timeout_s
    return not (is_overdue or is_a_repair(situation, deployment, situation.state.release(pending.release)))


def _commit(situation: Situation, deployment: Deployment, pending: Generation) -> None:
    if pending.release is not None:
        situation.change_run_state(deployment, RunCause.ROUTED)
    is_deletion = pending.release is None and situation.state.awaits_arrays_of(deployment)
    declaring = situation.state.release(deployment.serving if is_deletion else pending.release)
    keeping.pass_on(situation, situation.state.current(deployment.id), pending, declaring)
    moment = last_counts.latest_moment(situation) if pending.invited else None
    situation.update_generation(pending, stage=Stage.COMMITTED, committed_after=moment)
    interim = None if deployment.interim == pending.release else deployment.interim
    situation.update_deployment(deployment, serving=pending.release, interim=interim)
    if not is_deletion:
        forget_saved_cells(situation.state, deployment, spared=_declared_registers(situation, pending))
    release = situation.state.release(pending.release)
    if release and pending.release != deployment.serving:
        outages_end_s = (
            min(early_routes.due_s(situation, each), situation.now_s) for each in pending.loading
        )
        moments_s = {"routed_s": max([pending.created_s, *outages_end_s]), "flipped_s": situation.now_s}
        note_moments(situation, deployment.id, release.version, **moments_s)
        message = f"Traffic flips to version {release.version}, in generation {pending.number}."
        situation.record("flipped", message, deployment=deployment.id, version=release.version)
    if release and (stranded := pending.routing.stranded):
        message = f"{len(stranded)} pairs of ports have no path. {stranded[0].message}"
        situation.record("stranded", message, deployment=deployment.id, version=release.version)


def end_routes(situation: Situation, deployment: Deployment) -> None:
    """Commit an empty generation, so that the present one lets no more packets in, and closes in order.

    The holders of the registers become the empty generation's keepers.
    """
    state, current = situation.state, situation.state.current(deployment.id)
    if current and current.release is not None:
        empty = empty_successor(situation, current)
        state.generations[empty.number] = empty
        keeping.pass_on(situation, current, empty, state.release(current.release))


def empty_successor(situation: Situation, current: Generation) -> Generation:
    """Return a committed generation with no routes, which keeps the room that the current one has on links.

    A way round a dead or drained switch may be the only one at the start too. Borrowed room is not kept.
    """
    state, load = situation.state, current.load
    keep_room_of_detour(state, current, is_stopping=True)
    if release := state.release(current.release):
        reserved, running = charge_for(release).load, {} if current.borrows_from else load
        load = {link: mbps for link, mbps in running.items() if mbps > reserved.get(link, 0) + TOLERANCE_MBPS}
    return replace(empty_generation(situation, current.deployment), routing=replace(NO_ROUTES, load=load))


def empty_generation(situation: Situation, deployment: str) -> Generation:
    number, now_s = situation.state.next_serial(), situation.now_s
    return Generation(number, deployment, None, NO_ROUTES, {}, (), frozenset(), now_s, Stage.COMMITTED)


def forget_saved_cells(state: State, deployment: Deployment, *, spared: Collection[str] = ()) -> None:
    """Drop the stored cells that a deployment has no more use for. The others stay for a recovery."""
    for register in list(state.saved_cells):
        if owner_of(register) == deployment.id and register not in spared:
            del state.saved_cells[register]


def _declared_registers(situation: Situation, generation: Generation) -> set[str]:
    release = situation.state.release(generation.release)
    registers = release.build.registers if release else ()
    return {each.id for each in registers}


def _note_how_far_live(
    situation: Situation, deployment: Deployment, version: int, committed: list[Generation]
) -> None:
    """Store that the current generation's version is live at every port, or at all that are not cut off.

    What is stored stays true whatever happens next. So a port that returns is listed until it has caught up.
    """
    behind = set(_racks_behind(situation, committed))
    if not all(is_cut_off(situation, rack, committed) for rack in behind):
        return
    ports = tuple(sorted(ports_at(situation.state, behind, committed)))
    details = {"deployment": deployment.id, "version": version}
    if behind and _may_run_what_was_restored_away(situation, deployment, committed):
        situation.update_deployment(deployment, live_version=None)
    if not behind and version != deployment.live_version:
        note_moments(situation, deployment.id, version, live_s=situation.now_s)
        situation.update_deployment(deployment, live_version=version)
        situation.record("live", f"Version {version} is live.", **details)
    elif version not in (deployment.live_version, deployment.reachable_version):
        message = f"Version {version} is live, except at ports out of reach: {', '.join(map(str, ports))}."
        situation.record("live_where_reachable", message, **details)
    if (version, ports) != (deployment.reachable_version, deployment.unreachable_ports):
        situation.update_deployment(deployment, reachable_version=version, unreachable_ports=ports)


def _racks_behind(situation: Situation, committed: list[Generation]) -> Iterator[str]:
    """Yield the racks where a packet may enter an older generation, or find its new port unknown."""
    *older, current = committed
    for port in _ports_of(situation.state, current):
        if not _can_learn_of(situation, current, port.endpoint) and not any(
            _has_had_port(situation, old, port) for old in older
        ):
            yield port.endpoint
    yet_to_join = situation.yet_to_join(current)
    for endpoint in filter(situation.up, situation.endpoints_of(current)):
        if endpoint in yet_to_join or not situation.reached(endpoint, current, Phase.AWAKE):
            yield endpoint
    for old in older:
        yield from admitting_racks(situation, old)
    yield from _racks_with_a_vni_in_other_hands(situation, current)


def is_cut_off(situation: Situation, rack: str, committed: list[Generation]) -> bool:
    """Say whether a rack is silent, and no switch in reach is about to shut it out or to hand it routes."""
    if situation.up(rack):
        return False
    *older, current = committed
    if situation.now_s > current.created_s + situation.policy.short_absence_s:
        return True
    uplinks = filter(situation.up, situation.fabric.neighbours.get(rack, ()))
    return all(
        situation.reached(switch, current, Phase.AWAKE)
        and all(situation.reached(switch, old, Phase.CLOSED) for old in older)
        for switch in uplinks
    )


def ports_at(state: State, racks: Collection[str], generations: Iterable[Generation]) -> set[int]:
    """Return the numbers of the ports that any of these generations has at any of these racks."""
    ports: set[int] = set()
    for each in generations:
        ports.update(port.port for port in _ports_of(state, each) if port.endpoint in racks)
        ports.update(port for rack, port in each.ended_ports if rack in racks)
    return ports


def _has_reached_its_racks(situation: Situation, current: Generation) -> bool:
    """Say whether each of a generation's endpoints that is in reach admits packets into it."""
    in_reach = set(filter(situation.up, situation.endpoints_of(current)))
    are_awake = all(situation.reached(endpoint, current, Phase.AWAKE) for endpoint in in_reach)
    return are_awake and in_reach.isdisjoint(situation.yet_to_join(current))


def _ports_of(state: State, generation: Generation) -> tuple[Port, ...]:
    release = state.release(generation.release)
    return release.chain.service.ports if release else ()


def _has_had_port(situation: Situation, old: Generation, port: Port) -> bool:
    """Say whether an older generation has given an endpoint this VNI. An invitation may never have come."""
    if port.endpoint not in old.routing.entries or port.endpoint in situation.yet_to_join(old):
        return False
    return any(
        (each.endpoint, each.vni) == (port.endpoint, port.vni) for each in _ports_of(situation.state, old)
    )


def _racks_with_a_vni_in_other_hands(situation: Situation, current: Generation) -> Iterator[str]:
    """Yield the racks that may still keep one of these ports' packets from it, for the VNI's last user.

    A rack gives up all that came on a VNI before it heard of the VNI's transfer. No edit takes an
    unreleased VNI, but a restore may.
    """
    state = situation.state
    places = vnis_of(state, current)
    for endpoint, vni in places:
        is_silent = not situation.up(endpoint) and not is_gone(situation, endpoint)
        if is_silent and vni in unheard_transfers(state, endpoint):
            yield endpoint
    for rack, _ in unreleased_vnis(situation, current.deployment, places):
        yield rack


def others_routes_at(
    situation: Situation, deployment: str, vnis: Set[tuple[str, int]]
) -> Iterator[tuple[Generation, set[str]]]:
    """Yield other deployments' closed generations that packets on these VNIs may enter, and at which racks.

    A rack knows nothing of deployments. Until it hears otherwise, it gives a VNI to the routes that had it.
    """
    for other in situation.state.generations.closed:
        if other.deployment != deployment:
            shared = {rack for rack, _ in vnis & vnis_of(situation.state, other)}
            if shared and (racks := shared.intersection(admitting_racks(situation, other))):
                yield other, racks


def _may_run_what_was_restored_away(
    situation: Situation, deployment: Deployment, committed: list[Generation]
) -> bool:
    """Say whether routes from before a restore may give a port something that `live_version` rules out."""
    state = situation.state
    if (live := deployment.live_version) is None:
        return False
    expected = {each.document for each in state.versions.of(deployment.id).values() if each.number >= live}
    if any(old.ended_documents - expected and admitting_racks(situation, old) for old in committed):
        return True
    others = others_routes_at(situation, deployment.id, vnis_of(state, committed[-1]))
    return any(other.stands_for_ended_routes for other, _ in others)


def _can_learn_of(situation: Situation, current: Generation, endpoint: str) -> bool:
    """Say whether an endpoint has a generation, would get it with no leader, or needs a leader anyway."""
    if situation.up(endpoint) or is_gone(situation, endpoint):
        return True
    uplinks = current.routing.entries.keys() & situation.fabric.endpoints[endpoint].switches
    return endpoint in current.invited and any(
        situation.reached(each, current, Phase.AWAKE) for each in uplinks
    )


def admitting_racks(situation: Situation, old: Generation) -> list[str]:
    """List the racks where packets may still enter a generation, although a later one is committed."""
    if old.stands_for_ended_routes:
        return ended_routes.admitting_racks(situation, old)
    return [rack for rack in situation.endpoints_of(old) if not _admits_nothing(situation, rack, old)]


def _admits_nothing(situation: Situation, endpoint: str, old: Generation) -> bool:
    if situation.up(endpoint):
        return situation.reached(endpoint, old, Phase.SUPERSEDED)
    if endpoint in situation.observed.dead:
        return True
    # An endpoint out of reach may still be stamping old tags, unless its switches have shut it out.
    uplinks = old.routing.entries.keys() & situation.fabric.endpoints[endpoint].switches
    return all(_passes_nothing(situation, switch, old) for switch in uplinks)


def _passes_nothing(situation: Situation, node: str, old: Generation) -> bool:
    """Say whether a node passes no packet of an old generation.

    A fenced switch may be running after all, but it passes nothing on once all nodes in reach have closed.
    """
    is_shut_out = old.stage is Stage.CLOSED and node in old.fenced
    return is_shut_out or node in situation.observed.dead or situation.reached(node, old, Phase.CLOSED)


def still_carrying(situation: Situation, old: Generation) -> set[str]:
    """Return the nodes that a packet could cross if it entered a superseded generation now.

    A generation is closed once it has closed on the nodes in reach. A rack that is cut off along with some
    switches has not heard of that, and goes on sending through them.
    """
    if old.stands_for_ended_routes:
        return ended_routes.still_carrying(situation, old)
    ahead = admitting_racks(situation, old)
    carrying = set(ahead)
    while ahead:
        for neighbour in losses.neighbours_in(old).get(ahead.pop(), ()):
            if neighbour not in carrying and not _passes_nothing(situation, neighbour, old):
                carrying.add(neighbour)
                ahead.append(neighbour)
    return carrying


def _unheard_traffic(situation: Situation, nodes: Collection[str]) -> Generation | None:
    """Find a closed generation whose packets may still be crossing all of these nodes."""
    for old in situation.state.generations.unusual:
        is_suspect = old.stage is Stage.CLOSED and (old.unheard | old.ended_on).issuperset(nodes)
        if is_suspect and still_carrying(situation, old).issuperset(nodes):
            return old
    return None


def out_of_reach(situation: Situation, *nodes: str) -> tuple[Reason, ...]:
    """Say why a switch, or the link between two nodes, may be in use although no present routes cross it."""
    if (old := _unheard_traffic(situation, nodes)) is None:
        return ()
    name = situation.state.deployments[old.deployment].name
    message = f"Packets of {name} may still cross {' and '.join(nodes)}, out of reach along with a rack."
    remedy = "Wait until they answer again, or allow drops."
    return (Reason("out_of_reach", message, subjects=(name, *nodes), remedy=remedy),)


def kept_open_unheard(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch does not empty, if a rack out of reach has long gone on with superseded routes.

    The rack learns of new routes from its switches, but not of routes in which it has no path.
    """
    state, long_ago_s = situation.state, situation.now_s - situation.policy.rebuild_after_s
    for old in state.generations.values():
        current = state.current(old.deployment)
        if old.stage is not Stage.COMMITTED or current is None or current is old:
            continue
        if switch not in old.routing.entries or situation.reached(switch, old, Phase.CLOSED):
            continue
        for rack in situation.endpoints_of(old) if current.created_s < long_ago_s else ():
            if not situation.up(rack) and not _admits_nothing(situation, rack, old):
                name = state.deployments[old.deployment].name
                message = f"Packets of {name} may still cross {switch}, from {rack}, which is out of reach."
                remedy = f"Wait until {rack} answers again, or stop it."
                return (Reason("out_of_reach", message, subjects=(name, switch, rack), remedy=remedy),)
    return ()


def _retire(situation: Situation, old: Generation) -> None:
    """Close a superseded generation, which takes it off the switches. Forget it once its counts are final."""
    if old.stands_for_ended_routes:
        return  # See `restoring.count_lost_packets`.
    if old.stage is Stage.COMMITTED and _has_closed(situation, old):
        unseen = losses.unseen_entries(situation, old)
        unheard = frozenset(node for node in old.routing.entries if not situation.up(node)) - old.granted
        old = situation.update_generation(old, stage=Stage.CLOSED, unseen=unseen, unheard=unheard)
        note_missing_counts(situation, old)
    if given_up := situation.state.given_up().intersection(old.routing.entries) - old.fenced:
        old = situation.update_generation(old, fenced=old.fenced | given_up)
    old = losses.count_losses(situation, old)
    if (
        old.stage is not Stage.CLOSED
        or not _has_closed(situation, old)
        or losses.may_hide_a_crash(situation, old)
    ):
        return
    if all(losses.is_final(situation, endpoint, old) for endpoint in situation.endpoints_of(old)):
        losses.book_losses(situation, old)
        del situation.state.generations[old.number]


def _has_closed(situation: Situation, old: Generation) -> bool:
    in_reach = filter(situation.up, old.routing.entries)
    return all(situation.reached(node, old, Phase.CLOSED) for node in in_reach)
