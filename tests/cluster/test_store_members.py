"""Acknowledged writes against members that are killed, paused, emptied and rolled back."""

import asyncio
import itertools
import mmap
import shutil
import signal
import socket
import ssl
import struct
from contextlib import suppress
from functools import partial

import httpx
import pytest

from tasuki.cluster import running_machine
from tasuki.cluster.etcd.admission import MemberStanding, may_vote
from tasuki.cluster.etcd.audit import failing_keys, should_give_way
from tasuki.cluster.etcd.damage import _fnv, database_file, is_damaged
from tasuki.cluster.etcd.wal import LogPosition, committed_position, log_files, log_position
from tasuki.cluster.layout.blueprint import Blueprint
from tasuki.errors import DamagedError, UnavailableError
from tasuki.store import Timing, campaign, open_store, read_ledger, read_store
from tasuki.store.backends.etcd_rpc import messages
from tasuki.store.backends.interface import KeyRange, StoreWrite
from tests.cluster.store_members import (
    MEMBERS,
    connect,
    members_file,
    once_available,
    read_from,
    running_members,
)
from tests.support.waiting import eventually

A, B, C = MEMBERS

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def file(tmp_path):
    with members_file(tmp_path) as path:
        yield path


async def acknowledge(cluster, key):
    async with open_store(cluster.store_url()) as store:
        assert await once_available(lambda: store.swap(key, None, b"saved", StoreWrite())) == b"saved"


async def leave_a_write_on_one_good_disk(cluster, bad_disk, *, then_acknowledge=None):
    """C misses a write that A and B acknowledge. Then all are down, and B's disk has lost it."""
    await acknowledge(cluster, "early")
    for member in MEMBERS:
        await read_from(cluster, member, "early")
    disk, old = cluster.state.disk(B), cluster.state.path / "old"
    cluster.stop(C)
    cluster.signal(signal.SIGSTOP, B)
    # The supervisor runs on, and may be replacing the member's roster.
    shutil.copytree(disk, old, ignore=shutil.ignore_patterns("*.partial"))
    cluster.signal(signal.SIGCONT, B)
    await acknowledge(cluster, "late")
    if then_acknowledge:
        await acknowledge(cluster, then_acknowledge)
    cluster.stop(A)
    cluster.stop(B)
    shutil.rmtree(disk)
    if bad_disk == "old":
        old.rename(disk)


async def test_plain_etcd_loses_an_acknowledged_write_to_an_old_disk(file):
    with running_members(file) as cluster:
        await leave_a_write_on_one_good_disk(cluster, "old")
        cluster.start(B, trust_disk=True)
        cluster.start(C)
        assert await read_from(cluster, C, "early") == b"saved"
        assert await read_from(cluster, C, "late") is None


@pytest.mark.parametrize("bad_disk", ["old", "empty"])
async def test_a_member_with_a_bad_disk_forms_no_quorum_with_one_that_lags(file, bad_disk):
    with running_members(file) as cluster:
        await leave_a_write_on_one_good_disk(cluster, bad_disk)
        cluster.start(B)
        cluster.start(C)
        async with open_store(cluster.store_url()) as store:
            for _ in range(4):  # several elections' time
                with pytest.raises(UnavailableError):
                    await store.scan(KeyRange.under("late"))
        cluster.start(A)
        assert await read_from(cluster, B, "late") == b"saved"
        cluster.stop(A)
        assert await read_from(cluster, C, "late") == b"saved"


@pytest.mark.parametrize("bad_disk", ["old", "empty"])
async def test_after_a_power_loss_the_longest_log_wins(file, bad_disk):
    with running_members(file) as cluster:
        await leave_a_write_on_one_good_disk(cluster, bad_disk)
    with running_members(file) as cluster:
        for member in MEMBERS:
            assert await read_from(cluster, member, "late") == b"saved"


