"""Turns a record of `goodput` into tables, and the plot of docs/design/goodput.md.

python -m benchmarks.goodput.report RECORD.jsonl PLOT.png
"""

import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from operator import attrgetter
from pathlib import Path

import msgspec
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.goodput.measure import ADDED_BYTES, MIXES, Run

Case = dict[int, list[Run]]
"""The runs of one mix at one load, by the bytes added, in the order of the repeats."""
Measure = Callable[[Run], float]

COLOURS = dict(zip((mix.name for mix in MIXES), ("#0072b2", "#d55e00", "#009e73", "#777777"), strict=True))
NAMES = ("ours", "budget", "Hermes\nmedian", "Hermes\nworst")


def read_cases(record: Path) -> dict[tuple[str, float | None], Case]:
    cases: dict[tuple[str, float | None], Case] = defaultdict(lambda: defaultdict(list))
    for run in msgspec.json.Decoder(Run).decode_lines(record.read_bytes()):
        cases[run.mix, run.load][run.added_bytes].append(run)
    return cases


def changes_percent(case: Case, added_bytes: int, measure: Measure) -> list[float]:
    """Each repeat against the lane with the tag alone, which had the same calls at the same time."""
    pairs = zip(case[added_bytes], case[ADDED_BYTES[0]], strict=True)
    return [100 * (measure(run) / measure(base) - 1) for run, base in pairs]


def spread(values: Iterable[float], form: str, unit: str = "") -> str:
    ordered = sorted(values)
    return f"{statistics.median(ordered):{form}}{unit} ({ordered[0]:{form}} to {ordered[-1]:{form}})"


def label(mix: str, load: float | None) -> str:
    return f"{mix}, {load:.0%} load" if load else mix


def print_table(cases: dict[tuple[str, float | None], Case], field: str, form: str) -> None:
    measure = attrgetter(field)
    print(f"\n| {field} | " + " | ".join(map(str, ADDED_BYTES)) + " |\n|" + "---|" * (1 + len(ADDED_BYTES)))
    for key, case in cases.items():
        changes = [spread(changes_percent(case, added, measure), "+.0f", "%") for added in ADDED_BYTES[1:]]
        print("|", " | ".join([label(*key), spread(map(measure, case[ADDED_BYTES[0]]), form), *changes]), "|")


def draw(axes: Axes, cases: dict[tuple[str, float | None], Case], field: str, title: str) -> None:
    for (mix, load), case in cases.items():
        changes = [changes_percent(case, added, attrgetter(field)) for added in ADDED_BYTES]
        style = "--" if load and load > 0.5 else "-"
        medians = [statistics.median(each) for each in changes]
        axes.plot(ADDED_BYTES, medians, style, marker="o", ms=4, color=COLOURS[mix], label=label(mix, load))
        axes.fill_between(
            ADDED_BYTES, [*map(min, changes)], [*map(max, changes)], color=COLOURS[mix], alpha=0.15, lw=0
        )
    axes.set_xticks(ADDED_BYTES[1:], [f"{n}\n{name}" for n, name in zip(ADDED_BYTES[1:], NAMES, strict=True)])
    axes.set(title=title, xlabel="bytes added to each packet", ylabel="% against the 2-byte tag alone")
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", alpha=0.3)
    axes.legend(frameon=False)


def main(record: Path, plot: Path) -> None:
    cases = read_cases(record)
    saturated = {key: case for key, case in cases.items() if key[1] is None}
    loaded = {key: case for key, case in cases.items() if key[1]}
    print_table(saturated, "goodput_mbps", ".2f")
    for field in ("mean_ms", "p50_ms", "p99_ms"):
        print_table(loaded, field, ".0f")
    idle = [run for runs in cases["idle", 0].values() for run in runs]
    print("\nA call on an idle link:", spread((run.p50_ms for run in idle), ".1f", " ms"))
    print("Load average:", spread((run.load_average for run in idle), ".0f"))
    figure = Figure(figsize=(11, 4.4), layout="constrained")
    left, right = figure.subplots(1, 2)
    draw(left, saturated, "goodput_mbps", "Goodput of a saturated link")
    draw(right, loaded, "mean_ms", "Mean completion time of a call")
    figure.savefig(plot, dpi=110)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
