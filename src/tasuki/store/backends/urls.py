"""Opens a store from its URL."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import parse_qsl

from tasuki.errors import InputError
from tasuki.store.backends.interface import Store, TlsFiles
from tasuki.store.backends.sqlite import SqliteStore
from tasuki.store.proxy import ProxiedStore


@asynccontextmanager
async def open_store(url: str, *, proxy_name: str | None = None) -> AsyncIterator[Store]:
    """Open `sqlite:PATH` or `etcd:HOST:PORT,HOST:PORT`. The store need not be reachable yet.

    For TLS, an etcd URL ends in `?authority=FILE&certificate=FILE&key=FILE`. With a `proxy_name`, etcd's
    client runs in a process of its own, which logs under that name. SQLite has a thread, and needs none.
    """
    store = _store_at(url)
    if proxy_name and not isinstance(store, SqliteStore):
        store = ProxiedStore(url, proxy_name)
    try:
        yield store
    finally:
        await store.close()


def _store_at(url: str) -> Store:
    scheme, _, place = url.partition(":")
    if scheme == "sqlite" and place:
        return SqliteStore(Path(place))
    if scheme == "etcd" and place:
        from tasuki.store.backends.etcd import (
            EtcdStore,  # gRPC is slow to import, and SQLite needs none of it
        )

        members, _, query = place.partition("?")
        return EtcdStore(members.split(","), _named_files(query) if query else None)
    raise InputError(f"The store {url!r} is neither sqlite:PATH nor etcd:HOST:PORT,HOST:PORT.")


@dataclass(frozen=True, slots=True)
class _NamedFiles:
    authority: Path
    certificate: Path
    key: Path


def _named_files(query: str) -> TlsFiles:
    files = {name: Path(path) for name, path in parse_qsl(query)}
    if files.keys() != {"authority", "certificate", "key"}:
        raise InputError(f"The store's URL must name an authority, a certificate and a key, not {query!r}.")
    return _NamedFiles(**files)
