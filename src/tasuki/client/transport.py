"""Gets one definite answer from whichever orchestrator leads.

A request whose outcome is unknown is sent again as it was. Each request that may change something has an
idempotency key, so it takes effect once. The exception is a request that injects a packet: it cannot be
deduplicated, so it is never resent.

A paused orchestrator keeps its connections open. So while the client waits for an answer, it asks that
orchestrator whether it still leads. If it gets no confirmation, it asks the other orchestrators.
"""

import contextlib
import hashlib
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import httpx
import pydantic

from tasuki import api, errors
from tasuki.wire.peers import StrangerError
from tasuki.wire.plain_http import checking_listeners

Outcome = TypeVar("Outcome")

CONNECT_TIMEOUT_S = 2.0
RETRY_AFTER_S = 0.2
LOOK_AROUND_EVERY_S = 0.5
_WORKED_ON_S = 3.0
"""An orchestrator that held a request this long was leading, so the patience for finding a leader is renewed.

Each does that once for a request, or one that ends every leader would be sent for ever.
"""
_PIECE_BYTES = 1 << 20
_MOST_BREAKS = 5
_IDLE_CONNECTIONS = 20
_KEEPALIVE = {"TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 4}
"""Probes begin after two idle seconds, and four that go unanswered end the connection."""

_ERRORS: Mapping[int, type[errors.TasukiError]] = {
    401: errors.ForbiddenError,
    403: errors.ForbiddenError,
    404: errors.NotFoundError,
    412: errors.ConflictError,
    429: errors.QuotaError,
}


@dataclass(frozen=True, slots=True)
class HttpRequest:
    method: str
    path: str
    timeout_s: float
    body: bytes | None = None
    query: Mapping[str, str | float | Sequence[str] | None] | None = None
    idempotency_key: str | None = None
    may_repeat: bool = True
    is_streamed: bool = False
    on_progress: Callable[[int, int], object] | None = None
    """Called with the bytes of a long body that have been sent, and the total."""

    def content(self) -> bytes | Iterator[bytes] | None:
        if self.on_progress and self.body and len(self.body) > _PIECE_BYTES:
            return _in_pieces(self.body, self.on_progress)
        return self.body


class _SupersededError(Exception):
    """The orchestrator whose answer is awaited is no longer the leader."""

    def __init__(self, leader: httpx.URL) -> None:
        super().__init__()
        self.leader = leader


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        authority: Path | None,
        patience_s: float,
        users: Collection[int] = (),
    ) -> None:
        self._origins = [_origin(url) for url in urls]
        self._leader = self._origins[0]
        self._patience_s = patience_s
        if not (token.isascii() and token.isprintable() and token.strip()):
            raise errors.InputError("That is no token: one is a word of plain letters and digits.")
        # Loading the system's authorities takes longer than most requests do.
        secure = any(origin.scheme == "https" for origin in self._origins)
        context = (
            ssl.create_default_context(cafile=authority)
            if secure
            else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        )
        headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        # Requests that await a paused leader must not use up the connections for finding the next.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=_IDLE_CONNECTIONS)
        connections = httpx.HTTPTransport(
            verify=context, trust_env=False, limits=limits, socket_options=_keepalive()
        )
        self._http = httpx.Client(
            headers=headers, transport=connections, trust_env=False, event_hooks=checking_listeners(users)
        )

    @property
    def leader(self) -> str:
        """The address of the orchestrator that answered last."""
        return str(self._leader)

    def close(self) -> None:
        self._http.close()

    def send(self, request: HttpRequest) -> bytes:
        """The body of a success. Any other definite answer is raised, as the error that the server had."""
        return self._success(request).content

    def lines(self, request: HttpRequest) -> Iterator[list[bytes]]:
        """As `send`, but yield the lines of a long answer as they come, many at a time."""
        rest = b""
        for piece in self._pieces(replace(request, is_streamed=True)):
            *whole, rest = (rest + piece).split(b"\n")
            yield whole
        yield [rest]

    def _pieces(self, request: HttpRequest) -> Iterator[bytes]:
        """Yield an answer's bytes. If it breaks off, go on with another that begins with the same bytes."""
        given, given_bytes, breaks = hashlib.sha256(), 0, 0
        while True:
            try:
                with contextlib.closing(self._success(request)) as response:
                    for piece in _after(response.iter_bytes(), given_bytes, given.digest()):
                        given.update(piece)
                        given_bytes += len(piece)
                        yield piece
                return
            except httpx.TransportError as error:
                if (breaks := breaks + 1) > _MOST_BREAKS:
                    raise errors.UnavailableError(f"{self._leader} broke its answer off: {error}.") from None

    def _success(self, request: HttpRequest) -> httpx.Response:
        if request.method != "GET" and not request.idempotency_key:
            request = replace(request, idempotency_key=uuid.uuid4().hex)
        first_sent_s, deadline_s, maybe_done = time.time(), None, False
        renewed_by: set[httpx.URL] = set()
        while True:
            began_s, has_timed_out = time.monotonic(), False
            try:
                response = self._attempt(request, time.time() - first_sent_s if maybe_done else 0)
            except _SupersededError as error:
                trouble, maybe_done = f"{self._leader} did not answer, and does not lead.", True
                self._leader = error.leader
                if request.may_repeat:
                    deadline_s = None
                    continue
            except httpx.TransportError as error:
                has_timed_out = isinstance(error, httpx.TimeoutException)
                maybe_done |= not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
                trouble = f"{self._leader} did not answer: {error or 'timed out'}."
                if isinstance(error.__cause__, StrangerError):
                    trouble = f"{error} If that user runs the cluster, say so with --api-user."
            else:
                if response.is_success:
                    return response
                if maybe_done and response.status_code == httpx.codes.UNAUTHORIZED:
                    # This answer comes before the key is looked up, so it says nothing of an earlier copy.
                    raise errors.ForbiddenError(f"{_error(response)}{_doubt_about(request)}")
                if not _may_pass(response):
                    raise _error(response)
                maybe_done |= response.is_server_error
                trouble = str(_error(response))
            if (
                not has_timed_out
                and time.monotonic() >= began_s + _WORKED_ON_S
                and self._leader not in renewed_by
            ):
                renewed_by.add(self._leader)
                deadline_s = None
            deadline_s = deadline_s or time.monotonic() + self._patience_s
            if time.monotonic() >= deadline_s or (maybe_done and not request.may_repeat):
                raise errors.UnavailableError(trouble + (_doubt_about(request) if maybe_done else ""))
            time.sleep(RETRY_AFTER_S)
            self._leader = self._origins[(self._origins.index(self._leader) + 1) % len(self._origins)]

    def _attempt(self, request: HttpRequest, age_s: float) -> httpx.Response:
        headers = {"Idempotency-Key": request.idempotency_key} if request.idempotency_key else {}
        if headers and age_s >= 1:
            headers["Idempotency-Age"] = str(round(age_s))
        if request.body:
            headers["Content-Length"] = str(len(request.body))
        query = {key: value for key, value in (request.query or {}).items() if value is not None}
        for _ in range(len(self._origins) + 1):
            sent = self._http.build_request(
                request.method,
                f"{self._leader}{request.path}",
                content=request.content(),
                params=query,
                headers=headers,
                timeout=httpx.Timeout(request.timeout_s, connect=CONNECT_TIMEOUT_S),
            )
            response = self._answer_to(sent, stream=request.is_streamed)
            if not response.is_success:
                response.read()
            if response.status_code != httpx.codes.TEMPORARY_REDIRECT:
                break
            self._follow(_origin(response.headers.get("Location", "")))
        return response

    def _answer_to(self, request: httpx.Request, *, stream: bool) -> httpx.Response:
        awaited = _origin(str(request.url))
        others = [origin for origin in self._origins if origin != awaited]
        if not others:
            return self._http.send(request, stream=stream)
        answer = _in_a_thread(partial(self._http.send, request, stream=stream))
        while not wait([answer], LOOK_AROUND_EVERY_S).done:
            self._look_for_a_successor(answer, awaited, others)
        return answer.result()

    def _look_for_a_successor(self, answer: Future[Any], awaited: httpx.URL, others: list[httpx.URL]) -> None:
        """Ask other orchestrators who leads, until the awaited one confirms that it does.

        Each is asked in its own thread, so a silent machine delays no question.
        """
        asked = {awaited: _in_a_thread(partial(self._leads, awaited))}
        wait([answer, asked[awaited]], RETRY_AFTER_S, FIRST_COMPLETED)
        while not answer.done():
            for origin in (awaited, *others):
                if origin not in asked:
                    asked[origin] = _in_a_thread(partial(self._leads, origin))
                elif not asked[origin].done():
                    continue
                elif not asked[origin].result():
                    asked[origin] = _in_a_thread(partial(self._leads, origin, after_s=RETRY_AFTER_S))
                elif origin == awaited or answer.done():
                    return
                else:
                    raise _SupersededError(origin)
            wait([answer, *asked.values()], return_when=FIRST_COMPLETED)

    def _leads(self, origin: httpx.URL, *, after_s: float = 0.0) -> bool:
        time.sleep(after_s)
        try:
            return self._http.get(f"{origin}/v1/caller", timeout=CONNECT_TIMEOUT_S).is_success
        except httpx.TransportError:
            return False

    def _follow(self, origin: httpx.URL) -> None:
        if origin not in self._origins:
            raise errors.ForbiddenError(
                f"{self._leader} says that the leader is at {origin}. That is not among the addresses that "
                "were given for the cluster, so it gets no token. Add it, if you trust it."
            )
        self._leader = origin


