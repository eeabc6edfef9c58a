"""Changes of the fabric, and machines."""

from collections.abc import Mapping, Sequence

from rich.text import Text

from tasuki import api
from tasuki.cli.display.words import Lines, few, plain, reasons, state, table


def fabric_plan(shown: api.FabricPlan) -> Lines:
    if shown.is_unchanged:
        yield "The cluster has this fabric already."
        return
    nodes = {*shown.added_switches, *shown.added_racks, *shown.retired_switches, *shown.retired_racks}
    rows = [
        ("+", "switches", shown.added_switches, "green"),
        ("+", "racks", shown.added_racks, "green"),
        ("+", "links", _links_between_others(shown.added_links, nodes), "green"),
        ("~", "models", [f"{each.switch} ({each.old} → {each.new})" for each in shown.remodelled], "yellow"),
        ("~", "speeds", list(map(_speed, shown.resized_links)), "yellow"),
        ("-", "switches", shown.retired_switches, "red"),
        ("-", "racks", shown.retired_racks, "red"),
        ("-", "links", _links_between_others(shown.retired_links, nodes), "red"),
    ]
    for sign, what, names, colour in rows:
        if names:
            yield plain(f"{sign} {what}: {few(names)}", colour)
    yield plain(f"In all: {shown.summary}.", "bold")
    if shown.reasons:
        yield from fabric_refusal(shown.reasons)
        return
    yield plain(f"Placed again first: {few(shown.moved)}." if shown.moved else "No deployment has to move.")
    yield from reasons(shown.warnings, "yellow")


def _links_between_others(links: Sequence[api.LinkEnds], nodes: set[str]) -> list[str]:
    """List the links that do not touch `nodes`, since an added or removed node's links need no mention."""
    return [f"{link.a},{link.b}" for link in links if nodes.isdisjoint((link.a, link.b))]


def _speed(link: api.SpeedChange) -> str:
    return f"{link.a},{link.b} ({link.old_mbps:g} → {link.new_mbps:g} Mbit/s)"


def fabric_refusal(found: Sequence[api.Reason]) -> Lines:
    yield Text("This would break a deployment, and is refused. Nothing has changed.", "red")
    yield from reasons(found)


def fabric_change(shown: api.FabricChange) -> Lines:
    if shown.state == "done":
        yield "No change of the fabric is under way."
        return
    yield plain(
        f"The fabric is changing ({shown.summary or 'almost done'}). It waits for {shown.waiting_for}."
    )
    if shown.blocked:
        yield from reasons(shown.blocked)
        yield Text("It is tried again and again. To undo it, apply the fabric from before.", "dim")


def machines(found: Sequence[api.Machine]) -> Lines:
    rows = (
        (
            each.name,
            state(each.state),
            f"{len(each.nodes) - each.nodes_down:,}/{len(each.nodes):,}",
            each.version,
            each.layout,
            ", also ".join(each.secrets),
            len(each.outdated) or None,
            each.waiting_for,
        )
        for each in found
    )
    yield table(
        ("MACHINE", "STATE", ">NODES UP", "VERSION", "LAYOUT", "SECRETS", ">TO RESTART", "WAITING FOR"), rows
    )
    for each in found:
        if each.state in ("silent", "off") or each.silent_s:
            yield from machine_outage(each)
        yield from reasons(each.blocked)


def machine_outage(shown: api.Machine) -> Lines:
    """Say what is wrong with a machine, and what to run."""
    name, since = shown.name, f" for {shown.silent_s:.0f} s" if shown.silent_s else ""
    lost = f", with {few(shown.control)}" if shown.control else ""
    if shown.state == "off":
        then = f"tasuki machines drain {name}" if shown.nodes else f"tasuki cluster remove {name}"
        yield plain(
            f"Machine {name} is off{lost}. Nothing waits for it. Start it, or run `{then}`.", "yellow"
        )
    elif shown.off_in_s:
        yield plain(f"Machine {name} is said to be off, which counts in {shown.off_in_s:.0f} s.", "yellow")
    elif shown.state == "silent":
        yield plain(
            f"Machine {name} has been silent{since}{lost}. If it is off, run `tasuki machines off {name}`.",
            "red",
        )
    elif shown.silent_s:
        yield plain(f"Machine {name} runs, but its supervisor has not reported{since}.", "yellow")
    else:
        yield plain(f"Machine {name} answers, so it is not given up.")


def move(shown: api.Move, moved: Mapping[str, str], racks: Sequence[api.Endpoint]) -> Lines:
    """`moved` has the machines of the nodes that have arrived, and `racks` the racks among them."""
    for machine in sorted(set(moved.values())):
        yield plain(f"Now on machine {machine}: {few([node for node in moved if moved[node] == machine])}.")
    for rack in racks:
        yield plain(f"{rack.name} takes VXLAN at {rack.vxlan}.")
    if shown.waiting_for:
        yield plain(f"Yet to move: {few(list(shown.targets))}. That waits for {shown.waiting_for}.")
    elif not moved:
        yield "No node has moved."
    if shown.blocked:
        yield from reasons(shown.blocked)
        yield Text("It is tried again and again. `tasuki machines cancel` ends it.", "dim")
    if shown.staying:
        yield Text("These nodes stay:", "yellow")
        yield from reasons(shown.staying, "yellow")
