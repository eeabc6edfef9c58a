"""A program as a sequence of steps. The plain split may cut between any two of them."""

from collections.abc import Iterator
from dataclasses import dataclass

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.split.naming import with_stable_names
from tasuki.split.parsing import PREFIX, noting_copied_lengths, noting_lengths, without_stacks

NOTES = f"{PREFIX}notes"
"""The metadata that a plain segment adds."""


@dataclass(frozen=True, slots=True)
class Outline:
    """`steps` are ingress's nodes, None for the queue, and egress's nodes, each before its successors.

    Places are indices of steps, and `end` comes after them all. A packet that runs off the end of ingress,
    or exits from it, goes on at `queue`. The `framed` headers are those that the deparser emits.
    """

    program: p4.Program
    steps: tuple[p4.Node | None, ...]
    queue: int
    places: dict[str, int]
    framed: tuple[str, ...]

    @property
    def end(self) -> int:
        return len(self.steps)

    def pipeline_end(self, place: int) -> int:
        return self.queue if place < self.queue else self.end

    def place_of(self, name: str | None, *, after: int) -> int:
        return self.pipeline_end(after) if name is None else self.places[name]

    def successors(self, place: int) -> list[int]:
        """Where a packet can go next, by an exit too."""
        node = self.steps[place]
        if node is None:
            return [place + 1]
        following = [self.place_of(name, after=place) for name in node.successors]
        return list(dict.fromkeys(following + [self.pipeline_end(place)] * exits(node)))

    def tables(self) -> Iterator[tuple[int, p4.Table]]:
        for place, node in enumerate(self.steps):
            if isinstance(node, p4.Table):
                yield place, node


def exits(code: p4.Node | p4.Action) -> bool:
    return any(isinstance(statement, p4.Exit) for statement in p4.statements_in(code))


def outline_of(source: p4.Program) -> Outline:
    """Raises `UnsupportedError` for a program in which the length of a header cannot be followed."""
    program = without_stacks(p4.counting_own_bytes(with_stable_names(p4.hiding_meters_clocks(source))))
    if varying := {name for name, header in program.headers.items() if header.has_varbit}:
        _check_lengths_stay(program, varying)
        program = noting_copied_lengths(noting_lengths(program))
    ingress, egress = (p4.in_program_order(p.start, p.nodes) for p in (program.ingress, program.egress))
    steps = (*ingress.values(), None, *egress.values())
    places = {node.name: place for place, node in enumerate(steps) if node}
    framed = tuple(name for name in dict.fromkeys(program.deparser) if not program.headers[name].metadata)
    if len(framed) != len(program.deparser):
        raise UnsupportedError("The plain split needs a deparser that emits only headers, and each once")
    return Outline(program, steps, len(ingress), places, framed)


def _check_lengths_stay(program: p4.Program, varying: set[str]) -> None:
    """A link must say how long a varbit is, which is followed only through extractions and whole copies."""
    statements = [statement for node in program.nodes() for statement in p4.statements_in(node)]
    for state in program.parser.states.values():
        statements += (s for s in state.steps if isinstance(s, p4.Assign | p4.SetValid))
    for statement in (s for s in statements if not isinstance(s, p4.SetInvalid | p4.CopyHeader | p4.If)):
        for field in p4.writes(statement, program):
            if field.header in varying and program.type_of(field).varbit:
                raise UnsupportedError(f"The plain split cannot follow the length of {field}")
