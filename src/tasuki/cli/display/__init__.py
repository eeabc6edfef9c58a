"""Formats the API's documents for a terminal. Each function yields what to print, and prints nothing."""

from tasuki.cli.display.contents import entries, tables
from tasuki.cli.display.deployments import (
    Overview,
    deleted,
    deployment,
    differences,
    drops,
    overview,
    plan,
    refusal,
    rollout,
    versions,
)
from tasuki.cli.display.fabric import (
    drain_progress,
    endpoints,
    links,
    maintenance,
    maintenance_plan,
    packets,
    switch,
    switches,
    tenants,
    tokens,
    waves,
)
from tasuki.cli.display.hardware import (
    fabric_change,
    fabric_plan,
    fabric_refusal,
    machine_outage,
    machines,
    move,
)
from tasuki.cli.display.own_traffic import own_packets, quotas
from tasuki.cli.display.programs import counters, drop_sample, explanation, registers, trace
from tasuki.cli.display.room import capacity
from tasuki.cli.display.timeline import audit, events
from tasuki.cli.display.trials import tested_files
from tasuki.cli.display.words import plain

__all__ = [
    "Overview",
    "audit",
    "capacity",
    "counters",
    "deleted",
    "deployment",
    "differences",
    "drain_progress",
    "drop_sample",
    "drops",
    "endpoints",
    "entries",
    "events",
    "explanation",
    "fabric_change",
    "fabric_plan",
    "fabric_refusal",
    "links",
    "machine_outage",
    "machines",
    "maintenance",
    "maintenance_plan",
    "move",
    "overview",
    "own_packets",
    "packets",
    "plain",
    "plan",
    "quotas",
    "refusal",
    "registers",
    "rollout",
    "switch",
    "switches",
    "tables",
    "tenants",
    "tested_files",
    "tokens",
    "trace",
    "versions",
    "waves",
]
