"""What an endpoint does with what hosts send."""

import asyncio
import contextlib
import select
import socket
import struct
import threading
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, IPerror
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6
from scapy.layers.l2 import Dot1Q, Ether

from tasuki.emulator.engine import connected_socket, send_datagrams
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.emulator.node.intake import MOST_STEERED_PORTS, Intake
from tasuki.forwarding import NO_DEPLOYMENT, Phase, SenderRule
from tasuki.forwarding.packets import record
from tasuki.system.private_files import replace_file
from tasuki.wire.directory import DefaultSenders
from tasuki.wire.socket_keeper import SocketKeeper
from tests.emulator.node.rig import Packet, directory_of
from tests.support.graphs import TENANT_MTU_BYTES, VNI, square, stateless
from tests.support.hosts import needs_linux_hosts, run_isolated
from tests.support.network import datagram
from tests.support.waiting import PATIENCE_S, until

ETHERNET = Ether(src="02:00:00:00:00:01", dst="02:00:00:00:00:02")
EARLY_DATAGRAMS = 2500  # More than the datapath reads from one socket before it turns to the next.


async def test_a_packet_too_big_is_counted_and_answered_to_its_sender(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    rig.send(bytes(ETHERNET / IP(src="10.0.0.1", dst="10.0.0.2") / TCP(sport=5)).ljust(TENANT_MTU_BYTES + 1))
    await until(lambda: rig.received)
    answer = Ether(rig.received[0][8:])
    assert rig.received[0][:8] == datagram(VNI, b"")
    assert (answer.dst, answer[IP].dst, answer[IPerror].src) == (ETHERNET.src, "10.0.0.1", "10.0.0.1")
    assert (answer[ICMP].type, answer[ICMP].code, answer[ICMP].nexthopmtu) == (3, 4, TENANT_MTU_BYTES - 14)
    assert rig.counts() == {"entered": 1, "too_big": 1}


async def test_a_flood_of_frames_that_are_too_big_is_all_counted_and_only_some_reach_python(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    frame = bytes(ETHERNET / IP(src="10.0.0.1", dst="10.0.0.2") / TCP()).ljust(TENANT_MTU_BYTES + 1)
    with rig.stopped("west"):
        for _ in range(1000):
            rig.send(frame)
    await until(lambda: rig.counts() == {"entered": 1000, "too_big": 1000} and rig.received)
    assert sum(rig.nodes["west"].slow_path_packets().values()) < 500


@pytest.mark.parametrize("payload_bytes", [1, 2, 1500])
def test_answers_have_the_checksums_that_scapy_computes(payload_bytes):
    four = bytes(ETHERNET / Dot1Q(vlan=9) / IP(src="10.0.0.1", dst="10.9.8.7") / UDP() / bytes(payload_bytes))
    answer = Ether(sent := answer_too_big(four, 1400))
    del answer[IP].chksum, answer[ICMP].chksum
    assert (bytes(answer), answer[Dot1Q].vlan, answer[ICMP].nexthopmtu) == (sent, 9, 1382)

    six = bytes(ETHERNET / IPv6(src="fd00::1", dst="fd00::2") / UDP() / bytes(payload_bytes))
    answer = Ether(sent := answer_too_big(six, 1400))
    del answer[ICMPv6PacketTooBig].cksum
    assert (bytes(answer), answer[IPv6].dst, answer[ICMPv6PacketTooBig].mtu) == (sent, "fd00::1", 1386)


async def test_flows_are_shared_out_and_each_keeps_to_one_way(start_rig):
    rig, flows = await start_rig(), {"a": Counter(), "c": Counter()}
    await rig.flip(stateless(1, shares=(0.25, 0.75), deliver_to=rig.deliver_to))
    with (
        rig.nodes["west"].tap("a", lambda _, packet: flows["a"].update([Ether(packet[2:]).sport])),
        rig.nodes["west"].tap("c", lambda _, packet: flows["c"].update([Ether(packet[2:]).sport])),
    ):
        for port in range(200):
            for ttl in (1, 2):
                rig.send(bytes(ETHERNET / IP(src="10.0.0.1", dst="10.0.0.2", ttl=ttl) / UDP(sport=port)))
            await rig.all_delivered()
    assert not flows["a"].keys() & flows["c"].keys()
    assert 35 <= len(flows["a"]) <= 65


async def delivered_from_ports(rig, frames):
    """Send frames in one batch, and return each that is delivered with its datagram's source port."""
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as host:
        host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        host.bind(("127.0.0.1", 0))
        await rig.flip(stateless(1, deliver_to=f"127.0.0.1:{host.getsockname()[1]}"))
        with rig.stopped("west"):
            for frame in frames:
                rig.send(frame)
        async with asyncio.timeout(PATIENCE_S):
            found = [await asyncio.get_running_loop().sock_recvfrom(host, 2000) for _ in frames]
    return [(Ether(data[8:]), port) for data, (_, port) in found]


async def test_each_flow_is_delivered_in_order_from_a_source_port_that_its_hash_picks(start_rig):
    flows = [(ttl, port) for ttl in (1, 2, 3) for port in range(48)]
    frames = [bytes(ETHERNET / IP(src="10.0.0.1", dst="10.0.0.2", ttl=t) / UDP(sport=p)) for t, p in flows]
    delivered = await delivered_from_ports(await start_rig(), frames)
    for flow in range(48):
        own = [(frame.ttl, port) for frame, port in delivered if frame.sport == flow]
        assert own == [(ttl, own[0][1]) for ttl in (1, 2, 3)]
    assert len({port for _, port in delivered}) >= 8


async def test_frames_without_ip_keep_their_order_across_source_ports(start_rig):
    addresses = [f"02:00:{number:02x}:00:00:01" for number in range(48)]
    frames = [bytes(Ether(src=ETHERNET.src, dst=each, type=0x88B5) / bytes(32)) for each in addresses]
    delivered = await delivered_from_ports(await start_rig(), frames)
    assert [frame.dst for frame, _ in delivered] == addresses
    assert len({port for _, port in delivered}) >= 8


async def test_hostile_datagrams_are_counted_and_go_nowhere(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    frame = Packet(0, 0).frame()
    no_vni = b"\0" + datagram(VNI, frame)[1:]
    for data in (b"", b"\x08", datagram(VNI, b"short"), no_vni, datagram(VNI + 1, frame)):
        rig.send_datagram(data)
    await until(lambda: rig.counts(NO_DEPLOYMENT) == {"malformed": 4, "unknown_vni": 1})
    assert not rig.counts()


async def test_what_the_kernel_drops_is_counted(start_rig):
    rig, datagrams = await start_rig(), 2500
    rig.host.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    with rig.stopped("west"):
        for _ in range(datagrams):
            rig.send_datagram(bytes(60_000))
    await until(lambda: rig.counts(NO_DEPLOYMENT).total() == datagrams)
    assert rig.counts(NO_DEPLOYMENT)["endpoint_overload"]


async def test_trains_that_the_kernel_drops_are_counted_packet_by_packet_against_their_tenant(start_rig):
    rig, trains = await start_rig(), 2500
    await rig.flip(stateless(1))
    train = record(0, Packet(0, 0).frame(1000)) * 60
    with rig.stopped("west"), connected_socket(str(rig.directory.nodes["west"].vxlan)) as host:
        failed = sum(send_datagrams(host, datagram(VNI, b""), train) for _ in range(trains))
    rig.send_datagram(datagram(VNI + 7, Packet(0, 0).frame()))
    fates = ("entered", "endpoint_overload", "fabric_overload")
    await until(lambda: sum(map(rig.counts().__getitem__, fates)) == trains * 60 - failed)
    assert rig.counts()["endpoint_overload"]
    await until(lambda: rig.counts(NO_DEPLOYMENT) == {"unknown_vni": 1})


def test_a_socket_passes_to_the_next_port_and_ports_beyond_the_limit_share_the_first():
    address = directory_of(square(), one_machine=True).nodes["west"].vxlan
    intake = Intake(address)

    def socket_of(vni):
        with connected_socket(str(address)) as host:
            host.send(datagram(vni, b""))
        (ready,), _, _ = select.select(intake.sockets, [], [], PATIENCE_S)
        ready.recv(64)
        return intake.sockets.index(ready)

    intake.steer({5: "first", 6: "second"})
    assert [socket_of(vni) for vni in (5, 6, 7)] == [1, 2, 0]
    assert intake.steer({6: "second", 7: "third"}) == intake.sockets[1:2]
    assert not intake.steer({6: "second", 7: "third"})
    assert [socket_of(vni) for vni in (5, 6, 7)] == [0, 2, 1]
    many = range(1, MOST_STEERED_PORTS + 2)
    intake.steer(dict.fromkeys(many, "large"))
    assert sorted(map(socket_of, many)) == list(range(MOST_STEERED_PORTS + 1))
    deployments = dict.fromkeys(many, "large") | {500: "late", 501: "late"}
    tenants = dict.fromkeys(many, "first tenant") | {500: "second tenant", 501: "second tenant"}
    assert len(intake.steer(deployments, tenants)) == 2
    assert not intake.steer(deployments, tenants)
    assert len({socket_of(500), socket_of(501), *map(socket_of, many)}) == MOST_STEERED_PORTS + 1
    assert socket_of(500) and socket_of(501)
    for sock in intake.sockets:
        sock.close()


async def test_what_hosts_send_between_two_processes_of_an_endpoint_waits_for_the_second():
    addresses = directory_of(square(), one_machine=True).nodes["west"]
    rules, ports = (SenderRule(((5, 5),), ("127.0.0.0/8",)),), range(1, MOST_STEERED_PORTS + 1)
    start = partial(asyncio.to_thread, Intake, addresses.vxlan, addresses.process_probe, "west")
    with (
        contextlib.closing(SocketKeeper(addresses.process_probe)),
        connected_socket(str(addresses.vxlan)) as host,
    ):
        with contextlib.closing(await start()) as first:
            first.steer(dict.fromkeys(ports, "app"))
            first.restrict_senders(rules)
            host.send(datagram(5, b"before"))
            first.bequeath()
        host.send(datagram(5, b"between"))
        with contextlib.closing(await start()) as second:
            second.steer({6: "app"})
            host.send(datagram(5, b"after"))
            [own] = [source.socket for source in second.sources() if source.vni == 5]
            for sent in (b"before", b"between", b"after"):
                select.select([own], [], [], PATIENCE_S)
                assert own.recv(64) == datagram(5, sent)
            assert second.sender_rules == rules


async def test_the_successor_of_a_crashed_endpoint_knows_its_ports_and_their_senders():
    addresses = directory_of(square(), one_machine=True).nodes["west"]
    rules = (SenderRule(((5, 5),), ("127.0.0.2/32",)),)
    start = partial(asyncio.to_thread, Intake, addresses.vxlan, addresses.process_probe, "west")
    with contextlib.closing(SocketKeeper(addresses.process_probe)):
        with contextlib.closing(await start()) as first:
            first.steer({5: "guarded", 6: "open"})
            first.restrict_senders(rules)
        with contextlib.closing(await start()) as second, connected_socket(str(addresses.vxlan)) as host:
            assert second.sender_rules == rules
            host.send(datagram(5, b"forbidden"))
            assert select.select(second.sockets, [], [], PATIENCE_S)[0][0].recv(64) == b""
            for sock in second.sockets:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            for _ in range(100):
                host.send(datagram(6, bytes(1000)))
            assert {each[:2] for each in second.overflows()} == {("open", "endpoint_overload")}


@contextlib.contextmanager
def socket_keeper_apart(machine):
    """It has a thread of its own, since a node that starts waits for its answer."""

    async def start():
        return SocketKeeper(machine)

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            keeper = asyncio.run_coroutine_threadsafe(start(), loop).result()
            yield
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
        keeper.close()


async def test_a_restarted_rack_delivers_the_packets_of_a_tenant_with_senders(start_rig):
    rig, rules = await start_rig(elsewhere={"west"}), (SenderRule(((VNI, VNI),), ("127.0.0.1/32",)),)
    with socket_keeper_apart(rig.directory.nodes["west"].process_probe):
        (await rig.start_late("west")).restrict_senders(rules)
        rig.kill("west")
        west = await rig.start_late("west", awaits_ports=True)
        await rig.traffic(8)
        await until(lambda: west.strays() == {VNI: 8})
        west.restrict_senders(rules)
        west.await_ports({VNI: "tenant"})
        await rig.flip(stateless(1, deliver_to=rig.deliver_to))
        assert [packet.number for packet in await rig.all_delivered()] == list(range(8))


async def test_an_endpoint_that_has_left_reads_no_more(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    await rig.nodes["west"].leave()
    rig.send(Packet(0, 0).frame())
    await rig.nodes["east"].leave()
    assert select.select(rig.nodes["west"]._hosts._intake.sockets, [], [], PATIENCE_S)[0]
    assert not rig.counts()


async def test_an_endpoint_that_has_left_confirms_no_transfer(start_rig):
    """Its sockets may have the last owner's datagrams, so its successor must be told."""
    west = (await start_rig()).nodes["west"]
    west.transfer_vnis({VNI: 7})
    await west.leave()
    west.transfer_vnis({VNI: 8})
    assert west.last_transfer() == 7


@pytest.fixture
def guarded():
    """Sends one train of datagrams, and gives the VNIs that get in. VNI 9 comes after the rules."""
    address = directory_of(square(), one_machine=True).nodes["west"].vxlan
    intake = Intake(address)
    intake.steer({5: "open"})
    rules = (
        SenderRule(((8, 9), (20, 29)), ("127.0.0.2/32", "::/0", "127.1.0.0/16")),
        SenderRule(((40, 40),), ()),
    )
    intake.restrict_senders(rules)
    intake.steer({5: "open", 9: "guarded"})

    def admitted(source, vnis):
        with socket.socket(type=socket.SOCK_DGRAM) as host:
            host.bind((source, 0))
            host.connect((address.host, address.port))
            assert send_datagrams(host, b"", b"".join(record(0, datagram(vni, b"x")) for vni in vnis)) == 0
        arrived = [select.select(intake.sockets, [], [], PATIENCE_S)[0][0].recv(64) for _ in vnis]
        return [int.from_bytes(each[4:7]) for each in arrived if each]

    yield admitted
    for sock in intake.sockets:
        sock.close()


@pytest.mark.parametrize(("source", "own"), [("127.0.0.2", True), ("127.1.2.3", True), ("127.0.0.3", False)])
def test_only_a_tenants_senders_can_send_on_its_vnis(guarded, source, own):
    for vni in (8, 9, 20, 29):
        assert guarded(source, [vni]) == ([vni] if own else [])
    for vni in (5, 7, 10, 19, 30, 41):
        assert guarded(source, [vni]) == [vni]
    assert guarded(source, [40]) == []


def test_a_forbidden_sender_takes_no_room_in_a_tenants_socket():
    address = directory_of(square(), one_machine=True).nodes["west"].vxlan
    with contextlib.closing(Intake(address)) as intake:
        intake.steer({5: "open", 9: "guarded", 20: "other"})
        intake.restrict_senders((SenderRule(((8, 9),), ("127.0.0.2/32",)), SenderRule(((20, 29),), ())))

        def socket_of(source, vni):
            with socket.socket(type=socket.SOCK_DGRAM) as host:
                host.bind((source, 0))
                host.sendto(datagram(vni, b"x"), (address.host, address.port))
            (ready,), _, _ = select.select(intake.sockets, [], [], PATIENCE_S)
            ready.recv(64)
            return intake.sockets.index(ready)

        assert [socket_of("127.0.0.2", vni) for vni in (5, 9, 20)] == [1, 2, 0]
        assert [socket_of("127.0.0.3", vni) for vni in (5, 9, 20)] == [1, 0, 0]


@pytest.mark.parametrize("other_networks", [0, 200])
def test_a_vni_without_senders_takes_only_the_default_senders(other_networks):
    address = directory_of(square(), one_machine=True).nodes["west"].vxlan
    machines = tuple(f"127.2.{n}.1/32" for n in range(other_networks))
    default_senders = DefaultSenders((*machines, "127.0.0.4/32"), hosts=("127.0.0.2/32",))
    with contextlib.closing(Intake(address, default_senders=default_senders)) as intake:

        def arrival(source, vni):
            """Returns the socket's number, and whether the datagram got in."""
            with socket.socket(type=socket.SOCK_DGRAM) as host:
                host.bind((source, 0))
                host.sendto(datagram(vni, b"x"), (address.host, address.port))
            (ready,), _, _ = select.select(intake.sockets, [], [], PATIENCE_S)
            return intake.sockets.index(ready), bool(ready.recv(64))

        assert arrival("127.0.0.3", 5) == (0, False)
        intake.steer({5: "default", 9: "guarded"})
        intake.restrict_senders((SenderRule(((9, 9),), ("127.0.0.3/32",)),))
        assert [arrival("127.0.0.2", vni) for vni in (5, 9)] == [(1, True), (0, False)]
        assert [arrival("127.0.0.3", vni) for vni in (5, 9)] == [(0, False), (2, True)]
        intake.restrict_senders((*intake.sender_rules, SenderRule((), (), closes_the_rest=True)))
        assert [arrival(f"127.0.0.{host}", 5) for host in (2, 3, 4)] == [(0, False), (0, False), (1, True)]
        assert arrival("127.0.0.3", 9) == (2, True)


async def test_a_running_endpoint_follows_the_default_senders(start_rig, tmp_path):
    rig = await start_rig(senders_file=tmp_path / "senders")
    await rig.flip(stateless(1, deliver_to=rig.deliver_to))
    endpoint = rig.directory.nodes["west"].vxlan

    async def gets_in(source):
        refused, delivered = rig.counts(NO_DEPLOYMENT)["malformed"], len(rig.received)
        with socket.socket(type=socket.SOCK_DGRAM) as host:
            host.bind((source, 0))
            host.sendto(datagram(VNI, Packet(0, 0).frame()), (endpoint.host, endpoint.port))
        await until(lambda: len(rig.received) > delivered or rig.counts(NO_DEPLOYMENT)["malformed"] > refused)
        return len(rig.received) > delivered

    for added, removed in (("127.0.0.2", "127.0.0.3"), ("127.0.0.3", "127.0.0.2")):
        replace_file(tmp_path / "senders", f'{{"machines": ["{added}/32"]}}'.encode())
        async with asyncio.timeout(PATIENCE_S):
            while await gets_in(removed):
                pass
        assert await gets_in(added)


def test_a_forbidden_vni_cannot_hide_behind_an_open_one_in_a_train(guarded):
    assert guarded("127.0.0.3", [5, 9, 5]) == [5, 5]


async def test_what_cannot_be_sent_to_a_host_is_counted_against_its_tenant(start_rig):
    rig = await start_rig()
    await rig.flip(stateless(1, deliver_to="255.255.255.255:4789"))
    rig.send(Packet(0, 0).frame())
    await until(lambda: rig.counts()["host_unreachable"] == 1)


@needs_linux_hosts
def test_linux_finds_the_path_mtu_and_tcp_runs_through_flips():
    seen = run_isolated("tests.emulator.node.linux_hosts")
    assert seen["received"] == seen["sent"]
    assert f"mtu {TENANT_MTU_BYTES - 14}" in seen["route"]
    assert seen["counts"].keys() == {"entered", "delivered", "too_big"}


async def test_datagrams_that_came_before_their_port_had_a_socket_enter_first(start_rig):
    rig = await start_rig()
    west = rig.nodes["west"]
    west.await_ports(None)
    routes = stateless(1, deliver_to=rig.deliver_to)
    with rig.stopped("west"):
        for _ in range(EARLY_DATAGRAMS):
            rig.send(Packet(0, rig.sent).frame())
        west.install(routes["west"])
        rig.send(Packet(0, rig.sent).frame())
    await rig.flip(routes)
    await until(lambda: _dealt_with(rig) >= rig.sent)
    await until(lambda: rig.received and not select.select([rig.host], [], [], 0)[0])
    numbers = [Packet(*struct.unpack_from("!4I", data, 8)).number for data in rig.received]
    assert numbers == sorted(numbers)


async def test_datagrams_that_were_in_a_ports_socket_as_it_went_stay_ahead_of_later_ones(start_rig):
    rig = await start_rig()
    west, routes = rig.nodes["west"], stateless(1, deliver_to=rig.deliver_to)
    west.await_ports(None)
    west.install(stateless(0)["west"])
    with rig.stopped("west"):
        for _ in range(EARLY_DATAGRAMS):
            rig.send(Packet(0, rig.sent).frame())
        west.remove(0)
        rig.send(Packet(0, rig.sent).frame())
    await until(lambda: not select.select(west._hosts._intake.sockets, [], [], 0)[0])
    await rig.flip(routes)
    await until(lambda: _dealt_with(rig) >= rig.sent)
    await until(lambda: rig.received and not select.select([rig.host], [], [], 0)[0])
    numbers = [Packet(*struct.unpack_from("!4I", data, 8)).number for data in rig.received]
    assert numbers == sorted(numbers)


def _dealt_with(rig) -> int:
    counts = rig.counts() + rig.counts(NO_DEPLOYMENT)
    return counts.total() - counts["entered"]


async def test_a_vnis_new_user_gets_what_came_after_its_rack_heard_of_it_and_nothing_earlier(start_rig):
    rig = await start_rig()
    west = rig.nodes["west"]
    await rig.flip(stateless(1))
    with rig.stopped("west"):
        rig.send(Packet(0, 0).frame())
        await until(lambda: select.select(west._hosts._intake.sockets, [], [], 0)[0])
        west.commit("tenant", (1, 2))
        west.transfer_vnis({VNI: 1})
        west.await_ports({VNI: "heir"})
    rig.send(Packet(0, 1).frame())
    await until(lambda: rig.counts()["no_path"] + west.strays().get(VNI, 0) == 2)
    assert rig.counts() == {"entered": 1, "no_path": 1}
    routes = stateless(3, deliver_to=rig.deliver_to)
    rig.install({node: replace(share, deployment="heir") for node, share in routes.items()})
    await rig.reach(3, Phase.READY)
    west.commit("heir", (3,))
    await until(lambda: rig.received)
    assert rig.received[0].endswith(Packet(0, 1, generation=3, count=1).frame())
