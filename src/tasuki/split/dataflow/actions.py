"""Runs a table's actions on terms. What glue can do becomes a term, and the rest stays in the table.

After each statement, every field's term is the bits that the interpreter would hold in it, as an unsigned
number. A term that needs an argument, an array or more than glue is *settled*: a step stores it in a result
of the table, which stands for it from then on. So every term that is used after the table can be computed
from the table's results.
"""

from collections import ChainMap
from collections.abc import Iterable, Mapping, MutableMapping, Sequence
from dataclasses import dataclass, field
from itertools import repeat

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.split.dataflow.model import HashInput, HashTerm, TableStep
from tasuki.split.dataflow.parsed import Parsed
from tasuki.split.dataflow.terms import UNBOUNDED, Facts, Term, Terms, all_bits, assuming

Changes = MutableMapping[p4.Field, Term]

EXITED = p4.Field("$control", "exited")
_TEST = p4.Field("$control", "test")
_LEAST_INDEX_GAIN_BITS = 4
_LARGEST_INLINE_SIZE = 48


@dataclass(slots=True)
class SummedEffects:
    """Statements whose effects are summed at the end. Each records its effect in its own pseudo-field.

    A pseudo-field in `resized` holds the bytes by which egress's packet_length grows (1) or shrinks (-1).
    `resized` is None if nothing reads packet_length. A pseudo-field in `truncated` says whether a truncation
    ran, and maps to the pseudo-field of its length.
    """

    resized: dict[p4.Field, int] | None
    truncated: dict[p4.Field, p4.Field] = field(default_factory=dict)


@dataclass(slots=True)
class Results:
    """A table's results. Its actions share one result for their `n`th write to a field.

    `ones` outlives an attempt: where a later action needs more bits than a result was given, `stale`
    is set, and the table is run again.
    """

    terms: Terms
    unit: int
    site: str
    support: Facts
    ones: dict[tuple[p4.Field, int], int]
    made: dict[tuple[p4.Field, int], Term] = field(default_factory=dict)
    stale: bool = False

    def get(self, of: p4.Field, write: int, ones: int) -> Term:
        place, ones = (of, write), (1 << (ones.bit_length() or 1)) - 1
        if (result := self.made.get(place)) is None:
            ones = self.ones[place] = self.ones.get(place, 0) | ones
            result = self.made[place] = self.terms.leaf("result", ones, self.support)
            result.origins, result.label, result.site = 1 << self.unit, ".".join(of), self.site
        elif ones > result.ones:
            self.ones[place] |= ones
            self.stale = True
        return result


