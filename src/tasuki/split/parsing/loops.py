"""Keeps the bytes that a looping parser overwrites, so that they can be sent on.

Each time round the loop, what the last round extracted is gathered, and appended to one wide number, the
*log*. That is one shift of the log for each round, by a constant. The log is written out as headers of 1, 2,
4 and more bytes, which are valid as the bits of its length say.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.split.parsing.steps import following

MOST_LOG_BYTES = 2048
_MOST_LENGTHS = 64
_LENGTH = p4.FieldType(32)


@dataclass(frozen=True, slots=True)
class LoopLog:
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
        for piece in reversed(self.pieces):
            fill = (
                p4.SetValid(piece.name),
                p4.Assign(p4.Field(piece.name, "content"), self.content),
                p4.Assign(self.content, p4.op(">>", self.content, piece.fixed_bits)),
            )
            yield p4.op("&", self.length_bits, piece.fixed_bits), fill


def logged(
    name: str, loop: Mapping[str, p4.ParserState], shadows: Sequence[p4.Header]
) -> tuple[LoopLog, dict[str, p4.ParserState]]:
    """Build the log of a loop that extracts only into `shadows`, and rewrite its states.

    `loop` and `shadows` must both be in order.

    Raises `UnsupportedError` unless a round has one of a few lengths. To shift the log by a computed length
    would take far more work than a packet is allowed.
    """
    if any(shadow.has_varbit for shadow in shadows):
        raise UnsupportedError("A parser's loop that extracts or skips a computed length cannot be replayed")
    lengths_bits = _lengths_of_a_round(loop, {shadow.name: shadow.fixed_bits for shadow in shadows})
    fields = {"content": p4.FieldType(8 * MOST_LOG_BYTES), "length_bits": _LENGTH}
    fields |= {"round": p4.FieldType(max(lengths_bits, default=8)), "round_bits": _LENGTH}
    sizes = [1 << power for power in reversed(range(MOST_LOG_BYTES.bit_length() - 1))]
    pieces = tuple(p4.Header(f"{name}_{size}", {"content": p4.FieldType(8 * size)}) for size in sizes)
    log = LoopLog(p4.Header(name, fields, metadata=True), pieces)
    position = {state: i for i, state in enumerate(loop)}
    states = {}

    def onward(source: str, target: str | None) -> str | None:
        if target is None or target not in position or position[target] > position[source]:
            return target
        ending = _ending_a_round(log, shadows, lengths_bits, target)
        states.update({state.name: state for state in ending})
        return ending[0].name

    for source, state in loop.items():
        cases = tuple(replace(case, next=onward(source, case.next)) for case in state.cases)
        states[source] = replace(state, cases=cases, default=onward(source, state.default))
    return log, states


def _lengths_of_a_round(loop: Mapping[str, p4.ParserState], shadow_bits: Mapping[str, int]) -> list[int]:
    """List the bits that a round may have extracted when it goes back. It may have begun at any state."""
    on_entering = {name: {0} for name in loop}
    on_going_back: set[int] = set()
    passed = set()
    for name, state in loop.items():
        passed.add(name)
        own_bits = sum(shadow_bits[step.header] for step in state.steps if isinstance(step, p4.Extract))
        on_leaving = {bits + own_bits for bits in on_entering[name]}
        for target in loop.keys() & following(state):
            (on_going_back if target in passed else on_entering[target]).update(on_leaving)
        if max(len(on_leaving), len(on_going_back)) > _MOST_LENGTHS or max(on_leaving) > 8 * MOST_LOG_BYTES:
            raise UnsupportedError("A parser's loop has rounds of too many lengths to be replayed")
    return sorted(on_going_back - {0})


def _ending_a_round(
    log: LoopLog, shadows: Sequence[p4.Header], lengths_bits: Sequence[int], target: str
) -> list[p4.ParserState]:
    """Return the states that append a round to the log and go on to `target`, starting with the first."""
    name = f"{log.state.name}_{target}"
    gathered, gathered_bits = (p4.Field(log.state.name, field) for field in ("round", "round_bits"))
    steps: list[p4.ParserStep] = [p4.Assign(gathered, p4.Const(0)), p4.Assign(gathered_bits, p4.Const(0))]
    for shadow in shadows:
        valid = p4.valid(shadow.name)
        for field, kind in shadow.fields.items():
            bits = p4.op("&", p4.Field(shadow.name, field), (1 << kind.bits) - 1)
            longer = p4.op("|", p4.op("<<", gathered, kind.bits), bits)
            steps.append(p4.Assign(gathered, p4.op("?", valid, longer, gathered)))
        more_bits = p4.op("?", valid, shadow.fixed_bits, 0)
        steps += [p4.Assign(gathered_bits, p4.op("+", gathered_bits, more_bits)), p4.SetInvalid(shadow.name)]
    cases, appending = [], []
    for length_bits in lengths_bits:
        append = (
            p4.Assign(log.content, p4.op("|", p4.op("<<", log.content, length_bits), gathered)),
            p4.Assign(log.length_bits, p4.op("+", log.length_bits, length_bits)),
        )
        appending.append(p4.ParserState(f"{log.state.name}by{length_bits}_{target}", append, default=target))
        cases.append(p4.Case((p4.Masked(length_bits, (1 << _LENGTH.bits) - 1),), appending[-1].name))
    return [p4.ParserState(name, tuple(steps), (gathered_bits,), tuple(cases), target), *appending]
