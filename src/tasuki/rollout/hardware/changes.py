"""The steps from one fabric to the next. Each is stored, so a new leader just carries on.

1. **Starting.** The machines start the nodes that are added, and say so.
2. **Moving.** The planner has both fabrics in hand. Releases move off what is retired, slowed or shrunk. The
   step ends when no release uses such a part, all routes have been laid again, and the retired switches are
   drained.
3. **Restarting.** Switches whose model changes are drained and restarted, until no machine runs an old one.

Only then is the new fabric stored as the present one, and only then do the machines stop what is retired.
So nothing is taken away that a packet or a register still needs.

A reconciler has one fabric for all its life. Whatever changes the planner's fabric therefore raises the
topology's `revision`, which ends the leader's term. The next term begins on the new fabric.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from itertools import pairwise
from typing import Any

from tasuki.errors import ConflictError, InputError
from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.fabric.changes import Difference, Ends, difference, links_of, share_out, with_old_models
from tasuki.place import Network, reserve
from tasuki.rollout import intent
from tasuki.rollout.counts import accounts, losses
from tasuki.rollout.hardware import departures
from tasuki.rollout.hardware.departures import Departure, Wait
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.records import (
    RETIREMENT,
    ChangeStep,
    FabricChangeRecord,
    HomeRecord,
    Topology,
    pack,
    unpack,
)
from tasuki.rollout.model.state import Maintenance, State, link_ends
from tasuki.rollout.routing import generations
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.misfits import (
    conflicts,
    crowded_switches,
    is_outdated,
    misfits,
    overloads,
    shrinking_switches,
)
from tasuki.rollout.view.situation import Situation, in_words


def topology_of(situation: Situation) -> Topology:
    """Return the stored topology, or else one for the fabric that the cluster was started with."""
    return situation.state.topology or Topology(pack(situation.fabric))


def safe_mtu_bytes(situation: Situation, racks: Iterable[str]) -> int:
    """Return the MTU that these racks' hosts may rely on.

    A rack has a raised MTU only once the change has ended, and it has been heard since.
    """
    state, topology = situation.state, situation.state.topology
    if topology is None:
        return situation.fabric.mtu_bytes
    mtu_bytes = min(unpack(topology.present).mtu_bytes, topology.wanted.mtu_bytes)
    for rack in topology.unheard_mtu_bytes.keys() & racks:
        silent_since_s = state.tallies[rack].silent_since_s if rack in state.tallies else None
        has_missed_it = silent_since_s is not None and silent_since_s <= topology.ended_s
        if has_missed_it and not giving_up.is_gone(situation, rack):
            mtu_bytes = min(mtu_bytes, topology.unheard_mtu_bytes[rack])
    return mtu_bytes


def update(situation: Situation, *, revise: bool = False, **changes: Any) -> None:
    """Store a topology that the supervisors must hear of. To `revise` it is to end the leader's term."""
    topology, serial = topology_of(situation), situation.state.next_serial()
    revision = serial if revise else topology.revision
    situation.state.set_topology(replace(topology, revision=revision, edition=serial, **changes))
    if revise:
        forget_lost_detours(situation.state, topology_of(situation).planned(situation.fabric.machines))


def forget_lost_detours(state: State, fabric: Fabric) -> None:
    """Give up the ways round drained switches that the next fabric has no links for. Others are found."""
    given_up = fabric.drained_links | fabric.slowed_links

    def has_lost_one(links: Iterable[tuple[str, str]]) -> bool:
        return any(link not in fabric.capacity_mbps or frozenset(link) in given_up for link in links)

    for release in list(state.releases.values()):
        if has_lost_one(set(release.detour_load).union(*(pairwise(r.path) for r in release.detour_routes))):
            state.releases[release.serial] = replace(release, detour_load={}, detour_routes=())
    for empty in [each for each in state.generations.values() if each.release is None]:
        if has_lost_one(empty.routing.load):
            state.generations[empty.number] = replace(empty, routing=replace(empty.routing, load={}))


# Asking for one


