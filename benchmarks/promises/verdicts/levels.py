"""Whether what a cluster uses levels off. Only a long run can tell, since caches and histories fill first."""

import numpy as np

from ..record import Note
from .evidence import Evidence, Finding

SHORTEST_SOAK_S = 1800
NEGLIGIBLE_SHARE = 0.02

MEMORY = ("switch_mb", "endpoint_mb", "controller_mb", "orchestrator_mb", "store_mb")
ROOM = ("stages", "table_slots", "sram_blocks", "tcam_blocks", "registers", "empty_switches")


def _fifths(samples: list[Note], measure: str) -> list[np.ndarray]:
    at, values = np.array([(sample["at"], sample["totals"].get(measure, 0)) for sample in samples]).T
    return np.split(values, np.searchsorted(at, np.linspace(at[0], at[-1], 6)[1:-1]))


def _levels_off(samples: list[Note], measures: tuple[str, ...]) -> Finding:
    """From the middle fifth to the last, a median may worsen by 2%, or by the scatter within a fifth.

    Steady growth cannot hide in the scatter, since it is four times the interquartile range that it causes.
    """
    if not samples or samples[-1]["at"] - samples[0]["at"] < SHORTEST_SOAK_S:
        return Finding(0)
    breaches, changes = [], []
    for measure in measures:
        middle, _, last = (np.quantile(part, [0.25, 0.5, 0.75]) for part in _fifths(samples, measure)[2:])
        rise = last[1] - middle[1]
        allowed = max(NEGLIGIBLE_SHARE * middle[1], np.mean([np.ptp(middle), np.ptp(last)]))
        changes.append(f"{measure} {rise / max(middle[1], 1):+.1%}")
        if (-rise if measure == "empty_switches" else rise) > allowed:
            breaches.append(f"{measure} went from {middle[1]:.0f} to {last[1]:.0f}; {allowed:.0f} is allowed")
    return Finding(len(samples), breaches, ", ".join(changes))


def memory_levels_off(seen: Evidence) -> Finding:
    return _levels_off(seen.record.notes["footprint"], MEMORY)


def tags_level_off(seen: Evidence) -> Finding:
    """Each tag names a route entry."""
    return _levels_off(seen.record.notes["switches"], ("route_entries",))


def room_levels_off(seen: Evidence) -> Finding:
    return _levels_off(seen.record.notes["switches"], ROOM)


def store_levels_off(seen: Evidence) -> Finding:
    return _levels_off(seen.record.notes["footprint"], ("store_db_mb", "store_log_mb"))


def describe_levels(seen: Evidence) -> list[str]:
    """The median of each measure in each fifth of the run."""
    lines = []
    for samples in (seen.record.notes["footprint"], seen.record.notes["switches"]):
        for measure in samples[0]["totals"] if samples else ():
            medians = (np.median(part) for part in _fifths(samples, measure) if len(part))
            lines.append(f"{measure:16}" + "".join(f"{median:10.0f}" for median in medians))
    return lines
