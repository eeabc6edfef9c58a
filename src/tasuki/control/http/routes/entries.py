"""Writing and reading a deployment's entries."""

import asyncio
import itertools
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Annotated, TypeVar

import msgspec
from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from tasuki import api, p4
from tasuki.control.http.access import Context, RequestContext, SubmissionRoute, age_of
from tasuki.control.http.openapi import WRITE_BODY
from tasuki.control.http.routes.submissions import IdempotencyKey
from tasuki.control.inspection.rows import MOST_SEARCHED_ROWS, search, summary_of
from tasuki.control.pacing import Pace
from tasuki.control.tenants import auditing
from tasuki.control.tenants.entries import EntriesReading
from tasuki.entries import (
    Code,
    ContentsView,
    ItemKind,
    Schema,
    Space,
    name_update,
)
from tasuki.entries.contents import Columns
from tasuki.entries.documents import dump_rows
from tasuki.errors import InputError, NotFoundError
from tasuki.p4.faults import unknown
from tasuki.rollout import intent
from tasuki.writes.rates import MOST_CHARGED_FOR_A_LISTING, ROWS_OF_A_RUN_FOR_AN_UPDATE

router = APIRouter(prefix="/v1/deployments", tags=["entries"], route_class=SubmissionRoute)

_MOST_BYTES_LISTED_INLINE = 8 << 10
_PAGES_AT_ONCE = 2
_Result = TypeVar("_Result")
_Listing = tuple[Schema, list[Columns]]
_REASONS = {
    Code.ALREADY_EXISTS: "entry_exists",
    Code.NOT_FOUND: "entry_missing",
    Code.RESOURCE_EXHAUSTED: "table_full",
    Code.FAILED_PRECONDITION: "entry_does_not_fit",
    Code.PERMISSION_DENIED: "owned_table",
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
    age = age_of(request)
    age_s = age and age + context.leader.situation().now_s - context.arrived_s
    written = await write(context, name, await request.body(), idempotency_key, age_s)
    response.status_code = status_of(written)
    return written


def status_of(written: api.Written) -> int:
    return 202 if written.unreachable_ports else 200


async def write(
    context: RequestContext, name: str, body: bytes, key: str | None, age_s: float = 0
) -> api.Written:
    leader, described = context.leader, auditing.document(body)
    try:
        deployment = intent.find(leader.state, context.full_name(name))
        with leader.write_audit.noting_doubt(deployment, context.caller.name, described):
            written = await leader.entries.write_document(
                deployment.name, body, tenant=context.tenant, idempotency_key=key, age_s=age_s
            )
    except (InputError, NotFoundError):
        await leader.term.confirm()  # A deposed leader may not know the latest version.
        raise
    for index, rejection in written.rejections.items():
        message = f"{name_update(body, index)}: {rejection.message}."
        reason = api.Reason(code=_REASONS[rejection.code], message=message, proven=True)
        raise api.RefusedError(f"The write is refused. {message}", [reason])
    if not written.is_a_repeat:
        await leader.write_audit.note(deployment, context.caller.name, described)
    return api.Written(
        version=written.version, revision=written.revision, unreachable_ports=written.unreachable_ports
    )


@router.get("/{name}/entries", response_model=api.Entries)
async def list_entries(
    name: str,
    context: Context,
    table: Annotated[str | None, Query(description="Only this table's.")] = None,
    limit: Annotated[int | None, Query(ge=0, le=1 << 31, description="Only the first so many.")] = None,
    const: Annotated[bool, Query(description="Also const entries, which no entries file may have.")] = False,
) -> Response:
    """The latest version's entries with every write that has been answered.

    Each row has a line of its own, so a reader can take them as they come.
    """

    def pick(view: ContentsView) -> _Listing:
        tables = view.schema.tables
        if table is not None:
            _require_table(view, name, table)
        spaces = []
        for each in sorted(itertools.filterfalse(p4.is_added, tables)) if table is None else [table]:
            spaces.append(Space(ItemKind.DEFAULT, each))
            if not tables[each].has_const_entries or (const and tables[each].is_declared):
                spaces.append(Space(ItemKind.ROW, each))
        listed, left = [], limit
        for space in spaces:
            listed.append(view.columns(space, left))
            left = None if left is None else left - len(listed[-1].keys)
        _charge_as_runs(view)
        return view.schema, listed

    reading = await context.leader.entries.read(context.full_name(name), pick)
    return StreamingResponse(_as_json(reading, context), media_type="application/json")


@router.get("/{name}/tables")
async def list_tables(name: str, context: Context) -> list[api.TableSummary]:
    """The latest version's tables: what an entry of each looks like, and how many it holds."""

    def pick(view: ContentsView) -> list[api.TableSummary]:
        return [
            summary_of(
                table,
                view.count(Space(ItemKind.ROW, table.name)),
                is_owned=table.name in view.schema.owned_tables,
            )
            for table in view.schema.tables.values()
            if table.is_declared
        ]

    return (await context.leader.entries.read(context.full_name(name), pick)).found


@router.get("/{name}/rows")
async def find_rows(
    name: str,
    context: Context,
    table: str,
    words: Annotated[str, Query(max_length=200, description="Only rows whose line has all of these.")] = "",
    start: Annotated[int, Query(ge=0, le=1 << 31, description="Skip this many of the table's rows.")] = 0,
    limit: Annotated[int, Query(ge=1, le=1000)] = 200,
) -> api.RowsInWords:
    """Some of a table's rows, const or not, in the words of `tasuki entries list`.

    One request searches 20,000 rows at most. A default action that has been set comes before the first row.
    """

    def pick(view: ContentsView) -> tuple[Schema, Columns, Columns, int]:
        _require_table(view, name, table)
        space = Space(ItemKind.ROW, table)
        rows = view.columns(space, start + (MOST_SEARCHED_ROWS if words.strip() else limit))
        rows = rows._replace(keys=rows.keys[start:], values=rows.values[start:])
        default = view.columns(Space(ItemKind.DEFAULT, table), 0 if start else None)
        _charge_as_runs(view)
        return view.schema, default, rows, view.count(space)

    reading = await context.leader.entries.read(context.full_name(name), pick)
    schema, default, rows, count = reading.found
    found_default, _ = await _run(partial(search, default, schema.encoded, words, 1), default, context)
    found, searched = await _run(partial(search, rows, schema.encoded, words, limit), rows, context)
    return api.RowsInWords(
        version=reading.version,
        revision=reading.revision,
        start=start,
        end=start + searched,
        entries=count,
        rows=(*found_default, *found),
    )


def _require_table(view: ContentsView, deployment: str, table: str) -> None:
    if table not in view.schema.tables:
        raise NotFoundError(f"In {deployment} {unknown('table', table, view.schema.tables)}")


def _charge_as_runs(view: ContentsView) -> None:
    """Workers decode what was listed, so a row costs the leader no more than one in a run of a write."""
    view.listed = min(1 + view.listed // ROWS_OF_A_RUN_FOR_AN_UPDATE, MOST_CHARGED_FOR_A_LISTING)


async def _run(work: Callable[[], _Result], items: Columns, context: RequestContext) -> _Result:
    """Do some work on items, in a worker unless they are few."""
    if items.size_bytes > _MOST_BYTES_LISTED_INLINE:
        return await context.leader.workers.run(work, context.tenant)
    return work()


async def _as_json(reading: EntriesReading[_Listing], context: RequestContext) -> AsyncIterator[bytes]:
    """Have workers write a page at a time, so that a million rows neither stall the leader nor fill it."""
    (schema, listed), pace, counts = reading.found, Pace(), Counter[str]()
    for each in listed:
        counts[each.space.name] += len(each.keys)
    head = {"version": reading.version, "revision": reading.revision, "counts": +counts}
    yield msgspec.json.encode(head)[:-1] + b',"table_entries":['
    pages = (
        asyncio.create_task(_run(partial(dump_rows, page, schema.encoded), page, context))
        for each in listed
        for page in each.pages(schema.tables[each.space.name])
    )
    writing, separator = deque(itertools.islice(pages, _PAGES_AT_ONCE)), b"\n"
    try:
        while writing:
            text = await writing.popleft()
            writing.extend(itertools.islice(pages, 1))
            yield separator + text
            separator = b",\n"
            await pace.step()
    finally:
        for task in writing:
            task.cancel()
    yield b"\n]}"
