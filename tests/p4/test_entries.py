from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.errors import InputError
from tasuki.p4 import Masked, Range
from tests.support.programs import samples
from tests.support.programs.drawing import draw_entries, draw_packets

PROGRAM = samples.everything()


def row(table, match=None, p=0, **more):
    return {"table": table, "match": match or {}, "action_name": "add", "action_params": {"p": p}} | more


def prefix(value, length, p=0):
    return row("by_prefix", {"extra.y": [value, length], "h.kind": 1}, p)


def load(*rows, program=PROGRAM):
    return p4.load_entries({"table_entries": list(rows)}, program)


def arguments(entries, table):
    return [entry.calls[0].arguments[0] for entry in entries.of(table).rows]


def test_the_higher_priority_comes_first_and_of_equals_the_earlier():
    rows = [row("by_mask", {"h.s": [p, 255]}, p, priority=rank) for p, rank in enumerate([1, 5, 1, 5])]
    assert arguments(load(*rows), "by_mask") == [1, 3, 0, 2]


def test_the_longer_prefix_comes_first_and_counts_from_the_fields_own_top():
    entries = load(prefix(0xABC, 4, p=1), prefix(0xABC, 8, p=2))
    assert [entry.match[0] for entry in entries.of("by_prefix").rows] == [
        Masked(0xAB0, 0xFF0),
        Masked(0xA00, 0xF00),
    ]


def test_a_key_that_is_left_out_matches_everything():
    entries = load(row("by_mask"), row("by_range"))
    assert entries.of("by_mask").rows[0].match == (Masked(0, 0), Masked(0, 0))
    assert entries.of("by_range").rows[0].match == (Range(0, 2**13 - 1),)


@pytest.mark.parametrize("text", ["0.0.0.17", "::11", "00:00:00:00:00:11", "0x11", "17"])
def test_values_may_be_addresses(text):
    assert arguments(load(row("by_mask", p=text)), "by_mask") == [17]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ([row("by_maks")], "entry 0: there is no table 'by_maks'; did you mean 'by_mask'"),
        ([row("by_mask", {"s": [1, 1]})], "there is no key 's'; did you mean 'h.s'"),
        ([row("by_mask", action_name="ad")], "did you mean 'add'"),
        (
            [row("by_mask"), prefix(0x1000, 4)],
            "table 'by_prefix': entry 1: key 'extra.y': 4096 does not fit in 12",
        ),
        ([prefix(0, 13)], "prefix length from 0 to 12"),
        ([row("by_mask", p=128)], "parameter 'p': 128 does not fit in 7 bits"),
        ([row("by_mask", action_params={})], "parameter 'p' is missing"),
        ([row("by_prefix")], "key 'h.kind': an exact key needs one value"),
        ([prefix(0, 4), prefix(1, 4)], "an earlier entry has the same match"),
        ([row("constant")], "the table has const entries"),
        ([row("constant", default_action=True)], "default action is const"),
        ([prefix(n, 12) for n in range(65)], "65 entries, and its max_size is 64"),
        ([row("by_mask", prority=1)], "unknown field `prority`"),
        ([{"table": "by_mask", "actions": [{"action_name": "add"}] * 2}], "no selector"),
    ],
)
def test_a_bad_entry_is_an_error_that_names_its_place(rows, message):
    with pytest.raises(InputError, match=message):
        load(*rows)


def test_entries_are_read_back_as_they_were_written():
    packets = draw_packets(PROGRAM, Random(1), count=60, ports=[1])
    entries = draw_entries(PROGRAM, packets, Random(1), ports=[1], groups=True)
    assert any(len(entry.calls) > 1 for entry in entries.of("group").rows)
    assert p4.load_entries(p4.dump_entries(entries, PROGRAM), PROGRAM) == entries


def test_restricting_keeps_only_the_named_tables():
    assert load(row("by_mask"), prefix(0, 4)).restrict({"by_mask", "group"}) == load(row("by_mask"))


def test_two_banks_cost_only_the_entries_that_differ():
    program = samples.program([replace(PROGRAM.tables()["by_prefix"], max_size=3, next=None)])

    def bank(*rows):
        return p4.dump_entries(load(*rows, program=program), program)

    old = bank(prefix(1, 12), prefix(2, 12))
    assert p4.fit_together(program, old, bank(prefix(2, 12, p=1), prefix(1, 12)))
    assert not p4.fit_together(program, old, bank(prefix(1, 12, p=1), prefix(2, 12, p=1)))
    assert p4.fit_together(program, old, old, {"by_prefix": 1})
    assert not p4.fit_together(program, old, old, {"by_prefix": 2})

    default = prefix(1, 12) | {"match": {}, "default_action": True}
    assert p4.fit_together(program, old, bank(prefix(3, 12), default))
