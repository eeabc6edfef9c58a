"""Writes, edits, undos and deletions that race each other, put in order by holding a compile back."""

import asyncio
import contextlib
import itertools
import json
import time
from dataclasses import dataclass, replace
from functools import partial
from types import SimpleNamespace

import httpx
import pytest
from finsy.proto import p4r
from grpclib.exceptions import GRPCError

from tasuki import p4
from tasuki.control.compiling.builds import compile_version
from tasuki.control.http.context import ServerContext
from tasuki.control.http.server import create_app
from tasuki.control.inspection import arrays
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.merging import Merging
from tasuki.control.leading.submitting import submit
from tasuki.control.p4runtime import streams
from tasuki.control.p4runtime.switch import Controllers, TenantSwitch
from tasuki.control.pool.workers import Workers
from tasuki.control.settings import OrchestratorSettings
from tasuki.control.tenants import entries
from tasuki.emulator.engine import Segment
from tasuki.entries import TableEntry, Update, Verb
from tasuki.entries.items import decode_changes
from tasuki.errors import NotFoundError, UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import Network, first_limits
from tasuki.rollout import CompileJob, Requester, State, Submission, intent
from tasuki.rollout.admitting.fitting import Fitter
from tasuki.rollout.admitting.submissions import Subject
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tasuki.rollout.model.inheritance import inheritance_of_next
from tasuki.store import campaign, open_store
from tasuki.values.digests import digest
from tasuki.wire.directory import Address, Directory
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S
from tasuki.writes import DeploymentWrites, Repeatable, Write, compact
from tasuki.writes.deployment import KEPT_RECEIPTS
from tasuki.writes.log import StoredWrites
from tasuki.writes.writer import Compact
from tests.control.test_leader import ASLEEP
from tests.p4runtime.one_register import Form
from tests.support import externs
from tests.support.cluster import FABRIC
from tests.support.keyrings import keyring
from tests.support.p4runtime import document
from tests.support.programs import replicating, samples
from tests.support.programs.lab import OLD_RULE, Shape, route, rule
from tests.support.programs.large_tables import large_program
from tests.support.programs.large_tables import rows as large_rows
from tests.support.waiting import until

PATH = "/v1/deployments/app"
PLAIN, NO_OLD_RULE = Shape(), Shape(has_old_rule=False)


async def holds_always(_release) -> None:
    """No edit here moves a key or a parameter of the rows that are written."""


class HeldWorkers(Workers):
    """While it `holds`, a compile waits before it begins."""

    def __init__(self) -> None:
        super().__init__(FABRIC, preload=[], splitters=2)
        self.holds, self.held, self.compiles = False, 0, 0

    async def run(self, job, tenant, **options):
        if getattr(job, "func", None) is compile_version:
            self.held, self.compiles = self.held + 1, self.compiles + 1
            await until(lambda: not self.holds)
            self.held -= 1
        return await super().run(job, tenant, **options)


@dataclass
class App:
    """A leader with no nodes, so that versions are acknowledged and never go live."""

    leader: Leader
    http: httpx.AsyncClient

    async def put(self, keys: dict, *, path: str = PATH, method: str = "PUT", key: str | None = None):
        headers = {"Idempotency-Key": key} if key else {}
        return await self.http.request(method, path, content=document(100, **keys), headers=headers)

    async def write(self, *, key: str | None = None, **sections) -> httpx.Response:
        headers = {"Idempotency-Key": key} if key else {}
        return await self.http.post(f"{PATH}/entries", json=sections, headers=headers)

    async def rows(self) -> list[dict]:
        return (await self.http.get(f"{PATH}/entries")).json()["table_entries"]

    async def begin(self, request) -> asyncio.Task:
        """Start a request, and return once it is about to be compiled."""
        self.leader.workers.holds = True
        task = asyncio.create_task(request)
        await until(lambda: self.leader.workers.held)
        return task

    async def let_in(self, request) -> asyncio.Task:
        """Start a request, and give it the time to get as far as it can. It may have to wait."""
        task = asyncio.create_task(request)
        await asyncio.wait([task], timeout=1)
        return task

    def go_on(self) -> None:
        self.leader.workers.holds = False

    async def write_session(self):
        (row,) = p4.rows_for(p4.CloneSession(1, (p4.GroupReplica(2),)), [p4.INGRESS_SESSIONS]).values()
        entry = TableEntry(p4.INGRESS_SESSIONS, row.match, calls=row.calls)
        return await self.leader.entries.write("app", [Update(Verb.INSERT, entry)], Write(()), holds_always)


