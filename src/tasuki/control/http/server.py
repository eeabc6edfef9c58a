"""The application, and the one place where errors become statuses."""

import contextlib
import http
from collections.abc import Iterator
from typing import Any

import uvicorn
from fastapi import FastAPI, Request
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse, Response

from tasuki import errors
from tasuki.control.http import contract
from tasuki.control.http.access import ElsewhereError, UnauthenticatedError
from tasuki.control.office import Seat

_STATUSES = {
    errors.InputError: 422,
    UnauthenticatedError: 401,
    errors.ForbiddenError: 403,
    errors.NotFoundError: 404,
    errors.ConflictError: 412,
}


def problem(status: int, detail: str, **extra: Any) -> JSONResponse:
    document = {
        "type": "about:blank",
        "title": http.HTTPStatus(status).phrase,
        "status": status,
        "detail": detail,
    }
    return JSONResponse(document | extra, status, media_type="application/problem+json")


async def _on_error(request: Request, error: Exception) -> Response:
    if isinstance(error, ElsewhereError):
        return Response(status_code=307, headers={"Location": str(request.url.replace(netloc=error.address))})
    if isinstance(error, contract.RefusedError):
        return problem(409, str(error), reasons=error.reasons)
    if isinstance(error, RequestValidationError):
        return problem(422, str(error.errors()))
    return problem(
        next((status for kind, status in _STATUSES.items() if isinstance(error, kind)), 503), str(error)
    )


def create_app(seat: Seat) -> FastAPI:
    app = FastAPI(title="Tasuki", docs_url=None, redoc_url=None)
    app.state.seat = seat
    app.add_exception_handler(errors.TasukiError, _on_error)
    app.add_exception_handler(RequestValidationError, _on_error)
    app.include_router(contract.router)
    return app


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """An orchestrator is built to be killed, so a signal needs no orderly shutdown."""
        yield


async def serve(seat: Seat) -> None:
    directory = seat.settings.directory
    address, tls = directory.orchestrators[seat.settings.name], directory.tls
    config = uvicorn.Config(
        create_app(seat),
        host=address.host,
        port=address.port,
        access_log=False,
        log_config=None,
        lifespan="off",
        ssl_certfile=tls.certificate if tls else None,
        ssl_keyfile=tls.key if tls else None,
    )
    await _Server(config).serve()
