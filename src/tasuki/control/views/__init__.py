"""The planner's state as the API's documents. Nothing here changes anything, or does any I/O.

A function that takes a `tenant` shows nothing of other tenants. A `tenant` of None means the operator.
"""

from tasuki.control.views.deployments import (
    DeploymentCounts,
    PacketCounts,
    deployment,
    drops,
    routes,
    tenant,
    versions,
)
from tasuki.control.views.explanation import explanation
from tasuki.control.views.fabric import (
    charged_shares,
    endpoint,
    fabric,
    fabric_status,
    link_loads,
    maintenance,
    reasons,
    switch,
    switch_state,
    switches,
)
from tasuki.control.views.hardware import fabric_change, fabric_plan, machine, machine_orders, move
from tasuki.control.views.plans import drift, maintenance_plan, plan
from tasuki.control.views.rollouts import rollouts
from tasuki.control.views.timeline import EventFilter, events

__all__ = [
    "DeploymentCounts",
    "EventFilter",
    "PacketCounts",
    "charged_shares",
    "deployment",
    "drift",
    "drops",
    "endpoint",
    "events",
    "explanation",
    "fabric",
    "fabric_change",
    "fabric_plan",
    "fabric_status",
    "link_loads",
    "machine",
    "machine_orders",
    "maintenance",
    "maintenance_plan",
    "move",
    "plan",
    "reasons",
    "rollouts",
    "routes",
    "switch",
    "switch_state",
    "switches",
    "tenant",
    "versions",
]
