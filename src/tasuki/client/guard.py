"""Watches the first seconds of a new version, to tell whether its program drops more than the last one did.

The counts in a deployment's status come from each node at its own pace, up to 5 s late, so a share of them
over a few seconds can be very inaccurate. The guard has all nodes asked at once, and compares such readings.
"""

import math
import time
from collections import defaultdict
from dataclasses import dataclass

from tasuki import api
from tasuki.client.client import Client
from tasuki.errors import ConflictError, UnavailableError

BASELINE_S = 2.0
_READ_EVERY_S = 0.25
_LONGEST_BLINDNESS_S = 60.0
"""Readings that cannot be compared, as during a change of leader, make a watch longer by at most this."""
_CHANCE_OF_A_HASTY_VERDICT = 1e-6


@dataclass(slots=True)
class Tally:
    """What one version did while it was watched."""

    watched_s: float = 0.0
    packets: int = 0
    dropped: int = 0

    @property
    def percent(self) -> float:
        """A packet may enter just before a reading and be dropped just after it, so 100 is a cap."""
        return 100 * self.dropped / max(self.packets, self.dropped, 1)


@dataclass(frozen=True, slots=True)
class Watch:
    """The drops `before` and `after` a flip. A later version cuts a watch short: it `is_overtaken`."""

    before: Tally
    after: Tally
    has_risen: bool
    is_overtaken: bool


class Guard:
    """Call `measure_baseline`, submit the version, wait until it is live, and then `watch`.

    `most_rise` is in percentage points of all the deployment's packets.
    """

    def __init__(self, client: Client, name: str, *, most_rise: float) -> None:
        self._client, self._name, self._most_rise = client, name, most_rise
        self._tallies: dict[int, Tally] = defaultdict(Tally)
        self._last: api.Verdicts | None = None
        self._read_s = -math.inf
        self._before = Tally()

    def measure_baseline(self, deployment: api.Deployment) -> None:
        """Watch the version that is live. If no packet comes, the totals since the first version stand in."""
        self._before, _ = self._follow(deployment.reachable_version or 0, BASELINE_S, stops_early=False)
        if not self._before.packets:
            dropped = sum(deployment.drops.get(reason, 0) for reason in api.OWN_DROPS)
            self._before = Tally(0.0, deployment.entered + deployment.replicated, dropped)

    def watch(self, version: int, for_s: float) -> Watch:
        """Watch a version. Return early once its drops have risen by more than chance can explain."""
        after, is_overtaken = self._follow(version, for_s, stops_early=True)
        return Watch(self._before, after, self._excess(after) > 0, is_overtaken)

    def undo(self, version: api.Version) -> api.Acknowledgement | None:
        """Go back to what served before a version. Return None instead if it is no longer the latest."""
        latest = self._client.deployment(self._name)
        # The name may even belong to another deployment by now.
        if latest.acknowledged_s != version.acknowledged_s:
            return None
        before = self._client.version_before(self._name, version.number)
        try:
            return self._client.restore(self._name, before, base_version=version.number, reject=True)
        except ConflictError:
            if self._client.deployment(self._name).version == version.number:
                raise
            return None

    def _excess(self, tally: Tally) -> float:
        return tally.percent - self._before.percent - self._most_rise

    def _follow(self, version: int, for_s: float, *, stops_early: bool) -> tuple[Tally, bool]:
        tally, deadline_s = self._tallies[version], time.monotonic() + for_s + _LONGEST_BLINDNESS_S
        while tally.watched_s < for_s and not (stops_early and self._excess(tally) > _margin(tally)):
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"The drops of {self._name} could not be watched: its nodes did not all answer. "
                    f"Version {version} stays live."
                )
            if (self._read().version or 0) > version:
                return tally, True
        return tally, False

    def _read(self) -> api.Verdicts:
        time.sleep(max(0.0, self._read_s + _READ_EVERY_S - time.monotonic()))
        last, last_s = self._last, self._read_s
        now = self._last = self._client.verdicts(self._name)
        self._read_s = time.monotonic()
        if last and now.version and _are_comparable(last, now):
            tally = self._tallies[now.version]
            tally.watched_s += self._read_s - last_s
            tally.packets += now.packets - last.packets
            tally.dropped += now.dropped - last.dropped
        return now


def _are_comparable(earlier: api.Verdicts, later: api.Verdicts) -> bool:
    """Counts fall only when a node has restarted."""
    scopes = {(each.version, each.generation, each.nodes) for each in (earlier, later)}
    return len(scopes) == 1 and later.packets >= earlier.packets and later.dropped >= earlier.dropped


def _margin(tally: Tally) -> float:
    """Return by how many percentage points chance could raise a share, by Hoeffding's inequality."""
    return 100 * math.sqrt(-math.log(_CHANCE_OF_A_HASTY_VERDICT) / (2 * max(tally.packets, 1)))
