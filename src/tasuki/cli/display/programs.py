"""Cuts, traces, counters and registers."""

from collections.abc import Mapping, Sequence
from ipaddress import IPv4Address

from rich.text import Text

from tasuki import api
from tasuki.cli.display.words import Lines, counted, few, indented, plain, table

_FIRST_CELLS = 4


def explanation(shown: api.Explanation, *, is_submitted: bool = True) -> Lines:
    adds = "adds" if is_submitted else "would add"
    yield plain(
        f"Version {shown.version} of {shown.name} {adds} {shown.metadata_bytes} of the {shown.budget_bytes} "
        f"bytes allowed: a tag of {shown.tag_bytes}, and {shown.metadata_bytes - shown.tag_bytes} on its "
        "widest cut.",
        "bold",
    )
    held = [name for segment in shown.segments for name in segment.tables]
    repeats = ", and some are in more than one" if len(held) > len(set(held)) else ""
    tables, segments = counted(len(shown.tables), "table"), counted(len(shown.segments), "segment")
    yield f"It has {tables} in {segments}{repeats}."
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


def trace(shown: api.Trace) -> Lines:
    if shown.steps:
        rows = ((plain(step.source, "dim"), plain(step.switch or ""), _step(step)) for step in shown.steps)
        yield table(("SOURCE", "SWITCH", "STEP"), rows)
        yield ""
    for hop in shown.hops:
        yield Text.assemble(
            plain(hop.node, "bold"),
            ("" if hop.tag is None else f"  tag {hop.tag}", "dim"),
            "" if hop.segment is None else f"  runs segment {hop.segment}",
        )
        if hop.segment is not None and (hop.values or hop.carried):
            header = f" (header {hop.carried})" if hop.carried else ""
            yield indented(plain(f"carries {_pairs(hop.values)}{header}", "cyan"))
    drops, sends = ("drops", "sends") if shown.serves else ("would drop", "would send")
    if shown.drop:
        yield plain(f"Version {shown.version} {drops} it: {shown.dropped_by or shown.drop}.", "red")
    else:
        yield Text(f"Version {shown.version} {sends} it out of port {shown.out_port}, as:", "green")
        yield indented(Text(shown.frame or "", overflow="fold"))


def drop_sample(shown: api.DropSample) -> Lines:
    why = shown.dropped_by or shown.reason
    if shown.reason == "program" and not shown.dropped_by:
        why = "the program, by a meter, or by a register or an entry that has changed since"
    packets = counted(shown.packets, "packet")
    yield Text.assemble(
        plain(f"{packets} from port {shown.port}, dropped at {shown.switch}: "), plain(why, "red")
    )
    yield from headers(shown.headers)


def headers(parsed: Mapping[str, Mapping[str, int]], columns: int = 2) -> Lines:
    for header, fields in parsed.items():
        values = ", ".join(f"{name}={_number(f'{header}.{name}', value)}" for name, value in fields.items())
        yield indented(Text.assemble(plain(header, "bold"), plain(f"  {values}", "dim")), columns)


def _step(step: api.TraceStep) -> Text:
    words, lookup = plain(step.text), step.lookup
    if step.holds is not None:
        return Text.assemble(words, (": true", "green") if step.holds else (": false", "dim"))
    if lookup is None:
        return words
    outcome = (" hit", "green") if lookup.hit else (" miss", "yellow")
    lines = [Text.assemble(words, outcome, plain(f" → {_call(lookup)}"))]
    if lookup.key:
        lines.append(plain(f"  key    {_pairs(lookup.key)}", "dim"))
    if lookup.entry:
        priority = "" if lookup.priority is None else f", priority {lookup.priority}"
        lines.append(plain(f"  entry  {', '.join(lookup.entry.values())}{priority}", "dim"))
    return Text("\n").join(lines)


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
        (name, shown.rows.get(name, {}).get(c.index, str(c.index)), c.packets, c.size_bytes)
        for name, cells in shown.arrays.items()
        for c in cells
    ]
    index = "INDEX OR ROW" if shown.rows else ">INDEX"
    yield table(("COUNTER", index, ">PACKETS", ">BYTES"), rows) if rows else "No counter has counted yet."
    if shown.unreachable:
        yield plain(f"The latest counts of {few(shown.unreachable)} may be missing.", "yellow")
    if shown.losses:
        yield plain(
            f"Counts may have been lost {counted(shown.losses, 'time')}, with a failed switch.", "yellow"
        )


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
