"""`capture`: a deployment's own packets, or for the operator a link's."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.remote.options import remote
from tasuki.cli.remote.programs import PANEL

if TYPE_CHECKING:
    from tasuki.cli.remote.session import Session

_MOST_OWN_PACKETS = 10_000

app = typer.Typer()


@app.command(rich_help_panel=PANEL)
@remote
def capture(
    session: "Session",
    name: Annotated[str, typer.Argument(help="A deployment. Or for the operator, one end of a link.")],
    neighbour: Annotated[str | None, typer.Argument(help="The link's other end.")] = None,
    port: Annotated[
        int | None, typer.Option(min=0, max=510, help="Of a deployment, only what enters or leaves here.")
    ] = None,
    file: Annotated[
        Path | None, typer.Option("--write", "-w", help="Save as pcap, instead of listing.")
    ] = None,
    seconds: Annotated[float, typer.Option(min=0.01, max=60, help="Stop after so long.")] = 2,
    count: Annotated[int, typer.Option("--count", "-c", min=1, max=50_000, help="Or after so many.")] = 1000,
) -> None:
    """Capture a deployment's packets as they enter and leave, or a link's with their tags and carried values.

    Examples:
      tasuki capture firewall -c 10
      tasuki capture firewall --port 2 -w port2.pcap
      tasuki capture pod0-leaf0 pod0-agg0 -w link.pcap
    """
    if neighbour is None:
        if count > _MOST_OWN_PACKETS:
            raise typer.BadParameter(f"a deployment's capture may have {_MOST_OWN_PACKETS:,} packets")
        _capture_own(session, name, port, file, seconds, count)
    elif port is None:
        _capture_link(session, name, neighbour, file, seconds, count)
    else:
        raise typer.BadParameter("--port is for a deployment, and not for a link")


def _capture_own(
    session: "Session", name: str, port: int | None, file: Path | None, seconds: float, count: int
) -> None:
    from tasuki import api
    from tasuki.cli import display
    from tasuki.client import pcap

    wanted = api.OwnCaptureRequest(duration_s=seconds, most_packets=count, port=port)
    with session.progress(f"{name}: capturing"):
        packets = session.client.capture_own(name, wanted).packets
    if file is None:
        session.show(packets, display.own_packets)
        return
    frames = pcap.frames_at(packets, port)
    file.write_bytes(pcap.of_ethernet(frames))
    session.say({"file": file, "packets": len(frames)}, f"Wrote {len(frames)} frames to {file}.")


def _capture_link(
    session: "Session", node: str, neighbour: str, file: Path | None, seconds: float, count: int
) -> None:
    from tasuki import api
    from tasuki.cli import display
    from tasuki.client import pcap

    wanted = api.CaptureRequest(node=node, neighbour=neighbour, duration_s=seconds, most_packets=count)
    with session.progress(f"Capturing between {node} and {neighbour}"):
        packets = session.client.capture(wanted)
    if file is None:
        session.show(packets, display.packets)
        return
    file.write_bytes(pcap.as_pcap(packets))
    words = f"Wrote {len(packets)} packets. To read them:\n  wireshark -X lua_script:{pcap.DISSECTOR} {file}"
    session.say({"file": file, "packets": len(packets), "dissector": pcap.DISSECTOR}, words)
