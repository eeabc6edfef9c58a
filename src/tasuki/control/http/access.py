"""Authenticates the caller and checks that this orchestrator may answer, before the body is read."""

import asyncio
import base64
import hmac
import re
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AbstractContextManager, AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Annotated, Any, ClassVar

from fastapi import Depends, HTTPException, Request, Response
from fastapi.responses import StreamingResponse
from fastapi.routing import APIRoute
from starlette.requests import ClientDisconnect
from starlette.types import Message, Receive, Scope, Send

from tasuki.control.callers import require_token
from tasuki.control.http import named_tokens, operator_tokens, page_sessions
from tasuki.control.http.context import ServerContext
from tasuki.control.leading import refusals
from tasuki.control.leading.leader import Leader
from tasuki.control.views import DeploymentCounts
from tasuki.errors import EndedTokenError, ForbiddenError, InputError, NotFoundError, UnavailableError
from tasuki.p4.limits import MAX_DEPLOYMENT_BYTES
from tasuki.rollout import Deployment, Requester, Situation, State, intent, version_key
from tasuki.rollout.intent import repeats, tenancy
from tasuki.rollout.model.deployment_records import Version
from tasuki.store import current_leader
from tasuki.system.timeouts import within
from tasuki.values.digests import digest, digest_of_file
from tasuki.values.json_text import as_utf8, reject_repeated_keys
from tasuki.wire.directory import Directory
from tasuki.wire.keyring import Keyring

LARGEST_SUBMISSION_BYTES = 64 << 20
LARGEST_DEPLOYMENT_IN_MEMORY_BYTES = 16 << 20
SLOWEST_UPLOAD_BYTES_PER_S = 1 << 20
LARGEST_BODY_BYTES = 1 << 20
LONGEST_HOLD_S = 1.0
BODY_TIMEOUT_S = 60.0
_UPLOAD = "upload"
TAKEN_BYTES = "taken_bytes"
"""The key in a request's scope for how much of its body a route has taken."""
FIND_LEADER_WITHIN_S = 2.0
"""After this long the caller is told to try another orchestrator, since this one may have no store."""
LONG_ANSWER_BYTES = 256 << 10
HAS_ARRIVED = "has_arrived"
"""Set in a request's scope once its whole body has arrived.

Most bodies have arrived by the time they are read, and need no timer.
"""

_TENANT_TOKEN_PREFIX = "tenant-"
_NEEDS_NO_REPORTS = re.compile(r"GET /v1/caller|PUT /v1/deployments/[^/]+")
_LONGEST_AGE_DIGITS = 9
_TAKES_NO_KEY = re.compile(r"/(plans?|explanation|trace|captures|drop-samples|packets|machines/\{name\})$")
"""The routes that have a body, and are answered afresh each time: dry runs, probes and machines' reports."""
_WATCHES_PACKETS = re.compile(r"/(captures|drop-samples)$")

Handler = Callable[[Request], Coroutine[Any, Any, Response]]


@dataclass(slots=True)
class FreshSituation:
    """The situation from which a request is answered: the latest at some instant after the request came.

    A situation holds a whole state, so it is let go when the request ends. Connections, timers and
    tracebacks may keep the request's context for much longer. A call that can last has none from the start.
    """

    situation: Situation | None = None


