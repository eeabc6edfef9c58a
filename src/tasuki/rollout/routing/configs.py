"""What each node should hold, derived from the stored state alone."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

from tasuki.fabric import Demand, Fabric, Port
from tasuki.forwarding import Binding, NodeConfig, NodeRoutes, Run, SenderRule
from tasuki.forwarding.entries import NextHop, ordered_groups
from tasuki.place import Chain, Route, Routing
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation, Generations, Stage
from tasuki.rollout.model.indexed import cached_while_alive, differences, inverted, mapped
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import ReleasePlan, plans_of
from tasuki.rollout.model.state import State
from tasuki.rollout.model.vni_transfers import unheard_transfers
from tasuki.rollout.registers.keeping import keepers_of, kept_on_disk
from tasuki.rollout.registers.stored_cells import may_need_stored_cells
from tasuki.rollout.routing.buffering import has_register_ahead
from tasuki.rollout.routing.relocations import relocating_entries


class NodeConfigs:
    """Keeps each node's shares from one state to the next, since a spine may have hundreds."""

    def __init__(self, fabric: Fabric) -> None:
        self._fabric = fabric
        self._generations = Generations()
        self._shares: dict[str, dict[int, NodeRoutes]] = defaultdict(dict)

    def of(self, state: State, nodes: Iterable[str]) -> dict[str, NodeConfig]:
        """Work out the configs of these nodes. A node whose boot is not stored yet gets no config."""
        self._forget_outdated_shares(state)
        all_commits, inviting = _commits(state.generations.by_deployment), _inviting(state.generations)
        configs, senders, kept = {}, _sender_rules(state), keepers_of(state)
        starting, orders = _awaiting_routes(state), _orders_to_leave(state.generations)
        closed = state.generations.closed
        for name in nodes:
            if not (node := state.node(name)).boot:
                continue
            routes, is_endpoint = self._routes(state, name), name in self._fabric.endpoints
            deployments = [share.deployment for share in routes]
            deployments += [each.deployment for _, each in sorted(inviting.items()) if name in each.invited]
            commits = {deployment: all_commits[deployment] for deployment in deployments}
            configs[name] = NodeConfig(
                boot=node.boot,
                revision=state.serial,
                routes=routes,
                commits=commits,
                reprogram=node.pipeline if node.admin_state is AdminState.REPROGRAMMING else None,
                forget=state.tallies[name].deleted if name in state.tallies else (),
                senders=senders if is_endpoint else (),
                invited={n: each.invited for n, each in inviting.items() if each.deployment in commits},
                sweeps=node.sweeps,
                probes=node.probes,
                kept_registers=frozenset(kept.get(name, ())).union(kept_on_disk(state, name)),
                ports=_served_ports(state, name, starting[name] + deployments) if is_endpoint else {},
                transfers=unheard_transfers(state, name),
                leaving=dict(orders.get(name, {})),
                closed=frozenset(
                    each.number for each in (closed if is_endpoint else ()) if each.deployment in commits
                ),
            )
        return configs

    def prepare(self, state: State, nodes: Iterable[str]) -> Iterator[None]:
        """Work out the new shares of these nodes, which is most of the work of `of`. Yields after each."""
        self._forget_outdated_shares(state)
        for node in nodes:
            for number in state.generations.entries_by_node.get(node, {}).keys() - self._shares[node].keys():
                if _is_on_all_its_nodes(generation := state.generations[number]) and state.node(node).boot:
                    self._work_out(state, generation, node)
                    yield

    def _forget_outdated_shares(self, state: State) -> None:
        """A share outlasts its commit as it is, since no node installs a committed generation."""
        for number, new in differences(self._generations, state.generations).items():
            old = self._generations.get(number)
            if old and not (new and new.stage is Stage.COMMITTED and _is_on_all_its_nodes(new)):
                for node in old.routing.entries:
                    self._shares[node].pop(number, None)
        self._generations = state.generations.snapshot

    def _routes(self, state: State, node: str) -> tuple[NodeRoutes, ...]:
        known, numbers = self._shares[node], sorted(state.generations.entries_by_node.get(node, ()))
        shares = filter(
            None, [known.get(n) or self._work_out(state, state.generations[n], node) for n in numbers]
        )
        if not state.saved_cells:
            return tuple(shares)
        return tuple(
            _with_saved_cells(state, state.generations[each.generation], node, each) for each in shares
        )

    def _work_out(self, state: State, generation: Generation, node: str) -> NodeRoutes | None:
        release = state.release(generation.release)
        if release is None or node in generation.invited:
            return None
        if node not in self._fabric.endpoints and not _stays_on(state, release, generation, node):
            return None
        share = _share(self._fabric, state, release, generation, node)
        if _is_on_all_its_nodes(generation):
            self._shares[node][generation.number] = share
        return share