class Fields:
    """The packet at one place in the control flow, for a packet of which `facts` hold."""

    __slots__ = ("_parsed", "_written", "assumed_valid", "facts", "program", "terms")

    def __init__(
        self,
        program: p4.Program,
        terms: Terms,
        parsed: Parsed,
        written: Mapping[p4.Field, Term],
        facts: Facts,
    ) -> None:
        self.program, self.terms, self.facts = program, terms, facts
        self._parsed, self._written = parsed, written
        self.assumed_valid: dict[str, bool] = {}

    def before(self, of: p4.Field) -> Term:
        """Return a field's term before this action, which is valid for any packet."""
        if (term := self._written.get(of)) is not None:
            return term
        return self.terms.false if of.header.startswith("$") else self._parsed.initial(of)

    def read(self, of: p4.Field) -> Term:
        """Of a header that comes and goes, this is right only where the header is valid."""
        term = self._written.get(of) or self.before(of)
        return term if term.label else assuming(term, self.facts)

    def seen(self, of: p4.Field) -> Term:
        """What an expression finds in the field, whether or not its header is valid."""
        if of not in self._parsed.remembered:
            return self.read(of)
        given = self.assumed_valid.get(of.header)
        valid = self.is_valid(of.header) if given is None else self.terms.const(given)
        value = self.terms.select(valid, self.read(of), self.read(self._parsed.remembered[of]))
        return assuming(value, self.facts)

    def is_valid(self, header: str) -> Term:
        """Metadata always counts as valid, though its validity bit reads as 0."""
        return self.terms.true if self.program.headers[header].metadata else self.read(p4.valid(header))

    def _content(self, of: p4.Field, held: Term) -> Term:
        return self._parsed.content(held) if self.program.type_of(of).varbit else held

    def _as_a_number(self, of: p4.Field, held: Term) -> Term:
        term, kind = self._content(of, held), self.program.type_of(of)
        return self.terms.apply("two_comp_mod", term, self.terms.const(kind.bits)) if kind.signed else term

    def evaluate(self, expression: p4.Expression, arguments: Sequence[Term] = ()) -> Term:
        if type(expression) is p4.Op:
            if len(parts := expression.operands) == 2:
                first, second = self.evaluate(parts[0], arguments), self.evaluate(parts[1], arguments)
                return self.terms.apply(expression.operator, first, second)
            return self.terms.apply(expression.operator, *map(self.evaluate, parts, repeat(arguments)))
        if type(expression) is p4.Field:
            term = self.seen(expression)
            return term if expression in self._parsed.plain_ones else self._as_a_number(expression, term)
        if type(expression) is p4.Const:
            return self.terms.const(expression.value)
        if type(expression) is p4.Param:
            return arguments[expression.index]
        raise UnsupportedError(f"{expression} has no meaning outside the parser")

    def key(self, key: p4.Key) -> Term:
        """A table sees zeros in place of a field whose header is not valid."""
        if key.field.name == p4.VALID:
            return self.read(key.field)
        content = self._content(key.field, self.read(key.field))
        value = self.terms.select(self.is_valid(key.field.header), content, self.terms.false)
        return assuming(value, self.facts)

    def digest(self, calculation: p4.Calculation, ledger: SummedEffects) -> HashTerm:
        if calculation.with_payload and any(self.read(ran).ones for ran in ledger.truncated):
            raise UnsupportedError("A program that hashes the payload after truncating it cannot be split")
        fields = [part for part in calculation.inputs if isinstance(part, p4.Field)]
        inputs = tuple(HashInput(f, self.read(f), self.is_valid(f.header)) for f in fields)
        return HashTerm(calculation, inputs)


