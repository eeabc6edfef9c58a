"""A cut is told from a slow reader, and a dial does not sit out the kernel's back-off."""

import asyncio
import json
import shutil
import socket
import subprocess
import sys

import pytest

from tasuki.net import tcp
from tests.support.hosts import ISOLATED


def can_cut() -> bool:
    if not all(map(shutil.which, ("unshare", "nft", "ip"))):
        return False
    return not subprocess.run(
        [*ISOLATED, "nft", "list", "ruleset"], capture_output=True, check=False
    ).returncode


@pytest.mark.skipif(not can_cut(), reason="needs nft and network namespaces")
def test_a_connection_with_no_path_is_told_from_one_whose_reader_is_slow():
    command = [*ISOLATED, sys.executable, "-m", "tests.wire.cut_connections"]
    seen = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert seen == {"slow reader is cut off": False, "dial gives up": True}


async def test_a_dial_whose_syn_is_lost_is_made_afresh():
    """A listener whose backlog is full loses every SYN, as a cut does."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as server,
        await tcp.connect(*server.getsockname()),
    ):
        dial = asyncio.create_task(tcp.connect(*server.getsockname()))
        tasks_seen = set()
        while len(tasks_seen) < 3 and not dial.done():
            tasks_seen |= {task for task in asyncio.all_tasks() if "_attempt" in task.get_coro().__qualname__}
            await asyncio.sleep(0.01)
        server.accept()[0].close()
        (await dial).close()
    assert len(tasks_seen) >= 3
