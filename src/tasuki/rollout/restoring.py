"""Fits a state from a backup to the fabric that it is restored onto, or says why it does not fit.

A backup says what was acknowledged. What it says of the nodes and the fabric is out of date, so that part
is dropped, and every deployment is loaded afresh.
"""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from tasuki.fabric import Fabric, Reason
from tasuki.p4 import is_added
from tasuki.place import Network, gate
from tasuki.rollout import accounts, counters
from tasuki.rollout.hardware.changes import forget_lost_detours
from tasuki.rollout.hardware.misfits import conflicts_of_edit
from tasuki.rollout.hardware.records import RETIREMENT
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.room import occupancy
from tasuki.rollout.routes import keep_room_of_detour
from tasuki.rollout.situation import Observed, Situation
from tasuki.rollout.state import Deployment, Event, Generations, Node, Nodes, Release, State, Tally, Totals
from tasuki.rollout.stopping import without_routes
from tasuki.rollout.totals import add_to_totals, is_kept


def restored(
    saved: State,
    fabric: Fabric,
    *,
    after_serial: int,
    now_s: float,
    latest: State | None = None,
    is_its_past: bool = True,
) -> State:
    """Return the state to start from. No running node has seen a serial above `after_serial`.

    `latest` is the state that it replaces, if that is the same store's. That knows what became of the
    backup's cells only if the backup `is_its_past`: it may be an old copy, or come from an earlier backup.
    """
    state = saved.draft()
    state.serial = max(state.serial, after_serial)
    for generation in state.generations.values():
        if generation.lost:
            add_to_totals(state, generation.deployment, counts={"switch_failure": generation.lost})
    if latest:
        _keep_losses(state, latest, now_s)
    if latest and latest.serial < saved.serial:
        latest = None  # It is an old copy. Serials never fall, even in a restore.
    _book_unsaved_registers(state, latest if is_its_past else None, fabric, now_s)
    for current in filter(None, map(saved.current, saved.deployments)):
        keep_room_of_detour(state, current, is_stopping=True)
    for deployment in saved.deployments.values():
        state.deployments[deployment.id] = without_routes(state, deployment)
    forget_lost_detours(state, fabric)
    state.generations, state.nodes, state.hold_downs = Generations(), Nodes(), {}
    for node in saved.tallies.keys() - fabric.neighbours.keys():
        accounts.retire_node(state, node, now_s)
    if latest:
        _keep_packet_counts(state, latest, fabric, now_s)
        _raise_packet_counts(state, saved)
    for name, counts in accounts.packet_counts(state).items():
        is_from_the_backup = name in state.deployments and not state.deployments[name].has_unclosed_routes
        if is_from_the_backup and (surplus := -accounts.inside(counts)) > 0:
            add_to_totals(
                state, name, counts={"entered": surplus}
            )  # Its racks reported at different moments.
    _fit_maintenance(state, saved, fabric)
    for name, tenant in saved.tenants.items():
        if tenant.endpoints:
            state.tenants[name] = replace(tenant, endpoints=tenant.endpoints.intersection(fabric.endpoints))
    state.topologies, state.machines = {}, {}
    state.record(Event(now_s, "restored", "The store is restored from a backup.", author="operator"))
    return state


def _fit_maintenance(state: State, saved: State, fabric: Fabric) -> None:
    for name, request in saved.maintenance.items():
        switches = tuple(switch for switch in request.switches if switch in fabric.switches)
        links = tuple((a, b) for a, b in request.links if b in fabric.neighbours.get(a, ()))
        state.maintenance[name] = replace(request, switches=switches, links=links)
    state.maintenance.pop(RETIREMENT, None)
    for switch in state.requested():
        if saved.node(switch).admin_state is AdminState.DRAINED:  # Its operator may have unplugged it.
            state.nodes[switch] = Node(admin_state=AdminState.DRAINED)


def _keep_losses(state: State, latest: State, now_s: float) -> None:
    """Losses stay booked. A program's counts go back too, if they have left their switches since."""
    for name in sorted(state.deployments.keys() & latest.deployments.keys()):
        ours, theirs = state.totals.get(name, Totals()), latest.totals.get(name, Totals())
        in_backup, is_short = dict(counters.last_known(state, name)), theirs.counters != ours.counters
        for (switch, segment), arrays in counters.last_known(latest, name):
            may_forget = latest.is_stopped or latest.tallies[switch].silent_since_s is not None
            is_short |= may_forget and any(arrays.values()) and arrays != in_backup.get((switch, segment))
        state.totals[name] = replace(
            ours,
            register_losses=max(ours.register_losses, theirs.register_losses),
            counter_losses=max(ours.counter_losses, theirs.counter_losses) + is_short,
        )
        if is_short:
            message = "Counts that were made after the backup may have been lost."
            state.record(Event(now_s, "counts_lost", message, deployment=name))


