"""Each packet meets the rows of one replica, as of one revision, however they have been written since."""

from random import Random

import pytest

from tasuki import p4, stock
from tasuki.errors import InputError
from tasuki.stock.rows import StockRow, TableRoom, TableRows
from tasuki.stock.tables import most_rows
from tests.support.programs import samples
from tests.support.stock import run, write

KEYS = range(8)
MARK = p4.Action("mark", (p4.Parameter("value", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))


def program_with(kind):
    table = p4.Table("t", (p4.Key("a", samples.A, kind),), (MARK,), p4.Call("mark", (0,)), None, max_size=64)
    return samples.program([table], [])


def drawn_key(rows, kind, bits, random):
    ones, low = (1 << bits) - 1, random.choice(KEYS)
    mask = {"exact": ones, "lpm": ones << random.randrange(4) & ones}.get(kind, random.choice(KEYS))
    match = p4.Range(low, low + random.randrange(4)) if kind == "range" else p4.Masked(low & mask, mask)
    return rows.key_of([match], random.randrange(1, 4) if kind in p4.program.PRIORITY_KINDS else 0)


def expected(program, held):
    ordered = sorted((each for each in held.items() if each[0]), key=lambda each: each[1].order)
    rows = [p4.Entry(match, row.calls, priority) for (match, priority), row in ordered]
    ranked = p4.entries.by_precedence(rows, priorities=program.tables()["t"].has_priorities)
    table = p4.TableEntries(ranked, held[None].calls[0] if None in held else None)
    interpreter = p4.Interpreter(program, p4.Entries({"t": table}))
    return [interpreter.process(1, samples.frame(a=a)).frame for a in KEYS]


@pytest.mark.parametrize("kind", ["exact", "lpm", "ternary", "range"])
def test_two_replicas_answer_for_every_revision_from_their_floor(switch, kind):
    random, program = Random(kind), program_with(kind)
    switch.load(stock.link({"only": program}))
    slot = switch.linked.segments["only"]
    room = TableRoom(slot.tables["t"])
    replicas = {number: (TableRows(room, number), [{}]) for number in (1, 2)}
    for revision in range(1, 17):
        for number, (rows, history) in replicas.items():
            held, changes = history[-1], {}
            for place in range(3):
                key = (
                    None if random.random() < 0.15 else drawn_key(rows, kind, program.bits(samples.A), random)
                )
                order = held[key].order if key in held else 10 * revision + place
                is_deleted = key in held and random.random() < 0.5
                changes[key] = (
                    None if is_deleted else StockRow((p4.Call("mark", (random.randrange(1, 999),)),), order)
                )
            write(switch, rows.apply(revision, changes))
            history.append({key: row for key, row in (held | changes).items() if row})
            write(switch, rows.collect(floor := max(revision - 2, 1)))
            for met in (floor, revision):
                left = [
                    run(switch, slot, 1, samples.frame(a=a), replica=number, revision=met)[1] for a in KEYS
                ]
                assert left == expected(program, history[met])
    for rows, _ in replicas.values():
        write(switch, rows.clear())
    assert (room.rows, room.calls.taken) == (0, 0)


def test_rows_keep_their_precedence_when_the_gap_between_two_priorities_is_used_up(switch):
    program = program_with("ternary")
    switch.load(stock.link({"only": program}))
    slot = switch.linked.segments["only"]
    rows = TableRows(TableRoom(slot.tables["t"]), 1)

    def row(priority):
        return {rows.key_of([p4.Masked(0, 0)], priority): StockRow((p4.Call("mark", (priority,)),), priority)}

    lone = {rows.key_of([p4.Masked(1, 1)], 1000): StockRow((p4.Call("mark", (1000,)),))}
    write(switch, rows.apply(0, lone | row(1)))
    sizes = []
    for priority in range(2, 50):
        sizes.append(write(switch, rows.apply(priority, row(priority))))
    assert max(sizes) > 20
    for revision in range(1, 50):
        left = run(switch, slot, 1, samples.frame(a=0), revision=revision)[1]
        assert left == expected(program, row(revision))[0]


def test_a_write_that_would_overfill_a_table_is_refused_before_it_changes_anything():
    table = stock.link({"only": program_with("exact")}).segments["only"].tables["t"]
    rows, call = TableRows(TableRoom(table), 1), StockRow((p4.Call("mark", (1,)),))
    changes = {((p4.Masked(n, -1),), 0): call for n in range(most_rows(table.source))}
    rows.require_room(changes)
    with pytest.raises(InputError, match="no room for more rows of t"):
        rows.require_room(changes | {None: call})
