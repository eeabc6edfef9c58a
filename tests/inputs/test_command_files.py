"""Files of simple_switch_CLI commands mean what they mean to simple_switch."""

import json

import pytest

from tasuki import p4
from tasuki.errors import InputError
from tasuki.inputs import entries_from_commands, rows_from_commands
from tests.support import externs
from tests.support.commands import (
    CELLS,
    KINDS,
    OPTIONS,
    PROGRAM,
    ROUTES,
    RULES,
    SPREAD,
    frame,
    is_paired,
    shown_in,
)
from tests.support.simple_switch import interpret, needs_simple_switch, run_document

SCRIPT = """
table_add In.kinds show 1 => 11
table_add In.kinds show 2 => 12
table_add In.kinds show 3 => 13
table_delete In.kinds 1
table_add In.kinds show 4 => 14
table_modify In.kinds show 16777217 => 15
table_modify In.kinds show 2 16
table_set_default In.kinds show 0x11
table_add routes show 9.0.0.0/8 => 99
table_clear routes
table_add routes show 10.0.0.0/8 => 21
table_add routes show 10.1.0.0/16 => 23
table_modify routes show 1 22
table_set_default routes show 29
table_reset_default routes
table_add rules show 0&&&0 0->100 => 31 20
table_add rules show 0x101&&&0xffff 0->65535 => 32 10
table_add rules show 1&&&1 50->200 => 33 20
table_add options show 7&&&0xffff => 41 1
act_prof_create_member picker show 51
act_prof_create_member picker show 52
act_prof_create_member picker show 53
act_prof_create_member picker show 54
act_prof_create_group picker
act_prof_add_member_to_group picker 2 0
act_prof_add_member_to_group picker 3 0
act_prof_add_member_to_group picker 0 0
table_indirect_add_with_group spread 1 => 0
table_indirect_add spread 2 => 1
act_prof_add_member_to_group picker 1 0
act_prof_remove_member_from_group picker 3 0
act_prof_modify_member picker show 1 55
register_write cells 1 61
register_write cells 2 62
mc_mgrp_create 5
mc_node_create 9 4
mc_node_destroy 0
mc_node_create 7 3 1
mc_node_create 8 4
mc_node_associate 5 1
mc_node_associate 5 0
mc_node_update 1 3
table_add Out.kinds stamp 7 => 77
table_add Out.kinds stamp 8 => 78
table_add In.kinds flood 5 => 5
mirroring_add 100 4
mirroring_add_mc 101 5
table_add In.kinds mirror 6 => 100
table_add In.kinds mirror 7 => 101
pvs_add Parse.pairs 0x1010009
pvs_add Parse.pairs 0x1010008
pvs_remove Parse.pairs 0x1010008
table_dump routes
"""
EXPECTED = [
    *((frame(KINDS, kind=kind), [(2, shown)]) for kind, shown in ((1, 11), (2, 17), (3, 16), (4, 15))),
    (frame(KINDS, kind=5), [(1, 77), (3, 78), (3, 77)]),
    (frame(KINDS, kind=6), [(2, 0), (4, 0)]),
    (frame(KINDS, kind=7), [(1, 77), (2, 0), (3, 78), (3, 77)]),
    (frame(ROUTES, address=0x0A020000), [(2, 21)]),
    (frame(ROUTES, address=0x0A010000), [(2, 22)]),
    (frame(ROUTES, address=0x09000000), [(2, 1)]),
    (frame(RULES, small=0x101, kind=60), [(2, 32)]),
    (frame(RULES, small=1, kind=60), [(2, 31)]),
    (frame(RULES, small=1, kind=150), [(2, 33)]),
    (frame(OPTIONS, kind=7), [(2, 41)]),
    (frame(SPREAD, kind=2), [(2, 55)]),
    (frame(CELLS, address=2), [(2, 62)]),
]
SPREAD_FRAMES = [frame(SPREAD, kind=1, address=address) for address in range(20)]
PAIRED_FRAMES = [frame(OPTIONS, small=0x101, kind=kind) for kind in (8, 9)]


def sent(script, frames):
    entries = entries_from_commands(script.encode(), PROGRAM, "s1.txt")
    program = p4.load_program(PROGRAM, entries)
    return interpret(program, p4.load_entries(entries, program), [(1, each) for each in frames])


