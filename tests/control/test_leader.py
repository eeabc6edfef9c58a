"""The shell around the reconciler, on a real store: it speaks only for as long as the store says it leads."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import httpx
import msgspec
import pytest

from tasuki.control.health import HealthChecks
from tasuki.control.http.context import ServerContext
from tasuki.control.http.server import create_app
from tasuki.control.leading.leader import Leader
from tasuki.control.persistence import ledger
from tasuki.control.pool.workers import Workers
from tasuki.control.settings import OrchestratorSettings
from tasuki.emulator.engine import Segment
from tasuki.place import Network
from tasuki.rollout import Freshness, RouteBatch, State, reconciler
from tasuki.store import campaign, open_store
from tasuki.store.election import Timing, bid
from tasuki.store.fence import HEAD_KEY
from tasuki.system.private_files import replace_file
from tasuki.wire.directory import Address, Directory
from tasuki.wire.keyring import Keys
from tests.support.cluster import FABRIC
from tests.support.keyrings import keyring_in
from tests.support.waiting import until

ASLEEP = Timing(heartbeat_s=3600)
"""A leader that was paused has had no heartbeat to tell it that it is deposed."""
TENANT = {"vnis": [{"first": 1, "last": 9}]}


@pytest.fixture
async def server(tmp_path):
    keyring = keyring_in(tmp_path / "keys", b"secret")
    directory = Directory({}, {"c": Address("127.0.0.1", 1)}, {"a": Address("127.0.0.1", 2)}, keyring)
    settings = OrchestratorSettings("a", FABRIC, directory, f"sqlite:{tmp_path / 'db'}", Segment)
    async with open_store(settings.store_url) as store:
        term = await campaign(store, "a", "127.0.0.1:2", timing=ASLEEP)
        with contextlib.closing(Workers(FABRIC, preload=[], splitters=2)) as workers:
            context = ServerContext(settings, store)
            context.leader = Leader(term, Network(FABRIC), settings, workers, State(), {})
            running = asyncio.create_task(context.leader.run())
            yield context
            running.cancel()
            await asyncio.gather(running, return_exceptions=True)
        await term.resign()


@pytest.fixture
async def http(server):
    transport = httpx.ASGITransport(create_app(server))
    headers = {"Authorization": "Bearer token"}
    async with httpx.AsyncClient(transport=transport, base_url="http://leader", headers=headers) as client:
        yield client


async def test_with_no_controller_counts_are_given_only_to_a_caller_who_allows_stale_ones(
    server, http, monkeypatch
):
    monkeypatch.setattr("tasuki.control.leading.leader.LONGEST_READ_WAIT_S", 0)
    began_s = time.monotonic() - 60
    server.leader._freshness = Freshness(began_s, server.leader.fleet.heard_until_s, server.leader._damage)
    assert (await http.get("/v1/deployments")).status_code == 503
    assert (await http.get("/v1/drops")).status_code == 503
    assert (await http.get("/v1/deployments?allow_stale=true")).status_code == 200
    assert (await http.get("/v1/deployments/none?allow_stale=true")).status_code == 404


async def test_a_stop_that_outlasts_its_deadline_is_answered_and_goes_on(server, http, monkeypatch):
    monkeypatch.setattr("tasuki.control.http.routes.cluster._STOP_ANSWERS_WITHIN_S", 0)
    answer = await http.post("/v1/cluster/stop")
    assert answer.status_code == 503
    assert "not all is saved" in answer.json()["detail"]
    assert server.leader.is_busy or server.leader.state.stop


async def test_a_deposed_leader_answers_nothing(server, http):
    assert (await http.get("/v1/tenants")).status_code == 200
    successor = await bid(server.store, await server.store.get(HEAD_KEY), "b", "127.0.0.1:3")
    assert (await http.get("/v1/tenants")).status_code == 503
    await successor.resign()


async def test_a_change_is_answered_and_shown_only_once_the_store_has_it(server, http, monkeypatch):
    term, has_answered = server.leader.term, asyncio.Event()
    commit = term.commit

    async def slow_commit(changes):
        await has_answered.wait()
        await commit(changes)

    monkeypatch.setattr(term, "commit", slow_commit)
    putting = asyncio.create_task(http.put("/v1/tenants/acme", json=TENANT))
    assert not (await asyncio.wait([putting], timeout=1))[0]
    assert (await http.get("/v1/tenants")).json() == []
    has_answered.set()
    assert (await putting).status_code == 200
    assert "acme" in ledger.load_state(await term.load()).tenants


async def test_a_part_that_is_down_is_shown_while_a_silent_peer_is_still_being_asked(server, monkeypatch):
    monkeypatch.setattr("tasuki.control.health.LOOK_EVERY_S", 0.01)
    silent_store = SimpleNamespace(silent_members=lambda _: asyncio.Event().wait())
    health = HealthChecks(server.leader, silent_store, server.settings)
    watching = asyncio.create_task(health.run())
    try:
        await until(lambda: "c" in health.failures)
    finally:
        watching.cancel()
        await asyncio.gather(watching, return_exceptions=True)


async def test_the_routes_of_a_step_that_was_dropped_are_not_worked_out_beside_the_repair(server):
    asked = []
    job = SimpleNamespace(deployment="a", run=lambda *_: asked.append(1))
    await server.leader._solve(reconciler.Solve(-(1 << 30), RouteBatch({}, (job,)), None))
    assert not asked


async def test_a_tenants_token_takes_more_than_the_store_and_the_operators_token(server, http, monkeypatch):
    """The same salt and the same operator's token stand for a backup and its thief."""
    monkeypatch.setattr("secrets.token_hex", lambda _: "salt")

    async def token_of(name, vni, key):
        wanted = {"vnis": [{"first": vni, "last": vni}]}
        answer = await http.put(f"/v1/tenants/{name}", json=wanted, headers={"Idempotency-Key": key})
        return answer.json()["token"]

    keys_file, first = server.settings.directory.keyring.source, await token_of("acme", 1, "one")
    assert await token_of("other", 2, "another") != first
    keyring_in(keys_file, b"new", b"secret")
    assert await token_of("acme", 1, "one") == first
    keyring_in(keys_file, b"new")
    assert await token_of("acme", 1, "one") != first