@pytest.fixture
async def app(tmp_path):
    directory = Directory({}, {"c": Address("127.0.0.1", 1)}, {"a": Address("127.0.0.1", 2)}, keyring())
    settings = OrchestratorSettings("a", FABRIC, directory, f"sqlite:{tmp_path / 'db'}", Segment)
    async with open_store(settings.store_url) as store:
        term = await campaign(store, "a", "127.0.0.1:2", timing=ASLEEP)
        with contextlib.closing(HeldWorkers()) as workers:
            context = ServerContext(settings, store)
            context.leader = Leader(term, Network(FABRIC), settings, workers, State(), {})
            running = asyncio.create_task(context.leader.run())
            transport, headers = httpx.ASGITransport(create_app(context)), {"Authorization": "Bearer token"}
            async with httpx.AsyncClient(transport=transport, base_url="http://a", headers=headers) as http:
                yield App(context.leader, http)
            running.cancel()
            await asyncio.gather(running, return_exceptions=True)
        await term.resign()


def cloning(wide_bits: int, **keys) -> dict:
    """Return a program whose clone from ingress must keep `wide_bits` bits, and whose ingress must be cut."""
    wide = p4.Field("wide", "bits")
    ingress = [p4.Assign(p4.EGRESS_SPEC, p4.Const(2)), replicating.request(replicating.CLONE)]
    egress = [p4.Assign(samples.OUT, wide), replicating.request(replicating.CLONE)]
    source = replicating.simple_program(ingress, egress)
    headers = {**source.headers, "wide": samples.header("wide", bits=wide_bits)}
    program = json.loads(replicating.document(replace(source, headers=headers)))
    return {"program": program, "p4info": None, "cpu_port": None, **keys}


def special_kinds(*members: int) -> dict:
    return {"value_set_entries": [{"value_set": "Parse.special_kinds", "members": members}]}


async def test_the_first_write_since_an_edit_outlasts_an_undo_that_it_races(app):
    await app.put(PLAIN.keys(route(1, 11)))
    await app.put(NO_OLD_RULE.keys(route(1, 66)))
    undoing = await app.begin(app.http.post(f"{PATH}/versions/1/restore"))
    writing = await app.let_in(app.write(insert=[route(2, 22)]))
    app.go_on()
    assert ((await undoing).status_code, (await writing).status_code) == (200, 200)
    assert await app.rows() == [route(1, 11), route(2, 22)]


async def test_an_undo_that_waited_behind_a_deletion_does_not_bring_the_deployment_back(app):
    await app.put(PLAIN.keys())
    editing = await app.begin(app.put(NO_OLD_RULE.keys()))
    undoing = await app.let_in(app.http.post(f"{PATH}/versions/1/restore"))
    assert (await app.http.delete(PATH)).status_code == 204
    app.go_on()
    await editing
    assert (await undoing).status_code == 404
    assert app.leader.state.named("app") is None


async def test_a_resume_lets_no_held_version_serve_ahead_of_an_edit_that_began_under_the_pause(app):
    """That edit goes on with the registers of the version that serves, which the held one might replace."""
    await app.put(PLAIN.keys())
    await app.http.post(f"{PATH}/pause")
    editing = await app.begin(app.put(NO_OLD_RULE.keys()))
    resuming = await app.let_in(app.http.post(f"{PATH}/resume"))
    was_still_paused = app.leader.state.named("app").paused
    app.go_on()
    assert ((await editing).status_code, (await resuming).status_code) == (200, 204)
    assert was_still_paused
    assert not app.leader.state.named("app").paused


