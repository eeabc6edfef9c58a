"""How many bytes one pass through a program adds to a packet, worked out from the program alone.

Conditions are not evaluated and entries are not known, so there are two figures. No packet gains more than
the greatest growth, and every packet that is not dropped gains the least.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from tasuki.p4.expressions import VALID
from tasuki.p4.program import (
    OUTGOING_ENVELOPE,
    Action,
    Advance,
    ControlFlow,
    Extract,
    ExtractNext,
    ParserStep,
    Program,
    Table,
)
from tasuki.p4.statements import (
    Assign,
    CopyHeader,
    CopyStack,
    Drop,
    Exit,
    SetInvalid,
    SetValid,
    ShiftStack,
    Statement,
    Truncate,
    flatten,
)


def greatest_growth_bytes(program: Program) -> int:
    """A packet gains no more than the headers that are added on one path, and no header twice."""
    sizes_bytes = _deparsed_bytes(program)
    on_every_path = {
        name for name in sizes_bytes if program.headers[name].metadata or program.deparser.count(name) > 1
    }
    for state in program.parser.states.values():
        on_every_path.update(_added_headers(program, state.steps))
    on_any_path = on_every_path.union(_added_headers(program, _all_steps(program)))
    on_one_path_bytes = sum(sizes_bytes[name] for name in on_every_path)
    for pipeline in (program.ingress, program.egress):
        on_one_path_bytes += _most_on_one_path(program, pipeline, sizes_bytes)
    return min(on_one_path_bytes, sum(sizes_bytes[name] for name in on_any_path))


def least_growth_bytes(program: Program) -> int:
    """Counts the new headers that every path adds, less all that any path may remove."""
    steps, sizes_bytes = list(_all_steps(program)), _deparsed_bytes(program)
    if any(isinstance(step, Advance | Truncate) for step in steps):
        return 0
    parsed = {step.header for step in steps if isinstance(step, Extract)}
    parsed.update(*(program.stacks[step.stack] for step in steps if isinstance(step, ExtractNext)))
    removable = set(_removed_headers(program, steps)) | (parsed - sizes_bytes.keys())
    added = (_on_every_path(program.ingress) | _on_every_path(program.egress)) - parsed - removable
    added_bytes = sum(program.headers[name].fixed_bits // 8 for name in added if name in sizes_bytes)
    return max(added_bytes - sum(_size_bytes(program, name) for name in removable & parsed), 0)


def _size_bytes(program: Program, header: str) -> int:
    return -(-sum(kind.bits for kind in program.headers[header].fields.values()) // 8)


def _deparsed_bytes(program: Program) -> Counter[str]:
    sizes_bytes: Counter[str] = Counter()
    for name in program.deparser:
        if not name.startswith(OUTGOING_ENVELOPE):  # An envelope counts among the carried bytes.
            sizes_bytes[name] += _size_bytes(program, name)
    return sizes_bytes


def _all_steps(program: Program) -> Iterator[ParserStep]:
    has_varbits = _has_varbits(program)
    for state in program.parser.states.values():
        yield from state.steps
    for table in program.tables().values():
        for action in table.actions:
            yield from _reshaping(action, has_varbits)


def _has_varbits(program: Program) -> bool:
    return any(header.has_varbit for header in program.headers.values())


def _reshaping(action: Action, has_varbits: bool) -> Sequence[Statement]:
    """Return the statements that may change the length of a packet. Most assignments cannot."""
    code = action.footprint
    return code.statements if has_varbits or VALID in [field.name for field in code.writes] else code.others


def _most_on_one_path(program: Program, pipeline: ControlFlow, sizes_bytes: Counter[str]) -> int:
    has_varbits = _has_varbits(program)
    from_here: dict[str | None, int] = {None: 0}
    for node in reversed(list(pipeline.nodes.values())):
        own_bytes = 0
        for action in node.actions if isinstance(node, Table) else ():
            if steps := _reshaping(action, has_varbits):
                own_bytes = max(
                    own_bytes, sum(sizes_bytes[name] for name in {*_added_headers(program, steps)})
                )
        from_here[node.name] = own_bytes + max((from_here[each] for each in node.successors), default=0)
    return from_here[pipeline.start]


def _on_every_path(pipeline: ControlFlow) -> set[str]:
    """Returns the headers that are made valid on every way through a pipeline."""
    from_here: dict[str | None, set[str]] = {None: set()}
    for node in reversed(list(pipeline.nodes.values())):
        later = _common(from_here[each] for each in node.successors)
        if isinstance(node, Table):
            ways = [_with_action(action, later) for action in node.actions if Drop() not in action.body]
            later = _common([*ways, later] if node.default is None else ways)
        from_here[node.name] = later
    return from_here[pipeline.start]


def _with_action(action: Action, later: set[str]) -> set[str]:
    if not action.footprint.others:
        return later
    own = {step.header for step in action.body if isinstance(step, SetValid)}
    return own if Exit() in flatten(action.body) else own | later


def _common(sets: Iterable[set[str]]) -> set[str]:
    first, *others = [*sets] or [set()]
    return first.intersection(*others)


def _added_headers(program: Program, steps: Iterable[ParserStep]) -> Iterator[str]:
    """Yields the headers that these steps may make valid, or longer."""
    for step in steps:
        if isinstance(step, SetValid):
            yield step.header
        else:
            yield from _overwritten_headers(program, step)


def _removed_headers(program: Program, steps: Iterable[ParserStep]) -> Iterator[str]:
    """Yields the headers that these steps may make invalid, or shorter."""
    for step in steps:
        if isinstance(step, SetInvalid):
            yield step.header
        elif isinstance(step, ShiftStack):
            yield from program.stacks[step.stack]
        else:
            yield from _overwritten_headers(program, step)


def _overwritten_headers(program: Program, step: ParserStep) -> tuple[str, ...]:
    """Returns the headers whose validity or length a step takes from elsewhere."""
    match step:
        case CopyHeader(header):
            return (header,)
        case CopyStack(stack):
            return program.stacks[stack]
        case Assign(target) if target.name == VALID or program.type_of(target).varbit:
            return (target.header,)
    return ()
