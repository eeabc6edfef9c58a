"""The leaves of terms that stand for a packet as it was parsed."""

from tasuki import p4
from tasuki.split.dataflow.terms import Term, Terms, all_bits, make_rivals
from tasuki.split.parsing import ParserFacts, WireFormat, varbit_bits


class Parsed(dict[p4.Field, Term]):
    """Each field's value as the parser leaves it. The field of a header that is not valid is 0.

    A term has no length, so a varbit field holds a code instead: twice the number of the parsed varbit
    whose length it has, counted from 1 in `varbits`, plus 1 if its content has since been zeroed.
    """

    def __init__(self, program: p4.Program, wire: WireFormat, facts: ParserFacts, terms: Terms) -> None:
        self._program, self._wire, self._facts, self._terms = program, wire, facts, terms
        intrinsics = map(program.intrinsic, (p4.PARSER_ERROR, p4.CHECKSUM_ERROR, p4.ARRIVAL_TIME))
        self._set = facts.written | {p4.INGRESS_PORT, p4.PACKET_LENGTH, *filter(None, intrinsics)}
        fields = (field for header in program.headers.values() for field in header.all_fields()[:-1])
        varbits = (field for field in fields if program.type_of(field).varbit)
        self.varbits = sorted(f for f in varbits if f.header in wire.extracted | wire.edited)
        for header, context in facts.contexts.items():
            valid = self[p4.valid(header)]
            valid.support |= {self[p4.valid(earlier)] for earlier in sorted(context.surely)}
            for other, its in facts.contexts.items():
                if other != header and other not in context.possibly and header not in its.possibly:
                    make_rivals(valid, self[p4.valid(other)])

    def initial(self, field: p4.Field) -> Term:
        if not self._program.type_of(field).varbit:
            return self[field]
        return self._terms.const(2 * self.varbits.index(field) + 2 if field in self.varbits else 0)

    def content(self, code: Term) -> Term:
        """The bits of a varbit, as a number."""
        terms, content = self._terms, self._terms.false
        for field in self.varbits:
            content = terms.select(terms.among(code, [self.initial(field).value]), self[field], content)
        return content

    def length_bytes(self, code: Term) -> Term:
        """Of a varbit, where the parser has been made to note that."""
        terms, bits = self._terms, self._terms.false
        for field in self.varbits:
            own = self.initial(field).value
            bits = terms.select(terms.among(code, [own, own + 1]), self[varbit_bits(field.header)], bits)
        return terms.apply(">>", bits, terms.const(3))

    def __missing__(self, field: p4.Field) -> Term:
        term = self[field] = self._leaf(field)
        if term.kind != "const":
            term.source, term.label = field, str(field)
        return term

    def _leaf(self, field: p4.Field) -> Term:
        ones, terms = all_bits(self._program.bits(field)), self._terms
        if self._program.headers[field.header].metadata:
            if field not in self._set:
                return terms.false
            return terms.leaf("arrival" if field in self._facts.first_only else "parsed", ones)
        if field.header not in self._wire.extracted and field not in self._set:
            return terms.false
        if field.name == p4.VALID or field.header in self._wire.edited:
            return terms.leaf("parsed", ones)
        return terms.leaf("parsed", ones, self[p4.valid(field.header)].support)
