"""What to ask of the splitter: first what suits the fabric's models, then what suits the room that is left.

A deployment's bytes may never rise without an edit, so a deployment that was cut for rare, large switches
could never be moved off them. The first split is therefore for the largest model that is *plentiful*, and
only a table that needs a larger switch gets one. That is what makes the order of submission matter little.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, reduce

from tasuki.fabric import Refusal, Service, StageUse, SwitchModel, free_room, pack
from tasuki.place.blockers import of_any_program
from tasuki.place.census import Census, size
from tasuki.place.model import Chain, Occupancy, Outage
from tasuki.place.network import FAR, Network
from tasuki.split.result import Limits

_SEGMENTS_TO_PLAN_FOR = (2, 6, 16, 48)
"""The numbers of segments to plan for, since a split's length is not known in advance.

A split for the free room needs that room on this many switches for each copy.
"""

_SHORTAGES_OF_ROOM = frozenset(("stages", "sram", "tcam", "registers", "table_slots", "copies", "pinned"))


@dataclass(frozen=True, slots=True)
class Attempt:
    """Limits that led to a refusal: of a split into `segments` segments, or else by the splitter."""

    limits: Limits
    refusal: Refusal
    segments: int | None = None
    has_forks: bool = False
    needs_larger: bool = False
    """Some segment needed one of the limits' larger models."""


def lacks_room(refusal: Refusal) -> bool:
    """Whether a placement failed for lack of stages or memory, and not of links or hops."""
    return refusal.reasons[0].code in _SHORTAGES_OF_ROOM


def first_limits(network: Network, service: Service, avoid: frozenset[str] = frozenset()) -> Limits:
    """Returns the limits that nearly always serve. They do not depend on what others hold."""
    return _Choices(network, service, avoid).usual


def next_limits(
    network: Network,
    service: Service,
    occupancy: Occupancy,
    attempts: Sequence[Attempt],
    avoid: frozenset[str] = frozenset(),
) -> Limits | None:
    """Returns the limits that are likeliest to do better than the attempts so far, if any might."""
    reasons = [(attempt, reason) for attempt in attempts for reason in attempt.refusal.reasons]
    if any(reason.is_of_the_code or (reason.proven and a.segments) for a, reason in reasons):
        return None
    choices = _Choices(network, service, avoid)
    if attempts[-1].has_forks and all(attempt.limits.may_steer for attempt in attempts):
        return replace(attempts[-1].limits, may_steer=False)  # Shards in a row need room on fewer links.
    shorter, smaller = list(choices.for_shorter_chains()), list(choices.for_smaller_segments(occupancy))
    lacked_room = attempts[0].segments and lacks_room(attempts[0].refusal)
    options = smaller + shorter if lacked_room else shorter + smaller
    if any(attempt.needs_larger for attempt in attempts):  # Shards of that table may fit the usual switches.
        options = [
            replace(choices.usual, larger=()),
            *options,
            *(replace(each, larger=()) for each in smaller),
        ]
    for limits in options:
        if not any(_rules_out(attempt, limits) for attempt in attempts):
            return limits
    return None


def refusal_of(network: Network, service: Service, attempts: Sequence[Attempt]) -> Refusal:
    """Sums up failed attempts: the most telling attempt's reasons, and reasons of other kinds from the rest.

    The most telling attempt is the first to get as far as placement, or else the one with the largest model.
    What the splitter proved for fewer segments than the first attempt allowed is no proof for the fabric,
    and neither is what it proved for models that stand in during a change. A program is not blamed for the
    few segments that `max_hops` allows, where no program could keep to it.
    """
    placed = [attempt for attempt in attempts if attempt.segments]
    telling = placed[0] if placed else max(attempts, key=lambda attempt: size(attempt.limits.model))
    reasons = list(telling.refusal.reasons)
    had_fewer_segments = not placed and telling.limits.max_segments != attempts[0].limits.max_segments
    if had_fewer_segments or telling.limits.has_interim_models:
        reasons = [replace(reason, proven=False) for reason in reasons]
    if not placed and (of_the_service := of_any_program(network, service)):
        is_about_hops = "max_hops" in {each.code for each in reasons} & {each.code for each in of_the_service}
        reasons = [*of_the_service] if is_about_hops else [*reasons, *of_the_service]
    for attempt in placed:
        known = {reason.code for reason in reasons}
        reasons += [reason for reason in attempt.refusal.reasons if reason.code not in known]
    return Refusal(tuple(reasons))


def limits_for_giving_way(
    network: Network, chain: Chain, occupancy: Occupancy, avoid: frozenset[str] = frozenset()
) -> Iterator[Limits]:
    """Yields limits that would cut a chain which cannot move into smaller segments, mildest first."""
    choices = _Choices(network, chain.service, avoid)
    for limits in dict.fromkeys((choices.usual, *choices.for_smaller_segments(occupancy))):
        if any(pack(segment.needs, limits.model) is None for segment in chain.segments):
            yield limits


def roomier_limits(network: Network, service: Service) -> list[Limits]:
    """Returns the limits of each model that is larger than the usual one, for when no tenant is to come."""
    choices = _Choices(network, service, frozenset())
    return [replace(choices.usual, model=model) for model in choices.larger_models]


def _rules_out(attempt: Attempt, limits: Limits) -> bool:
    """Whether these limits can only repeat what became of an attempt."""
    tried, most_segments = attempt.limits, limits.max_segments or FAR
    if attempt.needs_larger and not limits.larger:
        return False
    if attempt.segments is not None:
        return limits.model == tried.model and most_segments >= attempt.segments
    return tried.model.covers(limits.model) and most_segments <= (tried.max_segments or FAR)


