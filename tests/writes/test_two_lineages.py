"""A write is made to the entries of a version that still serves too, which has rows of its own."""

import json
from dataclasses import replace

from tasuki import p4
from tasuki.entries import Contents, ContentsView, ItemKind, Schema, Space, TableEntry, Update, items
from tasuki.writes.versions import JointTransaction, VersionEntries
from tests.support import externs
from tests.writes.test_large_groups import DELETE, INSERT, MODIFY, group, member, row, selecting


def write(schema: Schema, lineages: list[Contents], *updates) -> None:
    """The latest lineage comes first."""
    latest, *others = (VersionEntries("", schema, id(each), each) for each in lineages)
    transaction, outcomes = JointTransaction(latest, others), []

    def decide():
        for order, update in enumerate(updates):
            outcomes.append((yield from transaction.apply(schema.check(Update(*update)), order)))

    list(decide())
    assert not any(outcomes)


def test_a_row_that_only_the_serving_version_has_follows_its_member_and_keeps_it():
    (_, schema), serving, held = selecting(), Contents(), Contents()

    def met() -> tuple[p4.Call, ...]:
        return ContentsView(schema, serving).entries(["table"]).of("table").rows[0].calls

    write(schema, [serving], (INSERT, member(11)), (INSERT, group(1)), (INSERT, row(1)))
    write(schema, [held, serving], (INSERT, member(11)), (INSERT, group(1)), (MODIFY, member(22)))
    assert met() == (member(22).call,)
    write(schema, [held, serving], (DELETE, group(1)), (DELETE, member(22)))
    write(schema, [held, serving], (INSERT, member(33)))
    assert met() == (member(33).call,)


def test_a_rated_row_gets_a_cell_that_is_free_in_each_version():
    program, _ = externs.load({"table_entries": [externs.host(1, meter_config=externs.bursts(1, 2))]})
    schema, serving, held = Schema.of(program, []), Contents(), Contents()

    def rated(address: int) -> TableEntry:
        match, calls = (p4.Masked(address, (1 << 48) - 1),), (p4.Call("ingress.known", (0,)),)
        return TableEntry("ingress.hosts", match, calls=calls, meter_config=p4.MeterConfig(0, 1, 0, 2))

    write(schema, [serving], (INSERT, rated(1)))
    write(schema, [held, serving], (INSERT, rated(2)))
    rates = serving.spaces[Space(ItemKind.ROW, schema.tables["ingress.hosts"].rates_table)]
    assert len({p4.cell_in(items.calls_in(value)[0]) for value in rates.values()}) == 2


def test_a_members_write_gives_the_serving_version_none_of_the_held_ones_rows():
    (_, schema), serving, held = selecting(), Contents(), Contents()
    write(schema, [held], (INSERT, member(11)), (INSERT, group(1)), (INSERT, row(1)))
    write(schema, [held, serving], (MODIFY, member(22)))
    assert not ContentsView(schema, serving).entries(["table"]).of("table").rows
    write(schema, [held, serving], (INSERT, row(2)), (MODIFY, member(33)))
    (written,) = ContentsView(schema, serving).entries(["table"]).of("table").rows
    assert (written.match, written.calls) == (row(2).match, (member(33).call,))


def test_a_row_is_refused_if_the_member_that_it_brings_does_not_fit_the_serving_version():
    (_, schema), serving, held = selecting(), Contents(), Contents()
    write(schema, [held], (INSERT, member(11)), (INSERT, group(1)))
    table = schema.tables["table"]
    narrow = {name: tuple(replace(each, bits=1) for each in given) for name, given in table.actions.items()}
    older = VersionEntries(
        "version 1", replace(schema, tables={"table": replace(table, actions=narrow)}), 1, serving
    )
    transaction, outcomes = JointTransaction(VersionEntries("", schema, 2, held), [older]), []

    def decide():
        outcomes.append((yield from transaction.apply(schema.check(Update(INSERT, row(1))), 5)))

    list(decide())
    assert "does not fit version 1" in outcomes[0].message and not transaction.changes()


def test_a_rated_row_fits_a_smaller_table_whatever_cell_it_has_in_the_latest():
    def schema_of(size: int) -> Schema:
        document = json.loads(externs.PROGRAM)
        for table in document["pipelines"][0]["tables"]:
            table["max_size"] = size if table["name"] == "ingress.hosts" else table["max_size"]
        named = json.dumps({"meter_entries": [{"meter": "ingress.host_rates"}]}).encode()
        return Schema.of(p4.load_program(json.dumps(document).encode(), named), [])

    def rated(address: int) -> TableEntry:
        match, calls = (p4.Masked(address, (1 << 48) - 1),), (p4.Call("ingress.known", (0,)),)
        return TableEntry("ingress.hosts", match, calls=calls, meter_config=p4.MeterConfig(0, 1, 0, 2))

    large, latest = schema_of(64), Contents()
    write(large, [latest], *((INSERT, rated(address)) for address in range(63)))
    coming = VersionEntries("coming", schema_of(2), 2, Contents())
    transaction, outcomes = JointTransaction(VersionEntries("", large, 1, latest), [coming]), []

    def decide():
        outcomes.append((yield from transaction.apply(large.check(Update(INSERT, rated(99))), 99)))

    list(decide())
    assert outcomes == [None]