class ActionRun(Fields):
    """One run of one action: the fields that it changes, and the steps that remain of it."""

    __slots__ = (
        "_arguments",
        "_ledger",
        "_results",
        "_settled",
        "_sizes",
        "_writes",
        "changes",
        "steps",
        "written",
    )

    def __init__(
        self, at: Fields, results: Results, ledger: SummedEffects, arguments: Sequence[Term]
    ) -> None:
        Fields.__init__(self, at.program, at.terms, at._parsed, at._written, at.facts)
        self._results, self._ledger, self._arguments = results, ledger, arguments
        self._writes: dict[p4.Field, int] = {}
        self._settled: dict[Term, Term] = {}
        self._sizes: dict[Term, int] = {}
        self.changes: Changes = {}
        self.steps: list[TableStep] = []
        self.written: set[Term] = set()

    def read(self, of: p4.Field) -> Term:
        return self.changes.get(of) or Fields.read(self, of)

    def run(self, body: Iterable[p4.Statement]) -> None:
        for statement in body:
            match statement:
                case p4.Assign():
                    self._assign(statement.target, statement.value)
                case p4.Drop():
                    self.changes[p4.EGRESS_SPEC] = self.terms.const(p4.DROP_PORT)
                    if group := self.program.intrinsic(p4.MCAST_GRP):
                        self.changes[group] = self.terms.false
                case p4.Exit():
                    self.changes[EXITED] = self.terms.true
                case p4.If():
                    self._branch(statement)
                case p4.Truncate(length):
                    self._truncate(self.terms.mask(self._value(length), all_bits(64)))
                case p4.WriteRegister() | p4.Count():
                    self.steps.append(TableStep(statement, self._operands(statement)))
                case p4.Learn(fields=fields):
                    self.steps.append(TableStep(statement, tuple(map(self._value, fields))))
                case p4.Hash():
                    self._hash(statement)
                case p4.Random() | p4.ReadRegister() | p4.Meter():
                    self._draw(statement)
                case _:
                    self._edit_headers(statement)

    def _assign(self, target: p4.Field, expression: p4.Expression) -> None:
        """Assign to a field.

        A field that is computed from fields of its own header is computed twice: for a valid header and for
        an invalid one. Usually nothing reads the second result, and then the invalid header's values need not
        cross.
        """
        if type(expression) is p4.Field and self.program.type_of(target).varbit:
            self.changes[target] = self.read(expression)
            return
        valid = self.is_valid(target.header)
        if target not in self._parsed.shown or valid.kind == "const" or valid in self.facts:
            self.write(target, self._assigned(target, expression))
            return
        values = []
        for is_valid in (True, False) if target in self._parsed.remembered else (True,):
            self.assumed_valid = {target.header: is_valid}
            values.append(self._assigned(target, expression))
        self.assumed_valid = {}
        self.write(target, *values)

    def _assigned(self, target: p4.Field, expression: p4.Expression) -> Term:
        return self._settle(target, self._stored(target, self.evaluate(expression, self._arguments)))

    def write(self, target: p4.Field, value: Term, if_invalid: Term | None = None) -> None:
        if target not in self._parsed.shown:
            self.changes[target] = value
            return
        terms, valid = self.terms, self.is_valid(target.header)
        self.changes[target] = assuming(terms.select(valid, value, terms.false), self.facts)
        if remembered := self._parsed.remembered.get(target):
            self.changes[remembered] = assuming(
                terms.select(valid, self.read(remembered), if_invalid or value), self.facts
            )
        if mark := self._parsed.marks.get(target):
            is_valid = valid in self.facts
            self.changes[mark] = (
                self.read(mark) if is_valid else terms.either(terms.negate(valid), self.read(mark))
            )

    def _value(self, expression: p4.Expression) -> Term:
        return self.evaluate(expression, self._arguments)

    def _operands(self, statement: p4.Statement) -> tuple[Term, ...]:
        """Indices past an array's end are all alike, so a wide index has a narrow stand-in."""
        terms, (first, *rest) = self.terms, map(self._value, p4.operands(statement))
        for size in (self.program.arrays[name].size for name in p4.arrays(statement)):
            if first.portable and first.origins and first.ones >> size.bit_length() + _LEAST_INDEX_GAIN_BITS:
                within = terms.apply("<", first, terms.const(size))
                first = terms.select(
                    within, terms.mask(first, all_bits(size.bit_length())), terms.const(size)
                )
        return (first, *rest)

    def _stored(self, target: p4.Field, value: Term) -> Term:
        """The bits that the field keeps."""
        kind = self.program.type_of(target)
        width = self.terms.const(kind.bits)
        if kind.saturating and not 0 <= value.ones < 1 << kind.bits - kind.signed:
            value = self.terms.apply("sat_cast" if kind.signed else "usat_cast", value, width)
        if value.kind == "two_comp_mod" and value.operands[1] is width:
            value = value.operands[0]
        return self.terms.mask(value, all_bits(kind.bits))

    def _result(self, target: p4.Field, ones: int) -> Term:
        write = self._writes[target] = self._writes.get(target, 0) + 1
        result = self._results.get(target, write, ones)
        self.written.add(result)
        return result

    def _settle(self, target: p4.Field, value: Term) -> Term:
        """An equal term that can be computed outside the table, because a step stores what cannot."""
        if value.portable and self._inline_size(value) <= _LARGEST_INLINE_SIZE:
            return value
        if value.kind == "|" and value.operands[0].portable and not value.portable:  # a write to a slice
            return self.terms.apply("|", value.operands[0], self._settle(target, value.operands[1]))
        if value not in self._settled:
            result = self._result(target, value.ones)
            self.steps.append(TableStep(p4.Assign(target, p4.Const(0)), (value,), result))
            self._settled[value] = self.terms.mask(result, value.ones)
        return self._settled[value]

    def _inline_size(self, term: Term) -> int:
        """No glue runs inside a table, so a step must spell out whatever is made of the table's results."""
        if not term.origins >> self._results.unit:
            return 1
        if term not in self._sizes:
            self._sizes[term] = 1 + max(1, len(term.values)) * sum(map(self._inline_size, term.operands))
        return self._sizes[term]

    def _hash(self, statement: p4.Hash) -> None:
        base, size = self._value(statement.base), self._value(statement.size)
        bounded = size.kind == "const" and size.value >= 0 and base.ones != UNBOUNDED
        ones = all_bits((base.ones + max(size.value, 1) - 1).bit_length() if bounded else 64)
        self._yield(
            TableStep(statement, (base, size), digest=self.digest(statement.calculation, self._ledger)),
            ones,
            None,
        )

    def _draw(self, statement: p4.Random | p4.ReadRegister | p4.Meter) -> None:
        """Run a hash or a random draw.

        Either leaves its target unchanged if its operands are out of range.
        """
        operands = self._operands(statement)
        if isinstance(statement, p4.Random):
            low, high = operands
            ones = all_bits(64 if high.ones == UNBOUNDED else high.ones.bit_length())
            writes = low is self.terms.false or (
                high.kind == "const" and 0 <= low.ones <= high.value < 1 << 64
            )
        else:
            array = self.program.arrays[statement.array]
            ones = all_bits(array.bits or 2)
            writes = 0 <= operands[0].ones < array.size
        self._yield(TableStep(statement, operands), ones, None if writes else self.seen(statement.target))

    def _yield(self, step: TableStep, ones: int, kept: Term | None) -> None:
        """Adds a step that yields `ones` for its statement's target, unless it leaves it as `kept`."""
        (target,) = p4.writes(step.statement, self.program)
        kind = self.program.type_of(target)
        terms, fits = self.terms, ones < 1 << kind.bits - kind.signed
        if not kind.saturating or fits:
            result = self._preset(target, ones & all_bits(kind.bits), kept or terms.false)
            value = terms.mask(result, all_bits(kind.bits))
        else:  # A drawn value must saturate and a kept value must not, so one more bit tells them apart.
            untouched = terms.const(ones + 1 if kept else 0)
            result = self._preset(target, ones, untouched)
            value = self._stored(target, result)
            value = terms.select(terms.among(result, [untouched.value]), kept, value) if kept else value
        self.steps.append(TableStep(step.statement, step.operands, result, step.digest))
        self.write(target, self._settle(target, value))

    def _preset(self, target: p4.Field, ones: int, value: Term) -> Term:
        result = self._result(target, ones | value.ones)
        if value is not self.terms.false:
            self.steps.append(TableStep(p4.Assign(target, p4.Const(0)), (value,), result))
        return result

    def _branch(self, statement: p4.If) -> None:
        fact = self._settle(_TEST, self.terms.truth(self._value(statement.condition)))
        changes, steps, settled = self.changes, self.steps, self._settled
        arms = []
        for body in (statement.then, statement.otherwise):
            own: Changes = {}
            self.changes, self.steps, self._settled = ChainMap(own, changes), [], dict(settled)
            self.run(body)
            arms.append((own, tuple(self.steps)))
        self.changes, self.steps, self._settled = changes, steps, settled
        (then, then_steps), (otherwise, otherwise_steps) = arms
        if then_steps or otherwise_steps:
            steps.append(TableStep(statement, (fact,), then=then_steps, otherwise=otherwise_steps))
        for target in {**then, **otherwise}:
            old = self.read(target)
            chosen = self.terms.select(fact, then.get(target, old), otherwise.get(target, old))
            changes[target] = self._settle(target, chosen)

    def _truncate(self, length: Term) -> None:
        number = str(len(self._ledger.truncated))
        ran, length_field = p4.Field("$truncated", number), p4.Field("$length", number)
        self._ledger.truncated[ran] = length_field
        self.changes[ran], self.changes[length_field] = self.terms.true, self._settle(length_field, length)

    def _edit_headers(
        self, statement: p4.SetValid | p4.SetInvalid | p4.CopyHeader | p4.CopyStack | p4.ShiftStack
    ) -> None:
        terms, stacks = self.terms, self.program.stacks
        match statement:
            case p4.SetValid(name) if not self.program.headers[name].metadata:
                *fields, valid = self.program.headers[name].all_fields()
                was_valid = self.read(valid)
                self._resize(terms.negate(was_valid), name, 1)
                self.changes.update(
                    {f: terms.select(was_valid, self.read(f), self._zeroed(f)) for f in fields}
                )
                self.changes[valid] = terms.true
            case p4.SetInvalid(name) if not self.program.headers[name].metadata:
                self._resize(self.read(p4.valid(name)), name, -1)
                self._remember(name, where=terms.true)
                self.changes[p4.valid(name)] = terms.false
            case p4.CopyHeader(target, source):
                self._copy(target, source)
            case p4.CopyStack(target, source):
                for pair in zip(stacks[target], stacks[source], strict=True):
                    self._copy(*pair)
            case p4.ShiftStack(stack, count):
                self._shift(stacks[stack][::-1] if count > 0 else stacks[stack], abs(count))

    def _zeroed(self, of: p4.Field) -> Term:
        if not self.program.type_of(of).varbit or self.read(of) is self.terms.false:
            return self.terms.false
        return self.terms.apply("|", self.read(of), self.terms.true)

    def _resize(self, happens: Term, name: str, sign: int) -> None:
        if (resized := self._ledger.resized) is None:
            return
        header = self.program.headers[name]
        varbits = (self.read(f) for f in header.all_fields() if self.program.type_of(f).varbit)
        for size in (self.terms.const(header.fixed_bits // 8), *map(self._parsed.length_bytes, varbits)):
            change = p4.Field("$resized", str(len(resized)))
            resized[change], self.changes[change] = sign, self.terms.select(happens, size, self.terms.false)

    def _remember(self, header: str, *, where: Term) -> None:
        """The header is about to become invalid where that fact holds, and its fields keep their values."""
        terms = self.terms
        for of in self.program.headers[header].all_fields():
            if remembered := self._parsed.remembered.get(of):
                self.changes[remembered] = terms.select(where, self.seen(of), terms.false)
            if mark := self._parsed.marks.get(of):
                self.changes[mark] = terms.both(where, terms.either(self.is_valid(header), self.read(mark)))

    def _copy(self, target: str, source: str) -> None:
        terms, valid = self.terms, self.is_valid(source)
        self._remember(target, where=terms.negate(valid))
        for name in self.program.headers[source].fields:
            to = p4.Field(target, name)
            otherwise = terms.false if to in self._parsed.shown else self.read(to)
            self.changes[to] = terms.select(valid, self.read(p4.Field(source, name)), otherwise)
        if not self.program.headers[target].metadata:
            self.changes[p4.valid(target)] = valid

    def _shift(self, elements: Sequence[str], count: int) -> None:
        """Toward the first of `elements`, by swaps as on simple_switch."""
        for near, far in zip(elements, elements[count:], strict=False):
            for a, b in zip(*(self.program.headers[name].all_fields() for name in (near, far)), strict=True):
                self.changes[a], self.changes[b] = self.read(b), self.read(a)
                for pseudo in (each for each in (self._parsed.remembered, self._parsed.marks) if a in each):
                    self.changes[pseudo[a]], self.changes[pseudo[b]] = (
                        self.read(pseudo[b]),
                        self.read(pseudo[a]),
                    )
        for vacated in elements[::-1][:count]:
            self._remember(vacated, where=self.terms.true)
            self.changes[p4.valid(vacated)] = self.terms.false
