"""Runs segments fast: Python compiles them to bytecode, and a small native machine executes it.

Its Python twin is `tasuki.p4.Interpreter`, against which the tests fuzz it.
"""

from tasuki.emulator.engine.memory import Cells
from tasuki.emulator.engine.segment import Bank, Result, Runner, Segment

__all__ = ["Bank", "Cells", "Result", "Runner", "Segment"]
