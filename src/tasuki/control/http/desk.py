"""What one orchestrator remembers between requests. None of it is stored, and no promise rests on it."""

import contextlib
from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from fastapi import HTTPException

from tasuki import api
from tasuki.control import views
from tasuki.control.http.metrics import RequestMetrics
from tasuki.control.office import Seat
from tasuki.errors import QuotaError
from tasuki.rollout import State, tenancy

MOST_REQUESTS_AT_ONCE = 8
KEPT_REFUSALS = 50


class Desk:
    def __init__(self, seat: Seat) -> None:
        self.seat = seat
        self.packet_counts = views.PacketCounts()
        self.metrics = RequestMetrics()
        self._refusals: dict[str | None, deque[api.Refusal]] = defaultdict(
            lambda: deque(maxlen=KEPT_REFUSALS)
        )
        self._requests: Counter[str | None] = Counter()
        self._submissions: dict[str, list[str]] = defaultdict(list)

    @contextlib.contextmanager
    def serving(self, tenant: str | None) -> Iterator[None]:
        if tenant and self._requests[tenant] >= MOST_REQUESTS_AT_ONCE:
            detail = f"A tenant may have {MOST_REQUESTS_AT_ONCE} requests under way at once."
            raise HTTPException(429, detail, {"Retry-After": "1"})
        self._requests[tenant] += 1
        try:
            yield
        finally:
            self._requests[tenant] -= 1

    @contextlib.contextmanager
    def submitting(self, state: State, tenant: str, name: str, most: int) -> Iterator[None]:
        """Deployments that are still being placed count too, or requests side by side would all pass."""
        under_way = self._submissions[tenant]
        held = {deployment.name for deployment in tenancy.deployments_of(state, tenant)}.union(under_way)
        if name not in held and len(held) >= most:
            raise QuotaError(f"{tenant} may have {most} deployments. Delete one, or ask the operator.")
        under_way.append(name)
        try:
            yield
        finally:
            under_way.remove(name)

    def note_refusal(self, tenant: str | None, refusal: api.Refusal) -> None:
        """Each tenant has its own list, so that none can crowd out another's."""
        self._refusals[tenant].append(refusal)
        self.metrics.refusals.labels(refusal.reasons[0].code).inc()

    def refusals(self, state: State, tenant: str | None) -> list[api.Refusal]:
        if tenant is not None:
            return [each for each in self._refusals[tenant] if each.at_s >= state.tenants[tenant].created_s]
        return sorted((each for kept in self._refusals.values() for each in kept), key=lambda each: each.at_s)
