"""Mutual TLS between the processes of a cluster on several machines.

Ask for a context at each connection: it follows the files, which are replaced when certificates are rotated.
"""

import functools
import ssl

from tasuki.wire.directory import Tls
from tasuki.wire.keyring import edition_of


def server_context(tls: Tls | None) -> ssl.SSLContext | None:
    return _context(tls, ssl.PROTOCOL_TLS_SERVER) if tls else None


def client_context(tls: Tls | None) -> ssl.SSLContext | None:
    return _context(tls, ssl.PROTOCOL_TLS_CLIENT) if tls else None


def _context(tls: Tls, side: ssl._SSLMethod) -> ssl.SSLContext:
    return _loaded(tls, side, tuple(map(edition_of, (tls.authority, tls.certificate, tls.key))))


@functools.lru_cache(maxsize=8)
def _loaded(tls: Tls, side: ssl._SSLMethod, _editions: object) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    # The authority signs only for this cluster, and each proof names the process it is meant for.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(tls.authority)
    context.load_cert_chain(tls.certificate, tls.key)
    context.set_alpn_protocols(["h2"])  # gRPC insists on it, and nothing else looks
    return context
