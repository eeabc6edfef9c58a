"""Switches, endpoints, maintenance, captures and tenants."""

from collections.abc import Mapping, Sequence

from rich.text import Text

from tasuki import api
from tasuki.cli.display.words import (
    Cell,
    Lines,
    counted,
    facts,
    few,
    indented,
    moment,
    plain,
    reasons,
    state,
    table,
)

HEADINGS: Mapping[api.Resource, str] = {
    "stages": ">STAGES",
    "table_slots": ">TABLES",
    "sram_blocks": ">SRAM",
    "tcam_blocks": ">TCAM",
    "registers": ">ARRAYS",
    "route_entries": ">ROUTES",
}
_TAG_DIGITS = 4


def _use(use: api.Use) -> Text:
    return Text.assemble(str(use.used), (f"/{use.limit}", "dim"))


def switches(found: Sequence[api.Switch], *, with_idle: bool) -> Lines:
    listed = [s for s in found if with_idle or s.deployments or s.state != "in_service"]
    rows: list[list[Cell]] = [
        [s.name, state(s.state), *(_use(s.resources[name]) for name in HEADINGS), few(s.deployments, 3)]
        for s in listed
    ]
    if rows:
        yield table(("SWITCH", "STATE", *HEADINGS.values(), "RUNS"), rows)
    if idle := len(found) - len(listed):
        yield Text(
            f"{counted(idle, 'switch', 'switches')} in service with nothing to run: --all lists them.", "dim"
        )


def switch(shown: api.SwitchDetail) -> Lines:
    retired = "; retired tables stay until it is next reprogrammed" if shown.resources["stages"].used else ""
    yield facts(
        ("name", f"{shown.name}, of model {shown.model}, in domain {shown.domain}"),
        ("state", state(shown.state)),
        ("P4Runtime", f"{shown.p4runtime}, device {shown.device_id}"),
        ("reprogrammed", counted(shown.reprogram_count, "time")),
        ("runs", ", ".join(shown.deployments) or ("nothing" + retired)),
        ("routes", _use(shown.resources["route_entries"])),
    )
    yield from reasons(shown.blocked)
    if shown.stages:
        yield ""
        rows: list[list[Cell]] = [[n, *map(_use, stage.values())] for n, stage in enumerate(shown.stages)]
        yield table((">STAGE", *(HEADINGS[name] for name in shown.stages[0])), rows)


def links(found: Sequence[api.LinkLoad]) -> Lines:
    rows = [
        (
            e.a,
            e.b,
            f"{e.reserved_mbps:,.2f}",
            f"{e.measured_mbps:,.2f}",
            f"{e.mbps:,.0f}",
            f"{e.fullness:.0%}",
        )
        for e in found
    ]
    headings = "FROM", "TO", ">RESERVED", ">MEASURED", ">OF MBIT/S", ">FULL"
    yield table(headings, rows) if rows else "No link carries or reserves anything."


def endpoints(found: Sequence[api.Endpoint]) -> Lines:
    rows = ((each.name, state(each.state), each.vxlan, ", ".join(each.switches)) for each in found)
    yield table(("ENDPOINT", "STATE", "VXLAN", "SWITCHES"), rows)


def drain_progress(shown: api.Maintenance) -> str:
    settled = {*shown.drained, *(each.switch for each in shown.blocked)}
    waiting = few([name for name in shown.switches if name not in settled], 3) or "its links"
    return f"{shown.name}: {drained_share(shown)}, waiting for traffic to leave {waiting}"


def drained_share(shown: api.Maintenance) -> str:
    return (
        f"{len(shown.drained) + len(shown.drained_links)} of {len(shown.switches) + len(shown.links)} drained"
    )


def maintenance(shown: api.Maintenance) -> Lines:
    progress = f": {drained_share(shown)}."
    yield Text.assemble(plain(f"Maintenance {shown.name} is "), state(shown.state), progress)
    if shown.drained:
        yield plain(f"May be powered off: {', '.join(shown.drained)}")
    if shown.drained_links:
        yield plain(f"May be unplugged: {'; '.join(f'{link.a},{link.b}' for link in shown.drained_links)}")
    yield from reasons(shown.links_blocked)
    yield from _blocked(shown.blocked, "stays in service, and is tried again")
    yield plain(f"End it with `tasuki undrain {shown.name}`.", "dim")


