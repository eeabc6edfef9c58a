"""The capacity that is reserved for a register's writes covers what its owner really sends."""

from dataclasses import replace
from random import Random

import pytest

from tasuki import p4
from tasuki.emulator.datapath import frames
from tasuki.emulator.engine import Cells
from tasuki.fabric import Demand
from tasuki.forwarding import TICK_S, Register
from tasuki.forwarding.messages import CellsUpdate, CellWrites
from tasuki.forwarding.terms import Stamp
from tasuki.place.routes.registers import writes_mbps
from tasuki.place.routes.traffic import TrafficMatrix
from tests.place.chains import chain_of, segment


def sent_mbps(register, pps):
    """One second of ticks, in which every write goes to a cell of its own for as long as there are any."""
    random, cells, sent_bytes = Random(1), Cells(register.width_bits, register.size), 0
    writes_per_tick = round(pps * register.writes_per_packet * TICK_S)
    for tick in range(round(1 / TICK_S)):
        changed = random.sample(range(register.size), min(writes_per_tick, register.size))
        cells.apply(b"".join(index.to_bytes(cells.record_bytes, "little") for index in changed))
        stamp = Stamp(1 << 30, 2, tick << 20)
        message = CellWrites(
            9999,
            1 << 30,
            False,
            (CellsUpdate(register.id, stamp, stamp, cells.take_changes(), (), bytes(16)),),
        )
        sent_bytes += frames.encode([message])[1]
    return sent_bytes * 8e-6


@pytest.mark.parametrize(
    ("pps", "size", "writes_per_packet"), [(20, 1024, 1), (10_000, 4096, 1), (10_000, 4096, 4), (1e6, 64, 1)]
)
def test_the_reservation_covers_the_writes(pps, size, writes_per_packet):
    register = Register("tenant:sketch.1", "sketch", 48, size, writes_per_packet)
    stateful = replace(segment("s"), registers=(register,))
    chain = chain_of([stateful], ["east", "west"])
    chain = replace(chain, service=replace(chain.service, demand=(Demand(1, 2, pps, 64),)))
    assert 1 <= writes_mbps(stateful, TrafficMatrix(chain)) / sent_mbps(register, pps) < 1.5


def test_a_packets_writes_add_up_over_tables_but_not_over_one_tables_actions():
    def table(name, *write_counts):
        write = p4.WriteRegister("sketch", p4.Const(0), p4.Const(1))
        actions = tuple(p4.Action(f"write{count}", (), (write,) * count) for count in write_counts)
        return p4.Table(name, (), actions, p4.Call(actions[0].name), None)

    tables = {"first": table("first", 1, 3), "second": table("second", 2)}
    program = p4.Program({}, p4.Parser("start", {}), p4.ControlFlow("first", tables), p4.ControlFlow(), ())
    assert (p4.most_writes(program, "sketch"), p4.most_writes(program, "other")) == (5, 0)
