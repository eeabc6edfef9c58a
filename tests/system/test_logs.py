"""A node goes on while its log cannot be written."""

import json
import select
import subprocess
import sys

from tests.support.waiting import PATIENCE_S

LOGS_MORE_THAN_A_PIPE_HOLDS = """
import os, structlog
from tasuki.system.logs import configure_logging
configure_logging("node", may_wait=False)
for number in range(2000):
    structlog.get_logger().warning("x" * 100, number=number)
print("went on", flush=True)
os.read(0, 1)
"""


def test_lines_wait_for_a_log_that_has_stalled_and_the_process_does_not():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", LOGS_MORE_THAN_A_PIPE_HOLDS], text=True, **pipes) as node:
        try:
            assert select.select([node.stdout], [], [], PATIENCE_S)[0]
            assert [json.loads(node.stderr.readline())["number"] for _ in range(2000)] == list(range(2000))
        finally:
            node.kill()
