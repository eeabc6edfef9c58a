"""The one place where errors become statuses and RFC 9457 documents."""

import http
import json
from collections.abc import Mapping

from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException

from tasuki import api, errors

_MOST_FAULTS_NAMED = 5
_LONGEST_DETAIL = 2000

_STATUSES: Mapping[type[Exception], int] = {
    errors.ForbiddenError: 403,
    errors.NotFoundError: 404,
    errors.ConflictError: 412,
    errors.InputError: 422,
    errors.QuotaError: 429,
    errors.UnavailableError: 503,
}


def problem(
    status: int,
    detail: str,
    *,
    reasons: tuple[api.Reason, ...] | None = None,
    headers: Mapping[str, str] | None = None,
) -> Response:
    # A detail may quote the request, which need not have been short, or valid Unicode.
    quotable = detail[:_LONGEST_DETAIL].encode(errors="replace").decode()
    document = api.Problem(
        title=http.HTTPStatus(status).phrase, status=status, detail=quotable, reasons=reasons
    )
    content = json.dumps(document.model_dump(exclude=set() if reasons else {"reasons"}))
    return Response(content, status, headers, api.PROBLEM_MEDIA_TYPE)


async def answer_error(request: Request, error: Exception) -> Response:
    match error:
        case api.RefusedError():
            return problem(409, str(error), reasons=error.reasons)
        case errors.EndedTokenError():
            return problem(401, str(error), headers={"WWW-Authenticate": "Bearer"})
        case RequestValidationError():
            faults = (
                f"{'.'.join(map(str, e['loc']))}: {e['msg']}." for e in error.errors()[:_MOST_FAULTS_NAMED]
            )
            return problem(422, " ".join(faults))
        case HTTPException(status_code=404 | 405):
            detail = f"The API has no {request.method} {request.url.path}. See /openapi.json."
            return problem(
                error.status_code, detail, headers=_allowed(request) if error.status_code == 405 else None
            )
        case HTTPException():
            return problem(error.status_code, error.detail, headers=error.headers)
    status = next((status for kind, status in _STATUSES.items() if isinstance(error, kind)), None)
    if status is None:
        return problem(500, "The orchestrator failed, and has logged why. The outcome is unknown.")
    return problem(status, str(error), headers={"Retry-After": "1"} if status == 503 else None)


def _allowed(request: Request) -> dict[str, str]:
    """Starlette names only the methods of the first route that has the path."""
    described = request.app.openapi()["paths"].get(getattr(request.scope.get("route"), "path", ""), ["get"])
    return {"Allow": ", ".join(sorted(map(str.upper, described)))}


def install(app: FastAPI) -> None:
    for kind in (errors.TasukiError, RequestValidationError, HTTPException, Exception):
        app.add_exception_handler(kind, answer_error)
