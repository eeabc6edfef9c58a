"""Polls give way to a crowd of rollouts, and to nothing less."""

import time
from dataclasses import replace

from tests.support.cluster import FABRIC, body, running_rig


def test_repeated_polls_wait_only_while_many_rollouts_are_under_way(tmp_path):
    switches = {
        n: replace(s, model=replace(s.model, reprogram_ms=120_000)) for n, s in FABRIC.switches.items()
    }
    with running_rig(tmp_path, fabric=replace(FABRIC, switches=switches)) as rig, rig.http() as http:

        def poll_s() -> float:
            began_s = time.monotonic()
            assert http.get("/v1/deployments/d0").json()["state"] == "rolling_out"
            return time.monotonic() - began_s

        for number in range(8):
            rig.client.apply(f"d{number}", body(rig.vni()))
        assert sum(poll_s() > 0.45 for _ in range(5)) >= 3
        rig.client.pause("d7")
        assert sum(poll_s() < 0.45 for _ in range(5)) >= 3