def test_packets_meet_what_the_commands_leave_behind():
    for each, expected in EXPECTED:
        assert [(port, shown_in(out)) for port, out in sent(SCRIPT, [each])] == expected
    assert {shown_in(out) for _, out in sent(SCRIPT, SPREAD_FRAMES)} == {51, 55, 53}
    assert [is_paired(out) for _, out in sent(SCRIPT, PAIRED_FRAMES)] == [False, True]


@needs_simple_switch
def test_simple_switch_sends_the_same_after_the_same_commands():
    frames = [*(each for each, _ in EXPECTED), *SPREAD_FRAMES, *PAIRED_FRAMES]
    packets, commands = [(1, each) for each in frames], SCRIPT.strip().splitlines()
    assert run_document(PROGRAM, packets, range(1, 5), commands=commands) == sent(SCRIPT, frames)


def test_comments_blank_lines_and_a_row_that_is_given_twice_change_nothing():
    script = "# Routes\r\n\r\n// Of pod 1\r\n" + "  table_add\troutes show 10.0.0.0/8 => 21  # West\r\n" * 2
    assert [shown_in(out) for _, out in sent(script, [frame(ROUTES, address=10 << 24)])] == [21]


@pytest.mark.parametrize(
    "command", ["table_add Out.kinds NoAction 7 {}", "table_add rules NoAction 1&&&1 0->9 {} 7"]
)
def test_one_word_after_the_keys_stands_for_the_arrow(command):
    with_arrow, *others = (
        entries_from_commands(command.format(word).encode(), PROGRAM, "s1.txt") for word in ("=>", "0", "")
    )
    assert others == [with_arrow] * 2
    with pytest.raises(InputError, match="keys are given"):
        entries_from_commands(command.format("0 0").encode(), PROGRAM, "s1.txt")


def test_the_older_names_of_a_profiles_commands_name_its_table():
    script = "table_indirect_create_member spread show 5\ntable_indirect_add spread 1 => 0"
    assert [shown_in(out) for _, out in sent(script, [frame(SPREAD, kind=1)])] == [5]


def test_rates_time_outs_and_crcs_are_in_tasukis_units():
    script = b"""
    table_add hosts known 00:00:00:00:00:01/48 => 0
    table_set_timeout hosts 0 1500
    meter_set_rates host_rates 0 0.001:10 0.002:20
    meter_array_set_rates cell_rates 0.00001:1 0.5:2
    meter_set_rates cell_rates 3 0:3 0:4
    set_crc16_parameters calc 0x1021 0xffff 0 false true
    """
    entries = entries_from_commands(script, externs.PROGRAM, "s1.txt")
    (row,) = entries["table_entries"]
    assert row["idle_timeout_ns"] == 1_500_000_000
    assert row["meter_config"] == {"cir": 1000, "cburst": 10, "pir": 2000, "pburst": 20}
    assert [(each["index"], each["config"]["pir"]) for each in entries["meter_entries"]] == [
        (None, 500_000),
        (3, 0),
    ]
    crc = p4.load_externs(externs.PROGRAM).crc_for(p4.read_settings(entries).crcs["calc"])
    assert (crc.polynomial, crc.data_reflected, crc.remainder_reflected) == (0x1021, False, True)
    externs.load(entries)


def test_the_rates_of_a_whole_direct_meter_go_to_earlier_and_later_rows():
    script = b"""
    table_add hosts known 1/48 => 0
    meter_array_set_rates host_rates 0:1 0:2
    table_add hosts known 2/48 => 0
    """
    rows = entries_from_commands(script, externs.PROGRAM, "s1.txt")["table_entries"]
    assert [row["meter_config"] for row in rows] == [externs.bursts(1, 2)] * 2


