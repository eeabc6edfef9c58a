"""Differential fuzzing. $TASUKI_FUZZ multiplies the number of programs."""

import os
import pickle
import time
import warnings
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.engine import Cells, Compiler, NativeLoop, RunningSegment, Segment
from tasuki.emulator.engine._native import vector_bits
from tasuki.emulator.engine.jit.translate import TooLargeError
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.packets import GroupExit, Rule, record
from tasuki.p4.replication.editing import replaced
from tasuki.split import Limits, Split, segment_entries, split
from tasuki.workload import RMT
from tests.support.chains import copies_from
from tests.support.machine_code import machine_code_of
from tests.support.programs import replicating, samples
from tests.support.programs.drawing import draw, draw_entries
from tests.support.programs.strange import strange_program

EFFORT = int(os.environ.get("TASUKI_FUZZ", "1"))
CORPUS = os.environ.get("TASUKI_CORPUS")
PORTS = (1, 2, 3)
NOW_US = 0x1234_5678_9ABC_DE


def check_agreement(program, entries, packets):
    """Holds the bytecode, and then the machine code, against the interpreter. Returns what was sent."""
    sent = check_one_by_one(program, entries, packets, machine_code=False)
    check_side_by_side(without_clock(program), entries, packets, machine_code=False)
    if vector_bits() == 128:
        return sent
    try:
        check_one_by_one(program, entries, packets, machine_code=True)
        check_side_by_side(without_clock(program), entries, packets, machine_code=True)
    except TooLargeError:
        warnings.warn(
            "A program is too large for machine code, so only its bytecode was checked.", stacklevel=1
        )
    return sent


def without_clock(program):
    """Sends the time to a field that nothing reads. With no alias it would go to a field of its own name."""
    unread = p4.Header("unread", {"time": p4.FieldType(48)}, metadata=True)
    names = [p4.ARRIVAL_TIME, p4.EGRESS_TIME, "queueing_metadata.enq_timestamp"]
    aliases = {**program.aliases, **dict.fromkeys(names, p4.Field(unread.name, "time"))}
    return replace(program, headers={**program.headers, unread.name: unread}, aliases=aliases)


def check_one_by_one(program, entries, packets, *, machine_code):
    """Outputs, carried bytes, registers and counters."""
    interpreter, compiler = p4.Interpreter(program, entries), Compiler(program)
    image, bank_image = pickle.loads(pickle.dumps((compiler.image, compiler.bank_image(entries))))
    segment = RunningSegment(image)
    if machine_code:
        segment.machine_code.install(machine_code_of(segment))
    cells = {a.name: Cells(a.bits, a.size) for a in program.arrays.values() if a.kind == "register"}
    runner, sent = segment.bind(segment.add_bank(bank_image), cells), []
    for port, frame in packets:
        outcomes = interpreter.process_copies(port, frame, now_us=NOW_US)
        expected = [(each.port, each.frame, carried_bytes(each)) for each in outcomes]
        assert copies_from(runner, port, frame, NOW_US) == expected
        sent += [(each.port, each.frame) for each in outcomes if not each.dropped]
    state = interpreter.state
    for name, held in cells.items():
        assert held.nonzero() == {i: value for i, value in state.registers.get(name, {}).items() if value}
    assert segment.counters() == expected_counters(program, state)
    return sent


def carried_bytes(outcome):
    ours = (CARRIED_HEADER_PREFIX, p4.INCOMING_ENVELOPE, p4.OUTGOING_ENVELOPE)
    return sum(size for name, size in outcome.emitted if name.startswith(ours))


def check_side_by_side(program, entries, packets, *, machine_code):
    """In one batch the packets share lanes, and must fare as they do one after another."""
    outcomes = []
    for loop in (NativeLoop(1 << 20), PacketLoop(1 << 20)):
        segment = Segment(program)
        if machine_code and isinstance(loop, NativeLoop):
            segment.machine_code.install(machine_code_of(segment))
        cells = {a.name: Cells(a.bits, a.size) for a in program.arrays.values() if a.kind == "register"}
        runner = segment.bind(segment.load_bank(entries), cells)
        for port in {port for port, _ in packets}:
            loop.set_rule(
                port, Rule(frozenset({0}), {group: GroupExit(1, group) for group in range(512)}, runner, port)
            )
        loop.process(0, b"".join(record(port, frame) for port, frame in packets))
        outcomes.append(
            (loop.take(), {name: held.nonzero() for name, held in cells.items()}, segment.counters())
        )
    assert outcomes[0] == outcomes[1]


def expected_counters(program, state):
    counters = {a.name for a in program.arrays.values() if a.kind == "counter"}
    counters |= {table.direct_counter for table in program.tables().values()}
    expected = {}
    for (name, cell), packets in state.packets.items():
        if name in counters and not p4.is_added(name):
            expected.setdefault(name, {})[cell] = (packets, state.octets[name, cell])
    return expected


def edgy_frame(random):
    """Runs of zeros and ones, so that carries, signs and equalities happen."""
    runs = (
        random.choice([bytes(size), b"\xff" * size, random.randbytes(size)])
        for size in random.choices(range(1, 12), k=80)
    )
    return b"".join(runs)[: random.choice([400, 400, 400, random.randrange(200)])]


