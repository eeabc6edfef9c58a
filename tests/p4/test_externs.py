"""Digests, direct meters, queues, presets and custom CRCs mean the same however a program is cut."""

import itertools
import json
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Segment
from tasuki.emulator.engine.digests import MOST_RECORDS, DigestRing
from tasuki.emulator.engine.memory import WORD_BYTES, words_for
from tasuki.errors import InputError
from tasuki.split import ALL_PASSES
from tests.support import externs
from tests.support.chains import loaded, split_at_random
from tests.support.externs import ALARM_KIND, FIXED_KIND, GREEN, RED, YELLOW, bursts, findings_in, frame, host
from tests.support.machine_code import machine_code_of
from tests.support.programs import replicating, samples
from tests.support.simple_switch import needs_simple_switch, run_document

STRANGERS, ALARMS = p4.digest_table("stranger_t"), p4.digest_table("alarm_t")
QUEUE = p4.OutputQueue(depth=12, delay_us=3456)
CRC_16 = {"polynomial": "0x3d65", "final_xor_value": "0xffff", "data_reflected": True}
CRC_32 = {"polynomial": "0x814141ab", "initial_remainder": 5, "remainder_reflected": True}
EVERYTHING = {
    "table_entries": [
        host(0x100, 40, meter_config=bursts(1, 3)),
        host(0x101, offset=10),
        host(0x102, offset=20, meter_config=bursts(2, 3), idle_timeout_ns=10**9),
    ],
    "meter_entries": [{"meter": "ingress.cell_rates", "index": 1, "config": bursts(2, 3)}],
    "digest_entries": [{"digest": "stranger_t"}, {"digest": "alarm_t"}],
    "value_set_entries": [{"value_set": "Parse.special_kinds", "members": [0x300]}],
    "register_entries": [
        {"register": "ingress.presets", "value": 77},
        {"register": "ingress.presets", "index": 1, "value": -2},
    ],
    "crc_entries": [{"calculation": "calc"} | CRC_16, {"calculation": "calc_0"} | CRC_32],
}


def drawn_frames(seed: int) -> list[bytes]:
    random, addresses = Random(seed), [0x100, 0x101, 0x102, 0x103, 0x200, 1 << 47]
    kinds = [0, 0, 0x300, FIXED_KIND, ALARM_KIND]
    return [
        frame(random.choice(addresses), kind=random.choice(kinds), cell=random.randrange(5))
        for _ in range(60)
    ]


def findings(switch: p4.Interpreter, *frames: bytes) -> list[externs.Findings]:
    return [findings_in(switch.process(1, each).frame) for each in frames]


def test_each_row_has_buckets_of_its_own_and_a_row_without_rates_is_green():
    switch = p4.Interpreter(*externs.load(EVERYTHING))
    colours = [
        each.row_colour for each in findings(switch, *map(frame, [0x100, 0x103, 0x102] * 3 + [0x101] * 4))
    ]
    assert colours == [
        GREEN,
        YELLOW,
        20 + GREEN,
        YELLOW,
        RED,
        20 + GREEN,
        RED,
        RED,
        20 + YELLOW,
        *[10 + GREEN] * 4,
    ]


def test_only_the_last_digest_of_a_packet_is_sent_and_only_if_it_is_turned_on():
    switch = p4.Interpreter(*externs.load(EVERYTHING))
    findings(switch, frame(0x101), frame(5), frame(6, kind=ALARM_KIND))
    assert switch.state.learned == [(STRANGERS, (5, 1)), (ALARMS, (ALARM_KIND, 0x6_FF85_FF85))]

    switch = p4.Interpreter(
        *externs.load({"digest_entries": [{"digest": "stranger_t"}, {"digest": "alarm_t", "config": None}]})
    )
    findings(switch, frame(6, kind=ALARM_KIND), frame(5))
    assert switch.state.learned == [(STRANGERS, (5, 1))]


def test_a_packet_that_is_copied_sends_its_digest_once():
    source = json.loads(
        p4.dump_program(replicating.simple_program([p4.Assign(replicating.GROUP, p4.Const(1))], []))
    )
    source["learn_lists"] = [{"id": 1, "name": "seen", "elements": [{"type": "field", "value": samples.A}]}]
    call = {"op": "generate_digest", "parameters": [{"type": "hexstr", "value": "0x1"}] * 2}
    source["actions"][0]["primitives"].append(call)
    group = {"multicast_group_id": 1, "replicas": [{"egress_port": 2, "instance": n} for n in range(3)]}
    given = {"digest_entries": [{"digest": "seen"}], "multicast_group_entries": [group]}
    program = p4.load_program(source, given)
    for seed in range(6):
        state, left = p4.ArrayState(), [(1, samples.frame(a=9))]
        split = split_at_random(program, Random(seed), ALL_PASSES)
        for segment in loaded(program, split, p4.load_entries(given, program)):
            switch = p4.Interpreter(*segment, state=state)
            left = [(each.port, each.frame) for sent in left for each in switch.process_copies(*sent)]
        assert len(left) == 3 and state.learned == [(p4.digest_table("seen"), (9,))]


