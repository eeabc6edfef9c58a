"""Generated workloads keep the rules of a workload folder, and their programs exercise something."""

import itertools
import json
from random import Random

import pytest
import rustworkx

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import Demand, Port, Service, dump_fabric, load_fabric
from tasuki.offline import place_workload, read_workload
from tasuki.workload import PRESETS, write_workload
from tasuki.workload.maintenance import draw_maintenance
from tasuki.workload.programs import draw_design, draw_packets, edit_entries, edit_tables
from tests.support.simple_switch import interpret, needs_simple_switch, run_program

SERVICE = Service(
    tuple(Port(number, f"rack{number}", number) for number in (1, 2, 3)),
    (Demand(1, 2, 1, 256), Demand(3, 1, 1, 256)),
)


def drawn(seed, tables=80):
    random = Random(seed)
    return draw_packets(SERVICE, random), draw_design(tables, (1, 2, 3), random, stateful=bool(seed % 2))


def loaded(design):
    program = p4.load_program(p4.dump_program(design.program()))
    return program, p4.load_entries(p4.dump_entries(design.entries(), program), program)


def contents(folder):
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.rglob("*.json")}


def test_a_seed_gives_one_workload_and_it_can_be_placed(tmp_path):
    for name, seed in (("first", 1), ("again", 1), ("other", 2)):
        write_workload(PRESETS["tiny"], tmp_path / name, seed=seed)
    files = contents(tmp_path / "first")
    assert files == contents(tmp_path / "again") != contents(tmp_path / "other")
    versions = {name.partition("/")[2] for name in files if name.startswith(("deployments", "edits"))}
    assert len(versions) == 6
    assert all(json.loads(files[f"vectors/{name}"])["packets"] for name in versions)
    plan = place_workload(read_workload(tmp_path / "first"), time_limit_s=1, cores=1)
    assert len(plan.deployments) == 2
    with pytest.raises(InputError, match="not empty"):
        write_workload(PRESETS["tiny"], tmp_path / "first")


@pytest.mark.parametrize("seed", range(4))
def test_flows_follow_the_demand_and_only_a_count_depends_on_history(seed):
    packets, design = drawn(seed)
    switch, at = p4.Interpreter(*loaded(design)), design.counter_at
    first, second = ([switch.process(*packet) for packet in packets[:-1]] for _ in range(2))
    assert {(p.port, o.port) for p, o in zip(packets, first, strict=False)} == {(1, 2), (3, 1)}
    for one, two in zip(first, second, strict=True):
        assert one.frame.endswith(bytes(16))
        if at is None:
            assert one == two
        else:
            assert one.frame[at : at + 4] == (1).to_bytes(4)
            assert two.frame == one.frame[:at] + (2).to_bytes(4) + one.frame[at + 4 :]


@pytest.mark.parametrize("seed", range(3))
def test_most_tables_are_hit(seed):
    packets, design = drawn(seed, tables=200)
    program, entries = loaded(design)
    outcomes = [p4.Interpreter(program, entries).process(*packet, trace=True) for packet in packets]
    keyed = {name for name, table in program.tables().items() if table.keys}
    assert len({step.node for o in outcomes for step in o.trace if step.hit} & keyed) > len(keyed) / 2


def test_some_packets_lose_headers_and_some_gain_them():
    growth = set()
    for packets, design in map(drawn, range(6)):
        switch = p4.Interpreter(*loaded(design))
        growth |= {len(switch.process(port, frame).frame) - len(frame) for port, frame in packets[:-1]}
    assert min(growth) < 0 < max(growth)


@pytest.mark.parametrize("seed", range(3))
def test_every_edit_shows_in_the_packets_and_one_of_entries_fits_beside_the_last(seed):
    packets, design = drawn(seed, tables=40)
    program, entries = loaded(design)
    for edit in itertools.islice(itertools.cycle([edit_entries, edit_tables, edit_tables]), 12):
        old_program, old_entries, design = program, entries, edit(design)
        program, entries = loaded(design)
        assert (program == old_program) == (edit is edit_entries)
        if edit is edit_entries:
            banks = [p4.dump_entries(each, program) for each in (old_entries, entries)]
            assert p4.fit_together(program, *banks)
        old = p4.Interpreter(old_program, old_entries).process(*packets[0])
        assert p4.Interpreter(program, entries).process(*packets[0]) != old


@needs_simple_switch
def test_a_drawn_program_means_the_same_on_simple_switch():
    packets, design = drawn(1)
    program, entries = loaded(design)
    assert run_program(program, entries, packets, (1, 2, 3)) == interpret(program, entries, packets)


@pytest.mark.parametrize("preset", PRESETS)
def test_fabrics_are_valid_and_maintenance_leaves_them_whole(preset):
    fabric = PRESETS[preset].fabric(Random(0))
    assert load_fabric(dump_fabric(fabric)) == fabric
    cases = draw_maintenance(fabric, list(fabric.endpoints)[:100], Random(0))
    del cases["cuts-off-racks"]
    for down in map(set, cases.values()):
        assert down
        assert not any(down.issuperset(endpoint.switches) for endpoint in fabric.endpoints.values())
        graph = rustworkx.PyGraph()
        index = {name: graph.add_node(name) for name in fabric.switches.keys() - down}
        graph.add_edges_from_no_data(
            [(index[k.a], index[k.b]) for k in fabric.links if not down & {k.a, k.b}]
        )
        assert rustworkx.is_connected(graph)
    if preset == "kestrel":
        assert (len(fabric.switches), {len(down) for down in cases.values()}) == (1200, {80})
