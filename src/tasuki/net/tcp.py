"""Distinguishes a network partition from a slow process, and detects quickly when a partition heals.

The kernel acknowledges TCP data even when the receiving process is starved. So a connection whose data is not
acknowledged has no path, and is dropped without the long timeout that a slow process gets.
"""

import asyncio
import contextlib
import socket
import struct

_ATTEMPT_EVERY_S = 0.25
_MOST_ATTEMPTS = 20
# The third byte of the kernel's `tcp_info` counts how often the oldest segment has been retransmitted.
_RETRANSMITS = struct.Struct("2xB")
# This many retransmissions take at least 1.4 s.
_MOST_RETRANSMITS = 3
# The kernel gives an idle connection up after 10 s, which is longer than a busy network's fence time.
_KEEPALIVE = {socket.TCP_KEEPIDLE: 2, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 8}


async def connect(host: str, port: int) -> socket.socket:
    """Return a connected socket, or raise `OSError`.

    The kernel repeats a lost SYN only after seconds. So beside the first attempt, which a long round trip
    needs, a fresh one is made several times a second.
    """
    attempts = [asyncio.create_task(_attempt(host, port))]
    try:
        for _ in range(_MOST_ATTEMPTS):
            ended, _ = await asyncio.wait(
                attempts, timeout=_ATTEMPT_EVERY_S, return_when=asyncio.FIRST_COMPLETED
            )
            if ended:
                attempts.remove(outcome := ended.pop())
                return outcome.result()
            if len(attempts) > 1:
                _abandon(attempts.pop())
            attempts.append(asyncio.create_task(_attempt(host, port)))
        raise TimeoutError(f"{host} does not answer.")
    finally:
        for attempt in attempts:
            _abandon(attempt)


async def _attempt(host: str, port: int) -> socket.socket:
    with contextlib.ExitStack() as on_failure:
        connection = on_failure.enter_context(
            socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        )
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, (host, port))
        on_failure.pop_all()
    return connection


def _abandon(attempt: asyncio.Task[socket.socket]) -> None:
    if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
        attempt.result().close()


def keep_alive(connection: socket.socket) -> None:
    """Have the kernel end an idle connection whose far end has gone, as behind a cut or in a reboot.

    Otherwise only the next message would find that out, and be lost. A paused process's kernel still answers.
    """
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in _KEEPALIVE.items():
        connection.setsockopt(socket.IPPROTO_TCP, option, value)


def is_unacknowledged(connection: socket.socket) -> bool:
    """Say whether the far kernel has long acknowledged nothing that was sent. A full window is no failure."""
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RETRANSMITS.size)
    except OSError:
        return False  # The socket is a Unix socket, or has been closed.
    retransmits: int = _RETRANSMITS.unpack(info)[0]
    return retransmits >= _MOST_RETRANSMITS
