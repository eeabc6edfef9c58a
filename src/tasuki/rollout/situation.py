"""All that a decision may depend on: the stored state, what the nodes report, and what has been tried.

Only the state is stored. A new leader listens to the nodes afresh, and tries everything once more.
"""

import contextlib
import math
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Any

from cachetools import LRUCache

from tasuki.fabric import Fabric, Reason
from tasuki.forwarding import NodeReport, Phase, Progress
from tasuki.forwarding.patches import patch_between
from tasuki.place import Network, Outage, Routing
from tasuki.rollout.budget import Budget
from tasuki.rollout.indexed import IndexedTable, Stamp, known_while
from tasuki.rollout.lifecycle import AdminState, Cause, next_state
from tasuki.rollout.milestones import is_short_of_a_milestone
from tasuki.rollout.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.route_orders import RouteOrders
from tasuki.rollout.run_states import RunCause, next_run_state
from tasuki.rollout.state import Deployment, Event, Generation, Release, State, link_ends

_KEPT_SENDERS = 1 << 16
_NOBODY = frozenset[str]()
_KEPT_OUTLINES = 1 << 15
_KEPT_DETOURS = 1024
# Packets may wait for one dead backup after another before they are buffered.
_TRYING_BACKUPS_S = 3.0


@dataclass(frozen=True, kw_only=True)
class Observed:
    """What one leader has heard from the nodes, at one instant.

    A report may be stale, and a node that is down may be alive. Neither may cost a right answer.
    """

    reports: Mapping[str, NodeReport] = field(default_factory=dict)
    """The latest from each node."""
    heard_s: Mapping[str, float] = field(default_factory=dict)
    """When that came."""
    down: Mapping[str, float] = field(default_factory=dict)
    """Since when each of these nodes has been out of reach."""
    dead: frozenset[str] = frozenset()
    """Those of them whose process has ended, by the word of its supervisor. They will come back empty."""
    back: Mapping[str, float] = field(default_factory=dict)
    """For how long each of these nodes was out of reach, the last time."""
    before_restart: Mapping[str, NodeReport] = field(default_factory=dict)
    """The last report of each node's previous boot, which the planner may not have seen."""
    is_complete: bool = False
    """Until every node is heard of, a silent one cannot be told from an empty one, so nothing is planned."""
    news: int = 0
    """Rises with every change but one of counts."""
    pressing_news: int = 0
    """Rises with those changes that are worth a step of the planner at once."""
    stirred: IndexedTable[str | int, int] = field(default_factory=IndexedTable)
    """By node and by generation, the number of the last `news` of it that was pressing."""
    is_outranked: bool = False
    """A node or a controller has seen a later leader: this one is deposed, or the store has gone back."""
    lagging: frozenset[int] = frozenset()
    """The pending generations whose hosts have yet to catch up with the writes to their entries."""
    failing: frozenset[str] = frozenset()
    """The deployments with a write that one of their switches cannot apply."""
    faultless: Mapping[int, frozenset[str]] = field(default_factory=dict)
    """For each generation, the live nodes that hold it and have seen nothing go wrong with it."""
    troubled: frozenset[int] = frozenset()
    """The generations with a cut link or buffered packets on any node. Most often there are none."""
    troubled_since_s: Mapping[int, float] = field(default_factory=dict)
    """When each of those was first reported so."""
    held_up_since_s: Mapping[int, float] = field(default_factory=dict)
    """For each generation with buffered packets, when the first sign came of what holds them up."""
    latest_revision: int = 0
    """The highest that any node has reported."""
    pipelines: Stamp = field(default_factory=Stamp)
    """Stays the same until a node comes, goes, or reports another pipeline."""
    outlines: IndexedTable[str, NodeReport] = field(default_factory=IndexedTable)
    """The `reports`, with nothing but their pipelines."""
    sram_blocks: IndexedTable[str, int] = field(default_factory=IndexedTable)
    """What each switch's pipeline takes, by its own word."""
    mishaps: int = 0
    """Rises with all news that is not of a rollout going well."""
    arrivals: int = 0
    """How many reports have come."""
    senders: tuple[int, Sequence[str]] = (0, ())
    """How many of them are forgotten, and the nodes that sent the others. Later ones may follow those."""

    def reported_since(self, arrivals: int) -> Collection[str]:
        """Return at least the nodes that have reported after so many `arrivals`."""
        forgotten, senders = self.senders
        if arrivals < forgotten:
            return self.reports
        return set(senders[arrivals - forgotten : self.arrivals - forgotten])

    def faultless_on(self, generation: int) -> frozenset[str]:
        return self.faultless.get(generation, _NOBODY)

    def outline(self) -> "Observed":
        """Keep only which nodes are in reach, and which pipeline each has loaded."""
        return Observed(
            reports=self.outlines, outlines=self.outlines, down=self.down, pipelines=self.pipelines
        )

    def is_amid_failures(self, now_s: float, policy: Policy) -> bool:
        """Say whether many nodes have just gone out of reach, so that news of more may be on its way."""
        ages_s = [now_s - since_s for since_s in self.down.values() if now_s - since_s < policy.burst_s]
        return len(ages_s) >= policy.fewest_in_a_burst and 0 <= min(ages_s) < policy.lull_s


