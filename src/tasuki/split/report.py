"""What crosses a cut, in the source's own names."""

from collections import defaultdict
from collections.abc import Sequence

from tasuki.fabric import Reason
from tasuki.split.carry import Abstraction, Layout, Part
from tasuki.split.dataflow import Term, Unit
from tasuki.split.emit import received_fields
from tasuki.split.result import CarriedValue, Limits


def carried_values(
    abstraction: Abstraction, layout: Layout, later: Sequence[Part]
) -> tuple[CarriedValue, ...]:
    """Widest first. `bits` counts the parked ones too."""
    to_come = {unit.number for part in later for unit in part.units}
    readers: dict[Term, list[str]] = defaultdict(list)
    for node, points in zip(abstraction.nodes, abstraction.reads, strict=True):
        if isinstance(node, Unit) and node.number in to_come:
            for point in points:
                readers[point].append(node.table.name)
    values = [CarriedValue(str(field), bits, (), ("the parser",), field) for field, bits in layout.restored]
    received = received_fields(layout, abstraction.flow.program)
    for coding in (value for value in layout.values if value.bits):
        term = coding.term
        writers = tuple(unit.table.name for unit in abstraction.flow.units if term.origins >> unit.number & 1)
        values.append(
            CarriedValue(term.description, coding.bits, writers, tuple(readers[term]), received[term])
        )
    return tuple(sorted(values, key=lambda value: -value.bits))


def over_budget(
    abstraction: Abstraction, parts: Sequence[Part], limits: Limits, bound_bytes: int, bound_model: str
) -> Reason:
    """Never proven: the bound holds for what these passes carry, and a cleverer one might carry less."""
    worst = max(range(len(parts)), key=lambda k: parts[k].incoming.bits)
    layout, available = parts[worst].incoming, limits.carried_budget_bytes
    message = (
        f"The best split found carries {layout.bytes} bytes into segment {worst}, and the budget leaves "
        f'{available} beside the tag. In the model "{bound_model}" no split carries fewer than {bound_bytes}.'
    )
    subjects = tuple(
        f"{value.name} ({value.bits} bits, from {', '.join(value.writers) or 'the arrival'} "
        f"to {', '.join(value.readers) or 'the output'})"
        for value in carried_values(abstraction, layout, parts[worst:])
    )
    remedy = f"Narrow these values by {layout.bits - 8 * available} bits in all, or read them sooner."
    return Reason("metadata_budget", message, layout.bytes, available, subjects=subjects, remedy=remedy)
