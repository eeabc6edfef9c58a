"""How a client asks, and for how long it waits."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import quote

import pydantic

from tasuki import api
from tasuki.client.transport import HttpRequest, Transport

READ_TIMEOUT_S = 5.0


SOLVE_TIMEOUT_S = 180.0


LONG_TIMEOUT_S = 3600.0


PATIENCE_S = 15.0
"""For how long to try again: longer than it takes to elect a new leader."""


POLL_S = 0.05


Answer = TypeVar("Answer")


class Calls:
    """A client's connection, and the ways of asking that all its requests share."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        authority: Path | None = None,
        patience_s: float = PATIENCE_S,
        users: Sequence[int] = (),
    ) -> None:
        self.users = tuple(users)
        self.urls, self.token, self.authority = tuple(urls), token.strip(), authority
        self._transport = Transport(urls, token, authority, patience_s, self.users)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

    def _get(self, kind: type[Answer], *parts: str, timeout_s: float = READ_TIMEOUT_S) -> Answer:
        return self._ask(kind, HttpRequest("GET", api_path(*parts), timeout_s))

    def _watch(self, kind: type[Answer], request: HttpRequest) -> Iterator[Answer]:
        """Repeat a request that the server holds back until it has news. Quick answers are spaced out."""
        while True:
            asked_s = time.monotonic()
            yield self._ask(kind, request)
            time.sleep(max(0.0, asked_s + POLL_S - time.monotonic()))

    def _do(self, method: str, *parts: str) -> None:
        self._transport.send(HttpRequest(method, api_path(*parts), SOLVE_TIMEOUT_S))

    def _tell(self, kind: type[Answer], method: str, body: api.Document, *parts: str) -> Answer:
        content = body.model_dump_json(exclude_unset=True).encode()
        return self._ask(kind, HttpRequest(method, api_path(*parts), SOLVE_TIMEOUT_S, content))

    def _ask(self, kind: type[Answer], request: HttpRequest) -> Answer:
        return pydantic.TypeAdapter(kind).validate_json(self._transport.send(request))


def api_path(*parts: str) -> str:
    """Dots are quoted too, so that no name can step out of its folder."""
    return "/v1/" + "/".join(quote(part, safe="").replace(".", "%2E") for part in parts)
