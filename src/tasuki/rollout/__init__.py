"""Every decision of the leader, with no I/O. Start at `reconciler.py`.

```
reconciler ─┬─ admission   an edit, up to its acknowledgement ── intent ── candidates ── rehearsal
            ├─ fairness    tenants' quotas, and their turns to reprogram
            ├─ upkeep      moves, better splits, shorter routes
            ├─ stopping    a planned stop of the whole cluster ── restoring
            ├─ hardware/   another fabric, a drained link, a new version of Tasuki
            └─ planner ─┬─ switches      draining and reprogramming ── lifecycle
                        ├─ routes        who needs new routes, and which ── buffering
                        └─ generations   pending, committed, closed ── losses, accounts
```

They all read a `situation`: the stored `state`, the nodes' reports and the `policy`.
"""

from tasuki.rollout import forecast, intent, reconciler, restoring, stopping, tenancy
from tasuki.rollout.accounts import add_cells, owner_of, packet_counts
from tasuki.rollout.admission import Caller, Proposal, Submission
from tasuki.rollout.freshness import Freshness
from tasuki.rollout.generations import admits_packets
from tasuki.rollout.jobs import (
    CallJob,
    Compiled,
    CompileJob,
    ReadCellsJob,
    RoomJob,
    RouteBatch,
    RouteJob,
    SituationJob,
)
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.losses import Damage
from tasuki.rollout.making_room import PlannedMove
from tasuki.rollout.phases import phases_of
from tasuki.rollout.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.reconciler import Reconciler
from tasuki.rollout.room import occupancy
from tasuki.rollout.situation import Memory, Observed, Observer, Situation
from tasuki.rollout.state import (
    KEPT_EVENTS,
    OUTLINED_TABLES,
    TABLES,
    Build,
    Deployment,
    Event,
    Generation,
    Maintenance,
    Node,
    Receipt,
    Release,
    Stage,
    State,
    Tenant,
    Totals,
    Version,
    version_key,
)
from tasuki.rollout.status import (
    MaintenanceProgress,
    hosts_of,
    lost_copies,
    maintenance_progress,
    waiting_for,
)

__all__ = [
    "DEFAULT_POLICY",
    "KEPT_EVENTS",
    "OUTLINED_TABLES",
    "TABLES",
    "AdminState",
    "Build",
    "CallJob",
    "Caller",
    "CompileJob",
    "Compiled",
    "Damage",
    "Deployment",
    "Event",
    "Freshness",
    "Generation",
    "Maintenance",
    "MaintenanceProgress",
    "Memory",
    "Node",
    "Observed",
    "Observer",
    "PlannedMove",
    "Policy",
    "Proposal",
    "ReadCellsJob",
    "Receipt",
    "Reconciler",
    "Release",
    "RoomJob",
    "RouteBatch",
    "RouteJob",
    "Situation",
    "SituationJob",
    "Stage",
    "State",
    "Submission",
    "Tenant",
    "Totals",
    "Version",
    "add_cells",
    "admits_packets",
    "forecast",
    "hosts_of",
    "intent",
    "lost_copies",
    "maintenance_progress",
    "occupancy",
    "owner_of",
    "packet_counts",
    "phases_of",
    "reconciler",
    "restoring",
    "stopping",
    "tenancy",
    "version_key",
    "waiting_for",
]
