"""Keeps the bytes that a looping parser overwrites, so that they can be sent on.

Each time round the loop, what the last round extracted is appended to one wide number, the *log*. It is
written out as headers of 1, 2, 4 and more bytes, which are valid as the bits of its length say.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki import p4

MOST_LOG_BYTES = 2048
_LENGTH = p4.FieldType(32)


@dataclass(frozen=True, slots=True)
class Log:
    """`pieces` are in wire order, longest first."""

    state: p4.Header
    pieces: tuple[p4.Header, ...]

    @property
    def content(self) -> p4.Field:
        return p4.Field(self.state.name, "content")

    @property
    def length_bits(self) -> p4.Field:
        return p4.Field(self.state.name, "length_bits")

    def headers(self) -> tuple[p4.Header, ...]:
        return (self.state, *self.pieces)

    def write_out(self) -> Iterator[tuple[p4.Expression, tuple[p4.Statement, ...]]]:
        """Glue, each with the condition under which it runs. A packet that overran the log is dropped."""
        yield p4.op(">=", self.length_bits, 8 * MOST_LOG_BYTES), (p4.Drop(),)
        for piece in self.pieces:
            content = p4.op(">>", self.content, p4.op("&", self.length_bits, piece.fixed_bits - 1))
            fill = p4.SetValid(piece.name), p4.Assign(p4.Field(piece.name, "content"), content)
            yield p4.op("&", self.length_bits, piece.fixed_bits), fill


def logged(
    name: str, loop: Mapping[str, p4.ParserState], shadows: Sequence[p4.Header]
) -> tuple[Log, dict[str, p4.ParserState]]:
    """The log of a loop that extracts only into `shadows`, and its states anew. Both are given in order."""
    fields = {"content": p4.FieldType(8 * MOST_LOG_BYTES), "length_bits": _LENGTH}
    fields |= {header.name: _LENGTH for header in shadows if any(t.varbit for t in header.fields.values())}
    sizes = [1 << power for power in reversed(range(MOST_LOG_BYTES.bit_length() - 1))]
    pieces = tuple(p4.Header(f"{name}_{size}", {"content": p4.FieldType(8 * size)}) for size in sizes)
    log = Log(p4.Header(name, fields, metadata=True), pieces)
    flush = tuple(step for shadow in shadows for step in _append(log, shadow))
    position = {state: i for i, state in enumerate(loop)}
    states = {}

    def onward(source: str, target: str | None) -> str | None:
        if target not in position or position[target] > position[source]:
            return target
        states[f"{name}_{target}"] = p4.ParserState(f"{name}_{target}", flush, default=target)
        return f"{name}_{target}"

    for source, state in loop.items():
        steps = tuple(noted for step in state.steps for noted in _noting_length(log, step))
        cases = tuple(replace(case, next=onward(source, case.next)) for case in state.cases)
        states[source] = replace(state, steps=steps, cases=cases, default=onward(source, state.default))
    return log, states


def _noting_length(log: Log, step: p4.ParserStep) -> Iterator[p4.ParserStep]:
    if isinstance(step, p4.Extract) and step.varbit_bits:
        yield p4.Assign(p4.Field(log.state.name, step.header), step.varbit_bits)
    yield step


def _append(log: Log, shadow: p4.Header) -> Iterator[p4.Statement]:
    valid = p4.valid(shadow.name)
    for name, kind in shadow.fields.items():
        bits = p4.Field(log.state.name, shadow.name) if kind.varbit else p4.Const(kind.bits)
        field = p4.Field(shadow.name, name)
        value = p4.op("&", field, (1 << kind.bits) - 1) if kind.signed else field
        yield p4.Assign(
            log.content, p4.op("?", valid, p4.op("|", p4.op("<<", log.content, bits), value), log.content)
        )
        yield p4.Assign(log.length_bits, p4.op("+", log.length_bits, p4.op("?", valid, bits, 0)))
    yield p4.SetInvalid(shadow.name)
