"""Cuts a program at random, and holds the chain of its segments against the program itself."""

import math
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from random import Random

from tasuki import p4
from tasuki.emulator.engine import Result, Runner
from tasuki.errors import UnsupportedError
from tasuki.fabric import CARRIED_HEADER_PREFIX, Refusal, needs_of
from tasuki.fabric.packing import chain_stages
from tasuki.shards import ArrayShards, Sharding, TableShards
from tasuki.shards.choosing import uncuttable
from tasuki.shards.steering import can_be_steered
from tasuki.split import Limits, Pass, Split, SplitSegment, search, segment_entries
from tasuki.split import split as search_for_split
from tasuki.split.carry import abstract, parts_of
from tasuki.split.dataflow import lower
from tasuki.split.packaging import SplitWriter, plain_split
from tasuki.split.plain import PlainSplitter
from tasuki.workload import RMT
from tests.support.programs.drawing import MOST_PASSES
from tests.support.programs.rewording import before_an_edit
from tests.support.simple_switch import Packets, run_program


def random_cuts(problem: search.SplitProblem, random: Random) -> list[list[int]]:
    """Any order that the dependencies allow, with no regard for what fits, and some units repeated."""
    count, units = random.randint(2, 6), problem.units
    spread = random.choice([0.1, 0.5, 2.0]) * count
    chosen = [
        min(count - 1, max(0, int(count * i / len(units) + random.uniform(-spread, spread / 4))))
        for i in range(len(units))
    ]
    before = None
    while chosen != before:
        before, of_array = list(chosen), {}
        for i, unit in enumerate(units):
            chosen[i] = max(
                [chosen[i], *(chosen[a] for a, _ in unit.after), *(chosen[a] for a in unit.follows)]
            )
            of_array |= {array: max(chosen[i], of_array.get(array, 0)) for array in unit.arrays}
        for i, unit in enumerate(units):
            chosen[i] = max([chosen[i], *(of_array[array] for array in unit.arrays)])
    chosen[-1] = count - 1
    segments = [{i for i in range(len(units)) if chosen[i] == k} for k in range(count)]
    for segment in segments:
        for i in reversed(range(len(units))):
            if i in segment:
                inputs = sorted({*dict(units[i].after), *units[i].follows})
                segment |= {a for a in inputs if units[a].repeatable and random.random() < 0.3}
    return [sorted(segment) for segment in segments]