def begin(
    given: Situation,
    wanted: Fabric,
    author: str,
    homes: Mapping[str, HomeRecord],
    wait_of: Callable[[Situation], Wait | None],
) -> State | Refusal:
    """Make a fabric the wanted one. To ask for the present one during a change is to go back to it.

    Any other fabric may replace a change that is blocked, since its undo may be blocked as well.
    `homes` says where the present nodes run. `wait_of` gives the wait of a change as the operator sees it.
    """
    situation, topology = given.draft(), topology_of(given)
    present = unpack(topology.present)
    if wanted == topology.wanted:
        return situation.state
    if topology.change and wanted != present:
        wait = wait_of(given)
        if topology.change.has_remodelled or not (wait and wait.reasons):
            raise ConflictError(
                "Another change is under way. Wait for it, or apply the present fabric to undo it."
            )
        topology = _abandon(situation, topology)
    if topology.move:
        raise ConflictError(
            "Nodes are moving between machines. Wait for that, or run `tasuki machines cancel`."
        )
    if given.state.stop:
        raise ConflictError("The cluster is stopped. Start it before you change its fabric.")
    kept = present.neighbours.keys() & wanted.neighbours.keys()
    if turned := sorted(name for name in kept if (name in present.switches) != (name in wanted.switches)):
        raise InputError(f"{turned[0]} cannot turn from a switch into a rack, or back. Give it another name.")
    if (present.is_stock or wanted.is_stock) and _wiring(present) != _wiring(wanted):
        raise InputError("In a fabric of stock switches, the switches and their ports cannot be changed.")
    reasons: list[Reason] = []
    for release in _in_use(given.state):
        reasons += conflicts(release.chain, topology.wanted, wanted)
    if reasons:
        return Refusal(tuple(dict.fromkeys(reasons)))

    change = FabricChangeRecord(pack(wanted), ChangeStep.STARTING, author, summary(topology.wanted, wanted))
    if topology.change is None:
        last_device_id = max(topology.last_device_id, *(home.device_id for home in homes.values()))
        update(situation, change=change, last_device_id=last_device_id)
        _house_nodes(situation, {name: home.machine for name, home in homes.items()})
        message = f"The fabric is to change: {change.summary}."
    else:
        _turn_back(situation, topology, topology.change, change)
        message = "The change of the fabric is to be undone."
    situation.record("fabric_requested", message, author=author)
    return situation.state


def _wiring(fabric: Fabric) -> object:
    return {name: switch.stock for name, switch in fabric.switches.items()}


def _abandon(situation: Situation, topology: Topology) -> Topology:
    """End a change where it stands: with every part of both fabrics, and the old models."""
    if RETIREMENT in situation.state.maintenance:
        intent.set_maintenance(situation, RETIREMENT, None)
    reached = topology.cabled()
    homes = {name: home for name, home in topology.homes.items() if name in reached.neighbours}
    _end_change(situation, reached.endpoints, present=pack(reached), homes=homes)
    return topology_of(situation)


def _end_change(situation: Situation, racks: Iterable[str], **changes: Any) -> None:
    """Store the topology that a change leaves, and the MTU of each rack that has not heard of that."""
    unheard = {rack: safe_mtu_bytes(situation, [rack]) for rack in racks if not situation.up(rack)}
    update(situation, revise=True, change=None, ended_s=situation.now_s, unheard_mtu_bytes=unheard, **changes)


def _in_use(state: State) -> Iterator[Release]:
    """Yield the releases that run, or will. A closed generation may wait for a dead rack for ever."""
    for deployment in state.deployments.values():
        yield from state.releases_of(deployment)
    for generation in state.generations.values():
        if generation.stage is not Stage.CLOSED and (release := state.release(generation.release)):
            yield release


def _house_nodes(situation: Situation, housed: Mapping[str, str]) -> None:
    """Give each wanted node that is not `housed` a machine that is not off, and a new device id."""
    topology = topology_of(situation)
    homes, device_id = dict(topology.homes), topology.last_device_id
    machines = _not_off(situation, housed.values()) or set(housed.values())
    placed = {name: machine for name, machine in housed.items() if machine in machines}
    for name, machine in share_out(topology.wanted, placed, sorted(machines)).items():
        if name not in housed:
            device_id += 1
            homes[name] = HomeRecord(machine, device_id)
    update(situation, homes=homes, last_device_id=device_id)


