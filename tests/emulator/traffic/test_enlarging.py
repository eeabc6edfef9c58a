"""A workload with more flows and fuller tables still says what its programs really do."""

from dataclasses import replace

import pytest

from tasuki import p4
from tasuki.emulator.traffic import enlarge_workload, read_versions
from tasuki.emulator.traffic.flows import make_flows
from tasuki.fabric import load_fabric
from tasuki.forwarding.flows import flow_hash
from tasuki.workload import PRESETS, write_workload

FLOWS, ROWS = 300, 40
SEED_WITH_A_COUNTER, COUNTER_CELLS = 1, 4096


def enlarged(folder, **options):
    write_workload(replace(PRESETS["tiny"], deployments=1, edits=1), folder, seed=SEED_WITH_A_COUNTER)
    enlarge_workload(folder, **options)
    fabric = load_fabric((folder / "fabric.json").read_bytes())
    return [*read_versions(folder / "deployments", fabric), *read_versions(folder / "edits", fabric)]


@pytest.fixture(scope="module")
def versions(tmp_path_factory):
    return enlarged(tmp_path_factory.mktemp("workload"), flows=FLOWS, fill_rows=ROWS)


def test_the_flows_asked_for_are_sent_and_all_differ(versions):
    assert len({flow_hash(flow.frame) for flow in make_flows([versions[0].tenant()])}) == FLOWS


def test_tables_are_filled_and_an_edit_keeps_most_of_their_rows(versions):
    assert max(versions[0].rows_by_table().values()) == ROWS
    before, after = ({row for held in v.load()[1].tables.values() for row in held.rows} for v in versions)
    assert len(before & after) > 0.8 * len(before)


def test_every_version_is_recorded_as_the_interpreter_runs_it(versions):
    for version in versions:
        program, entries = version.load()
        for sample in version.vectors().samples:
            outcome = p4.Interpreter(program, entries).process(sample.port, sample.frame)
            assert (outcome.port, outcome.frame) == (sample.out_port, sample.out or b"")


def test_counts_go_unchecked_only_with_too_few_cells_for_the_flows(versions, tmp_path):
    assert not versions[0].vectors().counter_is_shared
    assert enlarged(tmp_path, flows=COUNTER_CELLS + 1)[0].vectors().counter_is_shared
