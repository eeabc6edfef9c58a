"""An etcd that Tasuki did not start may keep its quota to itself, or be at the end of a slow link."""

import asyncio
import contextlib
import itertools
import subprocess
from random import Random

import pytest

from tasuki.cluster.etcd import find_etcd
from tasuki.cluster.layout.ports import LOOPBACK, PortClaims
from tasuki.control.persistence.store_room import require_room
from tasuki.errors import QuotaError
from tasuki.store import campaign, open_store
from tasuki.store.backends import etcd_quota
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tests.cluster.store_members import once_available

MIB = 1 << 20
HTTP2_PREFACE = b"PRI "


@contextlib.contextmanager
def own_etcd(folder, quota_bytes, *flags):
    """Yield the client port of one plain member."""
    if (program := find_etcd()) is None:
        pytest.skip("etcd is not installed: run `make etcd`")
    with contextlib.closing(PortClaims()) as ports:
        client, peer = f"http://{LOOPBACK}:{(port := ports.take())}", f"http://{LOOPBACK}:{ports.take()}"
        options = {
            "data-dir": folder,
            "listen-client-urls": client,
            "advertise-client-urls": client,
            "listen-peer-urls": peer,
            "initial-advertise-peer-urls": peer,
            "initial-cluster": f"default={peer}",
            "quota-backend-bytes": quota_bytes,
        }
        command = [program, *(f"--{name}={value}" for name, value in options.items()), *flags]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                yield port
            finally:
                process.kill()


@contextlib.asynccontextmanager
async def behind_a_relay(port, *, answer_bytes_per_s=float("inf")):
    """Yield a store's URL. The relay passes on only gRPC."""

    async def pump(source, sink, bytes_per_s):
        with contextlib.closing(sink):
            while data := await source.read(1 << 16):
                sink.write(data)
                await sink.drain()
                await asyncio.sleep(len(data) / bytes_per_s)

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            if (start := await reader.readexactly(len(HTTP2_PREFACE))) == HTTP2_PREFACE:
                far_reader, far_writer = await asyncio.open_connection(LOOPBACK, port)
                far_writer.write(start)
                both = pump(reader, far_writer, float("inf")), pump(far_reader, writer, answer_bytes_per_s)
                await asyncio.gather(*both, return_exceptions=True)

    with contextlib.closing(await asyncio.start_server(serve, LOOPBACK, 0)) as relay:
        yield f"etcd:{LOOPBACK}:{relay.sockets[0].getsockname()[1]}"


async def test_an_etcd_that_hides_a_small_quota_still_stops_tenants_and_keeps_room(tmp_path):
    with own_etcd(tmp_path, 16 * MIB) as port:
        async with behind_a_relay(port) as url, open_store(url) as store, open_store(url) as anothers:
            for _ in range(16):  # Each measurement adds to the reserve.
                await once_available(store.usage)
            term = await campaign(store, "leader", "here")
            assert term.usage.capacity_bytes == etcd_quota.DEFAULT_QUOTA_BYTES
            with pytest.raises(QuotaError):
                for number in itertools.count():
                    require_room(term, "acme", MIB // 4)
                    await term.put_blobs([Random(number).randbytes(MIB // 4)])
            await term.commit({"a drain": bytes(100)})
            await term.resign()
            await store.usage()
            assert 15 * MIB < (await anothers.usage()).capacity_bytes < 32 * MIB


async def test_the_operator_can_state_a_hidden_quota_and_etcds_own_word_goes_first(tmp_path):
    with (
        own_etcd(tmp_path, -1) as port,
        contextlib.closing(EtcdConnection(f"{LOOPBACK}:{port}", None)) as etcd,
    ):
        stating = messages.PutRequest(key=b"tasuki/quota-bytes", value=b"12345678")
        await once_available(lambda: etcd.call("KV/Put", stating, timeout_s=1))
        async with behind_a_relay(port) as url, open_store(url) as store:
            assert (await once_available(store.usage)).capacity_bytes == 12345678
        async with open_store(f"etcd:{LOOPBACK}:{port}") as store:
            assert (await once_available(store.usage)).capacity_bytes == etcd_quota.UNLIMITED_BYTES


@pytest.mark.parametrize(("encoded", "capacity_bytes"), [("808040", MIB), ("ff" * 9 + "01", 8 << 30)])
async def test_a_quota_in_a_status_needs_no_other_call(encoded, capacity_bytes):
    status = messages.StatusResponse.FromString(bytes.fromhex("60" + encoded))
    assert await etcd_quota.EtcdQuota(None).capacity_bytes(status, None) == capacity_bytes


async def test_a_ledger_whose_page_outlasts_every_deadline_is_read(tmp_path):
    values = {"rows": Random(0).randbytes(5 * MIB)}
    with own_etcd(tmp_path, 0) as port:
        async with open_store(f"etcd:{LOOPBACK}:{port}") as store:
            term = await campaign(store, "first", "here")
            await term.commit(values)
            await term.resign()
        async with behind_a_relay(port, answer_bytes_per_s=MIB) as url, open_store(url) as store:
            term = await campaign(store, "second", "there")
            assert await term.load() == values
            await term.resign()
