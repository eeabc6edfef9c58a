"""Generated fabrics, programs and packets, for the demo, tests and benchmarks."""

from tasuki.workload.fabrics import RMT, clos

__all__ = ["RMT", "clos"]
