"""Who has reserved what, and so what each switch should hold."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache

from tasuki.fabric import StageUse, stage_use, sum_stage_use
from tasuki.forwarding import LoadedSegment
from tasuki.place import ChainSegment, Copy, Load, Occupancy
from tasuki.rollout.facts.caching import cached_while_alive
from tasuki.rollout.facts.jobs import Charges, others_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Generation, Release, Stage, State


def copies_of(release: Release) -> Iterator[tuple[ChainSegment, str, Copy]]:
    """Each copy, with its segment and the digest of that segment's program."""
    columns = release.chain.segments, release.build.programs, release.placement.copies
    for segment, program, copies in zip(*columns, strict=True):
        yield from ((segment, program, copy) for copy in copies)


def releases_of(state: State, deployment: Deployment) -> list[Release]:
    """The releases that hold room: the one that serves first, and the target last."""
    serials = dict.fromkeys((deployment.serving, deployment.interim, deployment.target))
    return [state.releases[serial] for serial in serials if serial is not None]


def wanted_segments(state: State) -> dict[str, dict[str, LoadedSegment]]:
    """What each switch would be loaded with now. A retired segment stays until that happens anyway."""
    wanted: dict[str, dict[str, LoadedSegment]] = defaultdict(dict)
    for deployment in state.deployments.values():
        for switch, segment in _wanted_by(state.release(deployment.serving), state.next_release(deployment)):
            wanted[switch][segment.id] = segment
    return wanted


@cached_while_alive
def _wanted_by(serving: Release | None, target: Release | None) -> tuple[tuple[str, LoadedSegment], ...]:
    coming = (
        [row for row in copies_of(target) if serving in (None, target) or not row[2].late] if target else []
    )
    evicted = {(copy.switch, segment) for _, _, copy in coming for segment in copy.evicts}
    staying = (
        [row for row in copies_of(serving) if (row[2].switch, row[0].id) not in evicted] if serving else []
    )
    return tuple((c.switch, LoadedSegment(s.id, program, c.layout)) for s, program, c in staying + coming)


def littered(state: State) -> frozenset[str]:
    """The switches that hold retired segments and no others."""
    hosts = frozenset[str]().union(*map(_hosts, state.releases.values()))
    return frozenset(name for name, node in state.nodes.items() if node.pipeline.segments) - hosts


@cached_while_alive
def _hosts(release: Release) -> frozenset[str]:
    return frozenset(copy.switch for _, _, copy in copies_of(release))


def charges_of(state: State) -> Charges:
    """Each deployment is charged its largest load, old or new."""
    running: dict[str, list[Generation]] = defaultdict(list)
    for generation in state.generations.values():
        if generation.stage is not Stage.CLOSED:
            running[generation.deployment].append(generation)
    return {d.id: _charge(*releases_of(state, d), *running[d.id]) for d in state.deployments.values()}


@cached_while_alive
def _charge(*parts: Release | Generation) -> Occupancy:
    homes = [part.placement for part in parts if isinstance(part, Release)]
    routings = [part.routing for part in parts if isinstance(part, Generation)]
    return Occupancy(
        load=_largest([p.load for p in homes] + [r.load for r in routings]),
        spare_load=_largest([p.spare_load for p in homes] + [r.spare_load for r in routings]),
        route_entries=homes[-1].route_entries if homes else {},
    )


def _largest(loads: list[Load]) -> Load:
    largest = dict(loads[0]) if loads else {}
    for load in loads[1:]:
        largest.update([(link, mbps) for link, mbps in load.items() if mbps > largest.get(link, 0)])
    return largest


def occupancy(situation: Situation, *, besides: str | None) -> Occupancy:
    """All that a new placement of one deployment must leave to the others."""
    state = situation.state
    uses: dict[str, list[tuple[StageUse, ...]]] = defaultdict(list)
    # A copy would have to wait for a switch that is being emptied, so that counts as crossed.
    crossings = Counter(s for s in situation.on_duty(Duty.LOADING) if not state.node(s).pipeline.segments)
    for deployment in state.deployments.values():
        releases = releases_of(state, deployment)
        if deployment.id == besides or not releases:
            continue
        for switch, use in _stage_uses(*releases):
            uses[switch].append(use)
        crossings.update(_home_switches(releases[-1]))
    links = others_of(charges_of(state), besides)
    return Occupancy(
        stages={switch: _stages_of(*parts) for switch, parts in uses.items()},
        load=links.load,
        spare_load=links.spare_load,
        route_entries=links.route_entries,
        crossings=dict(crossings),
        pinned=frozenset(_pinned(situation)),
        littered=littered(state),
    )


@cached_while_alive
def _stage_uses(*releases: Release) -> tuple[tuple[str, tuple[StageUse, ...]], ...]:
    distinct = {(c.switch, s.id): (c.layout, s.needs) for r in releases for s, _, c in copies_of(r)}
    return tuple((switch, stage_use([part])) for (switch, _), part in distinct.items())


@lru_cache(maxsize=4096)
def _stages_of(*uses: tuple[StageUse, ...]) -> tuple[StageUse, ...]:
    return sum_stage_use(uses)


@cached_while_alive
def _home_switches(release: Release) -> frozenset[str]:
    carrying = {switch for route in release.placement.routes if route.share for switch in route.path}
    return _hosts(release) | carrying


def _pinned(situation: Situation) -> Iterator[str]:
    """Switches that could not be reprogrammed without dropping traffic, or at all."""
    state, fabric = situation.state, situation.fabric
    away = state.under_maintenance().union(situation.observed.down)
    yield from away
    yield from (name for name, node in state.nodes.items() if node.blocked and node.duty is Duty.IN)
    for deployment in state.deployments.values():
        for release in releases_of(state, deployment):
            yield from _home_switches(release) & fabric.cut_switches
            yield from (copies[0].switch for copies in release.placement.copies if len(copies) == 1)
            for port in release.chain.service.ports:
                yield from _the_only(s for s in fabric.endpoints[port.endpoint].switches if s not in away)


def _the_only(switches: Iterable[str]) -> list[str]:
    found = list(switches)
    return found if len(found) == 1 else []
