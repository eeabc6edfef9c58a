"""What an orchestrator relies on. Every test runs on SQLite and on etcd."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from contextlib import asynccontextmanager
from itertools import pairwise

import pytest

from tasuki.control.orchestrator import is_dead_or_cut_off
from tasuki.errors import DamagedError, DeposedError, NotFoundError, UnavailableError
from tasuki.store import (
    Timing,
    belongs_to_another,
    campaign,
    current_leader,
    open_store,
    read_backup,
    read_store,
    restore,
    write_backup,
)
from tasuki.store.backends.interface import KeyRange, StoreWrite, Usage
from tasuki.store.election import bid
from tasuki.store.fence import HEAD_KEY, Head
from tasuki.values.digests import digest
from tests.support.waiting import until

QUICK = Timing(heartbeat_s=0.02, poll_s=0.02, silence_s=0.2)
SILENT = Timing(heartbeat_s=3600, give_up_s=0)


def noise(size, seed=0):
    return random.Random(seed).randbytes(size)


@asynccontextmanager
async def leading(store, name="a", timing=QUICK):
    term = await campaign(store, name, f"http://{name}", timing=timing)
    try:
        yield term
    finally:
        await term.resign()


async def ledger_of(store):
    async with leading(store) as term:
        return await term.load()


async def test_an_orchestrator_takes_over_from_a_restore_that_died_while_it_led(store):
    abandoned = await bid(store, None, "restore", "", timing=SILENT)
    timing = Timing(poll_s=0.01, silence_s=0.2, silence_when_gone_s=0)
    term = await campaign(store, "a", "127.0.0.1:1", timing=timing, is_gone=is_dead_or_cut_off)
    assert term.epoch == abandoned.epoch + 1
    await asyncio.gather(term.resign(), abandoned.resign())


async def test_a_restore_that_cannot_go_on_deposes_nobody(store):
    def refuse(_replaced):
        raise DamagedError("No.")

    async with leading(store) as term:
        with pytest.raises(DamagedError):
            await restore(store, await read_store(store), refuse)
        await term.commit({"key": b""})


class Unreliable:
    """A real store behind a network that loses requests and answers, and delivers requests late."""

    def __init__(self, store, fate):
        self.usage = store.usage
        self.get, self.scan, self.compact = store.get, store.scan, store.compact
        self.settle = store.settle
        self.store, self.fate, self.delayed = store, fate, []

    async def swap(self, *request):
        fate = self.fate()
        if fate == "delivered":
            return await self.store.swap(*request)
        if fate == "answer lost":
            await self.store.swap(*request)
        self.delayed.append(request)
        raise UnavailableError("Timed out.")

    async def deliver_delayed(self):
        for request in self.delayed:
            await self.store.swap(*request)


async def test_the_next_term_reads_what_the_last_committed(store):
    async with leading(store) as first:
        await first.commit({"a": b"1", "b": b"2", "empty": b""})
        await first.commit({"a": None, "é/\0": b"3"})
    async with leading(store, "b") as second:
        assert second.epoch > first.epoch
        assert await second.load() == {"b": b"2", "empty": b"", "é/\0": b"3"}


async def test_a_commit_may_pass_every_limit_of_one_request(store):
    changes = {f"key{n}": noise(500, n) for n in range(3000)} | {"huge": noise(3 << 20)}
    async with leading(store) as term:
        await term.commit(changes)
    assert await ledger_of(store) == changes


@pytest.mark.parametrize("writes_before_failure", range(4))
@pytest.mark.parametrize("last", ["request lost", "answer lost"])
async def test_a_commit_cut_short_is_all_or_nothing(store, writes_before_failure, last):
    before, after = {"x": b"old", "y": b"old"}, {"x": noise(900_000, 1), "y": noise(900_000, 2)}
    fates = iter(["delivered"] * (2 + writes_before_failure) + [last])
    async with leading(Unreliable(store, lambda: next(fates)), timing=SILENT) as term:
        await term.commit(before)
        with pytest.raises(DeposedError):
            await term.commit(after)
    async with leading(store) as term:
        found = await term.load()
        assert found in (before, after)
        await term.commit({"z": b"later"})
    assert await ledger_of(store) == found | {"z": b"later"}


async def test_lost_and_late_messages_change_nothing(store):
    rng = random.Random(1)
    network = Unreliable(store, lambda: rng.choice(["delivered", "delivered", "answer lost", "request lost"]))
    async with leading(network) as term:
        for n in range(12):
            await term.commit({"n": bytes([n])})
        await network.deliver_delayed()
        await term.confirm()
    assert await ledger_of(store) == {"n": bytes([11])}


async def test_a_silent_leader_is_replaced_and_can_change_nothing(store):
    async with leading(store, "a", SILENT) as old:
        [name] = await old.put_blobs([b"kept"])
        await old.sweep_blobs(lambda: {name})
        async with leading(store, "b") as new:
            assert await current_leader(store) == "http://b"
            for attempt in (old.sweep_blobs(set), old.commit({"k": b"v"}), old.put_blobs([b"x"])):
                with pytest.raises(DeposedError):
                    await attempt
            await old.lost()
            assert await new.get_blob(name) == b"kept"
    assert await ledger_of(store) == {}


async def test_confirm_fails_as_soon_as_another_leads(store):
    async with leading(store, "a", SILENT) as old:
        await asyncio.gather(*(old.confirm() for _ in range(100)))
        async with leading(store, "b"):
            with pytest.raises(DeposedError):
                await old.confirm()


async def test_an_orchestrator_waits_neither_for_its_own_last_term_nor_for_a_leader_that_resigned(store):
    patient = Timing(silence_s=3600)
    async with leading(store, "a", patient) as former, leading(store, "a", patient):
        await former.lost()
    assert await current_leader(store) is None
    async with leading(store, "b", patient):
        pass


async def test_a_leader_that_is_known_to_be_dead_is_replaced_once_it_falls_silent(store):
    async def is_gone(address):
        return address == "http://a"

    patient = Timing(heartbeat_s=0.02, poll_s=0.02, silence_s=3600, silence_when_gone_s=0.5)
    async with leading(store, "a", patient):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(campaign(store, "b", "http://b", timing=patient, is_gone=is_gone), 1)
    async with leading(store, "a", SILENT):
        await (await campaign(store, "b", "http://b", timing=patient, is_gone=is_gone)).resign()


async def test_rivals_lose_no_acknowledged_commit(url, store):
    hasty, acknowledged = Timing(heartbeat_s=3600, poll_s=0.001, silence_s=0), {}

    async def rival(name):
        async with open_store(url) as own:
            for n in range(10):
                async with leading(own, name, hasty) as term:
                    try:
                        await term.commit({f"{name}{n}": b""})
                    except DeposedError:
                        continue
                    assert term.epoch not in acknowledged
                    acknowledged[term.epoch] = f"{name}{n}"

    await asyncio.gather(*map(rival, "abc"))
    assert set(acknowledged.values()) <= set(await ledger_of(store))


async def test_a_cancelled_commit_still_lands_in_order(store):
    async with leading(store) as term:
        abandoned = asyncio.create_task(term.commit({"k": noise(2 << 20), "first": b""}))
        await asyncio.sleep(0)
        abandoned.cancel()
        await term.commit({"k": b"second"})
    assert await ledger_of(store) == {"k": b"second", "first": b""}


async def test_the_stored_ledger_stops_growing(store):
    async with leading(store) as term:
        for n in range(60):
            await term.commit({"k": noise(100_000, n)})
        while sum(map(len, (await store.scan(KeyRange.under(""))).values())) > 1_000_000:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        for _ in range(2):
            await store.compact()
            await term.commit({"last": b""})
    assert await ledger_of(store) == {"k": noise(100_000, 59), "last": b""}


async def test_blobs_of_any_size_come_back(store):
    blobs = [b"", bytes(20 << 20), noise(2 << 20), *(noise(10, n) for n in range(250))]
    async with leading(store) as term:
        assert await term.put_blobs(blobs) == [digest(blob) for blob in blobs]
    async with leading(store) as term:
        for blob in blobs[:5]:
            assert await term.get_blob(digest(blob)) == blob


async def writes_so_far(store):
    return Head.decode(await store.get(HEAD_KEY)).writes


async def test_puts_that_wait_for_their_turn_share_one_write_and_are_all_durable(store):
    blobs = [noise(1000, n) for n in range(20)]
    async with leading(store, timing=Timing(heartbeat_s=3600)) as term:
        await asyncio.gather(*(term.put_blobs([blob, blobs[-1]]) for blob in blobs))
        assert await writes_so_far(store) == 1
    async with leading(store) as term:
        assert [await term.get_blob(digest(blob)) for blob in blobs] == blobs


async def test_a_sweep_spares_what_is_kept_or_was_just_put(store):
    async with leading(store) as term:
        kept, again, *unwanted = await term.put_blobs(noise(10, n) for n in range(150))
    async with leading(store) as term:
        await asyncio.gather(term.put_blobs([noise(10, 1)]), term.sweep_blobs(lambda: {kept}))
        assert [await term.get_blob(name) for name in (kept, again)] == [noise(10, 0), noise(10, 1)]
        with pytest.raises(NotFoundError):
            await term.get_blob(unwanted[0])
    assert len(await store.scan(KeyRange.under("blobs/"))) == 2


def revisions(count, size=100_000):
    return [noise(size) + bytes([n]) for n in range(count)]


async def blob_bytes(store):
    return sum(map(len, (await store.scan(KeyRange.under("blobs/"))).values()))


async def test_similar_blobs_take_the_room_of_one_and_outlive_their_base(store):
    blobs = [*revisions(5), noise(100_000, 1), noise(100_000, 1) + b"."]
    async with leading(store) as term:
        names = await term.put_blobs(blobs)
        await term.shrink_blobs(pairwise([*names, names[0], names[2], "swept"]))
    assert await blob_bytes(store) < 210_000
    async with leading(store) as term:
        assert [await term.get_blob(name) for name in names] == blobs
        await term.sweep_blobs(lambda: {names[4]})
        assert await term.get_blob(names[4]) == blobs[4]
        assert await blob_bytes(store) < 105_000
        await term.sweep_blobs(set)
    assert await blob_bytes(store) == 0


async def test_a_history_that_drifts_takes_no_more_room_as_it_goes_on(store):
    blob, history, sizes = noise(200_000), {}, []
    async with leading(store) as term:
        for number in range(30):
            blob = blob[1000:] + noise(1000, number + 1)
            [name] = await term.put_blobs([blob])
            history = dict([*history.items(), (name, blob)][-5:])
            await term.shrink_blobs(pairwise(history))
            await term.sweep_blobs(history.keys)
            assert {name: await term.get_blob(name) for name in history} == history
            sizes.append(await blob_bytes(store))
    assert max(sizes) < 215_000


async def test_a_blob_is_read_though_its_base_is_replaced_and_swept_meanwhile(store):
    class Slow:
        """Between a reader's first record and its second, the leader moves on."""

        get, swap, compact, usage, is_armed = store.get, store.swap, store.compact, store.usage, False
        scan_several = store.scan_several

        async def scan(self, keys, *, keys_only=False):
            found = await store.scan(keys, keys_only=keys_only)
            if self.is_armed:
                self.is_armed = False
                await term.shrink_blobs([names[1:]])
                await term.sweep_blobs(lambda: {*names[1:]})
            return found

    async with leading(store) as term:
        names = await term.put_blobs(revisions(3))
        await term.shrink_blobs([names[:2]])
    async with leading(slow := Slow()) as term:
        slow.is_armed = True
        assert await term.get_blob(names[1]) == revisions(3)[1]
    assert await blob_bytes(store) < 105_000


