"""The nodes' reports that one leader has received. A new leader starts with none."""

from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache

from tasuki.forwarding import NodeReport, Progress
from tasuki.forwarding.patches import patch_between
from tasuki.rollout.model.indexed import IndexedTable, TableToken
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.model.state import State
from tasuki.rollout.view.milestones import is_short_of_a_milestone

_KEPT_SENDERS = 1 << 16
_NOBODY = frozenset[str]()
_KEPT_OUTLINES = 1 << 15
_COMPARED_REPORTS = 16
_QUICKEST_TRANSIT_S = 0.25
"""The quickest of a node's last `_COMPARED_REPORTS` is taken to have come within this time."""


@dataclass(frozen=True, kw_only=True)
class Observed:
    """What one leader has heard from the nodes, at one instant.

    A report may be stale, and a node that is down may be alive. Neither may cost a right answer.
    """

    reports: Mapping[str, NodeReport] = field(default_factory=dict)
    """The latest from each node."""
    heard_s: Mapping[str, float] = field(default_factory=dict)
    """When that was made, on this leader's clock, or a little earlier."""
    down: Mapping[str, float] = field(default_factory=dict)
    """Since when each of these nodes has been out of reach."""
    dead: frozenset[str] = frozenset()
    """The nodes in `down` whose supervisor says that their process has ended."""
    with_cells: frozenset[str] = frozenset()
    """The `dead` nodes whose registers are on their disks. The others will come back empty."""
    back: Mapping[str, float] = field(default_factory=dict)
    """For how long each of these nodes was out of reach, the last time."""
    returned_s: Mapping[str, float] = field(default_factory=dict)
    """When each node in `back` was heard again."""
    before_restart: Mapping[str, NodeReport] = field(default_factory=dict)
    """The last report of each node's previous boot, which the planner may not have seen."""
    booted_s: Mapping[str, float] = field(default_factory=dict)
    """A time, on this leader's clock, by which the process of each node's latest report had started."""
    first_uptimes_s: Mapping[str, float] = field(default_factory=dict)
    """The uptime in that process's first report to this leader."""
    is_complete: bool = False
    """Whether every node has been heard of.

    Until then nothing is planned, since a silent node cannot be told from an empty one.
    """
    news: int = 0
    """Rises with every change, except a change of counts."""
    pressing_news: int = 0
    """Rises with those changes that are worth a step of the planner at once."""
    stirred: IndexedTable[str | int, int] = field(default_factory=IndexedTable)
    """By node and by generation, the number of the last `news` of it that was pressing."""
    moved_on: IndexedTable[int, int] = field(default_factory=IndexedTable)
    """By generation, the number of the last `news` of it, pressing or not."""
    is_outranked: bool = False
    """A node or a controller has seen a later leader: this one is deposed, or the store has gone back."""
    lagging: frozenset[int] = frozenset()
    """The pending generations whose hosts have yet to catch up with the writes to their entries."""
    outlived: frozenset[int] = frozenset()
    """The generations that are to be replaced, so that switches can forget old rows."""
    failing: frozenset[str] = frozenset()
    """The deployments with a write that one of their switches cannot apply."""
    faultless: Mapping[int, frozenset[str]] = field(default_factory=dict)
    """For each generation, the live nodes that hold it and have seen nothing go wrong with it."""
    troubled: frozenset[int] = frozenset()
    """The generations with a cut link or buffered packets on any node. Most often there are none."""
    troubled_since_s: Mapping[int, float] = field(default_factory=dict)
    """When each generation in `troubled` was first reported as troubled."""
    latest_revision: int = 0
    """The highest that any node has reported."""
    pipelines: TableToken = field(default_factory=TableToken)
    """Stays the same until a node comes, goes, or reports another pipeline."""
    outlines: IndexedTable[str, NodeReport] = field(default_factory=IndexedTable)
    """The `reports`, with nothing but their pipelines."""
    sram_blocks: IndexedTable[str, int] = field(default_factory=IndexedTable)
    """The SRAM blocks that each switch reports for its pipeline."""
    mishaps: int = 0
    """Rises with the news of a failure or of its end, which may concern any deployment.

    Buffered packets concern only their own, and may stay for as long as a machine is away.
    """
    arrivals: int = 0
    """How many reports have come."""
    senders: tuple[int, Sequence[str]] = (0, ())
    """The number of forgotten `arrivals`, and the nodes that sent the rest.

    The list may also have later senders.
    """

    def reported_since(self, arrivals: int) -> Collection[str]:
        """Return at least the nodes that have reported after this many `arrivals`."""
        forgotten, senders = self.senders
        if arrivals < forgotten:
            return self.reports
        return set(senders[arrivals - forgotten : self.arrivals - forgotten])

    def faultless_on(self, generation: int) -> frozenset[str]:
        return self.faultless.get(generation, _NOBODY)

    @property
    def dead_and_empty(self) -> frozenset[str]:
        return self.dead - self.with_cells

    def outline(self) -> "Observed":
        """Keep only which nodes are in reach, and which pipeline each has loaded."""
        return Observed(
            reports=self.outlines, outlines=self.outlines, down=self.down, pipelines=self.pipelines
        )

    def is_amid_failures(self, now_s: float, policy: Policy) -> bool:
        """Say whether many nodes have just gone out of reach, so that news of more may be on its way."""
        ages_s = [now_s - since_s for since_s in self.down.values() if now_s - since_s < policy.burst_s]
        return len(ages_s) >= policy.fewest_in_a_burst and 0 <= min(ages_s) < policy.lull_s

    def is_after_a_burst(self, now_s: float, policy: Policy) -> bool:
        """Say whether many nodes have lately gone or returned, so that repairs and rebuilds are under way."""
        returned_by_s = now_s - policy.calm_after_failure_s
        gone = sum(since_s > returned_by_s - policy.rebuild_after_s for since_s in self.down.values())
        return (
            gone + sum(at_s > returned_by_s for at_s in self.returned_s.values()) >= policy.fewest_in_a_burst
        )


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
        self._clock_offsets_s: dict[str, deque[float]] = {}
        self._senders: list[str] = []
        self._forgotten_senders = 0
        self._mishaps = 0
        self._down: dict[str, float] = {}
        self._dead: dict[str, bool] = {}  # Whether each has cells on its disk.
        self._back: dict[str, float] = {}
        self._returned_s = IndexedTable[str, float]()
        self._before_restart: dict[str, NodeReport] = {}
        self._booted_s = IndexedTable[str, float]()
        self._first_uptimes_s = IndexedTable[str, float]()
        self._faultless = IndexedTable[int, frozenset[str]]()
        self._ailing: set[str] = set()
        self._troubles: dict[str, set[int]] = {}
        self._troubled_since_s: dict[int, float] = {}
        self._latest_revision = 0
        self._pipelines = TableToken()
        self._news = self._minor_news = 0
        self._stirred = IndexedTable[str | int, int]()
        self._moved_on = IndexedTable[int, int]()
        self._is_outranked = False
        self._lagging: frozenset[int] = frozenset()
        self._outlived: frozenset[int] = frozenset()
        self._failing: frozenset[str] = frozenset()
        self._snapshot: Observed | None = None

    def observed(self) -> Observed:
        if self._snapshot is None:
            self._snapshot = Observed(
                reports=dict(self._reports),
                heard_s=dict(self._heard_s),
                down=dict(self._down),
                dead=frozenset(self._dead),
                with_cells=frozenset(node for node, has_cells in self._dead.items() if has_cells),
                back=dict(self._back),
                returned_s=self._returned_s.snapshot,
                before_restart=dict(self._before_restart),
                booted_s=self._booted_s.snapshot,
                first_uptimes_s=self._first_uptimes_s.snapshot,
                is_complete=not self._unheard,
                news=self._news,
                pressing_news=self._news - self._minor_news,
                stirred=self._stirred.snapshot,
                moved_on=self._moved_on.snapshot,
                pipelines=self._pipelines,
                outlines=self._outlines.snapshot,
                sram_blocks=self._sram_blocks.snapshot,
                mishaps=self._mishaps,
                arrivals=self._forgotten_senders + len(self._senders),
                senders=(self._forgotten_senders, self._senders),
                faultless=self._faultless.snapshot,
                troubled=frozenset[int]().union(*self._troubles.values()),
                troubled_since_s=self._troubled_since_s,
                latest_revision=self._latest_revision,
                is_outranked=self._is_outranked,
                lagging=self._lagging,
                failing=self._failing,
                outlived=self._outlived,
            )
        return self._snapshot

    def hear(self, node: str, report: NodeReport | None, now_s: float, state: State | None = None) -> bool:
        """Take in a report, or None for a node out of reach. Say whether the planner should look at once.

        Given the `state` in force, it knows which reports do not complete a milestone: see `milestones.py`.
        """
        self._snapshot = None
        self._unheard.discard(node)
        earlier = self._reports.get(node)
        live_before = earlier.generations if earlier and node not in self._down else {}
        changed = patch_between(live_before, report.generations if report else {})
        if not (report and earlier and report.pipeline == earlier.pipeline and node not in self._down):
            self._pipelines = TableToken()
        goes_well = node not in self._down and _goes_well(earlier, report)
        if report is None:
            is_news = node not in self._down
            self._down.setdefault(node, now_s)
        else:
            self._reports[node], self._heard_s[node] = report, self._made_s(node, report, now_s)
            if earlier is None or (earlier.pipeline, earlier.stages) != (report.pipeline, report.stages):
                self._outlines[node] = _outline_of_report(report.pipeline)
                self._sram_blocks[node] = sum(stage.sram_blocks for stage in report.stages)
            self._note_sender(node)
            self._dead.pop(node, None)
            self._latest_revision = max(self._latest_revision, report.revision)
            if earlier is None or earlier.boot != report.boot:
                self._booted_s[node] = now_s - report.uptime_s
                self._first_uptimes_s[node] = report.uptime_s
            if earlier and earlier.boot != report.boot:
                self._before_restart[node] = earlier
            is_news = node in self._down or earlier is None or _standing(earlier) != _standing(report)
            if node in self._down:
                self._back[node] = now_s - self._down.pop(node)
                self._returned_s[node] = now_s
        moved_on = [n for n, each in changed.items() if _has_moved_on(live_before.get(n), each)]
        if not (is_news or moved_on):
            return False
        self._news += 1
        self._index(node, report, changed)
        moves = [each for n in moved_on for each in (live_before.get(n), changed[n]) if each]
        self._mishaps += not goes_well or any(map(_has_a_fault, moves))
        for number in changed:
            self._moved_on.put(number, self._news if number in self._faultless else None)
        if self._troubles or self._troubled_since_s:
            self._date_troubles(now_s)
        is_routine = goes_well and not is_news and not any(map(_is_ailing, moves))
        if state and is_routine and self._can_wait(state, node, moved_on, live_before):
            self._minor_news += 1
            return False
        if is_news:
            self._stirred[node] = self._news
        for number in moved_on:
            self._stirred.put(number, self._news if number in self._faultless else None)
        return True

    def _made_s(self, node: str, report: NodeReport, now_s: float) -> float:
        """Date a report by the node's clock, so that a delay on its way does not make it look newer."""
        if report.clock_s is None:
            return now_s
        if node not in self._reports or self._reports[node].boot != report.boot:
            self._clock_offsets_s[node] = deque(maxlen=_COMPARED_REPORTS)
        self._clock_offsets_s[node].append(now_s - report.clock_s)
        return report.clock_s + min(self._clock_offsets_s[node]) - _QUICKEST_TRANSIT_S

    def _can_wait(self, state: State, node: str, moved_on: list[int], before: Mapping[int, Progress]) -> bool:
        for number in moved_on:
            generation = state.generations.get(number)
            if number in self._troubled_since_s:
                return False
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
            is_faultless = each is not None and not _has_a_fault(each)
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

    def _date_troubles(self, now_s: float) -> None:
        troubled_s = self._troubled_since_s
        self._troubled_since_s = {n: troubled_s.get(n, now_s) for n in set().union(*self._troubles.values())}

    def hear_of_death(self, node: str, has_cells: bool = False) -> None:
        """Take in that a node which is out of reach has no process any more."""
        is_news = self._dead.get(node) != has_cells
        self._news += is_news
        self._mishaps += is_news
        self._dead[node] = has_cells
        self._snapshot = None

    def hear_of_writes(
        self, lagging: frozenset[int], failing: frozenset[str], outlived: frozenset[int]
    ) -> None:
        if (lagging, failing, outlived) != (self._lagging, self._failing, self._outlived):
            self._news += (
                bool(self._lagging - lagging or outlived - self._outlived) or failing != self._failing
            )
            self._outlived = outlived
            self._snapshot, self._lagging, self._failing = None, lagging, failing

    def hear_of_later_leader(self) -> None:
        self._snapshot, self._is_outranked = None, True


def _goes_well(earlier: NodeReport | None, report: NodeReport | None) -> bool:
    if earlier is None or report is None or earlier.boot != report.boot or report.rejected:
        return False
    return earlier.probed == report.probed


def _has_a_fault(progress: Progress) -> bool:
    return bool(progress.cut or progress.took_over - progress.stands_in or progress.lacking)


def _is_ailing(progress: Progress) -> bool:
    return bool(progress.buffered) or _has_a_fault(progress)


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
