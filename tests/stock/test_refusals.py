"""What a stock switch would not run rightly is refused by name."""

from dataclasses import replace
from functools import reduce

import pytest

from tasuki import p4, stock
from tasuki.errors import UnsupportedError
from tasuki.fabric import Service
from tasuki.stock.rows import TableRoom, TableRows
from tests.support.known_issues import KnownIssueError, known_issue
from tests.support.programs import replicating, samples

ONE, PLAIN = p4.Const(1), samples.running()


def requesting(statement):
    return p4.load_program(replicating.document(replicating.simple_program([statement], [])))


def parsing(*steps, default=None):
    return replace(
        PLAIN, parser=p4.Parser("start", {"start": p4.ParserState("start", steps, default=default)})
    )


def hashing(calculation, *more):
    return samples.running(p4.Hash(samples.OUT, ONE, calculation, p4.Const(99)), *more)


def with_wide_ports():
    standard = PLAIN.headers[p4.STANDARD_METADATA]
    wide = replace(standard, fields={**standard.fields, "egress_spec": p4.FieldType(16)})
    return replace(PLAIN, headers={**PLAIN.headers, wide.name: wide})


REFUSED = {
    "multicast": requesting(p4.Assign(replicating.GROUP, ONE)),
    "clones": requesting(replicating.request(replicating.CLONE)),
    "further passes": requesting(replicating.request(replicating.RECIRCULATE)),
    "digests of over": samples.running(p4.Learn("learned", (samples.A,) * 17)),
    "CRCs": hashing(p4.Calculation("crc16_custom", (samples.A,), crc=p4.CRCS["crc16"])),
    "truncation and a hash": hashing(p4.Calculation("crc16", (), with_payload=True), p4.Truncate(ONE)),
    "parser that uses an array": parsing(p4.ReadRegister(samples.OUT, "cells", ONE)),
    "parser that exits": parsing(p4.Exit()),
    "parser loop": parsing(p4.Advance(samples.A), default="start"),
    "divisions that are nested": samples.running(
        p4.Assign(samples.OUT, reduce(lambda inner, _: p4.op("/", samples.A, inner), range(4), samples.B))
    ),
    "metadata in its deparser": replace(PLAIN, deparser=("m",)),
    "ports that are not 9 bits": with_wide_ports(),
}


@pytest.mark.parametrize("feature", REFUSED)
def test_a_refusal_names_the_segment_and_the_feature(feature):
    with pytest.raises(UnsupportedError, match=f"^second cannot run on a stock switch.*{feature}"):
        stock.link({"first": PLAIN, "second": REFUSED[feature]})


def test_registers_are_refused_only_on_stock_switches_and_with_a_standby():
    def refusal(**keys):
        return stock.refusal_of("counting", Service((), **keys), [PLAIN])

    assert refusal(copies=2) is None and refusal(copies=1, stock=True) is None
    (reason,) = refusal(copies=2, stock=True).reasons
    assert "cells" in reason.subjects and "Set copies to 1" in reason.remedy


def test_groups_are_refused_unless_two_versions_of_them_fit_and_can_be_replaced():
    mark = p4.Action("mark", (p4.Parameter("value", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))
    keys, selector = (p4.Key("a", samples.A, "exact"),), p4.Calculation("crc16", (samples.B,))
    program = samples.program([p4.Table("t", keys, (mark,), None, None, 256, selector=selector)], [])

    def groups(members, first=0):
        """Each of the 256 rows has a group of its own."""
        own = (range(first + n, first + n + members) for n in range(256))
        calls = (tuple(p4.Call("mark", (value,)) for value in each) for each in own)
        rows = [p4.Entry((p4.Masked(n, 255),), each) for n, each in enumerate(calls)]
        return p4.Entries({"t": p4.TableEntries(rows)})

    (reason,) = stock.refusal_of_groups(Service((), stock=True), program, groups(65)).reasons
    assert "16640 members in all" in reason.message
    assert stock.refusal_of_groups(Service(()), program, groups(65)) is None
    assert stock.refusal_of_groups(Service((), stock=True), program, groups(64)) is None
    room = TableRoom(stock.link({"only": program}).segments["only"].tables["t"])
    for rows in (TableRows(room, 1), TableRows(room, 2)):
        for revision in (0, 1):
            rows.require_room(changes := rows.first_rows(groups(64, 1000 * revision).of("t")))
            rows.apply(revision, changes)
    assert room.calls.taken == 4 * 256 * 64


@known_issue("The linked program has no place for copies or further passes.")
@pytest.mark.parametrize("feature", ["multicast", "clones", "further passes"])
def test_copies_and_further_passes_can_run_on_a_stock_switch(feature):
    try:
        stock.link({"first": PLAIN, "second": REFUSED[feature]})
    except UnsupportedError as refusal:
        raise KnownIssueError from refusal
