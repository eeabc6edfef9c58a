"""A controller that reads slowly, stalls or reconnects loses no packet-out and no idle time-out."""

import asyncio
from unittest.mock import AsyncMock

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime.outbox import MOST_ERRORS, Response, StreamOutbox, stream_error
from tasuki.wire.p4runtime import calls, parcels, relay
from tests.p4runtime.test_externs import SECOND_NS, key_of, row
from tests.support import externs
from tests.support.p4runtime import INSERT
from tests.support.waiting import PATIENCE_S, eventually


async def sent_by(outbox: StreamOutbox) -> list[Response]:
    send = AsyncMock()
    while outbox:
        await outbox.send_next(send)
    return [each.args[0] for each in send.call_args_list]


async def test_a_relay_hears_confirmations_behind_all_that_its_controller_has_not_read():
    outbox, session = StreamOutbox(lambda: None), relay._RelayedStream()
    outbox.acknowledge({})
    for _ in range(100):
        outbox.notify(Response(packet={"payload": bytes(parcels.WINDOW_BYTES // 10)}))
    in_the_window = await sent_by(outbox)
    assert len(in_the_window) == 10

    async def answers(_):
        for each in (*in_the_window, calls.confirmation(1)):
            yield each.SerializeToString()

    session.unconfirmed.extend([b"first", b"second"])
    async with asyncio.timeout(PATIENCE_S):
        await relay._exchange(session, AsyncMock(__aiter__=answers), asyncio.Event())
    assert list(session.unconfirmed) == [b"second"]
    outbox.acknowledge(session.responses.get_nowait()[1])
    assert len(await sent_by(outbox)) == 1


async def test_errors_that_a_stalled_stream_has_no_room_for_are_reported_as_a_number():
    outbox = StreamOutbox(lambda: None)
    outbox.report([stream_error(p4r.StreamMessageRequest(), GRPCError(Status.UNAVAILABLE))] * 1000)
    *errors, last = await sent_by(outbox)
    assert len(errors) == MOST_ERRORS and last.error.message.startswith(f"{1000 - MOST_ERRORS} more errors")


def test_a_row_keeps_its_idle_time_while_no_controller_is_connected(new_switch):
    switch, asked = new_switch(**externs.KEYS), key_of(1, time_since_last_hit={})

    def idle_ns(controller) -> int:
        return controller.read(asked)[0].time_since_last_hit.elapsed_ns

    with switch.primary() as first:
        first.write((INSERT, row(1, idle_timeout_ns=1000 * SECOND_NS)))
        eventually(lambda: idle_ns(first) > SECOND_NS)
    with switch.controller() as reader:
        eventually(lambda: idle_ns(reader) == 0)
    second = switch.primary()
    assert eventually(lambda: idle_ns(second)) > SECOND_NS