def _keep_packet_counts(state: State, latest: State, fabric: Fabric, now_s: float) -> None:
    """Let packet counts go on, as the running nodes' do. Only then can they show what the restore loses."""
    for node, tally in latest.tallies.items():
        if node in state.tallies and state.tallies[node].boot != tally.boot:
            accounts.retire_node(state, node, now_s)
        counts = {name: each for name, each in tally.counts.items() if is_kept(state, name)}
        for name, in_backup in state.tallies.get(node, Tally()).counts.items():
            if name in counts or is_kept(latest, name):
                continue
            if name in tally.deleted:  # It was deleted since, and the node has yet to forget its counts.
                counts[name] = in_backup
            else:
                add_to_totals(state, name, counts=in_backup)
        ended = {n: g.deployment for n, g in latest.generations.items() if node in g.routing.entries}
        unclosed = {n: name for n, name in {**ended, **tally.unclosed}.items() if name in state.deployments}
        boots = dict.fromkeys(ended.keys() - tally.closed if node in fabric.endpoints else (), tally.boot)
        state.tallies[node] = replace(
            state.tallies.get(node, Tally(boot=tally.boot)),
            counts=counts,
            admitted=tally.admitted,
            unclosed=unclosed,
            unfinished={n: boot for n, boot in {**boots, **tally.unfinished}.items() if n in unclosed},
        )
    for name in sorted(state.deployments.keys() & latest.deployments.keys()):
        counts_so_far = latest.totals.get(name, Totals()).counts
        state.totals[name] = replace(state.totals.get(name, Totals()), counts=counts_so_far)
        if lost := sum(generation.lost for generation in latest.generations_of(name)):
            add_to_totals(state, name, counts={"switch_failure": lost})
        state.deployments[name] = replace(state.deployments[name], has_unclosed_routes=True)


def _raise_packet_counts(state: State, saved: State) -> None:
    """A deployment that an earlier backup has brought back has lower counts than this one."""
    present = accounts.packet_counts(state)
    for name, counts in accounts.packet_counts(saved).items():
        if counts["entered"] > present[name]["entered"]:
            add_to_totals(state, name, counts=counts - present[name])


def _book_unsaved_registers(state: State, latest: State | None, fabric: Fabric, now_s: float) -> None:
    """Book the registers whose cells were on the switches, and so are in no backup, or have changed since.

    One with no standby has an older copy in the store. It starts afresh all the same, like the others.
    If the store is lost, nobody knows whether the cells of a stop are the latest. They are used, and booked.
    """
    situation = Situation(Network(fabric), state, Observed(), now_s)
    for name, deployment in state.deployments.items():
        lost, current = _in_switches(state, name), state.current(name)
        doubtful = _registers(state, deployment) - lost
        outdated = {each for each in doubtful if latest and _has_changed(each, name, state, latest)}
        for register in (*outdated, *(current.routing.holders if current else ())):
            state.saved_cells.pop(register, None)
        lost |= outdated if latest else doubtful
        if current:
            accounts.book_lost_registers(situation, current, lost)
        elif lost:
            accounts.report_lost_registers(situation, name, lost)


def _registers(state: State, deployment: Deployment) -> set[str]:
    """Return the tenant's registers in each version that has served or could."""
    releases = state.releases_of(deployment)
    return {each.id for release in releases for each in release.build.registers if not is_added(each.name)}


def _in_switches(state: State, deployment: str) -> set[str]:
    current = state.current(deployment)
    return {*current.routing.holders, *current.keepers} if current else set()


def _has_changed(register: str, deployment: str, saved: State, latest: State) -> bool:
    is_in_use = register in _in_switches(latest, deployment)
    return is_in_use or latest.saved_cells.get(register) != saved.saved_cells.get(register)


def misfits(state: State, fabric: Fabric) -> list[Reason]:
    """List why the deployments of a restored state could not run as placed, now or after a change."""
    reasons = []
    deployments = [each for each in state.deployments.values() if each.target is not None]
    for deployment in deployments:
        for release in state.releases_of(deployment):
            reasons += _about(release, _missing_parts(release, fabric))
            reasons += _about(release, conflicts_of_edit(state, release.chain, fabric))
    if reasons:
        return reasons

    # A version that a pause holds back may reuse its predecessor's room, so it is no neighbour of others.
    running = state.draft()
    for deployment in state.deployments.values():
        first = state.next_release(deployment) or state.release(deployment.target)
        alone = replace(deployment, target=first.serial if first else None, serving=None, interim=None)
        running.deployments[deployment.id] = replace(alone, load_at_stop={})
    situation = Situation(Network(fabric), running, Observed(), 0.0)
    for deployment in deployments:
        others = occupancy(situation, besides=deployment.id)
        for release in state.releases_of(deployment):
            reasons += _about(release, gate(fabric, release.chain, release.placement, others))
    return reasons


def _missing_parts(release: Release, fabric: Fabric) -> Iterator[Reason]:
    placement = release.placement
    switches, links = {*release.switches, *placement.route_entries}, {*placement.load, *placement.spare_load}
    for route in placement.routes:
        switches.update(route.path)
    endpoints = {port.endpoint for port in release.chain.service.ports}
    missing = sorted(switches - fabric.switches.keys()) + sorted(endpoints - fabric.endpoints.keys())
    if not missing:
        missing = [f"a link from {a} to {b}" for a, b in sorted(links - fabric.capacity_mbps.keys())]
    if missing:
        yield Reason("no_path", f"It uses {', '.join(missing)}, which this fabric lacks.")


def _about(release: Release, reasons: Iterable[Reason]) -> list[Reason]:
    subject = f"{release.chain.name}, version {release.version}"
    return [replace(reason, message=f"{subject}: {reason.message}") for reason in reasons]
