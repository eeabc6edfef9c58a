"""A tenant's own controller, written with finsy as for one `simple_switch_grpc`."""

import asyncio
import ipaddress
import time

import finsy

from tasuki.errors import UnavailableError
from tasuki.wire.directory import Address
from tasuki.wire.p4runtime.connect import Credentials, proxy

DEPLOYMENT = "firewall"
SOURCE, DESTINATION = "10.1.1.10:4000", "10.1.9.9:443"
"""The addresses of a packet for which the deployment has no route at first."""
NETWORK = ipaddress.ip_network("10.1.9.0/24")


def add_route(credentials: Credentials) -> float:
    """Connect as `tasuki connect` would, and add a route. Return the seconds until the write was answered."""
    try:
        return asyncio.run(_add_route(credentials))
    except asyncio.CancelledError:  # finsy reports a failure in one of its own tasks by cancelling.
        raise UnavailableError(f"The controller could not connect to {DEPLOYMENT}.") from None


async def _add_route(credentials: Credentials) -> float:
    route = finsy.P4TableEntry(
        "Firewall.destinations",
        match=finsy.P4TableMatch({"hdr.ipv4.dst": NETWORK}),
        action=finsy.P4TableAction("Firewall.go_to", zone=2, port=2),
    )
    async with (
        proxy(Address("127.0.0.1", 0), credentials, DEPLOYMENT) as address,
        finsy.Switch(DEPLOYMENT, str(address)) as switch,
    ):
        began_s = time.monotonic()
        await switch.insert([route])
        return time.monotonic() - began_s
