"""From intent and what the nodes report to the next safe steps. Start at `planner.py`."""

from tasuki.rollout import forecast, intent, tenancy
from tasuki.rollout.configs import changed_nodes, node_configs
from tasuki.rollout.facts.jobs import Charges, RouteJob, Router, route_here
from tasuki.rollout.facts.observer import Observed, Observer
from tasuki.rollout.facts.room import copies_of, occupancy, releases_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import (
    KEPT_EVENTS,
    TABLES,
    Build,
    Deployment,
    Duty,
    Event,
    Generation,
    Maintenance,
    Receipt,
    Release,
    Stage,
    State,
    Tenant,
    Totals,
    Version,
    version_key,
)
from tasuki.rollout.planner import step, store_is_behind
from tasuki.rollout.status import MaintenanceProgress, hosts_of, maintenance_progress, waiting_for
from tasuki.rollout.steps.accounts import add_cells, owner_of, packet_counts
from tasuki.rollout.steps.moves import Move, switches_to_avoid, wanted_moves
from tasuki.rollout.steps.repairs import (
    Damage,
    LossMemory,
)

__all__ = [
    "KEPT_EVENTS",
    "TABLES",
    "Build",
    "Charges",
    "Damage",
    "Deployment",
    "Duty",
    "Event",
    "Generation",
    "LossMemory",
    "Maintenance",
    "MaintenanceProgress",
    "Move",
    "Observed",
    "Observer",
    "Receipt",
    "Release",
    "RouteJob",
    "Router",
    "Situation",
    "Stage",
    "State",
    "Tenant",
    "Totals",
    "Version",
    "add_cells",
    "changed_nodes",
    "copies_of",
    "forecast",
    "hosts_of",
    "intent",
    "maintenance_progress",
    "node_configs",
    "occupancy",
    "owner_of",
    "packet_counts",
    "releases_of",
    "route_here",
    "step",
    "store_is_behind",
    "switches_to_avoid",
    "tenancy",
    "version_key",
    "waiting_for",
    "wanted_moves",
]
