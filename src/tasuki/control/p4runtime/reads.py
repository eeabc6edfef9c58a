"""P4Runtime's Read. It sees all of a Write, or none of it.

Entries are read from a snapshot. Cells have none, so a Write that sets any waits for the reads of its arrays.
A read lets go of them before it sends anything, since its controller may write before it takes the answer.
"""

import contextlib
from collections.abc import AsyncIterator, Iterator

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.control.p4runtime import framing
from tasuki.control.p4runtime.entity_reader import EntityReader
from tasuki.control.p4runtime.kinds import kind_of
from tasuki.control.p4runtime.switch import TenantSwitch
from tasuki.p4runtime.pipeline import PipelineInfo, chosen
from tasuki.p4runtime.strings import Translator, UnknownStringError
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call

_RESPONSE_BYTES = 256 << 10

_Entities = framing.Parts[p4r.Entity]


async def read(switch: TenantSwitch, call: Call) -> None:
    """Entities are made only as fast as the controller takes them."""
    request, encoded = await framing.take_apart(
        p4r.ReadRequest, await calls.receive_request(call), "entities"
    )
    switch.require_device(request.device_id)
    version, entities = switch.deployment.version, framing.Parts(p4r.Entity, encoded)
    with contextlib.closing(EntityReader(switch, version, (await switch.config(version)).pipeline)) as reader:
        async with reader.locks:
            await reader.lock(await _arrays_in(reader, entities))
            await _send_entities(reader, entities, call)


async def _arrays_in(reader: EntityReader, entities: _Entities) -> list[str]:
    arrays: set[str] = set()
    for wanted in entities:
        with contextlib.suppress(GRPCError):  # The entity fails again when it is read.
            arrays.update(_arrays_of(reader.pipeline, kind_of(wanted)[1]))
        await reader.pace.step()
    return sorted(arrays)


def _arrays_of(pipeline: PipelineInfo, wanted: object) -> Iterator[str]:
    match wanted:
        case p4r.CounterEntry():
            yield from (each.name for each in chosen(pipeline.counters, wanted.counter_id, "counter"))
        case p4r.RegisterEntry():
            yield from (each.name for each in chosen(pipeline.registers, wanted.register_id, "register"))
        case p4r.DirectCounterEntry():
            yield from _direct_counters(pipeline, wanted.table_entry)
        case p4r.TableEntry() if wanted.HasField("counter_data"):
            yield from _direct_counters(pipeline, wanted)


def _direct_counters(pipeline: PipelineInfo, entry: p4r.TableEntry) -> Iterator[str]:
    return filter(None, (table.counter for table in chosen(pipeline.tables, entry.table_id, "table")))


async def _send_entities(reader: EntityReader, entities: _Entities, call: Call) -> None:
    if reader.pipeline.strings:
        # This pins the entries that the read sees, whose strings all have numbers by now.
        await reader.pick(lambda _: None)
    translator = reader.switch.translator(reader.pipeline)
    outcomes: list[GRPCError | None] = []
    response, size_bytes = p4r.ReadResponse(), 0
    for wanted in entities:
        try:
            async for entity in _read_translated(reader, translator, wanted):
                response.entities.append(entity)
                size_bytes += entity.ByteSize()
                if size_bytes > _RESPONSE_BYTES:
                    await reader.copy_cells_and_unlock()
                    await calls.send_answer(call, response)
                    response, size_bytes = p4r.ReadResponse(), 0
                await reader.pace.step()
            outcomes.append(None)
        except calls.UnreadError:
            raise
        except GRPCError as error:
            outcomes.append(error.with_traceback(None))
        await reader.pace.step()
    await reader.locks.aclose()
    await calls.send_answer(call, response)
    if any(outcomes):
        raise calls.batch_error(outcomes)


async def _read_translated(
    reader: EntityReader, translator: Translator, wanted: p4r.Entity
) -> AsyncIterator[p4r.Entity]:
    kind, message = kind_of(wanted)
    try:
        translator.to_numbers(message)
    except UnknownStringError as error:
        if isinstance(message, p4r.DirectCounterEntry | p4r.DirectMeterEntry):
            raise GRPCError(Status.NOT_FOUND, error.message) from None
        return
    async for entity in kind.read(reader, message):
        translator.to_strings(entity)
        yield entity
