"""The page in Chromium, against a real cluster."""

import json
import re

import pytest
from playwright.sync_api import expect

from tasuki import api
from tasuki.fabric import dump_fabric
from tasuki.workload import clos
from tests.support import externs
from tests.support.cluster import DEPTH, FABRIC, RACKS, body
from tests.support.p4runtime import document
from tests.support.programs import samples
from tests.support.programs.lab import Shape, route
from tests.support.waiting import eventually

NODES = len(FABRIC.switches) + len(FABRIC.endpoints)
SPINE = "plane0-spine0"
TOO_LARGE = 1 << 26


def node(page, name):
    return page.locator(f'[data-node="{name}"]')


def fact(page, label):
    return page.locator(f'dt:text-is("{label}") + dd')


def open_tab(page, title):
    page.get_by_role("navigation", name="Views").get_by_text(title).click()
    expect(page).to_have_title(re.compile(f"^{title}"))


def test_a_link_signs_in_once(page, rig):
    link = rig.client.page_link()
    page.goto(link)
    expect(page.locator(".map .node")).to_have_count(NODES)
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text("has been used")
    session = page.evaluate("sessionStorage.getItem('tasuki-token')")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_text("tasuki page")).to_be_visible()
    assert rig.http(session).get("/v1/cluster").status_code == 401
    page.reload()
    expect(page.get_by_text("tasuki page")).to_be_visible()
    page.goto(link)
    expect(page.get_by_role("alert")).to_contain_text("has been used")


def test_a_shared_address_is_shown_after_the_sign_in(page, visit, rig):
    page.goto(f"{rig.leader}/#view=events")
    expect(page.get_by_text("tasuki page")).to_be_visible()
    visit()
    expect(page).to_have_title(re.compile("^Events"))


@pytest.mark.parametrize("destination", [" 10.0.0.2:80 ", "[2001:db8::2]:80"])
def test_a_trace_takes_spaces_and_ipv6_with_no_source(page, visit, rig, destination):
    rig.deploy("app", rig.vni())
    visit(view="entries", deployment="app")
    page.get_by_label("To", exact=True).fill(destination)
    page.get_by_role("button", name="Trace").click()
    expect(page.get_by_text("Its route:")).to_be_visible()


def test_without_tls_the_page_takes_no_token_and_sends_none(page, visit, rig):
    sent = []
    page.on("request", lambda request: sent.append(request.headers.get("authorization", "")))
    page.goto(f"{rig.leader}/#token={rig.cluster.token}")
    expect(page.get_by_text("tasuki page")).to_be_visible()
    expect(page.get_by_label("Token")).to_be_hidden()
    assert rig.cluster.token not in page.url
    visit()
    expect(page.locator(".map .node")).to_have_count(NODES)
    assert any(sent) and not any(rig.cluster.token in each for each in sent)


def test_a_follower_sends_the_browser_on_and_the_code_leaves_the_address(page, visit, rig):
    (follower,) = set(rig.cluster.api) - {rig.leader}
    visit(at=follower, view="programs")
    expect(page.get_by_text("Nothing is deployed yet")).to_be_visible()
    assert page.url == f"{rig.leader}/#view=programs"


def test_the_map_shows_use_and_routes(page, visit, rig):
    rig.deploy("app", rig.vni())
    route = rig.client.routes("app").routes[0]
    host = rig.client.switch(route.path[route.runs[0]])
    slots = host.resources["table_slots"]
    visit()
    node(page, host.name).hover()
    expect(page.locator(".tip")).to_contain_text(f"{slots.used} / {slots.limit}")
    node(page, host.name).click()
    page.locator('.panel .chip:text-is("app")').click()
    expect(page.locator(".map .segment")).to_have_count(len(route.runs))
    page.get_by_role("link", name="Close").click()
    expect(page.locator(".path").first.get_by_role("link")).to_contain_text(list(route.path))


def test_the_map_follows_a_drain_and_a_failure(page, visit, rig):
    visit()
    expect(node(page, SPINE)).to_be_visible()
    rig.client.drain("optics", api.MaintenanceRequest(switches=[SPINE]))
    expect(node(page, SPINE)).to_contain_class("drained")
    rig.cluster.stop("plane1-spine1")
    try:
        expect(node(page, "plane1-spine1")).to_contain_class("down")
    finally:
        rig.cluster.start("plane1-spine1")
    expect(node(page, "plane1-spine1")).not_to_contain_class("down")


