"""Generated fabrics, programs and packets, for the demo, tests and benchmarks."""

from tasuki.workload.fabrics import RMT, clos
from tasuki.workload.vectors import Packet, record_vectors

__all__ = ["RMT", "Packet", "clos", "record_vectors"]