async def test_an_edit_keeps_the_value_set_that_the_edit_ahead_of_it_fills(app):
    await app.put(externs.KEYS | {"entries": special_kinds(1)})
    filling = await app.begin(app.put(externs.KEYS | {"entries": special_kinds(2)}))
    keeping = await app.let_in(app.put(externs.KEYS | {"keep_entries": True}))
    app.go_on()
    assert [(await each).json()["version"] for each in (filling, keeping)] == [2, 3]
    body = await app.leader.blobs.get(list(app.leader.state.versions.values())[-1].document)
    assert json.loads(body)["entries"]["value_set_entries"][0]["members"] == [2]


async def test_a_write_must_fit_an_edit_whose_caller_has_given_up(app):
    await app.put(PLAIN.keys())
    editing = await app.begin(app.put(NO_OLD_RULE.keys(keep_entries=True)))
    editing.cancel()
    await asyncio.wait([editing])
    assert (await app.write(insert=[rule(1, OLD_RULE)])).status_code == 409
    app.go_on()
    await until(lambda: app.leader.state.named("app").version == 2)


async def test_a_write_beside_an_edit_that_takes_a_branch_is_kept(app):
    await app.put(PLAIN.keys(route(1, 5), rule(1, 7)))
    await app.write(delete=[route(1)])
    editing = await app.begin(app.put(Shape(has_const_routes=True).keys(keep_entries=True)))
    assert (await app.write(insert=[rule(2, 8)], modify=[rule(1, 9)])).status_code == 200
    app.go_on()
    assert (await editing).status_code == 200
    assert await app.rows() == [rule(1, 9), rule(2, 8)]


async def test_a_dry_run_refuses_no_write(app):
    await app.put(PLAIN.keys())
    planning = await app.begin(
        app.put(NO_OLD_RULE.keys(keep_entries=True), path=f"{PATH}/plan", method="POST")
    )
    assert (await app.write(insert=[rule(1, OLD_RULE)])).status_code == 200
    app.go_on()
    await planning


@pytest.mark.parametrize("is_racing", [False, True])
async def test_an_edit_is_refused_rather_than_leave_out_the_clones_of_a_written_session(app, is_racing):
    await app.put(cloning(8))
    if not is_racing:
        await app.write_session()
    editing = await app.begin(app.put(cloning(4096, keep_entries=True)))
    if is_racing:
        assert not (await app.write_session()).rejections
    app.go_on()
    assert (await editing).status_code == 409


async def test_a_version_that_is_split_again_keeps_its_clones(app):
    await app.put(cloning(8))
    state = app.leader.state
    build, (version,) = state.target(state.named("app")).build, state.versions.values()
    limits = replace(first_limits(app.leader.network, build.chain.service), carried_budget_bytes=0)
    job = CompileJob(
        version.deployment, "app", 1, version.document, limits, (build,), 0.2, may_keep_split=False
    )
    outcome = await app.leader.documents.compile(job, None, None)
    assert isinstance(outcome, Refusal)


async def test_a_repeated_edit_is_known_by_what_was_sent(app):
    await app.put(externs.KEYS)
    keeping = externs.KEYS | {"keep_entries": True}
    first = await app.put(keeping, key="k")
    await app.put(keeping | {"entries": special_kinds(5)})
    assert (await app.put(keeping, key="k")).json() == first.json()


async def test_a_repeated_write_is_known_though_it_no_longer_fits(app):
    await app.put(PLAIN.keys())
    first = await app.write(insert=[rule(1, OLD_RULE)], key="k")
    await app.write(delete=[rule(1)])
    await app.put(NO_OLD_RULE.keys(keep_entries=True))
    assert (await app.write(insert=[rule(1, OLD_RULE)], key="k")).json() == first.json()
    assert (await app.write(insert=[rule(2, 5)], key="k")).status_code == 422


async def test_new_entries_get_new_segments_if_a_racing_write_takes_their_room(app):
    def segments() -> set[str]:
        state = app.leader.state
        return {segment.id for segment in state.target(state.named("app")).chain.segments}

    await app.put(PLAIN.keys(*(rule(key) for key in range(3))))
    before = segments()
    await app.write(insert=[route(1)])
    editing = await app.begin(app.put(PLAIN.keys(*(rule(key) for key in range(5, 8)))))
    assert (await app.write(insert=[rule(key) for key in range(10, 15)])).status_code == 200
    app.go_on()
    assert (await editing).json()["discarded_rows"] == 0
    assert segments() != before


