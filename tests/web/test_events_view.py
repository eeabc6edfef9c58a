from playwright.sync_api import expect


def test_events_are_filtered_by_kind_cause_and_severity(page, visit, rig):
    rig.deploy("told", rig.vni())
    visit(view="events", deployment="told")
    rows = page.locator("main tbody tr")
    page.get_by_role("link", name="live", exact=True).click()
    expect(rows).to_have_count(1)
    expect(rows).to_contain_text("live")
    page.get_by_role("link", name="Only live").click()
    page.get_by_label("Caused by").select_option("true")
    page.get_by_label("Within").select_option("1")
    expect(rows).to_contain_text(["is acknowledged"])
    page.get_by_label("Severity").select_option("error")
    expect(page.get_by_text("No event matches")).to_be_visible()