class _Choices:
    """The limits that one deployment might be split for."""

    def __init__(self, network: Network, service: Service, avoid: frozenset[str]) -> None:
        self._service = service
        self._switches = [
            s for s in network.fabric.switches.values() if s.model.stages and s.name not in avoid
        ]
        census = Census(self._switches) if avoid else network.census
        models = [model for model in census.models if census.hosts_for(model) >= service.copies]
        # With too few switches for its copies it will be refused, but the splitter still needs a model.
        models = models or census.models or [max(network.models, key=size)]
        plentiful = [model for model in models if census.is_plentiful(model)]
        usual_model = plentiful[0] if plentiful else max(models, key=census.share_for)

        others = [model for model in models if model != usual_model]
        self._smaller_models = [model for model in others if usual_model.covers(model)]
        self.larger_models = [model for model in reversed(others) if not usual_model.covers(model)]
        most_segments, *self._fewer_segments = _segment_limits(network, service)
        budget_bytes = max(0, service.budget_bytes(network.fabric.metadata_budget_bytes) - service.tag_bytes)
        self._largest_first = sorted([usual_model, *self.larger_models], key=size, reverse=True)
        self._largest = self._largest_first[0]
        every_model, mtu_bytes = tuple(network.census.models), network.fabric.mtu_bytes
        limits = Limits(
            usual_model,
            budget_bytes,
            most_segments,
            every_model=every_model,
            mtu_bytes=mtu_bytes,
            has_interim_models=network.fabric.has_interim_models,
            switch_count=len(network.fabric.switches),
        )
        self.usual = self._for(usual_model, limits)

    def for_shorter_chains(self) -> Iterator[Limits]:
        """Yields limits that give fewer segments or fewer bytes: larger models, and lower counts."""
        for model in self.larger_models:
            yield self._for(model, self.usual)
        for model in dict.fromkeys((self.usual.model, self._largest)):
            for count in self._fewer_segments:
                yield replace(self._for(model, self.usual), max_segments=count)

    def for_smaller_segments(self, occupancy: Occupancy) -> Iterator[Limits]:
        """Yields limits that suit smaller models, or what is free in switches that are partly taken."""
        open_switches = [switch for switch in self._switches if switch.name not in occupancy.pinned]
        windows = [_free_window(s.model, occupancy.stages.get(s.name, ())) for s in open_switches]
        windows.sort(key=size, reverse=True)
        models = list(self._smaller_models)
        for segments in _SEGMENTS_TO_PLAN_FOR if windows else ():
            model = _common(windows[: self._service.copies * segments])
            is_new = not any(model.covers(known) and known.covers(model) for known in models)
            if model.stages and model.tables_per_stage and is_new and not model.covers(self.usual.model):
                models.append(model)
        for model in sorted(models, key=size, reverse=True):
            yield self._for(model, self.usual)
        one_switch_each = len(open_switches) // self._service.copies
        if 0 < one_switch_each < min(self.usual.max_segments or FAR, _SEGMENTS_TO_PLAN_FOR[-1]):
            yield replace(self.usual, max_segments=one_switch_each)

    def _for(self, model: SwitchModel, limits: Limits) -> Limits:
        larger = tuple(other for other in self._largest_first if not model.covers(other))
        return replace(limits, model=model, larger=larger)


def _segment_limits(network: Network, service: Service) -> list[int | None]:
    """Lists limits on the segments, from the most that `max_hops` allows downwards.

    Each segment takes a visit. Fewer segments leave visits for reaching their hosts from the ports.
    """
    if service.max_hops is None or not service.demand:
        return [None]
    view, endpoints = network.without(Outage()), {port.port: port.endpoint for port in service.ports}
    visits = max(view.hops(endpoints[d.from_port], endpoints[d.to_port]) - 1 for d in service.demand)
    between = service.max_hops - visits + 1
    counts = [service.max_hops, between, (between + 1) // 2, (between + 2) // 3]
    return list(dict.fromkeys(max(1, count) for count in counts))


def _shaped(model: SwitchModel, stages: int, per_stage: StageUse) -> SwitchModel:
    return replace(
        model,
        name="free room",
        stages=stages,
        tables_per_stage=per_stage.tables,
        sram_blocks_per_stage=per_stage.sram_blocks,
        tcam_blocks_per_stage=per_stage.tcam_blocks,
        registers_per_stage=per_stage.arrays,
    )


def _least(first: StageUse, second: StageUse) -> StageUse:
    return StageUse(*map(min, first, second))


def _common(models: Sequence[SwitchModel]) -> SwitchModel:
    """Returns the largest model whose segments fit each of these."""
    per_stage = reduce(_least, (model.per_stage for model in models))
    return _shaped(models[0], min(model.stages for model in models), per_stage)


@lru_cache(maxsize=4096)
def _free_window(model: SwitchModel, used: tuple[StageUse, ...]) -> SwitchModel:
    """Returns the largest run of like stages that is free in a switch, as a model of its own."""
    free = free_room(model, used)
    windows = []
    for first in range(min(len(free), len(used) + 1)):
        least = free[first]
        for last in range(first, len(free)):
            least = _least(least, free[last])
            windows.append(_shaped(model, last - first + 1, least))
    return max(windows, key=size)