async def test_a_streams_watchers_read_on_while_the_tenant_is_over_its_read_rate(app):
    def list_millions(view) -> None:
        view.listed = 10**7

    await app.put(PLAIN.keys(route(1, 11)))
    await app.leader.entries.read("app", list_millions)
    assert (await app.http.get(f"{PATH}/entries")).status_code == 429
    assert await switch_of(app).look(lambda view: view.timed_keys_written_after("routes", 0)) == ([], 0)


async def test_a_counter_write_that_a_new_leader_repeats_undoes_no_later_one(app):
    await app.put(PLAIN.keys())
    leader, deployment = app.leader, app.leader.state.named("app")
    for packets, request in ((1, "first"), (2, "second"), (1, "first")):
        counts = await arrays.read_counts(leader, deployment)
        writes = [arrays.CounterWrite("seen", [0], (packets, 0))]
        await arrays.write_counters(leader, deployment, counts, writes, request=request)
    assert (await arrays.read_counts(leader, deployment)).arrays == {"seen": {0: (2, 0)}}


async def test_a_repeated_undo_gets_its_first_answer_after_its_source_version_has_expired(app):
    await app.put(PLAIN.keys())
    await app.put(Shape(route_mask=0x0F).keys())
    await app.write(insert=[route(1)])
    undo = partial(app.http.post, f"{PATH}/versions/1/restore", headers={"Idempotency-Key": "k"})
    first = (await undo()).json()
    for _ in range(KEPT_VERSIONS - 2):
        await app.put(PLAIN.keys())
    assert (await app.http.get(f"{PATH}/versions/1")).status_code == 404
    assert first["discarded_rows"] == 1 and (await undo()).json() == first


async def test_a_repeated_edit_says_again_how_many_rows_it_discarded(app):
    await app.put(PLAIN.keys())
    await app.write(insert=[route(1), route(2)])
    first = (await app.put(NO_OLD_RULE.keys(keep_entries=False), key="k")).json()
    await app.put(PLAIN.keys())
    assert first["discarded_rows"] == 2
    assert (await app.put(NO_OLD_RULE.keys(keep_entries=False), key="k")).json() == first


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("keys", [{}, {"keep_entries": False}])
async def test_no_edit_discards_a_write_that_races_it(app, keys, is_written):
    await app.put(PLAIN.keys(route(1, 11)))
    if is_written:
        await app.write(insert=[rule(1, 7)])
    editing = await app.begin(app.put(NO_OLD_RULE.keys(route(1, 12), **keys)))
    writing = await app.let_in(app.write(insert=[route(2, 22)]))
    app.go_on()
    assert ((await editing).json()["discarded_rows"], (await writing).status_code) == (
        bool(keys) * is_written,
        200,
    )
    assert await app.rows() == [route(1, 12), route(2, 22), *[rule(1, 7)] * (is_written and not keys)]


async def test_a_write_that_races_an_edit_follows_its_wider_key_and_added_parameter(app):
    await app.put(PLAIN.keys())
    await app.write(insert=[route(1, 11), route(2, 22)])
    wider = Shape(key_bits=16, has_offset=True).keys(added_params={"route": {"offset": 5}})
    editing = await app.begin(app.put(wider))
    assert (await app.write(delete=[route(1)], insert=[route(3, 33)])).status_code == 200
    app.go_on()
    assert (await editing).status_code == 200
    found = [(row["match"]["a"], row["action_params"]) for row in await app.rows()]
    assert found == [(2, {"offset": 5, "value": 22}), (3, {"offset": 5, "value": 33})]


async def test_the_repeat_of_an_edit_that_is_still_being_decided_shares_its_answer_and_is_not_queued(app):
    await app.put(PLAIN.keys())
    refused = NO_OLD_RULE.keys() | {"demand": [{"from": 1, "to": 2, "pps": 1e8, "packet_bytes": 1000}]}
    first = await app.begin(app.put(refused, key="k"))
    repeat = await app.let_in(app.put(refused, key="k"))
    app.go_on()
    assert (await first).status_code == 409
    app.leader.workers.holds = True
    assert (await asyncio.wait_for(repeat, 30)).json() == (await first).json()


