"""Who may send to endpoints that listen off loopback, on a VNI for which nobody has named `senders`."""

import subprocess

import pytest

from tests.live.default_senders import OTHER_HOST, OWN_HOST, STRANGER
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


@pytest.mark.xfail(reason="Only `senders` says whose a host is.", raises=AssertionError, strict=True)
def test_another_host_in_the_clusters_networks_cannot_send_on_a_tenants_vni(delivered):
    assert OTHER_HOST not in delivered["acme.app"]
