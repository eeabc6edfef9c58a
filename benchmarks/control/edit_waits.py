"""Says what an edit is waiting for at each moment, so that its time can be added up by cause."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

from benchmarks.main_job.summary import quantile
from tasuki.rollout import AdminState, Receipt, Release, State

_ROUNDED_UP_FROM = 0.4
"""A wait of this share of an outage counts as one more."""


@dataclass(slots=True)
class TimedEdit:
    file: Path
    name: str
    due_s: float
    outcome: str = "UNFINISHED"
    took_s: float = 0.0
    job: str = ""
    job_ends_s: float = 0.0
    cause: str = ""
    spent_s: Counter[str] = field(default_factory=Counter)
    loads: int | None = None
    """The switches that get a new copy. It is None until the edit's release is the next to go live."""

    def note_cause(self, state: State, answer: object, now_s: float) -> None:
        if not isinstance(answer, Receipt):
            self.cause = self.job if now_s < self.job_ends_s else "room or a turn"
            return
        deployment = state.deployments[self.name]
        coming, serving = state.next_release(deployment), state.release(deployment.serving)
        if coming is None or coming.version != answer.version:
            self.cause = "another version"
            return
        new = coming.copy_ids - (serving.copy_ids if serving else frozenset())
        if self.loads is None:
            self.loads = len({switch for switch, _ in new})
        self.cause = _cause_of_rollout(state, coming, new)


def _cause_of_rollout(state: State, coming: Release, new: frozenset[tuple[str, str]]) -> str:
    early = {(copy.switch, segment.id) for segment, copy in coming.copies() if not copy.late} & new
    loading = {each for each, _ in early if state.node(each).admin_state is AdminState.REPROGRAMMING}
    lacking = {switch for switch, segment in early if segment not in state.node(switch).segments}
    if not lacking:
        return "outage" if loading else "install and flip"
    if lacking & loading:
        return "another's outage of its host"
    is_claimed = lacking <= state.nodes.out_of_service.keys()
    return "emptying its hosts" if is_claimed else "claiming its hosts"


def summary(edits: Sequence[TimedEdit], outage_s: float) -> Iterator[str]:
    """Give the waits of each kind of edit, and the causes for edits of tables."""
    kinds: dict[str, list[TimedEdit]] = {}
    for edit in edits:
        kind = edit.outcome if edit.outcome != "live" else "of entries" if edit.loads == 0 else "of tables"
        kinds.setdefault(kind, []).append(edit)
    for kind, each in sorted(kinds.items()):
        waits_s = [edit.took_s for edit in each]
        spread = ", ".join(f"p{rank} {quantile(waits_s, rank / 100):.2f}" for rank in (50, 90, 99))
        yield f"{len(each)} {kind}: {spread}, worst {max(waits_s):.2f} s"
    if not (tables := kinds.get("of tables")):
        return
    spent_s = sum((edit.spent_s for edit in tables), Counter[str]())
    yield "mean: " + ", ".join(f"{cause} {s / len(tables):.2f}" for cause, s in spent_s.most_common())
    outages = Counter(int(edit.took_s / outage_s + 1 - _ROUNDED_UP_FROM) for edit in tables)
    yield "edits by outages: " + ", ".join(f"{count} in {n}" for n, count in sorted(outages.items()))
    yield f"switches loaded for each: {fmean(edit.loads or 0 for edit in tables):.1f}"
    for edit in sorted(tables, key=lambda each: -each.took_s)[:3]:
        causes = ", ".join(f"{cause} {s:.1f}" for cause, s in edit.spent_s.most_common(4))
        yield f"{edit.file.stem} took {edit.took_s:.1f} s: {causes}"