@pytest.mark.parametrize("damaged", [A, B])
async def test_a_member_whose_disk_is_damaged_holds_nobody_up_and_starts_afresh(file, damaged):
    with running_members(file) as cluster:
        await acknowledge(cluster, "early")
        cluster.stop(C)
        await acknowledge(cluster, "late")
        await read_from(cluster, B, "late")
        cluster.stop(B)
        with connect(cluster, A) as alone, suppress(UnavailableError):  # Its log may grow by one more.
            await alone.call("KV/Put", messages.PutRequest(key=b"unsaved"), timeout_s=0.2)
    (cluster.state.disk(damaged) / "member" / "snap" / "db").write_bytes(b"garbage" * 9999)
    with running_machine(file, "here", cluster.state.path) as cluster:
        for member in MEMBERS:
            assert await read_from(cluster, member, "late") == b"saved"


def flip_a_bit(disk, text):
    database = database_file(disk)
    content = database.read_bytes()
    assert text in content
    database.write_bytes(content.replace(text, text[:-1] + bytes([text[-1] ^ 1])))


async def lead_and_commit(cluster, changes):
    """Returns the ledger as the term found it."""
    async with open_store(cluster.store_url()) as store:
        term = await campaign(store, "a", "", timing=Timing(give_up_s=60))
        found = await term.load()
        await term.commit(changes)
        await term.resign()
    return found


async def stop_with_all_in_the_database(cluster):
    """What is only in a member's log would be written to its database anew. A hash makes it commit."""
    for member in MEMBERS:
        await read_from(cluster, member, "head")
        with connect(cluster, member) as connection:
            await connection.call("Maintenance/Hash", messages.HashRequest(), timeout_s=30)
    for member in MEMBERS:
        cluster.stop(member)


@pytest.mark.parametrize(
    "text", [b'"epoch":1', b'{"epoch', b"the value", b"tasuki/ledger"], ids=["head", "form", "record", "key"]
)
async def test_a_flipped_bit_on_one_disk_changes_no_read_and_loses_no_write(file, text):
    with running_members(file) as cluster:
        await lead_and_commit(cluster, {"early": b"the value"})
        await stop_with_all_in_the_database(cluster)
    flip_a_bit(cluster.state.disk(A), text)
    with running_members(file) as cluster:  # Nothing restarts A, should it be found out.
        assert await lead_and_commit(cluster, {"late": b""}) == {"early": b"the value"}
        cluster.stop(A)
        assert await lead_and_commit(cluster, {}) == {"early": b"the value", "late": b""}


@pytest.mark.parametrize("damaged", [A, C])
async def test_a_member_with_a_flipped_bit_is_found_out_and_starts_afresh(file, damaged):
    with running_members(file) as cluster:
        for number in range(20):
            await acknowledge(cluster, f"key {number}")
        await acknowledge(cluster, "the last key")
        await stop_with_all_in_the_database(cluster)
    flip_a_bit(cluster.state.disk(damaged), b"the last key")
    with running_machine(file, "here", cluster.state.path) as cluster:
        await read_from(cluster, B, "the last key")
        eventually((cluster.state.disk(damaged) / "damaged").exists)
        assert await read_from(cluster, damaged, "the last key") == b"saved"
    assert [member for member in MEMBERS if (cluster.state.disk(member) / "damaged").exists()] == [damaged]


def set_aside(cluster):
    return [member for member in MEMBERS if (cluster.state.disk(member) / "damaged").exists()]


@pytest.mark.parametrize("text", [b'"epoch":1', b"the value", b"1.changes"], ids=["head", "record", "key"])
async def test_damage_that_has_spread_to_two_members_is_never_read_and_is_mended_from_the_third(file, text):
    with running_members(file) as cluster:
        await lead_and_commit(cluster, {"early": b"the value"})
        await stop_with_all_in_the_database(cluster)
    for member in (A, C):  # as after one has been sent the other's database
        flip_a_bit(cluster.state.disk(member), text)
    with running_machine(file, "here", cluster.state.path) as cluster:
        async with open_store(cluster.store_url()) as store:
            assert await once_available(lambda: read_ledger(store)) == {"early": b"the value"}
            assert (await once_available(lambda: read_store(store))).epoch == 1
        eventually(lambda: B in set_aside(cluster) or len(set_aside(cluster)) == 2)
        assert set_aside(cluster) == [A, C]
        for member in MEMBERS:
            await read_from(cluster, member, "head")
        cluster.stop(B)
        assert await lead_and_commit(cluster, {}) == {"early": b"the value"}


