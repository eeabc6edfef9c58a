"""What the web page costs its reader and the leader, on a cluster that is running.

python -m benchmarks.api.page STATE_FOLDER
"""

import shutil
import statistics
import sys
import time
from pathlib import Path

import httpx
from playwright.sync_api import Browser, Page, sync_playwright

from tasuki.client import Client
from tasuki.cluster import StateFolder

VISITS = 5
REQUESTS = 21
PATHS = (
    "caller",
    "cluster",
    "deployments",
    "fabric/status",
    "events?limit=100",
    "rollouts",
    "switches",
    "fabric",
)

PAINTED = """async () => {
  const frame = () => new Promise(requestAnimationFrame);
  while (!document.querySelector(".map .node")) await frame();
  await frame();
  await frame();
  return performance.now();
}"""
ZOOMING = """async () => {
  const map = document.querySelector(".map"), times = [];
  for (let i = 0; i < 121; i++) {
    const wheel = {deltaY: i % 60 < 30 ? -15 : 15, clientX: 500, clientY: 400, cancelable: true};
    map.dispatchEvent(new WheelEvent("wheel", wheel));
    times.push(await new Promise(requestAnimationFrame));
  }
  return times.slice(1).map((time, i) => time - times[i]);
}"""


def visit(browser: Browser, address: str) -> tuple[Page, float]:
    """With an empty cache."""
    page = browser.new_page(viewport={"width": 1440, "height": 860}, ignore_https_errors=True)
    page.goto(address)
    return page, page.evaluate(PAINTED)


def report(what: str, times_ms: list[float], note: str = "") -> None:
    print(f"{what:28} median {statistics.median(times_ms):7.1f} ms   worst {max(times_ms):7.1f} ms   {note}")


def time_browser(client: Client) -> None:
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        first_ms, frames_ms = [], []
        for _ in range(VISITS):
            page, painted_ms = visit(browser, client.page_link())
            first_ms.append(painted_ms)
            frames_ms += page.evaluate(ZOOMING)
            page.close()
    report("first view", first_ms)
    report("a frame, while zooming", frames_ms, f"p95 {statistics.quantiles(frames_ms, n=20)[-1]:.1f} ms")


def time_requests(leader: str, token: str) -> None:
    headers = {"Authorization": f"Bearer {token}"}
    with httpx.Client(base_url=leader, headers=headers, verify=False, trust_env=False) as client:
        for path in PATHS:
            times_ms = []
            for _ in range(REQUESTS):
                started_s = time.perf_counter()
                answer = client.get(f"/v1/{path}").raise_for_status()
                times_ms.append(1000 * (time.perf_counter() - started_s))
            report(f"GET /v1/{path}", times_ms, f"{len(answer.content) / 1000:.0f} kB")


def main(state: Path) -> None:
    info = StateFolder(state).read_info()
    leader = httpx.get(info.api[0], follow_redirects=True, verify=False, trust_env=False).url
    with Client.from_state(state) as client:
        time_browser(client)
    time_requests(str(leader), info.token)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