async def test_a_named_token_expires_by_the_leaders_clock_and_its_end_is_stored(server, http, monkeypatch):
    def set_time_of_day(ahead_s):
        clocks = SimpleNamespace(time=lambda: time.time() + ahead_s, monotonic=time.monotonic)
        monkeypatch.setattr("tasuki.control.leading.leader.time", clocks)

    async def made(name, lifetime_s):
        token = (await http.put(f"/v1/tokens/{name}", json={"lifetime_s": lifetime_s})).json()["token"]
        return {"Authorization": f"Bearer {token}"}

    used = await made("used", 1000)
    await made("unused", 3000)
    set_time_of_day(2000)
    assert (await http.get("/v1/caller", headers=used)).status_code == 401
    assert list(ledger.load_state(await server.leader.term.load()).named_tokens) == ["operator/unused"]
    set_time_of_day(4000)
    await until(lambda: not server.leader.state.named_tokens)
    set_time_of_day(0)
    assert (await http.get("/v1/caller", headers=used)).status_code == 401


async def test_with_no_leader_files_that_may_have_missed_a_rotation_admit_no_token(server, http, monkeypatch):
    monkeypatch.setattr("tasuki.control.leading.leader.LONGEST_READ_WAIT_S", 0)
    leader, server.leader = server.leader, None
    assert (await http.get("/metrics?local=true")).status_code == 200
    server.settings.directory.orchestrators["b"] = Address("127.0.0.2", 2)
    assert (await http.get("/metrics?local=true")).status_code == 503
    server.leader = leader  # It accepts the token, although it has no nodes' counts to show.
    monkeypatch.setattr(leader._freshness, "is_behind", lambda *_, **__: True)
    assert "counts are not yet up to date" in (await http.get("/metrics?local=true")).text
    server.leader = None
    assert (await http.get("/metrics?local=true")).status_code == 200


async def test_an_operators_token_that_was_refused_stays_ended_whatever_files_the_leader_has(server, http):
    async def accepted_with(*numbers, cluster="ours"):
        keys = Keys((b"secret",), tuple(f"{cluster}{n}" for n in numbers), numbers, cluster)
        replace_file(server.settings.directory.keyring.source, msgspec.json.encode(keys))
        headers = {each: {"Authorization": f"Bearer {each}"} for each in ("ours1", "ours2", "ours3", "next1")}
        return [each for each in headers if (await http.get("/v1/tenants", headers=headers[each])).is_success]

    assert await accepted_with(2, 1) == ["ours1", "ours2"]
    assert await accepted_with(2) == ["ours2"]
    assert ledger.load_state(await server.leader.term.load()).operator_tokens["ours"].number == 2
    assert await accepted_with(1, 2) == await accepted_with(1) == ["ours2"]
    assert await accepted_with(1, 3) == ["ours2", "ours3"]
    assert await accepted_with(3) == await accepted_with(1) == await accepted_with(2) == ["ours3"]
    assert await accepted_with(1, cluster="next") == ["next1"]  # As after a restore onto a new cluster.
