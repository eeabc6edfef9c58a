"""A worker that is given up while it starts costs the others nothing. One that cannot start is noticed."""

import asyncio
import os
import subprocess
import sys
import threading
from contextlib import closing
from multiprocessing.process import BaseProcess
from types import SimpleNamespace

import pytest

from tasuki.control.pool.worker import Worker
from tasuki.control.pool.workers import Workers
from tasuki.errors import UnavailableError
from tests.support.cluster import FABRIC
from tests.support.waiting import PATIENCE_S, until


async def test_a_start_that_is_cancelled_still_has_its_socket_to_hand_over():
    has_begun, may_go_on, descriptors = threading.Event(), threading.Event(), []

    def process(*, args, **_):
        def start():
            has_begun.set()
            may_go_on.wait(PATIENCE_S)
            descriptors.append(args[0].fileno())

        return SimpleNamespace(start=start)

    job = asyncio.create_task(Worker(SimpleNamespace(Process=process), os.getpid).run(os.getpid))
    await until(has_begun.is_set)
    job.cancel()
    await asyncio.wait([job])
    may_go_on.set()
    await until(lambda: descriptors)
    assert descriptors[0] >= 0


async def test_workers_know_when_none_starts_and_when_one_does_again(monkeypatch):
    def start_with_no_memory(_process):
        raise OSError("Cannot allocate memory")

    with monkeypatch.context() as patch:
        patch.setattr(BaseProcess, "start", start_with_no_memory)
        workers = Workers(FABRIC, preload=[], splitters=2)
        with pytest.raises(UnavailableError, match="allocate memory"):
            await workers.run(os.getpid, None)
        assert not await workers.can_be_started()
    with closing(workers):
        assert await workers.can_be_started()


WITH_NO_TEMPORARY_FOLDER = """
import asyncio, multiprocessing, os, tempfile
from tasuki.control.pool.worker import Worker

tempfile.tempdir = "/dev/null/full"
asyncio.run(Worker(multiprocessing.get_context("forkserver"), os.getpid).run(os.getpid))
"""


def test_a_worker_starts_though_nothing_can_be_made_in_the_temporary_folder():
    """It takes a new process, since this one's fork server may be running already."""
    command = [sys.executable, "-c", WITH_NO_TEMPORARY_FOLDER]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert ended.returncode == 0, ended.stderr
