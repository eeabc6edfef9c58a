"""Where the store still breaks a promise. Each is in docs/known-issues.md."""

from tasuki.store import open_store
from tests.store.test_term import leading, noise
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A new leader lists only the keys of blobs, and counts one below 128 KiB as empty.")
async def test_a_new_leader_knows_the_room_that_small_blobs_take(tmp_path):
    async with open_store(f"sqlite:{tmp_path / 'store.db'}") as store:
        async with leading(store) as term:
            names = await term.put_blobs([noise(100_000)])
        async with leading(store) as term:
            expect_once_mended(term.stored_bytes(set(names)) >= 100_000)
