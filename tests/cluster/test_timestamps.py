"""The times that a program keeps in a register stay true through an upgrade and a reboot."""

import json
import time

from tasuki.p4.metering.buckets import TIME_BITS, TIME_POSITION
from tests.support import externs
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import document
from tests.support.waiting import eventually


def expect_packets_to_read(clock_ns, rig: Rig, name: str, vni: int) -> None:
    """A meter's cell keeps the timestamp of its last packet."""
    rates = {"cir": 1, "cburst": 1, "pir": 1, "pburst": 1}
    entries = {
        "table_entries": [externs.host(1)],
        "meter_entries": [{"meter": "ingress.cell_rates", "index": 1, "config": rates}],
    }
    body = document(vni, entries=entries, **externs.KEYS)
    rig.client.wait_until_live(name, rig.client.apply(name, body).version)
    before_us = clock_ns() // 1000 - 10**6
    rig.send(vni, externs.frame(1, cell=1))
    [cells] = eventually(
        lambda: [r.cells for r in rig.client.registers(name) if "cell_rates" in r.name and r.cells]
    )
    assert ((cells[1] >> TIME_POSITION) - before_us) % (1 << TIME_BITS) <= clock_ns() // 1000 - before_us


def test_timestamps_follow_the_time_of_day_but_go_on_from_the_boot_in_an_earlier_releases_folder(tmp_path):
    with running_rig(tmp_path) as rig:
        expect_packets_to_read(time.time_ns, rig, "new", 100)
    blueprint = json.loads((tmp_path / "blueprint.json").read_bytes())
    del blueprint["clock_origin_us"]
    (tmp_path / "blueprint.json").write_text(json.dumps(blueprint))
    with running_rig(tmp_path) as rig:
        expect_packets_to_read(time.monotonic_ns, rig, "old", 200)