def _is_on_all_its_nodes(generation: Generation) -> bool:
    """Invited endpoints aside."""
    return generation.stage is not Stage.CLOSED and not generation.fenced


@mapped
def _inviting(generation: Generation) -> Generation | None:
    return generation if generation.invited else None


@inverted
def _orders_to_leave(generation: Generation) -> Mapping[str, int]:
    return {switch: absence.order for switch, absence in generation.absences.items()}


@mapped
def _commits(generations: list[Generation]) -> tuple[int, ...]:
    return tuple(each.number for each in generations if each.stage is not Stage.PENDING)


@mapped
def _lacking_routes(plan: ReleasePlan) -> Release | None:
    return plan.serving if plan.deployment.lacks_routes else None


@mapped
def _interrupted(plan: ReleasePlan) -> Release | None:
    return plan.serving if plan.deployment.is_interrupted and plan.deployment.target is not None else None


def _awaiting_routes(state: State) -> defaultdict[str, list[str]]:
    """List, by endpoint, the deployments that have a port there and no routes."""
    awaiting = defaultdict(list)
    for deployment, release in sorted(_lacking_routes(plans_of(state)).items()):
        for port in release.chain.service.host_ports:
            awaiting[port.endpoint].append(deployment)
    return awaiting


def _served_ports(state: State, endpoint: str, deployments: Iterable[str]) -> dict[int, str]:
    """Map each VNI that these deployments have at an endpoint now, or had before a stop."""
    served = {}
    for deployment in dict.fromkeys(deployments):
        # This is the release of its routes. After a stop it has none yet, and its hosts may be sending.
        release = state.release(state.deployments[deployment].serving)
        for port in _attachment_of(release.chain).ports.get(endpoint, {}).values() if release else ():
            if not port.is_cpu:
                served[port.vni] = deployment
    return served


def _stays_on(state: State, release: Release, generation: Generation, switch: str) -> bool:
    """Say whether a switch is to hold a generation.

    A switch that was out of reach when the generation was closed may still carry it, and packets that it has
    buffered must yet be picked up. Removing open routes also ends the sessions that they share with all other
    tenants. So the switch keeps even a closed generation, unless newer routes there need the room for their
    own banks. It does not keep a generation with fenced switches, which may have gone on sending it packets.
    """
    if switch in generation.fenced:
        return False
    if generation.stage is not Stage.CLOSED:
        return True
    if switch not in generation.unheard or generation.fenced:
        return False
    serving = state.release(state.deployments[generation.deployment].serving)
    if not _runs_segments(generation, switch) or (serving and serving.build.banks == release.build.banks):
        return True
    pending = state.pending(generation.deployment)  # Committed routes have found their room already.
    return not (pending and _runs_segments(pending, switch))


def _runs_segments(generation: Generation, switch: str) -> bool:
    return any(isinstance(entry.action, Run) for entry in generation.routing.entries.get(switch, ()))


