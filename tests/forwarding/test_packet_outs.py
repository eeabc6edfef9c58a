"""A controller's packets have the header of one version, and wait for a way like any others."""

from dataclasses import replace

import pytest

from tasuki.fabric.service import NO_VNI
from tests.forwarding.test_machine import Scene, frame
from tests.forwarding.test_rebinding import fence, wake
from tests.support.graphs import stateless


def with_cpu_port(generation: int, header: dict[str, int]):
    routes = stateless(generation)
    ports = tuple(replace(port, vni=NO_VNI) for port in routes["west"].ports)
    return routes | {"west": replace(routes["west"], ports=ports, packet_out_fields=tuple(header.items()))}


@pytest.mark.parametrize(
    ("header", "end"),
    [
        ({"port": 8, "queue": 8}, "delivered"),
        ({"port": 8, "renamed": 8}, "delivered"),
        ({"port": 8, "queue": 40}, "no_path"),
        ({"queue": 8, "port": 8}, "no_path"),
    ],
)
def test_buffered_packet_outs_enter_only_a_version_with_their_header(header, end):
    scene = Scene(with_cpu_port(1, {"port": 8, "queue": 8}))
    scene.prepare(with_cpu_port(2, header))
    for name in "ac":
        fence(scene, name)
    assert scene.nodes["west"].enter_by_cpu_port("tenant", [frame(0, number) for number in range(5)])
    scene.commit("west", "tenant", (1, 2))
    for name in "ac":
        wake(scene, name)
    scene.tick_all()
    assert scene.counts("tenant") == {"entered": 5, end: 5}