@dataclass(frozen=True, slots=True)
class RequestContext:
    """One request to the leader."""

    caller: Requester
    server: ServerContext
    leader: Leader
    snapshot: FreshSituation
    arrived_s: float
    token: str
    keyed: repeats.Keyed | None = None

    @asynccontextmanager
    async def lasting(self) -> AsyncIterator[None]:
        """Serve the request for as long as its token is good, and no longer (see `callers`)."""
        calls = self.server.open_calls
        try:
            async with calls.lasting(
                self.token, self.has_valid_token, lambda: self.leader.state, may_only_read=self.may_only_read
            ):
                yield
        finally:
            self.snapshot.situation = None

    @property
    def situation(self) -> Situation:
        """The request's snapshot, or else the latest situation."""
        return self.snapshot.situation or self.leader.situation()

    def has_valid_token(self, state: State) -> bool:
        keyring, now_s = self.directory.keyring, self.leader.now_s
        if page_sessions.is_session(self.token):
            return page_sessions.caller_with(self.token, state, keyring, now_s) is not None
        if named_tokens.is_named(self.token):
            return named_tokens.caller_with(self.token, state, keyring.keys, now_s) is not None
        if self.caller.rights is None:
            return operator_tokens.is_good(self.token, state, keyring.keys)
        tenant = state.tenants.get(self.caller.name)
        return tenant is not None and tenant.token_sha256 == self.caller.rights.token_sha256

    @property
    def state(self) -> State:
        return self.situation.state

    @property
    def directory(self) -> Directory:
        return self.server.settings.directory

    @property
    def tenant(self) -> str | None:
        return self.caller.tenant

    @property
    def may_only_read(self) -> bool:
        return self.caller.role != "write" or page_sessions.is_session(self.token)

    def queue(self, path: str = "") -> str | None:
        """Name the queue in which a request waits for its turn. The operator's requests have none.

        No write waits behind a reader or a capture, and no token can hold up its own removal.
        """
        if self.tenant and (self.may_only_read or _WATCHES_PACKETS.search(path)):
            return f"readers of {self.tenant}"
        if self.caller.name == self.tenant and path.startswith("/v1/tokens"):
            return f"tokens of {self.tenant}"
        return self.tenant

    async def with_fresh_counts(
        self, *, allow_stale: bool = False, deployment: str | None = None
    ) -> "RequestContext":
        await self.leader.catch_up(allow_stale=allow_stale, deployment=deployment)
        self.snapshot.situation = self.leader.situation()
        return self

    def keyed_by(self, key: str, request: str, *, age_s: float = 0.0) -> repeats.Keyed:
        """Scope an idempotency key to the token's owner. A tenant's name may later be given to another."""
        name, rights = self.caller.owner, self.caller.rights
        return repeats.Keyed(
            name,
            digest(f"{name} {rights.created_s if rights else 0} {key}".encode()),
            request,
            self.arrived_s,
            age_s,
        )

    async def change_once(self, decide: Callable[[Situation], State]) -> State:
        """Make a change durable, unless a request with the same `Idempotency-Key` has made it already."""
        return await self.leader.change(partial(repeats.once, self.keyed, decide))

    def packet_counts(self) -> DeploymentCounts:
        leader = self.leader
        packet_outs = leader.fleet.count_waiting_packet_outs()
        return self.server.packet_counts.of(
            self.situation, leader.stored, deaf_s=leader.deaf_s(), packet_outs=packet_outs
        )

    def full_name(self, name: str) -> str:
        return tenancy.full_name(self.tenant, name)

    def find(self, name: str) -> Deployment:
        return intent.find(self.state, self.full_name(name))

    def find_version(self, name: str, number: int) -> Version:
        deployment = self.find(name)
        version = self.state.versions.get(version_key(deployment.id, number))
        if version is None:
            raise NotFoundError(f"{deployment.name} has no version {number}, or no longer keeps it.")
        return version


async def _context(request: Request) -> RequestContext:
    context: RequestContext = request.scope["context"]
    return context


Context = Annotated[RequestContext, Depends(_context)]


def derived_tokens(
    keyring: Keyring, idempotency_key: str, salt: str, prefix: str = _TENANT_TOKEN_PREFIX
) -> list[str]:
    """Derive a request's token under each of the cluster's secrets, first under the one in use.

    The store, and so a backup, has only the salt. It has no secret, and only a digest of the key.
    """
    proofs = keyring.all_proofs(b"tenant", idempotency_key.encode(), salt.encode())
    return [prefix + base64.urlsafe_b64encode(each).decode().rstrip("=") for each in proofs]


