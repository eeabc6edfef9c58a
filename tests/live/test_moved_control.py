"""The control plane's moves, beside machines that are lost, removed or stopped."""

import httpx
import pytest

from tasuki import api
from tasuki.cluster.agent import check_software
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.cluster.layout.machines import draft_cluster
from tasuki.errors import ConflictError
from tests.cluster.test_up import tasuki
from tests.live.test_fabric_changes import pods
from tests.live.test_upgrade import needs_etcd
from tests.support.streams import running_machines
from tests.support.waiting import eventually

pytestmark = pytest.mark.timeout(400)


async def test_a_machine_with_an_old_file_hears_the_verdict_of_a_leader_that_has_moved():
    def answer(request: httpx.Request) -> httpx.Response:
        if request.url.host != "moved":
            return httpx.Response(307, headers={"Location": f"https://moved{request.url.path}"})
        return httpx.Response(412, json={"title": "", "status": 412, "detail": api.REMOVED_MACHINE})

    blueprint = draft_cluster(pods(1), {"a": "127.0.0.2"}, control_hosts={}, first_port=7400)
    async with httpx.AsyncClient(transport=httpx.MockTransport(answer)) as client:
        with pytest.raises(ConflictError):
            await check_software(client, blueprint, "a")


@needs_etcd
def test_a_member_whose_move_has_failed_is_moved_back(tmp_path):
    def move_member(to: str, file: str) -> None:
        moving = "cluster", "move", "store-2", "--to", to, "--out", tmp_path / file
        eventually(lambda: tasuki(*moving, "--state", tmp_path / "a").returncode == 0)
        for name in machines:
            tasuki("cluster", "use", tmp_path / file, "--state", tmp_path / name).check_returncode()

    with running_machines(pods(1), tmp_path) as (machines, client):
        (tmp_path / "a" / "disks" / "store-2").touch()  # The member can have no folder there.
        eventually(lambda: not client.cluster().failures)
        move_member("a", "second")
        layout = Blueprint.read(tmp_path / "second").layout
        eventually(lambda: {each.layout for each in client.machines()} == {layout})
        eventually(lambda: "store-2" in [each.name for each in client.cluster().failures])
        move_member("c", "third")
        layout = Blueprint.read(tmp_path / "third").layout
        eventually(
            lambda: {(each.layout, each.waiting_for) for each in client.machines()} == {(layout, None)}
        )
