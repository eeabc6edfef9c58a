"""Keeps grpclib from swallowing a task's cancellation.

grpclib ends a call by cancelling its task, and then raises the call's error in place of the CancelledError.
If another party has cancelled the task too, that is lost, and a loop that retries after errors never ends.
The task also stays counted as cancelled, which misleads its later time-outs and task groups.
"""

import asyncio
from types import TracebackType
from typing import Any

import grpclib.server
import grpclib.utils


class _Wrapper(grpclib.utils.Wrapper):
    """Only its methods are used: they replace those of grpclib's own class."""

    _tasks: Any
    """By each task that is in the call, how many of its cancellations came earlier or are the call's own."""

    def __init__(self) -> None:
        self._tasks = {}

    def __enter__(self) -> None:
        if self._error is not None:
            raise self._error
        if (task := asyncio.current_task()) is None:
            raise RuntimeError("A gRPC call must be made in a task.")
        self._tasks[task] = task.cancelling(), 0

    def __exit__(
        self,
        exc_type: type[BaseException] | None,
        exc_val: BaseException | None,
        exc_tb: TracebackType | None,
    ) -> None:
        task: Any = asyncio.current_task()
        earlier, own = self._tasks.pop(task, (task.cancelling(), 0))
        if self._error is None:
            return
        for _ in range(own):
            task.uncancel()
        self.cancel_failed = exc_type is not asyncio.CancelledError
        if self.cancel_failed or task.cancelling() <= earlier or isinstance(self, _ServersCall):
            raise self._error

    def cancel(self, error: Exception) -> None:
        self._error, self.cancelled = error, True
        for task, (earlier, own) in self._tasks.items():
            self._tasks[task] = earlier, own + task.cancel()


class _ServersCall:
    """Marks a server's call. Its task ends with it anyway, and a cancelled task would be left in a cycle."""


def install() -> None:
    for method in ("__init__", "__enter__", "__exit__", "cancel"):
        setattr(grpclib.utils.Wrapper, method, vars(_Wrapper)[method])
    for name in ("Wrapper", "DeadlineWrapper"):
        setattr(grpclib.server, name, type(name, (getattr(grpclib.utils, name), _ServersCall), {}))
