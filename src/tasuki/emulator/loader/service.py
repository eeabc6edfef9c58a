"""The socket on which switches ask. It outlives each loader, so a request can wait for the next one."""

import contextlib
import gc
import os
import select
import signal
import socket
import threading
from collections.abc import Iterator

from tasuki.emulator.loader import parcels
from tasuki.emulator.loader.client import Loader
from tasuki.emulator.loader.dispatcher import Dispatcher, LoaderLimits
from tasuki.emulator.loader.workers import close_all_but


class LoaderService:
    """Its owner forks the switches, which inherit the `loader`.

    Whenever the service is readable and no process serves it, the owner forks one that calls `serve`.
    """

    def __init__(self, limits: LoaderLimits) -> None:
        self._limits = limits
        self._asking, self._requests = parcels.socket_pair()
        self.loader = Loader(self._asking)

    def fileno(self) -> int:
        return self._requests.fileno()

    def serve(self) -> None:
        gc.disable()  # A collection would copy the pages that are shared with the owner.
        close_all_but(self._requests)
        Dispatcher(self._requests, self._limits).run()

    def turn_one_away(self) -> None:
        """Fail the next request, since no process could be started for it."""
        with contextlib.suppress(EOFError, OSError):
            for descriptor in parcels.receive(self._requests, 2)[1]:
                os.close(descriptor)

    def stop(self) -> None:
        """Take no more requests. A process that serves it ends, and so do its workers."""
        self._asking.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self._asking.close()
        self._requests.close()


@contextlib.contextmanager
def own_loader(limits: LoaderLimits | None = None) -> Iterator[Loader]:
    """Give a loader to a switch that no fork server has started. A thread stands in for the fork server."""
    service, is_over = LoaderService(limits or LoaderLimits()), threading.Event()
    keeper = threading.Thread(target=_keep_served, args=(service, is_over), name="loader", daemon=True)
    keeper.start()
    try:
        yield service.loader
    finally:
        is_over.set()
        service.stop()
        keeper.join()
        service.close()


def _keep_served(service: LoaderService, is_over: threading.Event) -> None:
    poller = select.poll()
    poller.register(service, select.POLLIN)
    while poller.poll() and not is_over.is_set():
        try:
            pid = os.fork()
        except OSError:
            service.turn_one_away()
            continue
        if pid == 0:
            try:
                signal.set_wakeup_fd(-1)
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                service.serve()
            finally:
                os._exit(0)
        os.waitpid(pid, 0)
