"""The most work that one packet can cause, worked out from the program alone.

Work is counted in *operations* on 64-bit words. Both pipelines are acyclic, so their worst case is their most
expensive path. Only the parser can loop, and each of its loops is charged for the most rounds that any packet
can make it run. Conditions are not evaluated, so a path may be charged that no packet takes.

A lookup costs the same whatever its table holds: the memory of a switch already bounds that.
"""

import graphlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec import structs

from tasuki.p4.expressions import (
    COMPARISONS,
    CONNECTIVES,
    Const,
    Expression,
    Field,
    LastField,
    Lookahead,
    Op,
    Param,
    walk,
)
from tasuki.p4.limits import MAX_PARSER_STEPS, MAX_VALUE_BITS
from tasuki.p4.program import (
    Action,
    Advance,
    Conditional,
    ControlFlow,
    Extract,
    ExtractNext,
    Node,
    ParserState,
    ParserStep,
    Program,
    Verify,
)
from tasuki.p4.statements import (
    Assign,
    Calculation,
    CopyHeader,
    CopyStack,
    Hash,
    If,
    ReadRegister,
    SetValid,
    ShiftStack,
    WriteRegister,
    operands,
)
from tasuki.values.records import Record

FRAME_BYTES = 1514
"""The packet that is charged for. A longer one can cost more, but only in proportion to its length."""

_WORD_BITS = 64
_LOOKUP = 16
_MOST_STATES_TIMES_EDGES = 20_000
"""Past this, a loop is not searched for its costliest cycle, and gets a coarser bound."""

# An operation with no instruction runs in software: rare hashes, and some arithmetic on wide values.
_SOFTWARE_CALL = 400
_SOFTWARE_HASH_PER_BYTE = 48
_HARDWARE_HASHES = ("crc", "csum16", "cksum16", "xor", "identity")
_WIDEST_HARDWARE_WORDS = 16
_BITWISE = frozenset({"&", "|", "^", "~", "?"})
_SHIFTS_AND_CASTS = frozenset({"<<", ">>", "two_comp_mod", "sat_cast", "usat_cast"})

# The low bits of these operators' results depend only on the low bits of their operands.
_LOW_BITS_SUFFICE = _BITWISE | {"+", "-", "*"}

_Graph = Mapping[str, Sequence[str]]


class Work(Record, frozen=True):
    """What one place costs. `description` names it for a person, and `names` are its states or its table."""

    operations: int
    description: str
    names: tuple[str, ...] = ()


def worst_case(program: Program) -> list[Work]:
    """The places on the costliest path through the program, with what each costs."""
    prices = _Prices(program)
    state_costs = {name: prices.state(state) for name, state in program.parser.states.items()}
    places = _parser_work(program, state_costs, FRAME_BYTES)
    places += _pipeline_work(program.ingress, prices.node)
    places += _pipeline_work(program.egress, prices.node)
    for checksum in program.checksums:
        once = prices.value(checksum.condition) + prices.calculation(checksum.calculation)
        name = str(checksum.target)
        places.append(Work(once * (checksum.verify + checksum.update), f"the checksum in {name}", (name,)))
    return [*places, Work(prices.headers(program.deparser), "the deparser")]


def dearest_by(program: Program, *, states: Mapping[str, int], nodes: Mapping[str, int]) -> int:
    """Return the cost of the most expensive path through the parser and both pipelines, at these prices."""
    places = _parser_work(program, states, FRAME_BYTES)
    for pipeline in (program.ingress, program.egress):
        places += _pipeline_work(pipeline, lambda node: Work(nodes[node.name], node.name))
    return sum(place.operations for place in places)


def may_time_out(program: Program, frame_bytes: int) -> bool:
    """Say whether a frame of up to this length might keep the parser going until ParserTimeout."""
    steps = {name: state.counted_steps for name, state in program.parser.states.items()}
    return sum(place.operations for place in _parser_work(program, steps, frame_bytes)) >= MAX_PARSER_STEPS


def _pipeline_work(pipeline: ControlFlow, price: Callable[[Node], Work]) -> list[Work]:
    work = {name: price(node) for name, node in pipeline.nodes.items()}
    following = {name: list(filter(None, node.successors)) for name, node in pipeline.nodes.items()}
    return _dearest_path(pipeline.start, work, following)


