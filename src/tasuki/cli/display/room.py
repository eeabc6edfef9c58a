"""How full the fabric is."""

from collections.abc import Mapping

from rich.text import Text

from tasuki import api
from tasuki.cli.display.fabric import HEADINGS
from tasuki.cli.display.words import Cell, Lines, facts, few, table

_UNITS: Mapping[api.Resource, str] = {
    "table_slots": "table slots",
    "sram_blocks": "SRAM blocks",
    "tcam_blocks": "TCAM blocks",
    "registers": "arrays",
}


def capacity(shown: api.Capacity) -> Lines:
    rows: list[list[Cell]] = [
        [_UNITS[name], _percent(each), each.used, each.held_back, each.left, each.limit]
        for name, each in shown.resources.items()
    ]
    yield table(("RESOURCE", ">FULL", ">USED", ">HELD BACK", ">LEFT", ">IN ALL"), rows)
    yield ""
    yield facts(
        ("idle switches", f"{shown.idle_switches:,} of {shown.switches:,}"),
        ("largest new program", f"at most {_amounts(shown.largest_program)}, with two copies"),
        ("largest segment", _amounts(shown.largest_segment)),
    )
    headings = [HEADINGS[name] for name in shown.resources]
    rows = [
        [d.name, d.switches, d.idle_switches, *map(_percent, d.resources.values())] for d in shown.domains
    ]
    yield from ("", table(("DOMAIN", ">SWITCHES", ">IDLE", *headings), rows))
    rows = [[t.name or "(operator)", t.deployments, *t.used.values()] for t in shown.tenants]
    if rows:
        yield from ("", table(("TENANT", ">DEPLOYMENTS", *headings), rows))
    yield ""
    yield from _losses(shown.losses)


def _losses(losses: tuple[api.Loss, ...]) -> Lines:
    rows: list[list[Cell]] = []
    for loss in losses:
        if any(harmed := (loss.ports_cut_off, loss.stopped, loss.without_room)):
            rows.append([f"{loss.kind} {loss.name}", *(few(names, 2) for names in harmed)])
    if rows:
        yield table(("LOSING", "CUTS OFF PORTS OF", "STOPS", "LEAVES NO ROOM TO REBUILD"), rows)
    yield Text(f"Losing any {'other' if rows else 'one'} domain or machine would strand nothing.", "dim")


def _percent(use: api.Use) -> str | None:
    return f"{use.used / use.limit:.0%}" if use.limit else None


def _amounts(amounts: Mapping[api.Resource, int]) -> str:
    return ", ".join(f"{amount:,} {_UNITS[name]}" for name, amount in amounts.items())
