"""A meter with rates colours packets as RFC 2698 says, wherever the program runs it and however it is cut."""

import json
from dataclasses import replace
from fractions import Fraction
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.emulator.engine.buckets import BucketCells
from tasuki.errors import InputError, UnsupportedError
from tasuki.p4 import Assign, Const, Param, op
from tasuki.split import ALL_PASSES
from tests.support.chains import differences, loaded, split_at_random
from tests.support.programs import replicating
from tests.support.programs.drawing import draw
from tests.support.programs.samples import OUT, SUM, A, B, frame, out_of, running, step

GREEN, YELLOW, RED = range(3)
RUN = p4.Meter(OUT, "m", A)
CONFIG = {"cir": 100, "cburst": 2, "pir": 200, "pburst": 3}


def document(program: p4.Program, unit: str = "packets") -> dict:
    written = json.loads(p4.dump_program(replace(program, arrays={"m": p4.Array("m", "meter", 4)})))
    written["meter_arrays"][0]["type"] = unit
    return written


def load(program: p4.Program, *rates: dict, unit: str = "packets") -> tuple[p4.Program, p4.Entries]:
    entries = {"meter_entries": [{"meter": "m"} | each for each in rates]}
    loaded = p4.load_program(document(program, unit), entries)
    return loaded, p4.load_entries(entries, loaded)


def outputs(switch: p4.Interpreter, count: int, now_us: int = 0, **fields: int) -> list[int]:
    return [out_of(switch.process(1, frame(**fields), now_us=now_us)) for _ in range(count)]


@pytest.mark.parametrize("unit", ["packets", "bytes"])
def test_colours_are_those_of_two_token_buckets(unit):
    random, cost = Random(unit), len(frame()) if unit == "bytes" else 1
    config = {name: number * cost for name, number in CONFIG.items()}
    switch = p4.Interpreter(*load(running(RUN), {"config": config}, unit=unit))
    now_us, committed, peak, seen = 0, config["cburst"], config["pburst"], set()
    for _ in range(500):
        now_us += (gap_us := random.randrange(9000))
        committed = min(config["cburst"], committed + Fraction(gap_us * config["cir"], 10**6))
        peak = min(config["pburst"], peak + Fraction(gap_us * config["pir"], 10**6))
        colour = RED if peak < cost else YELLOW if committed < cost else GREEN
        peak -= cost * (colour != RED)
        committed -= cost * (colour == GREEN)
        assert outputs(switch, 1, now_us) == [colour]
        seen.add(colour)
    assert seen == {GREEN, YELLOW, RED}


def test_cells_are_independent_and_an_index_out_of_range_changes_nothing():
    switch = p4.Interpreter(*load(running(Assign(OUT, Const(9)), RUN), {"config": CONFIG}, {"index": 2}))
    assert outputs(switch, 4, a=0) == outputs(switch, 4, a=1) == [GREEN, GREEN, YELLOW, RED]
    assert outputs(switch, 4, a=2) == [GREEN] * 4
    assert outputs(switch, 1, a=4) == [9]


def test_an_earlier_timestamp_refills_no_bucket_and_a_much_earlier_clock_is_followed():
    switch = p4.Interpreter(*load(running(RUN), {"config": CONFIG}))
    outputs(switch, 3, 60_000_000)
    assert outputs(switch, 1, 59_900_000) == outputs(switch, 1, 60_000_000) == outputs(switch, 1, 5) == [RED]
    assert outputs(switch, 1, 100_000) == [GREEN]


def test_time_from_before_a_machine_has_booted_refills_a_bucket_too():
    program, entries = load(running(RUN), {"config": {"cir": 1, "cburst": 50, "pir": 1, "pburst": 50}})
    segment, register = Segment(program), program.arrays[f"{p4.BUCKETS_PREFIX}m"]
    before, after = (BucketCells(register.bits, register.size, lambda at=at: at * 10**6) for at in (0, 130))

    def greens(cells: BucketCells, uptime_s: int) -> int:
        runner = segment.bind(segment.load_bank(entries), {register.name: cells})
        return [out_of(runner.process(1, frame(), uptime_s * 10**6)) for _ in range(60)].count(GREEN)

    assert greens(before, 100) == 50
    after.apply(before.snapshot())
    assert greens(after, 5) == 35


