"""What the page shows is of the version, the deployment and the moment that it seems to be of."""

import itertools
import re
import signal

import pytest
from playwright.sync_api import expect

from tasuki import api
from tests.cluster.test_up import tasuki
from tests.support.cluster import FABRIC, RACKS, body
from tests.support.programs import samples
from tests.support.waiting import eventually
from tests.web.test_page import SPINE, fact, open_tab

LEAVES = FABRIC.endpoints[RACKS[0]].switches


def command(rig, *words):
    return " ".join(tasuki(*words, "--state", rig.cluster.state.path).stdout.split())


def test_only_the_version_that_serves_is_called_live(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    rig.deploy("app", vni, mark=8)
    visit(view="rollouts", rollout="app/2")
    expect(page.locator(".heading .badge")).to_have_text("live")
    rig.client.restore("app", 1)
    expect(page.locator(".heading .badge")).to_have_text("replaced")
    expect(page.get_by_role("navigation", name="Rollouts").locator("a:has(.badge.good)")).to_contain_text(
        "v3"
    )


def test_live_after_counts_from_the_requests_arrival_as_the_history_does(page, visit, rig):
    rig.deploy("app", rig.vni())
    (version,) = rig.client.versions("app")
    visit(view="rollouts")
    written = "async (seconds) => (await import('./static/lib/format.js')).duration(seconds)"
    expect(fact(page, "Live after")).to_have_text(page.evaluate(written, version.live_s - version.arrived_s))


def test_a_version_that_waits_is_told_from_the_one_that_serves(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    rig.client.pause("app")
    rig.client.apply("app", body(vni, mark=8))
    visit(deployment="app")
    expect(page.get_by_role("heading", name="Routes of version 1")).to_be_visible()
    for title in ("Fabric", "Programs", "Entries"):
        open_tab(page, title)
        expect(page.locator(".waits")).to_contain_text("version 2, which is not live yet. Version 1 is.")
        expect(fact(page, "Version")).to_have_text([] if title == "Entries" else ["1 → 2"])


def test_a_drained_link_may_be_unplugged_and_a_blocked_one_says_why(page, visit, rig):
    rig.deploy("app", rig.vni())
    visit(view="maintenance")
    first, second = (api.MaintenanceRequest(links=[api.LinkEnds(a=RACKS[0], b=leaf)]) for leaf in LEAVES)
    rig.client.drain("first", first)
    expect(page.locator("article")).to_contain_text("1 of 1 link drainedSafe to unplug")
    expect(page.locator("article .chip")).to_contain_text(LEAVES[0])
    expect(page.locator("article")).not_to_contain_text("switch")
    why = api.Reason(code="no_path", message="No detour fits.")
    changes = {"state": "blocked", "links": second.links, "drained_links": (), "links_blocked": (why,)}
    blocked = api.Maintenance(**dict(rig.client.all_maintenance()[0]) | changes)
    page.route(re.compile("/v1/maintenance"), lambda route: route.fulfill(json=[blocked.model_dump()]))
    expect(page.locator("article")).to_contain_text("Blocked, and not safe to unplug")
    expect(page.locator(".reason")).to_contain_text(why.message)


def test_a_trace_follows_a_write(page, visit, rig):
    rig.deploy("app", rig.vni())
    visit(view="entries")
    page.get_by_role("button", name="Trace").click()
    expect(step := page.get_by_role("status").get_by_role("row", name="step1")).to_contain_text("miss")
    row = {"table": "step1", "match": {"key": 0}, "action_name": "set", "action_params": {"to": 5}}
    rig.client.write("app", insert=[row])
    expect(step).to_contain_text("hit")


def test_a_trace_leaves_a_link_that_is_drained(page, visit, rig):
    def crossed() -> set[tuple[str, str]]:
        shown = re.search(r"Its route: (.*?) Traced", page.get_by_role("status").last.inner_text())
        return set(itertools.pairwise(shown[1].split(" → "))) if shown else set()

    rig.deploy("app", rig.vni())
    visit(view="entries")
    page.get_by_role("button", name="Trace").click()
    link = min(each for each in eventually(crossed) if each[0] in LEAVES and each[1] in FABRIC.switches)
    rig.client.drain("optics", api.MaintenanceRequest(links=[api.LinkEnds(a=link[0], b=link[1])]))
    eventually(lambda: (now := crossed()) and link not in now)


def test_a_trace_and_its_packet_outlast_a_new_load_of_the_page(page, visit, rig):
    rig.deploy("app", rig.vni())
    visit(view="entries")
    page.get_by_label("From").fill("10.0.0.9:1234")
    page.get_by_label("TCP").check()
    with page.expect_request(re.compile("/trace$")) as first:
        page.get_by_role("button", name="Trace").click()
    with page.expect_request(re.compile("/trace$")) as second:
        page.reload()
    expect(page.get_by_role("status").last).to_contain_text("Its route")
    expect(page.get_by_label("From")).to_have_value("10.0.0.9:1234")
    assert second.value.post_data_json == first.value.post_data_json


def test_a_trace_that_is_on_its_way_is_not_shown_under_another_deployment(page, visit, rig):
    rig.deploy("app", rig.vni())
    rig.deploy("other", rig.vni())
    held = []
    page.route(re.compile("/trace"), lambda route: held.append(route))
    visit(view="entries", deployment="app")
    page.get_by_role("button", name="Trace").click()
    page.get_by_role("link", name="other").click()
    expect(page.locator("main h1")).to_have_text("other")
    with page.expect_request_finished(lambda request: request.url.endswith("/trace")):
        held[0].continue_()
    page.wait_for_timeout(300)
    assert not page.get_by_role("status").last.inner_text()


def test_drops_from_while_another_view_was_shown_are_no_present_rate(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    visit(view="drops")
    expect(fact(page, "Entered")).to_have_text("0")
    open_tab(page, "Refusals")
    rig.send(vni, samples.frame(b=1), 50)
    eventually(lambda: rig.client.deployment("app").drops == {"program": 50})
    open_tab(page, "Drops")
    assert re.search(r"\b50\b", shown := page.locator("main").inner_text())
    assert "/s" not in shown


def test_a_paused_orchestrator_is_noticed_within_a_few_polls(page, visit, rig):
    rig.client.drain("optics", api.MaintenanceRequest(switches=[SPINE]))
    visit(view="maintenance")
    expect(page.get_by_text("Safe to power off")).to_be_visible()
    orchestrators = list(rig.client.cluster().orchestrators)
    rig.cluster.signal(signal.SIGSTOP, *orchestrators)
    try:
        expect(page.locator(".notice")).to_contain_text("does not answer yet", timeout=15_000)
        expect(page.locator("body")).to_contain_class("stale")
    finally:
        rig.cluster.signal(signal.SIGCONT, *orchestrators)
    expect(page.locator("body")).not_to_contain_class("stale")
    eventually(lambda: rig.http().get("/readyz").is_success and not rig.client.cluster().failures)


@pytest.mark.parametrize("view", ["entries", "programs", "rollouts", "fabric"])
def test_a_deployment_that_is_gone_is_not_replaced_by_another(page, visit, rig, view):
    rig.deploy("other", rig.vni())
    visit(view=view, deployment="gone")
    expect(page.get_by_text("No such deployment")).to_be_visible()


def test_a_timeline_has_every_switch_that_the_events_name(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    rig.deploy("app", vni, size=2048)
    rig.client.wait_until_live("app", rig.client.restore("app", 1).version)
    events = [each for each in rig.client.events(deployment="app") if not each.is_of_deleted]
    loadings = [each for each in events if each.kind == "reprogramming"]
    for version in (1, 2, 3):
        visit(view="rollouts", rollout=f"app/{version}")
        expect(page.locator("main h1")).to_contain_text(f"v{version}")
        named = {switch for each in loadings if each.version == version for switch in each.switches}
        assert set(page.locator(".wave .chip").all_inner_texts()) >= named


def test_a_blocked_switch_that_is_down_is_not_said_to_carry_traffic(page, visit, rig):
    rig.deploy("app", rig.vni())
    rig.client.drain("rack", api.MaintenanceRequest(switches=list(LEAVES)))
    eventually(lambda: rig.client.all_maintenance()[0].state == "blocked")
    blocked = rig.client.all_maintenance()[0].blocked[0].switch
    visit(view="maintenance")
    rig.cluster.stop(blocked)
    try:
        expect(page.locator(".group").filter(has_text=blocked)).to_contain_text("Blocked, and down")
        assert f"{blocked} is down" in command(rig, "drain", *LEAVES, "--name", "rack")
    finally:
        rig.cluster.start(blocked)
    eventually(lambda: not rig.client.cluster().failures)


def test_a_deployment_has_none_of_its_namesakes_events(page, visit, rig):
    rig.deploy("twice", rig.vni())
    rig.clear()
    rig.deploy("twice", rig.vni())
    both = [each for each in rig.client.events(deployment="twice") if each.kind == "acknowledged"]
    assert [each.is_of_deleted for each in both] == [True, False]
    visit(view="rollouts")
    expect(page.locator(".events li").filter(has_text=both[1].message)).to_have_count(1)


def test_a_tenant_sees_that_the_cluster_is_stopped(page, visit, rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    rig.client.stop_cluster()
    try:
        visit(token=token)
        expect(page.locator(".notice")).to_contain_text("has stopped the cluster")
        for title in ("Fabric", "Programs", "Rollouts"):
            open_tab(page, title)
            expect(page.locator("main .badge").first).to_have_text("stopped")
            expect(page.locator("main")).not_to_contain_text("rolling out")
        assert "acme.app stopped" in command(rig, "status", "--token", token)
    finally:
        rig.client.start_cluster()


@pytest.mark.parametrize(("health", "word"), [("degraded", "live"), ("down", "stranded")])
def test_a_deployment_is_called_stranded_only_if_none_of_its_flows_has_a_path(page, visit, rig, health, word):
    rig.deploy("app", rig.vni())
    lacks_a_path = {"health": health, "stranded": [{"code": "no_path", "message": "None."}]}
    shown = api.Deployment.model_validate(rig.client.deployment("app").model_dump() | lacks_a_path)
    page.route(re.compile(r"/v1/deployments(\?|$)"), lambda route: route.fulfill(json=[shown.model_dump()]))
    visit()
    expect(page.locator('dt:text-is("Live") + dd')).to_have_text(f"{int(word == 'live')} / 1")
    badges = page.locator(".panel section", has_text="Not fully live").locator(".badge")
    expect(badges).to_have_text([] if word == "live" else [word, health])
    expect(page.locator(".panel section", has_text="Not healthy").locator(".badge")).to_have_text([health])
    assert shown.shown_state == word


def test_while_an_edit_waits_programs_also_shows_the_switches_that_serve(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    rig.client.pause("app")
    rig.client.apply("app", body(vni, size=2048))
    serving, waiting = (
        [
            host.switch
            for segment in rig.client.explain("app", version=version).segments
            for host in segment.hosts
        ]
        for version in (1, 2)
    )
    visit(view="programs")
    shown = page.locator("section").filter(has_text="Version 1 serves on")
    expect(shown.locator(".chip")).to_have_text(serving)
    expect(page.locator("section").filter(has_text="Tables, by segment").locator("a.chip")).to_have_text(
        waiting
    )
    rig.client.resume("app")
    expect(shown).to_have_count(0)


# Polls as often as it can, and reports the page's age whenever it gets a notice. Each poll sets the title.
WATCH_NOTICES = """addEventListener("DOMContentLoaded", () => {
  let shownMs = performance.now();
  const [notices, view] = ["notices", "view"].map((id) => document.getElementById(id));
  const watch = (root, act) => new MutationObserver(act).observe(root, {subtree: true, childList: true});
  watch(document.head, () => (shownMs = performance.now()));
  watch(notices, () => notices.textContent && noteAge(performance.now() - shownMs));
  setInterval(() => view.ariaBusy === "true" || dispatchEvent(new Event("hashchange")), 20);
})"""


def test_fabric_shows_a_drained_link_and_a_short_gap_between_terms_is_no_outage(page, visit, rig):
    rig.deploy("app", rig.vni())
    statuses, ages_ms = set(), []
    page.on("response", lambda response: statuses.add(response.status))
    page.expose_function("noteAge", lambda age_ms: ages_ms.append(age_ms))
    page.add_init_script(WATCH_NOTICES)
    visit()
    expect(page.locator(".panel")).to_contain_text("In service")
    line = page.locator(".map .under-maintenance")
    links = page.locator(".panel section", has_text="Links under maintenance")

    def drain_and_meet_a_gap() -> bool:
        rig.client.drain("optics", api.MaintenanceRequest(links=[api.LinkEnds(a=RACKS[0], b=LEAVES[0])]))
        expect(links).to_contain_text(re.compile(f"(?=.*{RACKS[0]})(?=.*{LEAVES[0]}).*drained"))
        expect(line).to_have_attribute("d", re.compile("^M[^M]+$"))
        rig.client.undrain("optics")
        expect(line).to_have_attribute("d", "")
        expect(links).to_have_count(0)
        return 503 in statuses

    eventually(drain_and_meet_a_gap)
    assert min(ages_ms, default=3000) > 2900


def test_fabric_shows_a_lost_copy_to_the_operator_and_to_its_tenant(page, visit, rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    hosts = [host.switch for segment in rig.client.explain("acme.app").segments for host in segment.hosts]
    host = min(hosts, key=hosts.count)
    lost = f"acme.app.*degraded.*acme.app has lost {hosts.count(host)} cop"
    visit()
    expect(page.locator(".panel")).to_contain_text("In service")
    rig.cluster.stop(host)
    try:
        expect(page.locator(".panel section", has_text="Not healthy")).to_contain_text(re.compile(lost))
        visit(token=token)
        expect(page.locator(".panel")).to_contain_text(re.compile(f"^acme{lost}"))
        open_tab(page, "Programs")
        expect(page.locator(".heading .badge")).to_have_text(["live", "degraded"])
    finally:
        rig.cluster.start(host)
    expect(page.locator("main .badge", has_text="degraded")).to_have_count(0)
    eventually(lambda: not rig.client.cluster().failures)


def test_a_link_that_is_followed_while_the_page_goes_to_the_next_leader_signs_nobody_out(page, visit, rig):
    old = rig.client.cluster().leader
    page.add_init_script(
        'navigation.addEventListener("navigate", ({navigationType}) => navigationType === "reload" && '
        'dispatchEvent(new Event("hashchange")))'
    )
    visit()
    expect(page.locator(".identity")).to_contain_text(f"led by {old}")
    rig.cluster.stop(old)
    try:
        [new] = eventually(lambda: {rig.client.cluster().leader} - {old})
    finally:
        rig.cluster.start(old)
    expect(page.locator(".identity")).to_contain_text(f"led by {new}")
    eventually(lambda: old in rig.client.cluster().orchestrators and rig.http().get("/readyz").is_success)
