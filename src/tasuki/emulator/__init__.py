"""Switch and endpoint processes, and the traffic generator."""

from tasuki.emulator.process import run_endpoint, run_switch, serving

__all__ = ["run_endpoint", "run_switch", "serving"]
