"""Queries that the stored state alone cannot answer: they need a blob, a switch or a worker process."""

from tasuki.control.inspection.arrays import read_counters
from tasuki.control.inspection.captures import capture
from tasuki.control.inspection.drops import sample_drops, send_packet
from tasuki.control.inspection.own_packets import capture_own
from tasuki.control.inspection.registers import read_registers
from tasuki.control.inspection.splits import explain, explain_proposal, graph, grown_values
from tasuki.control.inspection.traces import trace
from tasuki.control.inspection.trials import (
    Sampling,
    read_verdicts,
    replay,
    run_tests,
    trace_document,
    trace_waiting,
)

__all__ = [
    "Sampling",
    "capture",
    "capture_own",
    "explain",
    "explain_proposal",
    "graph",
    "grown_values",
    "read_counters",
    "read_registers",
    "read_verdicts",
    "replay",
    "run_tests",
    "sample_drops",
    "send_packet",
    "trace",
    "trace_document",
    "trace_waiting",
]
