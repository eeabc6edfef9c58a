"""A change whose loader dies, or cannot be forked, is sent again."""

import errno
import os
import signal

import pytest

from tasuki.emulator.device import loading
from tasuki.emulator.loader import Loader, own_loader
from tests.control.domain.rig import bank, nodes_in_this_process

STEPS = [loading.segment_needs, loading.segment_image, loading.bank_image, loading.fit_together]


@pytest.fixture
async def rig():
    async with nodes_in_this_process() as running:
        yield running


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def no_memory():
    raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))


@pytest.mark.parametrize("can_fork", [True, False])
async def test_a_switch_recovers_from_the_loss_of_its_loader_at_every_step(
    leader, hosts, monkeypatch, can_fork
):
    run, unharmed = Loader.run, set(STEPS)

    def run_failing_once(loader, segment, work, *arguments):
        if work not in unharmed:
            return run(loader, segment, work, *arguments)
        unharmed.remove(work)
        if can_fork:
            return run(loader, segment, die)
        with pytest.MonkeyPatch.context() as patch, own_loader() as not_yet_started:
            patch.setattr(os, "fork", no_memory)
            return run(not_yet_started, segment, work, *arguments)

    monkeypatch.setattr(Loader, "run", run_failing_once)
    await leader.deploy(1, bank(11), hosts.address)
    assert await hosts.pass_through() == [11]
    await leader.deploy(2, bank(12), hosts.address)
    assert not unharmed
    assert not any(report and report.rejected for report in leader.history["s0"])
