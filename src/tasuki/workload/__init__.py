"""Generated and imported fabrics, and whole workloads for tests and benchmarks."""

from tasuki.workload.chains import draw_chain, redraw_segment
from tasuki.workload.fabrics import RMT, clos, mixed, wan
from tasuki.workload.families import FAMILIES
from tasuki.workload.folder import write_workload
from tasuki.workload.planting import Planted, Planting, plant
from tasuki.workload.presets import PRESETS, Preset
from tasuki.workload.topologies import SourceTopology, read_topology
from tasuki.workload.vectors import Packet, record_vectors

__all__ = [
    "FAMILIES",
    "PRESETS",
    "RMT",
    "Packet",
    "Planted",
    "Planting",
    "Preset",
    "SourceTopology",
    "clos",
    "draw_chain",
    "mixed",
    "plant",
    "read_topology",
    "record_vectors",
    "redraw_segment",
    "wan",
    "write_workload",
]
