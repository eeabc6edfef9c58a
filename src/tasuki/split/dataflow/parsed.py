"""The leaves of terms that stand for a packet as it was parsed."""

from tasuki import p4
from tasuki.split.dataflow.terms import Term, Terms, all_bits, make_rivals
from tasuki.split.parsing import ARRIVAL_TIME, CHECKSUM_ERROR, PARSER_ERROR, ParserFacts, WireFormat


class Parsed(dict[p4.Field, Term]):
    """Each field's value as the parser leaves it. The field of a header that is not valid is 0."""

    def __init__(self, program: p4.Program, wire: WireFormat, facts: ParserFacts, terms: Terms) -> None:
        self._program, self._wire, self._facts, self._terms = program, wire, facts, terms
        by_switch = [p4.INGRESS_PORT, p4.PACKET_LENGTH]
        by_switch += filter(None, map(program.intrinsic, (PARSER_ERROR, CHECKSUM_ERROR, ARRIVAL_TIME)))
        self._set = facts.written.union(by_switch)
        for header, context in facts.contexts.items():
            valid = self[p4.valid(header)]
            valid.support |= {self[p4.valid(earlier)] for earlier in sorted(context.surely)}
            for other, its in facts.contexts.items():
                if other != header and other not in context.possibly and header not in its.possibly:
                    make_rivals(valid, self[p4.valid(other)])

    def __missing__(self, field: p4.Field) -> Term:
        term = self[field] = self._leaf(field)
        if term.kind != "const":
            term.source, term.label = field, str(field)
        return term

    def _leaf(self, field: p4.Field) -> Term:
        ones, terms = all_bits(self._program.bits(field)), self._terms
        if self._program.headers[field.header].metadata:
            if field.name == p4.VALID:
                return terms.true
            if field not in self._set:
                return terms.false
            return terms.leaf("arrival" if field in self._facts.first_only else "parsed", ones)
        if field.header not in self._wire.extracted and field not in self._set:
            return terms.false
        if field.name == p4.VALID or field.header in self._wire.edited:
            return terms.leaf("parsed", ones)
        return terms.leaf("parsed", ones, self[p4.valid(field.header)].support)
