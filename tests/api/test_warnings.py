"""What tells a tenant or an operator that a limit is near."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tasuki import api
from tests.api.test_monitoring import samples_of
from tests.support.cluster import FABRIC, body
from tests.support.programs import samples
from tests.support.waiting import eventually


def values(rig, name):
    return [each.value for each in samples_of(rig.client.metrics()) if each.name == name]


def test_a_version_over_the_deployments_own_budget_is_refused(rig, command):
    needed = rig.deploy("capped", vni := rig.vni()).metadata_bytes
    assert rig.deploy("capped", vni, max_metadata_bytes=needed).budget_bytes == needed
    assert values(rig, "tasuki_deployment_budget_bytes") == [needed]
    assert rig.client.explain("capped").budget_bytes == needed
    assert f"budget {needed} bytes" in " ".join(command("status capped").split())
    for too_few in (2, 1):
        with pytest.raises(api.RefusedError) as refusal:
            rig.client.apply("capped", body(vni, max_metadata_bytes=too_few))
        assert refusal.value.reasons[0].code == "metadata_budget"
    assert rig.client.deployment("capped").version == 2


def test_a_budget_of_its_own_never_raises_the_fabrics(rig):
    plan = rig.client.plan("greedy", body(rig.vni(), max_metadata_bytes=1000))
    assert plan.budget_bytes == FABRIC.metadata_budget_bytes


@pytest.mark.parametrize("wrong", [0, -4, 2.5, "12", True])
def test_a_budget_that_is_no_count_of_bytes_is_bad_input(rig, wrong):
    answer = rig.http().put("/v1/deployments/odd", content=body(rig.vni(), max_metadata_bytes=wrong))
    assert answer.status_code == 422
    assert "max_metadata_bytes" in answer.json()["detail"]


def test_the_charged_share_rises_with_a_deployment(rig):
    eventually(lambda: not any(values(rig, "tasuki_fabric_charged_ratio")))
    rig.deploy("heavy", rig.vni())
    slots = rig.client.capacity().resources["table_slots"]
    assert (
        values(rig, "tasuki_fabric_charged_ratio")[0] == slots.charged / (slots.limit - slots.held_back) > 0
    )


def test_a_version_that_waits_for_its_answer_shows_in_the_metrics(rig):
    with ThreadPoolExecutor() as pool:
        edits = [pool.submit(rig.client.apply, f"slow{n}", body(rig.vni(), size=65 + n)) for n in range(3)]
        longest_s = 0.0
        while not all(each.done() for each in edits):
            longest_s = max(longest_s, *values(rig, "tasuki_undecided_version_seconds"))
    assert longest_s > 0
    assert values(rig, "tasuki_undecided_version_seconds") == [0]


def test_traffic_that_nobody_declared_is_measured_until_it_ends(rig, command):
    rig.deploy("quiet", vni := rig.vni(), demand=[])
    frame, began_s, sent = samples.frame(a=1) + bytes(1000), time.monotonic(), 0
    while time.monotonic() < began_s + 8:
        rig.send(vni, frame, count=20)
        sent += 20
        time.sleep(0.05)
    sent_mbps = sent * len(frame) * 8e-6 / (time.monotonic() - began_s)
    fullest = json.loads(command("links -o json"))[0]
    assert fullest["reserved_mbps"] < sent_mbps / 2 < fullest["measured_mbps"] < 3 * sent_mbps
    assert fullest["a"] in command(f"links {fullest['b']}")
    assert max(values(rig, "tasuki_link_measured_ratio")) > 0
    eventually(lambda: not any(each.measured_mbps for each in rig.client.fabric_status().loads))
