"""The web page. Its files hold no secrets, so they need no token."""

import contextlib

from fastapi import APIRouter, HTTPException, Request, Response

from tasuki import web
from tasuki.control.http import access
from tasuki.errors import UnavailableError

router = APIRouter(include_in_schema=False)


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