def _not_off(situation: Situation, machines: Iterable[str]) -> set[str]:
    return {name for name in set(machines) if not giving_up.is_off(situation, name)}


def _house_again_if_off(situation: Situation, topology: Topology) -> None:
    """Find other machines for the added nodes whose own was said to be off before the planner had them."""
    housed = {name: topology.homes[name].machine for name in topology.difference.added_nodes}
    present = {name: machine for name, machine in situation.fabric.machines.items() if name not in housed}
    running = _not_off(situation, housed.values())
    staying = {name: machine for name, machine in housed.items() if machine in running}
    if staying != housed and _not_off(situation, present.values()):
        _house_nodes(situation, present | staying)


def _turn_back(
    situation: Situation, topology: Topology, under_way: FabricChangeRecord, back: FabricChangeRecord
) -> None:
    """Drop a change that the planner has not seen. Any other is undone by a change the other way."""
    if topology.is_under_way:
        reached = topology.wanted
        if not under_way.has_remodelled:
            reached = with_old_models(unpack(topology.present), reached)
        back = replace(back, step=ChangeStep.MOVING, has_remodelled=under_way.has_remodelled)
        update(situation, revise=True, present=pack(reached), change=back)
        _drain_retired_switches(situation)
    else:
        added = topology.difference.added_nodes
        update(
            situation, change=None, homes={n: home for n, home in topology.homes.items() if n not in added}
        )


def summary(old: Fabric, new: Fabric) -> str:
    """Say in a few words what a change does."""
    changes = difference(old, new)
    counts = {
        "switches added": len(new.switches.keys() - old.switches.keys()),
        "switches retired": len(old.switches.keys() - new.switches.keys()),
        "switches of another model": len(changes.remodelled),
        "racks added": len(new.endpoints.keys() - old.endpoints.keys()),
        "racks retired": len(old.endpoints.keys() - new.endpoints.keys()),
        "links added": len(changes.added_links),
        "links retired": len(changes.retired_links),
        "links of another speed": len(changes.resized),
    }
    parts = [f"{what} {count}" for what, count in counts.items() if count]
    if old.metadata_budget_bytes != new.metadata_budget_bytes:
        parts.append(f"budget from {old.metadata_budget_bytes} to {new.metadata_budget_bytes} bytes")
    if old.mtu_bytes != new.mtu_bytes:
        parts.append(f"MTU from {old.mtu_bytes} to {new.mtu_bytes} bytes")
    if old.reserve_percent != new.reserve_percent:
        parts.append(f"reserve from {reserve.held_back_share(old):.0%} to {reserve.held_back_share(new):.0%}")
    return ", ".join(parts) or "only names, domains or order"


# Carrying it out


def advance(situation: Situation) -> None:
    """Take the next step, if it is safe. This comes last in the planner's step, since it may end the term."""
    follow_drained_links(situation)
    topology = situation.state.topology
    if topology is None or topology.change is None:
        return
    if topology.is_under_way:
        _drain_retired_switches(situation)
    else:
        _house_again_if_off(situation, topology)
    if waiting_for(situation):
        return
    if topology.change.step is ChangeStep.STARTING:
        start_moving(situation, topology.change)
    elif topology.change.step is ChangeStep.MOVING and topology.difference.remodelled:
        update(situation, change=replace(topology.change, step=ChangeStep.RESTARTING, has_remodelled=True))
    else:
        _finish(situation, topology, topology.change)


def follow_drained_links(situation: Situation) -> None:
    """Take the links that any maintenance names out of the planner's fabric, and put all other links back."""
    state = situation.state
    asked = links_asked_for(state)
    if asked != (state.topology.drained_links if state.topology else frozenset()):
        update(situation, revise=True, drained_links=asked)


def links_asked_for(state: State) -> frozenset[Ends]:
    return frozenset(link for request in state.maintenance.values() for link in request.links)


def is_ahead_of_the_planner(state: State) -> bool:
    """Say whether a change or a link's drain has been granted, and the planner still has the old fabric."""
    topology = state.topology
    if topology and topology.change and not topology.is_under_way:
        return True
    return not links_asked_for(state) <= (topology.drained_links if topology else frozenset())


