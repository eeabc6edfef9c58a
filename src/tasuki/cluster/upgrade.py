"""`tasuki upgrade`: this version of Tasuki takes a running machine over from the version that runs it.

The supervisor becomes the new version in place, by `exec`, and no other process notices. It then reports all
that it has inherited as outdated, and the leader says when each may restart (`rollout/hardware/machines.py`).
A supervisor that fails to start would take its machine down, so all that can be checked is checked first.
"""

import asyncio
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tasuki import api
from tasuki.client import Client
from tasuki.cluster import service
from tasuki.cluster.agent import check_software
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.requests import Upgrade, ask
from tasuki.cluster.state import ProcessInfo, Role, StateFolder
from tasuki.cluster.store_access import reach_store
from tasuki.control import upgrade_check
from tasuki.emulator.engine import Segment
from tasuki.errors import ConflictError, UnavailableError
from tasuki.fabric import load_fabric
from tasuki.software import THIS_SOFTWARE
from tasuki.store import read_store

_POLL_S = 0.2
_PATIENCE_S = 60.0
"""The leader may be among what restarts, and may be the only orchestrator."""


def has_an_orchestrator(state: StateFolder) -> bool:
    """Say whether this machine's upgrade brings a new compiler. Other machines need not read the store."""
    blueprint = Blueprint.read(state.blueprint_file)
    homes = {blueprint.processes[name].machine for name in blueprint.names(Role.ORCHESTRATOR)}
    return homes.issuperset(blueprint.machines) or state.read_info().machine in homes


async def deployments_at_stake(state: StateFolder) -> list[str]:
    """Say which deployments this version would take out of service. The cluster may be running or stopped."""
    blueprint = Blueprint.read(state.blueprint_file)
    async with reach_store(blueprint, state) as opened:
        copy = await read_store(opened)
    target_compiler = partial(Segment, is_on_trial=True)
    return await upgrade_check.deployments_at_stake(copy, load_fabric(blueprint.fabric), target_compiler)


def begin(state: StateFolder) -> tuple[ProcessInfo, ...]:
    """Have the supervisor become this version, and return the processes that are to be replaced."""
    info, blueprint = state.read_info(), Blueprint.read(state.blueprint_file)
    if not info.machine:
        raise ConflictError(
            "The version that runs here cannot be upgraded while it runs. Make a planned stop."
        )
    service.members_of(blueprint, info.machine, state)  # This version must find an etcd too.
    if not asyncio.run(_is_checked(blueprint, info.machine, state)):
        raise UnavailableError("No orchestrator leads, so nothing could be drained. Nothing has changed.")
    ask(state, Upgrade(THIS_SOFTWARE, sys.executable, os.environ.get("PYTHONPATH")))
    return tuple(process for process in info.processes if process.running)


async def _is_checked(blueprint: Blueprint, machine: str, state: StateFolder) -> bool:
    deadline_s = time.monotonic() + _PATIENCE_S
    async with service.http_client(blueprint, state) as client:
        while not await check_software(client, blueprint, machine):
            if time.monotonic() > deadline_s:
                return False
            await asyncio.sleep(_POLL_S)
    return True


def wait(
    state: StateFolder,
    replaced: tuple[ProcessInfo, ...],
    *,
    timeout_s: float,
    on_progress: Callable[[api.Machine], object] = lambda _: None,
) -> api.Machine:
    """Wait until the `replaced` processes are gone and traffic flows, or a switch cannot be drained."""
    info, deadline_s = state.read_info(), time.monotonic() + timeout_s
    authority = Path(info.authority) if info.authority else None
    with Client(info.api, info.token, authority=authority, patience_s=_PATIENCE_S) as client:
        while True:
            are_gone = set(replaced).isdisjoint(state.read_info().processes)
            for machine in client.machines():
                if machine.name != info.machine:
                    continue
                if machine.blocked or (are_gone and machine.waiting_for is None):
                    return machine
                on_progress(machine)
            if time.monotonic() > deadline_s:
                raise UnavailableError(f"After {timeout_s:.0f} s the upgrade has not ended. It goes on.")
            time.sleep(_POLL_S)
