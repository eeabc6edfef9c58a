"""Every decision of the leader, with no I/O. Read it in this order. Files in brackets can wait.

What a decision is made on
 1. `state`        all that is stored: deployments, releases, generations and nodes  [indexed, retention]
 2. `lifecycle`    a switch's admin states, as one table
 3. `situation`    that state, the nodes' reports, and what has been tried  [policy, clock, room]

What runs the decisions
 4. `jobs`         procedures, which yield what they wait for
 5. `reconciler`   the state machine: an event goes in, and what to save, send, solve and answer comes out

From a request to its acknowledgement
 6. `admission`    check an edit, and have it split (`fitting`) and placed (`placing`)  [tenancy, fairness]
 7. `intent`       the gate, and every other change of what is wanted
 8. `rehearsal`    can its rollout finish?  [walkthrough, schedule, candidates, rest]

From there until it is live
 9. `planner`      one step, which calls the next three
10. `claims`       drain and reprogram  [switches, detours, necessities, recalls, garbage, drain_plan]
11. `routes`       who needs new routes, and which  [buffering, links]
12. `generations`  install, commit and close them  [configs, custody, losses, accounts, counters, totals]

The others build on those twelve. `upkeep` moves copies unasked, and `hardware/` changes the fabric or the
software. `stopping` and `restoring` take a cluster down and up, through the states in `run_states`.
`status`, `forecast`, `phases` and `freshness` only report.
"""

from tasuki.rollout import custody, forecast, intent, reconciler, restoring, stopping, tenancy
from tasuki.rollout.accounts import packet_counts
from tasuki.rollout.buffering import buffers_begun_packets
from tasuki.rollout.clock import SteadyClock
from tasuki.rollout.freshness import (
    Freshness,
    WaitForDrops,
    counts_age_s,
    has_overdue_drops,
)
from tasuki.rollout.generations import admitting_racks, is_cut_off, ports_at, still_carrying
from tasuki.rollout.jobs import (
    CallJob,
    CellsRead,
    Compiled,
    CompileJob,
    Draft,
    ReadCellsJob,
    RoomJob,
    SituationJob,
)
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.losses import Damage
from tasuki.rollout.making_room import PlannedMove
from tasuki.rollout.occupancies import occupancy
from tasuki.rollout.phases import phases_of
from tasuki.rollout.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.reconciler import Reconciler
from tasuki.rollout.route_jobs import RouteBatch, RouteJob
from tasuki.rollout.situation import Memory, Observed, Observer, Situation
from tasuki.rollout.state import (
    KEPT_EVENTS,
    OUTLINED_TABLES,
    TABLES,
    Build,
    Deployment,
    Event,
    ExplicitRoutes,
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
from tasuki.rollout.submissions import Caller, Proposal, Submission
from tasuki.rollout.totals import add_cells, owner_of

__all__ = [
    "DEFAULT_POLICY",
    "KEPT_EVENTS",
    "OUTLINED_TABLES",
    "TABLES",
    "AdminState",
    "Build",
    "CallJob",
    "Caller",
    "CellsRead",
    "CompileJob",
    "Compiled",
    "Damage",
    "Deployment",
    "Draft",
    "Event",
    "ExplicitRoutes",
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
    "SteadyClock",
    "Submission",
    "Tenant",
    "Totals",
    "Version",
    "WaitForDrops",
    "add_cells",
    "admitting_racks",
    "buffers_begun_packets",
    "counts_age_s",
    "custody",
    "forecast",
    "has_overdue_drops",
    "hosts_of",
    "intent",
    "is_cut_off",
    "lost_copies",
    "maintenance_progress",
    "occupancy",
    "owner_of",
    "packet_counts",
    "phases_of",
    "ports_at",
    "reconciler",
    "restoring",
    "still_carrying",
    "stopping",
    "tenancy",
    "version_key",
    "waiting_for",
]
