"""Makes a parser reversible: it gives the source parser's results, and keeps every byte that it consumed.

Every segment but the last passes the frame on with the headers that it arrived with, and every segment
parses it anew. So parser errors and whatever the parser sets never cross a cut. For that, skipped bytes are
extracted, and a header that could not be emitted back in place is extracted into a *shadow* first.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace

import rustworkx

from tasuki import p4
from tasuki.split.parsing.loops import MOST_LOG_BYTES, LoopLog, logged
from tasuki.split.parsing.steps import PREFIX, following, step_writes

_SKIPS = p4.Header(f"{PREFIX}skips", {"under_way": p4.FieldType(1)}, metadata=True)
_SKIPPING = p4.Field(_SKIPS.name, "under_way")


@dataclass(frozen=True, slots=True)
class WireFormat:
    """Emitting `order` undoes `parser`, once each of `logs` has been written out.

    `headers` are the source's, the shadows and the logs'. `edited` are the headers that the parser writes by
    other means than extracting them. `homes` gives, for a header of the source, the header in `order` that is
    on the wire exactly where it is valid. A header with no such counterpart is left out. `looping` are the
    states that a packet may pass more than once.
    """

    parser: p4.Parser
    headers: Mapping[str, p4.Header]
    order: tuple[str, ...]
    logs: tuple[LoopLog, ...]
    extracted: frozenset[str]
    edited: frozenset[str]
    homes: Mapping[str, str]
    looping: frozenset[str]


def wire_format(program: p4.Program) -> WireFormat:
    """The program's parser must be without stacks."""
    parser, first_rounds = _with_loop_heads_peeled(program.parser)
    states, headers = _in_reverse_postorder(parser), dict(program.headers)
    steps = [step for state in states.values() for step in state.steps]
    extracted = frozenset(_extracts(states.values()))
    edited = frozenset(field.header for step in steps for field in step_writes(step, program))
    loops = _cycles({name: following(state) for name, state in states.items()})
    shadowed = edited.union(
        *_cycles(_precedence(states)), *(_extracts(states[name] for name in loop) for loop in loops)
    )
    states = {name: _with_shadows(state, shadowed, headers) for name, state in states.items()}
    precedence = _precedence(states)
    rounds: dict[str, tuple[str, ...]] = {}
    logs = []
    for number, loop in enumerate(loops):
        members = {name: states[name] for name in states if name in loop}
        if shadows := _extracts(members.values()):
            log, rewired = logged(f"{PREFIX}log_{number}", members, [headers[name] for name in shadows])
            states |= rewired
            headers |= {header.name: header for header in log.headers()}
            logs.append(log)
            rounds |= dict.fromkeys(shadows, (*(piece.name for piece in log.pieces), *shadows))
    order = _emitted(precedence, rounds)
    homes = {name: name for name in order if name in program.headers}
    for state, names in first_rounds.items():
        # The first extraction counts, since a frame may end before a second.
        copies = (step for step in reversed(states[state].steps) if isinstance(step, p4.CopyHeader))
        homes |= {copy.target: copy.source for copy in copies if copy.target in names - edited}
    parser, looping = p4.Parser(parser.start, states), frozenset[str]().union(*loops)
    return WireFormat(parser, headers, order, tuple(logs), extracted, edited, homes, looping)


def _with_loop_heads_peeled(parser: p4.Parser) -> tuple[p4.Parser, dict[str, set[str]]]:
    """Peel the first state off each loop that has one entrance, so that only the first round runs the copy.

    What the copy extracts stays in a header of its own, and not in the log, so it can hold values. Also
    returns each such state with the headers that no packet gets without passing it.
    """
    states, start, first_rounds = _in_reverse_postorder(parser), parser.start, {}
    for loop in _cycles({name: following(state) for name, state in states.items()}):
        outside = [state for name, state in states.items() if name not in loop]
        entrances = loop & {start, *(later for state in outside for later in following(state))}
        if len(entrances) != 1:
            continue
        (head,) = entrances
        peeled = f"{PREFIX}first_{head}"
        for state in outside:
            cases = tuple(replace(case, next=peeled) if case.next == head else case for case in state.cases)
            states[state.name] = replace(
                state, cases=cases, default=peeled if state.default == head else state.default
            )
        states[peeled], start = replace(states[head], name=peeled), peeled if start == head else start
        first_rounds[peeled] = set(_extracts([states[head]])) - set(_extracts(outside))
    return p4.Parser(start, states), first_rounds


