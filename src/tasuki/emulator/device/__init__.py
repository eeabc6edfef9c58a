"""A node as its controller sees it: limits that it enforces itself, behind a P4Runtime server."""

from tasuki.emulator.device.heap import use_one_heap
from tasuki.emulator.device.loader_slots import LoaderSlots, loaders_that_fit
from tasuki.emulator.device.server import P4RuntimeServer
from tasuki.emulator.device.state import Device

__all__ = ["Device", "LoaderSlots", "P4RuntimeServer", "loaders_that_fit", "use_one_heap"]
