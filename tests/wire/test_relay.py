"""A relay ends with its controller's connection."""

import socket

import pytest
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime.relay import Relay


async def test_a_closed_relay_seeks_no_leader_for_a_call_that_outlived_it():
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        relay = Relay([Address(*nobody.getsockname())], None)
        relay.close()
        with pytest.raises(GRPCError) as ended:
            await relay.admit({})
    assert ended.value.status is Status.CANCELLED
