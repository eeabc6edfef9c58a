"""Finds the source line at which two versions first treat one packet differently.

An edit often has harmless changes beside the one that matters, so the first difference between two traces is
the wrong answer. The versions are *in step* after two steps that are the same code with the same outcome, and
that leave the same values in every field which both versions have. They diverge after the last such pair.
Lines and p4c's names for nodes shift with every edit, so neither is compared.
"""

import operator
import re
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate

from tasuki import p4
from tasuki.p4.metering.rates import METER_PREFIX
from tasuki.trial.unsplit import Passes, Unsplit, few

_MOST_FIELDS = 3
_METERING = "a meter measures it"
_TEMPORARY = re.compile(r"(\w+_)?(tmp|key|retval|hasReturned|hasExited)(_\d+)?")
"""p4c numbers its own variables afresh in each compilation."""


@dataclass(frozen=True, slots=True)
class Parting:
    """What each version does where they diverge.

    `source` is "file:line" in the new version, if p4c has noted it.
    """

    source: str
    now: str
    before: str

    def in_words(self, old: Unsplit) -> str:
        where = f"at {self.source}" if self.source else "here"
        return f"It parts from {old.label} {where}: {self.now}. In {old.label}, {self.before}."


class Comparison:
    """Compares what an `old` and a `new` version do with packets."""

    def __init__(self, old: Unsplit, new: Unsplit) -> None:
        self._old, self._new = old, new
        self._shared = _own_fields(old.program) & _own_fields(new.program)

    def parting(self, old_copies: Sequence[Passes], new_copies: Sequence[Passes]) -> Parting | None:
        """Take the traced copies of one packet. Return None if the versions stay in step to the end."""
        pairs = zip(old_copies, new_copies, strict=False)
        return next(filter(None, (self._of_one_copy(*pair) for pair in pairs)), None)

    def _of_one_copy(self, old_passes: Passes, new_passes: Passes) -> Parting | None:
        old, new = _Trace(self._old, old_passes, self._shared), _Trace(self._new, new_passes, self._shared)
        places = {mark: at for at, mark in enumerate(old.marks)}
        new_at = next((at for at in reversed(range(len(new.marks))) if new.marks[at] in places), -1)
        old_at = places[new.marks[new_at]] if new_at >= 0 else -1
        if in_parsers := self._in_the_parsers(old.passes.get(old_at + 1), new.passes.get(new_at + 1)):
            return in_parsers
        if new_at >= 0 and _are_branches_swapped(old, old_at, new, new_at):
            return Parting(new.line(new_at), new.told(new_at), "that leads to the other branch")
        if old_at + 1 == len(old.steps) and new_at + 1 == len(new.steps):
            return self._in_the_parsers(old_passes[0], new_passes[0])
        old_at, new_at = old.next_that_matters(old_at, new), new.next_that_matters(new_at, old)
        now, before = new.told(new_at), old.told(old_at)
        if now == before == _METERING:
            before = "it has other rates, or its buckets are at other levels"
        elif now == before:
            before = _why_unlike(old, old_at, new, new_at)
        elif old.line(old_at) not in ("", new.line(new_at)):
            before += f" at {old.line(old_at)}"
        return Parting(new.line(new_at), now, before)

    def _in_the_parsers(self, old: p4.PacketOutcome | None, new: p4.PacketOutcome | None) -> Parting | None:
        """Say how two passes differ before their first steps, if they do."""
        if old is None or new is None:
            return None
        if (now := _parsing(new)) != (before := _parsing(old)):
            return Parting("", now, before)
        differing = {field for field, value in set(old.parsed) ^ set(new.parsed) if value} & self._shared
        if not differing:
            return None
        names = few(sorted(str(field).removeprefix("scalars.") for field in differing), _MOST_FIELDS)
        return Parting("", f"parsing sets {names}", "it gives another value")


def last_choice_of_port(version: Unsplit, passes: Passes) -> str | None:
    """Say which step last chose a traced copy's port, or dropped it."""
    steps = passes[-1].trace
    ports = [0, *(step.values.get(p4.EGRESS_SPEC, 0) for step in steps)]
    for at in reversed(range(len(steps))):
        # The switch itself clears the field before egress, where a program can only drop.
        is_a_choice = steps[at].node in version.program.ingress.nodes or ports[at + 1] == p4.DROP_PORT
        if is_a_choice and ports[at + 1] != ports[at]:
            line = version.excerpts.get(steps[at].node, p4.SourceExcerpt()).line
            return _in_words(version, steps[at]) + (f" at {line}" if line else "")
    return None