@pytest.mark.parametrize("batch", range(4 * EFFORT))
@pytest.mark.usefixtures("every_engine")
def test_the_engine_agrees_with_the_interpreter_on_strange_programs(batch):
    for seed in range(40 * batch, 40 * batch + 40):
        program, random = strange_program(seed), Random(seed)
        packets = [(random.choice(PORTS), edgy_frame(random)) for _ in range(24)]
        check_agreement(
            program, draw_entries(program, packets[:12], random, ports=PORTS, groups=True), packets
        )


@pytest.mark.parametrize("count", [3, 4, 7, 16])
def test_lanes_whose_inputs_differ_in_length_each_get_their_own_crc(count):
    hashing, random = p4.Calculation("crc32", (), with_payload=True), Random(count)
    program = samples.running(p4.Hash(samples.OUT, p4.Const(0), hashing, p4.Const(1 << 32)))
    packets = [(1, samples.frame(rest=random.randbytes(size))) for size in random.sample(range(20), count)]
    assert len(check_agreement(program, p4.load_entries({}, program), packets)) == count


@pytest.mark.parametrize("seed", range(3 * EFFORT))
@pytest.mark.usefixtures("every_engine")
def test_the_engine_agrees_with_the_interpreter_on_every_construct(seed):
    program = samples.everything()
    assert check_agreement(program, *draw(program, seed))


@pytest.mark.parametrize("seed", range(3 * EFFORT))
@pytest.mark.usefixtures("every_engine")
def test_the_engine_agrees_with_the_interpreter_on_copies_and_passes(seed):
    program = p4.load_program(replicating.everything())
    entries, packets = draw(program, seed, groups=True)
    sent = check_agreement(program, entries, packets)
    again = [packet for packet in sent if packet[0] == p4.PASS_PORT]
    assert again and check_agreement(program, entries, again)


def without_draws(program):
    """The engine and the interpreter draw different numbers, and a draw may choose what to clone."""

    def settle(statement):
        return [p4.Assign(statement.target, statement.low) if isinstance(statement, p4.Random) else statement]

    def settled(pipeline):
        nodes = dict(pipeline.nodes)
        for name, node in nodes.items():
            if isinstance(node, p4.Table):
                actions = (replace(action, body=replaced(action.body, settle)) for action in node.actions)
                nodes[name] = replace(node, actions=tuple(actions))
        return p4.ControlFlow(pipeline.start, nodes)

    return replace(program, ingress=settled(program.ingress), egress=settled(program.egress))


def check_whole_and_split(program, seed):
    entries, packets = draw(program, seed, ports=PORTS, groups=True)
    check_agreement(program, entries, packets)
    for stages in (3, 6, 12):
        limits = Limits(replace(RMT, stages=stages), carried_budget_bytes=999)
        if isinstance(chain := split(program, limits, time_limit_s=0.2, clock=time.monotonic), Split):
            for segment, document in zip(
                chain.segments, segment_entries(program, chain, entries), strict=True
            ):
                part = p4.load_segment(segment.program)
                packets = check_agreement(part, p4.load_entries(document, part), packets)
            return


@pytest.mark.usefixtures("every_engine")
def test_the_engine_agrees_with_the_interpreter_on_the_segments_of_a_split_program():
    check_whole_and_split(samples.everything(), 0)


@pytest.mark.timeout(3600)  # It takes a minute, and many times that under the sanitizers.
@pytest.mark.skipif(not CORPUS, reason="needs the corpus of real programs, as a workload at $TASUKI_CORPUS")
@pytest.mark.parametrize("seed", range(EFFORT))
def test_the_engine_agrees_with_the_interpreter_on_real_programs_and_their_segments(seed):
    paths = [path for path in Path(CORPUS).glob("programs/*.json") if ".entries" not in path.name]
    assert paths
    for path in sorted(paths):
        check_whole_and_split(without_draws(p4.load_program(path.read_bytes())), seed)


def test_a_parser_that_never_ends_times_out():
    program = samples.running(p4.Assign(samples.OUT, samples.PARSER_ERROR))
    spin = p4.ParserState("spin", (p4.Assign(samples.A, p4.op("+", samples.A, 1)),), default="spin")
    start = p4.ParserState("start", (p4.Extract("h"),), default="spin")
    program = replace(program, parser=p4.Parser("start", {"start": start, "spin": spin}))
    assert check_agreement(program, p4.Entries(), [(1, samples.frame())])


@pytest.mark.parametrize("machine_code", [False, True])
def test_a_draw_stays_in_its_range_and_covers_it(machine_code):
    segment = Segment(samples.running(p4.Random(samples.OUT, p4.Const(5), p4.Const(9))))
    if machine_code:
        segment.machine_code.install(machine_code_of(segment))
    runner = segment.bind(segment.load_bank(p4.Entries()))
    assert {samples.out_of(runner.process(1, samples.frame())) for _ in range(999)} == {5, 6, 7, 8, 9}


def test_a_statement_with_more_operations_than_there_are_slots_runs():
    value = samples.A
    for depth in range(14):
        value = p4.op("+", p4.op("^", value, depth + 1), value)
    program = samples.running(p4.Assign(samples.OUT, value))
    assert check_one_by_one(program, p4.Entries(), [(1, samples.frame(a=7))], machine_code=False)
    with pytest.raises(TooLargeError):
        machine_code_of(Segment(program))
