"""An orchestrator's in-memory state between requests. It is not stored, and no promise depends on it."""

from collections import defaultdict, deque

from tasuki import api
from tasuki.control import views
from tasuki.control.callers import OpenCalls
from tasuki.control.health import HealthChecks
from tasuki.control.http.metrics import RequestMetrics
from tasuki.control.http.page_sessions import SignInCodes
from tasuki.control.http.polls import Polls
from tasuki.control.http.queues import TenantQueues
from tasuki.control.http.takeover import Takeover
from tasuki.control.leading.leader import Leader
from tasuki.control.settings import OrchestratorSettings
from tasuki.rollout import Requester
from tasuki.store import Store

KEPT_REFUSALS = 50


class ServerContext:
    """An orchestrator's state between requests. `leader` is None unless this orchestrator leads."""

    def __init__(self, settings: OrchestratorSettings, store: Store) -> None:
        self.settings = settings
        self.store = store
        self.leader: Leader | None = None
        self.takeover = Takeover()
        self.health: HealthChecks | None = None
        self.packet_counts = views.PacketCounts()
        self.metrics = RequestMetrics()
        self._refusals: dict[str | None, deque[api.Refusal]] = defaultdict(
            lambda: deque(maxlen=KEPT_REFUSALS)
        )
        self.sign_in_codes = SignInCodes()
        self.polls = Polls()
        self.undecided_since_s: list[float] = []
        """When each version arrived that is neither acknowledged nor refused."""
        self.queues = TenantQueues()
        self.open_calls = OpenCalls()
        self.machines_heard_s: dict[str, float] = {}
        self.machines_secrets: dict[str, list[str]] = {}
        self.refused_by_leader: dict[str, bool] = {}
        """The leader's last verdict on each operator's token that this machine has, or has seen accepted."""

    def note_refusal(self, caller: Requester, refusal: api.Refusal) -> None:
        """Record a refusal. Each tenant has its own list, so no tenant can crowd out another's refusals."""
        self._refusals[_identity(caller)].append(refusal)
        self.metrics.refusals.labels(refusal.reasons[0].code).inc()

    def refusals(self, caller: Requester) -> list[api.Refusal]:
        if identity := _identity(caller):
            return list(self._refusals[identity])
        return sorted((each for kept in self._refusals.values() for each in kept), key=lambda each: each.at_s)


def _identity(caller: Requester) -> str | None:
    return caller.rights.identity(caller.owner) if caller.rights else None
