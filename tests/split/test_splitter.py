"""What callers of `split` rely on."""

import os
import pickle
import re
import subprocess
import sys
import time
from dataclasses import replace
from random import Random

import msgspec
import pytest

from tasuki import p4
from tasuki.fabric import Refusal, pack
from tasuki.p4 import Assign, Const, Field, Param, op
from tasuki.split import ALL_PASSES, Limits, Split, dependency_graph, segment_entries, split
from tasuki.workload import RMT
from tests.support.chains import differences
from tests.support.programs import samples
from tests.support.programs.drawing import draw
from tests.support.programs.ordinary import ordinary_program

TINY = replace(RMT, stages=3, tables_per_stage=2)
STEPS = 12


def value(number):
    return Field("chain", f"v{number}")


def link(number, *extra, salt=0):
    """Looks up the last table's result, and yields the next."""
    body = (Assign(value(number + 1), op("+", Param(0), op("+", value(number), salt))), *extra)
    key = p4.Key("key", value(number) if number else samples.A, "exact")
    action = p4.Action("set", (p4.Parameter("to", 32),), body)
    following = f"t{number + 1}" if number + 1 < STEPS else "show"
    return p4.Table(f"t{number}", (key,), (action,), p4.Call("set", (number,)), following)


def chain(**changed):
    show = samples.step("show", Assign(samples.OUT, value(STEPS)))
    base = samples.program([*(changed.get(f"t{i}") or link(i) for i in range(STEPS)), show])
    values = samples.header("chain", metadata=True, **{value(i).name: 32 for i in range(STEPS + 1)})
    arrays = {"cells": p4.Array("cells", "register", 4, 32)}
    return replace(base, headers={**base.headers, "chain": values}, arrays=arrays)


def split_of(program, *, model=TINY, budget_bytes=46, max_segments=None, **options):
    limits = Limits(model, budget_bytes, max_segments)
    return split(program, limits, time_limit_s=0.5, clock=time.process_time, **options)


@pytest.mark.parametrize("seed", range(8))
def test_each_segment_fits_a_switch_and_the_chain_does_what_the_program_does(seed):
    program, model = ordinary_program(Random(seed)), replace(RMT, stages=6, tables_per_stage=4)
    program = replace(
        program, arrays={name: replace(array, size=8) for name, array in program.arrays.items()}
    )
    result = split_of(program, model=model, budget_bytes=256)
    if isinstance(result, Refusal):  # tables far apart share an array
        assert {reason.code for reason in result.reasons} <= {"stages", "table_slots"}
        return
    assert all(pack(segment.needs, model, thorough=True) for segment in result.segments)
    assert result.carried_bytes == max(s.carried_bytes for s in result.segments)
    assert not differences(program, result, *draw(program, seed))


def test_a_program_that_fits_one_switch_runs_as_it_was_written():
    result = split_of(chain(), model=RMT)
    assert [segment.program for segment in result.segments] == [p4.dump_program(replace(chain(), arrays={}))]


def test_a_packet_dropped_early_still_writes_later_registers_and_a_tenant_may_use_port_0():
    writing = p4.WriteRegister("cells", op("&", p4.INGRESS_PORT, 3), value(STEPS - 1))
    program = chain(t0=link(0, p4.If(op("&", samples.A, 1), (p4.Drop(),))), t11=link(11, writing))
    result = split_of(program)
    assert len(result.segments) > 1
    assert [register.name for register in result.segments[-1].registers] == ["cells"]
    assert not differences(program, result, *draw(program, 0, ports=(0, 1)))


def test_a_long_run_of_glue_on_a_tables_own_result_does_not_blow_up():
    smear = [Assign(value(5), op("|", op("<<", value(5), 1), op(">>", value(5), 2)))] * 60
    program = chain(t4=link(4, *smear, p4.WriteRegister("cells", Const(0), value(5))))
    assert not differences(program, split_of(program), *draw(program, 0, count=8))


