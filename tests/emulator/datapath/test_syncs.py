"""Nothing shows a register's write before a disk has it, unless the disk stalls."""

import contextlib
import os

import pytest

from tasuki.emulator.engine import Cells, NativeLoop, read_ring
from tasuki.emulator.node.register_log import files
from tasuki.emulator.node.register_log.syncer import EVERYTHING
from tasuki.forwarding import Delivery
from tasuki.forwarding.fast_path import SyncSignals
from tasuki.forwarding.machine.registers.copies import RegisterCopies
from tasuki.forwarding.machine.registers.gates import STALLED_TICKS
from tasuki.forwarding.machine.traffic.marks import Marks
from tests.emulator.datapath.test_fast_path import RingLog
from tests.emulator.datapath.test_histories import CONTROLLERS_CELL, SEEDS, History, with_each_pacing
from tests.emulator.datapath.wired import UNTIMED, WiredScene
from tests.support.graphs import COUNT, alone, stateful


class SlowLog(RingLog):
    """It syncs only when the test says so. `on_disk` has the cells that would then outlast the power."""

    def __init__(self):
        super().__init__(1 << 20)
        position, rest_s = memoryview(bytearray(8)).cast("Q"), memoryview(bytearray(8)).cast("d")
        self.signals = SyncSignals(position, rest_s, os.eventfd(0), os.eventfd(0))
        self.on_disk, self.stalls, self._callbacks, self._synced = {}, 0, [], 0
        self._copies = RegisterCopies(Cells, Cells, Marks(NativeLoop(48)))

    def __del__(self):
        os.close(self.signals.wanted)
        os.close(self.signals.published)

    @property
    def end(self):
        return files.end_of(self.ring)

    def holds_up(self, position):
        return position > self.signals.position[0]

    def note_stall(self):
        self.signals.position[0], self.stalls = EVERYTHING, self.stalls + 1

    def after_sync(self, callback):
        self._callbacks.append(callback)

    def sync(self):
        """Say whether there was anything to do."""
        stream = memoryview(self._moved + read_ring(self.ring)[1])[self._synced :]
        self._copies.recover((), files._records(self._synced, stream), is_log_whole=True)
        self.on_disk = copy.cells.nonzero() if (copy := self._copies.by_id.get(COUNT.id)) else {}
        callbacks, self._callbacks = self._callbacks, []
        self.signals.position[0] = self._synced = self.end
        for callback in callbacks:
            callback()
        return bool(stream or callbacks)


def sync(scene, name):
    scene.pump(name)  # A callback comes in a turn, which begins with the datapath's events.
    has_synced = scene.logs[name].sync()
    scene.pump(name)
    scene.pump(name)
    return has_synced


class SlowHistory(History):
    """Its disks sync at random, but always before a tick, so that none stalls."""

    def __init__(self, seed, pacing):
        super().__init__(seed, pacing, {name: SlowLog() for name in "abcd"})

    def traffic(self, packets):
        for _ in range(packets):
            super().traffic(1)
            if self.rng.random() < 0.5:
                sync(self, self.rng.choice("abcd"))

    def run(self, rng=None, **limit):
        super().run(rng, **limit)
        while not limit and any([sync(self, name) for name in self.logs]):  # noqa: C419
            super().run(rng)

    def tick(self, name):
        if name in self.logs:
            sync(self, name)
        super().tick(name)

    def on_any_disk(self, cell):
        return max(log.on_disk.get(cell, 0) for log in self.logs.values())

    def _heed(self, name, notice):
        before = len(self.delivered)
        super()._heed(name, notice)
        if isinstance(notice, Delivery) and not any(log.stalls for log in self.logs.values()):
            assert all(each.count <= self.on_any_disk(each.flow) for _, each in self.delivered[before:])
            assert max(self.confirmed, default=0) <= self.on_any_disk(CONTROLLERS_CELL)


@with_each_pacing
@pytest.mark.parametrize("seed", SEEDS[::2])
def test_through_edits_a_disk_has_each_shown_write_and_no_packet_is_lost_or_overtaken(seed, pacing):
    with contextlib.closing(SlowHistory(seed, pacing)) as history:
        history.live_through(history.edit, *[history.raise_a_cell, history.take_a_turn] * 2)
        assert history.counts("tenant") == {"entered": history.sent, "delivered": history.sent}
        assert all(each.count == n for flow in history.flows() for n, each in enumerate(flow, 1))
        assert history.confirmed == list(range(1, len(history.confirmed) + 1))


@with_each_pacing
@pytest.mark.parametrize("seed", SEEDS[::2])
def test_through_cuts_a_disk_has_each_shown_write(seed, pacing):
    with contextlib.closing(SlowHistory(seed, pacing)) as history:
        history.live_through(history.cut_a_link, history.cut_off_a_switch, history.raise_a_cell, history.heal)
        history.traffic(20)
        history.heal()
        assert len([packet for _, packet in history.delivered if packet.number >= history.sent - 20]) == 20


def send(scene, packets):
    for _ in range(packets):
        scene.send_one()
        scene.run()


@pytest.mark.parametrize("pacing", [None, UNTIMED], ids=["python", "native"])
@pytest.mark.parametrize("routes", [alone, stateful])
def test_packets_and_digests_wait_for_the_owners_disk(routes, pacing):
    logs = {"b": SlowLog()}
    with contextlib.closing(WiredScene(routes(1, "b"), pacing=pacing, has_digests=True, logs=logs)) as scene:
        for shown in range(5):
            send(scene, 1)
            scene.nodes["b"].withhold_digests()
            assert (len(scene.delivered), scene.rings["b"][0].empty()[0]) == (shown, [])
            sync(scene, "b")
            scene.run()
            scene.nodes["b"].withhold_digests()
            assert (len(scene.delivered), len(scene.rings["b"][0].empty()[0])) == (shown + 1, 1)


def test_waiting_for_the_disk_takes_no_message_to_python():
    with contextlib.closing(WiredScene(stateful(1, "b"), logs={"b": (log := SlowLog())})) as scene:
        for number in range(10):
            if number == 3:
                scene.heard.clear()
                appends = log.appends_by_python
            send(scene, 1)
            sync(scene, "b")
            scene.run()
        assert (len(scene.delivered), scene.heard, log.appends_by_python) == (10, {}, appends)
        assert os.eventfd_read(log.signals.wanted) >= 7


@pytest.mark.parametrize("pacing", [None, UNTIMED], ids=["python", "native"])
@pytest.mark.parametrize("routes", [alone, stateful])
def test_a_disk_that_stalls_is_not_waited_for_until_it_has_synced(routes, pacing):
    with contextlib.closing(WiredScene(routes(1, "b"), pacing=pacing, logs={"b": SlowLog()})) as scene:
        send(scene, 3)
        for _ in range(STALLED_TICKS):
            scene.nodes["b"].stamp(COUNT.id)  # This reclaims the holder, whose own ticks are real time.
            scene.tick_all()
        send(scene, 3)
        assert (len(scene.delivered), scene.logs["b"].stalls) == (6, 1)
        sync(scene, "b")
        send(scene, 1)
        assert len(scene.delivered) == 6
