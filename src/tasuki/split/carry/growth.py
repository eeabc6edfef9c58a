"""Finds the headers that can be sent ahead, as soon as it is certain that the packet will leave with them.

Such a header costs nothing, since the packet between segments is then no longer than it will leave. That
holds only if nothing is taken off the same packet, which has to be shown for every packet and all entries.
"""

from tasuki import p4
from tasuki.split.dataflow import NO_FACTS, Dataflow, Facts, Term, clash, in_order

_Needs = Facts | None
"""What must hold for something to be so. None says that it never is."""


def headers_to_send_ahead(flow: Dataflow) -> dict[str, Term]:
    """Each with the fact that the packet leaves with it."""
    program, departure = flow.program, flow.departure
    if any(name not in program.deparser for name in flow.wire.order) or any(u.truncates for u in flow.units):
        return {}
    if any(flow.program.type_of(field).varbit for field in departure.fields):
        return {}
    came_with = {name: flow.parsed[p4.valid(name)] for name in departure.valid}
    removals = [
        needs | came_with[name].support
        for name, leaves_with in departure.valid.items()
        if name in flow.wire.order and (needs := _needs(leaves_with, came_with[name], given=True)) is not None
    ]
    return {
        name: leaves_with
        for name, leaves_with in departure.valid.items()
        if name in program.deparser
        and name not in flow.wire.edited
        and (added := _needs(leaves_with, came_with[name], given=False)) is not None
        and all(clash(added, removal) for removal in removals)
    }


def _needs(fact: Term, leaf: Term, *, given: bool) -> _Needs:
    """What must hold for the fact to be the opposite of the leaf, where the leaf is as `given`."""
    cone, pending = {fact}, [fact]
    while pending:
        if (term := pending.pop()).kind in ("and", "or", "not", "?"):
            pending += set(term.operands) - cone
            cone.update(term.operands)
    needs: dict[tuple[Term, bool], _Needs] = {}
    for term in in_order(cone):
        for value in (False, True):
            if term is leaf or term.kind == "const":
                needs[term, value] = NO_FACTS if value == (given if term is leaf else term.value) else None
                continue
            itself = term if value else term.opposite
            ways = [[needs[step] for step in way] for way in _ways(term, value)]
            possible = [NO_FACTS.union(*filter(None, way)) for way in ways if None not in way]
            common = frozenset.intersection(*possible) if possible else None
            needs[term, value] = common if common is None or not itself else common | itself.support
    return needs[fact, not given]


def _ways(term: Term, value: bool) -> list[list[tuple[Term, bool]]]:
    """The settings of its operands that give the term this value."""
    match term.kind, term.operands:
        case "not", (operand,):
            return [[(operand, not value)]]
        case "?", (fact, then, otherwise):
            return [[(fact, True), (then, value)], [(fact, False), (otherwise, value)]]
        case "and" | "or", (first, second) if (term.kind == "and") == value:
            return [[(first, value), (second, value)]]
        case "and" | "or", (first, second):
            return [[(first, value)], [(second, value)]]
        case _:
            return [[]]
