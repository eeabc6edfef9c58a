"""A state folder and a backup of 0.6.0, the last release with schema 6, open with all that they held.

`state_of_schema_6` was written by that release, and is never to be written again. The backup has:

- the tenants acme and gone, the deployment `deleted`, and a drained spine;
- `acme.app`, whose mark one write has made 8, and `held`, which has the mark 5. Each has had 20 packets.
  `held` is paused, and a second version with the mark 6 waits.

After the backup, acme got a new token and gone was removed. `acme.app` and `deleted` got a second version,
and `deleted` was deleted. A planned stop then left the folder.
"""

import lzma
import shutil
from pathlib import Path

from tests.cluster.test_old_state import mark_of
from tests.cluster.test_up import tasuki
from tests.support.cluster import Rig, running_rig
from tests.support.waiting import eventually

WRITTEN = Path(__file__).parent / "state_of_schema_6"
TOKENS = {
    "acme's first": "tenant-owJeK9wjsFKTvWtSqQr62yAm66mGYO8rtLqgPkst_kM",
    "acme's second": "tenant-5wsEW3yyKVRp8cZj2PlPe8aHHoaqoFJoSGxFlR-G0GE",
    "gone's": "tenant-fW5rfWHXMp0LAn7JeKOxOPMZ9xvzHdCfnROmg3CqSko",
}


def good_tokens(rig: Rig) -> set[str]:
    def is_good(token: str) -> bool:
        with rig.http(token) as http:
            return http.get("/v1/caller").is_success

    return {name for name, token in TOKENS.items() if is_good(token)}


def restore_the_backup(rig: Rig, *options: str) -> str:
    restoring = tasuki(
        "store", "restore", WRITTEN / "running.backup", "--state", rig.cluster.state.path, "--yes", *options
    )
    assert restoring.returncode == 0, restoring.stderr
    rig.client.wait_until_live("deleted", 1)
    expect_what_was_served(rig, version_of_app=1)
    return restoring.stdout


def expect_what_was_served(rig: Rig, *, version_of_app: int) -> None:
    client = rig.client
    for name, version, mark in ("acme.app", version_of_app, 8), ("held", 1, 5):
        shown = client.wait_until_live(name, version)
        assert (shown.live_version, shown.entered, shown.delivered, shown.drops) == (version, 20, 20, {})
        eventually(lambda name=name: client.deployment(name).serving)
        assert client.registers(name)[0].cells == {3: mark}
    assert {"to": 8} in [row["action_params"] for row in client.entries("acme.app").table_entries]
    assert (client.deployment("held").version, client.deployment("held").state) == (2, "paused")
    assert [each.name for each in client.all_maintenance()] == ["optics"]


def test_the_folder_opens_whole_and_its_backup_takes_back_no_token_or_number(tmp_path):
    (tmp_path / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", tmp_path)
    with running_rig(tmp_path) as rig:
        expect_what_was_served(rig, version_of_app=2)
        for each in rig.client.deployments():
            assert (each.register_losses, each.count_gaps) == (0, 0)
            assert sum(cell.packets for cell in rig.client.counters(each.name).arrays["ingress.seen"]) == 20
        assert good_tokens(rig) == {"acme's second"}
        with rig.http(TOKENS["acme's second"]) as http:
            assert {each["deployment"] for each in http.get("/v1/events").json()} == {"acme.app"}

        assert "acme.app goes from version 2 to the backup's version 1." in restore_the_backup(rig)
        assert good_tokens(rig) == {"acme's second"}
        assert rig.deploy("acme.app", 1000, size=256).version == rig.deploy("deleted", 3020).version == 3


def test_the_backup_is_restored_to_a_new_store(tmp_path):
    with running_rig(tmp_path) as rig:
        assert "so none will work" in restore_the_backup(rig)
        assert not good_tokens(rig)
        assert "Tenant gone gets back the last token" in restore_the_backup(rig, "--keep-tokens")
        assert good_tokens(rig) == {"acme's first", "gone's"}
        rig.client.resume("held")
        rig.client.wait_until_live("held", 2)
        eventually(lambda: mark_of(rig, "held", 2000) == 6)