def foreseen(given: Situation) -> Situation:
    """Return a draft on the fabric that the planner will get. Nothing in it has moved yet."""
    topology = replace(topology_of(given), drained_links=links_asked_for(given.state))
    if topology.change:
        topology = replace(topology, change=replace(topology.change, step=ChangeStep.MOVING))
    draft = replace(given.draft(), network=Network(topology.planned(given.fabric.machines)))
    forget_lost_detours(draft.state, draft.fabric)
    return replace(draft, memory=Memory(faults=given.memory.faults))


def start_moving(situation: Situation, change: FabricChangeRecord) -> None:
    update(situation, revise=True, change=replace(change, step=ChangeStep.MOVING))
    _drain_retired_switches(situation)


def _drain_retired_switches(situation: Situation) -> None:
    state, topology = situation.state, topology_of(situation)
    retired = tuple(
        name for name in unpack(topology.present).switches if name not in topology.wanted.switches
    )
    request = state.maintenance.get(RETIREMENT)
    if retired != (request.switches if request else ()):
        wanted = Maintenance(retired, False, situation.now_s) if retired else None
        intent.set_maintenance(situation, RETIREMENT, wanted)


def waiting_for(situation: Situation) -> Wait | None:
    """Say what keeps a change in its present step."""
    topology = situation.state.topology
    if topology is None or topology.change is None:
        return None
    if topology.change.step is ChangeStep.STARTING:
        return _waiting_for_added_nodes(situation.state, topology)
    wait = waiting_for_traffic(situation) or _waiting_for_retired_nodes(situation, topology.difference)
    if wait:
        return wait
    if topology.change.step is ChangeStep.RESTARTING:
        return _waiting_for_restarts(situation, topology)
    crowded = crowded_switches(situation, sorted(shrinking_switches(topology)))
    return Wait(f"the rollouts on {in_words(crowded)} to finish") if crowded else None


def _waiting_for_added_nodes(state: State, topology: Topology) -> Wait | None:
    """Name the machines that added nodes wait for.

    No machine starts a node until all nodes have addresses, so a machine that has not chosen any comes first.
    """
    homes = [topology.homes[name] for name in topology.difference.added_nodes]
    late = {home.machine for home in homes if not home.addresses}
    current = {name for name, machine in state.machines.items() if machine.edition == topology.edition}
    late = late or {home.machine for home in homes if home.machine not in current}
    return Wait(f"machine {', '.join(sorted(late))} to start its new nodes") if late else None


def waiting_for_traffic(situation: Situation) -> Wait | None:
    """Say whose placement or routes still use what the planner's fabric has given up."""
    state, in_the_way = situation.state, misfits(situation)
    moving, reasons = [], list[Reason]()
    for deployment in state.deployments.values():
        for release in state.releases_of(deployment):
            if reason := in_the_way.of(release):
                moving.append(deployment.name)
                if deployment.stuck or (
                    release.serial == deployment.target and _cannot_leave(situation, release)
                ):
                    reasons += (reason, *deployment.stuck)
    if moving:
        return Wait(f"{_few(moving)} to move", tuple(reasons))
    for generation in state.generations.values():
        if generation.release and generation.stage is not Stage.CLOSED and is_outdated(state, generation):
            moving.append(state.deployments[generation.deployment].name)
    if moving:
        return Wait(f"new routes for {_few(moving)}")
    if unheard := tuple(_links_in_unheard_use(situation)):
        return Wait("nodes that are out of reach to answer", unheard)
    if full := tuple(overloads(situation)):
        is_at_rest = len(state.generations) <= len(state.deployments) and not situation.reprogramming()
        return Wait("detours to leave the slowed links", full if is_at_rest else ())
    return None


def _links_in_unheard_use(situation: Situation) -> Iterator[Reason]:
    """Yield why links that the planner has given up may still carry the packets of a rack that is cut off."""
    state = situation.state
    may_drop = {
        frozenset(link) for each in state.maintenance.values() if each.allow_drops for link in each.links
    }
    for link in sorted(situation.fabric.drained_links - may_drop, key=sorted):
        if link.isdisjoint(state.may_drop()):
            yield from generations.out_of_reach(situation, *sorted(link))


