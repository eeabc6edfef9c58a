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
{work}
print("ahead" if os.getpriority(os.PRIO_PROCESS, 0) < usual else "behind")
while os.getpriority(os.PRIO_PROCESS, 0) != usual:
    far.send(frames.ALIVE_FRAME)
    time.sleep(0.1)
"""
BUSY = """
while os.getpriority(os.PRIO_PROCESS, 0) == usual:
    far.send(frames.ALIVE_FRAME)
"""
ON_AN_URGENT_LANE = """
probe = frames.LEASE_HEAD.pack(1, 1, 4 * frames.URGENCY_UNIT, 0, 1, 1, False, False)
while os.getpriority(os.PRIO_PROCESS, 0) == usual:
    far.send(frames.HEADER.pack(frames.LEASE, len(probe)) + probe)
    time.sleep(0.1)
"""
SYNCER = """
import os, queue
from tasuki.emulator.node.register_log.syncer import Syncer

seen = queue.Queue()
syncer = Syncer(lambda: seen.put(os.nice(0)))
syncer.start()
changed = os.nice(1)
os.eventfd_write(syncer.signals.wanted, 1)
print(seen.get() - changed)
"""


def may_lower_niceness():
    return (
        subprocess.run([sys.executable, "-c", "import os; os.nice(-1)"], capture_output=True).returncode == 0
    )


@pytest.mark.parametrize("work", [BUSY, ON_AN_URGENT_LANE], ids=["busy", "urgent"])
def test_a_node_goes_ahead_while_it_is_busy_or_its_lane_is_behind_and_then_back(work):
    if os.nice(0) == -20 or not may_lower_niceness():
        pytest.skip("needs the right to lower a niceness")
    command = [sys.executable, "-c", NODE.format(work=work)]
    node = subprocess.run(command, capture_output=True, check=True, timeout=PATIENCE_S)
    assert node.stdout == b"ahead\n"


def test_the_thread_that_syncs_for_gates_has_its_nodes_weight():
    node = subprocess.run([sys.executable, "-c", SYNCER], capture_output=True, check=True, timeout=PATIENCE_S)
    assert node.stdout == b"0\n"
