"""A small write that stands for much is bounded in the leader, and applied in short steps by a switch."""

from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.entries import (
    Code,
    Contents,
    ItemKind,
    ProfileMember,
    Rejection,
    Schema,
    SelectorGroup,
    Space,
    TableEntry,
    Update,
    Verb,
)
from tasuki.forwarding.feeds import Feed, take_feed
from tasuki.writes.log import WriteLog, record_of
from tasuki.writes.versions import JointTransaction, VersionEntries
from tests.support.merging import misfits
from tests.support.programs import samples

ROWS = Space(ItemKind.ROW, "table")
INSERT, MODIFY, DELETE = Verb.INSERT, Verb.MODIFY, Verb.DELETE


def selecting(wide_words=0, max_size=8192):
    """Its one table has a selector, and an action of so many words beside the one that is used."""
    answer = p4.Action("answer", (p4.Parameter("n", 32),), (p4.Assign(samples.OUT, p4.Param(0)),))
    wide = p4.Action("wide", tuple(p4.Parameter(f"p{n}", 64) for n in range(wide_words)))
    key, selector = p4.Key("a", samples.A, "exact"), p4.Calculation("crc16", (samples.B,))
    table = p4.Table("table", (key,), (answer, wide), None, None, max_size=max_size, selector=selector)
    program = samples.program([table])
    return program, Schema.of(program, [p4.ActionProfile("ecmp", ("table",), 1024, True)])


def member(number):
    return ProfileMember("ecmp", 1, p4.Call("answer", (number,)))


def group(weight=4096):
    return SelectorGroup("ecmp", 1, ((1, weight),))


def row(key, **action):
    return TableEntry("table", (p4.Masked(key, 0xFF),), **(action or {"group": 1}))


def one_shot(key, weight=4096):
    return row(key, calls=(p4.Call("answer", (key,)),) * weight)


class Leader:
    def __init__(self, wide_words=0, *, is_stock=False):
        self.program, self.schema = selecting(wide_words)
        self.is_stock = is_stock
        self.contents, self.records, self.steps = Contents(), [], 0

    def write(self, *updates):
        """Return the code of each update that is rejected."""
        version = VersionEntries("", self.schema, 1, self.contents, is_stock=self.is_stock)
        transaction, codes = JointTransaction(version, []), []

        def decide():
            for order, update in enumerate(updates):
                outcome = self.schema.check(Update(*update))
                if not isinstance(outcome, Rejection):
                    outcome = yield from transaction.apply(outcome, order)
                codes.extend([outcome.code] if outcome else [])

        self.steps = len(list(decide()))
        self.changes = transaction.changes().get(1, {})
        self.records.append(record_of(len(self.records) + 1, self.changes))
        return codes

    def with_rows_of_one_group(self, count):
        assert not self.write(
            (INSERT, member(1)), (INSERT, group()), *((INSERT, row(n)) for n in range(count))
        )
        return self

    def switch(self):
        segment = Segment(self.program)
        return segment.bind(segment.load_bank(p4.Entries({})))


def feed(runner, records, *, after=0, floor=0):
    """Return how many steps it took."""
    through = records[-1].revision
    return len(list(take_feed(Feed(0, 0, 0, after, through, tuple(records), floor, through), runner)))


def answer_for(runner, key, revision):
    assert runner.meet(revision) == revision
    return samples.out_of(runner.process(1, samples.frame(a=key), 0))


def test_a_write_keeps_only_the_last_value_that_it_gives_each_item():
    leader = Leader().with_rows_of_one_group(5)
    assert not leader.write(*((MODIFY, member(n)) for n in range(2, 40)))
    assert [len(each) for each in leader.changes.values()] == [1, 1, 5]
    feed(runner := leader.switch(), leader.records)
    assert (answer_for(runner, 4, 1), answer_for(runner, 4, 2)) == (1, 39)


def test_a_write_whose_values_were_folded_is_taken_back_whole():
    leader = Leader().with_rows_of_one_group(2)
    before = {space: dict(held) for space, held in leader.contents.spaces.items()}
    transaction = JointTransaction(VersionEntries("", leader.schema, 1, leader.contents), [])
    updates = [
        (MODIFY, member(2)),
        (DELETE, row(0)),
        (MODIFY, member(3)),
        (INSERT, row(0)),
        (MODIFY, member(4)),
    ]
    for update in updates:
        list(transaction.apply(leader.schema.check(Update(*update)), 9))
    list(transaction.roll_back())
    assert leader.contents.spaces == before


def test_a_write_that_keeps_inserting_and_deleting_a_large_row_is_bounded():
    leader = Leader(31)
    codes = leader.write(*[(INSERT, one_shot(1)), (DELETE, one_shot(1))] * 300)
    assert Code.RESOURCE_EXHAUSTED in codes
    assert len(leader.changes[ROWS]) <= 2 * 256


