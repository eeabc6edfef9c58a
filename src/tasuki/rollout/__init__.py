"""Every decision of the leader, with no I/O. Each part imports only those before it.

part          what it is for                                       read first
`model`       all that is stored                                   `state`, `lifecycle`
`view`        that, the nodes' reports, and what has been tried    `situation`, `jobs`
`counts`      packets counted across restarts and failures         `accounts`, `losses`
`registers`   who has a register's cells, and who must keep them   `keeping`, `quorums`
`routing`     who needs new routes, and their way until they close `routes`, `generations`
`intent`      the gate, and every other change of what is wanted   `edits`, `releases`
`hardware`    changes of the fabric, the machines or the software  `changes`
`rehearsing`  proof that a rollout or a drain can finish           `rehearsal`, `rollouts`
`admitting`   from a request to its acknowledgement                `admission`, `fitting`, `placing`
`draining`    taking switches out of service, and back             `claims`, `switches`, `wanted_moves`
`background`  carrying out moves, and improving splits and routes  `upkeep`
`operations`  stops, restores, dry runs and statuses               `stopping`, `status`
`planner`     one step, for the deployments in its `focus`
`reconciler`  the state machine: an event goes in, and what to save, send, solve and answer comes out
"""

from tasuki.rollout import intent, reconciler
from tasuki.rollout.admitting.making_room import MoveForRoom
from tasuki.rollout.admitting.submissions import Proposal, Requester, Submission
from tasuki.rollout.counts.accounts import packet_counts
from tasuki.rollout.counts.losses import Damage
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.count_records import Totals
from tasuki.rollout.model.deployment_records import (
    Build,
    Deployment,
    ExplicitRoutes,
    Receipt,
    Release,
    Version,
)
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.model.state import (
    KEPT_EVENTS,
    OUTLINED_TABLES,
    TABLES,
    Maintenance,
    NodeRecord,
    State,
    Tenant,
    TimelineEvent,
    version_key,
)
from tasuki.rollout.model.totals import add_cells, owner_of
from tasuki.rollout.operations import forecast, restoring, stopping
from tasuki.rollout.operations.freshness import Freshness, counts_age_s
from tasuki.rollout.operations.status import (
    MaintenanceProgress,
    hosts_of,
    lost_copies,
    maintenance_progress,
    waiting_for,
)
from tasuki.rollout.reconciler import Reconciler
from tasuki.rollout.routing.buffering import buffers_begun_packets
from tasuki.rollout.routing.generations import (
    admitting_racks,
    is_cut_off,
    others_routes_at,
    ports_at,
    still_carrying,
)
from tasuki.rollout.routing.phases import phases_of
from tasuki.rollout.routing.riding_out import is_installed_again
from tasuki.rollout.view.clock import SteadyClock
from tasuki.rollout.view.jobs import (
    CallJob,
    CellsRead,
    Compiled,
    CompileJob,
    Draft,
    MergeJob,
    Prepared,
    ReadCellsJob,
    RoomJob,
    SituationJob,
)
from tasuki.rollout.view.memory import Memory
from tasuki.rollout.view.observed import Observed, Observer
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.route_jobs import RouteBatch, RouteJob
from tasuki.rollout.view.situation import Situation

__all__ = [
    "DEFAULT_POLICY",
    "KEPT_EVENTS",
    "OUTLINED_TABLES",
    "TABLES",
    "AdminState",
    "Build",
    "CallJob",
    "CellsRead",
    "CompileJob",
    "Compiled",
    "Damage",
    "Deployment",
    "Draft",
    "ExplicitRoutes",
    "Freshness",
    "Generation",
    "Maintenance",
    "MaintenanceProgress",
    "Memory",
    "MergeJob",
    "MoveForRoom",
    "NodeRecord",
    "Observed",
    "Observer",
    "Policy",
    "Prepared",
    "Proposal",
    "ReadCellsJob",
    "Receipt",
    "Reconciler",
    "Release",
    "Requester",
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
    "TimelineEvent",
    "Totals",
    "Version",
    "add_cells",
    "admitting_racks",
    "buffers_begun_packets",
    "counts_age_s",
    "forecast",
    "hosts_of",
    "intent",
    "is_cut_off",
    "is_installed_again",
    "lost_copies",
    "maintenance_progress",
    "occupancy",
    "others_routes_at",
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
