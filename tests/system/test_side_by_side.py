"""Forks change no result and no error, whatever becomes of them."""

import errno
import os
import signal
import threading
from pathlib import Path

import pytest

from tasuki.system import side_by_side as module
from tasuki.system.side_by_side import in_threads, side_by_side
from tests.support.waiting import PATIENCE_S


def test_results_come_in_order_from_several_processes_of_which_none_is_left():
    results = list(side_by_side(lambda item: (item, os.getpid()), range(7), processes=3))
    assert [item for item, _ in results] == list(range(7))
    forks = {pid for _, pid in results} - {os.getpid()}
    assert len(forks) == 2
    assert not any(Path(f"/proc/{pid}").exists() for pid in forks)


def test_no_items_give_no_results():
    assert not list(side_by_side(abs, []))


def test_an_error_is_raised_in_its_turn():
    results = side_by_side(lambda item: 6 // item, [1, 2, 3, 0], processes=2)
    assert [next(results) for _ in range(3)] == [6, 3, 2]
    with pytest.raises(ZeroDivisionError):
        next(results)


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_the_share_of_a_fork_that_dies_or_hangs_is_done_all_the_same(monkeypatch, fate):
    monkeypatch.setattr(module, "LONGEST_WAIT_S", 0.1)
    caller = os.getpid()

    def work(item):
        if os.getpid() != caller:
            signal.raise_signal(fate)
        return -item

    assert list(side_by_side(work, [1, 2, 3], processes=3)) == [-1, -2, -3]


def test_a_share_for_which_no_fork_can_be_made_is_done_all_the_same(monkeypatch):
    def no_memory():
        raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

    monkeypatch.setattr(os, "fork", no_memory)
    assert list(side_by_side(abs, [-1, -2], processes=2)) == [1, 2]


def test_threads_work_beside_the_caller_and_their_results_come_in_order():
    together = threading.Barrier(2, timeout=PATIENCE_S)
    with in_threads(1) as mapper:
        assert mapper(lambda item: (together.wait(), item)[1], [1, 2]) == [1, 2]
        assert mapper(abs, []) == []


def test_the_caller_does_what_no_thread_has_begun():
    thread_has_begun, caller_has_gone_on = threading.Event(), threading.Event()

    def work(item):
        if item == "first":
            assert thread_has_begun.wait(PATIENCE_S)
        elif item == "slow":
            thread_has_begun.set()
            assert caller_has_gone_on.wait(PATIENCE_S)
        else:
            caller_has_gone_on.set()
        return item, threading.current_thread() is threading.main_thread()

    with in_threads(1) as mapper:
        assert mapper(work, ["first", "slow", "last"]) == [("first", True), ("slow", False), ("last", True)]
