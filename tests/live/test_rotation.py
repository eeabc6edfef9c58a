"""A cluster's secrets and certificates are replaced under traffic, and the old ones are then refused."""

import asyncio
import shutil
import ssl
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial

import httpx
import pytest

from tasuki import api
from tasuki.api.hardware import ROTATION_PATIENCE_S
from tasuki.client import Client
from tasuki.cluster import Role, running_cluster, running_machine
from tasuki.cluster.agent import can_spare
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tests.cluster.store_members import once_available
from tests.cluster.test_up import tasuki
from tests.live.test_fabric_changes import pods
from tests.live.test_upgrade import needs_etcd
from tests.support.streams import Stream, running_machines, write_cluster_file
from tests.support.waiting import eventually

pytestmark = pytest.mark.timeout(600)

RACKS = "pod0-rack0", "pod1-rack0"


def expect_a_new_switch_to_join(cluster, client):
    """Its links and its controller's session all begin with a handshake."""
    switch = next(iter(cluster.processes(Role.SWITCH)))
    cluster.stop(switch)
    eventually(lambda: client.switch(switch).state == "down")
    cluster.start(switch)
    eventually(lambda: client.switch(switch).state != "down")


def test_one_machine_changes_its_token_and_secret_and_restarts_nothing(tmp_path):
    with running_cluster(pods(2), tmp_path) as cluster, Client.from_state(tmp_path) as client:
        before, old_keys = cluster.processes(), cluster.directory().keyring.keys
        with closing(Stream(client, "app", 10, RACKS)) as stream:
            assert tasuki("cluster", "rotate", "--state", tmp_path).returncode == 0
            stream.stop_sending()
            eventually(lambda: not stream.lost_s())
        assert cluster.processes() == before
        assert set(cluster.directory().keyring.keys.secrets).isdisjoint(old_keys.secrets)
        assert "token" in tasuki("status", "--state", tmp_path, "--token", *old_keys.operator_tokens).stderr
        with Client.from_state(tmp_path) as renewed:
            expect_a_new_switch_to_join(cluster, renewed)


@needs_etcd
def test_machines_change_over_once_all_have_the_new_file_and_lose_no_packet(tmp_path):
    with running_machines(pods(3), tmp_path) as (machines, client):
        old = Blueprint.read(machines["a"].state.blueprint_file)
        nodes = {name: each.processes(Role.SWITCH, Role.ENDPOINT) for name, each in machines.items()}
        new_file = tmp_path / "new"
        assert (
            tasuki("cluster", "rotate", machines["a"].state.blueprint_file, "--out", new_file).returncode == 0
        )
        new = Blueprint.read(new_file)
        renewed = Client(new.api_urls(), new.operator_token, authority=tmp_path / "new.pem", patience_s=120)

        def give_the_file_to(*names):
            for name in names:
                assert (
                    tasuki("cluster", "use", new_file, "--state", machines[name].state.path).returncode == 0
                )

        def secrets_as_told_to(asker):
            return [each.secrets for each in sorted(asker.machines(), key=lambda each: each.name)]

        with closing(Stream(client, "app", 10, RACKS)) as stream, renewed:
            give_the_file_to("a", "b")
            both = (*old.labels(), *new.labels())
            eventually(lambda: secrets_as_told_to(client) == [both, both, old.labels()])
            give_the_file_to("c", "a")
            for machine in machines.values():
                eventually(lambda machine=machine: machine.state.read_info().token == new.operator_token)
            for done in range(1, 4):
                eventually(
                    lambda n=done: sum(each[0] == both[1] for each in secrets_as_told_to(renewed)) >= n
                )
            for done in range(1, 4):
                eventually(lambda n=done: secrets_as_told_to(renewed).count(new.labels()) >= n)
            stream.stop_sending()
            eventually(lambda: not stream.lost_s())
            renewed.wait_until_live("app", renewed.apply("app", stream.body).version)
            assert nodes == {
                name: each.processes(Role.SWITCH, Role.ENDPOINT) for name, each in machines.items()
            }
            expect_a_new_switch_to_join(machines["b"], renewed)

        status = f"{new.api_urls()[0]}/v1/deployments"
        with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
            httpx.get(status, verify=ssl.create_default_context(cadata=old.authority))
        old_token = {"Authorization": f"Bearer {old.operator_token}"}
        trusting = ssl.create_default_context(cadata=new.authority)
        assert httpx.get(status, headers=old_token, verify=trusting, follow_redirects=True).status_code == 401


