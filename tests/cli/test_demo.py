"""The demo runs as a user runs it."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import httpx


def processes_in_session(session):
    """All that a process started in a session of its own, even if their parents have ended."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            state, _, _, its_session = (folder / "stat").read_text().rpartition(")")[2].split()[:4]
            found += [folder.name] if int(its_session) == session and state != "Z" else []
    return found


def test_the_demo_loses_nothing_stays_up_and_leaves_nothing_behind(tmp_path):
    command = [sys.executable, "-m", "tasuki", "demo", "--stay", "--pause", "0.3"]
    environment = {**os.environ, "TMPDIR": str(tmp_path), "PYTHONUNBUFFERED": "1", "COLUMNS": "120"}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as demo:
        try:
            shown = ""
            while "status --state" not in shown and (line := demo.stdout.readline()):
                shown += line
            url, code = re.findall(r"(http://\S+)/#code=(\S+)", shown)[-1]
            signed_in = httpx.post(
                f"{url}/session", headers={"Authorization": f"Bearer {code}"}, trust_env=False
            )
            token = signed_in.json()
            answer = httpx.get(
                f"{url}/v1/deployments", headers={"Authorization": f"Bearer {token}"}, trust_env=False
            )
            assert len(processes_in_session(demo.pid)) > 32
        finally:
            demo.send_signal(signal.SIGTERM)
    assert demo.returncode == 0, shown
    assert {d["name"]: d["live_version"] for d in answer.json()} == {
        "balancer": 2,
        "firewall": 2,
        "telemetry": 1,
    }
    assert "Switches reprogrammed: none" in shown
    assert re.search(r"would be dropped.*is durable and live.*would leave by port 2", shown, re.DOTALL)
    assert "No packet was lost" in shown
    assert not list(tmp_path.glob("tasuki-demo-*"))
    assert not [pid for pid in processes_in_session(demo.pid) if not is_resource_tracker(pid)]


def is_resource_tracker(pid):
    """multiprocessing's own, which ends by itself a moment after its parent."""
    try:
        return (command := Path(f"/proc/{pid}/cmdline").read_bytes()) == b"" or b"resource_tracker" in command
    except OSError:
        return True