def test_a_program_is_changed_only_by_what_its_entries_name():
    assert not any(map(p4.is_added, externs.load({})[0].tables()))
    assert not Segment(samples.everything()).image.compiled.digest_widths


@pytest.mark.parametrize("seed", range(12))
def test_a_chain_of_engines_does_what_the_whole_program_does(seed):
    program, entries = externs.load(EVERYTHING)
    whole = p4.Interpreter(program, entries)
    whole.queues[2] = QUEUE
    segments, runners = [], []
    for part, bank in loaded(program, split_at_random(program, Random(seed), ALL_PASSES), entries):
        segments.append(segment := Segment(part))
        if seed % 3 == 0:
            segment.machine_code.install(machine_code_of(segment))
        runners.append(runner := segment.bind(segment.load_bank(bank)))
        runner.set_queue(0, QUEUE)
        runner.set_queue(2, QUEUE)
    for now_us, sent in enumerate(drawn_frames(seed), 1):
        expected, port = whole.process(1, sent, now_us=now_us), 1
        for runner in runners:
            port, sent, _ = runner.process(port, sent, now_us)
        assert findings_in(sent) == findings_in(expected.frame)
        assert findings_in(sent)[-2:] == QUEUE
    learned = set()
    for name, ring in (each for segment in segments for each in segment.digests.items()):
        learned |= {(name, values) for values in emptied(ring)[0]}
    assert learned == set(whole.state.learned)


def emptied(ring) -> tuple[list[tuple[int, ...]], int]:
    records, overwritten = ring.empty()
    ends = [0, *itertools.accumulate(words_for(bits) * WORD_BYTES for bits in ring.widths)]
    spans = list(itertools.pairwise(ends))
    return [tuple(int.from_bytes(each[a:b], "little") for a, b in spans) for each in records], overwritten


def test_a_ring_gives_its_newest_digests_once_and_counts_those_that_it_overwrote():
    program, entries = externs.load(EVERYTHING)
    segment = Segment(program)
    runner, ring = segment.bind(segment.load_bank(entries)), segment.digests[STRANGERS]
    for now_us in range(1, 40_001):
        runner.process(1, frame(0x1000 + now_us), now_us)
    digests, overwritten = emptied(ring)
    assert [address - 0x1000 for address, _ in digests] == list(range(40_001 - MOST_RECORDS, 40_001))
    assert (overwritten, ring.has_news, ring.empty()) == (40_000 - MOST_RECORDS, False, ([], 0))


def test_a_ring_gives_no_stale_record_for_those_that_a_stock_switch_has_overwritten():
    ring, records = DigestRing([64]), [number.to_bytes(WORD_BYTES) for number in range(1, 11)]
    ring.copy_in(records[:2], made=2)
    ring.copy_in(records[2:4], made=4)
    assert ring.empty(most=3) == (records[:3], 0)
    ring.copy_in(records[7:], made=10)
    assert ring.empty() == (records[7:], 4)


@pytest.mark.parametrize("earlier", [1, MOST_RECORDS - 6, MOST_RECORDS - 2])
def test_a_ring_gives_withheld_digests_only_once_they_are_let_out(earlier):
    def make(addresses, *, withhold):
        for address in addresses:
            runner.process(1, frame(0x1000 + address), 5)
        return ring.take_new(withhold=withhold)

    def given():
        return [address - 0x1000 for address, _ in emptied(ring)[0]]

    program, entries = externs.load(EVERYTHING)
    segment = Segment(program)
    runner, ring = segment.bind(segment.load_bank(entries)), segment.digests[STRANGERS]
    make([0] * earlier, withhold=False)
    first, _, third = (make(each, withhold=True) for each in ([1, 2, 3], [4], [5]))
    assert (set(given()), ring.has_news) == ({0}, False)
    ring.let_out(first)
    assert (ring.has_news, given(), given()) == (True, [1, 2, 3], [])
    ring.let_out(third)
    assert given() == [5]