@needs_etcd
def test_a_machine_that_is_down_does_not_keep_the_old_token_alive(tmp_path):
    old_file, new_file = tmp_path / "old", tmp_path / "new"
    write_cluster_file(pods(1), old_file)
    assert tasuki("cluster", "rotate", old_file, "--out", new_file).returncode == 0
    old, new = Blueprint.read(old_file), Blueprint.read(new_file)
    trusting = ssl.create_default_context(cafile=tmp_path / "new.pem")

    def is_accepted(token):
        headers = {"Authorization": f"Bearer {token}"}
        get = partial(httpx.get, headers=headers, verify=trusting, timeout=60)
        return any(get(f"{url}/v1/tenants").is_success for url in new.api_urls()[1:])

    with ExitStack() as stack:
        client, renewed = (
            stack.enter_context(
                Client(each.api_urls(), each.operator_token, authority=tmp_path / "new.pem", patience_s=120)
            )
            for each in (old, new)
        )
        with running_machine(old_file, "a", tmp_path / "a"):
            living = [stack.enter_context(running_machine(old_file, name, tmp_path / name)) for name in "bc"]
            eventually(lambda: len(client.machines()) == 3)
            eventually(lambda: asyncio.run(can_spare("store-0", old, living[0].state)))
        for machine in living:
            assert tasuki("cluster", "use", new_file, "--state", machine.state.path).returncode == 0
        eventually(lambda: any((each.silent_s or 0) > ROTATION_PATIENCE_S for each in renewed.machines()))
        eventually(lambda: all(each.state.read_info().token == new.operator_token for each in living))
        eventually(lambda: is_accepted(new.operator_token))
        assert not is_accepted(old.operator_token)

        returned = stack.enter_context(running_machine(old_file, "a", tmp_path / "a"))
        eventually(lambda: all(each.state != "down" for each in renewed.switches()))

        def status_at_the_returned(path, blueprint):
            headers = {"Authorization": f"Bearer {blueprint.operator_token}"}
            with suppress(httpx.ConnectError):
                return httpx.get(
                    old.api_urls()[0] + path, headers=headers, verify=trusting, timeout=60
                ).status_code

        eventually(lambda: status_at_the_returned("/metrics?local=true", old) in (307, 401))
        others = [(each, name) for each in living for name in each.processes(Role.ORCHESTRATOR)]
        for machine, orchestrator in others:
            machine.stop(orchestrator)
        eventually(lambda: status_at_the_returned("/v1/tenants", old) in (200, 401))
        assert status_at_the_returned("/v1/tenants", old) != 200
        eventually(lambda: status_at_the_returned("/v1/tenants", new) == 200)
        for machine, orchestrator in others:
            machine.start(orchestrator)

        assert tasuki("cluster", "use", new_file, "--state", returned.state.path).returncode == 0
        eventually(lambda: all(each.silent_s is None for each in renewed.machines()))


@needs_etcd
async def test_one_machine_changes_the_key_of_its_etcd_too(tmp_path):
    state = tmp_path / "state"
    with running_cluster(pods(1), state, store="etcd") as cluster:
        blueprint = Blueprint.read(cluster.state.blueprint_file)
        stolen = shutil.copytree(cluster.state.tls_folder, tmp_path / "stolen")
        own = blueprint.store_tls(cluster.state)
        old = replace(own, certificate=stolen / own.certificate.name, key=stolen / own.key.name)
        cluster.rotate_alone()
        with Client.from_state(state) as client:
            client.put_tenant("acme", api.TenantRequest(vnis=[api.VniRange(first=1, last=9)]))
        for name in blueprint.names(Role.STORE):
            address, request = str(blueprint.address(name, "client")), messages.StatusRequest()
            with closing(EtcdConnection(address, own)) as member:
                await once_available(partial(member.call, "Maintenance/Status", request, timeout_s=10))
            with closing(EtcdConnection(address, old)) as member, pytest.raises(UnavailableError):
                await member.call("Maintenance/Status", request, timeout_s=10)