@lru_cache(_KEPT_OUTLINES)
def _outline_of_report(pipeline: int) -> NodeReport:
    return NodeReport(boot="", sequence=0, pipeline=pipeline)


class Observer:
    """Folds reports, as they come, into what is `Observed`."""

    def __init__(self, nodes: Iterable[str]) -> None:
        self._unheard = set(nodes)
        self._reports: dict[str, NodeReport] = {}
        self._outlines = IndexedTable[str, NodeReport]()
        self._sram_blocks = IndexedTable[str, int]()
        self._heard_s: dict[str, float] = {}
        self._senders: list[str] = []
        self._forgotten_senders = 0
        self._mishaps = 0
        self._down: dict[str, float] = {}
        self._dead: set[str] = set()
        self._back: dict[str, float] = {}
        self._before_restart: dict[str, NodeReport] = {}
        self._faultless = IndexedTable[int, frozenset[str]]()
        self._ailing: set[str] = set()
        self._troubles: dict[str, set[int]] = {}
        self._troubled_since_s: dict[int, float] = {}
        self._buffering: dict[str, set[int]] = {}
        self._held_up_since_s: dict[int, float] = {}
        self._latest_revision = 0
        self._pipelines = Stamp()
        self._news = self._minor_news = 0
        self._stirred = IndexedTable[str | int, int]()
        self._is_outranked = False
        self._lagging: frozenset[int] = frozenset()
        self._failing: frozenset[str] = frozenset()
        self._snapshot: Observed | None = None

    def observed(self) -> Observed:
        if self._snapshot is None:
            self._snapshot = Observed(
                reports=dict(self._reports),
                heard_s=dict(self._heard_s),
                down=dict(self._down),
                dead=frozenset(self._dead),
                back=dict(self._back),
                before_restart=dict(self._before_restart),
                is_complete=not self._unheard,
                news=self._news,
                pressing_news=self._news - self._minor_news,
                stirred=self._stirred.snapshot,
                pipelines=self._pipelines,
                outlines=self._outlines.snapshot,
                sram_blocks=self._sram_blocks.snapshot,
                mishaps=self._mishaps,
                arrivals=self._forgotten_senders + len(self._senders),
                senders=(self._forgotten_senders, self._senders),
                faultless=self._faultless.snapshot,
                troubled=frozenset[int]().union(*self._troubles.values()),
                troubled_since_s=self._troubled_since_s,
                held_up_since_s=self._held_up_since_s,
                latest_revision=self._latest_revision,
                is_outranked=self._is_outranked,
                lagging=self._lagging,
                failing=self._failing,
            )
        return self._snapshot

    def hear(self, node: str, report: NodeReport | None, now_s: float, state: State | None = None) -> bool:
        """Take in a report, or None for a node out of reach. Say whether the planner should look at once.

        Given the `state` in force, it knows which reports are short of a milestone: see `milestones.py`.
        """
        self._snapshot = None
        self._unheard.discard(node)
        earlier = self._reports.get(node)
        live_before = earlier.generations if earlier and node not in self._down else {}
        changed = patch_between(live_before, report.generations if report else {})
        if not (report and earlier and report.pipeline == earlier.pipeline and node not in self._down):
            self._pipelines = Stamp()
        goes_well = node not in self._down and node not in self._ailing and _goes_well(earlier, report)
        if report is None:
            is_news = node not in self._down
            self._down.setdefault(node, now_s)
        else:
            self._reports[node], self._heard_s[node] = report, now_s
            if earlier is None or (earlier.pipeline, earlier.stages) != (report.pipeline, report.stages):
                self._outlines[node] = _outline_of_report(report.pipeline)
                self._sram_blocks[node] = sum(stage.sram_blocks for stage in report.stages)
            self._note_sender(node)
            self._dead.discard(node)
            self._latest_revision = max(self._latest_revision, report.revision)
            if earlier and earlier.boot != report.boot:
                self._before_restart[node] = earlier
            is_news = node in self._down or earlier is None or _standing(earlier) != _standing(report)
            if node in self._down:
                self._back[node] = now_s - self._down.pop(node)
        moved_on = [n for n, each in changed.items() if _has_moved_on(live_before.get(n), each)]
        if not (is_news or moved_on):
            return False
        self._news += 1
        self._index(node, report, changed)
        self._mishaps += not goes_well or node in self._ailing
        if self._troubles or self._troubled_since_s:
            self._date_troubles(node, report, now_s)
        elif state and goes_well and not is_news and self._can_wait(state, node, moved_on, live_before):
            self._minor_news += 1
            return False
        if is_news:
            self._stirred[node] = self._news
        for number in moved_on:
            self._stirred.put(number, self._news if number in self._faultless else None)
        return True

    def _can_wait(self, state: State, node: str, moved_on: list[int], before: Mapping[int, Progress]) -> bool:
        for number in moved_on:
            generation = state.generations.get(number)
            if generation and not self._down.keys().isdisjoint(generation.routing.entries.keys()):
                return False
            if not is_short_of_a_milestone(state, self._reports, node, number, before.get(number)):
                return False
        return True

    def _note_sender(self, node: str) -> None:
        if len(self._senders) >= _KEPT_SENDERS:
            self._forgotten_senders += len(self._senders)
            self._senders = []
        self._senders.append(node)

    def _index(self, node: str, report: NodeReport | None, changed: Mapping[int, Progress | None]) -> None:
        """Bring the views by generation up to date. A node that is out of reach keeps its last troubles."""
        for number, each in changed.items():
            is_faultless = each is not None and not (each.cut or each.took_over or each.lacking)
            if is_faultless != (node in self._faultless.get(number, _NOBODY)):
                self._faultless.put(number, self._faultless.get(number, _NOBODY) ^ {node} or None)
            if number not in self._faultless:
                self._stirred.put(number, None)
        if report and (node in self._ailing or any(map(_is_ailing, filter(None, changed.values())))):
            self._ailing.discard(node)
            if any(map(_is_ailing, report.generations.values())):
                self._ailing.add(node)
            self._troubles.pop(node, None)
            if troubles := {n for n, each in report.generations.items() if each.cut or each.buffered}:
                self._troubles[node] = troubles

    def _date_troubles(self, node: str, report: NodeReport | None, now_s: float) -> None:
        self._buffering.pop(node, None)
        if report and (buffering := {n for n, each in report.generations.items() if each.buffered}):
            self._buffering[node] = buffering
        troubled_s, held_up_s = self._troubled_since_s, self._held_up_since_s
        self._troubled_since_s = {n: troubled_s.get(n, now_s) for n in set().union(*self._troubles.values())}
        self._held_up_since_s = {}
        for number in set[int]().union(*self._buffering.values()):
            first_sign_s = max(self._troubled_since_s[number], now_s - _TRYING_BACKUPS_S)
            self._held_up_since_s[number] = held_up_s.get(number, first_sign_s)

    def hear_of_death(self, node: str) -> None:
        """Take in that a node which is out of reach has no process any more."""
        self._news += node not in self._dead
        self._mishaps += node not in self._dead
        self._dead.add(node)
        self._snapshot = None

    def hear_of_writes(self, lagging: frozenset[int], failing: frozenset[str]) -> None:
        if (lagging, failing) != (self._lagging, self._failing):
            self._news += bool(self._lagging - lagging) or failing != self._failing
            self._snapshot, self._lagging, self._failing = None, lagging, failing

    def hear_of_later_leader(self) -> None:
        self._snapshot, self._is_outranked = None, True