def test_an_edit_of_one_table_leaves_every_other_segment_the_same_to_the_byte():
    before = split_of(chain())
    after = split_of(chain(t4=link(4, salt=9)), previous=before)
    changed = [new for old, new in zip(before.segments, after.segments, strict=True) if old != new]
    assert [segment.tables for segment in changed] == [("t3", "t4", "t5")]


def with_tables_renamed(program, names):
    tables = (
        replace(t, name=names.get(t.name, t.name), next=names.get(t.next, t.next)) for t in program.nodes()
    )
    return replace(program, ingress=p4.ControlFlow(names.get("t0", "t0"), {t.name: t for t in tables}))


@pytest.mark.parametrize(
    "renamed", [["t4"], [f"t{number}" for number in range(0, STEPS, 2)]], ids=["one", "half"]
)
def test_renamed_tables_stay_in_their_segments(renamed):
    """The first split is for smaller switches, so a new search would cut elsewhere."""
    before, names = (
        split_of(chain(), model=replace(TINY, stages=2)),
        {name: f"new_{name}" for name in renamed},
    )
    after = split_of(with_tables_renamed(chain(), names), previous=before)
    expected = [tuple(names.get(table, table) for table in each.tables) for each in before.segments]
    assert [each.tables for each in after.segments] == expected


def test_an_edit_of_a_split_that_parks_nothing_goes_on_without_parking_while_that_fits():
    program = chain(t0=link(0, Assign(samples.B, Param(0))))
    before = split_of(program, passes=ALL_PASSES - {"park"})
    assert split_of(program, previous=before).segments == before.segments
    parked = split_of(program)
    assert parked.carried_bytes < before.carried_bytes
    squeezed = split_of(program, previous=before, budget_bytes=parked.carried_bytes)
    assert squeezed.segments == parked.segments


def test_segments_do_not_depend_on_the_process_that_made_them():
    script = (
        "import hashlib, random\n"
        "from tasuki.split import ALL_PASSES\n"
        "from tests.support.chains import split_at_random\n"
        "from tests.support.programs.ordinary import ordinary_program\n"
        "for random in map(random.Random, range(12)):\n"
        "    split = split_at_random(ordinary_program(random), random, ALL_PASSES)\n"
        "    print(hashlib.sha256(b''.join(s.program for s in split.segments)).hexdigest())"
    )
    environments = (
        {**os.environ, "PYTHONHASHSEED": seed, "PYTHONPATH": os.pathsep.join(sys.path)} for seed in "12"
    )
    first, second = (subprocess.check_output([sys.executable, "-c", script], env=env) for env in environments)
    assert first == second


def test_each_segment_gets_the_entries_of_its_own_tables():
    result, (entries, _) = split_of(chain()), draw(chain(), 0)
    for segment, bank in zip(result.segments, segment_entries(chain(), result, entries), strict=True):
        assert p4.load_entries(bank, p4.load_segment(segment.program)) == entries.restrict(segment.tables)


def test_a_split_can_be_stored_and_sent_to_another_process():
    result = split_of(chain())
    assert pickle.loads(pickle.dumps(result)) == result
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(result), type=Split) == result


def test_a_refusal_for_bytes_names_the_values_with_their_lines_and_savings_and_claims_no_proof():
    program = chain(**{f"t{i}": replace(link(i), source=f"chain.p4:{10 + i}") for i in range(STEPS)})
    (reason,) = split_of(program, budget_bytes=3, passes=ALL_PASSES - {"park", "repeat"}).reasons
    assert (reason.code, reason.needed, reason.available, reason.proven) == ("metadata_budget", 4, 3, False)
    (subject,) = reason.subjects
    assert re.fullmatch(
        r"chain.v\d+ would save 32 bits, from t\d+ \(chain.p4:\d+\), to t\d+ \(chain.p4:\d+\)", subject
    )


