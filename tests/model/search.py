"""Looks for a state of a model that breaks a promise."""

import random
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import NamedTuple, Protocol


class Model(Protocol):
    start: Hashable

    def steps(self, state) -> Iterable: ...
    def after(self, state, step) -> Hashable: ...
    def violation(self, state) -> str | None: ...


class Outcome(NamedTuple):
    """`trace` has the steps to the `violation`, if one was found."""

    states: int
    violation: str | None = None
    trace: tuple = ()

    def __str__(self) -> str:
        lines = [f"{self.violation or 'no violation'}, after {self.states:,} states"]
        return "\n    ".join([*lines, *map(str, self.trace)])


def search(model: Model) -> Outcome:
    """Visits every state, breadth first, so a trace is as short as can be."""
    traces, frontier = {model.start: ()}, [model.start]
    for state in frontier:
        if violation := model.violation(state):
            return Outcome(len(traces), violation, traces[state])
        for step in model.steps(state):
            if (successor := model.after(state, step)) not in traces:
                traces[successor] = (*traces[state], step)
                frontier.append(successor)
    return Outcome(len(traces))


def walk(model: Model, seeds: range, length: int = 60) -> Outcome:
    """Takes one random walk for each seed.

    Each walk has its own weights, which make some kinds of step rare.
    """
    states = 0
    for seed in seeds:
        rng, state, trace = random.Random(seed), model.start, []
        taste = defaultdict(lambda rng=rng: rng.choice((0.01, 0.1, 1, 1, 5)))
        while len(trace) < length and (steps := list(model.steps(state))):
            trace += rng.choices(steps, [taste[step.kind] for step in steps])
            state, states = model.after(state, trace[-1]), states + 1
            if violation := model.violation(state):
                return Outcome(states, violation, tuple(trace))
    return Outcome(states)


def advance(model: Model, *steps: str) -> Model:
    """Moves a model's start on by the steps whose names begin so, to let a search go deeper."""
    for wanted in steps:
        step = next(each for each in model.steps(model.start) if repr(each).startswith(wanted))
        model.start = model.after(model.start, step)
    return model
