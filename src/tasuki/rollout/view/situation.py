"""All that a decision may depend on: the stored state, what the nodes report, and what has been tried.

Only the state is stored. A new leader listens to the nodes afresh, and tries everything once more.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import Any, NamedTuple

from tasuki.fabric import Fabric
from tasuki.forwarding import Phase, Progress
from tasuki.place import Network, Outage
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import IndexedTable, known_while
from tasuki.rollout.model.lifecycle import AdminState, Cause, next_state
from tasuki.rollout.model.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.model.run_states import RunCause, next_run_state
from tasuki.rollout.model.state import TABLES, State, TimelineEvent, link_ends
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.observed import (
    Observed,
)

_tables_of = attrgetter(*TABLES)


@dataclass(frozen=True, slots=True)
class Counted:
    """The stored counts have the reports that came until `until_s`.

    `basis` is all that was known when they were taken in, if this leader has taken any in.
    """

    until_s: float = math.inf
    basis: "Situation | None" = None


@dataclass(frozen=True, slots=True)
class Situation:
    """The questions that every decision asks. Only a `draft` may be changed."""

    network: Network
    state: State
    observed: Observed
    now_s: float
    policy: Policy = DEFAULT_POLICY
    memory: Memory = field(default_factory=Memory)
    focus: frozenset[str] | None = None
    """The only deployments that this step of the planner looks at, or None for all."""
    counted: Counted = field(default_factory=Counted)
    """Only for showing counts."""
    is_at_rest_by_supposition: bool = False
    """Whether it is a draft in which every rollout is taken to have ended, and which is never stored."""

    @property
    def fabric(self) -> Fabric:
        return self.network.fabric

    def draft(self) -> "Situation":
        return replace(self, state=self.state.draft())

    def in_focus(self) -> list[Deployment]:
        deployments = self.state.deployments
        names = deployments if self.focus is None else sorted(self.focus & deployments.keys())
        return [deployments[name] for name in names]

    def outline(self) -> "Situation":
        """Keep who holds what, which is all that a worker is told. It changes far less than the rest."""
        memory = Memory(detours=self.memory.detours, faults=self.memory.faults)
        return replace(self, state=self.state.outline(), observed=self.observed.outline(), memory=memory)

    # Nodes

    def up(self, node: str) -> bool:
        return node in self.observed.reports and node not in self.observed.down

    def admin_state(self, node: str) -> AdminState:
        return self.state.node(node).admin_state

    def in_service(self, node: str) -> bool:
        return self.up(node) and self.state.node(node).admin_state is AdminState.IN_SERVICE

    def switches_in(self, *states: AdminState) -> list[str]:
        """List the switches in any of these states, which must not include `IN_SERVICE`."""
        return sorted(
            name for name, node in self.state.nodes.out_of_service.items() if node.admin_state in states
        )

    def loaded(self, switch: str) -> frozenset[str]:
        """Return the segments that a switch was ordered to load, once it has reported that pipeline."""
        node, report = self.state.node(switch), self.observed.reports.get(switch)
        return node.segments if report and report.pipeline == node.pipeline.number else frozenset()

    def reprogramming(self) -> frozenset[str]:
        """Return the switches that are out of service only for the moment."""
        known = self.known_of_switches()
        if Situation.reprogramming not in known:
            away = self.switches_in(AdminState.DRAINING, AdminState.REPROGRAMMING)
            known[Situation.reprogramming] = frozenset(filter(self.up, away))
        in_reach: frozenset[str] = known[Situation.reprogramming]
        return in_reach - self.state.under_maintenance() if self.state.maintenance else in_reach

    def claimed_for_loading(self) -> frozenset[str]:
        """Return those of the `reprogramming` switches that are still being emptied."""
        return self.reprogramming().intersection(self.switches_in(AdminState.DRAINING))

    def returning(self) -> frozenset[str]:
        """Return the switches that packets may wait for.

        One that is being loaded comes back into service even under maintenance, and must be claimed anew.
        """
        staying = self.state.under_maintenance() - self.state.may_drop() if self.state.maintenance else ()
        loading = (each for each in staying if self.admin_state(each) is AdminState.REPROGRAMMING)
        return self.reprogramming().union(filter(self.up, loading)) if staying else self.reprogramming()

    def recallable(self) -> frozenset[str]:
        """Return the draining switches that stay after all, if a failure makes flows need them."""
        return frozenset(self.switches_in(AdminState.DRAINING)) - self.state.may_drop()

    def switches_to_avoid(self) -> frozenset[str]:
        """Return the switches that no copy should be on: those under maintenance, long dead or isolated."""
        avoid = self.isolated_switches().union(self.state.requested())
        for name in self.observed.down.keys() & self.fabric.switches.keys():
            since_s = min(self.observed.down[name], self.state.node(name).missed_s or math.inf)
            if self.now_s >= since_s + self.policy.rebuild_after_s:
                avoid.add(name)
        return frozenset(avoid)

    def hindrances(self) -> frozenset[str]:
        """Name the switches that a placement cannot use, and the deployments that hold room."""
        return self.switches_to_avoid().union(self.state.deployments)

    def dead_links(self) -> frozenset[frozenset[str]]:
        """Return the links in hold-down whose probes have failed. They may never come back."""
        dead = set()
        for a, b in map(link_ends, self.state.hold_downs):
            for end, other in ((a, b), (b, a)):
                if self.up(end) and self.observed.reports[end].probed.get(other) is False:
                    dead.add(frozenset((a, b)))
        return frozenset(dead)

    def isolated_switches(self) -> set[str]:
        """Return the switches that links long broken have left with no other switch, or with no rack."""
        long_ago_s = self.now_s - self.policy.rebuild_after_s
        broken = {link_ends(link) for link, at_s in self.state.hold_downs.items() if at_s <= long_ago_s}
        isolated: set[str] = set()
        for switch in self.fabric.switches.keys() & frozenset[str]().union(*broken) if broken else ():
            isolated |= self._useless_island(switch, broken)
        return isolated

    def _useless_island(self, start: str, broken: Collection[frozenset[str]]) -> set[str]:
        """Return the switches that are connected to `start`, or nothing if they prove to be of some use."""
        island, ahead, has_a_rack = {start}, [start], False
        while ahead:
            switch = ahead.pop()
            for neighbour in self.fabric.neighbours[switch]:
                if neighbour in island or frozenset((switch, neighbour)) in broken:
                    continue
                if neighbour in self.fabric.endpoints:
                    has_a_rack = True
                elif neighbour not in self.observed.down:
                    island.add(neighbour)
                    ahead.append(neighbour)
            if has_a_rack and len(island) > 1:
                return set()
        return island

    def outage(self) -> Outage:
        """Return what new routes must do without."""
        touched = self.switches_in(AdminState.REPROGRAMMING, AdminState.DRAINED)
        gone = frozenset(self.observed.down).union(touched)
        return Outage(
            nodes=gone,
            links=frozenset(map(link_ends, self.state.hold_downs)),
            draining=frozenset(self.switches_in(AdminState.DRAINING)) - gone,
        )

    def lost_with_their_switches(self, release: Release) -> frozenset[str]:
        """Return a release's racks that are down together with all their switches, and those switches.

        No routes can help the flows of such a rack, so those make no routes urgent, and none in vain.
        """
        down, neighbours = self.observed.down, self.fabric.neighbours
        racks = down.keys() & {port.endpoint for port in release.chain.service.ports}
        groups = ((rack, *neighbours.get(rack, ())) for rack in racks)
        return frozenset(node for group in groups if all(each in down for each in group) for node in group)

    def silent_endpoints(self) -> frozenset[str]:
        """Return the endpoints that are out of reach, and may come back with what they held."""
        known = self.known_of_switches()
        if Situation.silent_endpoints not in known:
            down = self.observed.down.keys() & self.fabric.endpoints.keys()
            known[Situation.silent_endpoints] = frozenset(name for name in down if self.state.node(name).boot)
        silent: frozenset[str] = known[Situation.silent_endpoints]
        return silent

    # Generations and releases

    def progress(self, node: str, generation: Generation) -> Progress | None:
        """Return a node's last report on a generation.

        Every node reports a generation before its commit, so None means that it was lost.
        """
        report = self.observed.reports.get(node)
        return report.generations.get(generation.number) if report else None

    def heard(self, node: str, generation: Generation) -> Progress | None:
        """Return its progress, unless the node is out of reach and its last report may be stale."""
        return self.progress(node, generation) if self.up(node) else None

    def holds(self, node: str, generation: Generation) -> bool:
        return self.heard(node, generation) is not None

    def reached(self, node: str, generation: Generation, phase: Phase) -> bool:
        """Say whether a live node has come so far with a committed generation, or no longer holds it.

        A switch that was granted while the generation rode out its outage cannot hear of a commit. It never
        returns to a superseded generation, and its counts are final, so it counts as closed.
        """
        progress = self.progress(node, generation)
        if (
            generation.ride
            and node in generation.granted
            and generation is not self.state.current(generation.deployment)
        ):
            return True
        return self.up(node) and (progress is None or progress.phase >= phase)

    def yet_to_join(self, generation: Generation) -> frozenset[str]:
        """Return the invited endpoints that have not reported a generation. That is no loss."""
        return frozenset(name for name in generation.invited if self.progress(name, generation) is None)

    def endpoints_of(self, generation: Generation) -> list[str]:
        idle = self.idle_racks_of(generation)
        return [
            node for node in generation.routing.entries if node in self.fabric.endpoints and node not in idle
        ]

    def idle_racks_of(self, generation: Generation) -> set[str]:
        """Return the racks that are standbys in a generation, and have none of its ports."""
        racks = {node for node in generation.routing.cells_only.values() if node in self.fabric.endpoints}
        release = self.state.release(generation.release) if racks else None
        return racks.difference(port.endpoint for port in release.chain.service.ports) if release else set()

    def hosts(self, release: Release) -> tuple[tuple[str, ...], ...]:
        """Return the copies of each segment that could take traffic now, preferred first."""
        known = self.known_of_switches()
        if release not in known:
            known[release] = self._find_hosts(release)
        hosts: tuple[tuple[str, ...], ...] = known[release]
        return hosts

    def known_of_switches(self) -> dict[object, Any]:
        """Give a cache that lasts until a switch comes, goes, or changes its admin state or pipeline."""
        return known_while(self.state.nodes.stamp, self.observed.pipelines)

    def _find_hosts(self, release: Release) -> tuple[tuple[str, ...], ...]:
        out_of_service, down, rows = self.state.nodes.out_of_service, self.observed.down, []
        for segment, copies in zip(release.chain.segments, release.placement.copies, strict=True):
            row = []
            for copy in copies:
                switch = copy.switch
                if switch not in out_of_service and switch not in down and segment.id in self.loaded(switch):
                    row.append(switch)
            rows.append(tuple(row))
        return tuple(rows)

    # Faults

    def containing_faults(self, deployment: str | None, *, only_reads: bool = False) -> "_Containment":
        """Catch a bug that one deployment runs into, so that it stops the work for that deployment only.

        What the block has written to the draft is undone, or half a decision would be stored. That takes a
        snapshot of the tables, which a block that `only_reads` is spared.
        """
        tables = () if only_reads else _tables_of(self.state)
        before = [table.snapshot if isinstance(table, IndexedTable) else table.copy() for table in tables]
        return _Containment(self, deployment, before)

    # Changing a draft

    def transition(self, switch: str, cause: Cause) -> None:
        """Change a switch's admin state. Nothing else may."""
        node = self.state.node(switch)
        self.state.nodes[switch] = replace(node, admin_state=next_state(node.admin_state, cause))

    def update_node(self, name: str, **changes: Any) -> None:
        node = self.state.node(name)
        # Naming the admin state here makes it an error to pass another.
        self.state.nodes[name] = replace(node, admin_state=node.admin_state, **changes)

    def change_run_state(self, deployment: Deployment, cause: RunCause) -> Deployment:
        """Change a deployment's run state, and return the deployment. Nothing else may change that."""
        known = self.state.deployments[deployment.id]
        if (run_state := next_run_state(known.run_state, cause)) is not known.run_state:
            self.state.deployments[deployment.id] = replace(known, run_state=run_state)
        return self.state.deployments[deployment.id]

    def update_deployment(self, deployment: Deployment, **changes: Any) -> None:
        known = self.state.deployments[deployment.id]
        self.state.deployments[deployment.id] = replace(known, run_state=known.run_state, **changes)

    def update_generation(self, generation: Generation, **changes: Any) -> Generation:
        updated = replace(self.state.generations[generation.number], **changes)
        self.state.generations[generation.number] = updated
        return updated

    def record(self, kind: str, message: str, **details: Any) -> None:
        self.state.record(TimelineEvent(self.now_s, kind, message, **details))


class _Containment(NamedTuple):
    situation: Situation
    deployment: str | None
    tables_before: list[dict[Any, Any]]

    def __enter__(self) -> None:
        return

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> bool:
        if not isinstance(error, Exception):
            return False
        state = self.situation.state
        for name, table in zip(TABLES, self.tables_before, strict=False):
            if getattr(state, name) != table:
                setattr(state, name, table.copy())
        self.situation.memory.faults.append((self.deployment, error))
        return True


def in_words(switches: Collection[str]) -> str:
    """Name one or two switches for an event's message, and give the number of more."""
    return " and ".join(sorted(switches)) if 0 < len(switches) <= 2 else f"{len(switches)} switches"
