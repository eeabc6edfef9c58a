"""A replay counts exactly the packets that an edit changes, and finds each cause."""

import copy
import json
import mmap
from functools import partial
from pathlib import Path

import pytest

from tasuki import p4, trial
from tasuki.emulator.engine import Cells, Segment
from tasuki.emulator.engine.sandbox import cells_of
from tasuki.forwarding.pages import DeclaredShape, RegisterCopy
from tests.support import commands
from tests.trial.firewall import (
    EXAMPLES,
    REPLY,
    REQUEST,
    SSH,
    WEB,
    example,
    frame_of,
    inverted,
    line_of,
    unsplit,
    with_web_marked,
)

FIREWALL = example()


def replay(new: dict, packets: list[dict], old: dict = FIREWALL):
    def side(keys):
        version = unsplit(keys)
        segment = Segment(version.program)
        arrays = [each for each in version.program.arrays.values() if each.kind == "register"]
        empty = {each.name: RegisterCopy(DeclaredShape(each.bits, each.size), [], {}) for each in arrays}
        return trial.Side(version, partial(segment.sandbox, segment.load_bank(version.entries), empty))

    sample = trial.Sample([trial.SampledPacket(each["port"], frame_of(each)) for each in packets], 0, 1.0)
    return trial.replay(sample, side(old), side(new), 1)


def flows(packet: dict, count: int) -> list[dict]:
    return [packet | {"src": f"{packet['src'].split(':')[0]}:{1024 + number}"} for number in range(count)]


def test_an_edit_that_changes_no_packet_has_no_cause():
    found = replay(FIREWALL, [*flows(WEB, 50), SSH, REQUEST, REPLY])
    assert (found.packets, found.changed, found.causes) == (53, 0, ())


def test_two_faults_in_one_edit_are_told_apart():
    edited = with_web_marked(inverted(FIREWALL, "hdr.tcp.isValid()"), 10)
    found = replay(edited, [*flows(WEB, 600), *[REQUEST] * 30, *flows(SSH, 370)])
    assert (found.packets, found.changed) == (1000, 630)
    assert [(each.packets, each.is_estimate, each.source, each.example.effect) for each in found.causes] == [
        (600, True, line_of("table marking"), "leaves with another ipv4.dscp"),
        (30, False, line_of("if (hdr.tcp.isValid())"), "is dropped, and in version 1 it leaves by port 2"),
    ]
    assert found.causes[1].example.frame == frame_of(REQUEST).hex()


def test_a_packet_meets_what_earlier_ones_of_the_sample_wrote():
    forgetful = example()
    for action in forgetful["program"]["actions"]:
        action["primitives"] = [each for each in action["primitives"] if each["op"] != "register_write"]
    found = replay(forgetful, [REPLY, REQUEST, REPLY])
    [cause] = found.causes
    assert (found.changed, cause.example.effect) == (1, "is dropped, and in version 1 it leaves by port 1")
    assert "consult" in cause.now


def test_a_port_that_is_gone_changes_the_packets_from_it_and_to_it():
    fewer = FIREWALL | {"ports": FIREWALL["ports"][::2], "demand": []}
    assert replay(fewer, [WEB, REQUEST, REQUEST | {"dst": "10.1.3.10:53"}]).changed == 2


def test_a_clone_that_is_no_longer_made_is_a_change():
    mirror = example("extras/mirror.json")
    silent = mirror | {"entries": mirror["entries"] | {"clone_session_entries": []}}
    found = replay(silent, [{"port": 1, "src": "10.3.1.66:1", "dst": "10.3.2.1:2"}], mirror)
    assert found.changed == 1
    assert "in version 1 it leaves by ports" in found.causes[0].example.effect


def test_a_version_takes_up_registers_as_a_switch_would():
    cells = Cells(16, 8)
    cells.take_up(DeclaredShape(16, 8), {1: b"\x05", 2: b"\x06"})
    cells.preset({1: b"\x01\x01", 2: b"\x09", 7: b"\x07"})
    pages, shape, presets = [cells.copy_of(range(8)).packed()], DeclaredShape(8, 4), {1: b"\x05", 2: b"\x08"}
    copy = cells_of("r", RegisterCopy.taken_up(pages, shape, presets))
    cells.take_up(shape, presets)
    assert copy.nonzero() == cells.nonzero() == {1: 1, 2: 8}
    assert cells_of("r", RegisterCopy.taken_up(pages, shape, {1: b"\x05", 2: b"\x06"})).nonzero() == {
        1: 1,
        2: 9,
    }


