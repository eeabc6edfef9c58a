"""From the search's choice of segments to what each must compute, and what crosses between them."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.carry.abstraction import Abstraction
from tasuki.split.carry.coding import Coding, coding_of
from tasuki.split.carry.layout import Layout, lay_out
from tasuki.split.carry.slots import dead_slots, known_slots
from tasuki.split.dataflow import Demand, Term, Unit, Use, in_order


@dataclass(frozen=True, slots=True)
class Part:
    """One segment. `uses` has every term that it needs. The last has no `outgoing`."""

    units: tuple[Unit, ...]
    uses: Mapping[Term, Use]
    incoming: Layout
    outgoing: Layout | None


def parts_of(abstraction: Abstraction, segments: Sequence[Sequence[int]]) -> list[Part]:
    """Works from the last segment back, since a cut carries only what is needed after it."""
    first_segment = {node: k for k, nodes in reversed(list(enumerate(segments))) for node in nodes}
    still_read: dict[p4.Field, int] = defaultdict(int)
    parts: list[Part] = []
    outgoing = None
    for k, nodes in reversed(list(enumerate(segments))):
        here = set(nodes)
        earlier = {
            point
            for point in abstraction.points.codings
            if (
                (writer := abstraction.writer.get(point)) is not None
                and writer not in here
                and first_segment[writer] < k
            )
            or (point.kind == "arrival" and k > 0)
        }
        units = tuple(unit for node in sorted(here) if isinstance(unit := abstraction.nodes[node], Unit))
        wanted = [use for unit in units for use in unit.uses]
        wanted += [value.coding.use for value in outgoing.values] + outgoing.facts() if outgoing else []
        wanted += [] if outgoing else abstraction.flow.departure.uses()
        demand = Demand(wanted, earlier.__contains__)
        for term, use in demand.uses.items():
            if term.source:
                still_read[term.source] |= use.bits
        narrow = "narrow" in abstraction.passes
        values = [
            coding_of(demand.uses[term], narrow=narrow) for term in in_order(earlier & demand.uses.keys())
        ]
        incoming = _layout(abstraction, values, still_read) if k else Layout()
        demand.add(incoming.facts())
        demand.settle()
        parts.append(Part(units, demand.uses, incoming, outgoing))
        outgoing = incoming
    return parts[::-1]


def _layout(abstraction: Abstraction, values: Sequence[Coding], still_read: Mapping[p4.Field, int]) -> Layout:
    """The shortest, and of equals the simplest."""
    flow = abstraction.flow
    restored = tuple((field, flow.program.bits(field)) for field in flow.parser_facts.restored)
    layouts = [lay_out(values, (), restored)]
    if "park" in abstraction.passes:
        dead = dead_slots(flow, abstraction.points.overwritable, still_read)
        layouts += [lay_out(values, slots, restored) for slots in (dead, dead + known_slots(flow, values))]
    return min(layouts, key=lambda layout: layout.bytes)
