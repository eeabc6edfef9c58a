"""Acting as another user of this machine."""

import os
import socket
from contextlib import contextmanager

import pytest

NOBODY = 65534

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@contextmanager
def as_stranger():
    """Sockets that are made meanwhile belong to `nobody`, and files are opened with its rights."""
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)


def connect_as_stranger(address):
    """`address` is a Unix socket's name, or a host and a port."""
    with as_stranger():
        sock = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        sock.connect(address)
    return sock


def has_ended(sock):
    """Whether the other end has closed the connection. Reads whatever it sent before."""
    try:
        while sock.recv(1 << 16, socket.MSG_DONTWAIT):
            pass
    except BlockingIOError:
        return False
    except ConnectionError:
        pass
    return True
