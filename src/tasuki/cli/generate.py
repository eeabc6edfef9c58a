"""`tasuki workload`, `tasuki fabric clos` and `tasuki fabric import`: generated input files."""

import os
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tasuki.cli.cluster import LINK_MBPS, PANEL
from tasuki.cli.remote.hardware import fabric_app

if TYPE_CHECKING:
    from tasuki.fabric import Fabric, SwitchModel

app = typer.Typer()

Out = Annotated[Path | None, typer.Option(help="The file to write.", show_default="standard output")]
Mbps = Annotated[float, typer.Option(min=0.001, max=1e9, help="A link's capacity, each way.")]
Stages = Annotated[int, typer.Option(min=0, max=4096, help="Of each switch.")]
ReprogramMs = Annotated[int, typer.Option(min=0, help="How long a switch is out when its tables change.")]


@app.command(rich_help_panel=PANEL)
def workload(
    preset: Annotated[
        str,
        typer.Argument(
            help="tiny, small, medium, mixed, wan, kestrel, crowd, giant, planted-clos, planted-wan,"
            " full-small, full-clos, full-shared, full-packed, full-unequal, full-mixed or full-wan."
        ),
    ],
    out: Annotated[Path, typer.Argument(help="A new or empty folder.", file_okay=False)],
    family: Annotated[
        str | None,
        typer.Option(
            help="Of programs: modular, tangled, tangled-guarded, chains (needs p4c) or planted.",
            show_default="the preset's",
        ),
    ] = None,
    seed: Annotated[int, typer.Option(help="Each seed gives another workload.")] = 0,
    edits: Annotated[int | None, typer.Option(min=0, help="How many.", show_default="the preset's")] = None,
    flows: Annotated[int, typer.Option(min=0, help="In all.", show_default="a few dozen a tenant")] = 0,
    fill: Annotated[int, typer.Option(min=0, help="Rows in each table.", show_default="a dozen")] = 0,
    sram_percent: Annotated[
        int | None,
        typer.Option(min=5, max=90, help="How full a full-* preset is.", show_default="the preset's"),
    ] = None,
) -> None:
    """Generate a fabric, programs, edits, maintenance sets, and packets with their expected outputs.

    Examples:
      tasuki workload small work
      tasuki workload kestrel work --family chains --seed 7
      tasuki workload kestrel work --edits 100 --flows 1000000 --fill 1000
      tasuki workload full-clos work --sram-percent 85
    """
    from tasuki.emulator.traffic import enlarge_workload
    from tasuki.workload import FAMILIES, PRESETS, write_workload

    if preset not in PRESETS:
        raise typer.BadParameter(f"the presets are {', '.join(PRESETS)}", param_hint="PRESET")
    if family is not None and family not in FAMILIES:
        raise typer.BadParameter(f"the families are {', '.join(FAMILIES)}", param_hint="--family")
    chosen = PRESETS[preset] if edits is None else replace(PRESETS[preset], edits=edits)
    if sram_percent and not chosen.fill:
        raise typer.BadParameter("it is for the presets full-*", param_hint="--sram-percent")
    if sram_percent:
        chosen = replace(chosen, fill=sram_percent / 100)
    cores = len(os.sched_getaffinity(0))
    write_workload(chosen, out, family=family, seed=seed, cores=cores)
    if flows or fill:
        enlarge_workload(out, flows=flows, fill_rows=fill, cores=cores)
    deployments = len(list((out / "deployments").iterdir()))
    typer.echo(f"Wrote {deployments} deployments and {chosen.edits} edits to {out}.")


@fabric_app.command()
def clos(
    pods: Annotated[int, typer.Option(min=1)] = 4,
    racks: Annotated[int, typer.Option(min=1, help="In each pod. A rack has two leaves.")] = 2,
    planes: Annotated[int, typer.Option(min=1, help="Each has one aggregation switch in every pod.")] = 2,
    spines: Annotated[int, typer.Option(min=1, help="In each plane.")] = 4,
    mbps: Mbps = LINK_MBPS,
    stages: Stages = 12,
    reprogram_ms: ReprogramMs = 1000,
    out: Out = None,
) -> None:
    """Write a three-tier Clos fabric.

    Examples:
      tasuki fabric clos --out fabric.json
      tasuki fabric clos --pods 30 --racks 16 --planes 4 --spines 30 --out kestrel.json
    """
    from tasuki.workload import fabrics

    model = _model(stages, reprogram_ms)
    _write(fabrics.clos(pods=pods, racks=racks, planes=planes, spines=spines, mbps=mbps, model=model), out)


@fabric_app.command("import")
def import_topology(
    source: Annotated[
        str,
        typer.Argument(help="A file of the P4 tutorials, p4-utils or containerlab, GraphML, or topohub:KEY."),
    ],
    mbps: Mbps = LINK_MBPS,
    stages: Stages = 12,
    reprogram_ms: ReprogramMs = 1000,
    stock: Annotated[
        bool,
        typer.Option("--stock", help="Drive the lab's own BMv2 switches, at the file's addresses and ports."),
    ] = False,
    out: Out = None,
) -> None:
    """Write a fabric with another tool's topology. Hosts become racks; with none, each switch gets one.

    It says what it guesses, and what it leaves out. In containerlab, a node of kind `linux` is a switch if
    its image is a router's, or if it joins another Linux node to anything else. The label `tasuki-role: host`
    or `switch` overrules that. In GraphML, a node may have a `label`, a `domain` and the `role` host, and an
    edge its `mbps` or `LinkSpeedRaw`.

    Examples:
      tasuki fabric import pod-topo/topology.json --out fabric.json
      tasuki fabric import lab.clab.yml --stock --out fabric.json
      tasuki fabric import topohub:topozoo/Abilene --out abilene.json
    """
    _write(imported(source, _model(stages, reprogram_ms), mbps, stock=stock), out)


def imported(source: str, model: "SwitchModel", mbps: float, *, stock: bool = False) -> "Fabric":
    """Make a fabric of another tool's topology, and say what is guessed and what is left out."""
    from tasuki.values.printable import printable
    from tasuki.workload import read_topology

    topology = read_topology(source, stock=stock)
    fabric = topology.to_fabric(model, mbps)
    for note in topology.notes:
        typer.echo(printable(note), err=True)
    return fabric


def _model(stages: int, reprogram_ms: int) -> "SwitchModel":
    from tasuki.workload import RMT

    return replace(RMT, name=f"rmt{stages}", stages=stages, reprogram_ms=reprogram_ms)


def _write(fabric: "Fabric", out: Path | None) -> None:
    import msgspec

    from tasuki.fabric import dump_fabric

    text = msgspec.json.format(dump_fabric(fabric)) + b"\n"
    if out is None:
        typer.echo(text, nl=False)
        return
    out.write_bytes(text)
    sizes = f"{len(fabric.switches)} switches, {len(fabric.links)} links and {len(fabric.endpoints)} racks"
    typer.echo(f"Wrote {sizes} to {out}.")
