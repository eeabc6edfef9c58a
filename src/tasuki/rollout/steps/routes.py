"""Works out a deployment's next generation. Every kind of change goes through `propose`."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from tasuki.fabric import TAG_BYTES, Reason, Refusal
from tasuki.place import Outage, Routing
from tasuki.rollout.facts.jobs import Routed, RouteJob
from tasuki.rollout.facts.room import charges_of, copies_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Generation, Release, Stage, State, link_ends
from tasuki.rollout.steps.dead_ends import may_park, pickups
from tasuki.rollout.steps.waits import find_waits

TAGS = 1 << 8 * TAG_BYTES
BANKS = 2
PATIENT_WAVES = 2
FEWEST_SIDE_BY_SIDE = 3

_HARMFUL_WARNINGS = ("link_capacity", "no_path")
"""An overloaded link, and a hand-over of registers that has no route."""

_NO_ROUTES = Routing(
    entries={}, lasting=frozenset(), carrying=frozenset(), holders={}, routes=(), load={}, spare_load={}
)


def release_to_run(situation: Situation, deployment: Deployment) -> int | None:
    """The next release once it can take over, and until then the one that serves."""
    target = situation.state.next_release(deployment)
    if target is None:
        return None
    if target.serial == deployment.serving:
        return target.serial
    ready = all(situation.hosts(target)) and _has_a_bank(situation.state, deployment, target)
    if not ready or _awaits_a_copy(situation, target):
        return deployment.serving
    return deployment.serving if would_abandon_packets(situation, deployment, target) else target.serial


def would_abandon_packets(situation: Situation, deployment: Deployment, target: Release | None) -> bool:
    """Only the build that began on a packet can resume it, so that repairs its own routes first."""
    serving = situation.state.release(deployment.serving)
    differs = serving is not None and target is not None and serving.build != target.build
    return differs and may_park(situation, deployment.id)


def _awaits_a_copy(situation: Situation, target: Release) -> bool:
    """A release could run on one copy, but is safer on all, so it waits a little for those on their way.

    It waits too for a switch that has its only copy of another segment, which could not leave after the flip.
    """
    indispensable = {hosts[0] for hosts in situation.hosts(target) if len(hosts) == 1}
    for segment, _, copy in copies_of(target):
        leaving = situation.state.node(copy.switch).duty in (Duty.LEAVING, Duty.LOADING)
        coming = situation.up(copy.switch) and (leaving or (copy.switch in indispensable and not copy.late))
        wave_s = 1 + situation.fabric.switches[copy.switch].model.reprogram_ms / 1000
        patient = situation.now_s < target.created_s + PATIENT_WAVES * wave_s
        if coming and patient and segment.id not in situation.loaded(copy.switch):
            return True
    return False


def _has_a_bank(state: State, deployment: Deployment, target: Release) -> bool:
    """The target's entries were sized to fit beside those that serve, and beside no older ones."""
    serials = {g.release for g in state.generations_of(deployment.id) if g.stage is Stage.COMMITTED}
    in_use = {state.releases[serial].build.banks for serial in serials if serial is not None}
    return len(in_use) < BANKS


def _holders(situation: Situation, deployment: Deployment) -> dict[str, tuple[str, ...]]:
    """The live nodes that have each register's cells, the one with the latest writes first."""
    current = situation.state.current(deployment.id)
    if current is None:
        return {}
    holders = {}
    for register, nodes in current.routing.holders.items():
        alive = {n: progress for n in nodes if (progress := situation.heard(n, current))}
        holders[register] = tuple(sorted(alive, key=lambda n: register not in alive[n].took_over))
    return holders


def propose(situation: Situation, deployment: Deployment) -> Generation | Refusal:
    """A generation for the present outage, to replace any that is pending. It takes a serial.

    The target waits for as long as it would strand flows, or cells, that the serving release does not.
    """
    serial = release_to_run(situation, deployment)
    best = _generation(situation, deployment, serial)
    if serial == deployment.serving or not (isinstance(best, Refusal) or _flaws(best.routing)):
        return best
    staying = _generation(situation, deployment, deployment.serving)
    if isinstance(best, Refusal) or isinstance(staying, Refusal):
        return staying
    return staying if harm(deployment, staying.routing, best.routing, allow_drops=False) else best


def _flaws(routing: Routing) -> bool:
    return bool(routing.stranded) or any(w.code in _HARMFUL_WARNINGS for w in routing.warnings)


def harm(deployment: Deployment, old: Routing, new: Routing, *, allow_drops: bool) -> tuple[Reason, ...]:
    """What the new routes would cost that the old ones do not."""
    if len(new.stranded) > len(old.stranded) and not allow_drops:
        return new.stranded
    before, after = (tuple(w for w in r.warnings if w.code in _HARMFUL_WARNINGS) for r in (old, new))
    if len(after) > len(before):
        # Leave to drop packets is no leave to lose registers, so their reason must not look like a drop.
        return tuple(
            replace(w, code="registers") if allow_drops and w.code == "no_path" else w for w in after
        )
    if allow_drops and old.holders.keys() - new.holders.keys():
        message = f"It holds the last copy of registers of {deployment.name}."
        return (
            Reason("registers", message, subjects=(deployment.name,), remedy="Make room for another copy."),
        )
    return ()