async def admit(request: Request, *, confirm: bool = True) -> RequestContext:
    """Authenticate a request.

    A follower redirects any request with what looks like a token.

    A request that will write to the store anyway need not `confirm` that this orchestrator still leads.
    """
    server: ServerContext = request.app.state.server
    began_s = request.scope.setdefault("began_s", time.monotonic())
    token = bearer_token(request.headers.get("Authorization", ""))
    is_session, keyring = page_sessions.is_session(token), server.settings.directory.keyring
    if not (is_session or may_be_known(server, token)):
        raise _unknown_token()
    leader = (None if confirm else server.leader) or await confirmed_leader(request)
    await operator_tokens.store_ends(leader, keyring.keys)
    situation = leader.situation()
    if not is_session:
        caller = caller_with(server, situation, token)
    elif page_sessions.may_ask(request.method, request.scope["path"]):
        caller = page_sessions.caller_with(token, situation.state, keyring, situation.now_s)
    else:
        raise ForbiddenError("The web page's session may only read.")
    if caller is None:
        if not confirm:
            await leader.term.confirm()  # A later leader may have made the token.
        await leader.store_expiries()
        if token in server.refused_by_leader:
            server.refused_by_leader[token] = True
        if is_operator(request):
            raise _unknown_token(
                "A rotation has ended that token. Give this machine the latest cluster file."
            )
        raise _unknown_token()
    named_tokens.require_role(caller, request.method, request.scope["path"])
    arrived_s = leader.situation().now_s - (time.monotonic() - began_s)
    return RequestContext(caller, server, leader, FreshSituation(situation), arrived_s, token)


def is_operator(request: Request) -> bool:
    """Go by this machine's files alone. Only `admit` knows whether the token has ended elsewhere."""
    keyring: Keyring = request.app.state.server.settings.directory.keyring
    return keyring.is_operators(bearer_token(request.headers.get("Authorization", "")))


async def is_operator_to_a_follower(request: Request) -> bool:
    """Authenticate a request that must be answered even with no leader. The leader's last verdict holds.

    With no verdict yet, this machine's files may have missed a rotation, unless every leader uses them.
    """
    server: ServerContext = request.app.state.server
    token, is_in_own_files = bearer_token(request.headers.get("Authorization", "")), is_operator(request)
    if not (is_in_own_files or token.startswith(named_tokens.OPERATORS_PREFIX)):
        return False
    is_refused = await operator_tokens.is_refused_by_leader(token, server.store, server.settings.directory)
    verdicts = server.refused_by_leader
    if is_refused is not None and (is_in_own_files or token in verdicts or not is_refused):
        verdicts[token] = is_refused
    has_all_leaders = len({each.host for each in server.settings.directory.orchestrators.values()}) == 1
    return not verdicts.get(token, not (is_in_own_files and has_all_leaders))


def bearer_token(authorization: str) -> str:
    scheme, _, token = authorization.partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def may_be_known(server: ServerContext, token: str) -> bool:
    """Only the leader knows the tenants' tokens, and its operator's token may be newer than ours."""
    lengths = map(len, server.settings.directory.keyring.keys.operator_tokens)
    return len(token) in lengths or token.startswith(_TENANT_TOKEN_PREFIX) or named_tokens.is_named(token)


def caller_with(server: ServerContext, situation: Situation, token: str) -> Requester | None:
    """Return the operator or tenant that has this token, or None."""
    state, keys = situation.state, server.settings.directory.keyring.keys
    if named_tokens.is_named(token):
        return named_tokens.caller_with(token, state, keys, situation.now_s)
    if operator_tokens.is_good(token, state, keys):
        return Requester(tenancy.OPERATOR)
    hashed = digest(token.encode())
    for name, tenant in state.tenants.items():
        if hmac.compare_digest(tenant.token_sha256, hashed):
            return Requester(name, name, tenant)
    return None


def _unknown_token(detail: str = "Send a known token, as `Authorization: Bearer TOKEN`.") -> HTTPException:
    return HTTPException(401, detail, {"WWW-Authenticate": "Bearer"})


async def confirmed_leader(request: Request) -> Leader:
    """Return this orchestrator's leader, or redirect. It may be deposed, so ask the store first."""
    server: ServerContext = request.app.state.server
    needs_reports = not _NEEDS_NO_REPORTS.fullmatch(f"{request.method} {request.scope['path']}")
    if own := server.leader or await server.takeover.wait(needs_reports=needs_reports) or server.leader:
        await own.term.confirm()
        return own
    try:
        leader = await within(current_leader(server.store), FIND_LEADER_WITHIN_S)
    except TimeoutError:
        raise UnavailableError("This orchestrator does not lead, and its store does not answer.") from None
    if leader in (None, str(server.settings.directory.orchestrators[server.settings.name])):
        raise UnavailableError("No orchestrator leads at present.")
    query = request.scope["query_string"].decode("latin-1")
    target = request.scope["raw_path"].decode("latin-1") + (f"?{query}" if query else "")
    location = f"{request.scope['scheme']}://{leader}{target}"
    raise HTTPException(307, f"The leader is at {leader}.", {"Location": location})


