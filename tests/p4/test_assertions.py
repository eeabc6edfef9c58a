"""A packet whose assertion fails is dropped, whatever follows. Other packets are treated as without it."""

import json
from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.split import ALL_PASSES
from tests.support.chains import differences, split_at_random
from tests.support.programs import samples

PACKETS = [(1, samples.frame(a=a)) for a in (1, 0, 7)]


def assert_that_a_is_set(document: dict, place: str, name: str) -> None:
    primitive = {"op": name, "parameters": [{"type": "field", "value": [samples.A.header, samples.A.name]}]}
    if place == "parser":
        start = next(each for each in document["parsers"][0]["parse_states"] if each["name"] == "start")
        start["parser_ops"].append({"op": "primitive", "parameters": [primitive]})
    elif place == "deparser":
        log = {"op": "log_msg", "parameters": [{"type": "string", "value": "sent"}]}
        document["deparsers"][0]["primitives"] = [log, primitive]
    else:
        next(each for each in document["actions"] if each["name"] == place)["primitives"].insert(0, primitive)


@pytest.mark.parametrize("name", ["assert", "assume"])
@pytest.mark.parametrize("place", ["parser", "first", "sends", "leaves", "deparser"])
def test_only_a_packet_whose_assertion_fails_is_dropped(place, name):
    sends = samples.step("sends", p4.Assign(p4.EGRESS_SPEC, p4.Const(2)), p4.Exit())
    first = replace(samples.step("first", p4.Assign(samples.B, p4.Const(3))), next="sends")
    leaves = samples.step("leaves", p4.Assign(samples.OUT, samples.B), p4.Exit())
    source = replace(samples.program([first, sends]), egress=samples.pipeline(leaves))
    document = json.loads(p4.dump_program(source))
    assert_that_a_is_set(document, place, name)
    program = p4.load_program(document, is_new=True)
    segment = Segment(program)
    due = [p4.Interpreter(source, p4.Entries()).process(*packet).frame for packet in PACKETS]
    for switch in (p4.Interpreter(program, p4.Entries()), segment.bind(segment.load_bank(p4.Entries()))):
        outcomes = [switch.process(*packet) for packet in PACKETS]
        assert [(each.port, each.frame) for each in outcomes] == [(2, due[0]), (None, b""), (2, due[2])]
    for seed in range(3):
        cut = split_at_random(program, Random(seed), ALL_PASSES)
        assert not differences(program, cut, p4.Entries(), PACKETS)
