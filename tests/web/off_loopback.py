"""Opens the page of three machines that are not on loopback, and loses one of them.

It changes interfaces, so give it a network namespace: unshare -rn python -m tests.web.off_loopback FOLDER
"""

import contextlib
import subprocess
import sys
from pathlib import Path

from playwright.sync_api import Error, Page, expect, sync_playwright

from tasuki.cluster import RunningCluster
from tests.live.machine_changes import Machines
from tests.live.test_fabric_changes import pods
from tests.support.streams import draft_cluster
from tests.support.waiting import eventually
from tests.web.conftest import CHROMIUM, PATIENCE_MS

HOSTS = {name: f"198.51.100.{number}" for number, name in enumerate("abc", 1)}


def answers(page: Page, url: str) -> bool:
    """A cluster settles without waiting for its last orchestrator."""
    with contextlib.suppress(Error):
        return page.request.get(url).ok
    return False


def watch_a_loss(page: Page, machines: Machines) -> None:
    cluster, shown = RunningCluster(machines.folder / "a"), machines.ask(lambda client: client.cluster())
    leader = shown.orchestrators[shown.leader]
    lost = next(name for name, host in HOSTS.items() if not leader.startswith(host))
    follower = next(url for url in cluster.api if HOSTS[lost] in url)
    eventually(lambda: answers(page, follower))
    page.goto(follower)
    page.get_by_label("Token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("is unknown")
    page.get_by_label("Token").fill(cluster.token)
    page.keyboard.press("Enter")
    expect(page.locator(".identity")).to_contain_text("led by")
    assert page.url.startswith("https://198.51.100.") and cluster.token not in page.url

    machines.kill(lost)
    expect(page.locator("#notices")).to_contain_text(f"Machine {lost} is silent")
    machines.run("machines", "off", lost, on=next(iter(machines.supervisors)))
    expect(page.locator("#notices")).to_contain_text(f"Machine {lost} is off")


def main(folder: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for host in HOSTS.values():
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)
    machines = Machines(folder)
    machines.file = folder / "file"
    draft_cluster(pods(3), HOSTS, control_hosts={}, first_port=7400).write(machines.file)
    expect.set_options(timeout=3 * PATIENCE_MS)
    try:
        for name in HOSTS:
            machines.start(name)
        machines.settle()
        with sync_playwright() as playwright:
            browser = playwright.chromium.launch(executable_path=CHROMIUM, args=["--no-proxy-server"])
            watch_a_loss(browser.new_page(ignore_https_errors=True), machines)
    finally:
        for name in list(machines.supervisors):
            machines.kill(name)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
