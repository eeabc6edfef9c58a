"""Counts what rollouts, drains and upkeep have made the fabric do in one leader's term."""

import time
from collections.abc import Iterable
from typing import NamedTuple

from prometheus_client import CollectorRegistry, Counter
from prometheus_client.core import Metric

from tasuki.rollout import Generation, Release, Stage, State
from tasuki.rollout.model.indexed import differences


class _Detour(NamedTuple):
    whose: str
    pps: float
    counted_until_s: float


class Churn:
    def __init__(self) -> None:
        self._registry = CollectorRegistry()
        self._generations = Counter(
            "tasuki_generations",
            "Generations of routes, by what was new: a version, a placement or only routes. Or `abandoned`.",
            ("cause",),
            registry=self._registry,
        )
        self._reprogrammings = Counter(
            "tasuki_reprogrammings", "Pipelines that switches were ordered to load.", registry=self._registry
        )
        self._detoured = Counter(
            "tasuki_detoured_packets",
            "Packets that went round an absent switch, going by the declared demand. They are a"
            " `bystander`'s, unless the deployment was `rolling_out` itself.",
            ("whose",),
            registry=self._registry,
        )
        self._detours: dict[str, _Detour] = {}

    def note_change(self, before: State, after: State) -> None:
        for name, node in after.nodes.out_of_service.items():
            if node.pipeline.number > before.node(name).pipeline.number:
                self._reprogrammings.inc()
        for number, generation in differences(before.generations, after.generations).items():
            if generation is None:
                if before.generations[number].stage is Stage.PENDING:
                    self._generations.labels("abandoned").inc()
                continue
            earlier = before.current(generation.deployment)
            if generation.stage is Stage.COMMITTED and (earlier is None or earlier.number < number):
                self._count_commit(before.release(earlier.release) if earlier else None, generation, after)

    def collect(self) -> Iterable[Metric]:
        for deployment in self._detours:
            self._count_detour(deployment)
        return self._registry.collect()

    def _count_commit(self, old: Release | None, generation: Generation, state: State) -> None:
        new, deployment = state.release(generation.release), state.deployments[generation.deployment]
        if old is None or new is None or old.version != new.version:
            cause = "version"
        else:
            cause = "routes" if old.serial == new.serial else "placement"
        self._generations.labels(cause).inc()
        if deployment.id in self._detours:
            self._count_detour(deployment.id)
            del self._detours[deployment.id]
        if new and generation.missing:
            whose = "bystander" if deployment.target == deployment.serving else "rolling_out"
            self._detours[deployment.id] = _Detour(whose, _detoured_pps(new, generation), time.monotonic())

    def _count_detour(self, deployment: str) -> None:
        detour, now_s = self._detours[deployment], time.monotonic()
        self._detoured.labels(detour.whose).inc(detour.pps * (now_s - detour.counted_until_s))
        self._detours[deployment] = detour._replace(counted_until_s=now_s)


def _detoured_pps(release: Release, generation: Generation) -> float:
    """Return the demand on the primary paths of a release that a generation cannot use."""
    pps = {(demand.from_port, demand.to_port): demand.pps for demand in release.chain.service.demand}
    broken = (route for route in release.placement.routes if not generation.missing.isdisjoint(route.path))
    return sum(route.share * pps.get((route.from_port, route.to_port), 0) for route in broken)
