"""Runs one packet through a version's program and entries, as if on one big switch."""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from itertools import islice

from tasuki import p4
from tasuki.fabric import Service
from tasuki.p4.entries import IndexedRows

MOST_COPIES = 1024
"""The most copies of one packet that are followed."""
_FEWEST_ROWS_TO_INDEX = 64

Passes = tuple[p4.PacketOutcome, ...]
"""What becomes of one copy of a packet, in each of its passes."""


def copies_of(
    interpreter: p4.Interpreter,
    port: int,
    frame: bytes,
    max_passes: int,
    now_us: int = 0,
    *,
    trace: bool = True,
) -> Iterator[Passes]:
    """Yield a packet's copies in the order in which a switch makes them. Most packets have just one."""
    for outcome in interpreter.process_copies(port, frame, now_us=now_us, trace=trace):
        if outcome.port == p4.PASS_PORT and outcome.frame and max_passes > 1:
            passes_left = max_passes - 1
            for later in copies_of(
                interpreter, p4.PASS_PORT, outcome.frame, passes_left, now_us, trace=trace
            ):
                yield outcome, *later
        else:
            yield (outcome,)


class Unsplit:
    """`document` is p4c's JSON of the `program`, and `label` is what messages call this version."""

    def __init__(
        self, label: str, document: bytes, program: p4.Program, entries: p4.Entries, service: Service
    ) -> None:
        self.label, self.document, self.program, self.entries = label, document, program, entries
        self.ports = frozenset(port.port for port in service.ports)
        self.max_passes = service.passes(
            can_ask_for_more=p4.envelope_bytes(program) > 0,
            parses_clones_again=p4.parses_clones_again(program),
        )
        self.nodes = {node.name: node for node in program.nodes()}
        self._indexes: dict[str, _RowIndex] = {}

    @cached_property
    def excerpts(self) -> Mapping[str, p4.SourceExcerpt]:
        """The source of each node for which p4c has noted any."""
        return p4.map_source(self.document).nodes

    def run(
        self, port: int, frame: bytes, state: p4.ArrayState, *, now_us: int = 0, trace: bool = False
    ) -> list[Passes]:
        """Return a packet's copies. A register that `state` lacks starts from its presets."""
        interpreter = _IndexedInterpreter(self.program, self.entries, state, self._indexes)
        copies = copies_of(interpreter, port, frame, self.max_passes, now_us, trace=trace)
        return list(islice(copies, MOST_COPIES))

    def delivered(self, copies: Sequence[Passes]) -> list[p4.PacketOutcome]:
        """List the copies that leave by one of the deployment's ports."""
        return [passes[-1] for passes in copies if passes[-1].port in self.ports]

    def fate(self, copies: Sequence[Passes]) -> str:
        """Say what becomes of a packet, such as "leaves by port 2"."""
        if delivered := self.delivered(copies):
            return f"leaves by {ports_in_words([outcome.port or 0 for outcome in delivered])}"
        port = next((passes[-1].port for passes in copies if not passes[-1].dropped), None)
        if port is None:
            return "is dropped"
        if port == p4.PASS_PORT:
            return "needs more passes than `max_passes` allows"
        return f"goes to port {port}, which the deployment does not have"


def fields_in(program: p4.Program, outcome: p4.PacketOutcome) -> dict[str, int]:
    """Return the fields of the headers with which a packet leaves, by "header.field"."""
    fields, start = {}, 0
    for name, size_bytes in outcome.emitted:
        header, data = program.headers[name], outcome.frame[start : start + size_bytes]
        start += size_bytes
        packed, bits_left = int.from_bytes(data), 8 * len(data)
        for field, kind in header.fields.items():
            bits = 8 * size_bytes - header.fixed_bits if kind.varbit else kind.bits
            bits_left -= bits
            if bits_left >= 0:  # A truncated packet lacks the rest.
                fields[f"{name}.{field}"] = (packed >> bits_left) % (1 << bits)
    return fields


def changed_fields(
    program: p4.Program, before: Mapping[str, int], outcome: p4.PacketOutcome
) -> dict[str, int]:
    """Return the fields of a leaving packet that differ from `before`, except checksums."""
    checksums = {str(checksum.target) for checksum in program.checksums if checksum.update}
    fields = fields_in(program, outcome).items()
    return {name: value for name, value in fields if before.get(name) != value and name not in checksums}


def ports_in_words(ports: Sequence[int]) -> str:
    return f"port {ports[0]}" if len(ports) == 1 else f"ports {few(list(map(str, sorted(ports))), 16)}"


def few(names: Sequence[str], most: int) -> str:
    return ", ".join(names[:most]) + (f" and {len(names) - most} more" if len(names) > most else "")


class _RowIndex:
    """Finds a key's row with one dictionary for each set of masks. Rows with a range are tried in turn."""

    def __init__(self, rows: Sequence[p4.Entry]) -> None:
        self._rows = rows
        self._ranks: dict[tuple[int, ...], dict[tuple[int, ...], int]] = {}
        self._ranks_with_ranges = []
        for rank, row in enumerate(rows):
            masked = [match for match in row.match if isinstance(match, p4.Masked)]
            if len(masked) < len(row.match):
                self._ranks_with_ranges.append(rank)
            else:
                by_value = self._ranks.setdefault(tuple(match.mask for match in masked), {})
                by_value.setdefault(tuple(match.value for match in masked), rank)

    def find(self, key: tuple[int, ...]) -> p4.Entry | None:
        best = math.inf
        for masks, by_value in self._ranks.items():
            best = min(best, by_value.get(tuple(map(int.__and__, key, masks)), best))
        for rank in self._ranks_with_ranges:
            if rank > best:
                break
            if all(match.matches(value) for match, value in zip(self._rows[rank].match, key, strict=True)):
                return self._rows[rank]
        return None if best == math.inf else self._rows[int(best)]


class _IndexedInterpreter(p4.Interpreter):
    """The reference interpreter tries every row in turn, which a table of a million rows cannot afford."""

    def __init__(
        self, program: p4.Program, entries: p4.Entries, state: p4.ArrayState, indexes: dict[str, _RowIndex]
    ) -> None:
        super().__init__(program, entries, state=state)
        self._indexes = indexes

    def look_up(self, table: p4.Table, key: tuple[int, ...]) -> p4.Entry | None:
        rows = table.const_entries or self.entries.of(table.name).rows
        if isinstance(rows, IndexedRows) or len(rows) < _FEWEST_ROWS_TO_INDEX:
            return super().look_up(table, key)
        if table.name not in self._indexes:
            self._indexes[table.name] = _RowIndex(rows)
        return self._indexes[table.name].find(key)