@pytest.mark.parametrize("writes_before_failure", range(4))
@pytest.mark.parametrize("last", ["request lost", "answer lost"])
async def test_a_change_of_base_cut_short_loses_nothing(store, writes_before_failure, last):
    async with leading(store) as term:
        names = await term.put_blobs(revisions(4))
        await term.shrink_blobs(pairwise(names[:3]))
    fates = iter(["delivered"] * (1 + writes_before_failure) + [last])
    async with leading(Unreliable(store, lambda: next(fates)), timing=SILENT) as term:
        with pytest.raises(DeposedError):
            await term.shrink_blobs(pairwise(names[1:]))
            await term.sweep_blobs(lambda: {*names[1:]})
            await term.commit({})
    async with leading(store) as term:
        assert [await term.get_blob(name) for name in names[1:]] == revisions(4)[1:]
        await term.shrink_blobs(pairwise(names[1:]))
        await term.sweep_blobs(lambda: {*names[1:]})
    assert await blob_bytes(store) < 105_000


@pytest.mark.parametrize("writes_before_failure", range(4))
@pytest.mark.parametrize("last", ["request lost", "answer lost"])
async def test_shrinking_and_sweeping_cut_short_lose_nothing(store, writes_before_failure, last):
    large = noise(3 << 20)
    blobs = [large, large + noise(600_000, 1)]
    async with leading(store) as term:
        names = await term.put_blobs(blobs)
    fates = iter(["delivered"] * (1 + writes_before_failure) + [last])
    async with leading(Unreliable(store, lambda: next(fates)), timing=SILENT) as term:
        with pytest.raises(DeposedError):
            await term.shrink_blobs(pairwise(names))
            await term.sweep_blobs(set)
    async with leading(store) as term:
        if writes_before_failure >= 2:
            await term.put_blobs(blobs[1:])
        assert await term.get_blob(names[1]) == blobs[1]


