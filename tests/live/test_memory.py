"""What an idle node weighs."""

from pathlib import Path

from tasuki.cluster import Role, running_cluster
from tests.support.cluster import FABRIC
from tests.support.waiting import eventually

MOST_MB = 7


def own_mb(pid: int) -> float:
    words = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
    return int(words[words.index("Private_Dirty:") + 1]) / 1024


def test_a_node_gives_back_what_its_start_has_passed_through(tmp_path):
    with running_cluster(FABRIC, tmp_path) as cluster:
        pids = [each.pid for each in cluster.processes(Role.SWITCH, Role.ENDPOINT).values()]
        eventually(lambda: min(map(own_mb, pids)) < MOST_MB)
