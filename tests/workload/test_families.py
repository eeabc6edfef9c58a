"""Every family of programs keeps the rules of a workload, and has the shape that it is there for."""

import itertools
import json
from dataclasses import replace
from functools import cache
from random import Random

import pytest

from tasuki import p4
from tasuki.errors import InputError
from tasuki.fabric import Demand, Port, Service, needs_of
from tasuki.fabric.packing import chain_stages
from tasuki.p4c import has_p4c
from tasuki.workload import FAMILIES, PRESETS, RMT, clos, write_workload
from tasuki.workload.families import FamilyTenant, planted
from tests.support.simple_switch import interpret, needs_simple_switch, run_program

FABRIC = clos(pods=3, racks=2, spines=4)
SERVICE = Service(
    tuple(Port(number, f"pod{number - 1}-rack0", number) for number in (1, 2, 3)),
    (Demand(1, 2, 1, 256), Demand(3, 1, 1, 256)),
)
needs_p4c = pytest.mark.skipif(not has_p4c(), reason="needs p4c-bm2-ss on PATH")
each_family = pytest.mark.parametrize(
    "family", [pytest.param(name, marks=[needs_p4c] * family.needs_p4c) for name, family in FAMILIES.items()]
)


@cache
def versions(family, tables=70, count=5):
    tenant = FamilyTenant("tenant", SERVICE, tables, edits=(), seed=1)
    return list(itertools.islice(FAMILIES[family].versions(tenant, FABRIC, Random(tenant.seed)), count))


def outcomes(version, **options):
    switches = (p4.Interpreter(version.program, version.entries) for _ in itertools.count())
    return [next(switches).process(*packet, **options) for packet in version.packets]


@each_family
def test_flows_follow_the_demand_in_every_version_and_every_edit_shows(family):
    for old, new in itertools.pairwise(versions(family)):
        wanted = zip(new.packets[:-1], outcomes(new), strict=False)
        assert {(packet.port, outcome.port) for packet, outcome in wanted} == {(1, 2), (3, 1)}
        assert outcomes(old)[0] != outcomes(new)[0]
        if old.program is new.program:
            banks = [p4.dump_entries(each.entries, new.program) for each in (old, new)]
            assert p4.fit_together(new.program, *banks)


@each_family
def test_most_tables_are_hit(family):
    version = versions(family)[0]
    keyed = {name for name, table in version.program.tables().items() if table.keys}
    hit = {step.node for outcome in outcomes(version, trace=True) for step in outcome.trace if step.hit}
    assert len(hit & keyed) > len(keyed) / 2


@needs_simple_switch
@each_family
def test_a_program_means_the_same_on_a_stock_simple_switch(family):
    """So no output depends on what an earlier packet left in a header that this one lacks."""
    (version,) = versions(family, tables=200, count=1)
    packets = sorted(version.packets, key=lambda packet: packet.port)
    expected = interpret(version.program, version.entries, packets)
    found = run_program(version.program, version.entries, packets, (1, 2, 3), clear_headers=False)
    assert sorted(found) == sorted(expected)


@needs_p4c
def test_chains_take_headers_off_and_put_them_on():
    version = versions("chains")[0]
    pairs = zip(version.packets, outcomes(version), strict=True)
    growth = {len(outcome.frame) - len(packet.frame) for packet, outcome in pairs if not outcome.dropped}
    assert min(growth) < 0 < max(growth)


def test_chains_are_refused_with_a_reason_where_there_is_no_p4c(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InputError, match="Install p4c"):
        write_workload(PRESETS["tiny"], tmp_path / "chains", family="chains")


def test_the_guard_of_a_tangled_program_changes_nothing_for_its_flows():
    for bare, guarded in zip(versions("tangled"), versions("tangled-guarded"), strict=True):
        assert bare.program != guarded.program
        assert outcomes(bare) == outcomes(guarded)


def test_a_planted_program_is_too_deep_for_fewer_switches_than_its_answer_has():
    (version,) = versions("planted", tables=200, count=1)
    answer = json.loads(version.files[planted.ANSWER_SUFFIX])
    assert max(chain_stages(needs_of(version.program), RMT)) > RMT.stages * (len(answer["segments"]) - 1)
    assert sorted(itertools.chain(*answer["segments"])) == sorted(version.program.tables())


def test_a_planted_answer_that_does_not_hold_is_not_handed_out():
    narrow = replace(RMT, tables_per_stage=1)
    fabric = clos(pods=3, model=narrow)
    with pytest.raises(planted.WrongAnswerError, match="does not fit"):
        next(planted.versions(FamilyTenant("tenant", SERVICE, 80, edits=(), seed=1), fabric, Random(1)))


def test_planted_routes_are_paths_with_a_switch_for_each_segment_and_share_none():
    tenants = [FamilyTenant(f"tenant{seed}", SERVICE, 210, edits=(), seed=seed) for seed in range(3)]
    first, second, third = planted.plant_routes(tenants, FABRIC)
    for tenant in (first, second):
        assert tenant.service.max_hops == len(set(tenant.route)) == 5
        path = ["pod0-rack0", *tenant.route, "pod1-rack0"]
        assert all(b in FABRIC.neighbours[a] for a, b in itertools.pairwise(path))
    assert set(first.route).isdisjoint(second.route)
    assert third.service.max_hops is None