def changed_nodes(before: State, after: State) -> set[str]:
    """Return the nodes whose config may differ between two states."""
    if _sender_rules(before) != _sender_rules(after):
        return set(after.nodes)
    kept_before, kept = keepers_of(before), keepers_of(after)
    changed = {name for name in kept_before.keys() | kept.keys() if kept_before.get(name) != kept.get(name)}
    racks = differences(before.vni_owners, after.vni_owners)
    changed.update(rack for rack in racks if rack in after.nodes and unheard_transfers(after, rack))
    for name, new in differences(before.nodes, after.nodes).items():
        if new is None:
            continue
        old = before.node(name)
        if (old.boot, old.admin_state, old.pipeline) != (new.boot, new.admin_state, new.pipeline):
            changed.add(name)
        if (old.sweeps, old.probes) != (new.sweeps, new.probes):
            changed.add(name)
    for number in differences(before.generations, after.generations):
        was, now = before.generations.get(number), after.generations.get(number)
        if was and now:
            changed.update(switch for switch, _ in _orders(was) ^ _orders(now))
        if was and now and (was.stage, was.fenced) == (now.stage, now.fenced):
            continue
        affected = [was, now]
        if now and now.stage is Stage.COMMITTED:
            affected += after.generations_of(now.deployment)  # The older ones must hear of the flip too.
        for generation in filter(None, affected):
            changed.update(generation.routing.entries)
        if was and was.stage is not Stage.PENDING:  # A port that has moved may be waiting for its end.
            for later in after.generations_of(was.deployment):
                changed.update(later.routing.entries.keys() & _racks_of(after, later))
    if before.deployments.stamp is not after.deployments.stamp:
        ports = _starting_ports(before) ^ _starting_ports(after)
        changed.update(endpoint for endpoint, _ in ports if endpoint in after.nodes)
    return changed


def _orders(generation: Generation) -> set[tuple[str, int]]:
    return {(switch, absence.order) for switch, absence in generation.absences.items()}


def _starting_ports(state: State) -> set[tuple[str, int]]:
    """Return the endpoint and the VNI of each port that may be announced although it has no routes."""
    services = (release.chain.service for release in _interrupted(plans_of(state)).values())
    return {(port.endpoint, port.vni) for service in services for port in service.host_ports}


def _sender_rules(state: State) -> tuple[SenderRule, ...]:
    """Every endpoint gets them all, so that a rule is in force there before any port that it guards."""
    rules = []
    for _, tenant in sorted(state.tenants.items()):
        if tenant.senders is not None:
            rules.append(SenderRule(tenant.vni_ranges, tenant.senders))
    if state.has_several_tenants:
        rules.append(SenderRule((), (), closes_the_rest=True))
    return tuple(rules)


def _with_saved_cells(state: State, generation: Generation, node: str, share: NodeRoutes) -> NodeRoutes:
    """Add the saved cells of the registers that a pending generation is to hold on this node."""
    if not state.saved_cells or generation.stage is not Stage.PENDING:
        return share
    saved_cells, current = {}, state.current(generation.deployment)
    for register, holders in generation.routing.holders.items():
        if (
            node in holders
            and register in state.saved_cells
            and may_need_stored_cells(current, generation, register)
        ):
            saved_cells[register] = state.saved_cells[register]
    obsolete = set(saved_cells)
    if current:
        obsolete -= {
            *current.routing.holders,
            *(register for register, kept in current.keepers.items() if kept),
        }
    return replace(share, saved_cells=saved_cells, obsolete_registers=frozenset(obsolete))


