"""A datapath in Python, with the names of the C files in engine/native. Tests hold the two together.

It has no fast path for registers, whose twin is the forwarding machine itself.
"""

import time

from tasuki.forwarding.loop import PacketLoop
from tests.emulator.datapath.twin.thread import PythonDatapath


def python_datapath(budget_bytes, fence_s, _python_rest_s=None):
    loop = PacketLoop(budget_bytes, time.thread_time, time.monotonic)
    datapath = PythonDatapath(loop, fence_s)
    return datapath, loop, datapath.outboxes, None