async def hold_until(
    request: Request,
    context: RequestContext,
    has_happened: Callable[[Situation], bool],
    *,
    at_most_s: float = LONGEST_HOLD_S,
) -> RequestContext:
    """Keep a read waiting for a while, during which the tenant's other reads get its turn."""
    leader = context.leader
    if turn := request.scope.get("turn"):
        await turn.aclose()
    await leader.watches.until(lambda: has_happened(leader.situation()), at_most_s=at_most_s)
    context.snapshot.situation = leader.situation()
    return context


class GuardedRoute(APIRoute):
    """A route for the operator and tenants, authenticated before its body is read.

    FastAPI would read a body of any size before it ran a dependency.
    """

    for_tenants: ClassVar[bool] = True
    largest_body_bytes: ClassVar[int] = LARGEST_BODY_BYTES
    has_keys_for_each_path: ClassVar[bool] = False

    def get_route_handler(self) -> Handler:
        handle = super().get_route_handler()

        async def guarded(request: Request) -> Response:
            context = request.scope["context"] = await admit(request)
            if context.tenant and not self.for_tenants:
                raise ForbiddenError("Only the operator may do this.")
            is_read = request.method == "GET"
            async with AsyncExitStack() as held:
                await held.enter_async_context(context.lasting())
                held.enter_context(keeping_receipt(request, context))
                # Writes that wait for a resume may hold all of the writes' turns.
                queues_with_reads = is_read or self.path.endswith("/resume")
                turn = context.server.queues.turn(context.queue(self.path), is_read=queues_with_reads)
                request.scope["turn"] = await held.enter_async_context(turn)
                if not is_read:  # Nothing may change before the whole request has come.
                    body = as_utf8(await self._read_body(request, held))
                    if self.body_field:  # Routes that parse their own bodies check them in a worker.
                        reject_repeated_keys(body, "The body")
                    request = _with_json(request, body)
                    # The tenant's rights may have changed while the request waited, or while its body
                    # arrived.
                    if context.tenant:
                        admitted = await admit(request)
                        context.snapshot.situation = admitted.situation
                        context = replace(admitted, snapshot=context.snapshot)
                    if not _TAKES_NO_KEY.search(self.path):
                        keyed = await identify(
                            request,
                            context,
                            await sent_deployment(request),
                            by_path=self.has_keys_for_each_path,
                        )
                        context = replace(context, keyed=keyed)
                    request.scope["context"] = context
                require_token(context.leader.state)
                async with refusals.binding(context.leader, context.keyed):
                    response = await handle(request)
                if is_read:
                    require_token(context.leader.state)
                if isinstance(response, StreamingResponse) or len(response.body) > LONG_ANSWER_BYTES:
                    return _LongAnswer(response, held.pop_all())
                return response

        return guarded

    async def _read_body(self, request: Request, held: AsyncExitStack) -> bytes:
        return await read_body(request, self.largest_body_bytes)


def keeping_receipt(request: Request, context: RequestContext) -> AbstractContextManager[None]:
    return context.leader.entries.keeping_receipt(context.tenant, request.headers.get("Idempotency-Key"))


async def identify(
    request: Request, context: RequestContext, body: bytes | Path, *, by_path: bool
) -> repeats.Keyed | None:
    """Identify a request that has an idempotency key. `by_path`, other paths may use the same key."""
    if not (key := request.headers.get("Idempotency-Key")):
        return None
    sent = await asyncio.to_thread(digest_of_file, body) if isinstance(body, Path) else digest(body)
    path = request.scope["path"]
    asked, query = f"{request.method} {path} {sent}", sorted(request.query_params.multi_items())
    if by_path or query:  # Stored digests of other requests with no query must still match.
        asked += f" {query}"
    return context.keyed_by(
        f"{key}\n{path}" if by_path else key, digest(asked.encode()), age_s=age_of(request)
    )


