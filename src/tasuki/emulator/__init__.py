"""Switch and endpoint processes, and the traffic generator."""

from tasuki.emulator.device import LoaderSlots, loaders_that_fit
from tasuki.emulator.process import run_endpoint, run_switch, serving

__all__ = ["LoaderSlots", "loaders_that_fit", "run_endpoint", "run_switch", "serving"]
