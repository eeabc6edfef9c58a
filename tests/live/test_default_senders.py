"""Who may send to endpoints that listen off loopback, on a VNI for which nobody has named `senders`."""

import subprocess

import pytest

from tests.live.default_senders import OWN_HOST, STRANGER
from tests.support.hosts import FABRIC_IP, ISOLATED, run_isolated

pytestmark = pytest.mark.skipif(
    subprocess.run(f"{' '.join(ISOLATED)} ip link set lo up", shell=True, capture_output=True).returncode
    != 0,
    reason="needs user and network namespaces, and iproute2",
)


@pytest.fixture(scope="module")
def delivered():
    return run_isolated("tests.live.default_senders")


def test_a_host_outside_the_clusters_networks_can_send_on_no_vni(delivered):
    for deployment in ("acme.app", "app"):
        assert {OWN_HOST, FABRIC_IP} <= set(delivered[deployment])
        assert STRANGER not in delivered[deployment]


def test_with_two_tenants_a_host_can_send_only_where_senders_name_it(delivered):
    assert (delivered["acme.app beside beta"], delivered["beta.app"]) == ([OWN_HOST], [FABRIC_IP])
    assert "tasuki tenant set beta --sender" in delivered["warnings"][0]


def test_a_second_tenant_shuts_out_no_deployed_ports_hosts(delivered):
    assert "First give `senders` to acme" in delivered["refusal"]
