"""What stands in the way of a change of the fabric.

A *conflict* is something that only its tenant can resolve, so the change or the edit is refused. A *misfit*
is a release that uses what is to go, and `upkeep` places it again as it would for a drain.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from itertools import zip_longest

from tasuki.errors import UnavailableError
from tasuki.fabric import Fabric, Reason, Service, StageUse, overuse, stage_use, sum_stage_use
from tasuki.place import TOLERANCE_MBPS, Chain
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import known_while
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.records import RETIREMENT, Topology, unpack
from tasuki.rollout.model.room import charge_for, charges_of
from tasuki.rollout.model.state import State
from tasuki.rollout.model.sums import others_of
from tasuki.rollout.view.situation import Situation


def conflicts(chain: Chain, old: Fabric, new: Fabric) -> Iterator[Reason]:
    """Yield why a deployment could not run on the new fabric, wherever it were placed."""
    name, added_bytes = chain.name, chain.metadata_bytes
    for port in chain.service.host_ports:
        if port.endpoint not in new.endpoints:
            message = f"Port {port.port} of {name} is at {port.endpoint}, which the new fabric lacks."
            remedy = "Move the port, or delete the deployment."
            yield Reason("no_path", message, proven=True, subjects=(name, port.endpoint), remedy=remedy)
    if added_bytes > (budget := new.metadata_budget_bytes):
        message = f"{name} adds {added_bytes} bytes, and the new fabric's budget is {budget}."
        remedy = f"Keep the budget at {added_bytes} or more."
        yield Reason("metadata_budget", message, added_bytes, budget, subjects=(name,), remedy=remedy)
    needed_bytes = max((row.packet_bytes for row in chain.service.demand), default=0) + added_bytes
    if new.mtu_bytes < needed_bytes <= old.mtu_bytes:
        message = f"The packets of {name} take {needed_bytes} bytes, and the new MTU is {new.mtu_bytes}."
        remedy = f"Keep the MTU at {needed_bytes} or more."
        yield Reason("mtu", message, needed_bytes, new.mtu_bytes, subjects=(name,), remedy=remedy)


def conflicts_of_edit(state: State, chain: Chain, fabric: Fabric) -> tuple[Reason, ...]:
    """List why a version may not be acknowledged while the fabric is changing."""
    topology = state.topology
    return tuple(conflicts(chain, fabric, topology.wanted)) if topology and topology.change else ()


def require_settled_racks(state: State, service: Service) -> None:
    """Raise if a port's rack is about to get another address. Its hosts would learn the old one."""
    moving = state.move.wave if state.move and not state.move.allow_drops else ()
    for port in service.ports:
        if port.endpoint in moving:
            raise UnavailableError(f"{port.endpoint} is moving to another machine. Try again shortly.")


def is_outdated(state: State, generation: Generation) -> bool:
    """Say whether routes were laid for an earlier fabric. All are laid again, which costs no packet.

    Routes are also outdated if they still name a retired node, from which they took registers or packets.
    """
    if state.topology is None:
        return False
    retirement = state.maintenance.get(RETIREMENT)
    for switch in retirement.switches if retirement else ():
        if switch in generation.routing.entries and state.node(switch).admin_state is AdminState.DRAINED:
            return True
    if state.topology.is_under_way and generation.stage is Stage.COMMITTED:
        retired = set(state.topology.difference.retired_nodes)
        racks = retired.intersection(unpack(state.topology.present).endpoints) - generation.routing.lasting
        if any(_open_on(state, rack) == [generation] for rack in racks):
            return True
    return generation.number < state.topology.revision


def _open_on(state: State, node: str) -> list[Generation]:
    return [each for each in state.generations.on(node) if each.stage is not Stage.CLOSED]


def overloads(situation: Situation) -> Iterator[Reason]:
    """Yield the slowed links that the routes in use overfill. A detour may, where no placement does."""
    fabric = situation.fabric
    load = others_of(charges_of(situation.state), None).load if fabric.slowed_links else {}
    for (a, b), mbps in load.items():
        if frozenset((a, b)) in fabric.slowed_links and mbps > fabric.capacity_mbps[a, b] + TOLERANCE_MBPS:
            speed = fabric.capacity_mbps[a, b]
            message = f"The link from {a} to {b} carries {mbps:.1f} Mbit/s, and its new speed is {speed:g}."
            yield Reason("link_capacity", message, mbps, speed, subjects=(a, b))


@dataclass(frozen=True, slots=True)
class Misfits:
    """The parts that releases must leave. `full_switches` hold more than their new model will."""

    retired_switches: frozenset[str] = frozenset()
    full_switches: frozenset[str] = frozenset()
    drained_links: frozenset[frozenset[str]] = frozenset()
    full_links: frozenset[tuple[str, str]] = frozenset()

    def __bool__(self) -> bool:
        return bool(self.retired_switches or self.full_switches or self.drained_links or self.full_links)

    def of(self, release: Release) -> Reason | None:
        """Say what a release uses that it must leave, if anything."""
        if not self:
            return None
        name, placement = release.chain.name, release.placement
        used = release.switches.union(placement.route_entries)
        if found := sorted(used & self.retired_switches):
            return Reason("no_path", f"{name} uses {found[0]}, which is retired.", subjects=(name, *found))
        if found := sorted(used & self.full_switches):
            message = f"{name} uses {found[0]}, whose new model is too small for all that it holds."
            return Reason("stages", message, subjects=(name, *found))
        for a, b in sorted(placement.links(release.chain)):
            if frozenset((a, b)) in self.drained_links:
                return Reason("no_path", f"{name} uses the link between {a} and {b}.", subjects=(name, a, b))
            if (a, b) in self.full_links and placement.load.get((a, b)):
                message = f"{name} uses the link from {a} to {b}, whose new speed is too low for its load."
                return Reason("link_capacity", message, subjects=(name, a, b))
        return None


