"""The web page, and signing in to it. Its files hold no secrets, so they need no token."""

import contextlib
from functools import partial

from fastapi import APIRouter, HTTPException, Request, Response

from tasuki import api, web
from tasuki.control.http import access, page_sessions
from tasuki.errors import UnavailableError
from tasuki.values.digests import digest

router = APIRouter(include_in_schema=False)
guarded_router = APIRouter(prefix="/v1", tags=["cluster"], route_class=access.GuardedRoute)


@guarded_router.post("/caller/sign-in-code")
async def make_sign_in_code(context: access.Context) -> api.SignInCode:
    """A code that signs the web page in as the caller, once, within ten minutes: open `/#code=CODE`."""
    codes, keyring = context.server.sign_in_codes, context.directory.keyring
    code = codes.issue(context.caller.name, digest(context.token.encode()), context.state, keyring)
    return api.SignInCode(code=code)


@router.post("/session")
async def redeem_sign_in_code(request: Request) -> str:
    """The page gives its code as a bearer token, so that no stranger's body is read."""
    code = access.bearer_token(request.headers.get("Authorization", ""))
    if session := request.app.state.server.sign_in_codes.redeem(code):
        return str(session)
    raise HTTPException(401, "That link has been used, or is too old.", {"WWW-Authenticate": "Bearer"})


@router.delete("/session", status_code=204)
async def end_session(request: Request) -> None:
    """Sign out. A session that has ended already is left as it is."""
    session = access.bearer_token(request.headers.get("Authorization", ""))
    leader, keyring = (
        await access.confirmed_leader(request),
        request.app.state.server.settings.directory.keyring,
    )
    if page_sessions.caller_with(session, leader.state, keyring, leader.now_s):
        await leader.change(partial(page_sessions.sign_out, session))


@router.get("/")
async def get_page(request: Request) -> Response:
    """A page may ask only its own server, so a follower sends the browser on, if anyone leads."""
    with contextlib.suppress(UnavailableError):
        await access.confirmed_leader(request)
    return await get_page_file(web.INDEX, request)


@router.get("/static/{path:path}")
async def get_page_file(path: str, request: Request) -> Response:
    asset = web.assets().get(path)
    if asset is None:
        raise HTTPException(404)
    headers = {**web.HEADERS, "ETag": asset.etag}
    if request.headers.get("If-None-Match") == asset.etag:
        return Response(status_code=304, headers=headers)
    return Response(asset.content, headers=headers, media_type=asset.media_type)
