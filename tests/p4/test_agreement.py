"""The interpreter against outside judges: simple_switch itself, and what was recorded from it."""

import json
import os
from pathlib import Path
from random import Random

import pytest

from tasuki import p4
from tasuki.p4 import Const
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.simple_switch import interpret, needs_simple_switch, run_program

CORPUS = os.environ.get("TASUKI_CORPUS")


@needs_simple_switch
@pytest.mark.parametrize("seed", range(6))
def test_every_construct_means_what_it_means_on_simple_switch(seed):
    program = samples.everything()
    entries, packets = draw(program, seed)
    expected = interpret(program, entries, packets)
    assert len(expected) > len(packets) // 2
    assert run_program(program, entries, packets, {0, 1, 2, 3, *(port for port, _ in expected)}) == expected


@needs_simple_switch
@pytest.mark.parametrize("algorithm", p4.HASHES)
def test_each_hash_is_simple_switchs(algorithm):
    calculation = p4.Calculation(algorithm, (samples.A, p4.Literal(5, 3)), with_payload=True)
    program = samples.running(p4.Hash(samples.OUT, Const(0), calculation, Const(2**64 - 1)))
    packets = [(1, samples.frame(a=7 * size, rest=Random(size).randbytes(size))) for size in range(36)]
    assert run_program(program, p4.Entries(), packets, [0]) == interpret(program, p4.Entries(), packets)


@pytest.mark.skipif(not CORPUS, reason="needs the corpus of real programs, as a workload at $TASUKI_CORPUS")
def test_real_programs_give_their_recorded_output_before_and_after_writing():
    deployments = sorted(Path(CORPUS).glob("deployments/*.json"))
    assert deployments
    for path in deployments:
        deployment = json.loads(path.read_bytes())
        program = p4.load_program((path.parent / deployment["program"]).read_bytes())
        entries = p4.load_entries((path.parent / deployment["entries"]).read_bytes(), program)
        ports = {port["port"] for port in deployment["ports"]}
        for version in (program, p4.load_program(p4.dump_program(program))):
            for vector in json.loads((Path(CORPUS) / "vectors" / path.name).read_bytes())["packets"]:
                outcome = p4.Interpreter(version, entries).process(
                    vector["port"], bytes.fromhex(vector["in"])
                )
                found = (outcome.port, outcome.frame.hex()) if outcome.port in ports else None
                assert found == (vector["out"] and (vector["out_port"], vector["out"])), path.name
