"""Offers each deployment its demand, and accounts for every packet.

docs/reference/traffic.md shows how to use it.
"""

from tasuki.emulator.traffic.enlarging import enlarge_workload
from tasuki.emulator.traffic.generator import Traffic, processes_for, with_sinks
from tasuki.emulator.traffic.tally import TrafficReport, TrafficTally
from tasuki.emulator.traffic.tenants import FlowSample, TrafficTenant, TrafficVersion, Vectors, read_versions

__all__ = [
    "FlowSample",
    "Traffic",
    "TrafficReport",
    "TrafficTally",
    "TrafficTenant",
    "TrafficVersion",
    "Vectors",
    "enlarge_workload",
    "processes_for",
    "read_versions",
    "with_sinks",
]
