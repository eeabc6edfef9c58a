"""An orchestrator that stands still keeps its connections open, and must hold up no client."""

import signal

from tasuki.client import Client, calls
from tests.support.cluster import running_rig
from tests.support.waiting import PATIENCE_S


def test_a_client_turns_from_an_orchestrator_that_stands_still_to_the_one_that_leads(tmp_path, monkeypatch):
    monkeypatch.setattr(calls, "SOLVE_TIMEOUT_S", PATIENCE_S)
    with running_rig(tmp_path) as rig:
        rig.deploy("app", 100)
        status = rig.client.cluster()
        follower = min(status.orchestrators.keys() - {status.leader})
        addresses = [f"http://{status.orchestrators[name]}" for name in (follower, status.leader)]
        rig.cluster.signal(signal.SIGSTOP, follower)
        try:
            with Client(addresses, rig.cluster.token, patience_s=0) as impatient:
                impatient.pause("app")
        finally:
            rig.cluster.signal(signal.SIGCONT, follower)
        assert rig.client.deployment("app").state == "paused"