async def test_an_undo_to_a_first_version_that_asked_to_keep_entries_goes_back_to_its_own(app):
    await app.put(PLAIN.keys(route(1, 11), keep_entries=True))
    await app.put(PLAIN.keys(route(1, 66)))
    await app.http.post(f"{PATH}/versions/1/restore")
    assert await app.rows() == [route(1, 11)]


async def test_rows_that_an_undo_brings_back_count_as_written(app):
    await app.put(PLAIN.keys(route(1, 11)))
    await app.write(insert=[route(2, 22)])
    await app.put(PLAIN.keys(route(1, 66), keep_entries=False))
    assert (await app.http.post(f"{PATH}/versions/1/restore")).json()["restored_rows"] == 1
    assert await app.rows() == [route(1, 11), route(2, 22)]
    assert (await app.put(PLAIN.keys(route(1, 11), keep_entries=False))).json()["discarded_rows"] == 1
    assert [each["discarded_rows"] for each in (await app.http.get(f"{PATH}/versions")).json()] == [
        0,
        1,
        0,
        1,
    ]


@pytest.mark.parametrize("is_gone", [False, True])
async def test_a_repeated_write_does_not_go_into_the_next_deployment_of_that_name(app, is_gone):
    def without_the_deleted(now) -> State:
        state = now.state.draft()
        del state.deployments[deleted]
        return state

    await app.put(PLAIN.keys())
    first = await app.write(insert=[route(1, 11)], key="k")
    deleted = app.leader.state.named("app").id
    await app.http.delete(PATH)
    if is_gone:
        await app.leader.change(without_the_deleted)
    await app.put(PLAIN.keys())
    assert (await app.write(insert=[route(1, 11)], key="k")).json() == first.json()
    assert await app.rows() == []


async def test_a_repeat_that_is_older_than_the_receipts_is_not_made_again(app):
    async def repeat(key: str, value: int) -> int:
        headers = {"Idempotency-Key": key, "Idempotency-Age": "31"}
        document = {"modify": [route(1, value)]}
        return (await app.http.post(f"{PATH}/entries", json=document, headers=headers)).status_code

    await app.put(PLAIN.keys(route(1, 0)))
    state = app.leader.state
    ((key, version),) = state.versions.items()
    state.versions[key] = replace(version, acknowledged_s=version.acknowledged_s - 31)
    assert await repeat("just before there was this deployment", 1) == 503
    state.versions[key] = replace(version, acknowledged_s=0.0)
    assert await repeat("first", 11) == 200
    for value in range(KEPT_RECEIPTS):
        await app.write(modify=[route(1, value)], key=str(value))
    writes = app.leader.entries._writer.deployment(version.deployment)
    writes.replace_records(1, writes.revision, compact(writes.logs[1].records))
    assert (await repeat("first", 11), await repeat("7", 7)) == (503, 200)
    assert await app.rows() == [route(1, KEPT_RECEIPTS - 1)]


async def test_a_late_repeat_that_tells_no_age_is_not_made_again(app):
    await app.put(PLAIN.keys(route(1, 0)))
    await app.write(modify=[route(1, 999)], key="first")
    for value in range(KEPT_RECEIPTS):
        await app.write(modify=[route(1, value)], key=str(value))
    writes = app.leader.entries._writer.deployment(app.leader.state.named("app").id)
    writes.replace_records(1, writes.revision, compact(writes.logs[1].records))
    document, headers = {"modify": [route(1, 999)]}, {"Idempotency-Key": "first"}
    assert (await app.http.post(f"{PATH}/entries", json=document, headers=headers)).status_code == 503
    assert await app.rows() == [route(1, KEPT_RECEIPTS - 1)]


@pytest.mark.parametrize("more", [{}, {"Idempotency-Age": "1"}], ids=["by the short cut", "by its route"])
async def test_a_receipt_is_kept_for_as_long_as_its_repeat_is_under_way(app, more):
    document = json.dumps({"modify": [route(1, 999)]}).encode()
    headers = {"Idempotency-Key": "first", "Content-Length": str(len(document))}

    async def after_its_receipt_is_due_to_go():
        for value in range(KEPT_RECEIPTS):
            await app.write(modify=[route(1, value)], key=str(value))
        writes.replace_records(1, writes.revision, compact(writes.logs[1].records))
        yield document

    await app.put(PLAIN.keys(route(1, 0)))
    writes = app.leader.entries._writer.deployment(app.leader.state.named("app").id)
    post = partial(app.http.post, f"{PATH}/entries")
    first = await post(content=document, headers=headers)
    assert (
        await post(content=after_its_receipt_is_due_to_go(), headers=headers | more)
    ).json() == first.json()
    assert await app.rows() == [route(1, KEPT_RECEIPTS - 1)]
    writes.replace_records(1, writes.revision, compact(writes.logs[1].records))
    assert len(writes.receipt_keys()) == KEPT_RECEIPTS


