"""`tasuki place`: splits and places a whole workload at once, with no cluster."""

from tasuki.offline.plan import PlannedDeployment, WorkloadPlan, write_plan
from tasuki.offline.schedule import place_workload
from tasuki.offline.workload import Workload, WorkloadDeployment, read_switch_set, read_workload

__all__ = [
    "PlannedDeployment",
    "Workload",
    "WorkloadDeployment",
    "WorkloadPlan",
    "place_workload",
    "read_switch_set",
    "read_workload",
    "write_plan",
]
