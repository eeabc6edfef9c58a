"""The leaves of terms that stand for a packet as it was parsed."""

from tasuki import p4
from tasuki.split.dataflow.terms import Term, Terms, all_bits, make_rivals
from tasuki.split.parsing import Constants, Context, ParserFacts, WireFormat, parser_constants, varbit_bits

REMEMBERED, MARKED = "$remembered", "$marked"
_LEAST_MARKED_BITS = 16


class Parsed(dict[p4.Field, Term]):
    """Each field's value as the parser leaves it. The field of a header that is not valid is 0.

    A term has no length, so a varbit field holds a code instead: twice the number of the parsed varbit
    whose length it has, counted from 1 in `varbits`, plus 1 if its content has since been zeroed.

    A field of a header that the controls add or remove is kept as two terms. The field's own term, for the
    fields in `shown`, is right where the header is valid. Where the header is invalid, an expression finds
    what the pseudo-field in `remembered` holds. So the two can cross a cut in different packets, and most
    packets never need the second term. For a wide field, the fact in `marks` holds wherever what it remembers
    may be other than 0. `plain_ones` has all the bits of each field that is not a varbit, signed or
    saturating.
    """

    def __init__(self, program: p4.Program, wire: WireFormat, facts: ParserFacts, terms: Terms) -> None:
        self._program, self._wire, self._facts, self._terms = program, wire, facts, terms
        intrinsics = map(program.intrinsic, (p4.PARSER_ERROR, p4.CHECKSUM_ERROR, p4.ARRIVAL_TIME))
        self._set = facts.written | {p4.INGRESS_PORT, p4.PACKET_LENGTH, *filter(None, intrinsics)}
        self.plain_ones: dict[p4.Field, int] = {}
        varbits = []
        for name, declared in program.headers.items():
            self.plain_ones[p4.valid(name)] = 1
            for field, kind in zip(declared.all_fields(), declared.fields.values(), strict=False):
                if kind.varbit:
                    varbits.append(field)
                elif not (kind.signed or kind.saturating):
                    self.plain_ones[field] = (1 << kind.bits) - 1
        self.varbits = sorted(f for f in varbits if f.header in wire.extracted | wire.edited)
        self.shown = _fields_that_come_and_go(program, wire)
        self.remembered = {
            f: p4.Field(REMEMBERED, str(f)) for f in self.shown & _read_by_expressions(program)
        }
        self.remembering = {pseudo: field for field, pseudo in self.remembered.items()}
        wide = (field for field in self.remembered if program.bits(field) >= _LEAST_MARKED_BITS)
        self.marks = {field: p4.Field(MARKED, str(field)) for field in wide}
        for header, context in facts.contexts.items():
            valid = self[p4.valid(header)]
            self._tie(valid, context)
            for other, its in facts.contexts.items():
                if other != header and other not in context.possibly and header not in its.possibly:
                    make_rivals(valid, self[p4.valid(other)])
        constants = parser_constants(program, facts)
        self._constants = {field: self._by_headers(field, known) for field, known in constants.items()}

    def _by_headers(self, field: p4.Field, known: Constants) -> Term:
        """Express a field in which the parser notes what it found as a selection by the headers' validity.

        This rules out impossible packets, such as one with a tunnel's header and a note that it has no
        tunnel.
        """
        terms = self._terms
        term = terms.const(min(known.otherwise)) if len(known.otherwise) == 1 else self[field]
        if term.kind != "const":
            term.choices = known.possible
        for header, value in reversed(known.by_header):
            term = terms.select(self[p4.valid(header)], terms.const(value), term)
        return term

    def _tie(self, term: Term, context: Context) -> None:
        """Notes which headers a packet has in which the term is not 0."""
        term.support |= {self[p4.valid(earlier)] for earlier in sorted(context.surely)}
        if None not in context.latest:
            term.follows = tuple(self[p4.valid(name)] for name in sorted(filter(None, context.latest)))

    def initial(self, field: p4.Field) -> Term:
        """What the controls find in the field, before they have written it."""
        if field in self._constants:
            return self._constants[field]
        if field in self.plain_ones or not self._program.type_of(field).varbit:
            return self[field]
        return self._terms.const(2 * self.varbits.index(field) + 2 if field in self.varbits else 0)

    def content(self, code: Term) -> Term:
        """The bits of a varbit, as a number."""
        terms, content = self._terms, self._terms.false
        for field in self.varbits:
            content = terms.select(terms.among(code, [self.initial(field).value]), self[field], content)
        return content

    def length_bytes(self, code: Term) -> Term:
        """Return a varbit's length, where the parser has been made to record it."""
        terms, bits = self._terms, self._terms.false
        for field in self.varbits:
            own = self.initial(field).value
            bits = terms.select(terms.among(code, [own, own + 1]), self[varbit_bits(field.header)], bits)
        return terms.apply(">>", bits, terms.const(3))

    def __missing__(self, field: p4.Field) -> Term:
        term = self[field] = self._leaf(field)
        if term.kind != "const":
            term.source, term.label = field, str(field)
            if context := self._facts.setters.get(field):
                self._tie(term, context)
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


def _fields_that_come_and_go(program: p4.Program, wire: WireFormat) -> set[p4.Field]:
    """Varbits are left out, and so are the headers that the parser edits, with their stacks."""
    written = (field for node in program.nodes() for field in p4.writes(node, program))
    headers = {field.header for field in written if field.name == p4.VALID} - wire.edited
    for elements in program.stacks.values():
        if not headers.issuperset(elements):
            headers.difference_update(elements)
    fields = (
        f
        for name in headers
        if not program.headers[name].metadata
        for f in program.headers[name].all_fields()
    )
    return {field for field in fields if field.name != p4.VALID and not program.type_of(field).varbit}


def _read_by_expressions(program: p4.Program) -> set[p4.Field]:
    """Find the fields that expressions read.

    A read of one element of a stack counts for all, since a remembered value can move to any other element.
    """
    read: set[p4.Field] = set()
    expressions = [checksum.condition for checksum in program.checksums]
    for node in program.nodes():
        if isinstance(node, p4.Conditional):
            expressions.append(node.condition)
        elif node.direct_meter:
            expressions.append(node.direct_meter.target)
        for footprint in p4.footprints(node):
            if not footprint.others:
                read |= footprint.reads
                continue
            for statement in footprint.statements:
                is_hash = isinstance(statement, p4.Hash)
                expressions += p4.operands(statement)[:2] if is_hash else p4.operands(statement)
    read.update(*map(p4.fields_in, expressions))
    for elements in program.stacks.values():
        names = {field.name for field in read if field.header in elements}
        read.update(p4.Field(element, name) for element in elements for name in names)
    return read
