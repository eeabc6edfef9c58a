"""Runtime files as the P4 tutorials' loader takes them."""

import pytest

from tasuki import p4
from tasuki.errors import InputError
from tasuki.inputs import plain_entries
from tests.support.commands import KINDS, OPTIONS, PROGRAM, ROUTES, RULES, frame, shown_in
from tests.support.simple_switch import interpret

ROW = {
    "table": "In.kinds",
    "match": {"h.frame.kind": 1},
    "action_name": "In.show",
    "action_params": {"value": 5},
}
DEFAULT = {
    "table": "In.routes",
    "default_action": True,
    "action_name": "In.show",
    "action_params": {"value": 5},
}


def sent(entries, given):
    entries = plain_entries(entries)
    program = p4.load_program(PROGRAM, entries)
    outputs = interpret(program, p4.load_entries(entries, program), [(1, given)])
    return [(port, shown_in(out)) for port, out in outputs]


@pytest.mark.parametrize(
    ("row", "given", "shown"),
    [
        (ROW | {"action_params": {"value": -4}}, frame(KINDS, kind=1), -4),
        (ROW | {"action_params": {"value": -32768}}, frame(KINDS, kind=1), -32768),
        (ROW | {"match": {"h.frame.kind": -1}}, frame(KINDS, kind=0xFFFF), 5),
        (ROW | {"action_params": {"value": [6]}}, frame(KINDS, kind=1), 6),
        (ROW | {"priority": None, "default_action": None}, frame(KINDS, kind=1), 5),
        (ROW | {"comment": "To h1", "_why": {"ticket": 7}}, frame(KINDS, kind=1), 5),
        (ROW | {"action_name": "NoAction", "action_params": []}, frame(KINDS, kind=1), 0),
        (ROW | {"table": "In.options", "priority": 1}, frame(OPTIONS, kind=1), 5),
        (ROW | {"table": "In.options", "priority": 1}, frame(OPTIONS, kind=3), 0),
        (ROW | {"table": "In.rules", "match": {"h.frame.small": [[3], -1]}}, frame(RULES, small=3), 5),
        (ROW | {"table": "In.rules", "match": {"h.frame.small": [[3], -1]}}, frame(RULES, small=0x103), 0),
        (
            ROW | {"table": "routes", "match": {"h.frame.address": ["0.00.01.007", 32]}},
            frame(ROUTES, address=263),
            5,
        ),
        (DEFAULT | {"table": "routes", "action_name": "show"}, frame(ROUTES), 5),
        (DEFAULT | {"default_action": 1}, frame(ROUTES), 5),
    ],
)
def test_a_row_means_what_it_does_to_the_tutorials_loader(row, given, shown):
    assert sent({"target": "bmv2", "table_entries": [row]}, given) == [(2, shown)]


def test_a_default_without_an_action_is_the_programs_own_again():
    assert sent(
        {"table_entries": [DEFAULT, DEFAULT | {"action_name": "", "action_params": {}}]}, frame(ROUTES)
    ) == [(2, 1)]


def test_notes_may_stand_in_the_file_its_groups_and_their_replicas():
    group = {
        "multicast_group_id": 1,
        "name": "all",
        "replicas": [{"egress_port": 3, "instance": 1, "host": "h3"}],
    }
    row = ROW | {"action_name": "flood", "action_params": {"group": 1}}
    entries = {
        "description": ["Floods", "kind 1"],
        "table_entries": [row],
        "multicast_group_entries": [group],
    }
    assert sent(entries, frame(KINDS, kind=1)) == [(3, 0)]


@pytest.mark.parametrize(
    ("row", "complaint"),
    [
        (ROW | {"prioirty": "3"}, r"table_entries\[0\]: there is no key 'prioirty'; did you mean 'priority'"),
        (ROW | {"default": True}, "there is no key 'default'"),
        (ROW | {"table": "kinds"}, "could be 'In.kinds' or 'Out.kinds'"),
        (ROW | {"action_params": {"value": -32769}}, "does not fit in 16 bits"),
        (ROW | {"table": "routes", "match": {"h.frame.address": ["010.0.0.1", 32]}}, "'010.0.0.1' is not"),
        (DEFAULT | {"default_action": "false"}, "default_action"),
    ],
)
def test_a_row_that_could_mean_something_else_is_an_error(row, complaint):
    with pytest.raises(InputError, match=complaint):
        sent({"table_entries": [row]}, frame(KINDS))