def _doubt_about(request: HttpRequest) -> str:
    return "" if request.method == "GET" else " The request may yet have taken effect."


def _after(pieces: Iterator[bytes], skipped_bytes: int, skipped_digest: bytes) -> Iterator[bytes]:
    """Yield what follows the beginning of an answer, which must be the one that was read before."""
    skipped, rest = hashlib.sha256(), b""
    while skipped_bytes > 0 and (piece := next(pieces, None)) is not None:
        skipped.update(piece[:skipped_bytes])
        rest, skipped_bytes = piece[skipped_bytes:], skipped_bytes - len(piece)
    if skipped.digest() != skipped_digest:
        raise errors.UnavailableError("The answer broke off, and has changed since it began. Ask again.")
    yield rest
    yield from pieces


def _in_pieces(body: bytes, on_progress: Callable[[int, int], object]) -> Iterator[bytes]:
    for start in range(0, len(body), _PIECE_BYTES):
        yield body[start : start + _PIECE_BYTES]
        on_progress(min(start + _PIECE_BYTES, len(body)), len(body))


def _in_a_thread(work: Callable[[], Outcome]) -> Future[Outcome]:
    """Begin the work in a thread that need not be joined."""
    outcome: Future[Outcome] = Future()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def _keepalive() -> list[tuple[int, int, int]]:
    """Return socket options that notice a machine that has lost power, which closes no connection."""
    options = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)]
    for name, value in _KEEPALIVE.items():
        if hasattr(socket, name):
            options.append((socket.IPPROTO_TCP, getattr(socket, name), value))
    return options


def _origin(url: str) -> httpx.URL:
    try:
        parsed = httpx.URL(url)
    except httpx.InvalidURL:
        parsed = httpx.URL()
    if parsed.scheme not in ("http", "https") or not parsed.host:
        raise errors.InputError(f"{url!r} is no address of an API. One looks like http://127.0.0.1:7400.")
    return httpx.URL(scheme=parsed.scheme, host=parsed.host, port=parsed.port)


def _may_pass(response: httpx.Response) -> bool:
    return response.is_server_error or response.is_redirect or "Retry-After" in response.headers


def _error(response: httpx.Response) -> errors.TasukiError:
    try:
        problem = api.Problem.model_validate_json(response.content)
    except pydantic.ValidationError:
        return errors.TasukiError(f"{response.url} answered {response.status_code}, and is not Tasuki's API.")
    if problem.reasons:
        return api.RefusedError(problem.detail, problem.reasons)
    return _ERRORS.get(problem.status, errors.InputError)(problem.detail)
