"""The entry points of switch and endpoint processes."""

import asyncio
import contextlib
import gc
import os
import signal
import sys
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import uvloop

from tasuki.emulator.device import Device, DeviceServer, use_one_heap
from tasuki.emulator.engine import weigh_by_cpu_use
from tasuki.emulator.hangs import dying_if_hung
from tasuki.emulator.loader import Loader, own_loader
from tasuki.emulator.node import FENCE_S
from tasuki.errors import NotFoundError
from tasuki.fabric import Fabric
from tasuki.system.timeouts import within
from tasuki.wire.directory import Directory
from tasuki.wire.process_probe import LEAVE_SIGNAL

# While a thread works, the packet loop waits this long for the interpreter after each system call.
_THREAD_SWITCH_INTERVAL_S = 0.0002
# A lost gRPC connection is garbage that only a full collection finds, and by default the first full
# collection comes after 85,000 more objects. Python still spaces them out as the heap grows.
_COLLECTION_THRESHOLDS = (300, 0, 0)
# A node that leaves waits this long for a controller to read its last counts. Its supervisor waits 3 s.
_LAST_REPORT_S = 2.0


def run_switch(
    name: str,
    fabric: Fabric,
    directory: Directory,
    *,
    fence_s: float = FENCE_S,
    exact_timing: bool = False,
    boot: str | None = None,
    loader: Loader | None = None,
    disk: Path | None = None,
    new_device: Callable[..., Device] = Device,
) -> None:
    """Runs a switch, which starts empty, until it is killed, hangs or is told to leave.

    A neighbour that is silent for `fence_s` is taken for dead.

    With `exact_timing` no batches are gathered, and links keep next to no unused capacity. The caller may
    name the `boot`, to tell this process from the node's earlier and later ones. It logs its registers in
    the folder `disk`. Without its machine's `loader`, it has one of its own.
    """
    if name not in fabric.switches:
        raise NotFoundError(f"The fabric has no switch named {name}.")
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_S)
    use_one_heap()
    uvloop.run(
        _serve_for_ever(name, fabric, directory, fence_s, exact_timing, boot, loader, disk, new_device)
    )


def run_endpoint(
    name: str,
    fabric: Fabric,
    directory: Directory,
    *,
    fence_s: float = FENCE_S,
    exact_timing: bool = False,
    boot: str | None = None,
    loader: Loader | None = None,
    disk: Path | None = None,
) -> None:
    """Runs an endpoint. The options are those of `run_switch`."""
    if name not in fabric.endpoints:
        raise NotFoundError(f"The fabric has no endpoint named {name}.")
    uvloop.run(_serve_for_ever(name, fabric, directory, fence_s, exact_timing, boot, loader, disk))


@contextlib.asynccontextmanager
async def serving(
    name: str,
    fabric: Fabric,
    directory: Directory,
    *,
    fence_s: float = FENCE_S,
    exact_timing: bool = False,
    boot: str | None = None,
    loader: Loader | None = None,
    disk: Path | None = None,
    new_device: Callable[..., Device] = Device,
) -> AsyncIterator[Device]:
    """One node, in the running event loop."""
    with contextlib.ExitStack() as stack:
        device = new_device(
            name,
            fabric,
            directory,
            fence_s=fence_s,
            exact_timing=exact_timing,
            boot=boot,
            loader=loader or stack.enter_context(own_loader()),
            disk=disk,
        )
        stack.callback(device.close)
        await device.node.start(awaits_ports=True)
        async with DeviceServer(device, directory).listening():
            yield device


async def leave(device: Device) -> None:
    """Returns once the process may end. A controller that is late would lose a report with its connection."""
    await device.node.leave()
    device.bequeath_queues()
    device.reporter.state_changed()
    with contextlib.suppress(TimeoutError):
        await within(device.reporter.last_was_read.wait(), _LAST_REPORT_S)


def _terminate(device: Device) -> None:
    """No packet runs and no receipt leaves after the registers are copied, so the copies are final."""
    with device.node.exclusive():
        try:
            device.node.finish_log()
            device.leave_on_disk()
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)


async def _serve_for_ever(
    name: str,
    fabric: Fabric,
    directory: Directory,
    fence_s: float,
    exact_timing: bool,
    boot: str | None,
    loader: Loader | None = None,
    disk: Path | None = None,
    new_device: Callable[..., Device] = Device,
) -> None:
    weigh_by_cpu_use(name in fabric.endpoints)
    gc.set_threshold(*_COLLECTION_THRESHOLDS)
    async with serving(
        name,
        fabric,
        directory,
        fence_s=fence_s,
        exact_timing=exact_timing,
        boot=boot,
        loader=loader,
        disk=disk,
        new_device=new_device,
    ) as device:
        with dying_if_hung(device.node.exclusive):
            told_to_leave = asyncio.Event()
            asyncio.get_running_loop().add_signal_handler(LEAVE_SIGNAL, told_to_leave.set)
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, _terminate, device)
            await told_to_leave.wait()
            await leave(device)
            os._exit(0)  # Whatever it did to close in order would only keep its successor waiting.