def test_the_keyboard_finds_a_switch_moves_on_and_changes_the_view(page, visit):
    visit()
    expect(node(page, SPINE)).to_be_visible()
    page.keyboard.press("/")
    page.keyboard.type("0-spine0\n")
    expect(page.locator(".panel h1")).to_have_text(SPINE)
    page.get_by_role("application").press("ArrowRight")
    expect(page.locator(".panel h1")).to_have_text("plane0-spine1")
    page.keyboard.press("4")
    expect(page.locator("main h1")).to_have_text("Drops")


def test_a_program_is_drawn_in_segments_and_its_header_to_scale(page, visit, rig):
    rig.deploy("app", rig.vni())
    explanation = rig.client.explain("app")
    visit(view="programs")
    expect(page.locator(".band")).to_have_count(len(explanation.segments))
    assert len(explanation.segments) > 1
    for index, segment in enumerate(explanation.segments):
        track = page.locator(".track").nth(index)
        drawn = sum(part.bounding_box()["width"] for part in track.locator(".wire > span").all())
        share = (explanation.tag_bytes + segment.carried_bytes) / explanation.budget_bytes
        assert drawn / track.bounding_box()["width"] == pytest.approx(share, rel=0.02)
    page.get_by_role("img", name=f"step{DEPTH - 1}").first.hover()
    expect(page.locator(".readout")).to_contain_text(f"reads step{DEPTH - 2} (16 bits)")


def test_a_rollout_appears_with_a_lane_for_each_switch(page, visit, rig):
    visit(view="rollouts")
    expect(page.get_by_text("No recent rollouts")).to_be_visible()
    hosts = rig.deploy("app", vni := rig.vni()).hosts
    expect(page.locator(".heading .badge")).to_have_text("live")
    assert set(page.locator(".wave .chip").all_inner_texts()) == set(hosts)
    rig.client.pause("app")
    rig.client.apply("app", body(vni, mark=8))
    expect(page.get_by_text("Waiting for someone to resume it.")).to_be_visible()


def test_drops_are_counted_by_reason(page, visit, rig):
    rig.deploy("app", vni := rig.vni())
    visit(view="drops")
    expect(page.locator("main")).to_contain_text(re.compile(r"Age of counts\s*\d+ s"))
    rig.send(vni, samples.frame(b=1), 3)
    expect(fact(page, "Dropped by programs")).to_have_text("3")
    expect(page.get_by_role("row").filter(has_text="app")).to_contain_text("100%")


def test_lost_digests_are_shown_among_the_drops_and_with_their_program(page, visit, rig):
    wanted = {"digest_entries": [{"digest": "stranger_t"}]}
    rig.client.apply("app", document(vni := rig.vni(), entries=wanted, **externs.KEYS))
    hosts = rig.client.wait_until_live("app", 1).hosts
    for address in (5, 6, 7):
        rig.send(vni, externs.frame(address))
    eventually(lambda: rig.client.deployment("app").queued_digests == 3)
    visit(view="drops")
    expect(fact(page, "Delivered")).to_have_text("3")
    expect(fact(page, "Lost digests")).to_have_count(0)
    for host in hosts:
        rig.cluster.stop(host)
    try:
        expect(fact(page, "Lost digests")).to_have_text("3")
    finally:
        for host in hosts:  # A switch that restarts at once would recover them.
            rig.cluster.start(host)
    open_tab(page, "Programs")
    expect(fact(page, "Lost digests")).to_have_text("3")
    eventually(lambda: all(each.state != "down" for each in rig.client.switches()))


def test_a_blocked_drain_says_why(page, visit, rig):
    rig.deploy("app", rig.vni())
    rig.client.drain("rack", api.MaintenanceRequest(switches=list(FABRIC.endpoints[RACKS[0]].switches)))
    visit(view="maintenance")
    expect(page.locator("article .badge")).to_have_text("blocked")
    expect(page.locator(".reason").first).to_contain_text(RACKS[0])