async def test_a_backup_is_of_one_instant_though_records_go_while_it_reads(store, tmp_path):
    class Busy:
        """After the first listing, the leader shrinks one blob and replaces another."""

        get, disturbed = store.get, False

        async def scan(self, keys, *, keys_only=False):
            if not keys_only and not self.disturbed:
                self.disturbed = True
                await term.shrink_blobs(pairwise(names))
                [new] = await term.put_blobs([b"new"])
                await term.commit({"needs": new.encode()})
                await term.sweep_blobs(lambda: {*names, new})
            return await store.scan(keys, keys_only=keys_only)

    async with leading(store) as term:
        old, *names = await term.put_blobs([b"old", *revisions(2)])
        await term.commit({"needs": old.encode()})
    async with leading(store) as term:
        backup = await read_store(Busy())
    async with open_store(f"sqlite:{tmp_path / 'other.db'}") as other:
        await restore(other, backup)
        assert await blob_bytes(other) < 105_000
        async with leading(other) as term:
            assert await term.get_blob((await term.load())["needs"].decode()) == b"new"
            assert [await term.get_blob(name) for name in names] == revisions(2)


async def test_a_backup_restores_over_a_running_leader_and_into_another_store(store, tmp_path):
    file = tmp_path / "backup"
    async with leading(store) as term:
        [name] = await term.put_blobs([noise(1 << 20)])
        await term.commit({"program": name.encode()})
        await write_backup(await read_store(store), file)
        await term.commit({"program": None, "later": b""})
        await restore(store, read_backup(file))
        await term.lost()
    async with open_store(f"sqlite:{tmp_path / 'other.db'}") as other:
        await restore(other, read_backup(file))
        for restored in (store, other):
            async with leading(restored) as successor:
                assert successor.epoch > term.epoch
                assert await successor.load() == {"program": name.encode()}
                assert await successor.get_blob(name) == noise(1 << 20)


