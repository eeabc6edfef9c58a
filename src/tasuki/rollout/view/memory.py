"""One leader's memory of the attempts that it has made. A new leader tries everything once more."""

import contextlib
import math
from collections import Counter, deque
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from cachetools import LRUCache

from tasuki.fabric import Reason
from tasuki.place import Routing
from tasuki.rollout.model.indexed import TableToken
from tasuki.rollout.view.budget import Budget
from tasuki.rollout.view.route_orders import RouteOrders
from tasuki.rollout.view.traffic_meter import TrafficMeter

_KEPT_SERIALS = 4096
_KEPT_DETOURS = 1024


class Facts(NamedTuple):
    """What a search has named, and all else that it may depend on: see `setbacks.py`."""

    named: object
    others: object


@dataclass(frozen=True, slots=True)
class Setback:
    """An attempt that failed: against which facts, why, and when it did so first and last.

    A flip `may_pass` if others' switches were away, or their routes changing, when it was last tried. An
    attempt that was slow is not repeated for `rest_s` from its start.
    """

    facts: Facts | None
    reasons: tuple[Reason, ...]
    first_s: float
    last_s: float
    may_pass: bool = False
    rest_s: float = 0.0


@dataclass(frozen=True, slots=True)
class Sweep:
    """When this leader first saw a node's packets, when their next sweep is due, and its last, if any."""

    first_seen_s: float
    next_due_s: float
    number: int | None = None
    ordered_s: float = -math.inf


@dataclass(frozen=True, slots=True)
class DrainPlan:
    """New routes avoid the `leaving` switches, which are among the `requested`. See `drain_plan.py`.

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
    """What one leader has tried, so that it is not repeated at once against the same facts.

    Forgetting any of it costs only another attempt.
    """

    term_began_s: float = -math.inf
    drains: dict[str, Setback] = field(default_factory=dict)
    """The failed drains, by switch."""
    routes: dict[str, Setback] = field(default_factory=dict)
    moves: dict[str, Setback] = field(default_factory=dict)
    """The failed moves. Like `routes`, they are by deployment."""
    lacking_room: dict[str, frozenset[str]] = field(default_factory=dict)
    """By deployment, the switches and deployments that withheld room when its move last failed."""
    awaiting_rest: dict[str, float] = field(default_factory=dict)
    """The switches and the deployments that have the right of way (see `rest.py`), and since when."""
    detours: LRUCache[Hashable, Routing] = field(default_factory=lambda: LRUCache(_KEPT_DETOURS))
    """The routes that rehearsals have found, since every edit rehearses the unfinished rollouts."""
    drain_plan: DrainPlan = field(default_factory=DrainPlan)
    orders: RouteOrders = field(default_factory=RouteOrders)
    traffic: TrafficMeter = field(default_factory=TrafficMeter)
    sweeps: dict[tuple[str, str], Sweep] = field(default_factory=dict)
    """By node and deployment, the last sweep of its buffered packets."""
    giving_way_since_s: float | None = None
    """Since when drains, loads and flips have been waiting for repairs."""
    clock_s: float = -math.inf
    """The time of the leader's latest event. A step's `Situation.now_s` stays at when the step began."""
    are_claims_put_off: bool = False
    """Whether claims are put off for one step, because the last step was slow."""
    slow_to_fail_s: float = -math.inf
    """When the last slow step ended that had failed to claim a switch."""
    claimed_s: float = -math.inf
    """When a switch was last claimed."""
    detoured_s: float = -math.inf
    """When some traffic was last given a detour, or a crowd of first versions was about to need some."""
    given_back: dict[str, int] = field(default_factory=dict)
    """By switch, the pipeline that it held when its claim was last undone, for want of a detour."""
    could_wait_s: float = -math.inf
    """When a step was last allowed to wait for workers."""
    taken_in: tuple[TableToken, int] | None = None
    """The tallies with this stamp have taken in this many of the `Observed.arrivals`."""
    newcomers: Counter[str] = field(default_factory=Counter)
    """By tenant, the first versions that are being admitted."""
    put_off: set[str] = field(default_factory=set)
    """The deployments that the last step found in need of routes. The next looks at them again."""
    too_early: dict[str, int] = field(default_factory=dict)
    """By deployment, the last release for which no harmless early routes were found."""
    collecting: Budget = field(default_factory=Budget)
    """For the detours that garbage collection causes."""
    serials: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=_KEPT_SERIALS))
    """The state's latest serials, each with the last time at which a step found it."""
    faults: list[tuple[str | None, Exception]] = field(default_factory=list)
    """Bugs that were contained and are yet to be logged, each with the deployment that met it."""

    def note_serial(self, serial: int, now_s: float) -> None:
        if self.serials and self.serials[-1][1] == serial:
            self.serials.pop()
        self.serials.append((now_s, serial))

    def serial_by(self, time_s: float) -> float:
        """Return a serial above which all were given out after this time, by this leader's own clock."""
        return next((serial for found_s, serial in self.serials if found_s >= time_s), math.inf)

    def put_off_drains(self, tried_s: float, rest_s: float, *, was_slow: bool) -> None:
        """Delay the next attempt for the switches whose drain failed at `tried_s`."""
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
