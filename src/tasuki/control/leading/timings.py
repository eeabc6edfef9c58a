"""Histograms of how long versions took to go live, in one leader's term."""

from collections.abc import Iterable

from prometheus_client import CollectorRegistry, Counter, Histogram
from prometheus_client.core import Metric

from tasuki.rollout import State, Version, phases_of
from tasuki.rollout.model.indexed import differences

_BUCKETS_S = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.25, 1.5, 2, 3, 5, 10, 30, 60)


class EditTimings:
    def __init__(self) -> None:
        self._registry = CollectorRegistry()
        self._whole = Histogram(
            "tasuki_edit_duration_seconds",
            "From the arrival of a version's request until it is live.",
            registry=self._registry,
            buckets=_BUCKETS_S,
        )
        self._phases = Histogram(
            "tasuki_edit_phase_seconds",
            "The same, by phase.",
            ("phase",),
            registry=self._registry,
            buckets=_BUCKETS_S,
        )
        self._detouring = Counter(
            "tasuki_edits_detouring_others",
            "Versions for which another deployment's traffic had to leave a switch.",
            registry=self._registry,
        )

    def note_change(self, before: State, after: State) -> None:
        """Count the versions that are live in `after`, and were not `before`."""
        for key, version in differences(before.versions, after.versions).items():
            earlier = before.versions.get(key)
            was_live = earlier is not None and earlier.live_s is not None
            if version and version.live_s is not None and not was_live:
                self._count(version)

    def collect(self) -> Iterable[Metric]:
        return self._registry.collect()

    def _count(self, version: Version) -> None:
        phases = phases_of(version)
        for phase, seconds in phases.items():
            self._phases.labels(phase).observe(seconds)
        if phases:
            self._whole.observe(sum(phases.values()))
        if version.detoured:
            self._detouring.inc()
