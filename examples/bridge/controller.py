"""A controller for bridge.p4, written with finsy. Nothing in it knows of Tasuki.

python examples/bridge/controller.py 127.0.0.1:9559 [SECONDS]

A host that has been silent for SECONDS, by default 30, is forgotten.
"""

import sys
from pathlib import Path
from typing import Any

import finsy as fy

HERE = Path(__file__).parent
ALL_PORTS = 1
SECOND_NS = 10**9


def sender(address: int, port: int, **more: Any) -> fy.P4TableEntry:
    return fy.P4TableEntry("senders", match=fy.Match(source=address, ingress_port=port), **more)


def host(address: int, port: int) -> fy.P4TableEntry:
    return fy.P4TableEntry(
        "hosts", match=fy.Match(destination=address), action=fy.Action("forward", port=port)
    )


class Bridge:
    """`ports` has the port of each host that the switch knows."""

    def __init__(self, switch: fy.Switch, patience_ns: int) -> None:
        self.switch, self.patience_ns = switch, patience_ns
        self.ports: dict[int, int] = {}

    async def learn(self) -> None:
        async for digests in self.switch.read_digests("newcomer_t"):
            for newcomer in digests:
                await self._settle(newcomer["address"], newcomer["port"])
            await self.switch.write([digests.ack()])

    async def forget(self) -> None:
        async for notification in self.switch.read_idle_timeouts():
            for entry in notification:
                address, port = entry["source"], entry["ingress_port"]
                if self.ports.get(address) == port:
                    del self.ports[address]
                    await self.switch.delete([sender(address, port), host(address, port)])
                    print(f"{fy.MACAddress(address)} is forgotten", flush=True)

    async def _settle(self, address: int, port: int) -> None:
        """A digest may come twice, and a host may move."""
        earlier_port = self.ports.get(address)
        if earlier_port == port:
            return
        self.ports[address] = port
        known = +sender(address, port, action=fy.Action("NoAction"), idle_timeout_ns=self.patience_ns)
        if earlier_port is None:
            await self.switch.write([known, +host(address, port)])
        else:
            await self.switch.write([-sender(address, earlier_port), known, ~host(address, port)])
        print(f"{fy.MACAddress(address)} is at port {port}", flush=True)


async def main(address: str, patience_s: str = "30") -> None:
    async def run(switch: fy.Switch) -> None:
        bridge = Bridge(switch, round(float(patience_s) * SECOND_NS))
        await switch.delete_all()
        switch.create_task(bridge.learn())
        switch.create_task(bridge.forget())
        flooding = fy.P4MulticastGroupEntry(ALL_PORTS, replicas=[port.id for port in switch.ports])
        await switch.insert([flooding, fy.P4DigestEntry("newcomer_t", ack_timeout_ns=SECOND_NS)])
        print("ready", flush=True)

    options = fy.SwitchOptions(
        p4info=HERE / "bridge.p4info.txtpb", p4blob=HERE / "bridge.json", ready_handler=run
    )
    await fy.Controller([fy.Switch("bridge", address, options)]).run()


if __name__ == "__main__":
    fy.run(main(*sys.argv[1:]))