def _generation(situation: Situation, deployment: Deployment, serial: int | None) -> Generation | Refusal:
    state, outage = situation.state, situation.outage()
    release = state.release(serial)
    if release is None:
        return Generation(
            state.next_serial(), deployment.id, None, _NO_ROUTES, {}, (), frozenset(), situation.now_s
        )
    job, charges = _job(situation, deployment, release, outage), charges_of(state)
    ahead = situation.ahead.get(deployment.id)
    if ahead and ahead.job == job and ahead.still_fits(situation.fabric.capacity_mbps, charges):
        routing = ahead.routing
    else:
        routing = job.run(situation.network, charges)
    first_tags = _allocate_tags(situation, deployment, routing)
    if isinstance(first_tags, Refusal):
        return first_tags
    missing = _missing(situation, release, routing, outage)
    return Generation(
        state.next_serial(),
        deployment.id,
        release.serial,
        routing,
        first_tags,
        job.hosts,
        missing,
        situation.now_s,
        waits=find_waits(situation, release, routing, job.pickups),
    )


def _job(situation: Situation, deployment: Deployment, release: Release, outage: Outage) -> RouteJob:
    return RouteJob(
        deployment.id,
        release.chain,
        situation.hosts(release),
        release.placement.routes,
        outage,
        _holders(situation, deployment),
        pickups(situation, deployment.id, release),
    )


def route_ahead(situation: Situation, deployments: Sequence[Deployment]) -> Situation:
    """The same state, with routes made side by side. `propose` makes again those that no longer fit."""
    if situation.router is None or len(deployments) < FEWEST_SIDE_BY_SIDE:
        return situation
    state, outage = situation.state, situation.outage()
    releases = ((d, state.release(release_to_run(situation, d))) for d in deployments)
    jobs, charges = [_job(situation, d, r, outage) for d, r in releases if r], charges_of(state)
    routings = situation.router(situation.network, charges, jobs)
    ahead = {
        job.deployment: Routed(job, charges, routing) for job, routing in zip(jobs, routings, strict=True)
    }
    return replace(situation, ahead=ahead)


def install(state: State, generation: Generation) -> None:
    if pending := state.pending(generation.deployment):
        del state.generations[pending.number]
    state.generations[generation.number] = generation


def _missing(situation: Situation, release: Release, routing: Routing, outage: Outage) -> frozenset[str]:
    """What it would have used, had it been there. Flawed routes might gain from anything that returns."""
    away = outage.nodes | outage.draining
    is_flawed = routing.stranded or len(routing.warnings) > len(release.placement.warnings)
    if is_flawed and not _lacks_only_endpoints(release, routing, outage):
        return away.union(situation.state.shunned)
    endpoints = {port.endpoint for port in release.chain.service.ports}
    home = {switch for way in release.placement.routes for switch in way.path} | endpoints
    home.update(switch for name in endpoints for switch in situation.fabric.endpoints[name].switches)
    links = {name for name in situation.state.shunned if link_ends(name) <= home}
    return (away & home) | links


def _lacks_only_endpoints(release: Release, routing: Routing, outage: Outage) -> bool:
    """No switch can make up for those, and in a large outage every wave would have them all routed anew."""
    ports = release.chain.service.ports
    up = sum(port.endpoint not in outage.nodes for port in ports)
    return up < len(ports) and len(routing.stranded) == len(ports) ** 2 - up**2


def _allocate_tags(
    situation: Situation, deployment: Deployment, routing: Routing
) -> Mapping[str, int] | Refusal:
    taken: dict[str, list[tuple[int, int]]] = {node: [] for node in routing.entries}
    for other in situation.state.generations.values():
        if other.stage is not Stage.PENDING or other.deployment != deployment.id:
            for node in taken.keys() & other.first_tags.keys():
                taken[node].append((other.first_tags[node], len(other.routing.entries[node])))
    first_tags, reasons = {}, []
    for node, blocks in taken.items():
        count, switch = len(routing.entries[node]), situation.fabric.switches.get(node)
        free = (switch.model.route_entries if switch else TAGS) - sum(size for _, size in blocks)
        first_tags[node] = _first_gap(blocks, count)
        if count > free or first_tags[node] + count > TAGS:
            message = f"{deployment.name} needs {count} route entries on {node}, which has {free} free."
            reasons.append(Reason("route_entries", message, count, free, subjects=(node,)))
    return Refusal(tuple(reasons)) if reasons else first_tags


def _first_gap(blocks: list[tuple[int, int]], count: int) -> int:
    start = 0
    for first, size in sorted(blocks):
        if first - start >= count:
            break
        start = first + size
    return start
