"""A short cut past FastAPI for the one request that comes hundreds of times a second."""

from dataclasses import dataclass

from fastapi import HTTPException, Request, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from tasuki.control.http import access, problems
from tasuki.control.http.routes.deployments import get_deployment, router
from tasuki.errors import TasukiError

_ROUTE = next(route for route in router.routes if getattr(route, "endpoint", None) is get_deployment)


@dataclass(frozen=True, slots=True)
class Polling:
    """Middleware. It answers the operator, and leaves all others to take the usual way."""

    app: ASGIApp

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        folder, _, name = scope["path"].rpartition("/")
        answer = self.app
        is_poll = (scope["method"], folder) == ("GET", router.prefix)
        if is_poll and access.is_operator(request := Request(scope)):
            scope["route"] = _ROUTE
            try:
                deployment = await get_deployment(name, await access.admit(request))
                answer = Response(deployment.model_dump_json(), media_type="application/json")
            except (HTTPException, TasukiError) as error:
                answer = await problems.answer_error(request, error)
        await answer(scope, receive, send)