async def test_damage_that_all_members_have_is_reported(file):
    with running_members(file) as cluster:
        await lead_and_commit(cluster, {"early": b"the value"})
        await stop_with_all_in_the_database(cluster)
    for member in MEMBERS:
        flip_a_bit(cluster.state.disk(member), b"the value")
    with running_members(file) as cluster:
        async with open_store(cluster.store_url()) as store:
            with pytest.raises(DamagedError):
                await once_available(lambda: read_ledger(store))


def test_no_member_gives_way_to_others_that_fail_a_sum_which_it_passes():
    sets = [set(), {b"x"}, {b"y"}, {b"x", b"y"}]
    for own, first, second, is_outvoted in itertools.product(sets, sets, sets, (False, True)):
        if should_give_way(own, [first, second], is_outvoted=is_outvoted):
            assert first <= own or second <= own
            assert own or not (first or second)


async def test_what_an_earlier_version_wrote_is_read_and_is_given_sums(file):
    old = {f"old/{number:03}": b"saved" for number in range(40)}
    with running_members(file) as cluster:
        with connect(cluster, A) as connection:
            for key, value in old.items():
                put = messages.PutRequest(key=f"tasuki/{key}".encode(), value=value)
                await once_available(partial(connection.call, "KV/Put", put, timeout_s=30))
        await stop_with_all_in_the_database(cluster)
        for member in MEMBERS:
            cluster.start(member)
        for key in old:
            while await read_from(cluster, B, f"{key}\0") is None:  # noqa: ASYNC110
                await asyncio.sleep(0.05)
        async with open_store(cluster.store_url()) as store:
            assert await once_available(lambda: store.scan(KeyRange.under("old/"))) == old
        with connect(cluster, B) as connection:
            assert await once_available(lambda: failing_keys(connection)) == set()


async def test_a_flipped_bit_does_not_spread_to_a_member_that_was_long_away(file):
    with running_members(file) as cluster:
        await acknowledge(cluster, "the key")
        await stop_with_all_in_the_database(cluster)
        flip_a_bit(cluster.state.disk(A), b"the key")
        cluster.start(A)
        cluster.start(B)
        await read_from(cluster, A, "any")
        with connect(cluster, A) as first, connect(cluster, B) as second:
            put = partial(first.call, "KV/Put", messages.PutRequest(key=b"other"), timeout_s=30)
            for _ in range(40):  # more entries than etcd keeps for a member that lags
                await asyncio.gather(*(once_available(put) for _ in range(200)))
            status = await first.call("Maintenance/Status", messages.StatusRequest(), timeout_s=30)
            if status.leader != status.header.member_id:
                move = messages.MoveLeaderRequest(targetID=status.header.member_id)
                await second.call("Maintenance/MoveLeader", move, timeout_s=30)
        cluster.start(C)
        assert await read_from(cluster, C, "the key") == b"saved"


def lose_unused_pages(database, count):
    """Have both headers tell of pages beyond the file's end. Returns the size that they give."""
    content = bytearray(database.read_bytes())
    pages = len(content) // mmap.PAGESIZE + count
    for at in (0, mmap.PAGESIZE):
        struct.pack_into("<Q", content, at + 56, pages)
        struct.pack_into("<Q", content, at + 72, _fnv(content[at + 16 : at + 72]))
    database.write_bytes(content)
    return pages * mmap.PAGESIZE


