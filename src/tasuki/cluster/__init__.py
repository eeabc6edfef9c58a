"""Starts and supervises processes, on one machine or several.

`layout` says what runs where. On each machine, `up` runs a `service` that keeps that machine's share of
the `processes` alive, and answers `requests`. Its `agent` follows the leader's orders, when the fabric
changes and during an `upgrade`. `etcd` decides when a store member may vote.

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
