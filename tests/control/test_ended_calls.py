"""Only a request that is being answered holds a state, and an ended call leaves nothing to be collected.

An orchestrator stands still while it collects old cycles, and any tenant can end calls by the thousand.
"""

import asyncio
import contextlib
import contextvars
import gc
import socket
import sys
import weakref
from collections import Counter
from dataclasses import replace

import httpx
import pytest

from tasuki.control.http.context import ServerContext
from tasuki.control.http.server import create_app
from tasuki.control.leading.leader import Leader
from tasuki.control.p4runtime import P4RuntimeServer
from tasuki.control.pool.workers import Workers
from tasuki.control.settings import OrchestratorSettings
from tasuki.emulator.engine import Segment
from tasuki.place import Network
from tasuki.rollout import Situation, State
from tasuki.store import campaign, open_store
from tasuki.system.collector import collector_paused
from tasuki.wire.directory import Address, Directory
from tests.control.test_leader import ASLEEP
from tests.rollout.scenario import Scenario
from tests.support.keyrings import keyring
from tests.support.p4runtime import document
from tests.support.waiting import until

IS_THE_LEADERS_OWN_WORK = contextvars.ContextVar("is the leader's own work", default=False)
STREAMS = 20
CONTROLLER = """
import contextlib, os, sys, grpc
from tests.support.p4runtime import Controller

address, streams, ending = sys.argv[1:]
metadata = {"authorization": "Bearer token", "tasuki-deployment": "a"}
for _ in range(int(streams)):
    with Controller(address, metadata=metadata.items()) as controller:
        controller.send(arbitration={"device_id": 1})
        controller.receive()
        if ending == "stays open":
            input("open\\n")
        elif ending == "is cancelled":
            controller._stream.cancel()
        elif ending != "loses its connection":
            if ending == "fails":
                controller.send(arbitration={"device_id": 7})
            else:
                controller._requests.put(None)
            with contextlib.suppress(grpc.RpcError):
                list(controller._stream)
# A usual exit freezes gRPC's threads. One may hold the stream's lock, for which its finalizer then waits.
os._exit(0)
"""


@pytest.fixture
def silent_controller():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Address(*listener.getsockname())


@pytest.fixture
async def server(tmp_path, silent_controller):
    """A leader with one deployment and no nodes."""
    cluster = Scenario()
    cluster.deploy("a", "x")
    fabric = cluster.fabric
    directory = Directory({}, {"c": silent_controller}, {"a": Address("127.0.0.1", 2)}, keyring())
    settings = OrchestratorSettings("a", fabric, directory, f"sqlite:{tmp_path / 'db'}", Segment)
    async with open_store(settings.store_url) as store:
        term = await campaign(store, "a", "127.0.0.1:2", timing=ASLEEP)
        with contextlib.closing(Workers(fabric, preload=[], splitters=2)) as workers:
            context = ServerContext(settings, store)
            context.leader = Leader(term, Network(fabric), settings, workers, cluster.leader.state, {})
            body = document(1)
            context.leader.blobs.get = lambda _: asyncio.sleep(0, body)  # A scenario stores no documents.
            (own_work := contextvars.Context()).run(IS_THE_LEADERS_OWN_WORK.set, True)
            running = asyncio.create_task(context.leader.run(), context=own_work)
            yield context
            running.cancel()
            await asyncio.gather(running, return_exceptions=True)
        await term.resign()


@pytest.fixture
def states(server, monkeypatch) -> weakref.WeakValueDictionary[int, State]:
    """The states that the leader has handed to calls, and that somebody still holds."""
    held, situation = weakref.WeakValueDictionary(), server.leader.situation

    def noted() -> Situation:
        if IS_THE_LEADERS_OWN_WORK.get():
            return situation()
        state = server.leader.state.draft()
        return replace(situation(), state=held.setdefault(id(state), state))

    monkeypatch.setattr(server.leader, "situation", noted)
    return held


def serves_a_stream(task: asyncio.Task) -> bool:
    return task.get_coro().__qualname__ in ("request_handler", "Listening._run")


@contextlib.asynccontextmanager
async def controller_of(server, streams: int, ending: str):
    """It has a process of its own, so that all garbage in this process is the server's."""
    p4runtime, connections = P4RuntimeServer(server), []

    def connect():
        connections.append(None)
        return p4runtime.new_connection(lambda: None, connections.pop)

    async with await asyncio.get_running_loop().create_server(connect, "127.0.0.1") as listener:
        address = "{}:{}".format(*listener.sockets[0].getsockname())
        command = sys.executable, "-c", CONTROLLER, address, str(streams), ending
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
        try:
            yield process
        finally:
            await process.communicate(b"\n")
        assert process.returncode == 0
        await until(lambda: not connections and not any(map(serves_a_stream, asyncio.all_tasks())))
        await asyncio.sleep(0)  # The last task's callbacks run.


def garbage() -> Counter[str]:
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        gc.collect()
        return Counter(type(each).__qualname__ for each in gc.garbage)
    finally:
        gc.set_debug(0)
        gc.garbage.clear()


async def test_an_open_stream_holds_no_state(server, states):
    async with controller_of(server, 1, "stays open") as process:
        assert await process.stdout.readline() == b"open\n"
        assert not states


@pytest.mark.parametrize("ending", ["is cancelled", "loses its connection", "fails", "is finished"])
async def test_a_stream_leaves_no_cycles_when_it(server, ending):
    gc.collect()
    with collector_paused():
        async with controller_of(server, STREAMS, ending):
            pass
        left = garbage()
    assert not left.keys() & {"Controller", "RequestContext", "Stream", "H2Connection", "Encoder", "Relay"}


@pytest.mark.parametrize("path", ["/v1/tenants", "/v1/deployments/none/routes"])
async def test_a_connection_that_keeps_its_last_request_holds_no_state(server, states, path):
    app, scopes = create_app(server), []

    async def keeping(scope, receive, send):
        scopes.append(scope)
        await app(scope, receive, send)

    async with httpx.AsyncClient(transport=httpx.ASGITransport(keeping), base_url="http://leader") as client:
        await client.get(path, headers={"Authorization": "Bearer token"})
    gc.collect()
    assert "context" in scopes[0]
    assert not states