async def test_compaction_forgets_a_deletion_only_if_no_undo_could_bring_its_row(app):
    await app.put(PLAIN.keys(route(1, 11)))
    await app.write(insert=[route(2, 22)])
    await app.put(PLAIN.keys(keep_entries=False))
    rows = [route(key, 5) for key in (1, 2, 3)]
    await app.write(insert=rows)
    await app.write(delete=rows)
    deployment, entries = app.leader.state.named("app"), app.leader.entries
    writes = entries._writer.deployment(deployment.id)
    job = Compact(deployment.id, writes.logs[2], writes.revision, writes.logs[2].records, lineage=2)
    (record,) = compacted = compact(job.records, await entries._writing._undoable.of(app.leader.state, job))
    assert [len(decode_changes(each)) for each in record.changes.values()] == [2]
    writes.replace_records(2, writes.revision, compacted)
    assert (await app.http.post(f"{PATH}/versions/1/restore")).json()["restored_rows"] == 0
    assert await app.rows() == []


async def test_a_rejected_write_stays_rejected_without_its_receipt(app):
    await app.put(PLAIN.keys(route(1, 0)))
    first = await app.write(insert=[route(1, 11)], key="k")
    await app.write(delete=[route(1, 0)])
    writes = app.leader.entries._writer.deployment(app.leader.state.named("app").id)
    writes._forget_receipt(digest(b"k"))
    assert (
        first.status_code == 409 and (await app.write(insert=[route(1, 11)], key="k")).json() == first.json()
    )
    assert await app.rows() == []


async def test_the_latest_version_says_whether_an_edit_is_yet_to_be_decided(app):
    async def is_being_edited() -> bool:
        return (await app.http.get(f"{PATH}/versions")).json()[-1]["is_being_edited"]

    await app.put(PLAIN.keys())
    assert not await is_being_edited()
    abandoned = await app.begin(app.put(NO_OLD_RULE.keys()))
    abandoned.cancel()
    assert await is_being_edited()
    app.go_on()
    await app.leader.finish_abandoned_edit("app")
    assert not await is_being_edited()


async def test_the_rates_of_rows_that_a_kept_version_does_not_take_use_no_room(app):
    def rated(address: int) -> dict:
        return externs.host(address, meter_config=externs.bursts(1, 2))

    await app.put(externs.KEYS)
    tables = (await app.http.get(f"{PATH}/tables")).json()
    size = next(table["max_size"] for table in tables if table["name"] == "ingress.hosts")
    entries = {"table_entries": [rated(address) for address in range(size)]}
    await app.put(externs.KEYS | {"entries": entries, "keep_entries": True})
    assert (await app.write(insert=[rated(size)])).status_code == 200


@pytest.mark.parametrize("version", [1, 2])
async def test_the_repeat_of_an_edit_that_ran_out_of_time_is_not_compiled_again(app, version):
    if version > 1:
        await app.put(PLAIN.keys())
    first = await app.begin(app.put(NO_OLD_RULE.keys()))
    deadlines_s = app.leader._reconciler._procedures._deadlines_s
    deadlines_s.update(dict.fromkeys(deadlines_s, 0.0))
    assert (await first).status_code == 503
    app.go_on()
    assert (await app.put(NO_OLD_RULE.keys())).json()["version"] == version
    assert app.leader.workers.compiles == version