async def test_a_restore_that_is_killed_at_any_write_leaves_the_old_content_or_the_new(store):
    class KilledError(Exception):
        pass

    def fate():
        nonlocal writes_left
        writes_left -= 1
        if writes_left < 0:
            raise KilledError
        return "delivered"

    program, edit = noise(600_000), noise(600_000) + b"edited"
    old, new = {"kept": b"old", "later": b""}, {"kept": b"new", "large": noise(600_000)}
    async with leading(store) as term:
        names = await term.put_blobs([program, edit])
        await term.shrink_blobs([tuple(names)])
        await term.commit(new)
        backup = await read_store(store)
    for writes in itertools.count():
        async with leading(store) as term:
            await term.commit(dict.fromkeys(new) | old)
            await term.sweep_blobs(set)
        writes_left, dying = writes, Unreliable(store, fate)
        dying.scan_several = store.scan_several
        with contextlib.suppress(KilledError, DeposedError):
            await restore(dying, backup)
        await (await bid(store, await store.get(HEAD_KEY), "next", "")).resign()
        left = await read_store(store)
        assert left.values == old or (left.values == new and left.sound_blobs() == set(names))
        if writes_left >= 0:
            break
    assert left.values == new


async def test_a_store_passes_to_another_cluster_only_together_with_its_content(store):
    def cut_short(replaced):
        if next(calls):  # The first is the trial.
            raise InterruptedError
        return replaced

    await (await bid(store, None, "first", "", cluster="old")).resign()
    backup, calls = await read_store(store), itertools.count()
    with pytest.raises(InterruptedError):
        await restore(store, backup, cut_short, cluster="new")
    assert await belongs_to_another(store, "new")
    await restore(store, backup, cluster="new")
    assert await belongs_to_another(store, "old")