class _Trace:
    """One copy's steps in all its passes. Two traces are in step where they have the same mark."""

    def __init__(self, version: Unsplit, passes: Passes, shared: frozenset[p4.Field]) -> None:
        self.version = version
        self.steps = [step for outcome in passes for step in outcome.trace]
        self.identities = [_identity(version, step.node) for step in self.steps]
        self.passes = dict(
            zip(accumulate((len(each.trace) for each in passes), initial=0), passes, strict=False)
        )
        """Each pass, by the place of its first step."""
        values = [dict(passes[0].parsed), *(step.values for step in self.steps)]
        self._parsed_digest, *self._digests = _digests_of_values(values, shared)
        self.marks = [
            (identity, step.hit, digest)
            for identity, step, digest in zip(self.identities, self.steps, self._digests, strict=True)
        ]

    def next_that_matters(self, after: int, other: "_Trace") -> int:
        """Pass over tables that `other` does not run, unless they branch or change a field that both have."""
        in_both = set(other.identities)
        for at in range(after + 1, len(self.steps)):
            branches = len(self.version.nodes[self.steps[at].node].successors) > 1
            before = self._digests[at - 1] if at else self._parsed_digest
            if branches or self._digests[at] != before or self.identities[at] in in_both:
                return at
        return after + 1

    def code(self, at: int) -> str:
        """Describe the statements that a step ran, without the numbers of p4c's own variables."""
        step = self.steps[at]
        node = self.version.nodes[step.node]
        body = node.action(step.call.action).body if isinstance(node, p4.Table) and step.call else ()
        return _TEMPORARY.sub("tmp", repr(body))

    def line(self, at: int) -> str:
        return (
            self.version.excerpts.get(self.steps[at].node, p4.SourceExcerpt()).line if self.steps[at:] else ""
        )

    def told(self, at: int) -> str:
        return _in_words(self.version, self.steps[at]) if self.steps[at:] else "the program ends"

    def branches(self, at: int) -> list[Hashable]:
        """Identify the first node of each branch of a condition. A table has none."""
        node = self.version.nodes[self.steps[at].node]
        names = (node.true_next, node.false_next) if isinstance(node, p4.Conditional) else ()
        return [name and _identity(self.version, name) for name in names]


def _why_unlike(old: _Trace, old_at: int, new: _Trace, new_at: int) -> str:
    """Say why two steps that are told alike leave different values."""
    before, now = old.steps[old_at].call, new.steps[new_at].call
    if before and now and before.arguments != now.arguments:
        return "the action has other arguments"
    if old.code(old_at) != new.code(new_at):
        return "its code is different"
    return "the same code meets other values, in a register or a variable, or fields of another width"


def _are_branches_swapped(old: _Trace, old_at: int, new: _Trace, new_at: int) -> bool:
    """p4c compiles a `!` by swapping the branches, and quotes the condition without it."""
    before, now = old.branches(old_at), new.branches(new_at)
    have_both_changed = all(map(operator.ne, before, now))
    return have_both_changed and any(map(operator.eq, before, reversed(now)))


def _own_fields(program: p4.Program) -> frozenset[p4.Field]:
    return frozenset(
        field
        for header in program.headers.values()
        for field in header.all_fields()
        if not (p4.is_added(header.name) or (header.name == "scalars" and _TEMPORARY.fullmatch(field.name)))
    )


def _digests_of_values(
    all_values: Sequence[Mapping[p4.Field, int]], shared: frozenset[p4.Field]
) -> list[int]:
    """Sum up the shared fields of each set of values. A field that is 0 counts as never set."""
    digests, digest, earlier = [], 0, dict[p4.Field, int]()
    for values in all_values:
        if values != earlier:
            for item in earlier.items() ^ values.items():
                if item[1] and item[0] in shared:
                    digest ^= hash(item)
            earlier = dict(values)
        digests.append(digest)
    return digests


def _is_declared(table: p4.Table) -> bool:
    """Say whether the source declares a table. p4c wraps bare statements in tables of its own."""
    return bool(table.keys) or not table.name.startswith("tbl_")


def _identity(version: Unsplit, name: str) -> Hashable:
    """Return what two versions' nodes have in common if they are the same part of the source."""
    node = version.nodes[name]
    if isinstance(node, p4.Table) and _is_declared(node):
        return name
    if text := version.excerpts.get(name, p4.SourceExcerpt()).text:
        return text
    return node.condition if isinstance(node, p4.Conditional) else tuple(each.body for each in node.actions)


def _in_words(version: Unsplit, step: p4.InterpreterStep) -> str:
    node, text = version.nodes[step.node], version.excerpts.get(step.node, p4.SourceExcerpt()).text
    if node.name.startswith((METER_PREFIX, p4.RATES_PREFIX)):
        return _METERING
    quoted = f"`{text}`" if text else node.name
    if isinstance(node, p4.Conditional):
        return f"{quoted} is {'true' if step.hit else 'false'}"
    if not _is_declared(node):
        return f"{quoted} runs"
    action = step.call.action if step.call else "no action"
    return f"{node.name} {'hits' if step.hit else 'misses'} and runs {action}"


def _parsing(outcome: p4.PacketOutcome) -> str:
    states = [state for state in outcome.states if not p4.is_added(state)]
    return f"the parser ends in state {states[-1] if states else 'start'}" + (
        ", with an error" if outcome.parser_error else ""
    )
