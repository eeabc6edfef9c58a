"""Deployments with `copies: 1` leave the fabric editable, and a refusal says who pins the switches."""

from dataclasses import replace

import pytest

from tasuki.fabric import Refusal, SwitchModel
from tasuki.place import only_copies
from tasuki.rollout import Receipt, intent
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.intent import tenancy
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import Tenant
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.simulator.tenants import MODEL
from tests.support.known_issues import expect_once_mended, known_issue

TINY = {"blocks": 1, "pps": 10}


def spines(names: str, **models: SwitchModel) -> Scenario:
    """Only the spines have stages, each for 32 tables. Every segment here has two."""
    links = " ".join(f"{leaf}{spine}99" for leaf in "stuv" for spine in names)
    made, model = fabric(links, names, west="st", east="uv"), replace(MODEL, tables_per_stage=16)
    switches = {name: replace(made.switches[name], model=models.get(name, model)) for name in names}
    return Scenario(replace(made, switches={**made.switches, **switches}))


def pinned(cluster: Scenario) -> set[str]:
    state = cluster.leader.state
    targets = map(state.target, state.deployments.values())
    return set().union(*(only_copies(each.chain, each.placement) for each in targets))


def pin(cluster: Scenario, name: str, switch: str, *, blocks: int = 1, tenant: str = "") -> None:
    """Deploy an only copy on this switch, whatever else is pinned."""
    build = cluster.build(name[-1], "x", copies=1, blocks=blocks, pps=10)
    build = replace(build, chain=replace(build.chain, name=name))
    job = place_job(cluster.situation, name, build.chain, None)
    room = replace(job.occupancy, pinned=frozenset(cluster.fabric.switches) - {switch}, needed_open=None)
    cluster.acknowledge(name, build, replace(job, occupancy=room).run(cluster.network), tenant=tenant)
    cluster.settle()


@pytest.mark.parametrize(("hosts", "segment"), [("fghi", "x"), ("fghijk", "X")])
def test_as_many_single_copies_as_switches_stop_no_edit_first_version_or_drain(hosts, segment):
    cluster = spines(hosts)
    cluster.deploy("a", "x", **TINY)
    for name in "klmnop"[: len(hosts)]:
        cluster.deploy(name, segment, copies=1, **TINY)
    assert 0 < len(pinned(cluster)) <= len(hosts) - 2
    cluster.deploy("a", "y", **TINY)
    cluster.deploy("b", "x", **TINY)
    cluster.deploy("k", "y" if segment.islower() else "Y", copies=1, **TINY)
    assert drain(cluster, [min(pinned(cluster))]).state == "ready"
    cluster.expect_nothing_lost()


def test_single_copies_that_are_submitted_side_by_side_leave_switches_open():
    cluster = spines("fghi")
    cluster.deploy("a", "x", **TINY)
    tickets = [cluster.send_version(name, cluster.build(name, "x", copies=1, **TINY)) for name in "klmn"]
    assert all(isinstance(cluster.answer(ticket), Receipt) for ticket in tickets)
    cluster.settle()
    assert len(pinned(cluster)) <= 2


def test_edits_behind_a_pause_leave_switches_open():
    cluster = spines("fghi")
    cluster.deploy("a", "x", **TINY)
    for name in "kl":
        cluster.deploy(name, "x", copies=1, **TINY)
    for name in "kl":
        cluster.change(intent.pause, name, "tenant", paused=True)
        assert cluster.submit(name, "y", copies=1, **TINY) is None
    assert cluster.submit("a", "y", **TINY) is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_only_copies_get_spare_ones_when_another_deployment_needs_their_switches():
    cluster = spines("fghi")
    for name, switch in zip("klm", "fgh", strict=True):
        pin(cluster, name, switch)
    cluster.deploy("a", "x", copies=3, **TINY)
    assert len(pinned(cluster)) == 1
    cluster.expect_nothing_lost()


def test_a_version_that_would_waste_one_of_the_last_open_switches_is_refused():
    cluster = spines("fg", g=replace(MODEL, name="slight", sram_blocks_per_stage=2))
    cluster.deploy("a", "x", **TINY)
    reason = cluster.submit("k", "x", blocks=3, pps=10, copies=1).reasons[0]
    assert (reason.code, reason.needed, reason.available) == ("pinned", 2, 1)
    cluster.deploy("a", "y", **TINY)


def test_a_spare_copy_may_go_on_a_switch_that_another_search_could_not_drain():
    cluster = spines("fg")
    cluster.deploy("a", "x", **TINY)
    cluster.leader.reconciler._admission.placer._suspects.note(Obstacle((), frozenset("f")))
    cluster.deploy("k", "x", copies=1, **TINY)


@known_issue("A drain moves only copies to the last open switches, and gives no other only copy a spare one.")
def test_a_drain_of_an_open_switch_leaves_another_open():
    cluster = spines("fgh")
    for name in "klm":
        cluster.deploy(name, "x", copies=1, **TINY)
    assert drain(cluster, [min(set("fgh") - pinned(cluster))]).state == "ready"
    expect_once_mended(cluster.submit("k", "y", copies=1, **TINY) is None)


def test_a_refusal_counts_the_room_of_pinned_switches_and_names_who_pins_them():
    cluster = spines("fg")
    pin(cluster, "k", "f", blocks=6)
    pin(cluster, "l", "g", blocks=6)
    shortage, pins = cluster.submit("a", "x", **TINY).reasons
    assert "0 are free on the 0 switch(es) that can be reprogrammed now. 60 more are free" in shortage.message
    assert (pins.code, pins.subjects) == ("pinned", ("k", "l"))


def test_a_refusal_names_to_a_tenant_only_its_own_deployments():
    cluster = spines("fg")
    for first, name in ((1, "acme"), (10_000, "other")):
        cluster.change(
            tenancy.put_tenant, name, Tenant(name, None, ((first, first + 9),), 9, 0.0), "operator"
        )
    pin(cluster, "acme.k", "f", blocks=6, tenant="acme")
    pin(cluster, "other.l", "g", blocks=6, tenant="other")
    build = cluster.build("a", "x", **TINY)
    answer = cluster.answer(
        cluster.send_version("a", replace(build, chain=replace(build.chain, name="acme.a")))
    )
    assert isinstance(answer, Refusal)
    assert "acme.k and 1 other deployment(s)" in answer.reasons[-1].message
    assert "other.l" not in repr(answer)
