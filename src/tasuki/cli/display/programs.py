"""Cuts, traces, counters and registers."""

from collections.abc import Sequence
from ipaddress import IPv4Address

from rich.text import Text

from tasuki import api
from tasuki.cli.display.words import Lines, counted, few, indented, plain, table

_FIRST_CELLS = 4


def explanation(shown: api.Explanation) -> Lines:
    yield plain(
        f"Version {shown.version} of {shown.name} adds {shown.metadata_bytes} of the {shown.budget_bytes} "
        f"bytes allowed: a tag of {shown.tag_bytes}, and {shown.metadata_bytes - shown.tag_bytes} on its "
        "widest cut.",
        "bold",
    )
    for segment in shown.segments:
        yield ""
        yield from _segment(segment, is_last=segment is shown.segments[-1])
    if shown.savings:
        yield ""
        yield Text("What would save most, each on top of the last, if the cuts stay put", "bold")
        rows = ((s.value.name, s.metadata_bytes_after, s.advice) for s in shown.savings)
        yield indented(table(("WITHOUT", ">BYTES", "HOW"), rows))


def _segment(segment: api.Segment, *, is_last: bool) -> Lines:
    yield Text.assemble(
        (f"Segment {segment.index}", "bold"),
        f": {counted(len(segment.tables), 'table')}",
        f" in {segment.sram_blocks} SRAM and {segment.tcam_blocks} TCAM blocks",
        plain(f", on {few([host.switch for host in segment.hosts])}"),
    )
    glue = counted(segment.glue_tables, "glue table")
    bits_held = f"{segment.header_bits:,} bits of headers and {segment.metadata_bits:,} of metadata"
    yield indented(Text(f"free here, but not on hardware: {glue}, {bits_held}", "dim"))
    if is_last:
        return
    bits = sum(value.bits for value in segment.carried)
    fitted = ", by sharing bits or using spare ones in the packet" if bits > 8 * segment.carried_bytes else ""
    yield indented(Text(f"hands on {bits} bits in {counted(segment.carried_bytes, 'byte')}{fitted}", "cyan"))
    rows = [
        (value.name, value.bits, few(value.writers, 3) or "(arrival)", few(value.readers, 3) or "(output)")
        for value in segment.carried
    ]
    if rows:
        yield indented(table(("VALUE", ">BITS", "WRITTEN BY", "READ BY"), rows))


def trace(shown: api.Trace, *, misses: bool) -> Lines:
    for hop in shown.hops:
        yield Text.assemble(
            plain(hop.node, "bold"),
            ("" if hop.tag is None else f"  tag {hop.tag}", "dim"),
            "" if hop.segment is None else f"  runs segment {hop.segment}",
        )
        if hop.segment is not None:
            yield from _visit(hop, misses=misses)
    if shown.drop:
        yield Text(f"Version {shown.version} drops it: {shown.drop}.", "red")
    else:
        yield Text(f"Version {shown.version} sends it out of port {shown.out_port}, as:", "green")
        yield indented(Text(shown.frame or "", overflow="fold"))


def _visit(hop: api.Hop, *, misses: bool) -> Lines:
    listed = [lookup for lookup in hop.lookups if lookup.hit or misses]
    rows = [(each.table, _outcome(each), f"{_pairs(each.key)} → {_call(each)}".strip()) for each in listed]
    if rows:
        yield indented(table(("", "", ""), rows))
    if unlisted := len(hop.lookups) - len(listed):
        yield indented(Text(f"{counted(unlisted, 'table')} took the default action", "dim"))
    if hop.values or hop.carried:
        header = f" (header {hop.carried})" if hop.carried else ""
        yield indented(plain(f"carries {_pairs(hop.values)}{header}", "cyan"))


def _outcome(lookup: api.Lookup) -> Text:
    return Text("hit", "green") if lookup.hit else Text("miss", "dim")


def _call(lookup: api.Lookup) -> str:
    return f"{lookup.action}({_pairs(lookup.arguments)})" if lookup.action else "no action"


def _pairs(values: dict[str, int]) -> str:
    return ", ".join(f"{name}={_number(name, value)}" for name, value in values.items())


def _number(name: str, value: int) -> str:
    """Anything wider than a port number is likelier an address or a hash than a quantity."""
    if value.bit_length() <= 16:
        return str(value)
    return str(IPv4Address(value)) if "ipv4." in name and value.bit_length() <= 32 else f"{value:#x}"


def _cell(value: int) -> str:
    return str(value) if value.bit_length() <= 64 else f"{value:#x}"


def counters(shown: api.Counters) -> Lines:
    rows = [
        (name, str(c.index), c.packets, c.size_bytes) for name, cells in shown.arrays.items() for c in cells
    ]
    yield table(("COUNTER", ">INDEX", ">PACKETS", ">BYTES"), rows) if rows else "No counter has counted yet."
    if shown.unreachable:
        yield plain(f"The latest counts of {few(shown.unreachable)} may be missing.", "yellow")


def registers(found: Sequence[api.Register], *, in_full: bool) -> Lines:
    if not found:
        yield "The version that serves has no registers."
    for register in found:
        owner = f"on {register.owner}" if register.owner else "with no owner at present"
        yield Text.assemble(
            plain(register.name, "bold"),
            plain(f": {register.size:,} cells of {counted(register.width_bits, 'bit')}, {owner}"),
            (f"; {len(register.cells):,} are not 0"),
        )
        cells = sorted(register.cells.items())[: None if in_full else _FIRST_CELLS]
        if cells:
            yield indented(
                table((">INDEX", ">VALUE"), ((str(index), _cell(value)) for index, value in cells))
            )
        if len(cells) < len(register.cells):
            yield indented(Text("Name it to see the rest.", "dim"))
