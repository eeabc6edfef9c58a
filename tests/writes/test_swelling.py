"""What a write or a program swells to is bounded, and a write that comes to nothing is undone in steps."""

import json
import tracemalloc
from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.entries import (
    Catalog,
    Code,
    Contents,
    ItemKind,
    ProfileMember,
    Schema,
    SelectorGroup,
    Space,
    Update,
    read_write,
)
from tasuki.errors import InputError
from tasuki.writes import Write
from tasuki.writes.log import WriteLog
from tasuki.writes.versions import JointTransaction, VersionEntries
from tests.simulator.writes import SCHEMA, WritingWorld
from tests.support.programs import samples
from tests.writes.test_large_groups import DELETE, INSERT, MODIFY, Leader, member, row
from tests.writes.test_log import CALM

ANSWER = p4.Call("answer", (1,))


def with_one_table(leader=None, **changes):
    """Return a leader whose table has no selector."""
    leader = leader or Leader()
    table = replace(leader.program.tables()["table"], selector=None, **changes)
    leader.program = samples.program([table])
    leader.schema = Schema.of(leader.program)
    return leader


def with_wide_keys(leader):
    keys = tuple(p4.KeySignature(f"k{number}", "range", 16384) for number in range(15))
    table = replace(leader.schema.tables["table"], keys=keys, has_priorities=True)
    return replace(leader.schema, tables={"table": table})


def test_a_small_row_counts_for_the_room_that_its_tables_widest_action_gives_it():
    leader = with_one_table(Leader(4000))
    transaction = JointTransaction(VersionEntries("", leader.schema, 1, Contents()), [])
    pair = [leader.schema.check(Update(verb, row(1, calls=(ANSWER,)))) for verb in (INSERT, DELETE)]
    for update in pair * 1000:
        list(transaction.apply(update, 0))
    assert transaction.size_bytes > 1000 * 4000 * 8
    assert not leader.write((INSERT, row(1, calls=(ANSWER,))))
    assert WriteLog(leader.records, unlogged_bytes=transaction.unlogged_bytes).is_worth_compacting(1)
    assert Code.RESOURCE_EXHAUSTED in leader.write(
        *[(v, row(2, calls=(ANSWER,))) for v in (INSERT, DELETE)] * 10_000
    )


def test_an_ordinary_row_counts_for_no_padding():
    leader = with_one_table(Leader(2))
    transaction = JointTransaction(VersionEntries("", leader.schema, 1, Contents()), [])
    list(transaction.apply(leader.schema.check(Update(INSERT, row(1, calls=(ANSWER,)))), 0))
    assert transaction.changes()
    assert transaction.unlogged_bytes == 0


def test_the_keys_that_a_write_leaves_out_are_counted():
    schema, written = with_wide_keys(with_one_table()), {"table": "table", "match": {}, "priority": 1}
    assert len(read_write(json.dumps({"delete": [written] * 10}).encode(), schema)) == 10
    with pytest.raises(InputError, match="words of keys"):
        read_write(json.dumps({"delete": [written] * 2500}).encode(), schema)


def test_the_names_that_a_schema_repeats_for_each_table_are_bounded():
    table = with_one_table().program.tables()["table"]
    wide = p4.Action("wide", tuple(p4.Parameter(f"{number:01000}", 1) for number in range(4000)))
    tables = [replace(table, name=f"t{number}", actions=(wide,)) for number in range(10)]
    with pytest.raises(InputError, match="once for each table"):
        Schema.of(samples.program(tables))


def test_const_entries_count_with_the_names_of_their_actions(monkeypatch):
    monkeypatch.setattr("tasuki.entries.catalog.MOST_BYTES", 100_000, raising=False)
    action = p4.Action("a" * 1000)
    rows = tuple(p4.Entry((p4.Masked(key, 0xFF),), (p4.Call(action.name, ()),)) for key in range(200))
    leader = with_one_table(actions=(action,), const_entries=rows)
    with pytest.raises(InputError, match="entries may take"):
        Catalog.of(leader.program, leader.schema, p4.Entries({}))


def with_members(count):
    leader = Leader()
    assert not leader.write(
        *((INSERT, ProfileMember("ecmp", number, ANSWER)) for number in range(1, count + 1))
    )
    return leader


def large_groups(count):
    return [
        SelectorGroup("ecmp", number, tuple((each, 1) for each in range(1, 1001))) for number in range(count)
    ]


def test_large_groups_are_deleted_a_few_at_a_time():
    leader = with_members(1000)
    assert not leader.write(*((INSERT, group) for group in large_groups(30)))
    assert not leader.write(*((DELETE, group) for group in large_groups(30)))
    assert leader.steps >= 10


def test_large_groups_are_taken_back_a_few_at_a_time():
    leader = with_members(1000)
    transaction = JointTransaction(VersionEntries("", leader.schema, 1, leader.contents), [])
    for group in large_groups(30):
        list(transaction.apply(leader.schema.check(Update(INSERT, group)), 0))
    assert len(list(transaction.roll_back())) >= 10
    assert not leader.contents.spaces[Space(ItemKind.GROUP, "ecmp")]
    assert leader.contents.groups_bytes(leader.schema) == 0


def with_many_rows_of_one_member():
    leader, key = Leader(), p4.KeySignature("a", "exact", 32)
    leader.schema = replace(
        leader.schema, tables={"table": replace(leader.schema.tables["table"], keys=(key,))}
    )
    rows = [replace(row(0, member=1), match=(p4.Masked(number, (1 << 32) - 1),)) for number in range(5000)]
    assert not leader.write((INSERT, member(1)), *((INSERT, each) for each in rows))
    return leader


def test_a_member_is_seen_to_be_in_use_with_no_list_of_its_rows():
    leader = with_many_rows_of_one_member()
    tracemalloc.start()
    try:
        assert leader.write((DELETE, member(1))) == [Code.FAILED_PRECONDITION]
        assert tracemalloc.get_traced_memory()[1] < 5000 * 4
    finally:
        tracemalloc.stop()


def test_each_update_that_too_many_rows_would_follow_is_a_step(monkeypatch):
    leader = with_many_rows_of_one_member()
    monkeypatch.setattr("tasuki.writes.versions._MOST_ITEMS", 4000)
    assert leader.write(*[(MODIFY, member(2))] * 100) == [Code.RESOURCE_EXHAUSTED] * 100
    assert leader.steps >= 100


def test_a_write_that_is_given_up_is_taken_back_before_anyone_looks():
    world = WritingWorld(1, CALM)
    world.settle()
    world.tick(world._edit)
    world.settle()
    writes = world.leader.open(*world.leader.state.deployments)
    entry = replace(row(1, calls=(p4.Call("set", (1,)),)), table="t0")
    updates = [SCHEMA.check(Update(verb, entry)) for verb in (INSERT, *[DELETE, INSERT] * 2000)]
    deciding, revision = writes.decide(Write(updates)), writes.revision
    for _ in range(8):
        next(deciding)
    deciding.close()

    opening = writes.open()
    next(opening)
    opening.close()
    assert not writes.is_open
    list(writes.open())
    assert writes.is_open
    assert (writes.view(writes.latest).find(entry), writes.revision) == (None, revision)
