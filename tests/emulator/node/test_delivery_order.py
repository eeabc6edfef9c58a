"""A rack delivers from several source ports. Only frames of different IP flows may pass each other there."""

import socket
from contextlib import ExitStack

import pytest

from tasuki.emulator.engine import connected_socket
from tasuki.emulator.engine.datagrams import spread_datagrams
from tasuki.forwarding.flows import IPV4, IPV6
from tasuki.forwarding.packets import record
from tests.support.waiting import PATIENCE_S


@pytest.mark.parametrize(
    "cut_short", [IPV4, IPV4 + bytes(19), IPV6 + bytes(39), b"\x81\x00\x00\x01" + IPV4], ids=len
)
def test_a_frame_that_names_ip_and_has_no_whole_header_keeps_its_place(cut_short):
    """As a program may, each frame is given other addresses, and so leaves from another port."""
    frames = [bytes(11) + bytes([n]) + (cut_short if n % 3 == 1 else b"\x88\xb5") for n in range(48)]
    with ExitStack() as stack:
        host = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        host.bind(("127.0.0.1", 0))
        host.settimeout(PATIENCE_S)
        ports = [stack.enter_context(connected_socket("{}:{}".format(*host.getsockname()))) for _ in range(4)]
        assert not spread_datagrams(ports, b"", b"".join(record(0, frame) for frame in frames))
        assert [host.recv(100) for _ in frames] == frames
