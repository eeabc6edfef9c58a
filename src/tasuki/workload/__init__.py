"""Generated and imported fabrics, and whole workloads for tests and benchmarks."""

from tasuki.workload.fabrics import RMT, clos, mixed, wan
from tasuki.workload.families import FAMILIES
from tasuki.workload.folder import write_workload
from tasuki.workload.presets import PRESETS, Preset
from tasuki.workload.topologies import Topology, read_topology
from tasuki.workload.vectors import Packet, record_vectors

__all__ = [
    "FAMILIES",
    "PRESETS",
    "RMT",
    "Packet",
    "Preset",
    "Topology",
    "clos",
    "mixed",
    "read_topology",
    "record_vectors",
    "wan",
    "write_workload",
]
