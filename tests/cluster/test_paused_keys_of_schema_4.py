"""An edit of a table's keys that a store of schema 4 left paused keeps each row's count and buckets.

`paused_keys_of_schema_4` was written by that release, and is never to be written again. In each deployment,
row 0x102 had one packet and row 0x201 had four. The waiting version of `swapped` exchanges the two keys and
adds row 0x505, and row 0x303 was then deleted. That of `widened` also widens a key, and one of the two masks.
"""

import lzma
import shutil
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from tasuki import api
from tests.p4runtime.conftest import Switch
from tests.p4runtime.test_rekeyed_counters import counts
from tests.support import externs
from tests.support.cluster import running_rig
from tests.support.externs import GREEN, RED, YELLOW
from tests.support.waiting import eventually

WRITTEN = Path(__file__).parent / "paused_keys_of_schema_4"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", folder)
    with running_rig(folder) as running:
        yield running


@pytest.mark.parametrize(
    ("name", "vni", "idle_rows"), [("swapped", 2000, [0x304, 0x505]), ("widened", 3000, [])]
)
def test_rows_keep_their_state_when_the_edit_is_resumed_and_when_it_is_undone(rig, name, vni, idle_rows):
    client, sent = rig.client, Counter({0x102: 1, 0x201: 4})

    def colour_of(address: int) -> int:
        traced = client.trace(name, api.TraceRequest(port=1, frame=externs.frame(address).hex()))
        return externs.findings_in(bytes.fromhex(traced.frame)).row_colour

    def send_and_check(address: int) -> None:
        rig.send(vni, externs.frame(address))
        sent[address] += 1
        with ExitStack() as stack:
            controller = Switch(rig, name, vni, None, stack).controller()
            eventually(lambda: Counter(counts(controller)) == sent)
        assert (colour_of(0x102), colour_of(0x201)) == (YELLOW, RED)

    client.wait_until_live(name, 1)
    client.resume(name)
    client.wait_until_live(name, 2)
    send_and_check(0x102)
    assert [colour_of(address) for address in idle_rows] == [GREEN] * len(idle_rows)
    rows = client.entries(name, table="ingress.hosts").table_entries
    assert ["meter_config" in row for row in rows] == [True] * (2 + len(idle_rows))
    client.wait_until_live(name, client.restore(name, 1).version)
    send_and_check(0x201)