@pytest.mark.parametrize("name", ["balancer", "firewall", "telemetry"])
def test_a_sandbox_runs_as_a_switch_does_and_reserves_no_room_for_writes(name):
    """A worker may map 8 GiB in all, and a switch maps 64 MiB for each direct counter."""

    def mapped_bytes() -> int:
        return int(Path("/proc/self/statm").read_text().split()[5]) * mmap.PAGESIZE

    version = unsplit(example(f"deployments/{name}.json"))
    segment = Segment(version.program)
    bank, before_bytes = segment.load_bank(version.entries), mapped_bytes()
    sandbox = segment.sandbox(bank, {})
    assert mapped_bytes() - before_bytes < 32 << 20
    for packet in json.loads((EXAMPLES / f"vectors/{name}.json").read_text())["packets"]:
        expected = [(packet["out_port"], bytes.fromhex(packet["out"]))] if packet["out"] else []
        assert sandbox.process_copies(packet["port"], bytes.fromhex(packet["in"]), 0) == expected


def test_a_sandbox_picks_among_a_selectors_actions_as_the_interpreter_does():
    actions = [{"action_name": "show", "action_params": {"value": value}} for value in (1, 2, 3)]
    program = p4.load_program(commands.PROGRAM)
    [key] = next(table.keys for name, table in program.tables().items() if name.endswith("spread"))
    row = {"table": "spread", "match": {key.name: 0}, "actions": actions}
    entries, segment = p4.load_entries({"table_entries": [row]}, program), Segment(program)
    sandbox, shown = segment.sandbox(segment.load_bank(entries), {}), set()
    for address in range(32):
        frame = commands.frame(commands.SPREAD, address=address)
        outcome = p4.Interpreter(program, entries).process(1, frame)
        assert sandbox.process_copies(1, frame, 0) == [(outcome.port, outcome.frame)]
        shown.add(commands.shown_in(outcome.frame))
    assert shown == {1, 2, 3}


def test_a_lower_rate_is_put_down_to_the_meter():
    policer, stricter = example("extras/policer.json"), example("extras/policer.json")
    stricter["entries"]["meter_entries"][0]["config"] = {"cir": 100, "cburst": 200, "pir": 200, "pburst": 400}
    found = replay(stricter, [{"port": 1, "src": "10.4.0.1:1", "dst": "10.4.3.1:2"}] * 100, policer)
    assert 90 < found.changed < 100
    assert [cause.now for cause in found.causes] == ["a meter measures it"]


def with_the_parser_setting_id(keys: dict, value: int) -> dict:
    keys = copy.deepcopy(keys)
    [state] = [each for each in keys["program"]["parsers"][0]["parse_states"] if each["name"] == "ipv4"]
    parameters = [{"type": "field", "value": ["ipv4", "id"]}, {"type": "hexstr", "value": hex(value)}]
    state["parser_ops"].append({"op": "set", "parameters": parameters})
    return keys


def test_an_edit_of_the_parser_is_not_blamed_on_a_table():
    before, after = (with_the_parser_setting_id(FIREWALL, value) for value in (1, 2))
    [cause] = replay(after, [REQUEST], before).causes
    assert (cause.source, cause.now) == ("", "parsing sets ipv4.id")


def test_unchanged_code_that_reads_another_register_value_is_not_called_different():
    closed = example()
    for action in closed["program"]["actions"]:
        action["primitives"] = [each for each in action["primitives"] if not sets_may_open(each)]
    [cause] = [each for each in replay(closed, [REQUEST, REPLY]).causes if each.now == "`consult()` runs"]
    assert cause.before.startswith("the same code meets other values")


def sets_may_open(primitive: dict) -> bool:
    return primitive["op"] == "assign" and "may_open" in str(primitive["parameters"][0]["value"])
