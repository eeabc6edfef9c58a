"""Offers each deployment its demand, and accounts for every packet.

docs/reference/traffic.md shows how to use it.
"""

from tasuki.emulator.traffic.enlarging import enlarge_workload
from tasuki.emulator.traffic.generator import Traffic, processes_for, with_sinks
from tasuki.emulator.traffic.tally import Report, Tally
from tasuki.emulator.traffic.tenants import Sample, Tenant, Vectors, Version, read_versions

__all__ = [
    "Report",
    "Sample",
    "Tally",
    "Tenant",
    "Traffic",
    "Vectors",
    "Version",
    "enlarge_workload",
    "processes_for",
    "read_versions",
    "with_sinks",
]
