"""A job that takes too long neither passes for finished, nor is run again on the leader's event loop."""

import contextlib
import os
import pickle
import signal
import threading
from types import SimpleNamespace

from tasuki.control.pool import worker
from tasuki.control.pool.mailbox import Mailbox, Pickled
from tasuki.errors import InputError
from tasuki.rollout import RouteBatch, reconciler
from tests.control.test_leader import server  # noqa: F401


def swallow_the_time_limit() -> str:
    with contextlib.suppress(Exception):  # As a rehearsal contains one deployment's faults.
        worker._give_up(signal.SIGPROF)
    return "no harm"


def test_a_job_that_contains_faults_cannot_swallow_its_time_limit():
    mailbox = Mailbox(os.memfd_create("request"))
    mailbox.write(Pickled(swallow_the_time_limit))
    reply = worker._reply_to_request_in(mailbox)
    assert isinstance(pickle.loads(b"".join(reply)), InputError)


async def test_what_the_routers_leave_out_is_routed_off_the_event_loop(server, monkeypatch):  # noqa: F811
    threads = []

    async def leave_out_b(_):
        return {"a": "routes"}

    def route(*_):
        threads.append(threading.current_thread())

    monkeypatch.setattr(server.leader.workers, "route", leave_out_b)
    monkeypatch.setattr(server.leader._reconciler, "is_under_way", lambda _: True)
    jobs = tuple(SimpleNamespace(deployment=name, run=route) for name in "ab")
    await server.leader._solve(reconciler.Solve(-(1 << 30), RouteBatch({}, jobs), None))
    assert len(threads) == 1
    assert threads != [threading.current_thread()]
