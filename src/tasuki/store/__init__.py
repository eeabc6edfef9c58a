"""Durable state and leader election, on SQLite or etcd.

```
term, election, backup     what the orchestrator and the operator use
pulse                      keeps the term of a leader that is busy, or lacks a core
ledger, blobs              atomic changes of any size; content-addressed data
records                    values of any size, cut into pieces
fence                      every write of a term, each guarded by the one before
proxy                      etcd's client, in a process of its own
backends                   get, scan and compare-and-swap: all that SQLite and etcd provide
```
"""

from tasuki.store.backends.interface import Store, TlsFiles, Usage
from tasuki.store.backends.urls import open_store
from tasuki.store.backup import (
    Backup,
    BackupBlobs,
    read_backup,
    read_ledger,
    read_store,
    repair,
    require_room,
    restore,
    write_backup,
)
from tasuki.store.election import Timing, belongs_to_another, campaign, current_leader
from tasuki.store.term import LeaderTerm

__all__ = [
    "Backup",
    "BackupBlobs",
    "LeaderTerm",
    "Store",
    "Timing",
    "TlsFiles",
    "Usage",
    "belongs_to_another",
    "campaign",
    "current_leader",
    "open_store",
    "read_backup",
    "read_ledger",
    "read_store",
    "repair",
    "require_room",
    "restore",
    "write_backup",
]
