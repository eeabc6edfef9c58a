"""From a store's URL to an open store."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from tasuki.errors import InputError
from tasuki.store.interface import Store, TlsFiles
from tasuki.store.sqlite import SqliteStore


@asynccontextmanager
async def open_store(url: str, *, tls: TlsFiles | None = None) -> AsyncIterator[Store]:
    """Open `sqlite:PATH` or `etcd:HOST:PORT,HOST:PORT`. The store need not be reachable yet."""
    store = _store_at(url, tls)
    try:
        yield store
    finally:
        await store.close()


def _store_at(url: str, tls: TlsFiles | None) -> Store:
    scheme, _, place = url.partition(":")
    if scheme == "sqlite" and place:
        return SqliteStore(Path(place))
    if scheme == "etcd" and place:
        from tasuki.store.etcd import EtcdStore  # gRPC is slow to import, and SQLite needs none of it

        return EtcdStore(place.split(","), tls)
    raise InputError(f"The store {url!r} is neither sqlite:PATH nor etcd:HOST:PORT,HOST:PORT.")