async def test_a_damaged_backup_is_refused(store, tmp_path):
    file = tmp_path / "backup"
    async with leading(store) as term:
        await term.commit({"k": noise(1000)})
        await write_backup(await read_store(store), file)
        file.write_bytes(file.read_bytes().replace(noise(1000)[:8], bytes(8)))
        with pytest.raises(DamagedError, match="damaged"):
            await restore(store, read_backup(file))
        await term.confirm()


async def test_a_leader_that_asks_for_relief_is_replaced_only_by_one_that_can_do_better(store):
    patient = Timing(heartbeat_s=0.02, poll_s=0.02, silence_s=3600, relief_after_s=0)
    times_asked, is_able = 0, False

    async def can_relieve():
        nonlocal times_asked
        times_asked += 1
        return is_able

    async with leading(store, timing=patient) as first:
        first.ask_for_relief(is_needed=True)
        other = asyncio.create_task(campaign(store, "b", "http://b", timing=patient, can_relieve=can_relieve))
        await until(lambda: times_asked > 2)
        await first.confirm()
        is_able = True
        second = await other
        await first.lost()
        await second.resign()


class Hesitant:
    """A real store that is too slow for the first attempt at each kind of call."""

    def __init__(self, store):
        self._store, self._tried = store, set()

    def __getattr__(self, name):
        async def call(*arguments, **options):
            if name not in self._tried:
                self._tried.add(name)
                raise UnavailableError("Timed out.")
            return await getattr(self._store, name)(*arguments, **options)

        return call


async def test_a_backup_and_a_restore_outlast_calls_that_time_out(store):
    async with leading(store) as term:
        await term.commit({"key": b"saved"})
        copy = await read_store(Hesitant(store))
        await term.commit({"key": b"later"})
    await restore(Hesitant(store), copy)
    assert await ledger_of(store) == {"key": b"saved"}


class Outpaced:
    """A real store whose leader makes two commits for each record that a reader gets."""

    def __init__(self, store, term):
        self.get, self._store, self._term, self.reads = store.get, store, term, 0

    async def scan(self, keys, *, keys_only=False):
        for _ in range(2):
            await self._term.commit({"key": noise(20_000, self.reads)})
            await self._term._ledger.checkpoint_if_due()
        self.reads += 1
        return await self._store.scan(keys, keys_only=keys_only)


async def test_a_backup_that_a_checkpoint_overtakes_skips_the_rest_of_the_old_log(store):
    async with leading(store) as term:
        for number in range(20):
            await term.commit({"key": noise(20_000, number)})
        outpaced = Outpaced(store, term)
        assert (await read_store(outpaced)).values.keys() == {"key"}
        assert outpaced.reads < 20


async def test_the_room_of_deleted_values_comes_back_with_no_further_commit(store):
    async with leading(store) as term:
        await term.commit({"large": noise(2 << 20), "small": b"value"})
        while not any(".whole" in key for key in await store.scan(KeyRange.under("ledger/"), keys_only=True)):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        await until(lambda: term.checkpoint_bytes > 2 << 20)
        await term.commit({"large": None})
        while len(await store.scan(KeyRange.under("ledger/"), keys_only=True)) > 1:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    assert await ledger_of(store) == {"small": b"value"}