def maintenance_plan(shown: api.MaintenancePlan) -> Lines:
    total = len(shown.drained) + len(shown.blocked)
    share = f"{len(shown.drained)} of {counted(total, 'switch', 'switches')}" if total else "All of it"
    yield Text(f"{share} would be drained.", "bold")
    yield indented(
        facts(("copies moved", few(shown.moved) or "none"), ("detoured", few(shown.detoured) or "nobody"))
    )
    if shown.fullest_links:
        fullest = (f"{each.a} to {each.b} {each.fullness:.0%}" for each in shown.fullest_links)
        yield indented(facts(("fullest links", ", ".join(fullest))))
    if shown.degraded:
        yield plain(f"These would lack a spare copy at first: {', '.join(shown.degraded)}", "yellow")
    yield from _blocked(shown.blocked, "would be blocked")
    for name, why in shown.stuck.items():
        yield plain(f"The copies of {name} have nowhere to go:", "yellow")
        yield from reasons(why, "yellow")
    for name, why in shown.stranded.items():
        yield plain(f"{name} would drop the packets of {counted(len(why), 'pair')} of ports:", "red")
        yield from reasons(why[:1])
    yield Text("Nothing has changed.", "dim")


def waves(found: Sequence[Sequence[str]], blocked: Sequence[api.BlockedSwitch], *, is_dry_run: bool) -> Lines:
    switches = counted(sum(map(len, found)), "switch", "switches")
    verb = "would go" if is_dry_run else "went"
    yield Text(f"{switches} {verb} through maintenance, in {counted(len(found), 'wave')}.", "bold")
    if is_dry_run and found:
        yield table((">WAVE", "SWITCHES"), ((n, ", ".join(wave)) for n, wave in enumerate(found, 1)))
    yield from _blocked(blocked, "cannot be drained safely, even alone")


def _blocked(found: Sequence[api.BlockedSwitch], verdict: str) -> Lines:
    for each in found:
        yield plain(f"{each.switch} {'is down, and not drained' if each.is_down else verdict}:", "red")
        yield from reasons(each.reasons)


def packets(found: Sequence[api.CapturedPacket]) -> Lines:
    rows = [_packet(packet, found[0].time_s) for packet in found]
    headings = (">SECONDS", "TO", "DEPLOYMENT", ">VERSION", ">TAG", "CARRIED", ">FRAME BYTES")
    yield table(headings, rows) if rows else "No packet crossed the link."


def _packet(packet: api.CapturedPacket, start_s: float) -> tuple[Cell, ...]:
    frame_at = _TAG_DIGITS + 2 * packet.carried_bytes
    return (
        f"{packet.time_s - start_s:.6f}",
        packet.receiver,
        packet.deployment,
        packet.version,
        str(int(packet.data[:_TAG_DIGITS], 16)),
        packet.data[_TAG_DIGITS:frame_at],
        len(packet.data[frame_at:]) // 2,
    )


def tenants(found: Sequence[api.Tenant]) -> Lines:
    rows = [
        (
            each.name,
            f"{each.deployments}/{each.most_deployments}",
            f"{each.link_share:.0%} / {each.room_share:.0%}",
            ", ".join(f"{vnis.first}-{vnis.last}" for vnis in each.vnis),
            "any" if each.endpoints is None else few(each.endpoints),
            "default" if each.senders is None else few(each.senders),
            "default" if each.receivers is None else few(each.receivers),
        )
        for each in found
    ]
    headings = ("TENANT", ">DEPLOYMENTS", ">LINKS / ROOM", "VNIS", "ENDPOINTS", "SENDERS", "RECEIVERS")
    yield table(headings, rows) if rows else "There are no tenants."
    yield from (warning for each in found for warning in each.warnings)


def tokens(found: Sequence[api.Token]) -> Lines:
    rows = [
        (
            each.name,
            each.role,
            each.author,
            moment(each.created_s),
            moment(each.expires_s) if each.expires_s else "never",
        )
        for each in found
    ]
    yield (
        table(("TOKEN", "ROLE", "MADE BY", "MADE", "EXPIRES"), rows) if rows else "There are no named tokens."
    )
