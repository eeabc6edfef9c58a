"""Calls to one etcd member, with aetcd's messages over grpclib. Each call works on etcd 3.4 to 3.6."""

import re
import ssl
from typing import Any

import httpx
from aetcd.rpc import rpc_pb2
from grpclib.client import UnaryUnaryMethod
from grpclib.exceptions import GRPCError
from grpclib.protocol import H2Protocol

from tasuki.errors import UnavailableError
from tasuki.net.addresses import host_and_port
from tasuki.net.grpc_channel import CONNECTION_FAILURES, GrpcChannel
from tasuki.store.backends.interface import TlsFiles
from tasuki.system.timeouts import timeout_while_listening

messages: Any = rpc_pb2

_QUOTA = re.compile(r"^etcd_server_quota_backend_bytes (-?\d\S*)$", re.MULTILINE)


class EtcdConnection:
    """Connects when first used, and afresh after a failure, since a dead peer may never say goodbye.

    Bulk calls have a connection of their own, so that no heartbeat waits behind megabytes on a slow link.
    """

    def __init__(self, address: str, tls: TlsFiles | None) -> None:
        host, port = host_and_port(address, "The etcd member")
        self._address = address
        self._tls = tls
        self._channel = _RotatingChannel(host, port, tls)
        self._bulk_channel = _RotatingChannel(host, port, tls)

    async def call(self, method: str, request: Any, *, timeout_s: float, is_bulk: bool = False) -> Any:
        """`method` is as in `KV/Range`. A call that `is_bulk` times out only once no more data arrives."""
        channel = self._bulk_channel if is_bulk else self._channel
        reply_type = getattr(messages, type(request).__name__.replace("Request", "Response"))
        stub = UnaryUnaryMethod(channel, f"/etcdserverpb.{method}", type(request), reply_type)
        try:
            async with timeout_while_listening(timeout_s, lambda: channel.busy_s if is_bulk else 0.0):
                return await stub(request)
        except GRPCError as error:
            raise UnavailableError(f"etcd at {self._address} answered: {error.message}.") from error
        except CONNECTION_FAILURES as error:
            channel.close()
            raise UnavailableError(f"etcd at {self._address} did not answer: {error!r}.") from error

    async def quota_bytes(self, *, timeout_s: float) -> int | None:
        """Read the member's quota from its metrics, if it gives them. It is negative if there is none."""
        url = f"{'https' if self._tls else 'http'}://{self._address}/metrics"
        try:
            verify = _context(self._tls, "http/1.1") if self._tls else False
            async with httpx.AsyncClient(verify=verify, trust_env=False, timeout=timeout_s) as client:
                found = _QUOTA.search((await client.get(url)).text)
        except (httpx.HTTPError, OSError):
            return None
        return int(float(found[1])) if found else None

    def close(self) -> None:
        self._channel.close()
        self._bulk_channel.close()


class _RotatingChannel(GrpcChannel):
    """Reads its certificates at each connection, since a rotation replaces the files."""

    def __init__(self, host: str, port: int, tls: TlsFiles | None) -> None:
        super().__init__(host, port, _context(tls) if tls else None)
        self._tls = tls

    async def _create_connection(self) -> H2Protocol:
        self._ssl = _context(self._tls) if self._tls else None
        return await super()._create_connection()


def _context(tls: TlsFiles, protocol: str = "h2") -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=tls.authority)
    context.load_cert_chain(tls.certificate, tls.key)
    context.set_alpn_protocols([protocol])
    return context