def test_a_tenants_names_are_text_and_its_refusal_has_reasons(page, visit, rig):
    name = "<img src=x onerror=alert(1)>"
    acme = rig.http(rig.add_tenant("acme", vni := rig.vni()))
    for size, status in ((64, 201), (TOO_LARGE, 409)):
        hostile = body(vni, size=size).replace(b'"step0"', json.dumps(name).encode())
        assert acme.put("/v1/deployments/app", content=hostile).status_code == status
    visit(view="refusals")
    expect(page.locator("article").first).to_contain_text(name)
    expect(page.locator(".remedy").first).to_be_visible()
    open_tab(page, "Programs")
    page.get_by_role("img", name=name).first.hover()
    expect(page.locator(".readout")).to_contain_text(name)
    assert page.locator("main img").count() == 0


def test_a_tenant_sees_only_its_own_even_after_the_operator(page, visit, rig):
    ours, theirs = rig.vni(), rig.vni()
    token, secret = rig.add_tenant("acme", ours), rig.http(rig.add_tenant("secret", theirs))
    rig.deploy("acme.app", ours)
    rig.deploy("secret.app", theirs)
    secret.put("/v1/deployments/app", content=body(theirs, size=TOO_LARGE))
    rig.send(theirs, samples.frame(b=1))
    visit(tenant="secret")
    expect(page.locator(".panel")).to_contain_text("secret.app")
    visit(token=token)
    expect(page.locator(".panel h1")).to_have_text("acme")
    expect(node(page, RACKS[0])).to_be_visible()
    assert node(page, RACKS[2]).count() == 0
    tabs = page.get_by_role("navigation", name="Views").get_by_role("link").all_inner_texts()
    assert "Maintenance" not in tabs
    for title in tabs:
        open_tab(page, title)
        assert "secret" not in page.content()
        expect(page.locator(".notice")).to_have_count(0)


def test_a_silent_machine_is_named_once_and_its_stranded_tenants_are_not_live(page, visit, rig):
    rig.deploy("app", rig.vni())
    silent = rig.client.machines()[0].model_copy(update={"state": "silent"}).model_dump()
    failures = [{"role": "switch", "name": SPINE, "since_s": 0}]
    cluster = rig.client.cluster().model_dump() | {"machines_down": [silent], "failures": failures}
    stranded = rig.client.deployment("app").model_dump() | {
        "stranded": [{"code": "no_path", "message": "None."}],
        "health": "down",
        "shown_state": "stranded",
    }
    page.route(re.compile(r"/v1/cluster(\?|$)"), lambda route: route.fulfill(json=cluster))
    page.route(re.compile(r"/v1/deployments(\?|$)"), lambda route: route.fulfill(json=[stranded]))
    visit()
    expect(page.locator(".notice")).to_contain_text("tasuki machines off local")
    expect(page.locator(".panel")).to_contain_text("Live0 / 1")


def test_when_the_leader_goes_the_page_says_so_and_then_follows_the_next(page, visit, rig):
    old = rig.client.cluster().leader
    visit()
    expect(node(page, SPINE)).to_be_visible()
    rig.cluster.stop(old)
    try:
        expect(page.locator(".notice")).to_contain_text("does not answer")
        expect(page.locator(".notice").get_by_role("link")).to_contain_text("Go to")
        new = eventually(lambda: {rig.client.cluster().leader} - {old}).pop()
    finally:
        rig.cluster.start(old)
    expect(page.locator(".identity")).to_contain_text(f"led by {new}")
    assert page.url.startswith(rig.leader)
    eventually(lambda: rig.http().get("/readyz").is_success)


@pytest.mark.parametrize("by_link", [False, True])
def test_a_session_reaches_the_next_leader_and_is_in_no_address(page, visit, rig, by_link):
    old, addresses = rig.client.cluster().leader, []
    page.on("framenavigated", lambda frame: addresses.append(frame.url))
    visit()
    expect(page.locator(".identity")).to_contain_text(f"led by {old}")
    session = page.evaluate("sessionStorage['tasuki-token']")
    rig.cluster.stop(old)
    try:
        link = page.get_by_role("link", name="Go to")
        addresses.append(link.get_attribute("href"))
        [new] = eventually(lambda: {rig.client.cluster().leader} - {old})
        if by_link:
            link.click()
    finally:
        rig.cluster.start(old)
    expect(page.locator(".identity")).to_contain_text(f"led by {new}")
    eventually(lambda: old in rig.client.cluster().orchestrators and rig.http().get("/readyz").is_success)
    assert not any(session in each or rig.cluster.token in each for each in addresses)
    assert page.evaluate("window.name") == ""