async def test_room_for_the_next_checkpoint_is_kept_just_after_the_last_one_too(store):
    async with leading(store) as term:
        await term.commit({"large": noise(2 << 20)})
        await until(lambda: math.isfinite(term._ledger.checkpointed_s))
        term._ledger.checkpointed_s = time.monotonic()
        for used_bytes in (0, 2 << 20, 4 << 20):  # Too early, after the compaction, and before it.
            term.usage = Usage(used_bytes=used_bytes, capacity_bytes=1 << 30)
            assert used_bytes + term.checkpoint_bytes == pytest.approx(4 << 20, rel=0.01)


async def test_a_new_leader_knows_the_room_that_blobs_take(store):
    sizes = [*range(100_000, 100_020), 300_000]
    async with leading(store) as term:
        names = await term.put_blobs(map(noise, sizes))
    async with leading(store) as term:
        await until(lambda: term.stored_bytes(set(names)) >= sum(sizes))
        assert term.stored_bytes(set(names)) < 1.01 * sum(sizes)


async def test_a_leader_is_not_deposed_by_a_namesake_at_another_address(store):
    looks = []

    async def is_gone(address):
        looks.append(address)
        return False

    patient = Timing(poll_s=0.02, silence_s=3600, silence_when_gone_s=0)
    async with leading(store) as first:
        moved = asyncio.create_task(campaign(store, "a", "http://elsewhere", timing=patient, is_gone=is_gone))
        await until(lambda: len(looks) > 2 or moved.done())
        await first.confirm()
        moved.cancel()


async def test_a_checkpoint_that_would_not_fit_waits_for_a_deletion(store):
    class Small:
        def __getattr__(self, name):
            return getattr(store, name)

        async def usage(self):
            return Usage(used_bytes=0, capacity_bytes=3 << 20)

    async with leading(Small()) as term:
        await until(lambda: term.usage)
        await term.commit({"large": noise(2 << 20)})
        await term._checkpoint_if_due()
        assert term._ledger.checkpointed_s == -math.inf
        await term.commit({"large": None})
        await until(lambda: math.isfinite(term._ledger.checkpointed_s))


async def test_a_restore_takes_no_room_for_the_values_that_stay(store):
    async with leading(store) as term:
        await term.commit({"stays": noise(200_000), "changes": b"old"})
        copy = await read_store(store)
        await term.commit({"changes": b"new", "goes": b"new"})
    await restore(store, copy)
    assert sum(map(len, (await store.scan(KeyRange.under("ledger/"))).values())) < 210_000
    assert await ledger_of(store) == copy.values


async def test_a_value_is_replaced_again_and_again_in_a_store_that_has_room_for_only_two_copies(store):
    class Small:
        def __getattr__(self, name):
            return getattr(store, name)

        async def usage(self):
            return Usage(used_bytes=0, capacity_bytes=5 << 19)

    async with leading(Small()) as term:
        await until(lambda: term.usage)
        await term.commit({"stays": b"", "goes": b"", "large": noise(1 << 20)})
        for mark in (b"a", b"b", b"c"):
            large = mark + noise(1 << 20)
            await asyncio.gather(term.commit({"large": large, "goes": None}), term.commit({"next": mark}))
            assert sum(map(len, (await store.scan(KeyRange.under("ledger/"))).values())) < 1_100_000
            expected = {"stays": b"", "large": large, "next": mark}
            assert (await read_store(store)).values == await term.load() == expected
    assert await ledger_of(store) == expected


async def test_a_new_leader_frees_the_room_of_a_checkpoint_that_was_never_finished(store):
    async with leading(store) as term:
        await term.commit({"stays": b"here"})
        kept = await store.scan(KeyRange.under("ledger/"))
        await term._fence.write(StoreWrite({f"ledger/{2:016}.whole/1": noise(1000)}))
    assert await ledger_of(store) == {"stays": b"here"}
    assert await store.scan(KeyRange.under("ledger/")) == kept