def _cannot_leave(situation: Situation, release: Release) -> bool:
    """Say whether a release was placed long after a retirement began, and still had to use such a switch."""
    request = situation.state.maintenance.get(RETIREMENT)
    if request is None or release.created_s < request.created_s + situation.policy.blocked_after_s:
        return False
    return not release.placement.route_entries.keys().isdisjoint(request.switches)


def _waiting_for_retired_nodes(situation: Situation, changes: Difference) -> Wait | None:
    retired = sorted(changes.retired_nodes)
    switches = [name for name in retired if name in situation.fabric.switches]
    if busy := [name for name in switches if situation.admin_state(name) is not AdminState.DRAINED]:
        return Wait(f"{in_words(busy)} to drain", tuple(lasting_blocks(situation, busy)))
    waits = (departures.waiting_for(situation, name, Departure.RETIREMENT) for name in retired)
    return next(filter(None, waits), None)


def machines_behind(situation: Situation) -> list[str]:
    """List the machines that have yet to follow the latest topology, and are not off."""
    edition = situation.state.topology.edition if situation.state.topology else 0
    return sorted(
        name for name, each in giving_up.awaited_machines(situation).items() if each.edition != edition
    )


def _waiting_for_restarts(situation: Situation, topology: Topology) -> Wait | None:
    """A switch that is given up gets its new model if it returns: its machine then reports it as outdated."""
    state = situation.state
    remodelled = [
        name for name in topology.difference.remodelled if not giving_up.is_given_up(situation, name)
    ]
    if behind := machines_behind(situation):
        return Wait(f"machine {', '.join(behind)} to hear of the new models")
    outdated = {
        name for machine in giving_up.awaited_machines(situation).values() for name in machine.outdated
    }
    if left := [name for name in remodelled if name in outdated or state.node(name).is_restarting]:
        return Wait(f"{in_words(left)} to be drained and restarted", tuple(lasting_blocks(situation, left)))
    return None


def lasting_blocks(situation: Situation, switches: list[str]) -> Iterator[Reason]:
    """Yield why any of these switches cannot be drained, if it has long been under maintenance."""
    for name in switches:
        node = situation.state.node(name)
        asked_s = [each.created_s for each in situation.state.maintenance.values() if name in each.switches]
        yield from departures.lasting_blocks(situation, name, Departure.RESTART)
        if asked_s and situation.now_s > max(node.blocked_s, *asked_s) + situation.policy.blocked_after_s:
            for reason in node.blocked:
                yield replace(reason, message=f"{name}: {reason.message}")


def _few(names: list[str]) -> str:
    names = sorted(set(names))
    return ", ".join(names) if len(names) <= 3 else f"{len(names)} deployments"


def _finish(situation: Situation, topology: Topology, change: FabricChangeRecord) -> None:
    """Make the wanted fabric the present one, and forget all that was said of the parts that it lacks."""
    state, wanted = situation.state, topology.wanted
    retired, links = set(topology.difference.retired_nodes), links_of(wanted)
    for closed in state.generations.on(*retired):
        losses.leave_out_retired(situation, closed, retired)
    for name in sorted(retired):
        if name in state.tallies:
            accounts.retire_node(state, name, situation.now_s)
        if name in state.nodes:
            del state.nodes[name]
    state.hold_downs = {k: at_s for k, at_s in state.hold_downs.items() if _ends(link_ends(k)) in links}
    state.maintenance.pop(RETIREMENT, None)
    for name, request in state.maintenance.items():
        switches = tuple(switch for switch in request.switches if switch not in retired)
        staying = tuple(link for link in request.links if link in links)
        state.maintenance[name] = replace(request, switches=switches, links=staying)
    for name, tenant in state.tenants.items():
        if tenant.endpoints and not retired.isdisjoint(tenant.endpoints):
            state.tenants[name] = replace(tenant, endpoints=tenant.endpoints - retired)
    _end_change(
        situation,
        wanted.endpoints,
        present=change.wanted,
        drained_links=topology.drained_links & links,
        homes={name: home for name, home in topology.homes.items() if name not in retired},
    )
    message = f"The fabric has changed: {change.summary}."
    situation.record("fabric_changed", message, author=change.author)


def _ends(link: frozenset[str]) -> Ends:
    return min(link), max(link)