def misfits(situation: Situation) -> Misfits:
    state, fabric = situation.state, situation.fabric
    topology = state.topology
    if topology is None or not (topology.is_under_way or fabric.drained_links):
        return Misfits()
    known, key = known_while(state.deployments.stamp, state.releases.stamp), (Misfits, topology.revision)
    if key not in known:
        retired = topology.difference.retired_nodes if topology.is_under_way else ()
        shrinking = shrinking_switches(topology) if topology.is_under_way else frozenset()
        known[key] = Misfits(
            retired_switches=frozenset(retired).intersection(fabric.switches),
            full_switches=_full_switches(state, fabric, shrinking),
            drained_links=fabric.drained_links,
            full_links=_full_links(state, fabric),
        )
    found: Misfits = known[key]
    return found


def is_outgrown(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment has a copy on a switch that is to shrink below what it holds."""
    release = situation.state.release(deployment.target)
    return release is not None and not release.switches.isdisjoint(misfits(situation).full_switches)


def _full_switches(state: State, fabric: Fabric, remodelled: frozenset[str]) -> frozenset[str]:
    """Return the switches that the latest releases overfill, or on which some copy cannot fit."""
    uses, route_entries, full = defaultdict(list), Counter[str](), set()
    for deployment in state.deployments.values() if remodelled else ():
        releases = state.releases_of(deployment)
        for switch, use in _peak_uses(releases if state.is_held(deployment) else releases[-1:]).items():
            uses[switch].append(use)
        for release in releases[:-1]:
            for segment, copy in release.copies():
                use = stage_use([(copy.layout, segment.needs)])
                if copy.switch in remodelled and overuse(fabric.switches[copy.switch].model, use):
                    full.add(copy.switch)
        route_entries.update(charge_for(*releases).route_entries)
    for switch in remodelled:
        model, total = fabric.switches[switch].model, sum_stage_use(uses[switch])
        if overuse(model, total) or route_entries[switch] > model.route_entries:
            full.add(switch)
    return frozenset(full)


def crowded_switches(situation: Situation, remodelled: Collection[str]) -> list[str]:
    """List the switches whose new model is too small for all releases together, as during a rollout."""
    state, switches, uses = situation.state, situation.fabric.switches, defaultdict(list)
    for deployment in state.deployments.values() if remodelled else ():
        releases = state.releases_of(deployment)
        for switch, use in _peak_uses(releases, in_turns=state.is_held(deployment)).items():
            uses[switch].append(use)
    return [name for name in remodelled if overuse(switches[name].model, sum_stage_use(uses[name]))]


def _peak_uses(releases: Sequence[Release], *, in_turns: bool = True) -> dict[str, tuple[StageUse, ...]]:
    """Return the most that one deployment's releases take of each switch.

    A release is never loaded beside the copies that it evicts, so they count `in_turns`.
    """
    loaded: dict[str, dict[str, tuple[StageUse, ...]]] = defaultdict(dict)
    peaks: dict[str, tuple[StageUse, ...]] = {}
    for release in releases:
        own = {(copy.switch, segment.id) for segment, copy in release.copies()}
        for is_late in (False, True):
            arriving = [(segment, copy) for segment, copy in release.copies() if copy.late is is_late]
            for segment, copy in arriving:
                for evicted in copy.evicts if in_turns else ():
                    if (copy.switch, evicted) not in own:
                        loaded[copy.switch].pop(evicted, None)
                loaded[copy.switch][segment.id] = copy.use(segment)
            for switch in {copy.switch for _, copy in arriving}:
                use = sum_stage_use(loaded[switch].values())
                stages = zip_longest(peaks.get(switch, ()), use, fillvalue=StageUse())
                peaks[switch] = tuple(StageUse(*map(max, *stage)) for stage in stages)
    return peaks


def shrinking_switches(topology: Topology) -> frozenset[str]:
    """Return the switches whose new model has less of some resource.

    On other switches, what fits now still will.
    """
    old, new = unpack(topology.present).switches, topology.wanted.switches
    shrinking = set()
    for name in topology.difference.remodelled:
        before, after = old[name].model, new[name].model
        if not after.covers(before) or after.route_entries < before.route_entries:
            shrinking.add(name)
    return frozenset(shrinking)


def _full_links(state: State, fabric: Fabric) -> frozenset[tuple[str, str]]:
    load: dict[tuple[str, str], float] = defaultdict(float)
    for deployment in state.deployments.values() if fabric.slowed_links else ():
        for link, mbps in charge_for(*state.releases_of(deployment)).load.items():
            if frozenset(link) in fabric.slowed_links:
                load[link] += mbps
    return frozenset(
        link for link, mbps in load.items() if mbps > fabric.capacity_mbps[link] + TOLERANCE_MBPS
    )
