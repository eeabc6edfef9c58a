"""A short cut past FastAPI for the one request that comes hundreds of times a second."""

import contextlib
from dataclasses import dataclass

from fastapi import HTTPException, Request, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from tasuki.control.http import access
from tasuki.control.http.routes.deployments import get_deployment, router
from tasuki.errors import TasukiError

_ROUTE = next(route for route in router.routes if getattr(route, "endpoint", None) is get_deployment)


@dataclass(frozen=True, slots=True)
class Polling:
    """Middleware. It answers the operator's successes, and leaves all else to take the usual way."""

    app: ASGIApp

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        folder, _, name = scope["path"].rpartition("/")
        answer = self.app
        is_poll = (scope["method"], folder) == ("GET", router.prefix)
        if is_poll and access.is_operator(request := Request(scope)):
            with contextlib.suppress(HTTPException, TasukiError):
                deployment = await get_deployment(name, await access.admit(request))
                answer = Response(deployment.model_dump_json(), media_type="application/json")
                scope["route"] = _ROUTE
        await answer(scope, receive, send)
