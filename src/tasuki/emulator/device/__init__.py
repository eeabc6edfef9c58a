"""A node as its controller sees it: limits that it enforces itself, behind a P4Runtime server."""

from tasuki.emulator.device.server import P4RuntimeServer
from tasuki.emulator.device.state import Device

__all__ = ["Device", "P4RuntimeServer"]
