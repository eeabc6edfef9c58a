"""An operation that the store has begun has room to end, and one that lacks room changes nothing."""

import os
import shutil
import subprocess
import sys

import pytest

from tasuki.errors import QuotaError
from tasuki.store import Backup, campaign, open_store, read_ledger, repair, restore
from tasuki.store.records import compress_now
from tasuki.values.digests import digest
from tests.store import shared_disk
from tests.store.test_own_etcd import MIB, own_etcd

OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]


def run_with_own_mounts(module, *arguments):
    if not shutil.which("unshare") or subprocess.run([*OWN_MOUNTS, "true"], check=False).returncode:
        pytest.skip("this user may not mount a file system")
    subprocess.run([*OWN_MOUNTS, sys.executable, "-m", module, *arguments], check=True, timeout=120)


def test_a_leader_lasts_through_all_that_a_small_disk_admits(tmp_path):
    run_with_own_mounts("tests.store.small_disk", tmp_path, "0", "200")


@pytest.mark.parametrize("case", shared_disk.CASES)
def test_the_reserve_neither_goes_to_other_files_nor_starves_them(tmp_path, case):
    run_with_own_mounts("tests.store.shared_disk", tmp_path, case)


@pytest.mark.parametrize("flags", [[], ["--backend-batch-interval=1m"]], ids=["default", "sizes_lag"])
async def test_a_restore_or_a_repair_that_lacks_room_leaves_the_leader_in_place(tmp_path, flags):
    present, other = ([os.urandom(MIB) for _ in range(9)] for _ in range(2))
    with own_etcd(tmp_path, 16 * MIB, *flags) as port:
        async with open_store(f"etcd:127.0.0.1:{port}") as store:
            term = await campaign(store, "a", "")
            await term.put_blobs(present)
            await term.commit({"key": b"present"})
            too_large = Backup(1, {"key": b"other"}, list(map(compress_now, other)))
            with pytest.raises(QuotaError, match="nothing was changed"):
                await restore(store, too_large)
            with pytest.raises(QuotaError, match="nothing was changed"):
                await repair(store, too_large, set(map(digest, other)))
            await term.confirm()
            await restore(store, Backup(1, {"key": b"earlier"}, list(map(compress_now, present))))
            assert await read_ledger(store) == {"key": b"earlier"}
            await term.resign()
