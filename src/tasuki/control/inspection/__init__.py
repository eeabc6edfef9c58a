"""Questions that the stored state alone cannot answer: they need a blob, a switch or a solver process."""

from tasuki.control.inspection.arrays import read_counters, read_registers
from tasuki.control.inspection.captures import capture
from tasuki.control.inspection.drops import sample_drops, send_packet
from tasuki.control.inspection.splits import explain, graph
from tasuki.control.inspection.traces import trace

__all__ = [
    "capture",
    "explain",
    "graph",
    "read_counters",
    "read_registers",
    "sample_drops",
    "send_packet",
    "trace",
]