def _share(fabric: Fabric, state: State, release: Release, generation: Generation, node: str) -> NodeRoutes:
    """Return one node's part of a generation, with the parts of the invited endpoints beside it."""
    entries, chain = generation.routing.entries[node], release.chain
    groups = set[tuple[NextHop, ...]]().union(*[entry.groups.values() for entry in entries])
    peers, bindings = {hop.node for hops in groups for hop in hops}, {}
    for entry in entries:
        if isinstance(entry.action, Run):
            index = entry.action.segment
            segment = chain.segments[index]
            bank, lineage = release.build.banks[index], release.build.lineage
            bindings[index] = Binding(
                segment.id, bank, segment.registers, lineage, release.build.counter_epoch
            )
    attached = _attachment_of(chain)
    ports = attached.ports.get(node, {})
    neighbours = peers.union(*(entry.sources for entry in entries)) if generation.invited else set()
    waits = (*generation.waits, *generation.silent_waits)
    return NodeRoutes(
        deployment=generation.deployment,
        tenant=owner.tenant if (owner := state.deployments.get(generation.deployment)) else "",
        generation=generation.number,
        version=release.version,
        packet_out_fields=release.build.packet_out_fields if ports else None,
        entries=entries,
        first_tags={peer: generation.first_tags[peer] for peer in (node, *sorted(peers))},
        bindings=bindings,
        ports=tuple(ports.values()),
        tenant_mtu_bytes=chain.tenant_mtu_bytes(fabric.mtu_bytes),
        waits=tuple((wait.entry, wait.group) for wait in waits if wait.node == node),
        needs_standbys=bool(bindings) and chain.service.copies > 1,
        earlier_holders={
            register: kept
            for register, kept in generation.keepers.items()
            if node in generation.routing.holders.get(register, ())
        },
        demand=attached.demand.get(node, ()),
        ingresses=attached.racks,
        copiers=generation.routing.copiers,
        allowances={
            index: _allowance(
                chain, generation.routing.routes or generation.routing.partial_routes, index, node
            )
            for index in bindings
            if chain.segments[index].makes_copies
        },
        invitations={
            endpoint: _share(fabric, state, release, generation, endpoint)
            for endpoint in sorted(generation.invited & neighbours)
        },
        gone_endpoints=generation.gone_endpoints & neighbours,
        senders=_sender_rules(state) if node in generation.invited else (),
        transfers=unheard_transfers(state, node) if node in generation.invited else {},
        growth_bytes=chain.greatest_growth_bytes,
        segment_hosts=_segment_hosts(release, generation) if bindings and chain.greatest_growth_bytes else (),
        further_shards=chain.forks.further_shards if bindings else (),
        last_segments=frozenset(bindings).intersection(chain.forks.beside(len(chain.segments) - 1)),
        twinned_segments=frozenset(
            index
            for index, each in bindings.items()
            if not each.registers and len(generation.hosts[index]) > 1
        ),
        ordered_groups=_ordered_groups(release, generation).get(node, {}),
        copying_steps=_copying_steps(chain) if node in generation.routing.copiers else 0,
        awaits_machine_code=bool(bindings) and generation.awaits_machine_code,
        loading=generation.loading,
        relocating=relocating_entries(generation.routing, node),
        is_withheld=generation.is_withheld,
        drops_stale_packets=node in generation.unswept,
        reserved_mbps=_reserved_mbps(generation.routing, node, peers),
        cpu_port=attached.cpu_port,
        earlier_ports={
            number: earlier
            for number, port in ports.items()
            if (earlier := _earlier_ports(state, generation, port))
        },
    )


class _Attachment(NamedTuple):
    """A deployment's ports by their racks, and the rows of demand that start at each rack."""

    ports: Mapping[str, Mapping[int, Port]]
    demand: Mapping[str, tuple[Demand, ...]]
    racks: tuple[str, ...]
    cpu_port: int | None


@cached_while_alive
def _attachment_of(chain: Chain) -> _Attachment:
    service, racks = chain.service, {port.port: port.endpoint for port in chain.service.ports}
    ports, demand = defaultdict[str, dict[int, Port]](dict), dict[str, tuple[Demand, ...]]()
    for port in service.ports:
        ports[port.endpoint][port.port] = port
    for row in service.demand:
        demand[racks[row.from_port]] = (*demand.get(racks[row.from_port], ()), row)
    cpu_port = service.cpu_port.port if service.cpu_port else None
    return _Attachment(dict(ports), demand, tuple(sorted(ports)), cpu_port)


