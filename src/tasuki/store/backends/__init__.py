"""The store's small backend interface, implemented on SQLite and on etcd. Start at `interface.py`."""
