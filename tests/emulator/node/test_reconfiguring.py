"""A config with many tenants costs a rack time with their number, and not with its square."""

import sys
from dataclasses import replace

from tests.support.graphs import VNI, stateless


def share_of(number):
    routes = stateless(number)["west"]
    ports = tuple(replace(port, vni=VNI + number) for port in routes.ports)
    return replace(routes, deployment=f"tenant-{number}", ports=ports)


async def calls_for(start_rig, tenants):
    rack, calls = (await start_rig()).nodes["west"], 0
    shares = [share_of(number) for number in range(1, tenants + 1)]

    def count(frame, event, _):
        nonlocal calls
        calls += event == "call" and "emulator/node" in frame.f_code.co_filename

    sys.setprofile(count)
    try:
        with rack.reconfiguring():
            for routes in shares:
                rack.install(routes)
            for routes in shares:
                rack.commit(routes.deployment, (routes.generation,))
    finally:
        sys.setprofile(None)
    assert len(rack.progress()) == tenants
    return calls


async def test_four_times_the_tenants_take_four_times_the_work(start_rig):
    assert await calls_for(start_rig, 40) < 5 * await calls_for(start_rig, 10)