def _earlier_ports(state: State, generation: Generation, port: Port) -> tuple[tuple[str, int], ...]:
    """List the racks and open generations that may deliver a port's flows by another port, or elsewhere.

    An edit may move, renumber or swap ports, so any port that is new may stand for any that has gone.
    """
    present, found = _ports_of(state, generation), set[tuple[str, int]]()
    for older in state.generations_of(generation.deployment):
        is_open = older.stage is Stage.COMMITTED and older.number < generation.number
        if is_open and (former := _ports_of(state, older)) is not present and port not in former:
            racks = {each.endpoint for each in former if each not in present}
            found.update((rack, older.number) for rack in racks if rack in older.routing.entries)
    return tuple(sorted(found))


def _racks_of(state: State, generation: Generation) -> tuple[str, ...]:
    release = state.release(generation.release)
    return _attachment_of(release.chain).racks if release else ()


def _ports_of(state: State, generation: Generation) -> tuple[Port, ...]:
    release = state.release(generation.release)
    return release.chain.service.ports if release else ()


@cached_while_alive
def _segment_hosts(release: Release, generation: Generation) -> tuple[tuple[str, ...], ...]:
    forks = release.chain.forks
    hosts: list[set[str]] = [set() for _ in release.chain.segments]
    for node, entries in generation.routing.entries.items():
        for entry in entries:
            if isinstance(entry.action, Run):
                hosts[forks.beside(entry.action.segment).start].add(node)
    return tuple(tuple(sorted(hosts[segment])) for segment in forks.on_way(0, len(hosts)))


@cached_while_alive
def _ordered_groups(release: Release, generation: Generation) -> dict[str, dict[int, tuple[int, ...]]]:
    if not (stateful := release.chain.stateful_segments) or generation.stage is Stage.CLOSED:
        return {}  # No node installs a closed generation, and its hops may lead to retired nodes.
    waiting = [
        (NextHop(wait.node, wait.entry), wait.group)
        for wait in (*generation.waits, *generation.silent_waits)
        if has_register_ahead(release, wait.goal)
    ]
    return ordered_groups(
        generation.routing.entries, stateful, waiting, last_segment=len(release.chain.segments) - 1
    )


def _copying_steps(chain: Chain) -> int:
    copies = [segment.makes_copies for segment in chain.segments]
    return (chain.passes - 1) * sum(copies) + sum(copies[: max(chain.stateful_segments, default=0)])


def _reserved_mbps(routing: Routing, node: str, peers: Iterable[str]) -> dict[str, tuple[float, float]]:
    """Return the load and the spare load of each of a node's links that has either."""
    reserved = {}
    for peer in sorted(peers):
        loads = routing.load.get((node, peer), 0.0), routing.spare_load.get((node, peer), 0.0)
        if any(loads):
            reserved[peer] = loads
    return reserved


def _allowance(chain: Chain, routes: Sequence[Route], segment: int, host: str) -> tuple[float, float, float]:
    """Add up the packets and the bytes a second, copies included, that are reserved behind one host."""
    shares: dict[tuple[int, int], float] = defaultdict(float)
    for route in routes:
        if route.share and route.path[route.runs[segment]] == host:
            shares[route.from_port, route.to_port] += route.share
    pps = bytes_per_s = arriving_pps = 0.0
    for row in chain.service.demand:
        row_pps = shares[row.from_port, row.to_port] * row.pps * row.fan_out * chain.passes
        pps += row_pps
        arriving_pps += shares[row.from_port, row.to_port] * row.pps
        bytes_per_s += row_pps * (row.packet_bytes + chain.metadata_bytes + chain.greatest_growth_bytes)
    return pps, bytes_per_s, 1 / arriving_pps if arriving_pps else 0
