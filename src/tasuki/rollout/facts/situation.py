"""The stored state and the nodes' reports together, and the questions that every decision asks of them."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

from tasuki.fabric import Fabric
from tasuki.forwarding import Phase, Progress
from tasuki.place import Network, Outage
from tasuki.rollout.facts.jobs import Routed, Router
from tasuki.rollout.facts.observer import Observed
from tasuki.rollout.facts.state import Deployment, Duty, Event, Generation, Release, State, link_ends


@dataclass(frozen=True, slots=True)
class Situation:
    """With a `router`, the routes of many deployments are made together, and wait in `ahead`."""

    network: Network
    state: State
    observed: Observed
    now_s: float
    router: Router | None = None
    ahead: Mapping[str, Routed] = field(default_factory=dict)

    @property
    def fabric(self) -> Fabric:
        return self.network.fabric

    def draft(self) -> "Situation":
        return replace(self, state=self.state.draft())

    def up(self, node: str) -> bool:
        return node in self.observed.reports and node not in self.observed.down

    def progress(self, node: str, generation: Generation) -> Progress | None:
        """Every node has reported a generation before it is committed, so then None means lost."""
        report = self.observed.reports.get(node)
        return report.generations.get(generation.number) if report else None

    def heard(self, node: str, generation: Generation) -> Progress | None:
        """Its progress, unless the node is out of reach and its last report may be stale."""
        return self.progress(node, generation) if self.up(node) else None

    def reached(self, node: str, generation: Generation, phase: Phase) -> bool:
        """Whether a live node has come so far with a committed generation, or no longer holds it."""
        progress = self.progress(node, generation)
        return self.up(node) and (progress is None or progress.phase >= phase)

    def holds(self, node: str, generation: Generation) -> bool:
        return self.heard(node, generation) is not None

    def loaded(self, switch: str) -> frozenset[str]:
        pipeline, report = self.state.node(switch).pipeline, self.observed.reports.get(switch)
        if report is None or report.pipeline != pipeline.number:
            return frozenset()
        return frozenset(segment.id for segment in pipeline.segments)

    def in_service(self, node: str) -> bool:
        return self.up(node) and self.state.node(node).duty is Duty.IN

    def hosts(self, release: Release) -> tuple[tuple[str, ...], ...]:
        """The copies of each segment that could take traffic now, preferred first."""
        return tuple(
            tuple(
                c.switch for c in copies if self.in_service(c.switch) and segment.id in self.loaded(c.switch)
            )
            for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True)
        )

    def on_duty(self, *duties: Duty) -> list[str]:
        return sorted(name for name, node in self.state.nodes.items() if node.duty in duties)

    def reprogramming(self) -> frozenset[str]:
        """The switches that are out of service only for the moment."""
        away = set(self.on_duty(Duty.LEAVING, Duty.LOADING)) - self.state.under_maintenance()
        return frozenset(filter(self.up, away))

    def is_reprogramming(self) -> bool:
        return bool(self.reprogramming())

    def recallable(self) -> frozenset[str]:
        """The leaving switches that stay after all, if a failure makes flows need them."""
        requests = self.state.maintenance.values()
        sacrificed = {switch for request in requests if request.allow_drops for switch in request.switches}
        return frozenset(self.on_duty(Duty.LEAVING)) - sacrificed

    def outage(self) -> Outage:
        gone = frozenset(self.observed.down).union(self.on_duty(Duty.LOADING, Duty.OUT))
        return Outage(
            nodes=gone,
            links=frozenset(map(link_ends, self.state.shunned)),
            draining=frozenset(self.on_duty(Duty.LEAVING)) - gone,
        )

    def update_node(self, name: str, **changes: Any) -> None:
        self.state.nodes[name] = replace(self.state.node(name), **changes)

    def update_deployment(self, deployment: Deployment, **changes: Any) -> None:
        self.state.deployments[deployment.id] = replace(self.state.deployments[deployment.id], **changes)

    def record(self, kind: str, message: str, **details: Any) -> None:
        self.state.record(Event(self.now_s, kind, message, **details))


def in_words(switches: Collection[str]) -> str:
    """For an event's message: one or two by name, and more by their number."""
    return " and ".join(sorted(switches)) if 0 < len(switches) <= 2 else f"{len(switches)} switches"
