"""A switch that hangs although its programs were checked."""

import signal
from dataclasses import replace

from tasuki import p4
from tests.control.domain import rig as rigging
from tests.support.waiting import until


def spinning_program():
    """One that admission refuses. Here it is loaded straight into a switch."""
    target = p4.Field("ethernet", "target")
    inputs = (*[p4.Literal(1, 16384)] * 60, target)
    hashing = p4.Hash(target, p4.Const(0), p4.Calculation("crc8_custom", inputs), p4.Const(256))
    states = {
        "start": p4.ParserState("start", (p4.Extract("ethernet"),), default="spin"),
        "spin": p4.ParserState("spin", (hashing,), default="spin"),
    }
    return replace(rigging.program(), parser=p4.Parser("start", states))


async def test_a_switch_that_hangs_ends_itself_so_that_it_can_be_restarted(rig, leader, hosts):
    spinning = replace(rigging.segment(), program=rigging.keep(p4.dump_program(spinning_program())))
    await leader.deploy(1, rigging.bank(11), hosts.address, loaded=spinning)
    hosts.send(16)
    await until(lambda: rig.exit_code("s0") is not None)
    assert rig.exit_code("s0") == -signal.SIGVTALRM
    await until(lambda: "s0" in leader["s1"].generations[1].cut)
    assert [rig.exit_code(name) for name in ("left", "s1", "right")] == [None] * 3
