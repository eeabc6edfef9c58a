"""Starts and supervises processes, on one machine or several.

`blueprint` says what runs where, and `drafting` makes one. On each machine a `supervisor` runs that
machine's share, through a `nursery` that forks them. `etcd` decides when a store member may vote.

Only the light parts are exported here, since `tasuki node start` imports this package.
"""

from tasuki.cluster.running import RunningCluster, running_cluster, running_machine
from tasuki.cluster.state import ClusterInfo, ProcessInfo, Role, StateFolder

__all__ = [
    "ClusterInfo",
    "ProcessInfo",
    "Role",
    "RunningCluster",
    "StateFolder",
    "running_cluster",
    "running_machine",
]
