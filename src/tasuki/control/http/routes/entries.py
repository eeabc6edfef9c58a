"""Writing and reading a deployment's entries."""

import itertools
import re
from collections.abc import AsyncIterator, Iterator
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from tasuki import api
from tasuki.control.entries import Reading
from tasuki.control.http.access import Context, RequestContext, SubmissionRoute
from tasuki.control.http.openapi import WRITE_BODY
from tasuki.control.http.routes.submissions import IdempotencyKey
from tasuki.control.pacing import Pace
from tasuki.entries import (
    Code,
    DefaultAction,
    Entity,
    Kind,
    Schema,
    Space,
    TableEntry,
    View,
    dump_row,
    name_update,
)
from tasuki.errors import InputError, NotFoundError
from tasuki.p4.faults import unknown

router = APIRouter(prefix="/v1/deployments", tags=["entries"], route_class=SubmissionRoute)

_CHUNK_BYTES = 64 << 10
_REASONS = {
    Code.ALREADY_EXISTS: "entry_exists",
    Code.NOT_FOUND: "entry_missing",
    Code.RESOURCE_EXHAUSTED: "table_full",
    Code.FAILED_PRECONDITION: "entry_does_not_fit",
}
_LIVE_WHERE_REACHABLE = {"model": api.Written, "description": "It is live at all but `unreachable_ports`."}


@router.post("/{name}/entries", openapi_extra=WRITE_BODY, responses={202: _LIVE_WHERE_REACHABLE})
async def write_entries(
    name: str, request: Request, response: Response, context: Context, idempotency_key: IdempotencyKey = None
) -> api.Written:
    """Delete, insert and modify rows, in that order, all or nothing. A success is durable and live.

    If ports that are cut off keep it from being live, the answer is 202 and names them.
    A repeat may say in the header `Idempotency-Age` how many seconds ago it was first sent.
    """
    age = request.headers.get("Idempotency-Age", "0")
    if not re.fullmatch("[0-9]{1,9}", age):
        raise InputError("Idempotency-Age is a whole number of seconds.")
    written = await write(context, name, await request.body(), idempotency_key, int(age))
    response.status_code = status_of(written)
    return written


def status_of(written: api.Written) -> int:
    return 202 if written.unreachable_ports else 200


async def write(
    context: RequestContext, name: str, body: bytes, key: str | None, age_s: int = 0
) -> api.Written:
    leader = context.leader
    try:
        written = await leader.entries.write_document(
            context.full_name(name), body, tenant=context.tenant, idempotency_key=key, age_s=age_s
        )
    except (InputError, NotFoundError):
        await leader.term.confirm()  # A deposed leader may not know the latest version.
        raise
    for index, rejection in written.rejections.items():
        message = f"{name_update(body, index)}: {rejection.message}."
        reason = api.Reason(code=_REASONS[rejection.code], message=message, proven=True)
        raise api.RefusedError(f"The write is refused. {message}", [reason])
    return api.Written(
        version=written.version, revision=written.revision, unreachable_ports=written.unreachable_ports
    )


@router.get("/{name}/entries", response_model=api.Entries)
async def list_entries(
    name: str,
    context: Context,
    table: Annotated[str | None, Query(description="Only this table's.")] = None,
    limit: Annotated[int | None, Query(ge=0, le=1 << 31, description="Only the first so many.")] = None,
) -> Response:
    """The latest version's entries with every write that has been answered, but not its const entries."""

    def pick(view: View) -> tuple[Schema, Iterator[Entity]]:
        tables = view.schema.tables
        if table is not None and table not in tables:
            raise NotFoundError(f"In {name} {unknown('table', table, tables)}")
        used = tables.keys() - view.schema.unused
        spaces, shown_with_their_rows = [], {each.rates_table for each in tables.values()}
        for each in sorted(used - shown_with_their_rows) if table is None else [table]:
            spaces.append(Space(Kind.DEFAULT, each))
            if not tables[each].has_const_entries:
                spaces.append(Space(Kind.ROW, each))
        return view.schema, itertools.islice(itertools.chain(*map(view.all_in, spaces)), limit)

    reading = await context.leader.entries.read(context.full_name(name), pick)
    return StreamingResponse(_as_json(reading), media_type="application/json")


@router.get("/{name}/tables")
async def list_tables(name: str, context: Context) -> list[api.TableSummary]:
    """The latest version's tables: what an entry of each looks like, and how many it holds."""

    def pick(view: View) -> list[api.TableSummary]:
        return [
            api.TableSummary(
                name=table.name,
                keys=tuple(api.TableKey(name=key.name, kind=key.kind, bits=key.bits) for key in table.keys),
                actions={action: {p.name: p.bits for p in given} for action, given in table.actions.items()},
                entries=view.count(Space(Kind.ROW, table.name)),
                max_size=table.max_size,
            )
            for table in view.schema.tables.values()
            if table.is_declared
        ]

    return (await context.leader.entries.read(context.full_name(name), pick)).found


async def _as_json(reading: Reading[tuple[Schema, Iterator[Entity]]]) -> AsyncIterator[bytes]:
    """Write a few rows at a time, so that a million neither stall the leader nor fill its memory."""
    schema, entities = reading.found
    yield b'{"version":%d,"revision":%d,"table_entries":[' % (reading.version, reading.revision)
    chunk, separator, pace = bytearray(), b"", Pace()
    for entity in entities:
        if isinstance(entity, TableEntry | DefaultAction):
            chunk += separator + msgspec.json.encode(dump_row(entity, schema))
            separator = b","
        if len(chunk) >= _CHUNK_BYTES:
            yield bytes(chunk)
            chunk.clear()
        await pace.step()
    yield bytes(chunk + b"]}")