def _parser_work(program: Program, costs: Mapping[str, int], frame_bytes: int) -> list[Work]:
    """Bound the parser's work.

    Each loop becomes one node, named after its first state, so the graph is acyclic.
    """
    states = program.parser.states
    graph = {}
    for name, state in states.items():
        graph[name] = list(filter(None, (state.default, *(case.next for case in state.cases))))
    components = _strong_components(graph, program.parser.start)
    first_of = {name: component[0] for component in components for name in component}

    work, following, supply = {}, {}, _Supply(program, frame_bytes)
    for component in components:
        first = component[0]
        if len(component) > 1 or first in graph[first]:
            work[first] = _loop_work([states[name] for name in component], graph, costs, supply)
        else:
            work[first] = Work(costs[first], f"parser state {first}", (first,))
        targets = {first_of[target] for name in component for target in graph[name]}
        following[first] = sorted(targets - {first})
    path = _dearest_path(program.parser.start, work, following)

    # There is one timeout for all of a packet's loops.
    most = _until_timeout(states.values(), costs)
    most += sum(costs[state.name] for state in program.parser.opening_states)
    if sum(place.operations for place in path) > most:
        return [structs.replace(max(path, key=lambda place: place.operations), operations=most)]
    return path


def _until_timeout(states: Iterable[ParserState], costs: Mapping[str, int]) -> int:
    """The timeout counts states and their steps, so the worst is to stay where steps cost most."""
    return max(costs[state.name] * MAX_PARSER_STEPS // state.counted_steps for state in states)


def _loop_work(
    loop: Sequence[ParserState], graph: _Graph, all_costs: Mapping[str, int], supply: "_Supply"
) -> Work:
    """A loop ends at the parser's timeout, or sooner if every round uses up some of a stack or the packet."""
    costs = {state.name: all_costs[state.name] for state in loop}
    operations = _until_timeout(loop, costs)
    ending = "which runs until the parser times out"

    most_visits = {state.name: visits for state in loop if (visits := supply.most_visits(state))}
    others = costs.keys() - most_visits.keys()
    if _is_acyclic({name: others.intersection(graph[name]) for name in others}):
        # Between two visits to states that use something up, each other state runs once at most.
        rounds = sum(most_visits.values())
        bounded = sum(costs[name] * visits for name, visits in most_visits.items())
        bounded += (rounds + 1) * sum(costs[name] for name in others)
        if bounded < operations:
            operations, ending = bounded, f"which can run {rounds:,} times"
        consumed_bits = {state.name: supply.consumed_bits(state) for state in loop}
        operations = _by_the_dearest_cycle(costs, consumed_bits, graph, supply.frame_bits, operations)
    dearest_first = sorted(costs, key=costs.__getitem__, reverse=True)
    return Work(
        operations, f"the parser's loop through state {dearest_first[0]}, {ending}", (*dearest_first,)
    )


def _by_the_dearest_cycle(
    costs: Mapping[str, int], consumed_bits: Mapping[str, int], graph: _Graph, frame_bits: int, known: int
) -> int:
    """Improve on a `known` bound for a loop, by the fact that its states share one frame.

    Any way through the loop is some cycles and one path that repeats no state. So if no cycle costs more
    than some price for each bit that it consumes, the cycles together cost at most that for the whole frame.
    """
    edges = sorted({(name, target) for name in costs for target in graph[name] if target in costs})
    if len(costs) * len(edges) > _MOST_STATES_TIMES_EDGES:
        return known

    def is_enough(for_the_frame: int) -> bool:
        """Bellman and Ford's search for a cycle that costs more than its bits pay for."""
        excess = {name: costs[name] * frame_bits - consumed_bits[name] * for_the_frame for name in costs}
        dearest = dict.fromkeys(costs, 0)
        for _ in costs:
            before = dearest.copy()
            for name, target in edges:
                dearest[target] = max(dearest[target], dearest[name] + excess[name])
            if dearest == before:
                return True
        return False

    return min(known, bisect_left(range(known), True, key=is_enough) + sum(costs.values()))


def _dearest_path(start: str | None, work: Mapping[str, Work], following: _Graph) -> list[Work]:
    total: dict[str, int] = {}
    best_next: dict[str, str | None] = {}
    for name in _postorder(following, start, set()) if start else ():
        best_next[name] = chosen = max(following[name], key=total.__getitem__, default=None)
        total[name] = work[name].operations + (total[chosen] if chosen else 0)
    path, at = [], start
    while at:
        path.append(work[at])
        at = best_next[at]
    return path


def _strong_components(graph: _Graph, start: str) -> list[list[str]]:
    """Kosaraju's algorithm, over what `start` reaches. `start` comes first in its component."""
    finished = _postorder(graph, start, set())
    backwards = defaultdict(list)
    for name in finished:
        for target in graph[name]:
            backwards[target].append(name)
    components = []
    seen: set[str] = set()
    for name in reversed(finished):
        if name not in seen:
            components.append(_postorder(backwards, name, seen)[::-1])
    return components


def _postorder(graph: _Graph, start: str, seen: set[str]) -> list[str]:
    """List the nodes that `start` reaches outside `seen` in postorder, and add them to `seen`."""
    seen.add(start)
    finished, path = [], [(start, iter(graph[start]))]
    while path:
        name, targets = path[-1]
        target = next((each for each in targets if each not in seen), None)
        if target is None:
            finished.append(name)
            path.pop()
        else:
            seen.add(target)
            path.append((target, iter(graph[target])))
    return finished


def _is_acyclic(graph: Mapping[str, Iterable[str]]) -> bool:
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError:
        return False
    return True


def _words(bits: int) -> int:
    return 1 if bits <= _WORD_BITS else -(-bits // _WORD_BITS)


class _Supply:
    """What a parser's loop can use up: the frame, and the elements of stacks."""

    def __init__(self, program: Program, frame_bytes: int) -> None:
        self._program, self.frame_bits = program, 8 * frame_bytes
        self._rewound_stacks = set()
        for state in program.parser.states.values():
            for step in state.steps:
                if isinstance(step, ShiftStack | CopyStack):
                    self._rewound_stacks.add(step.stack if isinstance(step, ShiftStack) else step.target)

    def consumed_bits(self, state: ParserState) -> int:
        """Return the least that a packet which passes the state gives up."""
        consumed_bits = 0
        for step in state.steps:
            match step:
                case Extract(header):
                    consumed_bits += self._program.headers[header].fixed_bits
                case ExtractNext(stack) if elements := self._program.stacks[stack]:
                    consumed_bits += self._program.headers[elements[0]].fixed_bits
                case Advance(Const(bits)) if bits > 0:
                    consumed_bits += bits
        return consumed_bits

    def most_visits(self, state: ParserState) -> int | None:
        """How often one packet can enter a state, the last time to fail. None if it may use nothing up."""
        stacks = {step.stack for step in state.steps if isinstance(step, ExtractNext)} - self._rewound_stacks
        bounds = [len(elements) for stack in stacks if (elements := self._program.stacks[stack])]
        if consumed_bits := self.consumed_bits(state):
            bounds.append(self.frame_bits // consumed_bits)
        return min(bounds) + 1 if bounds else None


class _Prices:
    """The operations that one run of each part of a program takes."""

    def __init__(self, program: Program) -> None:
        self._program = program
        self._bits = {
            field: program.bits(field) for each in program.headers.values() for field in each.all_fields()
        }
        self._header_words = {}
        for name, header in program.headers.items():
            self._header_words[name] = 1 + _words(sum(kind.bits for kind in header.fields.values()))

    def node(self, node: Node) -> Work:
        if isinstance(node, Conditional):
            return Work(self.value(node.condition), f"conditional {node.name}", (node.name,))
        operations = _LOOKUP + sum(self.value(key.field) for key in node.keys)
        operations += self.calculation(node.selector) if node.selector else 0
        by_action = {action.name: self._action(action) for action in node.actions}
        dearest = max(by_action, key=by_action.__getitem__, default=None)
        if dearest is None:
            return Work(operations, f"table {node.name}", (node.name,))
        return Work(operations + by_action[dearest], f"table {node.name} with action {dearest}", (node.name,))

    def state(self, state: ParserState) -> int:
        key_words = sum(map(self.value, state.keys))
        return 1 + self._steps(state.steps) + key_words + len(state.cases) * len(state.keys)

    def headers(self, names: Iterable[str]) -> int:
        return sum(self._header_words[name] for name in names)

    def calculation(self, calculation: Calculation) -> int:
        bits = sum(self._program.bits(p) if isinstance(p, Field) else p.bits for p in calculation.inputs)
        size_bytes = bits // 8 + (FRAME_BYTES if calculation.with_payload else 0)
        if calculation.algorithm.startswith(_HARDWARE_HASHES):
            return len(calculation.inputs) + size_bytes
        return len(calculation.inputs) + _SOFTWARE_CALL + size_bytes * _SOFTWARE_HASH_PER_BYTE

    def value(self, expression: Expression, action: Action | None = None) -> int:
        return self._evaluate(expression, MAX_VALUE_BITS, action)[0]

    def _action(self, action: Action) -> int:
        return sum(_words(each.bits) for each in action.parameters) + self._steps(action.body, action)

    def _steps(self, steps: Iterable[ParserStep], action: Action | None = None) -> int:
        return sum(self._step(step, action) for step in steps)

    def _step(self, step: ParserStep, action: Action | None) -> int:
        program = self._program
        match step:
            case Assign(target, value):
                kind = program.type_of(target)
                wanted_bits = MAX_VALUE_BITS if kind.saturating else kind.bits
                return _words(kind.bits) + self._evaluate(value, wanted_bits, action)[0]
            case Extract(header, length):
                return self.headers([header]) + self.value(length or Const(0))
            case ExtractNext(stack, length):
                elements = program.stacks[stack]
                return len(elements) + self.headers(elements[:1]) + self.value(length or Const(0))
            case Advance(length):
                return 1 + self.value(length)
            case Verify(condition, error):
                return self.value(condition) + self.value(error)
            case If(condition, then, otherwise):
                dearer_arm = max(self._steps(then, action), self._steps(otherwise, action))
                return self.value(condition, action) + dearer_arm
            case SetValid(header) | CopyHeader(header):
                return self.headers([header])
            case CopyStack(stack) | ShiftStack(stack):
                return self.headers(program.stacks[stack])
        operations = 1 + sum(self.value(operand, action) for operand in operands(step))
        if isinstance(step, ReadRegister | WriteRegister):
            operations += _words(program.arrays[step.array].bits)
        elif isinstance(step, Hash):
            operations += self.calculation(step.calculation)
        return operations

    def _evaluate(self, expression: Expression, wanted_bits: int, action: Action | None) -> tuple[int, int]:
        """Return (operations, width of the result), given that only its low `wanted_bits` are needed."""
        search = 0
        if type(expression) is Op:
            return self._apply(expression, wanted_bits, action)
        if type(expression) is Field:
            bits = self._bits[expression]
        elif type(expression) is Const:
            bits = expression.value.bit_length()
        elif isinstance(expression, Param) and action:
            bits = action.parameters[expression.index].bits
        elif isinstance(expression, Lookahead):
            bits = expression.bits
        elif isinstance(expression, LastField) and (elements := self._program.stacks[expression.stack]):
            bits, search = self._bits[Field(elements[0], expression.name)], len(elements)
        else:
            bits = _WORD_BITS
        if bits > wanted_bits:
            bits = wanted_bits
        return search + _words(bits), bits

    def _apply(self, applied: Op, wanted_bits: int, action: Action | None) -> tuple[int, int]:
        operator, last = applied.operator, applied.operands[-1]
        if operator == "&" and type(last) is Const and last.value >= 0:
            wanted_bits = min(wanted_bits, last.value.bit_length())
        operand_bits = wanted_bits if operator in _LOW_BITS_SUFFICE else MAX_VALUE_BITS
        operations, widths = 0, []
        for operand in applied.operands:
            cost, width = self._evaluate(operand, operand_bits, action)
            operations += cost
            widths.append(width)
        bits = min(wanted_bits, _result_bits(applied, widths))
        words = _words(max(bits, *widths))
        if operator not in _BITWISE and _runs_in_software(applied, words):
            # For each word of the result, software works out the whole expression.
            parts = sum(1 for _ in walk(applied))
            return operations + _words(bits) * parts * (_SOFTWARE_CALL + words * words), bits
        # Each word of a sum needs the carry of all the words below it.
        return operations + (words * words if operator in ("+", "-") else words), bits


def _runs_in_software(applied: Op, words: int) -> bool:
    """`words` is the width of its widest operand or of its result."""
    operator = applied.operator
    by_a_constant = operator in _SHIFTS_AND_CASTS and isinstance(applied.operands[-1], Const)
    if by_a_constant:
        return False
    if operator in ("/", "%") or words > _WIDEST_HARDWARE_WORDS:
        return True
    return words > 1 and (operator in _SHIFTS_AND_CASTS or operator == "*")


def _result_bits(applied: Op, widths: Sequence[int]) -> int:
    if applied.operator in COMPARISONS or applied.operator in CONNECTIVES:
        return 1
    match applied.operator, applied.operands[-1]:
        case "*", _:
            return sum(widths)
        case "+" | "-", _:
            return max(widths) + 1
        case "<<", Const(count):
            return widths[0] + max(count, 0)
        case "<<", _:
            return widths[0] + (1 << min(widths[1], MAX_VALUE_BITS.bit_length()))
    return max(widths)
