"""No edit gives a written row another member of a plain enum unasked."""

import contextlib

import pytest

from tasuki import api
from tests.p4runtime.test_heritage import losses
from tests.p4runtime.test_keeping import PLAIN, submit, write
from tests.support.programs.lab import route
from tests.support.waiting import eventually


def keyed_on(*members: str, rows=(), enum="state_t", **keys) -> dict:
    """Return a program whose key is given a member of an enum, as p4c shows that in its JSON."""
    program = PLAIN.program()
    program["enums"] = [{"name": enum, "entries": [[name, n] for n, name in enumerate(members)]}]
    operands = [{"type": "field", "value": ["h", "a"]}, {"type": "hexstr", "value": "0x00000000"}]
    source = {"filename": "lab.p4", "line": 1, "source_fragment": f"h.a = {enum}"}
    action = next(each for each in program["actions"] if each["name"] == "old_rule")
    action["primitives"].append({"op": "assign", "parameters": operands, "source_info": source})
    return PLAIN.keys(*rows, **keys) | {"program": program}


def test_an_edit_that_renumbers_a_member_is_refused_only_while_a_written_row_has_it(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED"))
    write(switch, insert=[route(0, 10), route(1, 11)])
    for keeps in (None, True):
        reordered = keyed_on("NEW", "TRUSTED", "BLOCKED", keep_entries=keeps)
        assert losses(switch, **reordered) == [("data_loss", "routes")]
    write(switch, delete=[route(1)])
    assert submit(switch, **reordered).version == 2


def test_an_enum_is_guarded_through_a_new_name(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED"))
    write(switch, insert=[route(1, 11)])
    assert losses(switch, **keyed_on("BLOCKED", "NEW", enum="phase_t")) == [("data_loss", "routes")]


def test_no_row_is_written_under_a_number_that_packets_take_for_another_member(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED"))
    client = switch.rig.client
    client.pause(switch.name)
    submit(switch, **keyed_on("NEW", "TRUSTED", "BLOCKED", "SLOW"))
    for number in (1, 2):
        with pytest.raises(api.RefusedError, match="member of an enum"):
            client.write(switch.name, insert=[route(number, 11)])
    write(switch, insert=[route(0, 10), route(3, 13)])
    assert losses(switch, **keyed_on("NEW", "BLOCKED", "SLOW")) == [("data_loss", "routes")]
    client.resume(switch.name)

    def is_written() -> bool:
        with contextlib.suppress(api.RefusedError):
            return bool(client.write(switch.name, insert=[route(2, 12)]))
        return False

    eventually(is_written)


def test_a_held_files_rows_are_not_kept_under_other_numbers(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED"))
    switch.rig.client.pause(switch.name)
    submit(switch, **keyed_on("BLOCKED", "NEW", rows=[route(1, 11)]))
    assert losses(switch, **keyed_on("NEW", "BLOCKED", keep_entries=True)) == [("data_loss", "routes")]
    assert submit(switch, **keyed_on("BLOCKED", "NEW", keep_entries=True)).version == 3


def test_a_renumbering_may_keep_the_rows_that_its_own_file_gives(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED", rows=[route(1, 11)]))
    assert losses(switch, **keyed_on("BLOCKED", "NEW", keep_entries=True)) == [("data_loss", "routes")]
    assert submit(switch, **keyed_on("BLOCKED", "NEW", rows=[route(1, 11)], keep_entries=True)).version == 2


def test_a_write_goes_with_a_row_that_the_file_removes_but_not_with_one_that_it_renumbers(new_switch):
    switch = new_switch(**keyed_on("NEW", "BLOCKED", rows=[route(1, 11)]))
    write(switch, modify=[route(1, 12)])
    assert losses(switch, **keyed_on("BLOCKED", "NEW", rows=[route(0, 11)])) == [("data_loss", "routes")]
    assert submit(switch, **keyed_on("BLOCKED", "NEW")).discarded_rows == 1
