"""The whole life of a switch's or an endpoint's process."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator

import uvloop

from tasuki.emulator.device import Device, P4RuntimeServer
from tasuki.emulator.node import FENCE_S
from tasuki.errors import NotFoundError
from tasuki.fabric import Fabric
from tasuki.wire.directory import Directory

# While a bank loads, the packet loop waits this long for the interpreter after each system call.
_THREAD_SWITCH_INTERVAL_S = 0.0002


def run_switch(name: str, fabric: Fabric, directory: Directory, *, fence_s: float = FENCE_S) -> None:
    """Starts empty, and runs until it is killed. A neighbour silent for `fence_s` counts as dead."""
    if name not in fabric.switches:
        raise NotFoundError(f"The fabric has no switch named {name}.")
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    uvloop.run(_serve_for_ever(name, fabric, directory, fence_s))


def run_endpoint(name: str, fabric: Fabric, directory: Directory, *, fence_s: float = FENCE_S) -> None:
    """As `run_switch`."""
    if name not in fabric.endpoints:
        raise NotFoundError(f"The fabric has no endpoint named {name}.")
    uvloop.run(_serve_for_ever(name, fabric, directory, fence_s))


@contextlib.asynccontextmanager
async def serving(
    name: str, fabric: Fabric, directory: Directory, *, fence_s: float = FENCE_S
) -> AsyncIterator[None]:
    """One node, in the running event loop."""
    with contextlib.closing(Device(name, fabric, directory, fence_s=fence_s)) as device:
        await device.node.start()
        async with P4RuntimeServer(device, directory).listening():
            yield


async def _serve_for_ever(name: str, fabric: Fabric, directory: Directory, fence_s: float) -> None:
    async with serving(name, fabric, directory, fence_s=fence_s):
        await asyncio.Event().wait()
