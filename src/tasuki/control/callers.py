"""Cancels an API call when its token is revoked, however long the call has been waiting.

Every request and every call of P4Runtime runs in `OpenCalls.lasting`, which does two things:

- Whatever stores a change or reads entries first calls `require_token`, on the state that it acts on. So a
  revoked token has no further effect, on any route.
- A call whose token is revoked is cancelled, so that it holds no place in a queue and is sent nothing more. A
  call that has begun to commit is left to finish, since its caller must learn what it changed.

The call is kept in a context variable, so that no route can forget to pass it on.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar
from dataclasses import dataclass

from tasuki.errors import EndedTokenError
from tasuki.rollout import State

LOOK_EVERY_S = 0.1
"""The operator's token is in a file, and nothing tells of its end."""

_ENDED = "The token is no longer valid."


@dataclass(eq=False, slots=True)
class OpenCall:
    """`is_valid` says whether its token is good in a state, and `state` gives the one in force."""

    token: str
    is_valid: Callable[[State], bool]
    state: Callable[[], State]
    cut_off: asyncio.Timeout
    may_only_read: bool
    has_committed: bool = False

    def require_token(self, state: State) -> None:
        if not self.is_valid(state):
            raise EndedTokenError(_ENDED)

    def before_commit(self, state: State) -> None:
        self.require_token(state)
        self.has_committed = True


_current: ContextVar[OpenCall | None] = ContextVar("open call", default=None)


def require_token(state: State) -> None:
    """Raise if the current call's token is no longer valid. The leader's own work has no token."""
    if call := _current.get():
        call.require_token(state)


def may_only_read() -> bool:
    """Say whether the current call's token can change nothing."""
    call = _current.get()
    return call is not None and call.may_only_read


def commit_guard() -> Callable[[State], None]:
    """Return what to call, from any task, on each state in which the present call is to change something."""
    call = _current.get()
    return call.before_commit if call else _let_pass


def _let_pass(_: State) -> None:
    pass


class OpenCalls:
    """The API calls that one orchestrator is serving, by token."""

    def __init__(self) -> None:
        self._by_token: dict[str, set[OpenCall]] = {}
        self._next_look: asyncio.TimerHandle | None = None

    @contextlib.asynccontextmanager
    async def lasting(
        self,
        token: str,
        is_valid: Callable[[State], bool],
        state: Callable[[], State],
        *,
        may_only_read: bool = False,
    ) -> AsyncIterator[None]:
        """Run a call. It raises `EndedTokenError` once its token has ended."""
        call = OpenCall(token, is_valid, state, asyncio.timeout(None), may_only_read)
        earlier = _current.set(call)
        self._by_token.setdefault(token, set()).add(call)
        self._look_later()
        try:
            async with call.cut_off:
                yield
        except TimeoutError:
            if call.cut_off.expired():
                raise EndedTokenError(_ENDED) from None
            raise
        finally:
            _current.reset(earlier)
            self._by_token[token].remove(call)
            if not self._by_token[token]:
                del self._by_token[token]

    def end_those_of_ended_tokens(self) -> None:
        for calls in self._by_token.values():
            any_one = next(iter(calls))
            if any_one.is_valid(any_one.state()):
                continue
            for call in calls:
                if not (call.has_committed or call.cut_off.expired()):
                    call.cut_off.reschedule(0)

    def _look_later(self) -> None:
        if self._by_token and self._next_look is None:
            self._next_look = asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        self._next_look = None
        self._look_later()
        self.end_those_of_ended_tokens()