def _goes_well(earlier: NodeReport | None, report: NodeReport | None) -> bool:
    if earlier is None or report is None or earlier.boot != report.boot or report.rejected:
        return False
    return earlier.probed == report.probed


def _is_ailing(progress: Progress) -> bool:
    return bool(progress.cut or progress.buffered or progress.took_over or progress.lacking)


def _has_moved_on(before: Progress | None, after: Progress | None) -> bool:
    """Say whether a generation has changed on a node in more than its counts."""
    return not (before and after and before.phase is after.phase and before.troubles == after.troubles)


def _standing(report: NodeReport) -> object:
    """Return all of a report but its counts and its generations."""
    return (
        report.boot,
        report.pipeline,
        report.reprogramming,
        report.rejected,
        report.probed,
        report.registers,
    )


@dataclass(frozen=True, slots=True)
class Setback:
    """An attempt that failed: against which facts, why, and when it did so first and last.

    A flip `may_pass` if others' switches were away, or their routes changing, when it was last tried.
    One that was slow is not repeated for `rest_s` from its start.
    """

    facts: Hashable
    reasons: tuple[Reason, ...]
    first_s: float
    last_s: float
    may_pass: bool = False
    rest_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Sweep:
    """The number that a node was given, and the time from which the next sweep is due.

    A sweep drops what the one before it found. So the one that was ordered at `ordered_s` drops the packets
    from before `drops_until_s`. Those from before `dropped_until_s` are gone, by the node's own word.
    """

    order: int
    at_s: float
    ordered_s: float
    is_first: bool = False
    drops_until_s: float = -math.inf
    dropped_until_s: float = -math.inf
    done_s: float = math.inf
    """When the node was first known to have carried it out."""

    @property
    def has_dropped(self) -> bool:
        return self.dropped_until_s > -math.inf


