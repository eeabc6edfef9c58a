"""CPU priorities for a machine short of cores: first the control plane, then nodes, then workers.

Real switches take no processor time from their control plane, but a thousand emulated switches can take it
all. So the control plane gets a much higher priority where the system permits that. Otherwise the nodes lower
their priority, and only a little, since unrelated programs also gain from it. The numbers are steps of
niceness. journal/decisions/a-starved-control-plane.md compares other values.

Niceness only shares a core out, and a process that wakes still waits for its turn. So nodes also stay off
a few cores altogether. That takes no privilege, and leaves the control plane a core to wake on.
"""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

# The second is all that a systemd unit of 0.7.0 allows, and is still ahead of every node.
_CONTROL_AHEAD_BY = (19, 15)
_NODES_BEHIND_BY = 5
# A busy node that is behind goes up to 14 ahead of an idle one: see emulator/engine/native/weight.c.
_HOSTS_AHEAD_BY = 15
_SOLVERS_BEHIND_BY, _LEAST_SOLVER_NICENESS = 10, 5
# One core in this many is kept from the nodes, up to the most that a control plane can use.
_CORES_FOR_EACH_KEPT, _MOST_KEPT_CORES = 12, 4
_CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")

_kept_cores: set[int] = set()


def go_before_nodes() -> int:
    """For a process of the control plane. Gives what a node that it starts must pass to `become_node`."""
    for ahead_by in _CONTROL_AHEAD_BY:
        with contextlib.suppress(PermissionError):
            return os.nice(0) - os.nice(-ahead_by)
    return _NODES_BEHIND_BY


def become_node(behind_by: int) -> None:
    os.nice(behind_by)
    cores = os.sched_getaffinity(0)
    _kept_cores.update(cores - cores_for_nodes(cores))
    os.sched_setaffinity(0, cores - _kept_cores)


def become_host() -> None:
    """For a process of the traffic generator, which is part of the emulation and keeps to the nodes' cores.

    It goes a little ahead of them, since the fabric cannot count what a host has no time to read.
    """
    with contextlib.suppress(PermissionError):
        os.nice(-_HOSTS_AHEAD_BY)
    os.sched_setaffinity(0, cores_for_nodes(os.sched_getaffinity(0)))


def share_the_main_threads_weight() -> None:
    """For a node's thread that packets wait for. Each thread has its own niceness, and a node's varies."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, os.getpriority(os.PRIO_PROCESS, os.getpid()))


def available_cores() -> int:
    """Counts the cores that this process may use. A container may be given less time than it can see."""
    cores = len(os.sched_getaffinity(0))
    try:
        quota, period = _CPU_QUOTA.read_text().split()
        return min(cores, math.ceil(int(quota) / int(period)))
    except (OSError, ValueError):
        return cores


def cores_for_nodes(cores: set[int]) -> set[int]:
    """Returns all cores but the first few. Other processes may run on any core, so no core is wasted."""
    kept = min(round(len(cores) / _CORES_FOR_EACH_KEPT), _MOST_KEPT_CORES)
    return set(sorted(cores)[kept:])


def become_solver() -> None:
    """Behind the nodes, however far ahead of them its orchestrator is."""
    os.nice(max(_SOLVERS_BEHIND_BY, _LEAST_SOLVER_NICENESS - os.nice(0)))


def become_loader() -> None:
    """For a loader's worker. It goes behind the switches, or a drain would starve busy ones."""
    os.nice(_NODES_BEHIND_BY)


@contextlib.contextmanager
def as_compiler() -> Iterator[None]:
    """While a loader's worker compiles, it may also use the cores that nodes stay off.

    Its priority is not lowered further: edits wait for it with copies out of service, and bytecode keeps
    cores busy.
    """
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores | _kept_cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)
