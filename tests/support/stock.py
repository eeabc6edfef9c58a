"""Labs of both kinds of stock switch, and tenants' chains on one such switch."""

import json
import tempfile
from collections.abc import Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

import pytest
from finsy.proto import p4r

from tasuki import p4, stock
from tasuki.cluster.stock_lab import missing_programs, running_lab, with_stock_switches
from tasuki.fabric import load_fabric
from tasuki.split import ALL_PASSES
from tasuki.stock import LinkHeader, SwitchOrder
from tasuki.stock.base import EntryWord
from tasuki.stock.rows import TableRoom, TableRows
from tasuki.stock_agent.segments import Image
from tasuki.stock_agent.switch import DrivenSwitch
from tests.support.chains import loaded, split_at_random
from tests.support.interpreted_switch import interpreted_lab
from tests.support.simple_switch import Packets, interpret

Chain = Sequence[tuple[p4.Program, p4.Entries]]
EXAMPLES = Path(__file__).parents[2] / "examples"
needs_a_lab = pytest.mark.skipif(bool(missing_programs()), reason=f"needs {missing_programs()} on PATH")
LABS = [
    pytest.param(interpreted_lab, id="interpreted"),
    pytest.param(running_lab, id="bmv2", marks=needs_a_lab),
]


@contextmanager
def short_folder():
    """A socket's path may have only about a hundred bytes."""
    with tempfile.TemporaryDirectory(prefix="lab") as folder:
        yield Path(folder)


@contextmanager
def lone_switch(lab):
    """Yield where a switch listens that has no cables, and no agent yet."""
    keys = {"name": "one", "metadata_budget_bytes": 48, "mtu_bytes": 1514, "links": [], "endpoints": []}
    keys |= {"models": {"m": {"stages": 1}}, "switches": [{"name": "only", "model": "m"}]}
    with short_folder() as folder:
        fabric = with_stock_switches(load_fabric(keys), folder)
        with lab(fabric, folder):
            yield fabric.switches["only"].stock


def driving(where):
    return closing(DrivenSwitch(where, lambda: None, pytest.fail))


@contextmanager
def one_switch(lab):
    with lone_switch(lab) as where, driving(where) as switch:
        yield switch


def write(switch, updates):
    """Return how many rows were inserted."""
    steps = list(updates)
    for is_insertion, rows in steps:
        switch.write(p4r.Update.INSERT if is_insertion else p4r.Update.DELETE, rows)
    return sum(len(rows) for is_insertion, rows in steps if is_insertion)


def run(switch, slot, port, frame, *, replica=1, revision=0):
    """Return the port and the frame that a segment makes of a packet, or None if it drops the packet."""
    word = EntryWord(0, 1, slot.number, port, replica)
    switch.order(LinkHeader(tag=1, order=SwitchOrder.SET), word.pack())
    switch.inject(LinkHeader(1, 1, revision), frame)
    switch.settle()
    header, body = switch.frames.popleft() if switch.frames else (None, None)
    return header and (header.note, body)


def send(switch, tenants):
    """Link all the segments, take their packets through in turns, and return what leaves, by port."""
    parts = {f"{t}/{n}": part for t, tenant in enumerate(tenants) for n, part in enumerate(tenant.chain)}
    switch.load(linked := stock.link({name: segment for name, (segment, _) in parts.items()}))
    for name, (_, entries) in parts.items():
        slot = linked.segments[name]
        for table, held in slot.tables.items():
            rows = TableRows(TableRoom(held), 1)
            write(switch, rows.apply(0, rows.first_rows(entries.of(table))))
        for register, cells in entries.presets.items():
            Image(switch).store(slot.arrays[register], cells)
    left = [[] for _ in tenants]
    for _, t, packet in sorted(
        (n, t, p) for t, each in enumerate(tenants) for n, p in enumerate(each.packets)
    ):
        for n in range(len(tenants[t].chain)):
            packet = packet and run(switch, linked.segments[f"{t}/{n}"], *((0, packet[1]) if n else packet))
        left[t] += [packet] if packet else []
    return [sorted(each, key=lambda sent: sent[0]) for each in left]


@dataclass(frozen=True)
class Tenant:
    program: p4.Program
    entries: p4.Entries
    packets: Packets
    chain: Chain

    def expected(self) -> Packets:
        return interpret(self.program, self.entries, self.packets)


def split_tenant(program: p4.Program, entries: p4.Entries, packets: Packets, seed: int) -> Tenant:
    split = split_at_random(program, Random(seed), ALL_PASSES)
    return Tenant(program, entries, packets, loaded(program, split, entries))


def example(name: str, *, vectors: int = 32, damaged: int = 0) -> Tenant:
    """An example with its own packets, and copies of those with a bit flipped or the end cut off."""
    rows = (EXAMPLES / "programs" / f"{name}.entries.json").read_bytes()
    program = p4.load_program((EXAMPLES / "programs" / f"{name}.json").read_bytes(), rows)
    given = json.loads((EXAMPLES / "vectors" / f"{name}.json").read_bytes())["packets"][:vectors]
    packets, random = [(each["port"], bytes.fromhex(each["in"])) for each in given], Random(0)
    for port, frame in random.choices(packets, k=damaged):
        flipped = (int.from_bytes(frame) ^ 1 << random.randrange(8 * len(frame))).to_bytes(len(frame))
        packets.append((port, random.choice([flipped, frame[: random.randrange(14, len(frame))]])))
    return split_tenant(program, p4.load_entries(rows, program), packets, seed=0)
