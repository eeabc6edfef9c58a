"""The fork in which a switch parses: it answers, holds nothing of the switch's, and goes."""

import multiprocessing
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from tasuki import priorities
from tasuki.emulator import LoaderSlots
from tasuki.emulator.device import loading
from tasuki.emulator.device.worker import Loader
from tasuki.errors import InputError, UnavailableError

LONG_S = 600


def die():
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.fixture
def loader():
    lingering = Loader(LONG_S)
    yield lingering
    with pytest.raises(UnavailableError):
        lingering.run(die)


def test_the_steps_of_a_change_run_in_one_other_process(loader):
    assert os.getpid() != loader.run(os.getpid) == loader.run(os.getpid)


def test_a_refusal_reaches_the_switch(loader):
    with pytest.raises(InputError, match="program"):
        loader.run(loading.segment_image, b"{}")


def test_a_link_that_the_switch_closes_is_closed(loader):
    near, far = socket.socketpair()
    with far:
        loader.run(os.getpid)
        near.close()
        assert far.recv(1, socket.MSG_DONTWAIT) == b""


def test_a_loader_that_died_fails_one_step_and_is_replaced(loader):
    with pytest.raises(UnavailableError):
        loader.run(die)
    assert loader.run(abs, -1) == 1


@pytest.mark.timeout(60)
def test_a_loader_that_hangs_is_given_up():
    with pytest.raises(UnavailableError):
        Loader(0, longest_step_s=0.05).run(signal.raise_signal, signal.SIGSTOP)


@pytest.mark.timeout(60)
def test_an_idle_loader_leaves_no_process():
    process = Path("/proc", str(Loader(0).run(os.getpid)))
    while process.exists():
        time.sleep(0.01)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("ending", ["it takes another step", "it is killed"])
def test_a_switch_waits_for_the_last_slot_until_its_holder_is_done(ending):
    slots, (near, far) = LoaderSlots(1), multiprocessing.Pipe()

    def hold() -> None:
        loader = Loader(LONG_S, slots=slots)
        far.send(loader.run(abs, -1))
        far.recv()
        while True:
            loader.run(abs, -1)
            time.sleep(2)

    holder = multiprocessing.get_context("fork").Process(target=hold, daemon=True)
    holder.start()
    with ThreadPoolExecutor(1) as pool, near, far:
        try:
            assert near.recv() == 1
            waiting = pool.submit(Loader(0, slots=slots).run, abs, -2)
            assert wait([waiting], timeout=1).not_done
            holder.kill() if ending == "it is killed" else near.send(None)
            assert waiting.result(timeout=30) == 2
        finally:
            holder.kill()
            holder.join()


_open_when_it_stepped_back: list[str] = []


def _descriptors_then() -> list[str]:
    return _open_when_it_stepped_back


def test_a_loader_closes_its_switchs_sockets_before_it_lowers_its_priority(loader, monkeypatch):
    with socket.socket() as link:
        path = f"/proc/self/fd/{link.fileno()}"

        def become_loader() -> None:
            _open_when_it_stepped_back.extend(filter(os.path.lexists, [path]))

        monkeypatch.setattr(priorities, "become_loader", become_loader)
        assert loader.run(_descriptors_then) == []
