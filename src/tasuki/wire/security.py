"""How processes know each other: mutual TLS where it is set, and proofs of the cluster's secret."""

import functools
import hmac
import ssl

from tasuki.wire.directory import Tls


def proof(secret: bytes, *parts: bytes) -> bytes:
    """Shows that the sender knows the secret. Parts are length-prefixed, so none can run into the next."""
    message = b"".join(len(part).to_bytes(4, "big") + part for part in parts)
    return hmac.digest(secret, message, "sha256")


def server_context(tls: Tls | None) -> ssl.SSLContext | None:
    return _context(tls, ssl.PROTOCOL_TLS_SERVER) if tls else None


def client_context(tls: Tls | None) -> ssl.SSLContext | None:
    return _context(tls, ssl.PROTOCOL_TLS_CLIENT) if tls else None


@functools.cache
def _context(tls: Tls, side: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    # The authority signs only for this cluster, and each proof names the process it is meant for.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(tls.authority)
    context.load_cert_chain(tls.certificate, tls.key)
    context.set_alpn_protocols(["h2"])  # gRPC insists on it, and nothing else looks
    return context