async def test_a_version_that_has_kept_settings_is_read_as_it_was_submitted(app):
    await app.put(externs.KEYS | {"entries": special_kinds(3)})
    keeping = externs.KEYS | {"keep_entries": True}
    await app.put(keeping)
    for _ in range(2):
        await app.leader.blobs.sweep(lambda: app.leader.state)
    assert (await app.http.get(f"{PATH}/versions/2")).content == document(100, **keeping)
    assert (await app.http.get(f"{PATH}/versions")).json()[1]["digest"] == digest(document(100, **keeping))
    whole = (await app.http.get(f"{PATH}/versions/2?with_kept_settings=true")).json()
    assert whole["entries"]["value_set_entries"]


async def test_a_write_that_has_passed_its_dry_run_is_never_overtaken(app, monkeypatch):
    await app.put(PLAIN.keys())
    insert = [
        Update(Verb.INSERT, TableEntry("routes", (p4.Masked(1, 0xFF),), calls=(p4.Call("route", (7,)),)))
    ]
    await app.leader.entries.write("app", insert, Write((), is_dry_run=True, claim="batch"), holds_always)
    hours = itertools.count(time.monotonic(), 3600)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="an atomic batch"):
        patch.setattr(entries, "time", SimpleNamespace(monotonic=lambda: next(hours), time=time.time))
        await app.leader.entries.write("app", insert, Write(()), holds_always)
    assert not (
        await app.leader.entries.write("app", insert, Write((), claim="batch"), holds_always)
    ).rejections


def switch_of(app) -> TenantSwitch:
    context = SimpleNamespace(leader=app.leader, server=SimpleNamespace(leader=app.leader))
    return TenantSwitch(context, app.leader.state.named("app"), 1, Controllers(), None)


async def test_a_new_primary_is_told_only_after_the_edit_of_one_that_died(app, monkeypatch):
    async def send(_call, _standing):
        told_at.set_result(app.leader.state.named("app").version)

    await app.put(PLAIN.keys())
    edit = await app.begin(app.put(NO_OLD_RULE.keys()))
    edit.cancel()
    await asyncio.wait([edit])
    told_at, controller = asyncio.Future(), streams.ControllerStream(switch_of(app))
    monkeypatch.setattr(streams.calls, "send", send)
    controller.switch.controllers.arbiter.bid(controller, p4r.MasterArbitrationUpdate(election_id={"low": 1}))
    controller.tell_standing()
    speaking = await app.let_in(controller.speak(None))
    app.go_on()
    assert await told_at == 2
    speaking.cancel()


@pytest.mark.parametrize("end", ["none", "it has stopped leading", "its term is lost"])
async def test_a_primary_whose_stream_has_ended_with_the_term_is_sent_on_and_not_denied(app, end):
    await app.put(PLAIN.keys())
    switch = switch_of(app)
    controller = streams.ControllerStream(switch)
    switch.controllers.arbiter.bid(controller, p4r.MasterArbitrationUpdate(election_id={"low": 1}))
    if end == "it has stopped leading":
        switch.context.server.leader = None
    elif end == "its term is lost":
        app.leader.term.abandon("another leads")
    streams._leave(controller, may_return=False, keeps_listening=False)
    with pytest.raises(GRPCError if end == "none" else UnavailableError):
        await switch.require_primary(p4r.WriteRequest(election_id={"low": 1}))


async def test_only_one_leader_waits_for_a_batch_that_is_never_repeated(app):
    await app.put(PLAIN.keys())
    switch, key = switch_of(app), Repeatable("key", "request")
    writes = app.leader.entries._writer.deployment(switch.found.id)
    await app.leader.entries.note_progress(switch.found, key, b"", leaves_cells=True)
    writes.cut_short.add(key.key)  # as an earlier leader's
    app.leader.began_s -= RETURN_WITHIN_S
    await switch.wait_for_what_was_cut_short()
    assert not DeploymentWrites("next", StoredWrites(receipts=writes._receipts)).cut_short


async def test_an_edit_goes_by_the_present_releases_though_its_deployment_has_moved_since_it_began(app):
    await app.put(PLAIN.keys())
    leader, known = app.leader, intent.find(app.leader.state, "app")
    stale, edit = (
        replace(known, target=leader.state.serial + 1),
        await leader.documents.read("app", document(100), None),
    )
    wanted = Submission("app", edit.request.service, edit.request.digest, Requester("operator"), "")
    merged = await Merging(
        leader, stale, wanted, edit, inheritance_of_next(leader.state, known), dry=True
    ).run()
    assert merged.change.file == edit.request.digest
    assert (await submit(leader, wanted, edit, of=None)).outcome.version == 2
    assert (await app.http.delete(PATH)).status_code == 204
    with pytest.raises(NotFoundError):
        await leader.entries.meter_rates(stale, 2)