def overran_skip(wire: WireFormat, program: p4.Program) -> p4.Expression | None:
    """Holds where a jumbo frame had more to skip than a shadow has room for, so that parsing went astray."""
    if _SKIPS.name not in wire.headers or (error := program.intrinsic(p4.PARSER_ERROR)) is None:
        return None
    return p4.op("and", _SKIPPING, p4.op("==", error, program.error_code("HeaderTooShort")))


def _extracts(states: Iterable[p4.ParserState]) -> list[str]:
    return [step.header for state in states for step in state.steps if isinstance(step, p4.Extract)]


def _in_reverse_postorder(parser: p4.Parser) -> dict[str, p4.ParserState]:
    """Order the states so that each comes before its successors, except where a loop goes back."""
    states, path, finished = parser.states, [parser.start], []
    seen = set(path)
    while path:
        if unseen := [name for name in following(states[path[-1]]) if name not in seen]:
            seen.add(unseen[-1])
            path.append(unseen[-1])
        else:
            finished.append(path.pop())
    return {name: states[name] for name in reversed(finished)}


def _precedence(states: Mapping[str, p4.ParserState]) -> dict[str, set[str]]:
    """Map each header to the headers that can be extracted right after it."""
    first: dict[str, set[str]] = defaultdict(set)
    after: dict[str, set[str]] = defaultdict(set)
    size = -1
    while size < (size := sum(map(len, first.values()))):
        for name, state in reversed(list(states.items())):
            coming = set[str]().union(*(first[later] for later in following(state)))
            for header in reversed(_extracts([state])):
                after[header] |= coming
                coming = {header}
            first[name] |= coming
    return dict(after)


def _graph(edges: Mapping[str, Iterable[str]]) -> "rustworkx.PyDiGraph[str, None]":
    graph: rustworkx.PyDiGraph[str, None] = rustworkx.PyDiGraph()
    node = {name: graph.add_node(name) for name in edges}
    graph.add_edges_from_no_data([(node[a], node[b]) for a in edges for b in edges[a]])
    return graph


def _cycles(edges: Mapping[str, Iterable[str]]) -> list[frozenset[str]]:
    graph = _graph(edges)
    components = rustworkx.strongly_connected_components(graph)
    cyclic = (c for c in components if len(c) > 1 or graph.has_edge(c[0], c[0]))
    return sorted((frozenset(graph[node] for node in component) for component in cyclic), key=min)


def _emitted(precedence: Mapping[str, set[str]], rounds: Mapping[str, tuple[str, ...]]) -> tuple[str, ...]:
    """An order of all headers, in which a loop's log and shadows stay together as `rounds` has them."""
    group = {header: rounds.get(header, (header,)) for header in precedence}
    edges: dict[str, set[str]] = {members[-1]: set() for members in group.values()}
    for header, later in precedence.items():
        edges[group[header][-1]] |= {group[other][-1] for other in later if other not in group[header]}
    lasts = rustworkx.lexicographical_topological_sort(_graph(edges), key=str)
    return tuple(header for last in lasts for header in group[last])


def _with_shadows(
    state: p4.ParserState, shadowed: frozenset[str], headers: dict[str, p4.Header]
) -> p4.ParserState:
    """Adds the shadows that it makes to `headers`."""
    steps: list[p4.ParserStep] = []
    for position, step in enumerate(state.steps):
        shadow = f"{PREFIX}wire_{state.name}_{position}".replace(".", "_")
        match step:
            case p4.Extract(header, bits) if header in shadowed:
                headers[shadow] = replace(headers[header], name=shadow)
                steps += [p4.Extract(shadow, bits), p4.CopyHeader(header, shadow)]
            case p4.Advance(p4.Const(value)) if 0 < value <= 8 * MOST_LOG_BYTES and value % 8 == 0:
                headers[shadow] = p4.Header(shadow, {"skipped": p4.FieldType(value)})
                steps.append(p4.Extract(shadow))
            case p4.Advance(bits):
                skipped = p4.FieldType(8 * MOST_LOG_BYTES, varbit=True)
                headers[shadow] = p4.Header(shadow, {"skipped": skipped})
                headers[_SKIPS.name] = _SKIPS
                begin, end = (p4.Assign(_SKIPPING, p4.Const(value)) for value in (1, 0))
                steps += [begin, p4.Extract(shadow, bits), end]
            case _:
                steps.append(step)
    return replace(state, steps=tuple(steps))