@pytest.mark.parametrize(
    ("command", "complaint"),
    [
        (
            "table_ad routes show 10.0.0.0/8 => 1",
            "no simple_switch_CLI command 'table_ad'; did you mean 'table_add'",
        ),
        ("table_add kinds show 1 => 1", "could be 'In.kinds' or 'Out.kinds'"),
        ("table_add routes", "it takes TABLE ACTION"),
        ("table_add routes show 10.0.0.0 => 1", "it is lpm, so '10.0.0.0' needs '/'"),
        ("table_add routes show 10.0.0.0/33 => 1", "not a prefix length"),
        (
            "table_add routes show 10.0.0.0/8 => 1 2",
            "2 arguments are given, and those of 'In.show' are: value",
        ),
        ("table_add routes show 10.0.0.0/8 => 65536", "does not fit in 16 bits"),
        ("table_add rules show 0&&&0 0->1 =>", "must end in its priority"),
        ("table_add In.kinds show 1 => 2", "an earlier row has the same match"),
        ("table_delete In.kinds 1", "no row of this file has the handle 1"),
        ("mc_node_create 0 1 | 2", "link aggregation"),
        ("mc_node_associate 1 0", "no node of this file"),
        ("register_write cells 4 1", "4 cells"),
        ("set_queue_rate 100", "not supported. Queues belong to the fabric"),
        ("shell true", "runs no programs"),
    ],
)
def test_a_wrong_command_is_reported_with_its_line(command, complaint):
    with pytest.raises(InputError, match=f"^s1.txt: line 3: .*{complaint}"):
        entries_from_commands(f"table_add In.kinds show 1 => 1\n\n{command}".encode(), PROGRAM, "s1.txt")


@pytest.mark.parametrize("command", ["register_reset cells", "reset_state"])
def test_a_register_that_is_reset_stays_named_so_that_an_edit_drops_its_presets(command):
    entries = entries_from_commands(f"register_write cells 1 7\n{command}".encode(), PROGRAM, "s1.txt")
    assert list(p4.load_entries(entries, p4.load_program(PROGRAM)).presets.values()) == [{}]


def test_commands_that_add_to_present_entries_cannot_pretend_to_clear_a_table():
    with pytest.raises(InputError, match="line 1: table_clear works only"):
        rows_from_commands(b"table_clear routes", PROGRAM, "s1.txt")


@pytest.mark.parametrize(("length", "matched"), [(7, 4), (9, 2), (8, 3), (16, 1)])
def test_a_prefix_counts_the_padding_of_a_key_that_is_not_whole_bytes(length, matched):
    edited = json.loads(PROGRAM)
    table = next(each for each in edited["pipelines"][0]["tables"] if each["name"] == "In.routes")
    table["key"][0]["target"] = ["frame", "small"]
    document, command = json.dumps(edited).encode(), f"table_add routes show 0x100/{length} => 7"
    entries = entries_from_commands(command.encode(), document, "s1.txt")
    program, packets = (
        p4.load_program(document),
        [(1, frame(ROUTES, small=n)) for n in (0x100, 0x101, 0x180, 0)],
    )
    ours = interpret(program, p4.load_entries(entries, program), packets)
    assert [shown_in(out) for _, out in ours] == [7] * matched + [1] * (4 - matched)


def test_of_rows_with_one_priority_the_one_in_the_lowest_slot_wins():
    script = """
    table_add rules show 9&&&0xffff 0->100 => 31 5
    table_add rules show 0&&&0 0->100 => 32 5
    table_delete rules 0
    table_add rules show 1&&&1 0->100 => 33 5
    """
    assert [shown_in(out) for _, out in sent(script, [frame(RULES, small=1, kind=60)])] == [33]


def test_group_0_is_no_error_and_no_group():
    assert "multicast_group_entries" not in entries_from_commands(b"mc_mgrp_create 0", PROGRAM, "s1.txt")


DEFAULT_GROUP = """act_prof_create_group picker
table_indirect_set_default_with_group spread 0
act_prof_create_member picker show 51
act_prof_create_member picker show 52
act_prof_add_member_to_group picker 0 0
act_prof_add_member_to_group picker 1 0
"""


def test_a_group_that_is_left_empty_is_reported_with_the_line_that_uses_it():
    with pytest.raises(InputError, match=r"^s1\.txt: line 2: .* is left with an empty group"):
        sent("\n".join(DEFAULT_GROUP.splitlines()[:3]), [])


@needs_simple_switch
def test_simple_switch_picks_the_same_member_of_a_default_group():
    packets = [(1, each) for each in SPREAD_FRAMES]
    assert sent(DEFAULT_GROUP, SPREAD_FRAMES) == run_document(
        PROGRAM, packets, range(1, 5), commands=DEFAULT_GROUP.splitlines()
    )


def test_a_default_group_spreads_the_misses_over_its_members():
    assert {shown_in(out) for _, out in sent(DEFAULT_GROUP, SPREAD_FRAMES)} == {51, 52}
