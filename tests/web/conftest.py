import shutil
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.cluster import running_rig

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
PATIENCE_MS = 60_000


@pytest.fixture(scope="module")
def shared_rig(tmp_path_factory):
    """A switch whose drain a test had blocked is left alone for a second, which changes the next rollout."""
    with running_rig(tmp_path_factory.mktemp("cluster")) as rig:
        yield rig


@pytest.fixture
def rig(shared_rig):
    yield shared_rig
    shared_rig.clear()


@pytest.fixture(scope="module")
def browser():
    """Playwright keeps an event loop running, so it must be gone before any other module's tests."""
    if CHROMIUM is None:
        pytest.skip("needs chromium on PATH")
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=["--no-proxy-server"])


@pytest.fixture
def page(browser, rig):
    """No test may make a script fail, break the security policy, or ask anyone but the orchestrators."""
    faults = []
    page = browser.new_page(viewport={"width": 1280, "height": 800})
    page.set_default_timeout(PATIENCE_MS)
    ours = tuple(f"{url}/" for url in rig.cluster.api)
    page.on("pageerror", faults.append)
    page.on("request", lambda request: request.url.startswith(ours) or faults.append(request.url))
    page.on("console", lambda line: "Failed to load resource" in line.text or faults.append(line.text))
    yield page
    page.close()
    assert not faults


@pytest.fixture
def visit(page, rig):
    def visit(*, at=None, token=None, **choices):
        with rig.http(token) as http:
            code = http.post("/v1/caller/sign-in-code").json()
        page.goto(f"{at or rig.leader}/#{urlencode(code | choices)}")

    return visit
