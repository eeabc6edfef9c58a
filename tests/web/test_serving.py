"""The page's files, and the two answers that were made for it. None of this needs a browser."""

import httpx
import pytest

from tasuki import api, web
from tests.support.cluster import FABRIC, body


def test_every_file_comes_with_the_policy_and_needs_no_token(rig):
    http = rig.http("none")
    for path in ["/", *(f"/static/{name}" for name in web.assets())]:
        answer = http.get(path).raise_for_status()
        assert "default-src 'none'" in answer.headers["Content-Security-Policy"]
        assert http.get(path, headers={"If-None-Match": answer.headers["ETag"]}).status_code == 304


@pytest.mark.parametrize("path", ["..%2Fassets.py", "%2e%2e/assets.py", "/etc/passwd", "lib", "%00"])
def test_no_file_outside_the_page_is_served(rig, path):
    assert rig.http().get(f"/static/{path}").status_code == 404


def test_a_follower_redirects_the_page(rig):
    (follower,) = set(rig.cluster.api) - {rig.leader}
    assert httpx.get(follower, trust_env=False).headers["Location"] == f"{rig.leader}/"


def test_the_brief_status_agrees_with_the_list_of_switches(rig):
    hosts = rig.deploy("app", rig.vni()).hosts
    status = api.FabricStatus.model_validate_json(rig.http().get("/v1/fabric/status").content)
    assert (status.nodes, status.links) == (len(FABRIC.switches) + len(FABRIC.endpoints), len(FABRIC.links))
    for switch in map(rig.client.switch, hosts):
        for resource in ("stages", "table_slots", "sram_blocks", "tcam_blocks", "registers"):
            assert status.used.get(switch.name, {}).get(resource, 0) == switch.resources[resource].used


def test_a_rollout_has_its_steps_in_order_and_a_change_of_entries_has_no_waves(rig):
    hosts = rig.deploy("app", vni := rig.vni()).hosts
    rig.deploy("app", vni, mark=8)
    first, second = rollouts(rig)
    turns = [turn for wave in first.waves for turn in wave.switches]
    assert {turn.switch for turn in turns} == set(hosts)
    for turn in turns:
        assert first.acknowledged_s <= turn.draining_s <= turn.loading_s <= turn.loaded_s <= first.flipped_s
    assert (first.state, second.state, second.waves) == ("live", "live", ())


def test_a_version_that_never_went_live_is_overtaken(rig):
    rig.deploy("app", vni := rig.vni())
    rig.client.pause("app")
    for mark in (8, 9):
        rig.client.apply("app", body(vni, mark=mark))
    assert [rollout.state for rollout in rollouts(rig)] == ["live", "overtaken", "paused"]


def rollouts(rig):
    return [api.Rollout.model_validate(each) for each in rig.http().get("/v1/rollouts?deployment=app").json()]
