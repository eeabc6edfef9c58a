"""Writes a unit as a table again. It keeps its name, size, keys and actions, and so its entries."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace

from msgspec import structs

from tasuki import p4
from tasuki.split.dataflow import Dataflow, HashInput, HashTerm, TableStep, Unit
from tasuki.split.emit.control import ApplyTable, Item, When
from tasuki.split.emit.values import ONE, SegmentScratch, Values, waiting_for

_Preparation = list[p4.Statement | When]


class UnitWriter:
    def __init__(self, unit: Unit, flow: Dataflow, values: Values, scratch: SegmentScratch) -> None:
        self._unit, self._flow, self._values, self._scratch = unit, flow, values, scratch
        self._own = waiting_for(unit)

    def apply(self) -> ApplyTable:
        unit, source, values = self._unit, self._unit.table, self._values
        keys = tuple(
            structs.replace(key, field=values.field(term, self._flow.program.bits(key.field)))
            for key, term in zip(source.keys, unit.keys, strict=True)
        )
        actions = tuple(
            p4.Action(a.name, a.parameters, tuple(self._statements(unit.bodies[a.name])))
            for a in source.actions
        )
        table = structs.replace(source, keys=keys, actions=actions)
        before: list[Item] = []
        if unit.selector:
            selector, preparation = self._calculation(unit.selector)
            table = replace(table, selector=selector)
            before += preparation
        if unit.meter and source.direct_meter:
            target = values.result(unit.meter[0])
            table = replace(table, direct_meter=replace(source.direct_meter, target=target))
            before.append(p4.Assign(target, values.expression(unit.meter[1])))
        apply = ApplyTable(table, values.expression(unit.guard), before)
        if unit.branch is None:
            return apply
        branch = values.result(unit.branch)
        if unit.branch_codes is None:
            return structs.replace(apply, on_hit=(p4.Assign(branch, ONE),))
        codes = unit.branch_codes.items()
        return structs.replace(
            apply, on_action={a: (p4.Assign(branch, p4.Const(n)),) if n else () for a, n in codes}
        )

    def _statements(self, steps: Iterable[TableStep]) -> Iterator[p4.Statement]:
        for step in steps:
            operands = [self._values.expression(term, inside=self._own) for term in step.operands]
            match step.statement:
                case p4.Assign() if step.target:
                    yield p4.Assign(self._values.result(step.target), *operands)
                case p4.If():
                    arms = tuple(self._statements(step.then)), tuple(self._statements(step.otherwise))
                    yield p4.If(operands[0], *arms)
                case p4.WriteRegister(array):
                    yield p4.WriteRegister(array, *operands)
                case p4.Count(array):
                    yield p4.Count(array, *operands)
                case p4.Learn(digest, fields):
                    copies = [
                        self._scratch.field(each.name, self._flow.program.bits(each)) for each in fields
                    ]
                    yield from map(p4.Assign, copies, operands)
                    yield p4.Learn(digest, tuple(copies))
                case p4.Truncate():
                    yield p4.Truncate(*operands)
                case _ if step.target:
                    yield from self._yielding(step, self._values.result(step.target), operands)

    def _yielding(
        self, step: TableStep, target: p4.Field, operands: list[p4.Expression]
    ) -> Iterator[p4.Statement]:
        match step.statement:
            case p4.Hash() if step.digest:
                calculation, preparation = self._calculation(step.digest)
                yield from (p4.If(i.condition, i.then) if isinstance(i, When) else i for i in preparation)
                yield p4.Hash(target, operands[0], calculation, operands[1])
            case p4.Random():
                yield p4.Random(target, *operands)
            case p4.ReadRegister(array=array):
                yield p4.ReadRegister(target, array, *operands)
            case p4.Meter(array=array):
                yield p4.Meter(target, array, *operands)

    def _calculation(self, digest: HashTerm) -> tuple[p4.Calculation, _Preparation]:
        """Build a hash's calculation.

        An input that may be absent is put in its own header, which is valid exactly when the source's header
        is.
        """
        flow, values = self._flow, self._values
        fields: dict[p4.Field, p4.Field] = {}
        preparation: _Preparation = []
        in_headers: dict[str, list[HashInput]] = defaultdict(list)
        for given in dict.fromkeys(digest.inputs):
            field, value, valid = given
            kind = flow.program.type_of(field)
            if valid.source == p4.valid(field.header) and value is flow.parsed.initial(field):
                fields[field] = field
            elif kind.varbit or (valid is not flow.terms.true and valid not in self._unit.guard.support):
                in_headers[field.header].append(given)
            elif values.is_ready(value, inside=self._own):
                fields[field] = values.field(value, kind.bits)
            else:
                fields[field] = self._scratch.field(field.name, kind.bits)
                preparation.append(p4.Assign(fields[field], values.expression(value, inside=self._own)))
        for inputs in in_headers.values():
            fields |= self._in_header(inputs, preparation)
        kept = [p for p in digest.calculation.inputs if isinstance(p, p4.Literal) or p in fields]
        inputs_now = tuple(fields[part] if isinstance(part, p4.Field) else part for part in kept)
        return replace(digest.calculation, inputs=inputs_now), preparation

    def _in_header(self, inputs: list[HashInput], preparation: _Preparation) -> dict[p4.Field, p4.Field]:
        """Where each input of one header is copied to. Adds what copies them to `preparation`."""
        kinds = [replace(self._flow.program.type_of(i.field), signed=False, saturating=False) for i in inputs]
        header = self._scratch.header(kinds)
        fill: list[p4.Statement] = [p4.SetValid(header.name)]
        for given, kind, copy in zip(inputs, kinds, header.all_fields(), strict=False):
            value = self._values.expression(given.value, inside=self._own)
            if kind.varbit:
                value, filling = self._values.varbit(value, kind)
                preparation += filling
            fill.append(p4.Assign(copy, value))
        preparation.append(When(self._values.expression(inputs[0].valid, inside=self._own), tuple(fill)))
        return dict(zip((given.field for given in inputs), header.all_fields(), strict=False))