def test_a_refusal_fits_on_a_screen_however_many_values_cross():
    many = [Field("many", f"x{i}") for i in range(200)]
    first = link(
        0, *(Assign(x, op("+", Param(0), i)) for i, x in enumerate(many)), p4.Count("hits", Const(0))
    )
    last = link(STEPS - 1, *(p4.WriteRegister("cells", Const(0), x) for x in many))
    program = chain(t0=first, t11=last)
    headers = {**program.headers, "many": samples.header("many", metadata=True, **{x.name: 32 for x in many})}
    arrays = {**program.arrays, "hits": p4.Array("hits", "counter", 4)}
    (reason,) = split_of(replace(program, headers=headers, arrays=arrays)).reasons
    assert reason.needed >= 800
    assert len(msgspec.json.encode(reason)) < 1000


def test_a_program_without_any_header_is_split():
    program = chain(
        t0=replace(link(0), keys=(p4.Key("key", p4.INGRESS_PORT, "exact"),)),
        t11=replace(link(11, Assign(p4.EGRESS_SPEC, value(STEPS))), next=None),
    )
    headers = {name: header for name, header in program.headers.items() if header.metadata}
    ingress = samples.pipeline(*(node for node in program.ingress.nodes.values() if node.name != "show"))
    parser = p4.Parser("start", {"start": p4.ParserState("start")})
    program = replace(
        program, headers=headers, parser=parser, ingress=ingress, deparser=(), stacks={}, checksums=()
    )
    for solver in ("default", "plain"):
        assert not differences(program, split_of(program, solver=solver), *draw(program, 0, count=8))


@pytest.mark.parametrize("solver", ["default", "plain"])
def test_a_line_more_in_the_source_changes_no_segment(solver):
    def at_line(line):
        bare = samples.step(f"tbl_main{line}", Assign(value(5), op("+", value(5), 1)), then="t5")
        program = chain(t4=replace(link(4), next=bare.name))
        nodes = {**program.ingress.nodes, bare.name: replace(bare, const_default=True)}
        return replace(program, ingress=p4.ControlFlow("t0", p4.in_program_order("t0", nodes)))

    before = split_of(at_line(20), solver=solver)
    after = split_of(at_line(21), solver=solver, previous=before)
    assert [segment.program for segment in after.segments] == [segment.program for segment in before.segments]


@pytest.mark.parametrize(("kind", "is_proven"), [("ternary", True), ("exact", False)])
def test_a_table_too_large_for_a_route_is_refused_with_proof_unless_it_could_be_steered(kind, is_proven):
    table = replace(link(5), keys=(p4.Key("key", value(5), kind),), max_size=1 << 24)
    reason, *_ = split_of(chain(t5=table), max_segments=8).reasons
    assert (reason.code, reason.proven, reason.subjects[0]) == ("sram", is_proven, "t5")


def test_a_tenant_cannot_name_a_header_so_that_it_passes_for_carried_values():
    program = chain()
    program = replace(program, headers={**program.headers, "tasuki_out": samples.header("tasuki_out", x=8)})
    (reason,) = split_of(program).reasons
    assert (reason.code, reason.subjects) == ("unsupported", ("tasuki_out",))


def test_the_graph_has_all_four_kinds_of_edge_with_their_fields_and_bytes():
    decider = replace(link(0), next=p4.ByHit("t1", "t2"))
    program = chain(t0=decider, t2=link(2, Assign(value(1), Const(0))))
    graph = dependency_graph(program, split_of(program))
    edges = {(e.earlier, e.later, e.kind): (e.fields, e.bytes) for e in graph.edges}
    assert edges["t0", "t1", "match"] == (("chain.v1",), 4)
    assert edges["t0", "t1", "successor"] == ((), 1)
    assert edges["t1", "t2", "reverse-match"] == edges["t0", "t2", "action"] == (("chain.v1",), 0)
    assert edges["t11", "show", "action"] == (("chain.v12",), 4)
    assert all(table.segments for table in graph.tables if table.name != "show")