@pytest.mark.parametrize("rate", [1, 50_000, (1 << 40) - 1])
def test_the_engine_gives_the_same_colours_after_any_pause(rate):
    config = {"cir": rate // 2, "cburst": 50, "pir": rate, "pburst": 90}
    program, entries = load(running(RUN), {"config": config}, unit="bytes")
    switch, segment = p4.Interpreter(program, entries), Segment(program)
    runner, random, now_us = segment.bind(segment.load_bank(entries)), Random(rate), 0
    for _ in range(300):
        now_us += random.choice([0, 0, 0, 1, 300, 1 << 20, 1 << 38])
        assert runner.process(1, frame(), now_us).frame == switch.process(1, frame(), now_us=now_us).frame


def test_a_meter_in_egress_measures_every_copy():
    source = replicating.simple_program([Assign(replicating.GROUP, Const(1))], [RUN])
    group = {"multicast_group_id": 1, "replicas": [{"egress_port": 2, "instance": n} for n in range(4)]}
    given = {"meter_entries": [{"meter": "m", "config": CONFIG}], "multicast_group_entries": [group]}
    clock = {p4.EGRESS_TIME: p4.Field("m", "scratch")}
    program = p4.load_program(document(replace(source, aliases={**source.aliases, **clock})), given)
    copies = p4.Interpreter(program, p4.load_entries(given, program)).process_copies(1, frame())
    assert list(map(out_of, copies)) == [GREEN, GREEN, YELLOW, RED]


def branching() -> p4.Program:
    """One action uses its argument after the meter. Another runs no meter, and has another successor."""
    program = running()
    only = program.tables()["only"]
    police = p4.Action("police", (p4.Parameter("extra", 8),), (RUN, Assign(OUT, op("+", OUT, Param(0)))))
    skip = p4.Action("skip")
    rows = tuple(p4.Entry((p4.Masked(b, 0xFF),), (p4.Call("police", (10 * b,)),)) for b in (1, 2))
    key = p4.Key("b", B, "exact")
    first = p4.Table(
        "first", (key,), (police, skip), p4.Call("skip"), p4.ByHit("hit", "miss"), 2, False, rows
    )
    nodes = {"first": first}
    for name, number in (("hit", 100), ("miss", 200)):
        action = p4.Action(name, (), (*only.actions[0].body, Assign(OUT, op("+", OUT, number))))
        nodes[name] = replace(only, name=name, actions=(action,), default=p4.Call(name))
    return replace(program, ingress=p4.ControlFlow("first", nodes))


def test_the_rest_of_the_action_and_the_branch_follow_the_meter():
    switch = p4.Interpreter(*load(branching(), {"config": CONFIG}))
    assert outputs(switch, 2, b=1) + outputs(switch, 1, b=0) + outputs(switch, 2, b=2) == [
        110,
        110,
        200,
        121,
        122,
    ]


@pytest.mark.parametrize("seed", range(8))
def test_a_meter_survives_random_cuts(seed):
    program, entries = load(branching(), {"config": CONFIG})
    _, packets = draw(program, seed, count=16)
    packets = [*packets, *[(1, frame(a=1, b=1))] * 5]
    assert not differences(program, split_at_random(program, Random(seed), ALL_PASSES), entries, packets)


@pytest.mark.parametrize("seed", range(30))
def test_a_meter_uses_its_own_switchs_clock_and_not_the_timestamp_of_an_earlier_segment(seed):
    source = branching()
    reading = step(
        "reads the time", Assign(SUM, source.intrinsic(p4.ARRIVAL_TIME)), Assign(A, op("&", SUM, 0))
    )
    nodes = {reading.name: replace(reading, next="first"), **source.ingress.nodes}
    program, entries = load(replace(source, ingress=p4.ControlFlow(reading.name, nodes)), {"config": CONFIG})
    split = split_at_random(program, Random(seed), ALL_PASSES)
    chain = [p4.Interpreter(*each) for each in loaded(program, split, entries)]
    colours = []
    for number in range(4):
        port, packet = 1, frame(b=1)
        for segment, switch in zip(split.segments, chain, strict=True):
            outcome = switch.process(port, packet, now_us=0 if segment.registers else number % 2 * 10**9)
            port, packet = outcome.port, outcome.frame
        colours.append(out_of(outcome) - 110)
    assert colours == [GREEN, GREEN, YELLOW, RED]


def test_a_meter_that_the_entries_do_not_name_is_left_as_it_is():
    written = document(running(RUN))
    assert p4.load_program(written, {"table_entries": []}) == p4.load_program(written)


@pytest.mark.parametrize("body", [(), (RUN, RUN), (p4.If(B, (RUN,)),), (p4.Exit(), RUN)])
def test_a_use_that_cannot_have_rates_is_refused_by_name(body):
    with pytest.raises(UnsupportedError, match="meter 'm': to have rates"):
        load(running(*body), {})


@pytest.mark.parametrize(
    ("rates", "complaint"),
    [
        ({"meter": "n"}, "no meter 'n'"),
        ({"index": 4}, "has 4 cells"),
        ({"config": CONFIG | {"pir": 1}}, "pir"),
    ],
)
def test_wrong_rates_are_an_error(rates, complaint):
    with pytest.raises(InputError, match=complaint):
        load(running(RUN), rates)
