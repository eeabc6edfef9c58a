"""Chains to plant in a fabric: split from a program, or drawn directly to test placement by itself."""

from dataclasses import replace
from random import Random

from tasuki.fabric import ArrayNeed, Needs, Refusal, Service, SwitchModel, TableNeed, pack
from tasuki.forwarding import Register
from tasuki.p4 import Program
from tasuki.place import Chain, ChainSegment
from tasuki.split import Limits, split

_SEGMENTS = (1, 5)
_TABLES = (4, 24)
_SHARE_OF_A_SWITCH = (0.1, 0.9)
_SHARE_STATEFUL = 0.2
_SHARE_TERNARY = 0.3
_METADATA_BYTES = 12


def chain_of(name: str, service: Service, program: Program, limits: Limits) -> Chain | None:
    """Splits a program with the least search. The clock stands still, so the result is always the same."""
    found = split(program, limits, time_limit_s=0, clock=lambda: 0.0)
    return None if isinstance(found, Refusal) else Chain.of(name, service, found)


def draw_chain(name: str, service: Service, model: SwitchModel, random: Random) -> Chain:
    """Draws a chain whose segments were cut for a model, and fill it to any degree."""
    segments = [_draw_segment(f"{name}:{i}", model, random) for i in range(random.randint(*_SEGMENTS))]
    return Chain(name, service, _METADATA_BYTES, tuple(segments))


def redraw_segment(chain: Chain, label: str, random: Random) -> Chain:
    """Edits one or two segments. Each gets a new id, so it must be loaded anew, but needs the same room."""
    segments = list(chain.segments)
    for index in random.choices(range(len(segments)), k=random.randint(1, 2)):
        segments[index] = replace(segments[index], id=f"{chain.name}:{index}:{label}")
    return replace(chain, segments=tuple(segments))


def _draw_segment(segment_id: str, model: SwitchModel, random: Random) -> ChainSegment:
    while True:
        needs = Needs(_draw_tables(model, random))
        registers: tuple[Register, ...] = ()
        if random.random() < _SHARE_STATEFUL:
            needs = replace(needs, arrays=(ArrayNeed("flows", 16),))
            registers = (Register(f"{segment_id}:flows", "flows", 32, 1 << 16),)
        if pack(needs, model):
            return ChainSegment(segment_id, needs, registers)


def _draw_tables(model: SwitchModel, random: Random) -> tuple[TableNeed, ...]:
    """Draws tables of uneven sizes, many of which wait for an earlier one."""
    stages = model.stages * random.uniform(*_SHARE_OF_A_SWITCH)
    weights = [random.lognormvariate(0, 1) for _ in range(random.randint(*_TABLES))]
    tables = []
    for index, weight in enumerate(weights):
        share = stages * weight / sum(weights)
        is_ternary = random.random() < _SHARE_TERNARY
        tcam_blocks = round(share * model.tcam_blocks_per_stage) if is_ternary else 0
        after = ((random.randrange(index), 1),) if index and random.random() < 0.7 else ()
        tables.append(TableNeed(f"t{index}", round(share * model.sram_blocks_per_stage), tcam_blocks, after))
    return tuple(tables)
