"""A controller for learning.p4, written with finsy. Nothing in it knows of Tasuki.

python examples/controller/controller.py 127.0.0.1:9559
"""

import sys
from pathlib import Path

import finsy as fy

HERE = Path(__file__).parent


async def learn(switch: fy.Switch) -> None:
    """Note where each sender is, and flood the frames whose destination is not known."""
    await switch.delete_all()
    print("ready", flush=True)
    known = set()
    async for packet in switch.read_packets():
        source, port = fy.MACAddress(packet.payload[6:12]), packet["ingress_port"]
        if source not in known:
            known.add(source)
            action = fy.Action("forward", port=port)
            await switch.insert([fy.P4TableEntry("hosts", match=fy.Match(destination=source), action=action)])
            print(f"{source} is at port {port}", flush=True)
        others = [other.id for other in switch.ports if other.id != port]
        await switch.write([fy.P4PacketOut(packet.payload, egress_port=out, padding=0) for out in others])


async def main(address: str) -> None:
    options = fy.SwitchOptions(
        p4info=HERE / "learning.p4info.txtpb", p4blob=HERE / "learning.json", ready_handler=learn
    )
    await fy.Controller([fy.Switch("learning", address, options)]).run()


if __name__ == "__main__":
    fy.run(main(sys.argv[1]))