LAY_OUT = """async (fabric) => {
  const [{Topology}, {isTiered, tierLayout}, {stressLayout}] = await Promise.all(
    ["topology", "tiers", "stress"].map((name) => import(`./static/map/${name}.js`)));
  const topology = Topology.ofFabric(fabric);
  const layouts = [tierLayout, stressLayout].map((layOut) => [...layOut(topology, 1.5).places.values()]);
  const apart = (a, b) => a === b || Math.abs(a.x - b.x) > 13 || Math.abs(a.y - b.y) > 13;
  const clear = (places) => places.filter((a) => isFinite(a.x + a.y) && places.every((b) => apart(a, b)));
  return {tiered: isTiered(topology), clear: layouts.map((places) => clear(places).length)};
}"""


def rings(*lengths):
    fabric = json.loads(dump_fabric(FABRIC)) | {"switches": [], "links": [], "endpoints": []}
    for ring, length in enumerate(lengths):
        names = [f"ring{ring}-{index}" for index in range(length)]
        fabric["switches"] += [{"name": name, "model": "rmt12", "domain": "all"} for name in names]
        fabric["links"] += [{"a": names[i - 1], "b": name} for i, name in enumerate(names) if length > 1]
        fabric["endpoints"] += [{"name": f"{name}-rack", "switches": [name]} for name in names[::2]]
    return fabric


@pytest.mark.parametrize(
    ("fabric", "tiered"),
    [
        (json.loads(dump_fabric(clos(pods=12, racks=8, planes=4, spines=6))), True),
        (rings(1), True),
        (rings(5, 7, 3, 1), False),
    ],
    ids=["a Clos", "one switch", "rings that are not joined"],
)
def test_on_any_topology_each_node_has_a_place_of_its_own(page, rig, fabric, tiered):
    page.goto(rig.leader)
    nodes = len(fabric["switches"]) + len(fabric["endpoints"])
    assert page.evaluate(LAY_OUT, fabric) == {"tiered": tiered, "clear": [nodes, nodes]}


def test_a_small_fabric_shows_its_names_and_the_load_on_its_links(page, visit, rig):
    mbps = 1.2 * max(FABRIC.capacity_mbps.values())
    rig.deploy("app", rig.vni(), demand=[{"from": 1, "to": 2, "pps": mbps * 125, "packet_bytes": 996}])
    visit()
    expect(page.locator(".map .label")).to_have_count(NODES)
    expect(page.locator(".map .load-2, .map .load-3").first).to_be_attached()


def test_values_that_are_too_wide_for_a_double_are_shown_exactly(page, visit, rig):
    keys = Shape().keys(route(1, (1 << 64) - 3))
    keys["program"] = json.loads(json.dumps(keys["program"]).replace('"bitwidth": 16', '"bitwidth": 64'))
    rig.deploy("wide", rig.vni(), **keys)
    visit(view="entries", deployment="wide", table="routes")
    expect(page.get_by_text("route value=0xfffffffffffffffd")).to_be_visible()


def test_a_tenant_sees_its_entries_and_traces_a_packet(page, visit, rig):
    token = rig.add_tenant("acme", vni := rig.vni())
    rig.deploy("acme.app", vni)
    visit(view="entries", token=token)
    page.get_by_role("link", name="step1").click()
    expect(page.get_by_text("set to=1002")).to_be_visible()
    page.get_by_role("button", name="Trace").click()
    expect(page.get_by_role("status").last).to_contain_text("Version 1 sends it out of port 2")
    page.get_by_label("To", exact=True).fill("nowhere")
    page.get_by_role("button", name="Trace").click()
    expect(page.get_by_text("is not an address and a port")).to_be_visible()
