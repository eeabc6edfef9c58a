"""A leader whose proxy to etcd is killed or paused keeps its term, and loses no edit."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster.test_up import descendants
from tests.live.test_upgrade import needs_etcd
from tests.support.cluster import body, running_rig
from tests.support.waiting import eventually

EDITS = 4


def proxies_of(pid: int) -> list[int]:
    found = []
    for child in descendants(pid):
        try:
            command = Path(f"/proc/{child}/cmdline").read_bytes()
        except OSError:
            continue
        found += [child] * (b"tasuki.store.proxy" in command)
    return found


@needs_etcd
def test_each_edit_is_acknowledged_once_while_the_leaders_proxies_fail(tmp_path):
    with running_rig(tmp_path, "etcd") as rig, ThreadPoolExecutor(1) as pool:
        rig.deploy("app", vni := rig.vni())
        before, numbers = rig.client.cluster(), []
        leader = rig.cluster.processes()[before.leader].pid

        def edit() -> None:
            for _ in range(EDITS):
                numbers.append(rig.client.apply("app", body(vni, mark=10 + len(numbers))).version)

        for fault in (signal.SIGKILL, signal.SIGSTOP):
            [proxy], done = proxies_of(leader), len(numbers)
            editing = pool.submit(edit)
            eventually(lambda done=done: len(numbers) > done)
            os.kill(proxy, fault)
            editing.result()
            eventually(lambda proxy=proxy: proxies_of(leader) not in ([], [proxy]))
        rig.client.wait_until_live("app", numbers[-1])
        assert numbers == list(range(2, 2 + 2 * EDITS))
        after = rig.client.cluster()
        assert (after.leader, after.epoch) == (before.leader, before.epoch)
