"""The time of day from which programs' timestamps count. Registers hold such times, so it goes with them.

Before 0.6.0 they counted from the machine's boot. An upgraded cluster on one machine keeps that origin.
"""

from contextlib import suppress
from dataclasses import replace

from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.state import StateFolder
from tasuki.errors import ConflictError
from tasuki.program_clock import booted_us

_SAME_BOOT_US = 1000
"""Two readings of one boot's time differ by less."""


def of(blueprint: Blueprint) -> int:
    """Return the origin of a cluster that has run before."""
    if blueprint.clock_origin_us is not None:
        return blueprint.clock_origin_us
    return booted_us() if blueprint.is_alone else 0


def adopt(state: StateFolder, origin_us: int | None) -> bool:
    """Give a cluster a backup's origin. Return False if it has another, and runs or has several machines.

    A backup with no origin is taken to count from the same boot as the cluster, or else from the present one.
    """
    blueprint = Blueprint.read(state.blueprint_file)
    if origin_us is None:
        origin_us = of(blueprint) or booted_us()
    if abs(origin_us - of(blueprint)) < _SAME_BOOT_US:
        return True
    if blueprint.is_alone:
        with suppress(ConflictError), state.held():
            replace(blueprint, clock_origin_us=origin_us).write(state.blueprint_file)
            return True
    return False
