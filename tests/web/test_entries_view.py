"""The Entries view shows every row, as `tasuki entries list` words it, and the trace in its address."""

import json
import re
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from tasuki import p4
from tasuki.control.inspection.rows import MOST_SEARCHED_ROWS
from tests.support.programs import samples
from tests.support.programs.lab import Shape
from tests.web.test_page import open_tab
from tests.web.test_truthful_page import command


def step0(key: int, to: int) -> dict:
    return {"table": "step0", "match": {"key": key}, "action_name": "set", "action_params": {"to": to}}


def rows_of(page):
    return page.locator("section").filter(has_text="Find rows").locator("tbody tr")


def router(size: int = 64) -> dict:
    """A program with one table, whose keys and parameters look like addresses, and are not all addresses."""
    header = samples.header("route", metadata=True, subnet=32, target6=128, flags=8)
    kinds = {"subnet": "lpm", "target6": "ternary", "flags": "ternary"}
    keys = tuple(p4.Key(name, p4.Field("route", name), kind) for name, kind in kinds.items())
    action = p4.Action("via", (p4.Parameter("nexthop_id", 32), p4.Parameter("gateway", 32)), ())
    routes = p4.Table("routes", keys, (action,), None, "prefixes", size)
    prefixes = replace(routes, name="prefixes", keys=(replace(keys[1], kind="lpm"),), next=None)
    program = samples.program([routes, prefixes])
    return json.loads(p4.dump_program(replace(program, headers=program.headers | {"route": header})))


@pytest.mark.parametrize("title", ["Entries", "Programs"])
def test_a_view_that_was_opened_by_its_tab_stays_on_its_deployment(page, visit, rig, title):
    rig.deploy("middle", rig.vni())
    visit(view="drops")
    open_tab(page, title)
    expect(page.locator("main h1")).to_have_text("middle")
    rig.deploy("earlier", rig.vni())
    expect(page.get_by_role("navigation", name="Deployments")).to_contain_text("earlier")
    expect(page.locator("main h1")).to_have_text("middle")
    rig.client.delete("middle")
    expect(page.get_by_text("No such deployment")).to_be_visible()
    page.reload()
    expect(page.get_by_text("No such deployment")).to_be_visible()
    open_tab(page, "Fabric")
    expect(page.locator(".panel")).to_contain_text("In service")


def test_rows_are_worded_as_the_command_words_them(page, visit, rig):
    rig.deploy("app", rig.vni(), program=router(), entries=None)
    call = "via nexthop_id=7 gateway=10.0.0.1"
    command(rig, "entries", "add", "app", "routes", "subnet=10.9.0.0/16", "flags=2&&&6", *call.split())
    command(rig, "entries", "add", "app", "prefixes", "target6=::1/128", *call.split())
    listed = command(rig, "entries", "list", "app")
    assert f"subnet=10.9.0.0/16 flags=2&&&0x6 -> {call}" in listed and f"target6=::1/128 -> {call}" in listed

    visit(view="entries", deployment="app", table="routes")
    expect(rows_of(page).locator("td")).to_have_text(["10.9.0.0/16", "anything", "2&&&0x6", "0", call])
    page.get_by_role("link", name="prefixes").click()
    expect(rows_of(page).locator("td")).to_have_text(["::1/128", "", call])


def test_back_and_forward_show_the_trace_that_the_address_names(page, visit, rig):
    rig.deploy("app", rig.vni())
    visit(view="entries")
    verdict, to = page.get_by_role("status").last, page.get_by_label("To", exact=True)
    page.get_by_role("button", name="Trace").click()
    expect(verdict).to_contain_text("sends it out of port 2")
    page.get_by_role("link", name="step1").click()
    to.fill("nowhere")
    page.get_by_role("button", name="Trace").click()
    expect(verdict).to_contain_text("is not an address and a port")
    for go, destination, words in (
        (page.go_back, "10.0.0.2:80", "sends it out of port 2"),
        (page.go_forward, "nowhere", "is not an address and a port"),
    ):
        go()
        expect(verdict).to_contain_text(words)
        expect(to).to_have_value(destination)
    page.evaluate("history.go(-3)")
    expect(verdict).to_be_empty()


def test_const_entries_are_shown_and_listed_but_are_in_no_entries_file(page, visit, rig):
    rig.deploy("app", rig.vni(), **Shape(has_const_routes=True).keys())
    visit(view="entries", table="routes")
    expect(page.get_by_role("heading", name="Const entries of routes")).to_be_visible()
    expect(rows_of(page)).to_have_text(["1route value=11", "2route value=22"])
    for table in ((), ("routes",)):
        listed = command(rig, "entries", "list", "app", *table)
        assert "has 2 entries" in listed
        assert "routes (const entries) a=1 -> route value=11 a=2 -> route value=22" in listed
    assert json.loads(command(rig, "entries", "list", "app", "-o", "json"))["table_entries"] == []


def test_a_row_beyond_the_first_page_is_reached_by_turning_pages_and_by_a_search(page, visit, rig):
    rows = [step0(key, 1000 + key) for key in range(250)]
    rig.deploy("app", rig.vni(), size=256, entries={"table_entries": rows})
    visit(view="entries")
    expect(rows_of(page)).to_have_count(200)
    rig.client.write("app", insert=[step0(255, 4242)])
    expect(page.get_by_text("Rows 1 to 200 of 251.")).to_be_visible()
    page.get_by_role("link", name="Next rows").click()
    expect(rows_of(page)).to_have_count(51)
    expect(rows_of(page).last).to_have_text("255set to=4242")

    page.get_by_label("Find rows").fill("SET 4242")
    page.keyboard.press("Enter")
    expect(rows_of(page)).to_have_text(["255set to=4242"])
    rig.client.write("app", delete=[step0(255, 4242)])
    expect(page.get_by_text("Found 0 in rows 1 to 250 of 250.")).to_be_visible()
    page.go_back()
    expect(page.get_by_label("Find rows")).to_have_value("")
    expect(rows_of(page)).to_have_count(50)


def test_a_search_of_a_large_table_says_how_far_it_came_and_goes_on(page, visit, rig):
    count, call = MOST_SEARCHED_ROWS + 5, {"action_name": "via"}
    rows = [
        {
            "table": "prefixes",
            "match": {"target6": [n, 128]},
            "action_params": {"nexthop_id": n, "gateway": 0},
        }
        | call
        for n in range(count)
    ]
    rig.deploy("app", rig.vni(), program=router(count), entries={"table_entries": rows})
    visit(view="entries", table="prefixes", find=f"nexthop_id={count - 1}")
    expect(page.get_by_text(f"Found 0 in rows 1 to {MOST_SEARCHED_ROWS:,} of {count:,}.")).to_be_visible()
    page.get_by_role("link", name="Search on").click()
    expect(rows_of(page)).to_have_text([re.compile(f"^::{count - 1:x}/128")])
    expect(page.get_by_role("link", name="Search on")).to_have_count(0)
