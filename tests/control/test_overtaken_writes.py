"""A P4Runtime Write that an edit overtakes after it was planned means what it meant when sent."""

import asyncio
import contextlib
import io
from dataclasses import replace
from types import SimpleNamespace

import pytest
from finsy.proto import p4r
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import batches
from tasuki.control.p4runtime.switch import Controllers, Pipelines, TenantSwitch
from tasuki.rollout import Requester
from tests.control.test_submitting import app  # noqa: F401
from tests.support.p4runtime import DELETE, INSERT, entity
from tests.support.programs.pairs import Pairs, by_name, entry, row

# ruff: noqa: F811

FIRST = Pairs()
REORDERED = Pairs(keys=("b", "a"), parameters=("hop", "route"))


def call_with(request: p4r.WriteRequest) -> SimpleNamespace:
    sent = io.BytesIO(request.ByteSize().to_bytes(5) + request.SerializeToString())
    stream = SimpleNamespace(recv_data=lambda size: asyncio.sleep(0, sent.read(size)))
    return SimpleNamespace(
        _stream=stream, _method_name="", metadata={}, send_message=lambda _: asyncio.sleep(0)
    )


async def write_across(app, edited: dict, *updates) -> None:
    """Hold a Write up, as an atomic batch that turns on a meter does, until an edit is acknowledged."""
    leader, deployment = app.leader, app.leader.state.named("app")
    server = SimpleNamespace(leader=leader)
    context = SimpleNamespace(leader=leader, server=server, tenant=None, caller=Requester("operator"))
    switch = TenantSwitch(context, deployment, 1, Controllers(), Pipelines())
    switch.controllers.arbiter.bid("primary", p4r.MasterArbitrationUpdate(election_id={"low": 1}))
    await switch.config()
    request = p4r.WriteRequest(device_id=1, election_id={"low": 1})
    for verb, message in updates:
        request.updates.add(type=verb, entity=entity(message))
    leader.entries._claims[deployment.id] = "another batch"
    writing = asyncio.create_task(batches.write(switch, call_with(request)))
    await asyncio.wait([writing], timeout=0.2)
    assert (await app.put(edited)).status_code == 200
    assert not writing.done()
    leader.entries.give_up_claim(deployment.id, "another batch")
    await writing


@pytest.mark.parametrize("count", [1, 40], ids=["by plans", "in runs"])
@pytest.mark.parametrize("keep_entries", [True, False])
async def test_keys_and_arguments_go_by_their_ids_through_a_reordering(app, count, keep_entries):
    await app.put(FIRST.document())
    inserts = [(INSERT, entry(a, 200, 111, 222)) for a in range(count)]
    await write_across(app, REORDERED.document(keep_entries=keep_entries), *inserts)
    assert by_name(await app.rows()) == {(a, 200): (111, 222) for a in range(count)}


async def test_a_delete_takes_its_own_row_through_a_reordering_of_the_keys(app):
    await app.put(FIRST.document())
    await app.write(insert=[row(1, 2), row(2, 1)])
    await write_across(app, REORDERED.document(), (DELETE, entry(1, 2)))
    assert list(by_name(await app.rows())) == [(2, 1)]


@pytest.mark.parametrize(
    ("edited", "is_written"),
    [
        (Pairs(keys=("b", "a")), False),
        (Pairs(parameters=("hop", "route")), False),
        (Pairs(route_bits=32), True),
    ],
)
async def test_an_update_is_rejected_only_if_its_ids_have_come_to_name_other_things(app, edited, is_written):
    await app.put(replace(FIRST, has_fixed_ids=False).document())
    document = replace(edited, has_fixed_ids=False).document()
    with (
        contextlib.nullcontext()
        if is_written
        else pytest.raises(GRPCError, match="would mean something else")
    ):
        await write_across(app, document, (INSERT, entry(1, 2, 111, 222)))
    assert by_name(await app.rows()) == ({(1, 2): (111, 222)} if is_written else {})
