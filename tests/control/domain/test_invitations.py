"""An endpoint gets a generation from its switch alone, over a real link."""

from dataclasses import replace

from tasuki.forwarding import Phase
from tests.control.domain.rig import bank, line_routes
from tests.support.waiting import until


async def test_invited_endpoints_carry_a_generation_until_a_config_withdraws_it(leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    routes = line_routes(100, bank(22), hosts.address)
    for switch, endpoint in (("s0", "left"), ("s1", "right")):
        share = replace(routes[switch], invitations={endpoint: routes[endpoint]})
        await leader.configure(switch, routes=(*leader.configs[switch].routes, share))
    await leader.reach(100, Phase.READY)
    await leader.configure("s0", commits={"marker": (1, 100)})
    await leader.reach(100, Phase.AWAKE)
    assert await hosts.pass_through() == [22]

    await leader.configure("left", revision=100, invited={100: frozenset(["left"])})
    assert await hosts.pass_through() == [22]
    await leader.configure("left", invited={})
    await until(lambda: 100 not in leader["left"].generations)