async def test_a_member_whose_database_lost_its_unused_end_has_all_of_it_to_send(file):
    with running_members(file) as cluster:
        await acknowledge(cluster, "the key")
        await stop_with_all_in_the_database(cluster)
        database = database_file(cluster.state.disk(A))
        size_bytes = lose_unused_pages(database, 1000)
        for member in MEMBERS:
            cluster.start(member)
        assert await read_from(cluster, A, "the key") == b"saved"
        assert database.stat().st_size >= size_bytes


def crash_three_times(cluster, member):
    for _ in range(3):
        cluster.start(member)
        eventually(lambda: not cluster.processes()[member].running)


async def assert_no_quorum(cluster):
    async with open_store(cluster.store_url()) as store:
        for _ in range(4):  # several elections' time
            with pytest.raises(UnavailableError):
                await store.scan(KeyRange.under("late"))


async def test_a_sound_member_that_keeps_crashing_does_not_let_an_old_disk_vote(file):
    with running_members(file) as cluster:
        await leave_a_write_on_one_good_disk(cluster, "old")
        address = Blueprint.read(file).address(A, "client")
        with socket.create_server((address.host, address.port)):
            crash_three_times(cluster, A)
        cluster.start(B)
        cluster.start(C)
        await assert_no_quorum(cluster)
        cluster.start(A)
        for member in MEMBERS:
            assert await read_from(cluster, member, "late") == b"saved"


async def test_a_damaged_member_whose_log_shows_a_lost_write_does_not_let_an_old_disk_vote(file):
    with running_members(file) as cluster:
        await leave_a_write_on_one_good_disk(cluster, "old", then_acknowledge="later")
        database_file(cluster.state.disk(A)).write_bytes(b"garbage" * 9999)
        crash_three_times(cluster, A)
        cluster.start(B)
        cluster.start(C)
        await assert_no_quorum(cluster)


async def test_damage_is_found_in_the_files_and_a_killed_members_files_show_none(file):
    with running_members(file) as cluster:
        async with open_store(cluster.store_url()) as store:
            await acknowledge(cluster, "the first key")
            for batch in range(11):
                keys = [f"key {batch} {number}" for number in range(100)]
                swaps = [partial(store.swap, key, None, bytes(99), StoreWrite()) for key in keys]
                await asyncio.gather(*map(once_available, swaps))
        for member in MEMBERS:
            await read_from(cluster, member, "the first key")
    disk = cluster.state.disk(A)
    database, [log] = database_file(disk), log_files(disk)
    assert not any(is_damaged(cluster.state.disk(member)) for member in MEMBERS)

    whole = database.read_bytes()
    headers = whole[: 2 * mmap.PAGESIZE]
    for content in (b"", b"garbage" * 9999, headers, headers.ljust(len(whole), b"\0")):
        database.write_bytes(content)
        assert is_damaged(disk)
    database.write_bytes(whole)
    with log.open("r+b") as content:
        content.seek(content.read(1 << 20).index(b"the first key"))
        content.write(bytes(8))
    assert is_damaged(disk)


def test_a_log_that_cannot_be_opened_just_now_is_not_taken_for_empty(tmp_path):
    (tmp_path / "member" / "wal" / "0.wal").mkdir(parents=True)
    (tmp_path / "member" / "wal" / "0.wal" / "so that it has a size").touch()
    with pytest.raises(IsADirectoryError):
        log_position(tmp_path)


def test_a_log_of_garbage_counts_as_empty(tmp_path):
    log = tmp_path / "member" / "wal" / "0.wal"
    log.parent.mkdir(parents=True)
    entry_without_an_index = b"\x08\x02\x10\x00"
    log.write_bytes(len(entry_without_an_index).to_bytes(8, "little") + entry_without_an_index + bytes(12))
    assert log_position(tmp_path) == LogPosition()


async def test_a_killed_member_returns_without_waiting_for_the_third(file):
    with running_members(file) as cluster:
        await acknowledge(cluster, "key")
        for member in MEMBERS:
            await read_from(cluster, member, "key")
        cluster.signal(signal.SIGKILL, *MEMBERS)
        cluster.start(A)
        cluster.start(C)
        assert await read_from(cluster, C, "key") == b"saved"


