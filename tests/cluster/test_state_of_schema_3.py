"""A state folder and a backup of Tasuki 0.3.0 still open, with all that they held.

`state_of_schema_3` was written by that version, and is never to be written again. The tenant acme has `app`,
whose mark a write has made 8. `held` has the mark 5, and is paused with a second version waiting. Each had 20
packets. The backup was then taken, and the folder left by a planned stop.
"""

import asyncio
import lzma
import shutil
from pathlib import Path

from tasuki import store
from tasuki.client import Client
from tests.cluster.test_old_state import mark_of
from tests.cluster.test_up import tasuki
from tests.support.cluster import Rig, body, running_rig
from tests.support.store import stored_state
from tests.support.waiting import eventually

WRITTEN = Path(__file__).parent / "state_of_schema_3"
ACME_TOKEN = "tenant-1ambxh4xK6ZShNco_mGU7T_P7QXzQK8hm_bhpZ7rGy4"


def expect_both_to_carry_on(rig: Rig) -> None:
    with Client.from_state(rig.cluster.state.path, token=ACME_TOKEN) as tenant:
        assert [each.name for each in tenant.deployments()] == ["acme.app"]
        assert tenant.entries("app").revision == 1
    assert (mark_of(rig, "acme.app", 2000), mark_of(rig, "held", 3000)) == (8, 5)
    assert rig.client.apply("held", body(3000, mark=6, size=32), idempotency_key="held-2").version == 2
    assert rig.client.deployment("held").live_version == 1
    rig.client.resume("held")
    rig.client.wait_until_live("held", 2)


def test_a_folder_that_a_planned_stop_left_resumes_with_its_registers_and_counters(tmp_path):
    (tmp_path / "store.db").write_bytes(lzma.decompress((WRITTEN / "store.db.xz").read_bytes()))
    shutil.copy(WRITTEN / "blueprint.json", tmp_path)
    with running_rig(tmp_path) as rig:
        for name, mark in (("acme.app", 8), ("held", 5)):
            shown = rig.client.wait_until_live(name, 1)
            assert (shown.entered, shown.delivered, shown.drops, shown.register_losses) == (20, 20, {}, 0)
            assert rig.client.registers(name)[0].cells == {3: mark}
            assert rig.client.counters(name).arrays["ingress.seen"][0].packets == 20
            assert not rig.client.counters(name).losses
        expect_both_to_carry_on(rig)


def test_a_folder_that_a_crash_left_reports_that_its_counters_have_lost_counts(tmp_path):
    """That version stored no counts of a copy that was running. Its backup is such a store, word for word."""

    async def put_the_running_store_back() -> None:
        async with store.open_store(f"sqlite:{tmp_path}/store.db") as opened:
            await store.restore(opened, store.read_backup(WRITTEN / "running.backup"))

    asyncio.run(put_the_running_store_back())
    shutil.copy(WRITTEN / "blueprint.json", tmp_path)
    with running_rig(tmp_path) as rig:
        eventually(lambda: all(rig.client.counters(name).losses for name in ("acme.app", "held")))
        eventually(lambda: rig.client.deployment("held").count_gaps)
        eventually(lambda: all(each.unsettled is None for each in stored_state(rig).totals.values()))
        assert [stored_state(rig).totals[each].counts for each in stored_state(rig).deployments] == [
            {"entered": 20, "delivered": 20}
        ] * 2


def test_a_backup_is_restored(tmp_path):
    with running_rig(tmp_path) as rig:
        assert (
            tasuki(
                "store", "restore", WRITTEN / "running.backup", "--state", tmp_path, "--yes", "--keep-tokens"
            ).returncode
            == 0
        )
        for name in ("acme.app", "held"):
            assert rig.client.wait_until_live(name, 1).count_gaps == 1
            assert rig.client.counters(name).losses
        assert "have left 1 gap" in tasuki("status", "held", "--state", tmp_path).stdout
        expect_both_to_carry_on(rig)
