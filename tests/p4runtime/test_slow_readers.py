"""A read whose caller stops taking its answer."""

import asyncio
from unittest.mock import AsyncMock, Mock

from finsy.proto import p4r
from grpclib.const import Status

from tasuki.control.p4runtime import reads
from tasuki.control.pacing import Pace
from tasuki.wire.p4runtime import calls


async def forever(*_) -> None:
    await asyncio.Event().wait()


async def take_turns() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


async def test_a_read_whose_caller_takes_nothing_ends_and_so_gives_up_its_turn(monkeypatch):
    async def many_rows(*_):
        for _ in range(2):
            yield p4r.Entity(table_entry={"metadata": bytes(1 << 20)})

    monkeypatch.setattr(calls, "ANSWER_TIMEOUT_S", 0, raising=False)
    monkeypatch.setattr(reads, "kind_of", lambda _: (Mock(read=many_rows), None))
    call = Mock(send_message=AsyncMock(side_effect=forever))
    reader = Mock(copy_cells_and_unlock=AsyncMock(), pace=Pace(), pipeline=Mock(strings=None))
    reading = asyncio.create_task(reads._send_entities(reader, [None, None], call))
    await take_turns()
    assert not reading.cancel()
    assert (reading.exception().status, call.send_message.call_count) == (Status.DEADLINE_EXCEEDED, 1)