async def test_a_term_rides_out_the_failure_of_each_member(file):
    with running_members(file) as cluster:
        async with open_store(cluster.store_url()) as store:
            term = await campaign(store, "a", "", timing=Timing(give_up_s=60))
            for member in MEMBERS:
                await read_from(cluster, member, "head")
            for member in MEMBERS:
                cluster.signal(signal.SIGSTOP, member)
                await term.commit({member: b""})
                cluster.signal(signal.SIGKILL, member)
                cluster.start(member, wipe=True)
                await read_from(cluster, member, "head")
            await term.resign()
            term = await campaign(store, "b", "")
            assert await term.load() == dict.fromkeys(MEMBERS, b"")
            await term.resign()


async def test_a_client_without_a_certificate_is_turned_away(file):
    with running_members(file) as cluster:
        await read_from(cluster, A, "key")
        blueprint = Blueprint.read(file)
        context = ssl.create_default_context(cafile=blueprint.tls(cluster.state).authority)
        async with httpx.AsyncClient(verify=context, trust_env=False) as client:
            with pytest.raises((httpx.TransportError, ssl.SSLError)):
                await client.get(f"{blueprint.store_member_url(A, 'client')}/version")


async def test_the_log_position_is_what_etcd_reports_and_stops_at_a_torn_entry(file):
    with running_members(file) as cluster:
        await acknowledge(cluster, "the last entry")
        await read_from(cluster, A, "the last entry")
        with connect(cluster, A) as connection:
            status = await connection.call("Maintenance/Status", messages.StatusRequest(), timeout_s=30)
        cluster.stop(A)
    disk = cluster.state.disk(A)
    assert log_position(disk) >= LogPosition(2, status.raftIndex)
    whole, [log] = log_position(disk), log_files(disk)
    with log.open("r+b") as content:
        content.seek(content.read(1 << 20).rindex(b"the last entry"))
        content.write(bytes(8))
    assert LogPosition(2, 0) < log_position(disk) < whole


def test_every_pair_that_may_run_includes_a_longest_log():
    positions = [LogPosition(), LogPosition(2, 9), LogPosition(3, 7)]
    choices = [MemberStanding(position, in_doubt) for position in positions for in_doubt in (False, True)]
    for chosen in itertools.product(choices, repeat=3):
        standings = dict(zip(MEMBERS, chosen, strict=True))
        running = [name for name in MEMBERS if not standings[name].in_doubt or may_vote(name, standings)]
        assert len(running) >= 2
        for pair in itertools.combinations(running, 2):
            if any(standings[name].in_doubt for name in pair):
                assert max(standings[name].position for name in pair) == max(s.position for s in chosen)


def test_members_that_keep_crashing_let_no_pair_run_without_a_longest_log():
    positions = [LogPosition(), LogPosition(2, 8), LogPosition(2, 9), LogPosition(3, 7)]
    choices = [
        MemberStanding(position, True, is_failing) for position in positions for is_failing in (False, True)
    ]
    for chosen in itertools.product(choices, repeat=3):
        standings = dict(zip(MEMBERS, chosen, strict=True))
        running = [name for name in MEMBERS if may_vote(name, standings)]
        assert len(running) >= 2
        for pair in itertools.combinations(running, 2):
            assert max(standings[name].position for name in pair) == max(s.position for s in chosen)


def test_a_log_that_its_disk_cannot_read_counts_as_empty(tmp_path):
    """To read a process's memory at address 0 fails as a disk does."""
    log = tmp_path / "member" / "wal" / "0.wal"
    log.parent.mkdir(parents=True)
    log.symlink_to("/proc/self/mem")
    with pytest.raises(OSError, match="Input/output error"):
        committed_position(tmp_path)
    assert log_position(tmp_path) == LogPosition()