async def test_a_version_number_that_a_restore_brings_round_again_gets_another_counter_epoch(app):
    await app.put(PLAIN.keys())
    situation, known, epochs = app.leader.situation().draft(), intent.find(app.leader.state, "app"), []
    subject = Subject(known.id, "app", 2, "", None, clears_arrays=True)
    for serial in (40, 90):
        situation.state.serial = serial
        epochs.append(
            Fitter(lambda: situation, None, 1).compile_job(subject, None, 0).inheritance.counter_epoch
        )
    assert epochs == [40, 90]


def flip(given):
    situation = given.draft()
    deployment = situation.state.named("app")
    situation.update_deployment(deployment, serving=deployment.target)
    return situation.state


@pytest.mark.parametrize(
    ("steps", "is_cleared"),
    [
        ("commit pause", True),
        ("pause commit", True),
        ("commit save", True),
        ("save resume pause", True),
        ("commit edit pause", True),
        ("save save", False),
        ("commit undo save", False),
    ],
)
async def test_a_clearing_is_owed_from_its_commit_until_an_undo(app, steps, is_cleared):
    leader = app.leader
    await app.put(PLAIN.keys())
    await app.write(insert=[route(1, 11)])
    await leader.change(flip)
    for step in [*steps.split(), "edit"]:
        if step in ("commit", "save"):
            config = await leader.documents.read("app", document(100, **PLAIN.keys(keep_entries=False)), None)
            wanted = Submission(
                "app", config.request.service, config.request.digest, Requester("operator"), ""
            )
            await submit(leader, replace(wanted, clears_arrays=True, pauses=step == "save"), config, of=None)
        elif step == "edit":
            assert (await app.put(PLAIN.keys())).is_success
        else:
            assert (await app.http.post(f"{PATH}/{step.replace('undo', 'versions/1/restore')}")).is_success
    assert await app.rows() == ([] if is_cleared else [route(1, 11)])
    assert bool(leader.state.target(leader.state.named("app")).build.counter_epoch) == is_cleared


@pytest.mark.parametrize("width_bits", [8, 32])
async def test_an_edit_inherits_from_a_version_that_flips_while_it_is_compiled(app, width_bits):
    await app.put(Form().keys({1: 5}))
    edit = await app.begin(app.put(Form(width_bits).keys()))
    await app.leader.change(flip)
    app.go_on()
    answer, state = (await edit).json(), app.leader.state
    if width_bits == 8:
        assert [reason["code"] for reason in answer["reasons"]] == ["data_loss"]
    else:
        (old,), (new,) = (each.build.registers for each in state.releases_of(state.named("app")))
        assert (new.id, new.presets, new.width_bits) == (old.id, old.presets, 32)


async def test_a_write_that_races_the_removal_of_its_table_is_kept_or_refused(app):
    await app.put(PLAIN.keys())
    assert (await app.write(insert=[route(1, 5)])).status_code == 200
    removal = await app.begin(app.put(Shape(rules_size=0).keys()))
    racing = await app.let_in(app.write(insert=[rule(1, 5)]))
    app.go_on()
    assert ((await removal).status_code, (await racing).status_code) == (200, 409)


async def test_the_byte_rate_is_charged_for_rewriting_rows_but_not_for_first_filling_a_table(app):
    await app.put(
        {"program": json.loads(p4.dump_program(large_program(1000))), "p4info": None, "cpu_port": None}
    )
    writes, charged = app.leader.entries._writer.deployment(app.leader.state.named("app").id), []
    for verb, count in (("insert", 400), ("delete", 400), ("insert", 400), ("delete", 400), ("insert", 800)):
        before = writes.written_bytes
        assert (await app.write(**{verb: large_rows(range(1000, 1000 + count))})).status_code == 200
        charged.append(writes.written_bytes - before)
    assert charged[0] == 0 and charged[2] == charged[4] > charged[1] > 0
