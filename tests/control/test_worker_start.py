"""A worker that is given up while it starts costs the others nothing."""

import asyncio
import os
import threading
from types import SimpleNamespace

from tasuki.control.worker import Worker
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