@pytest.mark.parametrize("bits", [8, 16, 32, 64])
@pytest.mark.parametrize("reflections", [(False, False), (False, True), (True, False), (True, True)])
def test_the_engine_works_out_any_crc(bits, reflections):
    random = Random(bits)
    crc = p4.Crc(bits, *(random.getrandbits(bits) for _ in range(3)), *reflections)
    calculation = p4.Calculation(f"crc{bits}_custom", (samples.A, samples.B), with_payload=True, crc=crc)
    source = samples.running(p4.Hash(samples.OUT, p4.Const(0), calculation, p4.Const((1 << 64) - 1)))
    segment = Segment(p4.load_segment(p4.dump_program(source)))
    sent = segment.bind(segment.load_bank(p4.Entries())).process(1, samples.frame(a=1, b=2)).frame
    assert int.from_bytes(sent[5:13]) == crc(b"\1\2payload")


def test_crcs_have_their_published_check_values():
    assert (
        p4.Crc(16, 0x3D65, 0, 0xFFFF, data_reflected=True, remainder_reflected=True)(b"123456789") == 0xEA82
    )
    assert p4.Crc(32, 0x814141AB)(b"123456789") == 0x3010BF7F


@needs_simple_switch
def test_simple_switch_gives_the_same_colours_cells_and_hashes():
    """It aborts when a value set is given a member, so that is left out."""
    commands = [
        "table_add ingress.hosts ingress.known 0x100/40 => 0",
        "table_add ingress.hosts ingress.known 0x101/48 => 10",
        "table_add ingress.hosts ingress.known 0x102/48 => 20",
        "meter_set_rates ingress.host_rates 0 0:1 0:3",
        "meter_set_rates ingress.host_rates 2 0:2 0:3",
        "meter_set_rates ingress.cell_rates 1 0:2 0:3",
        f"meter_set_rates ingress.fixed_rates 0 0:{2 * externs.FRAME_BYTES} 0:{4 * externs.FRAME_BYTES + 9}",
        *(f"register_write ingress.presets {index} {0xFFFE if index == 1 else 77}" for index in range(4)),
        "set_crc16_parameters calc 0x3d65 0 0xffff true false",
        "set_crc32_parameters calc_0 0x814141ab 5 0 false true",
    ]
    frames = [each for each in drawn_frames(1) if each[8] < 4]
    theirs = run_document(externs.PROGRAM, [(1, each) for each in frames], [2], commands=commands)

    named = [*EVERYTHING["meter_entries"], {"meter": "ingress.fixed_rates"}]
    program, entries = externs.load(EVERYTHING | {"meter_entries": named, "value_set_entries": []})
    (row,) = program.tables()["ingress.fixed"].const_entries
    config = p4.MeterConfig(**bursts(2 * externs.FRAME_BYTES, 4 * externs.FRAME_BYTES + 9))
    rates = p4.TableEntries((p4.direct_rate_row(p4.row_id(row.match, row.priority), config, 0),))
    tables = {**entries.tables, f"{p4.RATES_PREFIX}ingress.fixed_rates": rates}
    ours = findings(p4.Interpreter(program, p4.Entries(tables, entries.presets)), *frames)
    assert [findings_in(sent)[:-2] for _, sent in theirs] == [each[:-2] for each in ours]
    assert {each.fixed_colour for each in ours} >= {GREEN, YELLOW, RED} <= {each.cell_colour for each in ours}


@pytest.mark.parametrize(
    ("entries", "complaint"),
    [
        ({"digest_entries": [{"digest": "stranger"}]}, "did you mean 'stranger_t'"),
        ({"meter_entries": [{"meter": "ingress.host_rates", "config": bursts(1, 2)}]}, "is direct"),
        ({"table_entries": [host(1, meter_config={"cir": 2, "cburst": 1, "pir": 1, "pburst": 1})]}, "pir"),
        ({"register_entries": [{"register": "ingress.presets", "index": 4, "value": 1}]}, "has 4 cells"),
        ({"register_entries": [{"register": "ingress.presets", "value": 1 << 16}]}, "fit in 16 bits"),
        ({"crc_entries": [{"calculation": "calc", "polynomial": 1 << 16}]}, "fit in 16 bits"),
        ({"crc_entries": [{"calculation": "calc_1", "polynomial": 1}]}, "no calculation"),
    ],
)
def test_wrong_settings_are_an_error(entries, complaint):
    with pytest.raises(InputError, match=complaint):
        externs.load(entries)


def test_a_row_with_rates_may_name_its_table_by_an_ending():
    row = host(1, meter_config=bursts(1, 2))
    assert externs.load({"table_entries": [row | {"table": "hosts"}]}) == externs.load(
        {"table_entries": [row]}
    )
