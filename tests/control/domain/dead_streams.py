"""Drops TCP on a switch's P4Runtime port, and not UDP. Prints who is seen down. Give it a namespace."""

import asyncio
import contextlib
import json
import subprocess
import sys

from tests.control.domain.rig import NODES, Hosts, Leader, Rig, bank
from tests.support.waiting import until


def drop_tcp(port: int) -> None:
    rules = "".join(f"tcp {end} {port} drop; " for end in ("sport", "dport"))
    table = f"table inet cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


async def down_after_a_cut(rig: Rig, *, with_traffic: bool) -> list[str]:
    """With traffic only the switch has something to say, and without it only its controller."""
    async with Leader(rig.directory) as leader:
        await leader.settled()
        with Hosts(rig.directory) as hosts:
            if with_traffic:
                await leader.deploy(1, bank(11), hosts.address)
            drop_tcp(rig.directory.nodes["s0"].p4runtime.port)
            if with_traffic:
                hosts.send(16)
            else:
                leader.send("s0")
            with contextlib.suppress(TimeoutError):
                await until(lambda: leader["s0"] is None)
            return [node for node in NODES if leader[node] is None]


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Rig() as running:
        down = asyncio.run(down_after_a_cut(running, with_traffic="switch" in sys.argv))
    print(json.dumps(down))