def age_of(request: Request) -> int:
    """Return how many seconds before it arrived a repeat says that it was first sent."""
    age = request.headers.get("Idempotency-Age", "0")
    if not (age.isascii() and age.isdigit() and len(age) <= _LONGEST_AGE_DIGITS):
        raise InputError("Idempotency-Age is a whole number of seconds.")
    return int(age)


class _LongAnswer(Response):
    """An answer that its reader can make last, and that the leader must hold meanwhile.

    So it keeps its request's turn, ends with its token, and is broken off if the reader takes nothing.
    """

    def __init__(self, answer: Response, held: AsyncExitStack) -> None:
        super().__init__(status_code=answer.status_code)
        self._answer, self._held = answer, held

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_in_pieces(message: Message) -> None:
            body = message.get("body", b"")
            for start in range(0, len(body) or 1, LONG_ANSWER_BYTES):
                end = start + LONG_ANSWER_BYTES
                piece = {"body": body[start:end], "more_body": end < len(body) or message.get("more_body")}
                async with asyncio.timeout(BODY_TIMEOUT_S):
                    await send({**message, **piece} if body else message)

        with suppress(EndedTokenError, TimeoutError):  # The server closes a connection whose answer is cut.
            async with self._held:
                await self._answer(scope, receive, send_in_pieces)


class SubmissionRoute(GuardedRoute):
    largest_body_bytes = LARGEST_SUBMISSION_BYTES
    has_keys_for_each_path = True


class DeploymentRoute(SubmissionRoute):
    """A route whose long body is streamed to a file, which only a worker reads. See `sent_deployment`."""

    largest_body_bytes = MAX_DEPLOYMENT_BYTES

    async def _read_body(self, request: Request, held: AsyncExitStack) -> bytes:
        body, file = bytearray(), None
        try:
            async for piece in _pieces_of_body(request, self.largest_body_bytes):
                body += piece
                if len(body) > LARGEST_DEPLOYMENT_IN_MEMORY_BYTES:
                    file = file or held.enter_context(NamedTemporaryFile(prefix="tasuki-upload-"))  # noqa: SIM115
                    await asyncio.to_thread(file.write, body)
                    body.clear()
            if file:
                file.write(body)
                file.flush()
                request.scope[_UPLOAD] = Path(file.name)
        except OSError as error:
            raise UnavailableError(f"The leader cannot take so long a body now: {error.strerror}.") from None
        return b"" if file else bytes(body)


async def sent_deployment(request: Request) -> bytes | Path:
    """Return the body of a request to a `DeploymentRoute`, or the file that has it."""
    upload: Path | None = request.scope.get(_UPLOAD)
    return upload or await request.body()


class OperatorRoute(GuardedRoute):
    for_tenants = False


async def read_body(request: Request, largest_bytes: int) -> bytes:
    return b"".join([piece async for piece in _pieces_of_body(request, largest_bytes)])


async def _pieces_of_body(request: Request, largest_bytes: int) -> AsyncIterator[bytes]:
    too_large = HTTPException(413, f"The body may have {largest_bytes >> 20:,} MiB at most.")
    if int(request.headers.get("Content-Length", 0)) > largest_bytes:
        raise too_large
    pieces, size_bytes, began_s = request.stream(), 0, asyncio.get_running_loop().time()
    while True:
        allowed_s = max(BODY_TIMEOUT_S, size_bytes / SLOWEST_UPLOAD_BYTES_PER_S)
        try:
            async with asyncio.timeout_at(None if request.scope.get(HAS_ARRIVED) else began_s + allowed_s):
                piece = await anext(pieces, None)
        except (TimeoutError, ClientDisconnect):
            raise HTTPException(408, f"The whole body must arrive within {allowed_s:.0f} s.") from None
        if piece is None:
            return
        if (size_bytes := size_bytes + len(piece)) > largest_bytes:
            raise too_large
        request.scope[TAKEN_BYTES] = size_bytes
        yield piece


def _with_json(request: Request, body: bytes) -> Request:
    """Every body is JSON, whatever it is called: `curl -d` calls it a form."""

    async def receive() -> Message:
        return {"type": "http.request", "body": body}

    headers = [(b"content-type", b"application/json"), *request.scope["headers"]]
    return Request({**request.scope, "headers": headers}, receive)
