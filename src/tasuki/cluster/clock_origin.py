"""The time of day from which programs' timestamps count, for a store or a backup that does not record it.

Before 0.6.0 they counted from the machine's boot. An upgraded cluster on one machine keeps that origin.
"""

from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import StateFolder
from tasuki.system.program_clock import booted_us


def of(blueprint: Blueprint) -> int:
    """Return the origin of a cluster that has run before."""
    if blueprint.clock_origin_us is not None:
        return blueprint.clock_origin_us
    return booted_us() if len(blueprint.machines) == 1 else 0


def of_a_folder(state: StateFolder) -> int:
    """Return the origin with which a machine starts."""
    return of(Blueprint.read(state.blueprint_file)) if state.blueprint_file.exists() else 0


def of_a_backup(named_us: int | None, blueprint: Blueprint) -> int:
    """A backup that names no origin is taken to count from the cluster's boot, or else the present one."""
    return named_us if named_us is not None else of(blueprint) or booted_us()
