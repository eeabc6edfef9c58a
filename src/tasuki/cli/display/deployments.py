"""Deployments, plans and rollouts."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from rich.text import Text

from tasuki import api
from tasuki.cli.display import trials
from tasuki.cli.display.fabric import drained_share
from tasuki.cli.display.hardware import machine_outage
from tasuki.cli.display.words import (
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
from tasuki.client.changes import DiffLine, drift_in_words

_SOURCE_LINES_IN_A_PLAN = 40
_MEANINGS = {
    "program": "the program's own verdict",
    "too_many_passes": "it needed more passes through the program than max_passes allows",
    "clone_lost": "a clone's values were lost from their stash, or it could not be parsed again",
    "no_such_port": "the program chose a port that the deployment lacks",
    "too_big": "longer than the tenant's MTU",
    "no_path": "no path with all the program's segments was left",
    "link_overload": "a link was full",
    "switch_failure": "lost with a node that failed; an upper bound",
    "engine_fault": "a switch could not run it, which is a bug of Tasuki's",
    "overtaken": "held up by a failure until a later packet had met its register",
    "unknown_vni": "no port at that endpoint has the VNI",
    "unknown_tag": "its routes were gone",
    "malformed": "not VXLAN, cut short, or from a host that is not among its tenant's senders",
    "endpoint_overload": "hosts sent faster than their endpoint could read",
    "too_late": "so long on its way that the entries it had begun with were gone",
    "cpu_over_rate": "delivered to the CPU port, but beyond the rate of packet-ins",
    "cpu_unread": "delivered to the CPU port, but a controller did not get it",
    "over_demand": "beyond its declared demand, with no capacity to spare",
    "fabric_overload": "shed where it entered, since a switch could not keep up",
}


@dataclass(frozen=True, slots=True)
class Overview:
    """A tenant sees neither the cluster nor its maintenance."""

    caller: api.Caller
    cluster: api.Cluster | None
    maintenance: Sequence[api.Maintenance]
    deployments: Sequence[api.Deployment]


def overview(shown: Overview) -> Lines:
    if shown.cluster:
        yield from _cluster(shown.cluster, shown.maintenance)
        for machine in shown.cluster.machines_down:
            yield from machine_outage(machine)
    elif tenant := shown.caller.tenant:
        yield f"Tenant {tenant.name} has {tenant.deployments} of its {tenant.most_deployments} deployments."
    yield ""
    if not shown.deployments:
        yield "Nothing is deployed. Begin with `tasuki apply FILE`."
        return
    yield table(
        (
            "NAME",
            "STATE",
            "HEALTH",
            ">VERSION",
            ">SEGMENTS",
            ">BYTES",
            ">MTU",
            ">DELIVERED",
            ">DROPPED",
            ">AGE",
        ),
        (
            (
                d.name,
                state(d.shown_state),
                d.health and state(d.health),
                _version(d),
                d.segments,
                d.metadata_bytes,
                str(d.tenant_mtu_bytes),
                d.delivered,
                sum(d.drops.values()),
                _age(d),
            )
            for d in shown.deployments
        ),
    )
    for each in shown.deployments:
        if each.waiting_for:
            yield plain(f"{each.name} is waiting for {each.waiting_for}.", "yellow")
            yield from reasons(each.blocked)
        if each.serving:
            yield from _ailments(each)
        if each.stale_counts_s or each.count_gaps:
            yield plain(f"The counts of {each.name} are {_soundness(each)}.", "yellow")


def _ailments(shown: api.Deployment) -> Lines:
    for reason in shown.health_reasons:
        yield plain(reason.message, "red" if shown.health == "down" else "yellow")


def _cluster(cluster: api.Cluster, maintenance: Sequence[api.Maintenance]) -> Lines:
    alive = sum(controller.alive for controller in cluster.controllers)
    answering = f"{alive} of {len(cluster.controllers)} controllers answer it"
    changing = None
    if change := cluster.fabric_change:
        changing = plain(f"the fabric waits for {change.waiting_for}", "red" if change.blocked else "yellow")
    down = [failure.name for failure in cluster.failures]
    states = (Text.assemble(f"{n:,} ", state(name)) for name, n in cluster.switches.items() if n)
    yield facts(
        ("fabric", f"{cluster.fabric}, with a budget of {cluster.budget_bytes} bytes"),
        ("control", f"{cluster.leader} is the leader, and {answering}"),
        ("switches", Text(", ").join(states)),
        ("down", plain(few(down, 12), "red") if down else None),
        ("changing", changing),
        ("upgrading", few(cluster.upgrading)),
        ("stopped", plain("by the operator: it carries no traffic", "red") if cluster.stopped else None),
        ("frozen", cluster.frozen and plain(cluster.frozen, "red")),
        *(
            (
                "maintenance",
                Text.assemble(plain(f"{m.name}: "), state(m.state), f", {drained_share(m)}"),
            )
            for m in maintenance
        ),
    )


def _age(counts: api.Deployment | api.Drops) -> str:
    return "unknown" if counts.counts_age_s is None else f"{math.ceil(counts.counts_age_s)} s"


def _soundness(counts: api.Deployment | api.Drops) -> str:
    """Say how old some counts are, and whether they lack packets for good."""
    age = "of unknown age" if counts.counts_age_s is None else f"up to {_age(counts)} old"
    if not counts.count_gaps:
        return age
    return f"{age}, and inexact: crashes or restores have left {counted(counts.count_gaps, 'gap')}"


def _version(shown: api.Deployment) -> str:
    if shown.live_version == shown.version:
        return str(shown.version)
    return f"{shown.live_version or 'none'} → {shown.version}"


def _reach(shown: api.Deployment) -> str:
    ports = ", ".join(f"port {number}" for number in shown.unreachable_ports)
    return f"{ports}; version {shown.reachable_version} is live at all others"


def deployment(shown: api.Deployment, routes: api.Routes) -> Lines:
    yield facts(
        ("name", shown.name),
        ("tenant", shown.tenant),
        ("state", state(shown.shown_state)),
        ("health", shown.health and state(shown.health)),
        ("version", _version(shown)),
        ("out of reach", plain(_reach(shown), "red") if shown.unreachable_ports else None),
        ("waiting for", shown.waiting_for),
        ("adds", f"{shown.metadata_bytes} bytes, so frames may have {shown.tenant_mtu_bytes}"),
        ("budget", shown.budget_bytes and f"{shown.budget_bytes} bytes"),
        ("runs as", f"{counted(shown.segments, 'segment')}, on {', '.join(shown.hosts)}"),
        ("ports", ", ".join(f"{port.port} at {port.endpoint} (VNI {port.vni})" for port in routes.ports)),
        (
            "packets",
            f"{shown.entered:,} entered, {shown.replicated:,} replicated, {shown.delivered:,} delivered",
        ),
        (
            "entered or replicated",
            f"{shown.entered_or_replicated:,} more" if shown.entered_or_replicated else "",
        ),
        ("dropped", ", ".join(f"{count:,} {reason}" for reason, count in shown.drops.items())),
        (
            "fate unknown",
            f"{shown.unknown_fate:,} of those under switch_failure" if shown.unknown_fate else None,
        ),
        ("waiting", counted(shown.waiting, "packet") if shown.waiting else None),
        ("late", f"{shown.late:,} may have arrived out of order" if shown.late else None),
        ("digests lost", ", ".join(f"{count:,} {reason}" for reason, count in shown.lost_digests.items())),
        (
            "queued",
            f"{counted(shown.queued_packet_ins, 'packet-in')} and {counted(shown.queued_digests, 'digest')}"
            " wait for a controller"
            if shown.queued_packet_ins or shown.queued_digests
            else None,
        ),
        ("counts", plain(_soundness(shown), "yellow" if shown.stale_counts_s or shown.count_gaps else "")),
        (
            "registers",
            f"writes may have been lost {counted(shown.register_losses, 'time')}"
            if shown.register_losses
            else None,
        ),
    )
    if carrying := [route for route in routes.routes if route.share]:
        yield ""
        heading = "DETOUR" if routes.detoured else "ROUTE"
        rows = ((f"{r.from_port} → {r.to_port}", f"{r.share:.0%}", _path(r)) for r in carrying)
        yield table(("PORTS", ">SHARE", f"{heading}, WITH [SEGMENTS]"), rows)
    warned = {each.message for each in shown.warnings}
    yield from reasons([each for each in shown.health_reasons if each.message not in warned], "yellow")
    yield from reasons(shown.stranded)
    yield from reasons(shown.warnings, "yellow")


def _path(route: api.Route) -> Text:
    visits = []
    for at, switch in enumerate(route.path):
        here = [segment for segment, where in enumerate(route.runs) if where == at]
        visits.append(plain(f"{switch}[{here[route.way % len(here)]}]", "bold") if here else plain(switch))
    return Text(" ").join(visits)


def refusal(name: str, found: Sequence[api.Reason]) -> Lines:
    yield plain(f"{name} is refused. Nothing has changed.", "bold red")
    yield from reasons(found)


def differences(found: Sequence[DiffLine], *, most_lines: int | None = None) -> Lines:
    """`most_lines` is for each source file."""
    colours = {"+": "green", "-": "red", "~": "yellow"}
    for change in found:
        detail = f": {change.detail}" if change.detail else ""
        yield indented(plain(f"{change.sign} {change.subject}{detail}", colours[change.sign]))
        for line in change.lines[:most_lines]:
            yield indented(plain(line.expandtabs(4), colours.get(line[0], "dim")), 6)
        if (left_out := len(change.lines) - len(change.lines[:most_lines])) > 0:
            yield indented(plain(f"and {counted(left_out, 'more line')}", "dim"), 6)
    if not found:
        yield indented(plain("no change to its program, entries or ports", "dim"))


def plan(shown: api.Plan, changes: Sequence[DiffLine], *, is_unchanged: bool = False) -> Lines:
    if shown.after is None:
        yield plain(f"{shown.name} would be refused.", "bold red")
        yield from reasons(shown.reasons)
        return
    footprints = [each for each in (shown.before, shown.after) if each]

    def change(figure: Callable[[api.Footprint], int]) -> str:
        return " → ".join(str(figure(each)) for each in footprints)

    condition = " only with --force, since it is unchanged" if is_unchanged else ""
    yield plain(f"{shown.name} would go to version {shown.version}{condition}.", "bold")
    if shown.base_version and (changes or not shown.drift):
        yield from differences(changes, most_lines=_SOURCE_LINES_IN_A_PLAN)
    if shown.drift:
        yield indented(plain("Written rows stay, so its entries would differ from the file's:", "yellow"))
        yield from (indented(plain(f"! {line}", "yellow")) for line in drift_in_words(shown.drift))
    if shown.discarded_rows:
        discarded = counted(shown.discarded_rows, "written row")
        yield indented(plain(f"It would discard {discarded}, which an undo would bring back.", "yellow"))
    waves = f", after {counted(shown.waves, 'wave')} of reprogramming" if shown.waves else ""
    yield indented(
        facts(
            (
                "bytes added",
                f"{change(lambda each: each.metadata_bytes)} of {shown.budget_bytes}",
            ),
            ("newly carried", trials.grown(shown)),
            ("tenant MTU", change(lambda each: each.tenant_mtu_bytes)),
            ("segments", change(lambda each: each.segments)),
            ("switches to drain", few(shown.switches_to_drain) or "none"),
            ("detoured", few(shown.detoured) or "nobody"),
            ("live in", f"about {shown.expected_s:.1f} s{waves}"),
        )
    )
    for move in shown.moves:
        how = "be split again and move" if move.split_again else "move"
        where = f"to {few(move.switches)}" if move.switches else "its routes"
        yield plain(f"To make room, {move.name or 'another deployment'} would first {how} {where}.", "yellow")
    yield from reasons(shown.warnings, "yellow")
    if shown.replay:
        yield from trials.replay(shown.replay)
    if not is_unchanged:
        advice = f"Go ahead with `tasuki apply FILE --base-version {shown.base_version}`."
    elif shown.drift:
        advice = "To make a table equal to the file, list it under `owned_tables` there."
    else:
        advice = "There is nothing to apply."
    yield plain(f"Nothing has changed. {advice}", "dim")


def rollout(shown: api.Deployment, version: api.Version, steps: Sequence[api.Event]) -> Lines:
    began_s = version.arrived_s or version.acknowledged_s
    yield table((">AFTER", "STEP"), ((f"{e.at_s - began_s:.2f} s", e.message) for e in steps))
    if version.phases_s:
        spent = ", ".join(f"{phase} {seconds:.2f}" for phase, seconds in version.phases_s.items())
        yield plain(f"Seconds since the request arrived: {spent}.")
    if version.others_detoured:
        yield plain(f"Other deployments that took a detour for it: {version.others_detoured}.")
    if shown.waiting_for:
        yield plain(f"Version {shown.version} of {shown.name} is waiting for {shown.waiting_for}.", "yellow")
        yield from reasons(shown.blocked)
    else:
        yield plain(f"Version {shown.version} of {shown.name} is live on all its copies.", "green")


def versions(found: Sequence[api.Version]) -> Lines:
    yield table(
        (">VERSION", "ACKNOWLEDGED", "BY", ">BYTES", ">LIVE AFTER", "MESSAGE"),
        (
            (
                v.number,
                moment(v.acknowledged_s),
                v.author,
                v.metadata_bytes,
                f"{v.live_s - (v.arrived_s or v.acknowledged_s):.2f} s" if v.live_s else None,
                f"{v.message} (Discarded {counted(v.discarded_rows, 'written row')}.)".strip()
                if v.discarded_rows
                else v.message,
            )
            for v in found
        ),
    )


def deleted(found: Sequence[api.DeletedDeployment]) -> Lines:
    rows = [
        (each.name, each.version, moment(each.deleted_s), each.author, moment(each.expires_s))
        for each in found
    ]
    yield (
        table(("NAME", ">VERSION", "DELETED", "BY", "KEPT UNTIL"), rows)
        if rows
        else "No deletion can be undone."
    )


def drops(found: Sequence[api.Drops]) -> Lines:
    rows = [(row.deployment, row.reason, row.packets, _age(row), _MEANINGS.get(row.reason)) for row in found]
    headings = "DEPLOYMENT", "REASON", ">PACKETS", ">AGE", "MEANING"
    yield table(headings, rows) if rows else "No packet was dropped."
    for name, row in {row.deployment: row for row in found if row.count_gaps}.items():
        yield plain(f"The counts of {name} are {_soundness(row)}.", "yellow")
