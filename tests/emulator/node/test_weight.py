import os
import subprocess
import sys

import pytest

from tests.support.waiting import PATIENCE_S

NODE = """
import os, socket, time
from tasuki.emulator.datapath import frames, native_datapath
from tasuki.emulator.engine import weigh_by_cpu_use

usual = os.nice(0)
weigh_by_cpu_use()
datapath, *_ = native_datapath(48, 1000)
near, far = socket.socketpair()
near.setblocking(False)
datapath.lock()
datapath.add_link(1, 1e9, 1e9, 0)
datapath.set_session(1, near.fileno())
datapath.unlock(0)
while os.getpriority(os.PRIO_PROCESS, 0) == usual:
    far.send(frames.ALIVE_FRAME)
print("ahead" if os.getpriority(os.PRIO_PROCESS, 0) < usual else "behind")
while os.getpriority(os.PRIO_PROCESS, 0) != usual:
    far.send(frames.ALIVE_FRAME)
    time.sleep(0.1)
"""


def may_lower_niceness():
    return (
        subprocess.run([sys.executable, "-c", "import os; os.nice(-1)"], capture_output=True).returncode == 0
    )


def test_a_node_goes_ahead_while_it_is_busy_and_then_back():
    if os.nice(0) == -20 or not may_lower_niceness():
        pytest.skip("needs the right to lower a niceness")
    node = subprocess.run([sys.executable, "-c", NODE], capture_output=True, check=True, timeout=PATIENCE_S)
    assert node.stdout == b"ahead\n"
