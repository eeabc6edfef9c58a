"""A node as its controller sees it: limits that it enforces itself, behind a P4Runtime server."""

from tasuki.emulator.device.heap import use_one_heap
from tasuki.emulator.device.server import DeviceServer
from tasuki.emulator.device.state import Device

__all__ = ["Device", "DeviceServer", "use_one_heap"]