@dataclass(frozen=True, slots=True)
class Backlog:
    """Since when a deployment has had packets held up, on one node or another, and when it last had.

    It is `undecided` while some may well have no path, and no sweep has dropped any of those yet. None of
    its packets was sent before `uncounted_since_s`.
    """

    held_up_s: float
    seen_s: float
    is_undecided: bool
    uncounted_since_s: float
    was_swept: bool = False
    """Whether a sweep has dropped any of its packets, on whichever node."""


@dataclass(frozen=True, slots=True)
class Counted:
    """What the stored counts lack: later reports, and by deployment, undecided packets of such an age.

    `basis` is all that was known when they were taken in, if this leader has taken any in.
    """

    until_s: float = math.inf
    undecided_since_s: Mapping[str, float] = field(default_factory=dict)
    basis: "Situation | None" = None


@dataclass(frozen=True, slots=True)
class DrainPlan:
    """Of the `requested` switches, new routes keep off those that are `leaving`. See `drain_plan.py`.

    It `is_crowded` if many of them had copies. `claimed_s` is when some were last claimed. The deployments
    `to_detour` are the next to get new routes only for the plan, and the `excepted` have no part in it.
    """

    requested: frozenset[str] = frozenset()
    leaving: frozenset[str] = frozenset()
    began_s: float = 0.0
    is_crowded: bool = False
    claimed_s: float = -math.inf
    to_detour: frozenset[str] = frozenset()
    excepted: frozenset[str] = frozenset()


