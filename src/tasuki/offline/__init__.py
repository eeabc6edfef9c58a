"""`tasuki place`: splits and places a whole workload at once, with no cluster."""

from tasuki.offline.plan import Plan, PlannedDeployment, write_plan
from tasuki.offline.schedule import place_workload
from tasuki.offline.workload import Deployment, Workload, read_switch_set, read_workload

__all__ = [
    "Deployment",
    "Plan",
    "PlannedDeployment",
    "Workload",
    "place_workload",
    "read_switch_set",
    "read_workload",
    "write_plan",
]
