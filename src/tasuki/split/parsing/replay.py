"""Lets a parser replay its earlier choices, so that the fields on which it branched can be overwritten.

A table may rewrite a field that steers the parser, as NAT does to the UDP port that announces a tunnel. A cut
can then *commit* the edit: it carries the parser's choice in a bit or two, and the old value's bits are room.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.split.parsing.steps import PREFIX

CHOICES = f"{PREFIX}choices"
"""The metadata in which a segment has the parser's choices."""


@dataclass(frozen=True, slots=True)
class Choice:
    """A state that a packet passes at most once. `targets` are where it may go, by the number in `field`."""

    state: str
    keys: tuple[p4.Field, ...]
    targets: tuple[str | None, ...]

    @property
    def field(self) -> p4.Field:
        return p4.Field(CHOICES, f"after_{self.state}".replace(".", "_"))

    @property
    def bits(self) -> int:
        return (len(self.targets) - 1).bit_length()

    def noting(self, state: p4.ParserState) -> Iterator[p4.ParserState]:
        """Yield the state, and new states after it that record which way it went."""
        names = {target: f"{PREFIX}{self.field.name}_{i}" for i, target in enumerate(self.targets)}
        cases = tuple(replace(case, next=names[case.next]) for case in state.cases)
        yield replace(state, cases=cases, default=names[state.default])
        for number, (target, name) in enumerate(names.items()):
            yield p4.ParserState(name, (p4.Assign(self.field, p4.Const(number)),), default=target)

    def replaying(self, state: p4.ParserState) -> p4.ParserState:
        """The state as it is where an earlier segment has made the choice."""
        mask = (1 << self.bits) - 1
        cases = tuple(p4.Case((p4.Masked(i, mask),), target) for i, target in enumerate(self.targets))
        return replace(state, keys=(self.field,), cases=cases[1:], default=self.targets[0])


def choices_by_field(parser: p4.Parser, looping: frozenset[str]) -> dict[p4.Field, Choice]:
    """Each field that only one state selects by, with that state's choice, if it can be replayed."""
    states: dict[p4.Field, list[p4.ParserState]] = defaultdict(list)
    for state in parser.states.values():
        for key in dict.fromkeys(state.keys):
            if isinstance(key, p4.Field):
                states[key].append(state)
    choices = {}
    for field, (state, *others) in states.items():
        keys = tuple(key for key in state.keys if isinstance(key, p4.Field))
        targets = tuple(dict.fromkeys([state.default, *(case.next for case in state.cases)]))
        # A lookahead can fail, which no choice would show.
        if not others and state.name not in looping and keys == state.keys and len(targets) > 1:
            choices[field] = Choice(state.name, keys, targets)
    return choices
