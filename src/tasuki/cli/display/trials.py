"""Tests, replays, and the values that an edit adds to a packet."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from rich.text import Text

from tasuki import api
from tasuki.cli.display.programs import headers
from tasuki.cli.display.words import Lines, counted, few, indented, plain, reasons

if TYPE_CHECKING:
    from tasuki.client.testing import PacketTestReport

_MOST_GROWN_VALUES = 8


def tested_files(reports: Sequence["PacketTestReport"]) -> Lines:
    for report in reports:
        tests = counted(report.passed + report.failed, "test")
        if report.failed:
            yield plain(f"{report.name}: {report.failed:,} of {tests} failed.", "bold red")
            yield from reasons(report.reasons)
        else:
            yield plain(f"{report.name}: {tests} passed.", "green")


def grown(plan: api.Plan) -> str | None:
    """Say which values make a plan add more bytes, if it does."""
    if not (plan.before and plan.after and plan.after.metadata_bytes > plan.before.metadata_bytes):
        return None
    lines = []
    for value in plan.grown_values[:_MOST_GROWN_VALUES]:
        bits = f"{value.bits_before} → {value.bits} bits" if value.bits_before else counted(value.bits, "bit")
        way = f"from {few(value.writers, 2) or 'its arrival'} to {few(value.readers, 2) or 'the output'}"
        lines.append(f"{value.name} ({bits}), {way}")
    if len(lines) < len(plan.grown_values):
        lines.append(f"and {len(plan.grown_values) - len(lines)} more, which `tasuki explain FILE` lists")
    return "\n".join(lines) or "no value: fewer fit in the packet's spare bits, or another pass needs room"


def replay(shown: api.Replay) -> Lines:
    if not shown.packets:
        yield plain(f"No packet entered in {shown.duration_s:.1f} s, so nothing was replayed.", "yellow")
        return
    sample = f"{counted(shown.packets, 'packet')} sampled in {shown.duration_s:.1f} s"
    if shown.changed:
        share = _share(shown.changed, shown.packets)
        yield plain(f"Of {sample}, {shown.changed:,} ({share}) would change.", "bold yellow")
    else:
        yield plain(f"Of {sample}, the program would change none.", "green")
    for cause in shown.causes:
        share = f"{'about ' * cause.is_estimate}{_share(cause.packets, shown.packets)}"
        where = f" at {cause.source}" if cause.source else ""
        words = f": {cause.now}. In version {shown.live_version}, {cause.before}."
        yield indented(Text.assemble(plain(share + where, "bold"), plain(words)))
        yield indented(plain(f"This one, from port {cause.example.port}, {cause.example.effect}:"), 4)
        yield from headers(cause.example.headers, 6)
    if rest := shown.changed - sum(cause.packets for cause in shown.causes):
        yield indented(plain(f"{_share(rest, shown.packets)} change in rarer ways."))
    if shown.broken_checksums:
        broken = counted(shown.broken_checksums, "packet")
        yield plain(f"{broken} would leave with a wrong checksum, which hosts discard.", "bold red")
    if shown.too_big:
        yield plain(f"{counted(shown.too_big, 'packet')} would exceed the new tenant MTU.", "bold yellow")


def _share(part: int, whole: int) -> str:
    """Format a percentage, which shows as 100% only if `part` is the whole."""
    percent = 100 * part / whole
    return f"{percent if part == whole else min(percent, 99.9):.3g}%"
