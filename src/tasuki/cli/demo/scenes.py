"""The demo's output. Each function returns something to print, and prints nothing itself."""

import sys
import time
from collections.abc import Sequence
from pathlib import Path

from rich.console import Group, RenderableType
from rich.padding import Padding
from rich.table import Column, Table
from rich.text import Text

from tasuki import api
from tasuki.cluster.exercise import Account
from tasuki.emulator.traffic import TrafficTally
from tasuki.fabric import Fabric


def heading(title: str) -> Text:
    return Text(f"\n{title}", "bold cyan")


def done(what: str) -> Text:
    return Text(f"  {what}", "green")


def fabric(given: Fabric) -> Text:
    stages = max(switch.model.stages for switch in given.switches.values())
    return Text(
        f"  {len(given.switches)} switches of {stages} stages, {len(given.links)} links"
        f" and {len(given.endpoints)} racks."
    )


def page(link: str) -> Text:
    return Text.assemble("  Watch it at ", (link, "underline"))


def invitation(state: Path) -> Text:
    return Text.assemble(
        "  Or try ", (f"{Path(sys.executable).with_name('tasuki')} status --state {state}", "bold")
    )


def routes(deployments: Sequence[tuple[api.Deployment, api.Routes]]) -> RenderableType:
    legend = Column(Text("one of its routes, and [where segments run]"))
    table = Table("", "adds", legend, box=None, header_style="dim")
    for deployment, given in deployments:
        route = max(given.routes, key=lambda route: route.share)
        table.add_row(deployment.name, f"{deployment.metadata_bytes} bytes", _path(route))
    return Padding(table, (0, 1), expand=False)


def _path(route: api.Route) -> Text:
    visits = []
    for index, switch in enumerate(route.path):
        segments = ",".join(str(segment) for segment, at in enumerate(route.runs) if at == index)
        visits.append(Text(f"{switch}[{segments}]", "bold yellow") if segments else Text(switch))
    return Text(" > ", "dim").join(visits)


def event(given: api.Event) -> RenderableType:
    line = Table.grid(Column(style="dim", width=12), Column(width=11), Column())
    line.add_row(
        time.strftime("  %H:%M:%S", time.localtime(given.at_s)), given.deployment, Text(given.message)
    )
    return line


def edited(live_s: float, reprogrammed: int) -> Text:
    return done(f"Live after {live_s:.2f} s. Switches reprogrammed: {reprogrammed or 'none'}.")


def fate(destination: str, trace: api.Trace) -> Text:
    outcome = "be dropped" if trace.drop else f"leave by port {trace.out_port}"
    return Text(f"  A packet for {destination} would {outcome}.")


def running_count(total: TrafficTally) -> Text:
    return Text(f"sent {total.sent:,}   delivered {total.right:,}   mixed or mangled {total.wrong:,}")


def is_faultless(given: Account) -> bool:
    total = given.report.total
    return total.right > 0 and not (given.lost or given.unexplained or total.wrong or total.miscounted)


def account(given: Account, deployments: Sequence[api.Deployment], budget_bytes: int) -> RenderableType:
    titles = ("sent", "delivered", "dropped by\nits program", "lost", "mixed or\nmangled", "bytes\nadded")
    table = Table("", *(Column(title, justify="right") for title in titles), box=None, header_style="dim")
    for deployment in deployments:
        tally, drops = given.report.tallies[deployment.name], given.drops[deployment.name]
        figures = (tally.sent, tally.right, drops.get("program", 0), tally.lost(drops), tally.wrong)
        table.add_row(
            deployment.name, *(f"{n:,}" for n in figures), f"{deployment.metadata_bytes} of {budget_bytes}"
        )
    if is_faultless(given):
        verdict = done("No packet was lost, none met two versions, and no flow's count slipped.")
    else:
        slips = f"Counts that slipped: {given.report.total.miscounted}. Drops: {given.drops_by_reason}."
        verdict = Text("\n".join([f"  A promise was broken. {slips}", *given.report.examples]), "bold red")
    return Group(Padding(table, (0, 1, 1, 1), expand=False), verdict)