def shard_at_random(program: p4.Program, entries: p4.Entries, random: Random) -> Sharding:
    """Cut most tables and arrays. The shards have little room to spare, so rows are often not at home."""
    fixed, tables, arrays = uncuttable(program), {}, {}
    for name, table in program.tables().items():
        if table.keys and name not in fixed and random.random() < 0.6:
            count, rows = random.randint(2, 4), len(table.const_entries or entries.of(name).rows)
            tables[name] = TableShards(count, max(1, -(-rows // count) + random.choice([0, 0, 1])))
    is_spread = random.random() < 0.7
    for name, array in program.arrays.items():
        if array.size > 1 and name not in fixed and random.random() < 0.8:
            arrays[name] = ArrayShards(array.size, -(-array.size // random.choice([2, 3, 3, 3])), is_spread)
    return Sharding(tables, arrays)


def split_with_steering(program: p4.Program, sharding: Sharding, passes: Collection[Pass]) -> Split:
    """Have the splitter steer every table that can be. Raises `UnsupportedError` for a refusal."""
    tables = dict(sharding.tables)
    for name, table in program.tables().items():
        if name in tables and can_be_steered(table, program):
            copied = sum(program.bits(key.field) for key in table.keys if key.kind == "lpm")
            tables[name] = TableShards(tables[name].count, tables[name].rows_each + copied, is_steered=True)
    find = partial(search_for_split, time_limit_s=0.02, clock=time.process_time, passes=passes)
    return _or_raise(find(program, Limits(RMT, 999), sharding=replace(sharding, tables=tables)))


def split_at_random(program: p4.Program, random: Random, passes: Collection[Pass]) -> Split:
    """One time in three it is a plain split, whose cuts commit the frame."""
    if random.random() < 1 / 3:
        with suppress(UnsupportedError):
            return split_plainly_at_random(program, random)
    return compile_at_random(program, random, passes)


def compile_at_random(program: p4.Program, random: Random, passes: Collection[Pass]) -> Split:
    abstraction = abstract(lower(program), passes)
    return SplitWriter(abstraction, parts_of(abstraction, random_cuts(abstraction.problem, random))).whole()


def split_plainly_at_random(program: p4.Program, random: Random) -> Split:
    plain = PlainSplitter(program, Limits(RMT, 0))
    places = random.sample(sorted(plain.cuts), min(len(plain.cuts), random.randint(1, 5)))
    return plain_split(plain, sorted(places))


def split_as_an_edit(program: p4.Program, random: Random, passes: Collection[Pass]) -> Split:
    """Split an earlier version for switches that are too short, and then the program itself from there.

    Raises `UnsupportedError` for a refusal, unless that hides a failure of the compiler.
    """
    depth = max(chain_stages(needs_of(program), RMT), default=1)
    limits = Limits(replace(RMT, stages=random.randint(1, max(1, depth - 1))), carried_budget_bytes=999)
    find = partial(search_for_split, limits=limits, time_limit_s=0.02, clock=time.process_time, passes=passes)
    earlier = find(before_an_edit(program, random), solver=random.choice(["default", "default", "plain"]))
    previous = earlier if isinstance(earlier, Split) else None
    return _or_raise(find(program, previous=previous, improve=random.random() < 0.2))


def _or_raise(found: Split | Refusal) -> Split:
    if isinstance(found, Refusal):
        reason = found.reasons[0]
        raise (RuntimeError if reason.code == "internal_error" else UnsupportedError)(reason.message)
    return found


def loaded(program: p4.Program, split: Split, entries: p4.Entries) -> list[tuple[p4.Program, p4.Entries]]:
    """Each segment and its entries, as a switch reads them."""
    programs = [p4.load_segment(segment.program) for segment in split.segments]
    banks = segment_entries(program, split, entries)
    return [(segment, p4.load_entries(bank, segment)) for segment, bank in zip(programs, banks, strict=True)]


def differences(program: p4.Program, split: Split, entries: p4.Entries, packets: Packets) -> list[str]:
    """In the interpreter: in what leaves, in registers, in what is counted, and in the bytes on a link.

    Each pass is compared by itself, envelopes included, and each copy of a packet.
    """
    whole, state = p4.Interpreter(program, entries), p4.ArrayState()
    chain = [p4.Interpreter(segment, bank, state=state) for segment, bank in loaded(program, split, entries)]
    found = []
    sessions = p4.INGRESS_SESSIONS, p4.EGRESS_SESSIONS
    cut_lengths = {
        p4.entity_in(name, row).packet_length_bytes for name in sessions for row in entries.of(name).rows
    } - {0}
    pending = [(number, port, frame, 1) for number, (port, frame) in reversed(list(enumerate(packets)))]
    while pending:
        number, port, frame, passes = pending.pop()
        outcomes = whole.process_copies(port, frame, now_us=number)
        expected = [(each.port, each.frame) for each in outcomes if not each.dropped]
        # A packet may use the room by which it will have grown. One that is dropped has no such length,
        # and nor has a clone that its session has cut short.
        lengths = [len(frame), *(len(each) for _, each in expected)]
        longest_bytes = (
            max(lengths)
            if len(expected) == len(outcomes) and cut_lengths.isdisjoint(lengths[1:])
            else math.inf
        )
        left = [(port, frame)]
        for first in split.forks.on_way(0, len(chain)):
            outcomes = []
            for at, sent in left:
                switch, in_port = (chain[first + at], 0) if first else (chain[0], at)
                outcomes += switch.process_copies(in_port, sent, now_us=number)
            segment, ports = split.segments[first], len(split.forks.following(first))
            left = [(each.port, each.frame) for each in outcomes if not each.dropped]
            for outcome in outcomes if first < len(chain) - 1 else ():
                if not outcome.dropped and (fault := _link_fault(segment, ports, outcome, longest_bytes)):
                    return [f"packet {number} {fault}"]
        if left != expected:
            found.append(f"packet {number} left as {left}, not as {expected}")
        for port, frame in expected if passes < MOST_PASSES else ():
            pending += [(number, port, frame, passes + 1)] * (port == p4.PASS_PORT)
    if _in_whole_arrays(_cells(state), split) != _cells(whole.state):
        found.append("the registers differ")
    counted, octets = _in_whole_arrays(state.packets, split), _in_whole_arrays(state.octets, split)
    if counted != whole.state.packets or _miscounts_bytes(program, octets, whole.state):
        found.append("the counters differ")
    return found


def _in_whole_arrays(cells: dict[tuple[str, int], int], split: Split) -> dict[tuple[str, int], int]:
    slices = {name: split.sharding.slice_of(name) for name, _ in cells}
    return {(slices[name].array, slices[name].first_cell + i): value for (name, i), value in cells.items()}


def _miscounts_bytes(program: p4.Program, counted: dict, due: p4.ArrayState) -> bool:
    """Only the program's own counters count bytes. What a meter without rates has seen is never shown."""
    counters = {name for name, array in program.arrays.items() if array.kind == "counter"}
    counters |= {table.direct_counter for table in program.tables().values()}
    own = [cell for cell in counted if cell[0] in counters and not p4.is_added(cell[0])]
    return any(counted[cell] != due.octets[cell] for cell in own)


def _link_fault(
    segment: SplitSegment, ports: int, outcome: p4.PacketOutcome, longest_bytes: float
) -> str | None:
    if outcome.port >= ports:
        return f"was sent on by port {outcome.port}"
    declared = sum(size for name, size in outcome.emitted if name.startswith(CARRIED_HEADER_PREFIX))
    added = len(outcome.frame) - longest_bytes
    return f"carried {declared} and grew by {added}" if max(declared, added) > segment.carried_bytes else None


def _cells(state: p4.ArrayState) -> dict[tuple[str, int], int]:
    return {
        (name, i): value for name, cells in state.registers.items() for i, value in cells.items() if value
    }


def on_simple_switch(
    program: p4.Program, split: Split, entries: p4.Entries, packets: Packets, ports: Collection[int]
) -> Packets:
    """Returns what leaves the last segment.

    Stale values stay in invalid headers, which segments must tolerate.
    """
    for segment, bank in loaded(program, split, entries):
        packets = run_program(segment, bank, packets, {0, *ports}, clear_headers=False)
    return packets


def copies_from(runner: Runner, port: int, frame: bytes, now_us: int = 0) -> list[Result]:
    """All that the engine makes of one packet in one segment."""
    results = [runner.process(port, frame, now_us)]
    while runner.waiting_copies:
        results.append(runner.next_copy(frame))
    return results


def through_engines(runners: Sequence[Runner], port: int, frame: bytes, max_passes: int) -> Packets:
    """What leaves a chain of segments, with every copy followed through all its passes."""
    left = [(port, frame)]
    for runner in runners:
        results = [each for sent in left for each in copies_from(runner, *sent)]
        left = [(each.port, each.frame) for each in results if each.port is not None]
    finished = [sent for sent in left if sent[0] != p4.PASS_PORT]
    for sent in left if max_passes > 1 else ():
        finished += through_engines(runners, *sent, max_passes - 1) if sent[0] == p4.PASS_PORT else []
    return finished