def test_rows_that_follow_a_large_group_are_decided_and_applied_a_few_at_a_time():
    leader = Leader().with_rows_of_one_group(200)
    feed(runner := leader.switch(), leader.records)
    assert not leader.write((MODIFY, member(2)))
    assert leader.steps > 50
    assert feed(runner, leader.records[1:], after=1) > 50
    assert answer_for(runner, 199, 2) == 2


def test_one_group_is_bounded_by_what_it_takes_of_a_switch():
    leader = Leader(255)
    assert leader.write((INSERT, one_shot(1, 513))) == [Code.RESOURCE_EXHAUSTED]
    assert leader.write((INSERT, member(1)), (INSERT, group(513))) == [Code.RESOURCE_EXHAUSTED]
    assert not leader.write((INSERT, one_shot(1, 512)), (INSERT, group(512)))


def test_all_groups_together_are_bounded_and_a_delete_makes_room():
    leader = Leader(255)
    assert leader.write(*((INSERT, one_shot(n, 512)) for n in range(65))) == [Code.RESOURCE_EXHAUSTED]
    assert not leader.write((MODIFY, replace(one_shot(99, 512), match=row(0).match)))
    assert not leader.write((DELETE, row(0)), (INSERT, member(1)), (INSERT, group(512)))
    assert not leader.write(*((INSERT, row(n)) for n in range(100, 200))), "these share the group's list"


@pytest.mark.parametrize(("rows", "weight", "why"), [(1, 4096, "512 actions"), (100, 512, "64 MiB")])
def test_an_edit_cannot_keep_groups_that_its_wider_action_would_swell(rows, weight, why):
    leader = Leader()
    assert not leader.write(*((INSERT, one_shot(n, weight)) for n in range(rows)))
    found = misfits(leader.contents, leader.schema, selecting(255)[1])
    assert why in found[0]


def test_a_switch_has_room_for_all_the_lists_that_a_minute_of_writes_may_leave():
    leader = Leader(255)
    assert not leader.write((INSERT, member(0)), (INSERT, group(512)), (INSERT, row(1)))
    for number in range(1, 150):
        assert not leader.write((MODIFY, member(number)))
    feed(runner := leader.switch(), leader.records)
    assert (answer_for(runner, 1, 1), answer_for(runner, 1, 150)) == (0, 149)

    assert not leader.write((MODIFY, member(500)))
    feed(runner, leader.records[-1:], after=150, floor=150)
    assert not leader.write((MODIFY, member(501)))
    feed(runner, leader.records[-1:], after=151, floor=150)
    assert [answer_for(runner, 1, revision) for revision in (150, 151, 152)] == [149, 500, 501]


def test_a_log_is_compacted_for_the_room_that_its_groups_take_however_small_its_records():
    (leader := Leader()).write((INSERT, member(1)))
    log = WriteLog(leader.records)
    assert not log.is_worth_compacting(1)
    log.unlogged_bytes = 100 << 20
    assert log.is_worth_compacting(1)


def test_a_stock_switch_takes_groups_of_eight_members_for_each_row_of_its_table():
    leader = Leader(is_stock=True)
    assert (
        leader.write((INSERT, member(1)), (INSERT, group()), *((INSERT, one_shot(n)) for n in range(15)))
        == []
    )
    assert leader.write((INSERT, one_shot(15, 2)), (INSERT, row(16))) == [Code.RESOURCE_EXHAUSTED]
    assert leader.write((DELETE, one_shot(0)), (INSERT, one_shot(15, 2))) == []


def test_rows_with_equal_groups_share_their_room_on_a_stock_switch():
    leader, equal = Leader(is_stock=True), one_shot(0).calls
    assert not leader.write(*((INSERT, row(n, calls=equal)) for n in range(20)))
    assert not misfits(leader.contents, leader.schema, selecting(max_size=256)[1], is_stock=True)
    assert not leader.write(*((INSERT, one_shot(n)) for n in range(20, 35)))
    for key in range(20):
        assert leader.write((INSERT, one_shot(35, 2))) == [Code.RESOURCE_EXHAUSTED]
        assert not leader.write((DELETE, row(key, calls=equal)))
    assert not leader.write((INSERT, one_shot(35, 2)))


def test_an_edit_cannot_keep_more_written_groups_than_a_stock_switch_has_room_for():
    leader, (_, smaller) = Leader(is_stock=True), selecting(max_size=256)
    assert not leader.write(*((INSERT, one_shot(n)) for n in range(5)))
    assert not misfits(leader.contents, leader.schema, leader.schema, is_stock=True)
    assert not misfits(leader.contents, leader.schema, smaller)
    (found,) = misfits(leader.contents, leader.schema, smaller, is_stock=True)
    assert "20480 members in all" in found
