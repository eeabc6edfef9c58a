"""Planning for a fabric that is filling up: `plan` of several, `capacity`, `maintain` and the reserve."""

import json
from dataclasses import replace

import pytest

from tasuki import api
from tasuki.client.waves import Waves
from tasuki.errors import ConflictError
from tasuki.fabric import dump_fabric
from tests.api.test_commands import tasuki  # noqa: F401
from tests.support.cluster import FABRIC, RACKS, body, deployment

# ruff: noqa: F811

LARGE = 262_144
"""The program's first table then takes 64 SRAM blocks, and the other five a whole stage each."""


def files(rig, folder, count):
    for number in range(count):
        (folder / f"app{number}.json").write_bytes(body(rig.vni(), size=LARGE))
    return [str(folder / f"app{number}.json") for number in range(count)]


def test_deployments_that_each_fit_alone_are_planned_together_and_nothing_changes(rig, tasuki, tmp_path):
    wanted = files(rig, tmp_path, 6)
    assert "would go to version 1" in tasuki(f"plan {wanted[-1]}")
    said = tasuki(f"plan {' '.join(wanted)}", exits=3)
    assert "app0 would go to version 1" in said and "app5 would be refused" in said
    assert rig.client.deployments() == []


def test_a_planned_version_frees_the_room_of_the_one_that_it_replaces(rig):
    vni = rig.vni()
    rig.deploy("old", vni, size=LARGE, copies=5)
    new = {"new": body(rig.vni(), size=LARGE, copies=6)}
    assert rig.client.plan_together(new)[0].reasons
    assert not any(plan.reasons for plan in rig.client.plan_together({"old": body(vni), **new}))


@pytest.mark.parametrize("listed", [[], [{}], [deployment(7, name="twice")] * 2, 7])
def test_a_bad_list_of_deployments_is_an_error(rig, listed):
    with rig.http() as http:
        assert http.post("/v1/plans", json={"deployments": listed}).status_code == 422


def test_capacity_adds_up_what_the_switches_hold(rig, tasuki):
    rig.deploy("app", rig.vni(), size=LARGE)
    found = api.Capacity.model_validate_json(tasuki("capacity -o json"))
    sram = found.resources["sram_blocks"]
    assert (sram.charged, sram.limit) == (2 * (64 + 5 * 80 + 2), len(FABRIC.switches) * 5 * 80)
    assert sum(domain.resources["sram_blocks"].used for domain in found.domains) == sram.used >= sram.charged
    assert [tenant.used["sram_blocks"] for tenant in found.tenants] == [sram.used]
    assert found.largest_program["sram_blocks"] == (sram.limit - sram.used) // 2
    assert [loss.name for loss in found.losses if loss.ports_cut_off] == ["pod0"]
    assert "domain pod0" in tasuki("capacity")


def test_the_reserve_is_set_with_the_fabric_and_refuses_only_growth(rig, tasuki, tmp_path):
    def hold_back(percent):
        (file := tmp_path / "fabric.json").write_bytes(dump_fabric(replace(FABRIC, reserve_percent=percent)))
        tasuki(f"fabric apply {file}")

    vni = rig.vni()
    rig.deploy("app", vni, size=LARGE // 2)
    hold_back(95)
    try:
        with pytest.raises(api.RefusedError) as refusal:
            rig.client.apply("app", body(vni, size=LARGE))
        assert [reason.code for reason in refusal.value.reasons] == ["reserve"]
        assert rig.deploy("app", vni, size=LARGE // 3).live_version == 2
    finally:
        hold_back(None)


def test_a_dry_run_of_a_drain_that_would_be_blocked_exits_with_3(rig, tasuki):
    rig.deploy("app", rig.vni())
    uplinks = " ".join(FABRIC.endpoints[RACKS[0]].switches)
    assert "would be blocked" in tasuki(f"drain {uplinks} --dry-run", exits=3)


def test_every_switch_goes_through_maintenance_once_although_a_command_fails(rig, tasuki, tmp_path):
    rig.deploy("app", rig.vni())
    log, options = tmp_path / "log", f"--at-once 5 --done {tmp_path / 'done'} -o json"
    with pytest.raises(ConflictError, match="stay drained"):
        tasuki(f"maintain {options} --run 'test $TASUKI_WAVE = 1 && echo $TASUKI_SWITCHES >>{log}'")
    assert rig.client.maintenance("wave").state == "ready"
    tasuki("undrain wave")
    assert not json.loads(tasuki(f"maintain {options} --run 'echo $TASUKI_SWITCHES >>{log}'"))["blocked"]
    assert sorted(log.read_text().split()) == sorted(FABRIC.switches)
    for wave in log.read_text().splitlines():
        assert not any(set(rack.switches) <= set(wave.split()) for rack in FABRIC.endpoints.values())
    assert rig.client.all_maintenance() == []


def test_two_runs_with_one_name_leave_each_others_switches_drained(rig):
    spines = ["plane0-spine0", "plane1-spine1"]
    first, second = (Waves(rig.client, "wave", [rig.client.switch(name)], 1) for name in spines)
    assert first.drain(first.choose(), 60) + second.drain(second.choose(), 60) == spines
    assert [rig.client.switch(name).state for name in spines] == ["drained", "drained"]
    first.give_back(spines[:1], 60)
    assert rig.client.maintenance(second.maintenance).drained == (spines[1],)
    second.give_back(spines[1:], 60)
    assert rig.client.all_maintenance() == []


def test_a_maintenance_that_is_to_be_new_replaces_no_other(rig):
    rig.client.drain("wave", api.MaintenanceRequest(switches=["plane0-spine0"], only_if_new=True))
    with pytest.raises(ConflictError, match="already"):
        rig.client.drain("wave", api.MaintenanceRequest(switches=["plane1-spine1"], only_if_new=True))
    assert rig.client.maintenance("wave").switches == ("plane0-spine0",)
