"""A task that is cancelled just as its call fails, or as its wait ends, is still cancelled."""

import asyncio
from pathlib import Path

import pytest
from grpclib.exceptions import StreamTerminatedError
from grpclib.utils import Wrapper

import tasuki
import tasuki.net.grpc_channel
from tasuki.system.timeouts import within


async def in_a_call(call: Wrapper) -> None:
    with call:
        await asyncio.Event().wait()


@pytest.mark.parametrize("order", [("task", "call"), ("call", "task"), ("call", "call", "task")])
async def test_a_cancellation_outranks_the_loss_of_a_connection(order):
    task = asyncio.create_task(in_a_call(call := Wrapper()))
    await asyncio.sleep(0)
    for ended in order:
        task.cancel() if ended == "task" else call.cancel(StreamTerminatedError())
    with pytest.raises(asyncio.CancelledError):
        await task


async def test_a_call_in_the_clean_up_of_a_cancelled_task_fails_as_any_other():
    async def clean_up() -> None:
        try:
            await asyncio.Event().wait()
        finally:
            asyncio.get_running_loop().call_soon((call := Wrapper()).cancel, StreamTerminatedError())
            await in_a_call(call)

    task = asyncio.create_task(clean_up())
    await asyncio.sleep(0)
    task.cancel()
    with pytest.raises(StreamTerminatedError):
        await task
    assert task.cancelling() == 1


async def test_a_cancellation_outranks_the_end_of_a_wait():
    awaited = asyncio.get_running_loop().create_future()
    task = asyncio.create_task(within(awaited, 60))
    await asyncio.sleep(0)
    awaited.set_result(None)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


def test_no_module_waits_in_the_way_that_drops_cancellations():
    sources = Path(tasuki.__file__).parent.rglob("*.py")
    assert not [each for each in sources if "asyncio.wait_for(" in each.read_text()]
