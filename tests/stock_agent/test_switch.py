"""What an agent asks of its switch is what BMv2's P4Runtime server accepts."""

from contextlib import ExitStack

import pytest

from tasuki import p4, stock
from tasuki.stock.rows import StockRow, TableRoom, TableRows
from tests.support.programs import samples
from tests.support.stock import driving, lone_switch, one_switch, run, write

MARK = p4.Action("mark", (p4.Parameter("value", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))
TABLE = p4.Table("t", (p4.Key("a", samples.A, "range"),), (MARK,), p4.Call("mark", (0,)), None, max_size=4)
PROGRAM = samples.program([TABLE], [])


@pytest.mark.parametrize("revision", [1 << 8, 1 << 16, 1 << 24])
def test_a_first_row_can_be_replaced_at_a_revision_that_needs_another_byte(new_lab, revision):
    with one_switch(new_lab) as switch:
        switch.load(stock.link({"only": PROGRAM}))
        slot = switch.linked.segments["only"]
        rows = TableRows(TableRoom(slot.tables["t"]), 1)
        for first, value in ((0, 1), (revision, 2)):
            row = StockRow((p4.Call("mark", (value,)),))
            write(switch, rows.apply(first, {rows.key_of([p4.Range(0, 9)], 1): row}))
        left = [
            run(switch, slot, 1, samples.frame(a=0), revision=each)[1] for each in (revision - 1, revision)
        ]
        assert [samples.out_of(p4.PacketOutcome(0, frame)) for frame in left] == [1, 2]


def test_an_agent_takes_a_switch_that_still_has_the_streams_of_earlier_agents(new_lab):
    with lone_switch(new_lab) as where, ExitStack() as agents:
        for _ in range(6):  # Each draws its first bid, so most are outbid at first.
            switch = agents.enter_context(driving(where))
        switch.store(5, 77)
        assert switch.read([5]) == {5: 77}
