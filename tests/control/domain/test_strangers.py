"""What another user of the machine gets from a node or a controller."""

import contextlib

import pytest
from grpclib.exceptions import GRPCError

from tasuki.emulator.device.connections import MOST_BYTES_FROM_A_STRANGER
from tasuki.emulator.device.server import MOST_STRANGERS
from tasuki.net.grpc_channel import GrpcChannel
from tasuki.wire.p4runtime import service
from tests.control.domain.rig import bank
from tests.support.strangers import as_stranger, connect_as_stranger, has_ended, needs_root
from tests.support.waiting import until

pytestmark = needs_root

HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HTTP2_EMPTY_SETTINGS = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


async def call_as_stranger(addresses, method, metadata=None):
    with contextlib.closing(GrpcChannel(addresses.p4runtime.host, addresses.p4runtime.port, None)) as channel:
        with as_stranger():
            await channel.__connect__()
        request = method.request(device_id=addresses.device_id)
        shape = (method.path, method.cardinality, method.request, method.response)
        async with channel.request(*shape, metadata=metadata) as stream:
            await stream.send_message(request, end=True)
            return await stream.recv_message()


async def test_another_user_reads_nothing_without_the_secret(rig, leader, hosts):
    await leader.deploy(1, bank(11), hosts.address)
    addresses = rig.directory.nodes["s0"]
    for method in (service.READ, service.GET_PIPELINE):
        with pytest.raises(GRPCError, match="PERMISSION_DENIED"):
            await call_as_stranger(addresses, method)
    secret = service.credential(rig.directory.keyring, "s0")
    assert (await call_as_stranger(addresses, service.GET_PIPELINE, secret)).config.p4info.tables


async def test_a_stranger_who_sends_much_is_cut_off(rig, leader):
    address = rig.directory.nodes["s0"].p4runtime
    frame_of_unknown_type = (1000).to_bytes(3) + bytes([0xEE, 0, 0, 0, 0, 0]) + bytes(1000)
    with connect_as_stranger((address.host, address.port)) as sock, contextlib.suppress(ConnectionError):
        sock.sendall(HTTP2_PREFACE + HTTP2_EMPTY_SETTINGS)
        sock.sendall(frame_of_unknown_type * (MOST_BYTES_FROM_A_STRANGER // 1000 + 1))
        await until(lambda: has_ended(sock))


@pytest.mark.parametrize("process", ["s0", "c0"])
async def test_idle_connections_do_not_pile_up(rig, leader, hosts, process):
    directory = rig.directory
    address = directory.controllers.get(process) or directory.nodes[process].p4runtime
    with contextlib.ExitStack() as held:
        target = (address.host, address.port)
        idle = [held.enter_context(connect_as_stranger(target)) for _ in range(MOST_STRANGERS + 10)]
        await until(lambda: has_ended(idle[0]))
        assert not has_ended(idle[-1])
        await leader.deploy(1, bank(11), hosts.address)
        assert await hosts.pass_through() == [11]
