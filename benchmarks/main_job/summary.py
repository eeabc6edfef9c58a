"""Puts a run's figures into a few short lines."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from benchmarks.main_job.editor import KINDS, Edit
from benchmarks.main_job.measures import Costs
from tasuki.cluster.exercise import Account

_BUSY_SHARE = 0.05
"""A tenant that makes more than this share of the edits is busy, and the others are quiet."""
_FEWEST_FOR_A_CROWD = 100
_LEAST_SHOWN_S = 0.05


def quantile(values: Sequence[float], share: float) -> float:
    """Take it by nearest rank, so that below 100 values p99 is the worst."""
    return sorted(values)[math.ceil(share * len(values)) - 1]


def describe_edits(title: str, edits: Sequence[Edit]) -> Iterator[str]:
    """The phases are those of the edits of tables."""
    if not edits:
        return
    yield f"{title}: worst bytes {max(edit.metadata_bytes for edit in edits)}"
    groups = {kind: [edit for edit in edits if edit.kind == kind] for kind in KINDS}
    made = Counter(edit.deployment for edit in edits)
    quiet = [edit for edit in groups["tables"] if made[edit.deployment] <= _BUSY_SHARE * len(edits)]
    if len(edits) >= _FEWEST_FOR_A_CROWD and len(quiet) < len(groups["tables"]):
        groups["quiet tenants' tables"] = quiet
    for kind, group in groups.items():
        if waits := [edit.wait_s for edit in group]:
            spread = " ".join(f"p{rank} {quantile(waits, rank / 100):.2f}" for rank in (50, 90, 99))
            yield f"  {len(group)} {kind}: {spread} worst {max(waits):.2f} s"
    if timed := [edit for edit in groups["tables"] if "flip" in edit.phases_s]:
        yield describe_phases([edit.phases_s for edit in timed])
        slowest = max(timed, key=lambda edit: edit.wait_s)
        yield f"  slowest, {slowest.file}: {' '.join(f'{1000 * s:.0f}' for s in slowest.phases_s.values())}"
    if wrong := [edit.file for edit in edits if edit.wait_s == math.inf]:
        yield f"  {len(wrong)} WRONGLY ANSWERED, such as {wrong[0]}"


def describe_phases(versions: Sequence[Mapping[str, float]]) -> str:
    phases = []
    for phase in versions[0] if versions else ():
        spent_ms = [1000 * phases_s[phase] for phases_s in versions]
        phases.append(f"{phase} {quantile(spent_ms, 0.5):.0f}/{quantile(spent_ms, 0.99):.0f}")
    return f"  ms p50/p99: {' '.join(phases)}"


def describe_costs(costs: Costs, edits: Sequence[Edit] = ()) -> Iterator[str]:
    generations, reprogrammings = costs["generations"], sum(costs["reprogrammings"].values())
    causes = ", ".join(f"{cause} {count:.0f}" for cause, count in sorted(generations.items()))
    yield f"  generations: {causes or 'none'}; {reprogrammings:.0f} reprogrammings"
    if accepted := [edit for edit in edits if edit.metadata_bytes]:
        detoured = costs["detoured_packets"].get("bystander", 0) / len(accepted)
        yield (
            f"  for each edit: {sum(generations.values()) / len(accepted):.2f} generations,"
            f" {detoured:,.0f} of others' packets detoured;"
            f" {sum(edit.others_detoured > 0 for edit in accepted)} waited for others' detours"
        )
    yield f"  CPU s: {describe_roles(costs['processor_s'])}"


def describe_roles(amounts: Mapping[str, float]) -> str:
    shown = (f"{role} {used:.1f}" for role, used in sorted(amounts.items()) if used >= _LEAST_SHOWN_S)
    return f"{sum(amounts.values()):.1f} ({', '.join(shown)})"


def describe_creep(final: Mapping[str, int], fresh: Mapping[str, int]) -> str:
    ratio = sum(final[name] for name in fresh) / sum(fresh.values())
    excess = max(final[name] - fresh[name] for name in fresh)
    return (
        f"from scratch: bytes worst {max(fresh.values())}, sum {sum(fresh.values())};"
        f" ours are {ratio:.3f} times that, and one program is {excess:+}"
    )


def describe_packets(account: Account) -> str:
    total = account.report.total
    return (
        f"packets: sent {total.sent:,}, wrong {total.wrong:,}, lost {account.lost:,},"
        f" unexplained {account.unexplained:,}, register slips {total.miscounted:,},"
        f" drops {account.drops_by_reason}"
    )
