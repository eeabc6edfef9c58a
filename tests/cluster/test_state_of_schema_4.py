"""A state folder and a backup of the last release with schema 4 still open, with all that they held.

`state_of_schema_4` was written by that release, and is never to be written again. Each of its deployments had
20 packets. The backup was then taken, and the folder left by a planned stop.

- The tenant acme has `app`. One write has made its mark 8, and another has added ten rows.
- `held` has the mark 5. It is paused, and a second version with a wider and larger register waits.
- `language` has the presets 100 and 50 in cells 1 and 2, ten packets of each of those kinds, and one written
  route. Its split misreads its const prefixes, and takes all its `entries` for const.
"""

import lzma
import shutil
import socket
from pathlib import Path

from tasuki.api import RefusedError
from tasuki.client import Client
from tasuki.errors import InputError
from tests.cluster.test_up import tasuki
from tests.support import language
from tests.support.cluster import Rig, running_rig
from tests.support.p4runtime import document
from tests.support.waiting import PATIENCE_S, eventually

WRITTEN = Path(__file__).parent / "state_of_schema_4"
ACME_TOKEN = "tenant-535QnKDHDBAA7N7bvN3vr5tSTCC60bt8a3qYoZbyZnA"
CELLS = {"acme.app": {3: 8}, "held": {3: 5}, "language": {1: 110, 2: 60}}


def expect_the_written_rows(rig: Rig) -> None:
    with Client.from_state(rig.cluster.state.path, token=ACME_TOKEN) as tenant:
        written = tenant.entries("app")
    assert (written.revision, len(written.table_entries)) == (2, 16)
    assert {"to": 8} in [row["action_params"] for row in written.table_entries]
    assert len(rig.client.entries("language", table="ingress.routes").table_entries) == 1


def takes_rows_for_its_initial_entries(client: Client) -> bool:
    """The initial entries are const for as long as the old split serves."""
    try:
        client.write("language", modify=[language.kind_row(1, 9)], insert=[language.kind_row(3, 3)])
    except (InputError, RefusedError):
        return False
    return True


def expect_the_language_to_be_followed(rig: Rig) -> None:
    """With no edit: the version is only split again."""
    client = rig.client
    eventually(lambda: takes_rows_for_its_initial_entries(client))
    assert (client.deployment("language").version, client.deployment("language").warnings) == (1, ())
    assert len(client.entries("language", table="ingress.kinds").table_entries) == 3
    prefixes = client.counters("language").arrays.get("ingress.prefix_hits", ())
    before = sum(cell.packets for cell in prefixes), client.deployment("language").delivered
    for label in (0x12445, 0x12345, 0x45679, 0x4567A):
        rig.send(4000, language.frame(label, 3))
    eventually(lambda: client.deployment("language").delivered == before[1] + 4)
    hits = client.counters("language").arrays["ingress.prefix_hits"]
    assert sum(cell.packets for cell in hits) == before[0] + 2


def test_a_folder_that_a_planned_stop_left_opens_whole(tmp_path):
    (tmp_path / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", tmp_path)
    with running_rig(tmp_path) as rig, socket.socket(type=socket.SOCK_DGRAM) as host:
        client = rig.client
        for name, cells in CELLS.items():
            shown = client.wait_until_live(name, 1)
            assert (shown.entered, shown.delivered, shown.drops, shown.register_losses) == (20, 20, {}, 0)
            assert client.registers(name)[0].cells == cells
            assert sum(cell.packets for cell in client.counters(name).arrays["ingress.seen"]) == 20
        expect_the_written_rows(rig)
        expect_the_language_to_be_followed(rig)

        client.resume("held")
        client.wait_until_live("held", 2)
        [register] = client.registers("held")
        assert (register.width_bits, register.size, register.cells) == (32, 8, {3: 5})

        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        presets = [{"register": "ingress.counts", "index": i, "value": v} for i, v in ((1, 100), (2, 70))]
        keys = {"entries": {"register_entries": presets}, "keep_entries": True, **language.KEYS}
        edit = document(4000, deliver_to="{}:{}".format(*host.getsockname()), **keys)
        client.wait_until_live("language", client.apply("language", edit).version)
        assert client.registers("language")[0].cells == {1: 110, 2: 70, 3: 4}
        rig.send(4000, language.frame(0x45679, 1))
        assert language.marks_in(host.recv(2048)[8:]) == (3, 9, 1, 7, 111)
        assert not any(each.register_losses for each in client.deployments())


def test_a_backup_is_restored(tmp_path):
    with running_rig(tmp_path) as rig:
        restoring = tasuki(
            "store", "restore", WRITTEN / "running.backup", "--state", tmp_path, "--yes", "--keep-tokens"
        )
        assert restoring.returncode == 0
        for name in CELLS:
            rig.client.wait_until_live(name, 1)
        expect_the_written_rows(rig)
        expect_the_language_to_be_followed(rig)