@dataclass(slots=True)
class Memory:
    """What one leader has tried, so that nothing is tried twice against the same facts.

    Forgetting any of it costs only another attempt.
    """

    drains: dict[str, Setback] = field(default_factory=dict)
    """By switch."""
    routes: dict[str, Setback] = field(default_factory=dict)
    moves: dict[str, Setback] = field(default_factory=dict)
    """Both by deployment."""
    awaiting_rest: dict[str, float] = field(default_factory=dict)
    """The switches and the deployments that have the right of way (see `rest.py`), and since when."""
    detours: LRUCache[Hashable, Routing] = field(default_factory=lambda: LRUCache(_KEPT_DETOURS))
    """The routes that rehearsals have found, since every edit rehearses the unfinished rollouts."""
    drain_plan: DrainPlan = field(default_factory=DrainPlan)
    orders: RouteOrders = field(default_factory=RouteOrders)
    sweeps: dict[tuple[str, str], Sweep] = field(default_factory=dict)
    """By node and deployment, the last sweep of its buffered packets."""
    backlogs: dict[str, Backlog] = field(default_factory=dict)
    """By deployment."""
    giving_way_since_s: float | None = None
    """Since when drains, loads and flips have been standing back for repairs."""
    clock_s: float = -math.inf
    """The time of the leader's latest event. A step's `Situation.now_s` stays at when the step began."""
    are_claims_put_off: bool = False
    """For one step, since the last was slow."""
    slow_to_fail_s: float = -math.inf
    """When the last slow step ended that had tried a switch in vain."""
    claimed_s: float = -math.inf
    """When a switch was last claimed."""
    could_wait_s: float = -math.inf
    """When a step last had leave to wait for workers."""
    taken_in: tuple[Stamp, int] | None = None
    """The tallies with this stamp have taken in so many of the `Observed.arrivals`."""
    newcomers: Counter[str] = field(default_factory=Counter)
    """By tenant, the first versions that are being admitted."""
    put_off: set[str] = field(default_factory=set)
    """The deployments that the last step found in need of routes. The next looks at them again."""
    too_early: dict[str, int] = field(default_factory=dict)
    """By deployment, the last release for which no harmless early routes were found."""
    collecting: Budget = field(default_factory=Budget)
    """For the detours that garbage collection causes."""
    faults: list[tuple[str | None, Exception]] = field(default_factory=list)
    """Bugs that were contained and are yet to be logged, each with the deployment that met it."""

    def put_off_drains(self, tried_s: float, rest_s: float, *, was_slow: bool) -> None:
        """Have the switches rest that were tried in vain at this time."""
        for switch, setback in self.drains.items():
            if setback.last_s == tried_s:
                self.drains[switch] = replace(setback, rest_s=rest_s)
                if was_slow:
                    self.slow_to_fail_s = self.clock_s

    @contextlib.contextmanager
    def undone_on_failure(self) -> Iterator[None]:
        """Forget what a step has tried, if it fails or is dropped: what came of that is never stored."""
        drains, routes, sweeps = dict(self.drains), dict(self.routes), self.sweeps
        try:
            yield
        except BaseException:
            self.drains, self.routes, self.sweeps = drains, routes, sweeps
            raise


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
        """List the switches in any of these states, of which none may be that of being in service."""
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

    def recallable(self) -> frozenset[str]:
        """Return the draining switches that stay after all, if a failure makes flows need them."""
        return frozenset(self.switches_in(AdminState.DRAINING)) - self.state.may_drop()

    def switches_to_avoid(self) -> frozenset[str]:
        """Return the switches that no copy should be on: those under maintenance, long dead or isolated."""
        avoid = self.isolated_switches().union(self.state.requested())
        for name, since_s in self.observed.down.items():
            if name in self.fabric.switches and self.now_s >= since_s + self.policy.rebuild_after_s:
                avoid.add(name)
        return frozenset(avoid)

    def hindrances(self) -> frozenset[str]:
        """Name the switches that a placement cannot use, and the deployments that hold room."""
        return self.switches_to_avoid().union(self.state.deployments)

    def dead_links(self) -> frozenset[frozenset[str]]:
        """Return the links in hold-down that an end has probed in vain. They may be out for good."""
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
        """Return the switches that are joined to this one, or none once they prove to be of some use."""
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

    def silent_endpoints(self) -> frozenset[str]:
        """Return the endpoints that are out of reach, and may come back with what they held."""
        down = (name for name in self.observed.down if name in self.fabric.endpoints)
        return frozenset(name for name in down if self.state.node(name).boot)

    # Generations and releases

    def progress(self, node: str, generation: Generation) -> Progress | None:
        """Return a node's last word on a generation. All report one before its commit, so None is a loss."""
        report = self.observed.reports.get(node)
        return report.generations.get(generation.number) if report else None

    def heard(self, node: str, generation: Generation) -> Progress | None:
        """Return its progress, unless the node is out of reach and its last report may be stale."""
        return self.progress(node, generation) if self.up(node) else None

    def holds(self, node: str, generation: Generation) -> bool:
        return self.heard(node, generation) is not None

    def reached(self, node: str, generation: Generation, phase: Phase) -> bool:
        """Say whether a live node has come so far with a committed generation, or no longer holds it."""
        progress = self.progress(node, generation)
        return self.up(node) and (progress is None or progress.phase >= phase)

    def yet_to_join(self, generation: Generation) -> frozenset[str]:
        """Return the invited endpoints that have not reported a generation. That is no loss."""
        return frozenset(name for name in generation.invited if self.progress(name, generation) is None)

    def endpoints_of(self, generation: Generation) -> list[str]:
        return [node for node in generation.routing.entries if node in self.fabric.endpoints]

    def hosts(self, release: Release) -> tuple[tuple[str, ...], ...]:
        """Return the copies of each segment that could take traffic now, preferred first."""
        known = self.known_of_switches()
        if release not in known:
            known[release] = self._find_hosts(release)
        hosts: tuple[tuple[str, ...], ...] = known[release]
        return hosts

    def inevitable_failures(self, release: Release) -> frozenset[str]:
        """Label the failures that take all of a rack's switches but those under maintenance.

        No other switch that returns could let routes outlast them.
        """
        maintained, labels = self.state.under_maintenance(), set[str]()
        for port in release.chain.service.ports if maintained else ():
            uplinks = self.fabric.neighbours.get(port.endpoint, ())
            if not maintained.isdisjoint(uplinks):
                left = set(uplinks) - maintained
                labels.update(each.label for each in self.fabric.risk_groups_of(left) if left <= each.nodes)
        return frozenset(labels)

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

    # What has been tried

    def facts(self) -> Hashable:
        """Sum up all that the outcome of a drain, of routing or of a move can depend on, but the time."""
        state = self.state
        return (
            self.observed.news,
            tuple((number, generation.stage) for number, generation in state.generations.items()),
            tuple(
                (d.serving, d.interim, d.target, d.paused, d.stuck_release)
                for d in state.deployments.values()
            ),
            self.outage(),
            state.under_maintenance(),
            state.may_drop(),
            state.given_up(),
            self.switches_to_avoid(),
            state.topology and state.topology.edition,
        )

    def setback(self, earlier: Setback | None, facts: Hashable, reasons: tuple[Reason, ...]) -> Setback:
        return Setback(facts, reasons, earlier.first_s if earlier else self.now_s, self.now_s)

    def may_retry(self, earlier: Setback | None, facts: Hashable, *, after_s: float) -> bool:
        if earlier is None:
            return True
        is_too_soon = earlier.last_s <= self.now_s < earlier.last_s + max(after_s, earlier.rest_s)
        return facts != earlier.facts and not is_too_soon

    @contextlib.contextmanager
    def containing_faults(self, deployment: str | None) -> Iterator[None]:
        """Let a bug that one deployment runs into stop the work for that one, and for no other."""
        try:
            yield
        except Exception as error:
            self.memory.faults.append((deployment, error))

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
        self.state.record(Event(self.now_s, kind, message, **details))


def in_words(switches: Collection[str]) -> str:
    """Name one or two switches for an event's message, and give the number of more."""
    return " and ".join(sorted(switches)) if 0 < len(switches) <= 2 else f"{len(switches)} switches"
