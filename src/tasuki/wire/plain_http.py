"""httpx hooks that check who is listening before a token is sent without TLS (see `peers`)."""

from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

import httpx

from tasuki.wire.peers import require_listener

_CONNECTED = "connection.connect_tcp.complete"


def checking_listeners(also_trusted: Collection[int]) -> dict[str, list[Callable[..., Any]]]:
    """Return the `event_hooks` of an `httpx.Client`. A stranger at a port is then a failure to connect."""

    def watch(request: httpx.Request) -> None:
        if request.url.scheme == "http":
            request.extensions["trace"] = partial(_check, also_trusted)

    return {"request": [watch]}


def checking_listeners_async() -> dict[str, list[Callable[..., Any]]]:
    """Return the same for an `httpx.AsyncClient` of the cluster's own user."""

    async def check(event: str, details: Mapping[str, Any]) -> None:
        if event == _CONNECTED:
            stream = details["return_value"]
            try:
                require_listener(stream.get_extra_info("socket"))
            except OSError as error:
                await stream.aclose()
                raise httpx.ConnectError(str(error)) from error

    async def watch(request: httpx.Request) -> None:
        if request.url.scheme == "http":
            request.extensions["trace"] = check

    return {"request": [watch]}


def _check(also_trusted: Collection[int], event: str, details: Mapping[str, Any]) -> None:
    if event == _CONNECTED:
        stream = details["return_value"]
        try:
            require_listener(stream.get_extra_info("socket"), also_trusted)
        except OSError as error:
            stream.close()
            raise httpx.ConnectError(str(error)) from error
