"""The fork server keeps the machine's switches supplied with a loader."""

import os
import signal
from pathlib import Path

from tasuki.client import Client
from tasuki.cluster import running_cluster
from tests.support.cluster import FABRIC, Rig, body


def loaders_beside(switch: int) -> list[int]:
    fork_server = Path(f"/proc/{switch}/stat").read_text().rpartition(")")[2].split()[1]
    children = Path(f"/proc/{fork_server}/task/{fork_server}/children").read_text().split()
    return [int(each) for each in children if Path(f"/proc/{each}/comm").read_text() == "~loader\n"]


def test_an_edit_goes_live_although_the_loader_is_paused_and_then_killed_with_its_requests(tmp_path):
    with running_cluster(FABRIC, tmp_path) as cluster, Client.from_state(tmp_path) as client:
        switch = cluster.processes()[next(iter(FABRIC.switches))].pid
        assert not loaders_beside(switch)
        rig = Rig(cluster, client)
        rig.deploy("a", vni := rig.vni())
        [loader] = loaders_beside(switch)
        for size, victims in ((128, "its workers"), (256, "itself")):
            workers = Path(f"/proc/{loader}/task/{loader}/children").read_text().split()
            pids = [loader] if victims == "itself" else list(map(int, workers))
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            version = client.apply("a", body(vni, size=size)).version
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            assert client.wait_until_live("a", version).live_version == version
        assert loaders_beside(switch) not in ([], [loader])
