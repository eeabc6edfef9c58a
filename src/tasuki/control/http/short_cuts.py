"""Short cuts past FastAPI for the two requests that come hundreds or thousands of times a second."""

import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import structlog
from fastapi import APIRouter, FastAPI, HTTPException, Request, Response
from starlette.routing import BaseRoute
from starlette.types import ASGIApp, Receive, Scope, Send

from tasuki import api
from tasuki.control.callers import require_token
from tasuki.control.http import access, problems
from tasuki.control.http.routes import deployments, entries
from tasuki.control.http.routes.submissions import LONGEST_KEY
from tasuki.control.leading import refusals
from tasuki.control.tenants.entries import LARGEST_INLINE_BYTES
from tasuki.errors import TasukiError

_FOLDER = deployments.router.prefix + "/"

log = structlog.get_logger()

_POLL_QUERY = re.compile(rb"(?P<stale>allow_stale=true(&until_live=(?P<version>[0-9]{1,9}))?)?")
_Handler = Callable[[Request, str], Awaitable[api.Document]]


def _route_to(endpoint: object, router: APIRouter) -> BaseRoute:
    return next(route for route in router.routes if getattr(route, "endpoint", None) is endpoint)


_POLL = _route_to(deployments.get_deployment, deployments.router)
_WRITE = _route_to(entries.write_entries, entries.router)


@dataclass(frozen=True, slots=True)
class ShortCuts:
    """ASGI middleware that answers the operator's polls, and anyone's small writes, without FastAPI."""

    app: FastAPI

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scope["app"] = self.app
        answer: ASGIApp = self.app
        request = Request(scope, receive)
        if scope["path"].startswith(_FOLDER):
            name, slash, rest = scope["path"].removeprefix(_FOLDER).partition("/")
            is_poll = scope["method"] == "GET" and not slash
            if (
                is_poll
                and (query := _POLL_QUERY.fullmatch(scope["query_string"]))
                and access.is_operator(request)
            ):
                scope["route"], answer = _POLL, await _answer(partial(_poll, query), request, name)
            elif (scope["method"], rest) == ("POST", "entries") and _is_plain(request):
                scope["route"], answer = _WRITE, await _answer(_write, request, name)
        await answer(scope, receive, send)


def _is_plain(request: Request) -> bool:
    is_small = int(request.headers.get("Content-Length", LARGEST_INLINE_BYTES)) < LARGEST_INLINE_BYTES
    is_first = "Idempotency-Age" not in request.headers
    return is_small and is_first and len(request.headers.get("Idempotency-Key", "")) <= LONGEST_KEY


async def _answer(handler: _Handler, request: Request, name: str) -> Response:
    try:
        document = await handler(request, name)
        status = entries.status_of(document) if isinstance(document, api.Written) else 200
        return Response(document.model_dump_json(), status, media_type="application/json")
    except Exception as error:
        if not isinstance(error, HTTPException | TasukiError):
            log.exception("a request failed", path=request.scope["path"])
        return await problems.answer_error(request, error)


async def _poll(query: re.Match[bytes], request: Request, name: str) -> api.Document:
    context, version = await access.admit(request), int(query["version"] or 0)
    async with context.lasting():
        status = await deployments.get_deployment(name, request, context, bool(query["stale"]), version)
        require_token(context.leader.state)
        return status


async def _write(request: Request, name: str) -> api.Document:
    context = await access.admit(request, confirm=False)
    with access.keeping_receipt(request, context):
        async with context.lasting(), context.server.queues.turn(context.tenant, is_read=False):
            body = await access.read_body(request, LARGEST_INLINE_BYTES)
            keyed = await access.identify(request, context, body, by_path=True)
            async with refusals.binding(context.leader, keyed):
                return await entries.write(context, name, body, request.headers.get("Idempotency-Key"))
