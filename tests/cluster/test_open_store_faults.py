"""Where the store still breaks a promise. Each is in docs/known-issues.md."""

import pytest

from tasuki.cluster import StateFolder
from tasuki.cluster.etcd import Member, find_etcd
from tasuki.cluster.etcd.admission import Standing, may_vote
from tasuki.cluster.etcd.wal import LogPosition
from tasuki.cluster.layout import membership
from tasuki.store import open_store
from tests.cluster.test_membership import added, first  # noqa: F401
from tests.store.test_term import leading, noise
from tests.support.known_issues import expect_once_mended, known_issue


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed: run `make etcd`")
@known_issue("The member's new machine answers for it with an empty log, while its old one has the longest.")
async def test_an_old_disk_is_not_admitted_on_the_word_of_a_member_that_has_yet_to_move(added, tmp_path):  # noqa: F811
    moved = membership.with_control_moved(added, ["store-0"], "d")
    standings = {
        "store-0": await Member("store-0", moved, StateFolder(tmp_path))._standing(),
        "store-1": Standing(LogPosition(2, 10), in_doubt=True),
        "store-2": Standing(LogPosition(2, 20), in_doubt=False),
    }
    expect_once_mended(not may_vote("store-1", standings))


@known_issue("A new leader lists only the keys of blobs, and counts one below 128 KiB as empty.")
async def test_a_new_leader_knows_the_room_that_small_blobs_take(tmp_path):
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
        async with leading(store) as term:
            names = await term.put_blobs([noise(100_000)])
        async with leading(store) as term:
            expect_once_mended(term.stored_bytes(set(names)) >= 100_000)
